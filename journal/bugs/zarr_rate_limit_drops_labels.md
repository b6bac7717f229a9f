# zarr_rate_limit_drops_labels

**Found by** the files tester, a model. One HTTP 429 for the group of an open Zarr array dropped its coordinates, so the weights were matched by
position.

**Cause.** Every 4xx status meant that the server lists nothing, and without a listing no coordinate was looked for.

**Fix.** A transient status is an error. Without a listing, the coordinates are opened by the names that the array gives.

**Test.** tests/formats/test_coordinates.py::test_failed_request_drops_no_coordinate_of_an_open_array.
