# A107: A staged rebuild answered with an adopted index that had been redefined

Found by an independent test by a model.

**Symptom.** An index was added while a compacting rebuild was staged, and then built again with another tokenizer. Staged
queries used the first tokenizer, and only `publish` ended the build in `conflict`.

**Cause.** The commit took an index for adopted only if its definition was unchanged. Staging had its own rule, by age alone.

**Fix.** Both call `Head::check_index_conflicts`.

**Test.** `test_staged_rebuild_ends_when_its_adopted_index_is_redefined`.
