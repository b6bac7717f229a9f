# lead_weights_with_only_a_header

**Ruled out** by the fixer of batches, a model, after a tester's lead.

On a local cluster, `multiply` with `missing_weights="zero"` gave zeros for a CSV file or a frame of weights with no rows, with and without `intercept`.

That is what the option promises, and it is how a sparse model that kept no feature is saved. A file that was cut after its header has the same bytes. But with this option a cut after any row
is [equally invisible](known_k2_incomplete_input.md), so a refusal would reject a valid model and close almost nothing.
