# One entry point for the scheduler's events

## Problem

The scheduler had a method for each event. The process mapped messages to them in three files, and the simulator in a fourth. The
mappings had diverged: the simulator passed no points, and ran `advance` after every backlog report, which the process did not. The process
also wrote `is_admitted`, `is_reported`, `range_error` and traffic counters straight into the state. A cell's state was spread over
`block is None`, `is_ready` and membership of a list. No simulation had a failover. Dealing and collecting will add many events.

## Decision

- `scheduling/events.py` lists every input. Trusted wire messages are events as they are. A worker's message is wrapped in
  `WorkerReported` with the key of its connection.
- `handle_event(event, now)` finds the handler by type. The scheduler sets `advance_at`, so neither driver computes the batching interval.
- `CellState` is early, opening, receiving, decoding or closed. `Window.collecting` became `incomplete`, since collecting will name a peer path.
- `validate_state()` compares every counter and index with the records that it summarizes. It takes 6 ms on 300 workers in the full-size night,
  so the simulator runs it every 5,000 events. The hand-driven and random tests run it at every `advance`. It found no fault.
- A delay is a `DelayCause` and a description. The API still returns the description alone.

To add a peer path: add its messages to `ProgressEvent` or to the handlers of reports, give its state a class beside `ShareTracker` with its own
`validate_state`, and call its decisions from `advance`. A collected cell needs one more state between opening and receiving, so that the
fallback to direct grants is a forward transition. Neither driver's dispatch changes.

| option | why not |
|---|---|
| `handle_event` returns commands, as Dask's worker does | Most commands come from `advance`, through six classes. The Outbox already keeps I/O out. Not built. |
| One `match` statement | It tests up to 19 patterns in turn. Not measured. |
| `BlockFinished` as an event | It carries chunk records, which `scheduling` may not import. The drivers answer it with `ReleaseBlock`. |

## Behavior

59 simulated runs on 60 workers: 18 cases with honest and mixed fleets, and every behavior on one case.

| change | time, tasks, bytes and plans against the old code |
|---|---|
| All, but with an `advance` after every backlog report | Identical in all 59 |
| All | 27 times are identical, and the others differ by at most 0.3% |

The comparison covers only the simulator's driver. The first version of the process's driver lost the call that counts a worker's accepted
pieces and refunds its message budget. `test_no_honest_piece_is_rejected_in_a_long_run` then never ended.

## CPU

The 56,980 events of 20,000 tasks of the full-size night on 300 workers were recorded, and replayed through the process's own `Term`, without
sockets. Both versions sent workers 20,130 commands. Runs alternated on a shared machine.

| | Microseconds an event, with `advance` |
|---|---|
| Before | 27.0, 30.6, 44.7 |
| After | 32.8, 32.0, 45.5 |

A first comparison with `benchmarks.hostile_fleet.scheduler_cost` gave 82 to 103 microseconds a task before, and 96 to 109 after. It was
invalid: the old simulator dispatched messages outside its timer, and the workers' cost model had changed between the two commits.
Its runs with 3,000 workers did not end within 150 s in either version.

## Limits

The simulated failover takes its detection time as a parameter: the silence rules are still outside the state machine. Simulated shards send no
`ProjectionsKept`, and the simulator still models the dispatcher.

## The scheduler's CPU

    python -m benchmarks.hostile_fleet.scheduler_cost      # and --workers 300

These are for the simulated full-size night on 24 shards, in one run on a busy machine. They leave out sockets and TLS.

| Workers | Jobs queued | Tasks per second | Cores |
|---|---|---|---|
| 300 | 400 or 8,000 | 1,432 | 0.10 to 0.14 |
| 3,000 | 400 | 11,726 | 0.69 |
