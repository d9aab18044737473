# P30: a JSON result with a large `Float32` cannot be written back

Found by an independent test by a model.

**How it showed.** The stored value 123456792 was returned as `123456790.0`, and an upsert of that row got 400.

**Cause.** Results had the shortest text that identifies the `Float32`. A write refuses an integer that the column would round.

**Fix.** An integer of up to 64 bits is written as the `Float64` that equals it. A write also takes the shortest text of every other `Float32`; a further independent test by a model found that it refused that of 2^87, 2^90 and 2^-96.

**Test.** `test_json_result_with_large_float32_values_is_written_back` failed without the fix.

**Cost.** One comparison for each `Float32` in a JSON result. Not measured.
