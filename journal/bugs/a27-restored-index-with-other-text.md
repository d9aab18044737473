# A27: a restored index misfiltered dates after their column widened

Found by an independent test by a model.

**Symptom.** A table was restored to before a load of invalid dates, and then that load's scalar index was restored. After a timestamp widened the column, queries omitted rows, and a delete removed one that did not match.

**Cause.** The index still had the text of the removed rows. The binary search took every value that is no date for the least, which holds only for the empty string.

**Fix.** The search skips values that are not dates (`count_dates_below`). That also repairs tables in this state, which a refusal of the restore would not.

**Test.** `test_restored_index_with_other_text_filters_widened_dates`.

**Cost.** In such an index, a search may read each of those values once.
