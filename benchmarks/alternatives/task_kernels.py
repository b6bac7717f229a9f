"""Run benchmarks/tasks.py with the tilings and algorithms that lost to this CPU's tuning.

Usage: python benchmarks/alternatives/task_kernels.py [arguments of benchmarks/tasks.py]
Each alternative is compiled into a temporary cache. See journal/kernel-strassen.md.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from privmm.field.tuning import HAS_AVX512, TUNING

# Strassen levels, tile rows, tile vectors, Winograd rows, and the fewest rows that use them.
PLAIN = {"plain micro-kernel": (*TUNING[:4], 10**9)}
AVX512_ALTERNATIVES = {
    "Winograd on 3 of 5 rows": (0, 5, 4, 3, 1),
    "1 level": (1, 6, 4, 0, 1),
    "1 level, Winograd on 3 of 5 rows": (1, 5, 4, 3, 1),
    "2 levels, 12 x 32 tile": (2, 12, 2, 0, 1),
}
AVX2_ALTERNATIVES = {
    "2 levels": (2, 6, 1, 0, 1),
    "2 levels, 4 x 16 tile": (2, 4, 1, 0, 1),
    "2 levels, Winograd on 2 of 4 rows": (2, 4, 1, 2, 1),
    "3 levels": (3, 6, 1, 0, 1),
}
SCRIPT = """
import runpy
from privmm.field import jit, tuning
tuning.TUNING, jit.SCRATCH_SIZE = tuning.Tuning(*{fields}, 0), 8 << 20
runpy.run_path({path!r}, run_name="__main__")
"""

if __name__ == "__main__":
    path = str(Path(__file__).parents[1] / "tasks.py")
    for name, fields in (PLAIN | (AVX512_ALTERNATIVES if HAS_AVX512 else AVX2_ALTERNATIVES)).items():
        print(name, flush=True)
        with tempfile.TemporaryDirectory() as cache_directory:
            script = SCRIPT.format(fields=fields, path=path)
            environment = os.environ | {"NUMBA_CACHE_DIR": cache_directory}
            subprocess.run([sys.executable, "-c", script, *sys.argv[1:]], env=environment, check=True)
