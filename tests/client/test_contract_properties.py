"""Under any order and location of the labels, a pair is scored correctly or refused, and never wrongly."""

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError, LocalCluster
from tests.client.labelled_sources import WRITERS, choose_item

SEED = 20270109
ID_NAMES = ["patient_id", "id", "MRN", "subject", "feature", "dx"]
LABEL_KINDS = {
    "text": lambda index: f"v{'abcdefgh'[index]}",
    "text with digits": lambda index: f"x{index}",
    "zero-padded": lambda index: f"{index * 7 + 1:04}",
    "codes": lambda index: 50912 + 59 * index,
    "small integers": lambda index: 2 * index + 3,
    "counter from 0": lambda index: index,
    "counter from 1": lambda index: index + 1,
}


@pytest.fixture(scope="module")
def client():
    with LocalCluster(workers=3, collusion_threshold=1) as cluster, cluster.connect() as connected:
        yield connected


def generate_labels(generator, count, name=None):
    format_label = choose_item(generator, list(LABEL_KINDS.values()))
    return pd.Index([format_label(int(index)) for index in generator.permutation(count)], name=name)


def generate_pair(generator):
    """Dimensions are often equal, so that a vector's length does not identify its axis."""
    row_count, feature_count, model_count = generator.integers([2, 2, 1], 6)
    patients = generate_labels(generator, row_count, choose_item(generator, ID_NAMES))
    names = generate_labels(generator, feature_count)
    features = pd.DataFrame(generator.integers(1, 99, (row_count, feature_count)), patients, names)
    weights = pd.DataFrame(generator.integers(1, 999, (feature_count, model_count)), names).add_prefix("risk")
    weights = weights.iloc[generator.permutation(feature_count)].rename_axis(choose_item(generator, ID_NAMES))
    return features, weights


def score_with_multiply(client, sources, options, directory):
    return client.multiply(*sources, features_options=options[0], weights_options=options[1])


def score_with_submit(client, sources, options, directory):
    matrices = [client.upload(source, **keywords) for source, keywords in zip(sources, options, strict=True)]
    client.submit(*matrices).save(directory / "scores.csv")
    return pd.read_csv(directory / "scores.csv", dtype=str)


def score_with_batch(client, sources, options, directory):
    keywords = {"format": "csv", "features_options": options[0], "weights_options": options[1]}
    summary = client.run_batch({"a": sources[0]}, {"b": sources[1]}, directory / "batch", **keywords)
    if summary.failures:
        raise InvalidInputError(str(summary.failures))
    return pd.read_csv(directory / "batch/a__b.csv", dtype=str)


def check_scores(actual, expected):
    if isinstance(actual, np.ndarray):
        assert actual.tolist() == expected.to_numpy().tolist()
    else:
        assert actual.to_numpy().tolist() == expected.reset_index().astype(str).to_numpy().tolist()
        assert actual.columns[1:].to_list() == expected.columns.to_list()


def check_random_pair(client, directory, generator, writers):
    frames = generate_pair(generator)
    expected = frames[0] @ frames[1]
    sources, options = zip(
        *(
            write(frame, directory / name, generator)
            for write, frame, name in zip(writers, frames, ("cohort", "model"), strict=True)
        ),
        strict=True,
    )
    compute_scores = choose_item(generator, [score_with_multiply, score_with_submit, score_with_batch])
    for partial_options in (({}, {}), choose_item(generator, [(options[0], {}), ({}, options[1])])):
        try:
            actual = compute_scores(client, sources, partial_options, directory)
        except InvalidInputError:
            continue
        check_scores(actual, expected)
    check_scores(compute_scores(client, sources, options, directory), expected)


@pytest.mark.parametrize("write_weights", WRITERS)
@pytest.mark.parametrize("write_features", WRITERS)
def test_pair_is_correct_or_refused_and_correct_once_declared(
    client, tmp_path, write_features, write_weights
):
    generator = np.random.default_rng([SEED, WRITERS.index(write_features), WRITERS.index(write_weights)])
    for trial_index in range(2):
        (directory := tmp_path / str(trial_index)).mkdir()
        check_random_pair(client, directory, generator, (write_features, write_weights))
