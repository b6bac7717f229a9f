"""The keywords of `Client.multiply` and `Client.run_batch` that determine the scores."""

from collections.abc import Iterable, Mapping
from typing import Any, TypedDict, Unpack

import numpy as np

from privmm.client.arguments import check_flag, check_result_bits, check_tolerance
from privmm.client.formats import ReadOptions
from privmm.errors import InvalidInputError

_UPLOAD_OPTIONS = ("value_bits", "fractional_bits", "public")


class ScoringKeywords(TypedDict, total=False):
    """The features are the left factor, and the weights the right one.

    Attributes:
        as_float: Deliver float64 scores in place of fixed-point integers.
        fractional_bits: Short for `weights_fractional_bits`.
        features_value_bits, features_fractional_bits, features_public: As in `Client.upload`.
        features_options: Reader options, as in `Client.upload`.
        tolerance, result_bits: As in `Client.submit`.
    """

    as_float: bool
    fractional_bits: int | None
    features_value_bits: int | None
    features_fractional_bits: int | None
    features_public: bool
    features_options: ReadOptions | None
    weights_value_bits: int | None
    weights_fractional_bits: int | None
    weights_public: bool
    weights_options: ReadOptions | None
    tolerance: float | None
    result_bits: int | None


class ScoringOptions:
    """Validated keywords. `features_options` and `weights_options` are keywords of `Client.upload`."""

    def __init__(self, **keywords: Unpack[ScoringKeywords]) -> None:
        if unknown_names := sorted(keywords.keys() - ScoringKeywords.__annotations__.keys()):
            raise InvalidInputError(
                f"unknown option {unknown_names[0]!r}. "
                "Reader options go in features_options or weights_options"
            )
        if keywords.get("fractional_bits") is not None:
            if keywords.get("weights_fractional_bits") is not None:
                raise InvalidInputError("fractional_bits is short for weights_fractional_bits: give one")
            keywords["weights_fractional_bits"] = keywords["fractional_bits"]
        self.as_float = check_flag("as_float", keywords.get("as_float"))
        self.tolerance = check_tolerance(keywords.get("tolerance"))
        self.result_bits = check_result_bits(keywords.get("result_bits"))
        self.features_options = _get_upload_options("features", keywords)
        self.weights_options = _get_upload_options("weights", keywords)

    def list_job_settings(self) -> list[tuple[str, object]]:
        """Return the settings beside the inputs that a job depends on, except those that are unset."""
        return [
            (name, value)
            for name in ("tolerance", "result_bits")
            if (value := getattr(self, name)) is not None
        ]

    def describe_settings(self) -> object:
        sides = [sorted(options.items()) for options in (self.features_options, self.weights_options)]
        return self.as_float, sides, self.list_job_settings()


def _get_upload_options(side: str, keywords: Mapping[str, Any]) -> dict[str, Any]:
    reader_options = dict(keywords.get(f"{side}_options") or {})
    if unknown_names := sorted(reader_options.keys() - ReadOptions.__annotations__.keys()):
        raise InvalidInputError(
            f"unknown reader option {unknown_names[0]!r} in {side}_options. "
            f"Use {', '.join(ReadOptions.__annotations__)}"
        )
    for name, value in reader_options.items():
        # Keys are made from the options' text, which NumPy and pandas would abbreviate.
        if isinstance(value, Iterable) and not isinstance(value, str | list | tuple | set | frozenset):
            reader_options[name] = [item.item() if isinstance(item, np.generic) else item for item in value]
    options = {name: keywords.get(f"{side}_{name}") for name in _UPLOAD_OPTIONS}
    return options | {"public": check_flag(f"{side}_public", options["public"])} | reader_options
