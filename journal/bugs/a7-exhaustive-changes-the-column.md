# A7: `exhaustive` scanned another vector column

Found by an independent test by a model.

**Symptom.** With two indexed columns of one dimension, a query whose `metric` selects the newer index scanned the older one's column once it had `exhaustive`.

**Cause.** The planner accepted the oldest index before it compared the metric.

**Fix.** It chooses the index as without `exhaustive`, and accepts another metric only if none fits.

**Test.** `exhaustive_query_scans_the_column_of_the_index_that_fits_its_metric`.

**Cost.** None.
