# With both `missing_` options, a misspelt name loses its term

**Found by** a model that read this journal and the manual.

**Cause.** One option gives the misspelt weight a feature of 0, and the other gives the real feature a weight of 0.

**Fixed** for differences that software makes, by [one rule for absent names](../input-description.md): white space, letter case, invisible
characters, composed and decomposed letters, a float's format, lost leading zeros, and the marks that text formats add or remove.

**Open** for any other difference, and no fix exists. A cohort with `alt` and a model with `ast` are two enzymes, each of which the other input
lacks, or one typing error. The inputs are equal, and the right scores differ. A limit on the edit distance would refuse almost every pair
of code sets, since `E11.8` and `E11.9`, or two alleles of one variant, differ in one character.

**Tests.** `test_misspelt_name_equals_an_absent_feature_beside_an_unlisted_one`, and the strict xfail
`test_misspelt_name_keeps_its_term_or_is_refused`, in `tests/client/test_absent_names.py`.
