"""Property: in any container, spelling and order, labelled inputs give the clean scores or a refusal."""

import zlib

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from tests.formats.spellings import UNLABELLED_SPELLINGS, UNUSUAL_SPELLINGS, USUAL_SPELLINGS

SPELLINGS = USUAL_SPELLINGS | UNUSUAL_SPELLINGS | UNLABELLED_SPELLINGS
EXAMPLE_COUNT = 6
FEATURE_NAMES = [
    ["age", "visits", "bmi", "HbA1c", "Na", "größe"],
    ["rs11", "rs22", "rs33", "rs4", "rs505", "rs6"],
    ["250.00", "401.9", "428.0", "272.4", "530.81", "311"],
    ["2020", "2021", "2022", "2023", "2024", "2025"],
]
PATIENT_IDS = ["P{}", "ID_{:03}", "{:05}", "{}", "a{:x}-7f"]


def create_frame(generator, row_ids, id_name, column_names):
    shape = (len(row_ids), len(column_names))
    values = generator.integers(-99, 99, shape) * generator.choice([0.25, 1, 1000], shape)
    return pd.DataFrame(values, pd.Index(row_ids, name=id_name), column_names)


def check_example(client, generator, spellings, directory):
    names = FEATURE_NAMES[generator.integers(len(FEATURE_NAMES))][: generator.integers(2, 7)]
    numbers = generator.choice(900, generator.integers(1, 9), replace=False)
    patient_ids = list(map(generator.choice(PATIENT_IDS).format, numbers))
    features = create_frame(generator, patient_ids, "patient_id", generator.permutation(names).tolist())
    model_names = ["risk", "cost", "stay"][: generator.integers(1, 4)]
    weights = create_frame(generator, generator.permutation(names).tolist(), "feature", model_names)
    matrices = []
    try:
        for side, frame, spelling in zip("ab", (features, weights), spellings, strict=True):
            labels = {"row_ids": frame.index, "column_names": frame.columns}
            options = labels if spelling in UNLABELLED_SPELLINGS else {}
            source = SPELLINGS[spelling](frame, directory / side)
            matrices.append(client.upload(source, fractional_bits=2, **options))
        job = client.submit(*matrices)
    except InvalidInputError as error:
        # R's write.table has no cell above the row names, so a header of numbers has the form of a row.
        is_ambiguous = names[0][0].isdigit() and spellings[0].startswith("R write.table")
        assert UNUSUAL_SPELLINGS.keys() & {*spellings} or (is_ambiguous and "header" in str(error)), spellings
        return
    labels = job.get_labels()
    assert (labels.row_ids, labels.column_names) == (patient_ids, model_names), spellings
    assert job.result(as_float=True).tolist() == (features @ weights).to_numpy().tolist(), spellings


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_scores_do_not_depend_on_the_spelling(harness, client, tmp_path, spelling):
    harness.finishes_jobs = True
    generator = np.random.default_rng(zlib.crc32(spelling.encode()))
    for index in range(EXAMPLE_COUNT):
        spellings = [spelling, str(generator.choice(list(USUAL_SPELLINGS)))][:: -1 if index % 2 else 1]
        (tmp_path / str(index)).mkdir()
        check_example(client, generator, spellings, tmp_path / str(index))
