# L75: a metadata object with another one's content is trusted

Found by an independent test by a model.

**Symptom.** The key of manifest 5 held manifest 3, as after a copy of the wrong object from a backup. Queries returned 2 of 4 rows, `verify` passed, and the next append became a second version 4 without the other two. 0.3.0 has it too.

**Cause.** A record's checksum does not cover its key, and nothing compared the content with the reference. Cleanup and the archive had the same mistake, so a sweep could delete the files of retained versions.

**Fix.** These give `damaged_file`:

- a manifest of another version or incarnation, and a manifest or chunk that names a file of another table, also in cleanup;
- a manifest whose fragment ids do not ascend below `next_fragment_id`, or whose segments overlap or cover a later fragment;
- an archive that lacks a version from `expiry_serial` on, or whose chunk of versions has other serials than its record says.

Every commit since the first release has these properties, so no intact table fails them.

Those checks cannot tell a chunk from its own earlier state, so the chunk from before a delete still revived the row. A new manifest therefore has the optional field `chunk_hashes`, which each load compares.

**Tests.** table: `manifest_of_another_version_is_neither_read_nor_extended_nor_swept`, `chunk_that_contradicts_its_manifest_is_damaged`, `archive_object_with_the_content_of_its_predecessor_is_damaged`; `test_metadata_object_with_earlier_content_revives_no_row`.

**Cost.** One pass over the fragments and segments of each manifest that is committed or read from the store, and 9 bytes for each of its chunks. `verify` reads the archived versions once more. Neither was measured.

**Left.** Versions of earlier releases have no hashes, and cannot get them. Chunks of outcomes have none, and cleanup reads chunks without comparing them; neither was tried. `outcome_chunk_with_the_content_of_its_predecessor_is_damaged` is expected to fail.
