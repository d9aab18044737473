# L70: a JSON duration is read in another unit

Found by an independent test by a model.

**How it showed.** pandas' `to_json` writes milliseconds, so 90 s became 0.09 s in a `Duration(us)` column.

**Cause.** A number, or a string of digits, was taken for a count of the column's unit.

**Fix.** Both are refused, as a number is for a timestamp.

**Test.** `durations_of_results_load_again`. `values_that_their_column_would_change_are_refused` and the differential tests sent such counts; they now send the same durations in seconds, as `PT1.5S`.

**Cost.** Writers that sent the column's unit must send strings such as `PT90S`.

**Found later.** Partitions and JSON map keys still took numbers. A partition now needs `PT90S`, and JSON refuses duration keys (P42): `test_duration_partition_needs_a_unit` and `test_json_map_key_is_not_a_number_of_duration_units`.
