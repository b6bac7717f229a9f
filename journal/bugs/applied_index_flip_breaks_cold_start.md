# One flipped bit in a seed's applied index blocked every join

**Found by** the tester of the operator's tools, a model. **Open.**

**Symptom.** Both intact members refused their copies, also after a second cold start.

**Cause.** The seed applied old entries again. A lower index is no evidence by itself, because many entries change no record. Nothing made a running seed yield.

**Tried.** A seed that counted as damaged after five failed joins [lost writes](failed_joins_let_old_log_lead.md). That was undone. Counting only the joins that refuse its copy was not tried.

**Test.** The expected failure `test_seed_that_every_learner_refuses_yields` in `tests/metadata/test_etcd_damage.py`.
