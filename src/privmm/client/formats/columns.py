"""Selection of the row ID column and the value columns, shared by every table format."""

import re
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from numbers import Integral, Number
from uuid import UUID

from privmm.client.formats.names import find_duplicates, format_names
from privmm.client.formats.options import PartitionKey, ReadSettings, UntypedColumn, convert_to_list
from privmm.client.formats.source import BlockReader, MatrixReader
from privmm.client.formats.values import IntegerBlock, ValueConverter
from privmm.errors import InvalidInputError

UNUSED_ADVICE = "With missing_weights='zero', a column of features that no model lists may hold anything."
_ID_NAME_PATTERN = re.compile(
    r"(?i:(.*[\W_])?(id|ids|identifier|iid|fid|eid|mrn|seqn)|id[\W_].*|(pat|pt|patient|person|participant"
    r"|u?subj|subject|study|case|enrol|sample|member|record|row|feature|user|rs)id)|.*[a-z]I[Dd]"
)
_LEADING_ID_NAME_PATTERN = re.compile(
    r"index|key|name|row|row.?names?|patient|person|subject|sample|member|feature|feature.?name"
    r"|variable|covariate|term|gene|snp|variant|code|icd.?(9|10)(.?code)?"
    r"|(patient|subject|sample|member|record).?(no\.?|number|key)",
    re.IGNORECASE,
)
_PERSON_NAME_PATTERN = re.compile(
    r"person|pseudonym|(patient|participant|subject|sample|member)(.?(no\.?|num|number|key))?"
    r"|record.?(no\.?|number|key)",
    re.IGNORECASE,
)
_PERSON_ID_NAME_PATTERN = re.compile(
    r"(.*[\W_])?(iid|eid|mrn|seqn|pat|pt|patient|person|participant|pseudonym|u?subj|subject|member|enrol)"
    rf"(.?(id|ids|identifier))?|ids?|id.(patient|person|subject)|{_PERSON_NAME_PATTERN.pattern}",
    re.IGNORECASE,
)
_PATIENT_NAME_PATTERN = re.compile(
    r"person|pseudonym|(patient|participant)(.?(no\.?|nbr|num|number))?", re.IGNORECASE
)
"""Unlike `sample` or `subject`, such a column has one value in all rows of a patient."""
_PLINK_NAMES = ["FID", "IID", "PAT", "MAT", "SEX", "PHENOTYPE"]
"""The columns that precede the genotypes in the .raw format."""
_INDEX_LEVEL_PATTERN = re.compile(r"__index_level_\d+__|__null_dask_index__")
_UNNAMED_PATTERN = re.compile(rf"|Unnamed: 0|\.\.\.1|{_INDEX_LEVEL_PATTERN.pattern}")


@dataclass(frozen=True)
class ColumnSelection:
    id_index: int | None
    id_name: str | None
    value_indexes: list[int]
    value_names: list[str]
    unused_names: set[str]
    may_hide_ids: bool
    """Whether id_column is unset and no column with a name holds the row IDs, so a value column might."""
    has_family_ids: bool
    """Whether the row IDs are PLINK's IIDs, which need only be unique within a family."""
    other_id_names: list[str]
    """Unread columns that may identify the rows if the row IDs repeat, as those of `site_id` do."""
    patient_columns: dict[int, str]
    """Unused columns of patients by index, if the row IDs are an unnamed level that may hold sites."""

    def check_index_level(
        self, description: str, row_ids: Sequence[str], get_cells: Callable[[int], list[object]]
    ) -> None:
        """Refuse one of `row_ids` that has several values in one of `patient_columns`."""
        for index, name in self.patient_columns.items():
            cells_by_id: dict[str, object] = {}
            for row_id, cell in zip(row_ids, get_cells(index), strict=True):
                if isinstance(cell, float) and not cell.is_integer():  # NaN, or a feature's value.
                    continue
                is_present = isinstance(cell, str | bytes | Number | UUID) and cell
                if is_present and cells_by_id.setdefault(row_id, cell) != cell:
                    raise InvalidInputError(
                        f"{description} has several values of {name!r} under {row_id!r} in its index. Set "
                        "id_column to the column of row IDs, or name the index level if it holds them."
                    )

    def create_reader(
        self, description: str, row_count: int | None, dtype_bits: int, read_blocks: BlockReader
    ) -> MatrixReader:
        def read_individuals(converter: ValueConverter, preferred_row_count: int) -> Generator[IntegerBlock]:
            yield from read_blocks(converter, preferred_row_count)
            duplicates = find_duplicates(reader.row_ids or [])
            if duplicates and self.other_id_names:
                raise InvalidInputError(
                    f"{description} repeats {format_names(duplicates)} in {self.id_name!r}, so its row IDs "
                    f"may be in {format_names(self.other_id_names)}. Set id_column to the column that "
                    "holds them, and list any other that is not a feature in ignore_columns."
                )
            if duplicates:
                raise InvalidInputError(
                    f"{description} repeats the IID {format_names(duplicates)}, so the scores would not "
                    "identify their individuals without the FID. Make each IID unique, or set "
                    "allow_duplicate_ids=True and identify the scores by their order."
                )

        block_reader = read_individuals if self.has_family_ids or self.other_id_names else read_blocks
        reader = MatrixReader(description, row_count, len(self.value_indexes), dtype_bits, block_reader)
        reader.column_names, reader.unused_names = self.value_names, self.unused_names
        reader.row_ids, reader.row_id_name = None if self.id_index is None else [], self.id_name
        reader.may_hide_ids = self.may_hide_ids
        return reader


