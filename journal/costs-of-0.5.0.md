# What the fixes of 0.5.0 cost together

An idle 32-core AMD EPYC VM ran each commit three times, alternately. The commands were `python -m benchmarks.thin_uplink`, with its 100 workers, and `python -m benchmarks.latency --cases idle --calls 100`.

| | 0.4.0 (35785380) | 4680d017 |
|---|---|---|
| Thin uplink: elapsed time, s | 56.3, 51.6, 52.0 | 52.0, 54.0, 54.1 |
| Trusted CPU, s | 99.8, 83.3, 85.6 | 91.0, 89.5, 95.0 |
| Bytes in and out, for each product byte | 1.63, 1.54, 1.58 | 1.56, 1.66, 1.65 |
| A tiny job: p50, ms | 94, 90, 91 | 106, 102, 117 |

The thin uplink's medians are 4 to 6% higher, and within the range of 0.4.0, except for the bytes. A tiny job takes about 15 ms longer. That fits [the checkpoint before each confirmation](chunk-deletion.md), but was not separated from the other changes.
The whole night was not run.

`src/` grew from 70,762 lines to about 74,700. The rules replaced fewer special cases than they added lines, and the chunks, the readers and the batches grew most.
