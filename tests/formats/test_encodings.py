"""Every text file takes its encoding from its byte order mark, or else from `encoding`, or else is UTF-8."""

import numpy as np
import pandas as pd
import pytest

from privmm.client.formats.text import reader
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix


@pytest.fixture(params=["table", "label_list", "fill_table"])
def read_name(request, tmp_path):
    """Write one kind of text file that holds `name`, and return the name that is read from it."""

    def read(name, encode, **options):
        path = tmp_path / "a.csv"
        match request.param:
            case "table":
                path.write_bytes(encode(f"id,{name}\r\np1,5\r\n"))
                return read_matrix(path, **options)[1].column_names[0]
            case "label_list":
                path.write_bytes(encode(f"{name}\r\nother\r\n"))
                return read_matrix(np.ones((1, 2)), column_names=path, **options)[1].column_names[0]
        path.write_bytes(encode(f"feature,median\r\n{name},5\r\n"))
        rows, matrix = read_matrix(pd.DataFrame({name: [np.nan]}), fill_missing=path, **options)
        assert rows == [[5]]
        return matrix.column_names[0]

    return read


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be", "utf-32-le", "utf-32-be"])
def test_byte_order_mark_overrides_the_option(read_name, encoding):
    assert read_name("größe", lambda text: f"\ufeff{text}".encode(encoding), encoding="cp1252") == "größe"


@pytest.mark.parametrize("name", ["age", "größe"])
@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be", "utf-32-le"])
def test_refusal_without_a_mark_names_an_encoding_that_works(read_name, name, encoding):
    with pytest.raises(InvalidInputError, match=f"encoding={encoding!r}"):
        read_name(name, lambda text: text.encode(encoding))
    assert read_name(name, lambda text: text.encode(encoding), encoding=encoding) == name


def test_option_sets_the_encoding_without_a_mark(read_name):
    with pytest.raises(InvalidInputError, match=r"set encoding.*cp1252"):
        read_name("größe", lambda text: text.encode("cp1252"))
    assert read_name("größe", lambda text: text.encode("cp1252"), encoding="cp1252") == "größe"


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("options", [{}, {"long": "id,code,value"}], ids=["wide", "long"])
def test_marks_of_appended_writes_are_no_part_of_a_label(tmp_path, monkeypatch, encoding, options):
    monkeypatch.setattr(reader, "_SEGMENT_LENGTH", 50)
    row_ids = [f"p{index:03}" for index in range(300)]
    lines = ["id,code,value\n", *(f'"{row_id}",7,1\n' for row_id in row_ids)]
    (tmp_path / "a.csv").write_bytes(b"".join(line.encode(encoding) for line in lines))
    (tmp_path / "ids.txt").write_bytes(b"".join(f"{row_id}\n".encode(encoding) for row_id in row_ids))
    assert read_matrix(tmp_path / "a.csv", **options)[1].row_ids == row_ids
    assert read_matrix(np.ones((300, 1)), row_ids=tmp_path / "ids.txt")[1].row_ids == row_ids


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16-le"])
def test_option_files_in_utf8_are_read_beside_another_encoding(tmp_path, encoding):
    (tmp_path / "a.csv").write_text("Müller,1,\nJäger,3,4\n", encoding)
    (tmp_path / "names.txt").write_text("age\ngröße\n", "utf-8")
    (tmp_path / "fill.csv").write_text("feature,median\ngröße,2\n", "utf-8")
    options = {"column_names": tmp_path / "names.txt", "fill_missing": tmp_path / "fill.csv"}
    rows, matrix = read_matrix(tmp_path / "a.csv", encoding=encoding, header=False, **options)
    assert (rows, matrix.column_names) == ([[1, 2], [3, 4]], ["age", "größe"])
