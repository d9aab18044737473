# A108: options are dropped silently

Found by an independent test by a model.

**How it showed.** Of `--synonyms tv=television,tv=telly`, only the last applied. A text index that gained a column lost its tokenizer. `STAGEDEX_VERSION=1` in the environment made queries read version 1.

**Cause.** The flags were collected into maps. An index inherited options only for equal columns. Every flag read a variable, and this one commonly names a release.

**Fix.** Synonyms of a repeated word are joined, and a repeated column of `--text-weights` is refused. A text index inherits from the one of its name, whatever its columns. A vector index of another column still does not, since its options suit one embedding model. `--version` reads no variable.

**Test.** `test_repeated_word_keeps_all_synonyms_and_repeated_weight_is_refused`, `test_text_index_keeps_its_tokenizer_when_it_gains_a_column` and `test_release_in_the_environment_selects_no_version` failed without the fix.

**Cost.** None.
