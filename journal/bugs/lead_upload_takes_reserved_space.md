# lead_upload_takes_reserved_space

**Tried** by the fixer of the scheduler, a model, on a disk of 320 MiB: an upload of 162 MB while a product of 184 MB was being stored.

**As documented, and not changed.** The job stopped at 83% with the cause "the product needs 32160000 bytes", and succeeded once the matrix was deleted. The two
do not fit together, and an upload declares no size, so a reservation could only fail the upload in its middle instead.
