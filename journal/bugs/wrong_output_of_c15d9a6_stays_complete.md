# wrong_output_of_c15d9a6_stays_complete

**Found by** a tester, a model, at 1d95867. **Ruled out for releases.**

A rerun keeps the [wrong scores](id_column_skips_headerless_checks.md) that c15d9a6 wrote, because both have reader version 4. No release had that version.
Outputs of 0.3.2 have version 3, and the tester confirmed that a rerun refuses the pair after that release. Nothing was changed, and no test was added.
