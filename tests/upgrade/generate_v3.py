"""Writes the snapshots in v3/. README.md in this directory says how to run it, under commit 6515fbe.

They hold all that those in v2/ do, in this commit's formats, and a batch of fixed-point text outputs.
"""

from pathlib import Path

from tests.upgrade import generate_v1, generate_v2

FIXED_POINT_BATCH_ARGUMENTS = ["batch", "--features=fixed/features", "--weights=fixed/weights"]
FIXED_POINT_BATCH_ARGUMENTS += ["--output=fixed/scores", "--format=csv", "--weights-fractional-bits=2"]
FIXED_POINT_FILES = {
    "fixed/features/east.csv": "patient_id,age,visits\n007,54,2\ne2,61,0\n",
    "fixed/weights/risk.csv": "feature,risk\nvisits,0.5\nage,0.25\n",
}


def populate_cluster(cluster):
    Path("fixed").mkdir()
    generate_v1.write_files(FIXED_POINT_FILES)
    generate_v2.run_command(" ".join([*FIXED_POINT_BATCH_ARGUMENTS, "--name=fixed"]))
    generate_v2.populate_cluster(cluster)


if __name__ == "__main__":
    for name, count in (("sqlite", 1), ("etcd", 3)):
        path = Path(__file__).absolute().with_name("v3") / f"{name}.jsonl"
        generate_v1.write_snapshot(path, count, populate_cluster)