def is_id_name(name: str) -> bool:
    """Return whether a first column with this name holds row IDs, whatever its values."""
    return bool(_ID_NAME_PATTERN.fullmatch(name) or _LEADING_ID_NAME_PATTERN.fullmatch(name))


def is_person_id_name(name: str) -> bool:
    """Return whether `name` identifies a person, who may have several rows, and not a site or a study."""
    return bool(_PERSON_ID_NAME_PATTERN.fullmatch(name))


def select_columns(
    description: str,
    names: Sequence[str],
    has_text: Callable[[int], bool],
    options: ReadSettings,
    index_columns: Sequence[int] = (),
    empty_columns: Sequence[int] = (),
    has_only_text: Callable[[int], bool] | None = None,
    is_multi_index: bool = False,
) -> ColumnSelection:
    """Apply id_column and ignore_columns, or else the default rules of docs/formats.md.

    Args:
        has_text: Returns whether the column at an index holds labels rather than numbers.
        index_columns: The levels of a pandas index, which are never values.
        empty_columns: Columns with no name and no content.
        has_only_text: Replaces has_text for a column that does not hold the row IDs.
        is_multi_index: Whether the pandas index has several levels. Arrow stores no column for a range.
    """
    ignore_columns = convert_to_list(options.get("ignore_columns"))
    ignore_columns = [key for key in ignore_columns if not isinstance(key, PartitionKey) or key in names]
    is_plink = list(names[: len(_PLINK_NAMES)]) == _PLINK_NAMES
    if not ignore_columns and is_plink:
        ignore_columns = [name for name in _PLINK_NAMES if name != "IID"]
    ignored = {_find_column(description, names, "ignore_columns", key) for key in ignore_columns}
    levels = [index for index, name in enumerate(names) if _INDEX_LEVEL_PATTERN.fullmatch(name)]
    index_columns = [index for index in dict.fromkeys([*index_columns, *levels]) if index not in ignored]
    ignored.update(index_columns, empty_columns)
    candidates = [index for index in range(len(names)) if index not in ignored]
    id_column = options.get("id_column")
    if id_column is not False and len(candidates) > 1 and _UNNAMED_PATTERN.fullmatch(names[candidates[0]]):
        index_columns = [*index_columns, candidates.pop(0)]
    if id_column is False or isinstance(id_column, PartitionKey):
        id_index = None
    elif id_column is None:
        id_index = _detect_id_column(description, names, has_text, index_columns, candidates, options)
    else:
        id_index = _find_column(description, names, "id_column", id_column)
    is_named = id_index is not None and not _UNNAMED_PATTERN.fullmatch(names[id_index])
    id_name = names[id_index] if id_index is not None and is_named else None
    value_indexes = [index for index in candidates if index != id_index]
    if (listed_columns := options.get("listed_columns")) is not None and is_id_name(id_name or ""):
        is_text = has_only_text or has_text
        value_indexes = [i for i in value_indexes if not is_text(i) or names[i] in listed_columns]
    value_names = [names[index] for index in value_indexes]
    other_id_names = []
    if id_column is None and id_name and is_id_name(id_name) and not is_person_id_name(id_name):
        other_names = [names[index] for index in candidates if index != id_index]
        other_id_names = _find_other_id_names(description, id_name, other_names, set(value_names), options)
    unused_names, may_hide_ids = find_unused_names(value_names, options), id_column is None and not is_named
    has_family_ids = is_plink and id_name == "IID" and not options.get("allow_duplicate_ids")
    patient_columns = {}
    if is_multi_index and may_hide_ids and id_index is not None and has_text(id_index):
        patient_names = set(filter(_PATIENT_NAME_PATTERN.fullmatch, unused_names))
        patient_columns = {index: names[index] for index in value_indexes if names[index] in patient_names}
    return ColumnSelection(
        id_index,
        id_name,
        value_indexes,
        value_names,
        unused_names,
        may_hide_ids,
        has_family_ids,
        other_id_names,
        patient_columns,
    )


