# H58: the repair of an older head fails if the table has an archive

Found by an independent test by a model.

**Symptom.** With 40 writes before the backup of the head, `verify` listed none of the later objects, only a missing one, and writes kept failing.

**Cause.** Cleanup had swept the older head's archive. The search for later objects reported nothing if it could not read the archive, and the manual had no step for swept objects.

**Fix.** Without the archive, `verify` still lists the objects that the head's own counters and outcomes exclude. The manual first has the missing objects copied from the backup that the head came from.

**Test.** table: `verify_lists_the_later_objects_of_an_older_head_whose_archive_was_swept`.

**Cost.** One more read of the head in that case.
