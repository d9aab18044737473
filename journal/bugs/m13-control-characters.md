# M13: Errors printed control characters

Found by an independent test by a model.

**Symptom.** A value or a file name with ESC reached the terminal and the coordinator's log.

**Cause.** Messages quote input, and only tables of results were escaped.

**Fix.** `Error::new` escapes every message, which covers responses, logs and stored build errors. The command
line also escapes its own errors, line by line.

**Test.** `test_errors_have_no_control_characters`.

**Cost.** A line break in a message of the service is now `\n`.
