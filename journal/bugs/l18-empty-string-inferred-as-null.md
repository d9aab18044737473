# L18: Inference made an empty string null

Known to the project, and reproduced by an independent test by a model.

**Symptom.** `""` among timestamps in a first append was stored as null. A stored `""` also became null when
its column widened to timestamps.

**Cause.** Inference took an empty string for a missing time.

**Fix.** It is now a placeholder like `N/A`: it is refused beside timestamps, and keeps a column of dates
text. Inferring text beside timestamps was rejected, because a delete by `time < ...` would then match those
rows. A column that is already a date or timestamp still takes `""` as null, as documented. Filters keep their
rule for the empty strings that earlier releases stored in a column that can widen.

**Test.** `inference_never_makes_an_empty_string_null`. Tests that relied on the earlier inference now send
null, or type the column first.

**Cost.** Such a first append is refused, without a row number.
