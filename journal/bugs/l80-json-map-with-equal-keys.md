# L80: a JSON map stores one key twice

Found by an independent test by a model.

**How it showed.** `{"1.0": 1, "1.00": 2}` gave a map two equal decimal keys.

**Cause.** Only integer keys were limited to one spelling.

**Fix.** `check_decoded_keys` refuses keys that are equal after decoding.

**Test.** `test_json_map_with_equal_keys_is_refused`.

**Cost.** Keys other than strings and integers are encoded once more.
