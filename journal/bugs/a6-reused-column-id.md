# A6: an added column reused a column id

Found by an independent test by a model.

**Symptom.** A table of 0.2.0 had been restored to version 1 and loaded with fewer columns. After the upgrade it was restored to its wider version and got a second embedding. That column's index found 0 of 50 rows, and `verify` passed.

**Cause.** Each schema of format 1 numbers its columns from 0, and a restore took `next_column_id` from the latest version alone. Refine files and cached columns are found by id, so the new index read the first embedding's.

**Fix.** Every restore passes its result through `Manifest::repair_column_ids`, which raises `next_column_id` above all ids. If ids are shared already, nothing tells which column a derived file is of. All such columns then get new ids, and lose their derived files and vector segments, so that queries scan them. A new leader commits that repair for the latest version, as a change of its own: an ordinary restore of the latest number could undo a concurrent write. A repair while loading a manifest was rejected, because later versions would share the unrepaired chunks. `verify` reports a shared id.

**Tests.** table: `column_that_is_added_after_a_restore_has_an_unused_id`, `restore_discards_what_depends_on_a_reused_column_id`; builds: `new_leader_repairs_a_reused_column_id`; query: `index_of_another_column_type_and_a_reused_column_id_are_reported`. A table that the real 0.2.0 and 0.3.0 had harmed found 50 of 50 rows after the upgrade.

**Cost.** A harmed table gets one `restore` version, which ends its running builds in `conflict`, and its affected vector indexes cover nothing until `auto_index` or a rebuild runs. Its earlier versions stay as they are. The commit message has a new variant.
