# H24: an `indexes_only` restore starves under small appends

Found by an independent test by a model. It is open.

**Symptom.** Under five appends a second it had not finished after 150 s, against 14 s without them, and it delayed writers for 8 s in each round.

**Cause,** from the code. It puts tiny new fragments into one segment with the large ones (`group_uncovered_fragments`). Each merge of the tiny ones then discards that whole text segment, and the next round outlasts its reservation.

**Test,** expected to fail. `test_index_restore_commits_under_small_appends`.
