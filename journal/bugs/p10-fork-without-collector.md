# P10: a forked child had no garbage collection

Found by an independent test by a model.

**Symptom.** A process that was forked during another thread's `to_list` never collected cycles.

**Cause.** `to_list` disables the collector, and its thread does not exist in the child.

**Fix.** A fork handler enables the collector if such a thread had disabled it.

**Test.** `test_child_that_is_forked_during_to_list_collects_garbage`.

**Cost.** None.
