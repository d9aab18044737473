# L74: categorical times lose their zone with pyarrow before 25

Found by an independent test by a model.

**How it showed.** A categorical column of Tokyo times was stored without a zone, in UTC, so a delete removed other rows.

**Cause.** `Table.from_pandas` of those releases drops the zone of categories.

**Fix.** The client sends such a column or index as plain timestamps.

**Test.** `test_categorical_times_are_sent_with_their_zone`.

**Cost.** The upload has 8 bytes for each such value.
