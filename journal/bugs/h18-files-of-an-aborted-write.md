# H18: an aborted write reported its swept files as damaged

Found by an independent test by a model.

**Symptom.** An append that a drop had aborted got `damaged_file` for its own data file.

**Cause.** Cleanup removes the files of a closed transaction while its writer may still read them.

**Fix.** A write or a part that meets damage asks the leader for its transaction, and reports the abort if there was one.

**Test.** `test_write_that_a_drop_aborted_reports_no_damage`.

**Cost.** One request to the leader after damage.
