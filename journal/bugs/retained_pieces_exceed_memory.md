# Pieces of collected cells took a small worker beyond its memory

**Found by** the peer-paths tester, a model.

**Symptom.** A worker with `--memory 512MiB` in a fleet of large ones reached 549 to 711 MiB.

**Cause.** An author kept each pushed piece until its cell closed, and the scheduler charged that to nobody.

**Fix.** Retained pieces count against the worker's tenth for finished pieces. Beyond it, the scheduler cancels the task as soon as the collectors hold the parts. The script's peak is now 336 MiB.

| rejected, by reasoning | why |
|---|---|
| Give a full worker no task | Two full workers can each hold the pieces of a cell that needs the other |
| Let it send its piece directly | That costs the scarce link on a healthy fleet, and changes the protocol |

**Wrong guess.** My first fix still repeated every withdrawn task at once, whatever the worker's queue held. After a lost role, the small worker computed all its pieces again, and 17 of 150 drawn seeds
exceeded its memory. Only a retained piece now bypasses the queue.

**Cost.** If a collector fails, a worker that dropped its piece computes it again, or another worker does. Retained pieces shorten a small worker's lead.

**Test.** `test_a_small_worker_retains_only_the_pieces_that_fit_its_memory`.
