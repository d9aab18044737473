# L37: with an older head, cleanup deletes later commits (open)

Found by an independent test by a model.

**Symptom.** An operator replaced a lost head by that of a backup. `verify` passed, and once new writes had reused the transaction numbers, cleanup deleted the data files of all later commits.

**Cause.** `Head::explain_garbage` takes every unreferenced object below the head's counters for garbage, and a head is assumed never to go back.

**State.** No fix was tried. The error and the manual no longer advise this. A leader could refuse a head whose sequence is far behind the table's metadata objects, but it would have to list them before its first write to each table.

**Test.** Expected to fail: `test_cleanup_keeps_later_data_files_after_an_older_head_is_put_back`.
