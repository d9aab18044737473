# H24: an `indexes_only` restore starved under small appends

Found by an independent test by a model.

**Symptom.** Under five appends a second it had not finished after 150 s, against 14 s without them, and it delayed writers for 8 s in each round.

**Cause.** It put tiny new fragments into one segment with the large ones. Each merge of the tiny ones then discarded that whole text segment, and the next round outlasted its reservation.

**Fix.** Fragments of under 16,384 rows, which `auto_index` may compact, get their own text segments. [H9's fallback](h9-rebase-outlasts-reservation.md) bounds the rounds in any case.

**Test.** `test_index_restore_commits_under_small_appends`.

**Cost.** At most one more text segment for each shard.
