# readers_fail_on_other_library_versions

**Found by** the formats fixer, a model. The format tests had 72 failures on the minimum versions and 4 on the newest. No Zarr group could
be read with zarr 3.0.8, no virtual dataset of several mappings before h5py 3.16, no large remote file with fsspec 2024.10, and no sharded
array or `memory://` URL with zarr 3.5.

**Cause.** The readers used a keyword, a method and an enumeration of the locked versions, and fsspec's block cache failed past the end of a
file (seen up to 2026.6).

**Fix.** They use calls that all these versions have, and limit a read to the file. The minimums are now zarr 3.1, and fsspec and s3fs
2025.9, which is the first to report Last-Modified: without it a change over HTTP went unnoticed.

**Test.** `scripts/test-minimum-versions tests/formats`.
