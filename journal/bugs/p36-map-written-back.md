# P36: a result with a map cannot be written back

Found by an independent test by a model.

**How it showed.** An upsert refused the rows of `to_list` and `to_pandas`.

**Cause.** Pairs become a list of lists, and a dict a struct. Neither converts to a map.

**Fix.** Where the table's schema has a map, the client sends dicts and pairs as a list of `key` and `value` structs. The service converts that to a map, and refuses a null key, or keys that are equal after conversion. The service alone could not fix it: a pair such as `("a", 1)` is no Arrow list, and a struct in a list cannot tell an absent key from a null value.

**Test.** `test_result_with_a_map_can_be_upserted`, `test_result_is_written_back_unchanged` and `test_object_is_converted_or_refused`.

**Cost.** A frame, or rows with the caller's idempotency key, now take one request for the schema if a value is a dict or a list of pairs.
