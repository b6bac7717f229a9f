# A padded code of a long table lost its weight

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** The scores were 10 and 0 in place of 11 and 2.

**Cause.** That of [trimmed_name_loses_its_term](trimmed_name_loses_its_term.md).

**Fix.** The same. It also applies to matrices that earlier releases stored, because names are normalized when they are matched.

**Tests.** `test_outcome_does_not_depend_on_the_source` in `tests/client/test_source_equivalence.py`.
