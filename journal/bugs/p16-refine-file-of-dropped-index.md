# P16: no rebuild repaired a damaged refine file of a dropped index

Found by an independent test by a model.

**Symptom.** `verify` kept failing after a rebuild and a purge.

**Cause.** A drop leaves the refine files attached, and only a vector build of that column repairs them.

**Fix.** The commit of a build removes the derived files of each vector column without a vector index. It keeps them while another build or a restore is open, which may have planned to use them. The drop itself keeps them, so that an index that replaces the dropped one still reuses them.

**Tests.** table: `build_removes_the_derived_files_of_unindexed_vectors_unless_another_is_open`; `test_rebuild_repairs_a_damaged_refine_file_of_a_dropped_index`.

**Cost.** A vector index that is created after such a build computes the files again.
