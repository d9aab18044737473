# P8: an import failed on some directory markers

Found by an independent test by a model.

**Cause.** `object_store` lists the marker `key/` as `key`. A marker was recognized only if it was empty and had a selected object below it.

**Fix.** An empty object, or one whose key is also a directory, is skipped if no object has exactly that key.

**Test.** `test_import_skips_a_directory_marker`.

**Cost.** One HEAD for each such key.

**Left.** A marker that has content and nothing below it is still taken for an object, and fails the import by name. To recognize it would take a HEAD for every object. `test_import_skips_a_directory_marker_with_content` is expected to fail.
