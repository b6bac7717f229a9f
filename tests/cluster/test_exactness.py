"""Products from a running cluster, against Python integers."""

import itertools

import numpy as np
import pytest

import privmm
from privmm.protocol.connection import Connection
from tests.cluster.support import (
    check_result,
    draw_inputs,
    list_worker_names,
    restart_workers,
    run_job,
    start_cluster,
    submit_inputs,
)
from tests.coding.pipeline import multiply_exactly

DTYPES = ["?", "i1", "u1", "i2", ">i2", "u2", "i4", "u4", "i8", ">u8"]
WRAPPING_ROW = np.array([[0, 0, 175702, 173294]], np.int32)
FIELD_CASES = {
    "integer wrap": (WRAPPING_ROW, WRAPPING_ROW.T, 60902003240),
    "saturating SIMD": (np.full((1, 20_000), 255, np.uint8), np.full((20_000, 1), 127, np.int8), 647700000),
    "accumulator bound": (
        np.full((1, 20_000), -32768, np.int16),
        np.full((20_000, 1), -32768, np.int16),
        21474836480000,
    ),
    "unsigned top value": (np.array([[32768]], np.uint16), np.array([[-1946]], np.int32), -63766528),
    "default int64": (np.array([[1, -2, 3]]), np.array([[4], [5], [6]]), 12),
    "whole float64": (np.array([[1.0, -2.0, 3.0]]), np.array([[4.0], [5.0], [6.0]]), 12),
    "zeros": (np.zeros((1, 50), np.int16), np.zeros((50, 1), np.int16), 0),
    "int64 maximum": (np.array([[2**62, 2**62 - 1]]), np.array([[1], [1]]), 2**63 - 1),
}


@pytest.mark.parametrize("name", FIELD_CASES)
def test_field_case(client, name):
    a, b, expected = FIELD_CASES[name]
    product = client.multiply(a, b)
    assert (product.dtype, product.tolist()) == (np.int64, [[expected]])


def test_real_overflow_is_refused_before_acknowledgement(client):
    job_count = len(client.list_jobs())
    with pytest.raises(privmm.InvalidInputError, match=r"9223372036854775808|9\.22\d*e\+18|2\*\*63"):
        submit_inputs(client, [[2**62, 2**62]], [[1], [1]])
    assert len(client.list_jobs()) == job_count


def draw_extremes(rng, shape, dtype, max_magnitude):
    low, high = (0, 1) if dtype == "?" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
    low, high = max(low, -max_magnitude), min(high, max_magnitude)
    return rng.choice([low, high, *rng.integers(low, high + 1, 3).tolist()], shape).astype(dtype)


def test_every_pair_of_dtypes_with_extreme_values(client):
    rng = np.random.default_rng(0)
    for a_dtype, b_dtype in itertools.product(DTYPES, DTYPES):
        row_count, inner, column_count = rng.choice([1, 2, 3, 7, 31, 53], 3)
        a = draw_extremes(rng, (row_count, inner), a_dtype, 2**40)
        max_magnitude = (2**63 - 1) // int(inner) // max(1, np.abs(a.astype(object)).max())
        b = draw_extremes(rng, (inner, column_count), b_dtype, min(max_magnitude, 2**62))
        assert np.array_equal(client.multiply(a, b), multiply_exactly(a, b)), (a_dtype, b_dtype)


@pytest.mark.parametrize(
    "shape",
    [
        *((0, 3, 2), (3, 0, 2), (3, 2, 0), (0, 0, 0), (1, 1, 1), (211, 307, 101)),
        *((70_001, 1, 1), (1, 1, 70_001), (2, 300_007, 3), (3, 257, 9001), (1009, 2, 1013)),
    ],
    ids=str,
)
def test_shape(client, shape):
    assert run_job(client, 0, shape).rejected_piece_count == 0


@pytest.mark.parametrize("value_bits", [1, 2, 5, 6, 7, 12, 13, 18, 19, 24, 25, 30, 31])
def test_product_at_the_bound_of_value_bits(client, value_bits):
    low = -(1 << value_bits - 1)
    a, b = np.full((2, 2), low), np.array([[low, -low - 1]] * 2)
    job = client.submit(*(client.upload(values, value_bits=value_bits) for values in (a, b)))
    check_result(job, multiply_exactly(a, b))


def test_matrix_times_itself(client):
    a = draw_inputs(0, 300, 300, 1)[0]
    matrix = client.upload(a)
    check_result(client.submit(matrix, matrix), a.astype(np.int64) @ a)


def test_share_larger_than_one_frame(client):
    status = run_job(client, 0, (1, 60_000, 300))  # Large enough for any P that 12 workers allow.
    assert status.sent_bytes > Connection.max_payload_bytes * status.plan.recovery_threshold / 2


@pytest.mark.parametrize(("worker_count", "collusion_threshold"), [(3, 1), (4, 1), (5, 2), (8, 3)])
def test_fleet_parity(worker_count, collusion_threshold):
    with start_cluster(worker_count, collusion_threshold) as cluster:
        client = cluster.connect()
        for shape in ((1, 1, 1), (500, 300, 70)):
            assert run_job(client, 0, shape).plan.recovery_threshold >= 2 * collusion_threshold + 1
        assert len(list_worker_names(client, "active")) == worker_count


@pytest.mark.parametrize("shape", [(401, 300, 60), (7, 300, 900)], ids=str)
@pytest.mark.parametrize(("is_a_public", "is_b_public"), [(True, False), (False, True), (True, True)])
def test_public_side(cluster, client, shape, is_a_public, is_b_public):
    a, b, expected = draw_inputs(0, *shape)
    restart_workers(cluster, macs_per_second=2e7)  # Slow workers make the planner split the inputs.
    job = client.submit(client.upload(a, public=is_a_public), client.upload(b, public=is_b_public))
    assert check_result(job, expected).rejected_piece_count == 0