def _find_other_id_names(
    description: str, id_name: str, names: Sequence[str], value_names: set[str], options: ReadSettings
) -> list[str]:
    """Return the unused columns among `names` that are named like a person, and other omitted text."""
    unused_names = find_unused_names(names, options)
    text_names = [name for name in names if name not in value_names and name not in unused_names]
    if person_names := list(filter(is_person_id_name, text_names)):
        raise _create_id_error(description, [id_name, *person_names])
    return text_names + sorted(filter(is_person_id_name, unused_names))


def find_unused_names(names: Sequence[str], options: ReadSettings) -> set[str]:
    used_columns = options.get("used_columns")
    return set() if used_columns is None else {name for name in names if name not in used_columns}


def _detect_id_column(
    description: str,
    names: Sequence[str],
    has_text: Callable[[int], bool],
    index_columns: Sequence[int],
    candidates: Sequence[int],
    options: ReadSettings,
) -> int | None:
    # An unnamed numeric index is a row number, so any other ID column takes precedence over it.
    matches = [i for i in index_columns if not _UNNAMED_PATTERN.fullmatch(names[i]) or has_text(i)]
    if len(candidates) > 1:
        first = candidates[0]
        if not matches and (is_id_name(names[first]) or has_text(first)):
            matches.append(first)
        if not matches:
            matches += [i for i in candidates if is_id_name(names[i]) and has_text(i)]
        elif _may_be_other_label(names[matches[0]]):
            matches += [
                i
                for i in candidates
                if i not in matches and _PERSON_NAME_PATTERN.fullmatch(names[i])
                if has_text(i) or find_unused_names([names[i]], options)
            ]
        matches += [i for i in candidates if i not in matches and _ID_NAME_PATTERN.fullmatch(names[i])]
    matches = matches or list(index_columns)
    if len(matches) > 1:
        raise _create_id_error(description, [names[index] for index in matches])
    return matches[0] if matches else None


def _create_id_error(description: str, names: Sequence[str]) -> InvalidInputError:
    return InvalidInputError(
        f"{description} has several possible row ID columns: {format_names(names)}."
        " Set id_column to one, and list any other that is not a feature in ignore_columns."
    )


def _may_be_other_label(name: str) -> bool:
    """Return whether a first column with this name may hold a date, a site or row numbers."""
    patterns = _ID_NAME_PATTERN, _PERSON_NAME_PATTERN, _UNNAMED_PATTERN
    return not any(pattern.fullmatch(name) for pattern in patterns)


def _find_column(description: str, names: Sequence[str], option_name: str, key: object) -> int:
    indexed_name = names[key] if isinstance(key, UntypedColumn) and 0 <= key < len(names) else ""
    if indexed_name.isdecimal() and indexed_name != str(key) and str(key) in names:
        raise InvalidInputError(
            f"{description} has a column named {key}, and its column at index {key} is named "
            f"{indexed_name}. Give {option_name} the name in quotes, as in \"{option_name}='{key}'\"."
        )
    if isinstance(key, str) and key in names:
        return names.index(key)
    if isinstance(key, str) and key.isdecimal():  # A command line passes an index as text.
        key = int(key)
    if isinstance(key, Integral) and not isinstance(key, bool) and 0 <= int(key) < len(names):
        return int(key)
    raise InvalidInputError(
        f"{description} has no column {key!r}. Set {option_name} to a zero-based index "
        f"below {len(names)}, or to one of {format_names(names)}."
    )
