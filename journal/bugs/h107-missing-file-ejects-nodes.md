# H107: one missing file of an idle table ejected its owners

Found by an independent test by a model.

**Symptom.** Each owner failed `/readyz` for up to 3 s in every 30 s.

**Cause.** A failed load kept the start time of its first attempt, so its retry 30 s later was at once a stalled load.

**Fix.** A failure that the store has answered clears that time.

**Test.** `test_missing_index_file_of_an_idle_table_ejects_no_node`.

**What remains of H107.** The assignment still orders the queried tables by their first query, so an oversized one can leave a busy one without owners. The cases of the isolated node and of the endpoint's outage were not examined.
