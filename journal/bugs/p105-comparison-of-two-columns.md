# P105: The first fraction breaks a filter on two columns

Found by an independent test by a model.

**Symptom.** `price < list_price` got 400 once one of them had widened to a float. So did two columns of dates after the first timestamp in one, two of timestamps after nanoseconds, and two of nulls after the first number.

**Cause.** A comparison of columns required equal domains.

**Fix.** `column_order.rs` compares the pairs of types that a widening can leave. An integer is compared with a float exactly, since a cast would equate 2^53 + 1 with 2^53. Times are compared in nanoseconds, where an empty string is null. A column without values matches no row.

**Zones.** The first fix read a date as midnight UTC beside a column in `Asia/Tokyo`, although a literal is in the column's zone; an independent test by a model found that. Such a filter is refused again, as in 0.5.0. Converting each row's date to the zone was not tried. Columns of one unit followed as [A115](a115-local-time-is-compared-as-utc.md).

**Tests.** `test_column_comparisons.py`. The delete `value = id` keeps its meaning after a widening, so a `replace` now resolves it instead of ending in `conflict`.
