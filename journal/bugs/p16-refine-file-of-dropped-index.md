# P16: no rebuild repairs a damaged refine file of a dropped index

Found by an independent test by a model. It is open.

**Symptom.** `verify` kept failing after a rebuild and a purge.

**Cause,** from the code. A drop leaves the refine files attached, and only a vector build of that column repairs them.

**Test,** expected to fail. `test_rebuild_repairs_a_damaged_refine_file_of_a_dropped_index`.
