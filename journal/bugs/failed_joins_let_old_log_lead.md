# Failed joins let an old log lead

**Found by** the history tester, a model, in a fix that was not released.

**Symptom.** A seed's peer port was refused for 40 s, and another member had an old disk. 10 of 10 confirmed uploads were lost.

**Cause.** [A fix](applied_index_flip_breaks_cold_start.md) took any five failed joins for damage of the seed.

**Fix.** It was undone.

**Test.** That bug's strict expected failure fails with that fix.
