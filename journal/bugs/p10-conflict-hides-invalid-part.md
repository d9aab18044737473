# P10: `append` reported a conflict for an invalid file

Found by an independent test by a model.

**Symptom.** It exited with 3 in 13 of 60 runs.

**Cause.** The invalid part aborted the transaction, and the 409 of a concurrent part could arrive first.

**Fix.** An earlier change of this release made a 400 leave the transaction open, so no such conflict exists.
A change of the client that preferred other errors was withdrawn when its test could not provoke one.

**Test.** `test_append_of_an_invalid_file_exits_with_status_1`.

**Cost.** None.
