# Labels of containers: structure or an option, never a guess

## Problem

HDF5, netCDF, Zarr and `.npz` files and xarray objects can hold labels in dimension coordinates, auxiliary coordinates, plain
vectors and attributes. At 45b55d6 the readers chose among those by name patterns, length, distinctness and group. Seven of the
README's 20 kinds of wrong score came from that choice, and six refusals or crashes. The causes were two:

- Labels, rankings, argsorts and units have the same bytes. Each pattern that accepted `itemid` also accepted some argsort.
- If no label was found, the axis was matched by position. So every miss, denial or resize was a silent wrong score.

Lazy xarray objects had a third: xarray reads an index when it opens a store, and the values later.

## Options

| option | result |
|---|---|
| More patterns and comparisons | The history of [the bugs](bugs/README.md): `argsort_vector_permutes_weights` led to `argsorts_named_index_reorder_weights`, and that to `argsorts_named_sort_key_reorder_weights`. |
| Trace a lazy object back to its store | 704 lines on private wrappers of xarray and on Dask's graph. It still missed calculated labels. |
| Always require both options | Not built. It refuses a plain `to_zarr` with text coordinates, which is not ambiguous. |
| Three states for an axis (chosen) | The 11 acceptance cases that use containers pass. The container readers went from 3,392 lines to under 1,950. |

An axis is *named* by its sole dimension coordinate of text or by AnnData's index. It is *bare* only if the reader has seen the whole
container and nothing else in it could be a label. Otherwise it is *undeclared*, and is refused where it is matched or written.
`formats/containers.py` holds that rule. Each format only describes its contents as a `Container`. The length of a vector selects the
candidates that a refusal lists, and nothing else.

The cost is one option for files that the guesses read rightly, such as `np.savez(path, X=..., feature_names=...)`.

## Changes to the first draft of the rule

- **A vector that an option selects is no other member.** The draft needed `row_ids=False` beside `column_names="names"` for a file
  with only those two arrays. A square matrix is excepted, since its vector may label both axes.
- **In netCDF and Zarr, a coordinate must be in the matrix's group.** A DataTree inherits its ancestors' coordinates, but a cohort that was
  written with `group=` can look the same (`ancestor_coordinate_beats_own_labels`). The ancestor's vector is only a candidate. A scale that was
  attached with h5py counts in any group, because its writer chose it.
- **A Zarr group that cannot be listed is never bare.** Consolidated metadata may be older than a vector of labels. Nor is a symbolic link
  into a larger hierarchy.
- **`.nc` is an input suffix.** The step for a lazy object is to pass its path, and a netCDF 4 file was read only if it was named `.h5`.
- **A vector of labels needs every chunk.** The statistics that check a matrix need 10 stored rows, and would read a lost chunk of a short vector as IDs of 0.

## What the bytes cannot decide

| input | check |
|---|---|
| A lost Zarr chunk, where the writer may have omitted one of fill values | `require_all_chunks` |
| An argsort that was saved as a dimension coordinate | `column_names=False` |
| A list in `column_names` that reorders a vector outside the rule. 45b55d6 refused some by the vector's name, but a ranking has the same form. | Name the vector instead. |
| A netCDF 4 cell that is packed to -32767, which equals an unwritten cell | It is refused as missing. Pass the loaded `DataArray`. |

## The crash on variable-length text

HDF5 can crash when it returns the creation properties of variable-length text that is open twice (HDFGroup/hdf5#3649 and
Unidata/netcdf-c#2510 report similar crashes). My first guess was that only the checks of storage read those properties. Without those checks, 2 of 2 runs still
crashed: h5py also reads them to iterate over `attrs`. The reader now lists attributes with `h5a.iterate`, and takes empty text as a missing label, which is how an
unwritten cell reads. The test holds a coordinate open, and reads its path 40 times on 4 threads. 45b55d6 crashed in 5 of 5 runs, and this code in 0 of 15 on two busy cores.

A batch of functions that open files with netCDF4 can still crash, since that is the caller's code. A path now avoids it.

## Deleted tests

| tests | reason | replaced by |
|---|---|---|
| `formats/test_coordinates.py`, `test_netcdf4_attribute_labels.py`, the guesses in `test_container_labels.py` and `test_netcdf4_variables.py`; `client/test_coordinate_matching.py`, `test_container_codes.py`, four in `test_ambiguous_labels.py` | They pinned the choice of a vector by its name or values. | `test_container_labels.py`; the seeded property test in `client/test_container_scores.py` |
| `formats/test_denied_outer_coordinates.py`, `client/test_denied_zarr_labels.py` | A denial needs no analysis: the axis is undeclared. | `test_denied_zarr_labels_need_column_names`, `test_failed_request_leaves_no_axis_of_an_open_array_bare` |
| `formats/test_lazy_sources.py`; the lazy cases of `test_container_storage.py` and `test_remote_versions.py` | Lazy objects are refused. | `test_lazy_xarray_object_needs_its_path_or_load` |
| The rewritten attributes and grown arrays of `test_remote_versions.py` | An open array's attributes are read again with its values, and it is never bare by default. | `test_open_zarr_array_has_the_current_values_and_attribute`, `test_resized_zarr_array_needs_column_names` |
| `test_file_behind_http_has_another_version_after_an_immediate_rewrite` | An HTTP file is read in one response. A Zarr array takes many, so its reader still waits for the next second of Last-Modified. | `test_file_that_is_replaced_after_each_response_is_read_in_one` |

The testers' seven scripts about containers still pass (the testers are models). The `--control` runs of `group_attribute_labels_ignored` and
`row_ids_of_another_group` are superseded: they expect a plain vector to label a matrix without an option.

## Review

A second model found two refusals of 45b55d6 that had become wrong scores. Both are back, with their tests, and neither chooses a reading.

- A list of labels that permutes a vector named like labels (`feature_names`, `patient_id`), or an undeclared coordinate, is refused. A vector of another name may be a ranking, so it stays a limit.
- Each GET of a Zarr chunk or of a node's metadata is compared with its HEAD. The wrong guess was that rule 10 made this check needless: one response gives a whole file, but a Zarr array is many responses,
  and a cache can hold an old version of one. One function now checks arrays and groups.
