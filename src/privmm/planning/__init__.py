"""The cost model, and the plan of a batch. No I/O."""
