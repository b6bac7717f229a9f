"""A batch's consumer, in a process that the audit can kill. Its argument is the client profile.

Each line of its input is JSON: a directory with `features/` and `weights/`, and a part or null.
It answers with one line of JSON.
"""

import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm import Client, PrivmmError
from privmm.runtime import die_with_parent


def create_part_options(directory: Path, part: str) -> dict[str, Any]:
    """A part saves its products through `consumer`, and resumes from the files that it has renamed."""
    output_directory = directory / "output"
    output_directory.mkdir(exist_ok=True)
    (output_directory / ".privmm-batch-start").touch()  # The earliest trigger of an interruption.

    def save_product(product: Any, blocks: Iterator[NDArray[Any]]) -> None:
        path = output_directory / f"{product.features}__{product.weights}.npy"
        temporary_path = path.with_name(f".{path.name}.tmp")
        with temporary_path.open("wb") as file:
            np.save(file, np.concatenate(list(blocks)))
        temporary_path.replace(path)

    return {
        "part": part,
        "batch_id": directory.name.replace("-", "_"),
        "consumer": save_product,
        "completed_pairs": [tuple(path.stem.split("__")) for path in output_directory.glob("*.npy")],
    }


def run_batch(profile_path: Path, directory: Path, part: str | None) -> dict[str, Any]:
    options = create_part_options(directory, part) if part else {"output_directory": directory / "output"}
    inputs = directory / "features", directory / "weights"
    try:
        with Client.from_file(profile_path) as client:
            return {"summary": msgspec.to_builtins(client.run_batch(*inputs, name=directory.name, **options))}
    except PrivmmError as error:
        return {"error": type(error).__name__, "message": str(error)}


if __name__ == "__main__":
    die_with_parent()
    for line in sys.stdin:
        directory_name, part_name = json.loads(line)
        print(json.dumps(run_batch(Path(sys.argv[1]), Path(directory_name), part_name)), flush=True)
