"""Streaming readers and writers of matrices. docs/formats.md states the rules."""

import privmm.numpy_submodules  # noqa: F401
from privmm.client.formats.inputs import open_source
from privmm.client.formats.locations import FileStatus, Location
from privmm.client.formats.options import ReadOptions
from privmm.client.formats.outputs import check_output_path, write_matrix
from privmm.client.formats.source import MatrixSource
from privmm.client.formats.suffixes import (
    INPUT_SUFFIXES,
    OUTPUT_SUFFIXES,
    PathOrUrl,
    get_stem,
    parse_location,
)

__all__ = [
    "INPUT_SUFFIXES",
    "OUTPUT_SUFFIXES",
    "FileStatus",
    "Location",
    "MatrixSource",
    "PathOrUrl",
    "ReadOptions",
    "check_output_path",
    "get_stem",
    "open_source",
    "parse_location",
    "write_matrix",
]
