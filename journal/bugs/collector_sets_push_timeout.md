# One collector's claims set the push timeout of a shard

**Found by** a reviewing model, on the state machine. Two runs on processes did not show it.

**Symptom.** One report with false hashes for all pending authors cut the timeout from 8.5 s to 0.5 s.

**Cause.** The first report of a part was its author's sample, before any hash was matched.

**Fix.** A sample needs the author's own hash, and the median needs the samples of over a fifth of the fleet's names.

**Same mistake.** False early claims charged a cell's other collectors with delay, and so did an author that pushed late to one of them. The charge now counts only used parts, less a tenth of the fleet.

Three smaller findings of that review had no effect that anyone showed:

| finding | fix |
|---|---|
| An untested spare part earned credit, and excused a worker's interruptions | A collected piece counts once its cell has closed, unless it was spare |
| After one bad dealing a shard used all spare dealers until its restart | That ends after 10 minutes |
| Only a 64-bit checksum detected the reuse of a shared frame's slot | The ring counts its frames, and the reader compares the count after its copy |

**Cost.** A worker's credit for running ahead comes one cell later. A shared frame takes two more system calls.

**Tests.** `test_a_collectors_false_hashes_shorten_no_timeout`, `test_malicious_authors_alone_set_no_timeout_and_charge_no_collector`, `test_only_a_tested_part_excuses_a_workers_interruptions`
and `test_overwritten_slot_is_detected_even_if_its_checksum_matches`. The expiry of the spares has no test.
