# upgrade_keeps_wrong_outputs_of_68faa7e

**Found by** a tester, a model, at 445f3ae.

**Symptom.** A rerun keeps outputs that 68faa7e misread, since `_READER_VERSION` is 4 in both.

**Outcome.** Unchanged, because 68faa7e was never released. Every release has a lower version, so its outputs are computed again.
