# http_ranges_mix_two_versions

**Found by** a tester, a model, at 68faa7e.

**Symptom.** An HTTP input above 16 MiB is replaced at the same size within the second of its Last-Modified. The product mixes both versions if the server refuses HEAD,
or if its storage's clock differs from both its own and the client's.

**Cause.** The wait for the end of that second took Last-Modified only from its own HEAD request, and compared it with those two clocks.

**Fix.** The wait takes the date from the file's status, and compares no clocks. It ends 1.05 s after the process first saw that date at that URL, or in that Zarr store.
A 20 MiB file that was replaced 0.5 s after its first request gave a mix with a storage clock 3 s or 30 days behind, or 60 s ahead. It now gives the new version.

**Cost.** Old files wait too, once in each process. The files of a batch share one wait, and its HEAD request is gone. Each Zarr store waits separately.
On a loaded machine, a batch with 40 models behind HTTP took 2.7 s instead of 1.6 s as `.npy` files, and 20 s instead of 11 s as Zarr stores.
566 reads of unchanged inputs have the same outcomes, values and labels as before.

**Test.** `tests/formats/test_http_dates.py`.
