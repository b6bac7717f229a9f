"""What a batch writes in place of float64 scores: probabilities, float32, or only the highest."""

import dataclasses
import numbers
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.client.scoring.feature_scales import EPSILON
from privmm.errors import InvalidInputError
from privmm.tolerance import Floats

NOT_LOGISTIC_INDEX_NAME = "feature (not logistic)"
"""Marks an exported table for which the logistic link is wrong. Every table format keeps an index's name."""
_MAX_EXPONENT = 700.0
_FLOAT32 = np.finfo(np.float32)
_PROBE_SCORES = np.array([-2.0, 0.5, 3.0])
_MAX_PROBE_ERROR = 1e-4


@dataclasses.dataclass(frozen=True, kw_only=True)
class OutputOptions:
    """
    Attributes:
        link: "logistic" delivers the probability 1 / (1 + exp(-score)). It implies `as_float`.
        output_dtype: "float64" or "float32". It implies `as_float`. float32 halves the output, and is not the
            default because it keeps 7 digits: set it if storage is the limit. See journal/output-path.md.
        top_k: Write only this many of each column's highest scores.
    """

    link: str | None = None
    output_dtype: str | None = None
    top_k: int | None = None

    def __post_init__(self) -> None:
        if self.link not in (None, "logistic"):
            raise InvalidInputError(f"link must be 'logistic' or None, not {self.link!r}")
        if self.output_dtype is not None:
            names = [
                name for name in ("float32", "float64") if self.output_dtype in (name, getattr(np, name))
            ]
            if not names:
                raise InvalidInputError(
                    f"output_dtype must be 'float32' or 'float64', not {self.output_dtype!r}"
                )
            object.__setattr__(self, "output_dtype", names[0])
        if self.top_k is not None:
            if isinstance(self.top_k, bool) or not isinstance(self.top_k, numbers.Integral) or self.top_k < 1:
                raise InvalidInputError(f"top_k must be an integer of at least 1, not {self.top_k!r}")
            object.__setattr__(self, "top_k", int(self.top_k))

    @property
    def float_dtype(self) -> np.dtype[Any]:
        return np.dtype(self.output_dtype or np.float64)

    @property
    def changes_values(self) -> bool:
        return self.link is not None or self.output_dtype == "float32"

    def may_refuse(self, max_magnitude: float, tolerance: float | None) -> bool:
        """Return whether `ScoreTransform.find_refusal` may refuse scores of up to `max_magnitude`."""
        may_overflow = not self.link and max_magnitude > float(_FLOAT32.max)
        return self.changes_values and (may_overflow or tolerance not in (None, np.inf))

    def list_output_settings(self) -> list[object]:
        """Return what an output depends on beside its scores. With the defaults it is empty."""
        return [self.link, self.float_dtype.name, self.top_k] if self.changes_values or self.top_k else []


class ScoreTransform:
    """Applies the link and the dtype to the blocks of one product. Its time depends on no score."""

    def __init__(self, options: OutputOptions) -> None:
        self._options = options
        self._max_magnitude = 0.5 if options.link else 0.0
        """Of the scores so far. Below 1, float32's spacing is at most that at 0.5, and 1 is exact."""

    def transform_block(self, scores: Floats) -> NDArray[Any]:
        """`scores` may be overwritten."""
        if self._options.link:
            scores = apply_logistic_link(scores)
        elif self._options.changes_values:
            self._max_magnitude = max(self._max_magnitude, scores.max(initial=0), -scores.min(initial=0))
            scores = scores.clip(_FLOAT32.min, _FLOAT32.max) if self._has_overflowed else scores
        return scores.astype(self._options.float_dtype, copy=False)

    @property
    def _has_overflowed(self) -> bool:
        return self._max_magnitude > float(_FLOAT32.max)

    def bound_error(self, score_bound: float) -> float:
        """Return the error bound of the blocks so far, from that of their scores."""
        # The logistic function's slope is at most 1/4.
        bound = score_bound / 4 + 8 * EPSILON if self._options.link else score_bound
        if self._options.output_dtype == "float32":
            # The rounding adds up to half of the spacing, and the shortest decimal in a text format as much.
            bound += self._max_magnitude * float(_FLOAT32.eps) + float(_FLOAT32.smallest_subnormal)
        return float(bound)

    def find_refusal(self, error_bound: float | None, tolerance: float | None) -> str | None:
        """Call it after the last block, with the result of `bound_error`."""
        if self._has_overflowed:
            return f"a score of {self._max_magnitude:.3g} exceeds the range of float32: omit output_dtype"
        if self._options.changes_values and tolerance is not None and (error_bound or 0.0) > tolerance:
            return (
                f"with the rounding to {self._options.float_dtype}, a score may change by {error_bound:.3g}, "
                f"above the tolerance of {tolerance:.3g}: raise tolerance, or omit output_dtype"
            )
        return None


def apply_logistic_link(scores: Floats) -> Floats:
    """Overwrite and return `scores`."""
    np.negative(scores, out=scores)
    np.clip(scores, -_MAX_EXPONENT, _MAX_EXPONENT, out=scores)
    np.exp(scores, out=scores)
    scores += 1
    return np.reciprocal(scores, out=scores)


def has_logistic_link(predict_probabilities: Callable[[Floats], Floats], table: Floats) -> bool:
    """Return whether a model's probabilities are the logistic function of each of its scores.

    `table` has the weights, followed by the intercepts. The probe rows give the first score _PROBE_SCORES.
    """
    weights, intercepts = table[:-1], table[-1]
    direction = weights[:, 0] / (weights[:, 0] @ weights[:, 0] or 1.0)
    rows = np.outer(_PROBE_SCORES - intercepts[0], direction)
    try:
        probabilities = predict_probabilities(rows)
    except AttributeError:  # The model gives no probabilities.
        return False
    expected = apply_logistic_link(rows @ weights + intercepts)
    if expected.shape[1] == 1:
        expected = np.hstack([1 - expected, expected])
    return probabilities.shape == expected.shape and np.allclose(probabilities, expected, 0, _MAX_PROBE_ERROR)
