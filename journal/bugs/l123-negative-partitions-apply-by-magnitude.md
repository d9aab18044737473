# L123: an upsert keeps the row of `day=-10` over that of `day=-9`

Found by an independent test by a model.

**Symptom.** An upsert of a directory applied `day=-9` before `day=-10`, and `day=-1` before `day=-2`. Arguments in the order of their values were refused.

**Cause.** `name_order.rs` took every hyphen for a separator, although such a partition is a negative `Int64`.

**Fix.** In a segment `NAME=-NUMBER`, the digits are compared by their complement. The first fix omitted fractions, which an independent test by a model found. Upserting imports use the same function. `day-9` and `2024-9-30` keep their order.

**Test.** `test_negative_partitions_apply_by_value` and `test_negative_fractions_of_partitions_apply_by_value` failed without the fix.

**Cost.** A glob that puts `day=-1` before `day=-2` is refused; the error says to pass the directory.
