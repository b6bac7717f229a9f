# A two-core worker at full size

The night's code is (30, 1, 2), so a task is 4 primes x 139 x 20,000 x 2,000, with shares of 22 and 320 MB. Six jobs advance together.
Models wrote and ran these measurements, on four busy cores of a Zen 5.

## Cores

In the first trial a worker used at most 1.2 cores. I suspected the GIL, but the coordinators had been the limit: with larger ones, a worker used 1.8, beside its network tunnel.

| change | its own gain |
|---|---|
| Work items start at a quarter of the task and shrink. There were 160 equal ones, each of which needs the GIL | 1 to 6% in CPU time, alternated call by call. 7 to 18% in wall time beside a thread that holds the GIL a fifth of the time. |
| Merging queued tasks that share a B | Not built, and its unused support is removed. GMAC/s a core: 142 at 62 rows, 171 at 83, 181 at 117, 183 at 167, 185 at 234. |
| Ending a cancelled task early | Not built. Under 1% of the simulated night's tasks are cancelled while they run. |

## Disk

Forty Bs and three As take 16 GB as int16, and a worker has 12. The code that fits, (15, 2, 2), doubles the pads and the workers' traffic.
So files hold 12 bits a residue. A B takes 0.12 CPU-s to load from the page cache, and 0.25 to write. The digest covers the unpacked values, so a packing error is a miss and never a lie.

From the second cohort on, each job reads its B from disk. `Preload` was sent only for cells that opened without running ahead, which are few.
A simulation of 60 workers, each with the night's load, gave the time for which a worker waits for its disk, in each six jobs of about 27 s:

| | 330 MB/s | 1.5 GB/s |
|---|---|---|
| before | 2.2 to 4.0 s | 0.2 to 0.3 s |
| **notice half a job ahead, into the page cache** | 0 to 0.5 s | 0 to 0.1 s |

- I first guessed that preloading evicts the Bs in use, and that more memory would cure it. But 2,700, 3,200 and 5,500 MiB took the same time within 3%.
- The first simulation of the notice showed no gain, because its disk served requests in order, and stripes waited behind 6 s of prefetching. It now serves both at once, as a kernel does. No real run has measured this gain.
- `POSIX_FADV_WILLNEED` is limited to one read-ahead window. `sendfile` to `/dev/null` reads a whole B for 0.015 CPU-s.
- A second reader thread came with it, and was not measured apart.

## Memory

Real workers peaked 1.05 GiB above `memory_bytes`. Shares of A came from the heap, which kept their pages after a B had evicted them. A replay of the night's accesses, with 3,200 MiB:

| | excess, MiB | CPU-s |
|---|---|---|
| before | 622 | 3.3 |
| `malloc_trim` before each large allocation | 255 | 3.6 |
| **a mapping for each large share** | 8 | 4.1 |

The default budget was 80% of memory less 512 MiB. With pieces, dealing and collecting at their limits, that exceeded any machine above 8 GiB. It is now 74% of what remains after 512 MiB.
A cache on tmpfs, ramfs or zram gets no default budget, and a configured one is subtracted from the memory. An overlay's upper directory counts only if the worker can see it.

## Limits on peers, under saturation

60 two-thread workers and three coordinators shared four cores, with `data_path="peers"`. All came from one address, which is the worst case for the limits on handshakes. Each batch had six jobs, all exact, and no worker was excluded.

| batch | connection ends opened | lost | dials that timed out | pauses by the CPU budget | throttled handshakes |
|---|---|---|---|---|---|
| first | 3,586 | 0 | 5 | 0 | 0 |
| second | 0 | 0 | 0 | 0 | 0 |
| ten workers replaced | 570 | 507, about one for each killed peer of a survivor | 0 | 0 | 0 |
| the leader killed | 548 | 0 | 1 | 0 | 0 |

A worker had at most 81 descriptors. At 300 workers that is about 350, and 15 MB of idle connections, by calculation.

## Containers and clouds

Twelve workers ran in network namespaces of their own, with one coordinator whose name had an IPv4 and an IPv6 address. Every job, with `data_path="peers"`, was exact.

| condition | before | now |
|---|---|---|
| `bind_host = "::"`, and a worker with only IPv4 | It never joined: Python's listener is IPv6-only by default | Joins |
| A user ID without a passwd entry (in a user namespace), and an empty environment | `RuntimeError: Could not determine home directory`, although `--data-directory` was given | Joins |
| An empty environment, and a `HOME` that does not exist | Worked | Works |
| Only IPv6, and dual stack | Worked | Peers connect |
| A NAT that forwards the peer port, with and without `--peer-host` | Could not join on `::` | Peers connect |
| A NAT that forwards nothing | Could not join on `::` | It takes part, and nobody connects to it |

A dual-stack worker is listed at the address from which it reaches a shard. If that is IPv6, workers with only IPv4 cannot dial it, which costs only time.
With `bind_host = "0.0.0.0"`, all but the IPv6-only worker joined. In one of two runs, on overloaded cores, three dual-stack workers took over 50 s, and I did not find out why.

## Changed tests

- `test_pieces_equal_the_packed_products` and `test_stacked_product_on_any_number_of_threads` multiply one share with the same total rows, since no task stacks several.
- `test_budgets_follow_the_machine_unless_configured` expects the new default, and two tests of the disk budget count 12 bits a residue.
- `test_invalid_arguments_are_rejected` of `narrow_integers` is deleted with that check. Its one caller, `encode_frame`, checks the range itself.
