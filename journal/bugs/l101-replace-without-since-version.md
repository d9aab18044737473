# L101: `replace` without `since_version` undid writes

Found by an independent test by a model.

**Symptom.** A row was inserted and another deleted between the export and the import. The import committed without the first and with the second, also under `if_greater`.

**Cause.** The default was the version at submission, and no export is that new.

**Fix.** Without `since_version`, the import gets 400 unless the table's `write_version` is that of its creation or of a `replace` without `if_greater`, which the recorded builds show. The first fix accepted any `replace`; a second independent test showed that a repeat then dropped the writes that `if_greater` had kept. A version's record does not tell the two apart, so it no longer counts. A new field of the manifest would outlast those records, but no table of 0.5.0 would have it. The message says how to get the version. The leader stores the version that it has checked as the default, so a write between the check and the opening of the transaction is not undone either.

**After an upgrade.** A third independent test found that the retry of such an import of 0.5.0 took its first submission as the default, and so skipped the check. It now needs the same check, and keeps that earlier version, so that it undoes no later `replace` either.

**Tests.** `retry_of_a_replacement_of_release_0_5_without_since_version_undoes_no_write`, `test_replace_needs_since_version_after_a_write`, `test_replace_needs_since_version_after_a_replace_that_kept_a_write`.

**Cost.** A script that omits the option on a table with writers now fails. So does one whose last `replace` had `if_greater`, or is no longer among the recorded builds.
