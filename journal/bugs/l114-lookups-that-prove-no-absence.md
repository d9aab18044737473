# L114: an import took a failed or cut-off look-up for "nothing there"

Found by an independent test by a model.

**Symptom.** One HEAD with `Content-Length: 0` skipped a Delta Lake commit. A key with `//` beside the source hid `.spark-staging-1`. 1,000 `.crc` files hid the metadata of an Iceberg table, whose overwritten rows were imported.

**Cause.** An empty object is not read, so nothing contradicted its size. The search for markers took every permanent error for a denial, and a full page for a complete one. It also listed the whole parent directory from an offset, so unrelated keys could fail it.

**Fix.** An empty object takes two responses, like an absent one; so does the check for a directory marker, whose single 404 could drop a file. The search lists exactly the marker's prefix, and only a 403 means that it is not permitted. A full page of `metadata/` is followed by one of `metadata/snap-`, and any other full page without a marker is an error. It no longer depends on the order of a listing.

**Tests.** `test_one_head_response_without_a_length_hides_no_commit`, `test_failed_search_for_a_marker_fails_the_import`, `test_marker_of_iceberg_is_found_behind_a_page_of_other_keys`.

**Cost.** One more HEAD for each empty object and directory marker.
