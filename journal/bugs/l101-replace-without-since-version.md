# L101: `replace` without `since_version` undid writes

Found by an independent test by a model.

**Symptom.** A row was inserted and another deleted between the export and the import. The import committed without the first and with the second, also under `if_greater`.

**Cause.** The default was the version at submission, and no export is that new.

**Fix.** Without `since_version`, the import gets 400 unless the table's `write_version` is that of its creation or of a `replace`, which the latest version or the recorded builds show. A new field of the manifest would outlast those records, but no table of 0.5.0 would have it. The message says how to get the version. The leader stores the version that it has checked as the default, so a write between the check and the opening of the transaction is not undone either.

**Test.** `test_replace_needs_since_version_after_a_write`.

**Cost.** A script that omits the option on a table with writers now fails. So does one whose last `replace` is no longer among the recorded builds and is followed by another version, such as a rebuild.
