# P8: a key with `//` fails an import's listing

Found by an independent test by a model. It is open.

**How it shows.** An import fails at once, and names the key, although that key is in a directory that it skips.

**Cause.** `object_store` fails a whole page of a listing if one key has an empty segment or a control character.

**Not tried.** A fix needs a listing of our own for each provider, or one request for each directory of the source. No data is lost.

**Test,** expected to fail. `test_import_skips_a_key_with_a_double_slash_in_a_skipped_directory`, and the same with a control character.
