"""Batches whose consumers wait for each other, because they handle one product at a time under one lock."""

import itertools
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from audit.history import History
from audit.matrices import MatrixSpec, compute_digest
from privmm import Client

_BATCH_COUNT = 2
_INNER, _COLUMN_COUNT = 40, 100
_ROW_COUNTS = (60_000, 7000)
"""A large product has 48 MB. The small ones are of a lower size class, so they run first."""


def run_waiting_consumers(
    profile_path: Path, history: History, generator: random.Random, timeout_s: float
) -> None:
    """Each call may read one array before it waits. A batch that hangs fails at its deadline, `timeout_s`."""
    lock = threading.Lock()

    def run_batch(seed: int) -> None:
        choices, digests = random.Random(seed), dict[str, str]()
        features, weights = (
            {
                f"m{index}": MatrixSpec(choices.getrandbits(63), shape, "int16", False)
                for index, shape in enumerate(shapes)
            }
            for shapes in ([(count, _INNER) for count in _ROW_COUNTS], [(_INNER, _COLUMN_COUNT)] * 2)
        )
        early_count, has_large_started = choices.randint(0, 1), threading.Event()

        def consume_product(product: Any, blocks: Iterator[NDArray[Any]]) -> None:
            arrays = list(itertools.islice(blocks, early_count))
            if product.features != "m0":  # The worst order: the small products stay unread meanwhile.
                has_large_started.wait(timeout_s)
            with lock:
                has_large_started.set()
                arrays += blocks
            digests[f"{product.features}/{product.weights}"] = compute_digest(np.concatenate(arrays))

        outputs = {
            f"{a}/{b}": msgspec.to_builtins([features[a], weights[b]]) for a in features for b in weights
        }
        sources = [
            {name: spec.generate_values() for name, spec in side.items()} for side in (features, weights)
        ]
        with (
            history.record_call("consumer_batch", outputs=outputs) as event,
            Client.from_file(profile_path) as client,
        ):
            summary = client.run_batch(sources[0], sources[1], consumer=consume_product, deadline_s=timeout_s)
            event.reply = {"digests": digests, "failures": summary.failures}

    with ThreadPoolExecutor(_BATCH_COUNT) as executor:
        list(executor.map(run_batch, [generator.getrandbits(63) for _ in range(_BATCH_COUNT)]))
