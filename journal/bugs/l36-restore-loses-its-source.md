# L36: a whole restore lost its source version

Found by an independent test by a model.

**Symptom.** A source whose retention ended while the query nodes loaded it was swept. The restore got 503 `damaged_file`.

**Cause.** A transaction holds only its base and later versions, and only a restore of indexes pinned its source.

**Fix.** Both kinds of restore pin their source, and renew the pin until the commit.

**Test.** writer: `whole_restore_holds_its_source_until_its_commit`.

**Cost.** A restore reads two more manifests and swaps the head once more, and its source stays for `--pin-ttl`, as after a query. Not measured.

**Regression.** Found by a further independent test by a model: the pin's reader had an empty cache and loaded the latest manifest, so a restore no longer repaired a table whose latest manifest was damaged. The reader now shares the writer's cache, which also saves those reads. Test: `test_restore_repairs_a_table_whose_latest_manifest_is_damaged`.
