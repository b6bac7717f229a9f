"""Workers see a plan's geometry, so it must not show whether decimal inputs are whole numbers."""

from msgspec.structs import replace

from privmm.client.scoring.options import DEFAULT_PRECISION_BITS
from tests.coordinator.leader import start_leader


async def test_scaled_and_whole_inputs_get_one_layout(tmp_path):
    layouts = set()
    for value_bits in (DEFAULT_PRECISION_BITS, 64):
        (directory := tmp_path / str(value_bits)).mkdir()
        async with start_leader(directory) as leader:
            leader.set_fleet(range(1, 31), shard_memory_bytes=1 << 28)  # Plaintext memory limits the stripes.
            inputs = await leader.create_inputs((20_000, 20_000, 100))
            inputs = [replace(matrix, value_bits=value_bits) for matrix in inputs]
            await leader.write_records(inputs)
            layouts.add((await leader.start_job(inputs)).layout)
    assert len(layouts) == 1
