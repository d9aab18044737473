# A21: a restore of indexes attached refine files of another dimension

Found by an independent test by a model.

**Symptom.** A column widened to `vector[384]`, was restored to untyped, and widened to `vector[320]`. After an `indexes_only` restore from the first period, a new vector index returned rows that have no vector.

**Cause.** The restore copied every derived file that a fragment lacked. They are found by column id, which both types shared.

**Fix.** It copies only the files of columns whose identity and type still fit, by the rule for [segments](a14-restored-index-of-another-type.md).

**Test.** `test_restore_attaches_no_refine_files_of_another_dimension`.

**Cost.** None. A harmed table fails `verify`, and needs a whole restore or an upsert of those rows.
