# H19: `LIKE` on a long value ran on after the timeout

Found by an independent test by a model.

**Symptom.** A pattern of 1,003 bytes on a value of 16 MiB kept a thread busy for over 10 s after the 503.

**Cause.** A match can take a step for each byte and token, and cancellation was checked only between values.

**Fix.** Above 32 million such steps, the parts between `%` are searched in turn, in windows of 32 KiB with a check before each.

**Test.** `test_like_on_a_long_value_stops_at_the_timeout`. `windows_match_the_same_texts_as_one_expression` compares the results at the boundaries of windows.

**Cost.** The parts are compiled for each such value. Not measured.
