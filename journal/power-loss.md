# Real power loss

## Question, written before the run

Is every confirmed upload, job and product still there after the power of one coordinator, or of all, is cut under load? On one machine a killed process leaves its page cache, so a missing `fsync` cannot show.
The nights cut the power under the metadata only. The smallest cluster has three one-core coordinators, with chunks and metadata on the volume that loses unsynced writes, and one machine for the workers and the audit's load.

## Result

One run of commit a06f08d6, with six workers and T = 1. `python -m audit load` ran for 400 s with four users and the batches. Each coordinator lost power once alone, and all three lost it together six times. A script started them again after 3 to 5 s.

`python -m audit check` found no violation in 199 uploads, 983 submissions, 819 products and 27 batches: nothing confirmed was lost (391 checks), and every product was exact (1,772).
The 22 failed jobs failed at their deadlines. No coordinator logged an error, and replication was healthy at the end. The longest time without a new product was 30 s.

The workers kept no share logs, and none lied, so the privacy checks did not run. Any `fsync` on that volume also saves all earlier creates and renames, so the run cannot show a missing `fsync` of a directory.
