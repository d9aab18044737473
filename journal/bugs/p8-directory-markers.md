# P8: an import failed on some directory markers

Found by an independent test by a model.

**Cause.** `object_store` lists the marker `key/` as `key`. A marker was recognized only if it was empty and had a selected object below it.

**Fix.** An empty object, or one whose key is also a directory, is skipped if no object has exactly that key.

**Test.** `test_import_skips_a_directory_marker`.

**Cost.** One HEAD for each such key.

**Markers with content.** One with nothing selected below it still failed the import. A HEAD for every object would be too slow, so only those are checked that would fail anyway: by their name, or because no Parquet file is that short. Each is skipped only if the listing of `key/` shows something and `key` does not exist. Absence alone would also skip a file that was renamed after the listing. `test_import_skips_a_directory_marker_with_content` and `test_import_skips_only_a_marker_among_objects_without_an_extension` failed without it. A valid source pays no request.

**Left.** A marker of 12 bytes or more is read as an object if its name ends in `.parquet`, or with `--format parquet`. The import then fails and names it. It has no test.
