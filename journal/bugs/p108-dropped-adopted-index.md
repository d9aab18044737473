# P108: the drop of a later index ended a staged rebuild

Found by an independent test by a model.

**Symptom.** The rebuild ended in `conflict` for an index that it never named.

**Cause.** Its change had every index that it had ever adopted, and the commit takes one that no longer exists for the build's own.

**Fix.** The change has only the adopted indexes that the latest version has. A drop between the last change and the commit is still a conflict, as for any running build of that index.

**Test.** `test_staged_rebuild_survives_the_drop_of_its_adopted_index`.

**Cost.** The build keeps indexing new rows for the dropped index.
