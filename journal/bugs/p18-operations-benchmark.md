# P18: `stagedex-bench operations` failed at its first upsert

Found by a model while it measured the cost of other fixes.

**Symptom.** It exited with "the upsert omits the columns", also in 0.3.0.

**Cause.** Its rows lacked `body`, which 0.3.0 began to refuse, and no test ran it.

**Fix.** The rows have every column.

**Test.** `test_operations_benchmark_runs_every_operation`.

**Cost.** None.
