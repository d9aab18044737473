# L106: a repeated write command doubles its rows

Found by an independent test by a model.

**How it showed.** `stagedex import` lost its node and exited with 1 while the import committed. A scheduler repeated it, and every key was stored twice.

**Cause.** Only `build` took `--idempotency-key`. Every other command drew a random key for each request, and told nobody.

**Fix.** A write command has one key, from the flag or at random, and its client sends it with each write. An error that leaves the outcome unknown names the key. The later files of an upsert or update get keys that are derived from it and their index. An append that gets a conflict no longer aborts its transaction, which may be that of the first command.

A default key from the content was rejected: it would skip the third write of A, B, A.

**Test.** `test_repeated_write_command_has_one_effect`, `test_repeated_table_command_returns_its_first_result`, `test_write_of_unknown_outcome_names_the_key_for_its_repeat` and `test_refused_append_releases_its_key_and_a_committed_one_binds_it` failed without the fix. The script whose import loses its node passes the flag when the command has it.

**Cost.** `STAGEDEX_IDEMPOTENCY_KEY` now applies to every write command, so two different commands with one value get a conflict.
