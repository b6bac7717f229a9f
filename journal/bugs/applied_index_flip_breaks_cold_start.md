# One flipped bit in a seed's applied index blocked every join

**Found by** the tester of the operator's tools, a model.

**Symptom.** Both intact members refused their copies, also after a second cold start.

**Cause.** The seed applied old entries again. A lower index is no evidence by itself, because many entries change no record. Nothing made a running seed yield.

**Fix.** A recovery's sole voter stops after five failed joins, and counts as damaged in the next election. It has served no client.

**Test.** `test_seed_that_every_learner_refuses_yields` in `tests/metadata/test_etcd_damage.py`.
