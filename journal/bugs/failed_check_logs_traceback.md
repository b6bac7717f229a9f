# The inquiry after a failed check logged a traceback

**Found by** the core tester, a model.

**Symptom.** With `entropy_device`, jobs beyond their `result_bits` logged "no intact copy" as unhandled exceptions.

**Cause.** One cell's failure deleted the sharings and their stored masks, which other cells' inquiries were still reading.

**Fix.** Such an inquiry logs `piece_recheck_abandoned`, and fails its plan as before. It names no forger, but the first inquiry has
examined its own cell, and any other forger meets new check vectors in the next plan.

**Test.** `tests/coordinator/test_piece_rechecks.py`.
