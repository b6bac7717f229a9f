"""The limit on the streamed products that a batch writes at once."""

import asyncio
import types

from privmm.client.batch.stream import BlockStream


async def test_product_waits_only_while_an_admitted_one_can_advance():
    async def settle_tasks():
        for _ in range(5):
            await asyncio.sleep(0)

    watcher = types.SimpleNamespace(unsubscribe=lambda *arguments: None)
    stream = BlockStream(types.SimpleNamespace(watcher=watcher), "consumer", 0)
    admissions = [asyncio.create_task(stream.admit_job(run_id, 2)) for run_id in "abcde"]
    readers, admitted_counts = [], []
    for run_id in (None, "a", "b"):
        if run_id:
            readers.append(asyncio.create_task(anext(stream.iterate_rows(run_id, (1, 1)))))
        await settle_tasks()
        admitted_counts.append(sum(task.done() for task in admissions))
    assert admitted_counts == [2, 2, 3]
    stream.forget_job("c")
    await settle_tasks()
    assert sum(task.done() for task in admissions) == 4
    for task in admissions + readers:
        task.cancel()
