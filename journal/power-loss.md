# Real power loss

## Question, written before the run

Is every confirmed upload, job and product still there after the power of one coordinator, or of all, is cut under load? On one machine a killed process leaves its page cache, so a missing `fsync` cannot show.
The nights cut the power under the metadata only. The smallest cluster has three one-core coordinators, with chunks and metadata on the volume that loses unsynced writes, and one machine for the workers and the audit's load.
