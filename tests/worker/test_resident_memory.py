"""A worker's whole process stays within memory_bytes."""

import asyncio
import subprocess
import sys
from pathlib import Path

import numpy as np

from privmm.config import GIB, WorkerConfig
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.field.compilation import compile_kernels
from privmm.field.primes import get_packed_size
from privmm.protocol.specs import ShareSpec
from privmm.runtime import keep_freed_buffers
from privmm.worker.node import Worker

WIDTH = 1024


async def receive_shares(directory):
    """Shares of 2 MiB come from the heap. Those of 64 MiB, which evict them, cannot reuse its pages."""
    config = WorkerConfig(
        credential_directory=directory / "worker",
        coordinators=[],
        cache_directory=directory / "cache",
        memory_bytes=GIB,
        disk_bytes=0,
    )
    worker, kept_buffers = Worker(config), []
    tile = np.zeros(get_packed_size(WIDTH * WIDTH), np.uint8)
    for share_count, tile_count in (512, 1), (16, 32):
        for index in range(share_count):
            spec = ShareSpec(f"set{tile_count}-{index}", "a", (1, 1, 1), 1, WIDTH, WIDTH * tile_count, WIDTH)
            for tile_index in range(tile_count):
                worker.store_tile(spec, tile_index, tile.data)
            kept_buffers.append(bytes(1 << 16))  # The heap cannot shrink below a buffer that is in use.


def test_large_shares_that_evict_small_ones_stay_within_memory_bytes(tmp_path):
    CertificateAuthority.create(tmp_path / "authority").issue(tmp_path / "worker", "worker", "w", point=1)
    compile_kernels()
    peak_bytes = int(subprocess.check_output([sys.executable, __file__, tmp_path]))
    assert GIB // 2 < peak_bytes < GIB


if __name__ == "__main__":
    keep_freed_buffers()
    compile_kernels()
    asyncio.run(receive_shares(Path(sys.argv[1])))
    print(1024 * int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0]))
