# interrupt_waits_for_input_scan

**Found by** the tester of clients, a model. Version 0.2.0 has it too.

**How it showed.** With `--as-float` and 6 GB of whole numbers in CSV, a batch ran on for 48 s after Ctrl-C.

**Cause.** The scan of all inputs runs on a group's thread, which the runner joins. Only uploads noticed the abort.

**Fix.** An aborted batch cancels its inputs, so every pass ends at its next block. The error is no `InvalidInputError`, which the scan would ignore, and then choose another mode.

**Test.** `tests/client/test_interrupts.py`: `test_interrupt_ends_the_scan_for_whole_numbers`.
