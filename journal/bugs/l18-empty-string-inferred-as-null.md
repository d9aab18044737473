# L18: Inference made an empty string null

Known to the project, and reproduced by an independent test by a model.

**Symptom.** `""` among timestamps in a first append was stored as null. A stored `""` also became null when
its column widened to timestamps.

**Cause.** Inference took an empty string for a missing time.

**Fix.** An input that would make a column a timestamp is refused if it also has `""` there. Inferring text was
rejected, because a delete by `time < ...` would then match those rows.

The first fix also made `""` end the widening of a column. A further independent test by a model showed that this
was worse: after a first `""`, timestamps stayed text and a delete by time removed the rows without one, and one
more `""` made a table of 0.3.0 refuse `DATE` literals. That part is undone. As in 0.3.0 and as documented, a `""`
of an earlier append becomes null when its column widens to timestamps.

**Test.** `timestamps_are_not_inferred_beside_an_empty_string_of_their_input`,
`test_delete_by_time_keeps_rows_with_an_empty_string` and `test_empty_string_matches_no_typed_time_literal`.

**Cost.** Such a first append is refused, without a row number.
