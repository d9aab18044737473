# L40: a pattern loaded Spark's uncommitted files

Found by an independent test by a model.

**Symptom.** `append t sales/*` loaded `sales/_temporary`, and so duplicate and uncommitted rows, which `append t sales` skips.

**Cause.** Only names below an argument were checked.

**Fix.** An argument in or below `_temporary` is refused. Skipping every argument that starts with `_` would silently drop files that a user named.

**Test.** `test_uncommitted_spark_files_of_a_pattern_are_refused`.

**Cost.** Such files must be moved to be loaded.

An import takes no pattern, so a source in `_temporary` was named on purpose, and is loaded.
