"""Runs `privmm worker run --join TOKEN` for each token in a file, all at once, until SIGTERM.

Each worker is a fork of this process, because 300 interpreters would need 22 GB.
"""

import gc
import os
import signal
import sys
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"


def main():
    import privmm.deploy.worker
    import privmm.worker.node
    from privmm.cli.main import root_group
    from privmm.field.compilation import compile_kernels

    compile_kernels()
    gc.freeze()
    read_end, write_end = os.pipe()
    for token in Path(sys.argv[1]).read_text().split():
        if os.fork() == 0:
            privmm.runtime.die_with_parent()
            os.nice(19)
            os.close(write_end)
            os.read(read_end, 1)  # Returns when the last fork exists.
            root_group(["worker", "run", "--join", token, "--memory", "64MiB", "--disk", "0"])
    os.close(write_end)
    signal.pause()


if __name__ == "__main__":
    main()
