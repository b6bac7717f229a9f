"""The keywords of `Client.multiply` and `Client.run_batch` that determine the scores."""

from collections.abc import Iterable, Mapping
from typing import Any, Literal, TypedDict, Unpack

import numpy as np

from privmm.chunks.labels import normalize_name
from privmm.chunks.manifests import Matrix
from privmm.client.arguments import check_bit_count, check_flag, check_result_bits, check_tolerance
from privmm.client.formats import ReadOptions
from privmm.client.formats.inputs import read_fill_value
from privmm.client.formats.names import format_label
from privmm.client.formats.options import convert_to_list
from privmm.client.labels import compute_digest
from privmm.errors import InvalidInputError
from privmm.protocol.api import MAX_PRECISION_BITS

DEFAULT_PRECISION_BITS = 24
_UPLOAD_OPTIONS = ("value_bits", "fractional_bits", "public")


class ScoringKeywords(TypedDict, total=False):
    """The features are the left factor, and the weights the right one.

    Attributes:
        as_float: Deliver float64 scores in place of fixed-point integers.
        fractional_bits: Short for `weights_fractional_bits`.
        features_value_bits, features_fractional_bits, features_public: As in `Client.upload`.
        features_options: Reader options, as in `Client.upload`.
        precision_bits: With `as_float` and no fractional bits, decimals are scaled to integers of this public
            width, sign included. 16 saves one prime of five, and is not the default because the errors are
            about 250 times as large: set it with a `tolerance` that you accept. See journal/rounding.md.
        intercept: The ID of the weight row that is added to every score.
        missing_weights: "zero" gives a weight of 0 to each feature that a model does not list.
        missing_features: "zero" gives a value of 0 to each feature that a cohort lacks. Both are off because
            they hide a misspelt name: set them for sparse models or cohorts. See journal/switches.md.
        allow_duplicate_ids, fill_missing: As in ReadOptions. The latter applies to the features.
        tolerance, result_bits, match_by_position: As in `Client.submit`.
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
    precision_bits: int | None
    intercept: str | None
    missing_weights: Literal["zero"] | None
    missing_features: Literal["zero"] | None
    match_by_position: bool
    allow_duplicate_ids: bool
    fill_missing: float | str | Mapping[str, float] | None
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
        self.match_by_position = check_flag("match_by_position", keywords.get("match_by_position"))
        self.tolerance = check_tolerance(keywords.get("tolerance"))
        self.result_bits = check_result_bits(keywords.get("result_bits"))
        self.features_options = _get_upload_options("features", keywords)
        self.weights_options = _get_upload_options("weights", keywords)
        if keywords.get("fill_missing") is not None:
            encoding = self.features_options.get("encoding")
            self.features_options["fill_missing"] = read_fill_value(keywords["fill_missing"], encoding)
        self.intercept, self.missing_weights = keywords.get("intercept"), keywords.get("missing_weights")
        if not isinstance(self.intercept, str | None):
            raise InvalidInputError(f"intercept must be the ID of a weight row, not {self.intercept!r}")
        self.missing_features = keywords.get("missing_features")
        for name in ("missing_weights", "missing_features"):
            if (value := getattr(self, name)) not in (None, "zero"):
                raise InvalidInputError(f"{name} must be 'zero' or None, not {value!r}")
        self.intercept = None if self.intercept is None else normalize_name(str(self.intercept))
        self.changes_model = self.intercept is not None or bool(self.missing_weights or self.missing_features)
        self.allows_scaling = self.as_float and all(
            options["fractional_bits"] is None for options in (self.features_options, self.weights_options)
        )
        self._precision_bits = check_bit_count(
            "precision_bits", keywords.get("precision_bits"), 2, MAX_PRECISION_BITS
        )
        self.precision_bits = self._precision_bits or DEFAULT_PRECISION_BITS
        self.has_precision_bits = self._precision_bits is not None
        if self.has_precision_bits and not self.allows_scaling:
            raise InvalidInputError("precision_bits needs as_float, and no fractional_bits on either side")

    def check_stored_input(self, matrix: Matrix, side: str, has_other_inputs: bool = False) -> None:
        """Refuse the options that cannot apply to `matrix`.

        With `has_other_inputs`, an option may be meant for those, unless the scores of `matrix` need it.
        """
        options = self.features_options if side == "features" else self.weights_options
        names = [name for name in ("fractional_bits", "fill_missing") if options.get(name) is not None]
        names += ["ignore_columns"] if convert_to_list(options.get("ignore_columns")) else []
        names += ["row_count"] if options.get("row_count") not in (None, matrix.shape[0]) else []
        if has_other_inputs:
            has_other_unit = options["fractional_bits"] not in (None, matrix.fractional_bits)
            names = ["fractional_bits"] if has_other_unit and not self.as_float else []
        for name, digest in (("column_names", matrix.column_labels), ("row_ids", matrix.row_labels)):
            if options.get(name) is None or (digest and has_other_inputs):
                continue
            labels = options[name] if isinstance(options[name], list | tuple) else [options[name]]
            if digest != (
                None if options[name] is False else compute_digest(list(map(format_label, labels)))
            ):
                names.append(name)
        names += ["intercept"] if self.intercept is not None else []
        if side == "weights":
            names += [name for name in ("missing_weights", "missing_features") if getattr(self, name)]
        if names:
            raise InvalidInputError(
                f"the {side} are already uploaded, so {names[0]} cannot apply: pass their source, or omit it"
            )

    def describe_model(self) -> object:
        missing = self.missing_weights, self.missing_features
        return self.intercept, missing, self.match_by_position, self.precision_bits

    def list_job_settings(self) -> list[tuple[str, object]]:
        """Return the settings beside the inputs that a job depends on, except those that are unset."""
        settings = {
            "tolerance": self.tolerance,
            "result_bits": self.result_bits,
            "intercept": self.intercept,
            "missing_weights": self.missing_weights,
            "missing_features": self.missing_features,
            "match_by_position": self.match_by_position or None,
            "precision_bits": self._precision_bits,
        }
        return [(name, value) for name, value in settings.items() if value is not None]


def _get_upload_options(side: str, keywords: Mapping[str, Any]) -> dict[str, Any]:
    reader_options = dict(keywords.get(f"{side}_options") or {})
    if unknown_names := sorted(reader_options.keys() - ReadOptions.__annotations__.keys()):
        raise InvalidInputError(
            f"unknown reader option {unknown_names[0]!r} in {side}_options. "
            f"Use {', '.join(ReadOptions.__annotations__)}"
        )
    for name, value in reader_options.items():
        if name == "fill_missing":
            reader_options[name] = read_fill_value(value, reader_options.get("encoding"))
        # Keys are made from the options' text, which NumPy and pandas would abbreviate.
        elif isinstance(value, Iterable) and not isinstance(
            value, str | list | tuple | set | frozenset | Mapping
        ):
            reader_options[name] = [item.item() if isinstance(item, np.generic) else item for item in value]
    if check_flag("allow_duplicate_ids", keywords.get("allow_duplicate_ids")):
        reader_options["allow_duplicate_ids"] = True
    options = {name: keywords.get(f"{side}_{name}") for name in _UPLOAD_OPTIONS}
    return options | {"public": check_flag(f"{side}_public", options["public"])} | reader_options
