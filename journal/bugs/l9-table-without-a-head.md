# L9: a table that lost its head was created again, and then swept

Found by an independent test by a model.

**Symptom.** With a head missing, the table was 404. A client created it again, and cleanup deleted the old files at once. Two ways led there: the first of `--store-endpoints` started without its volume, and the file store advised to "restore or remove" a damaged object.

**Cause.** A new head restarts the counters, so old objects look like those of closed transactions. A first endpoint without its record was taken for an interrupted initialization.

**Fix.** A head precedes every other object of its table and is never deleted, so the leader refuses to write a first head while `tables/TABLE/` has an object. A node refuses an unrecorded first endpoint if a recorded one exists and the store has data. Both checks read the missing object again, since another node may have just written it. The file store no longer advises removal. Reads of such a table stay 404: telling them apart would cost a listing for each unknown name.

**Tests.** table: `table_that_lost_its_head_is_neither_created_nor_swept`; file-store: `an_empty_first_endpoint_is_refused_once_another_has_data`, `a_locked_or_damaged_directory_is_refused`.

**Cost.** One listing for the first creation of a name.

**The advice.** Found by a further independent test by a model: the error and the manual advised putting back a backup's head, which loses later commits ([L37](l37-older-head-put-back.md)), and a discard that a running leader refuses. Both now advise a whole backup in an empty prefix, or a discard with all nodes stopped. `test_table_without_a_head_is_recovered_from_a_backup_and_discarded` runs both.

**Exact versions.** Found by a further independent test by a model: a node that had served the table took the missing head for an empty one when it pinned a version, and answered 410 and then 404. It now gives `damaged_file`, like its other queries. The test is `version_is_neither_expired_nor_absent_while_its_head_is_missing`.
