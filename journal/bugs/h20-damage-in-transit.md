# H20: one damaged response was reported as a damaged file

Found by an independent test by a model.

**Symptom.** One flipped bit in a GET of a record aborted an append in parts, failed a resumed build or failed a query for good. `verify` listed an intact file.

**Cause.** Only reads of file ranges were repeated before damage was reported.

**Fix.** Records and file ranges share `confirm_damage`. `verify` checks whole objects on blocking threads, and repeats its read there.

**Tests.** `test_damaged_read_of_a_record_aborts_no_append` and `test_verify_reports_no_intact_file` in `python/tests/storage/test_damaged_responses.py`.

**Cost.** A damaged object is read twice.
