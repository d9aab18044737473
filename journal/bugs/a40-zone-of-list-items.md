# A40: `to_pandas` drops the zone of timestamps in a list

Found by an independent test by a model.

**How it showed.** For a column `List(Timestamp(us, "Asia/Tokyo"))`, `to_pandas` returned times in UTC without a zone, and an upsert of the frame was refused. For lists of `Decimal32` or `Decimal64`, it raised `ArrowNotImplementedError`.

**Cause.** pyarrow converts a list to a numpy array, which has neither zones nor those decimals.

**Fix.** Such a column holds Python lists, as in `to_list`. An item beyond the years of Python stays a numpy time in UTC. The first fix raised `OverflowError` for it, which a further independent test by a model found: `test_pandas_result_has_a_list_item_whose_local_time_exceeds_the_year_9999`.

**Test.** All five cases of `test_pandas_result_keeps_the_zone_and_the_decimals_of_list_items` failed without the fix.

**Cost.** One Python object for each item. Not measured.
