# lead_sigterm_hangs_batch

**Found by** the tester of batches, a model, once, on version 0.3.0.

**How it showed.** Under node and link faults, a packed Parquet batch got SIGTERM. It had printed 104/104, and held its lock for over 60 s. No stack was taken.

**Not reproduced.** After the fix of [interrupt_is_lost](interrupt_is_lost.md), 116 such batches got SIGTERM near their end, with one of three coordinators paused. All ended within 1.5 s.
No link was cut in those runs. A lost signal alone does not explain why the batch did not finish, so the cause is unknown.
