# M104: users' values reached stored errors, and forged log lines

Found by an independent test by a model.

**Symptom.** The stored error of an import had an invalid partition value of Delta Lake. A type name with a line break and a terminal escape appeared raw in a worker's log.

**Cause.** The message quoted the value, as did those of `arrow_json` for a malformed commit and of Arrow's casts for a constant. Only our own `Error` escaped its text, and the default filter passed the errors that `delta_kernel` logs.

**Fix.** These errors name the field and its type, without the value. The text log escapes the message and the fields of every event and span, whichever crate wrote it, and so does the panic hook. `delta_kernel` is off in the default filter, since it returns the errors that it logs.

**Tests.** `test_invalid_partition_value_is_in_no_error_and_no_log`, `test_text_that_a_library_logs_is_escaped`.

**Cost.** One more copy of each log line. Field names are no longer italic on a terminal.
