# L12: A `?` bound values that the caller never named

Found by an independent test by a model.

**Symptom.** `delete("sku NOT IN ?", frame)` bound the column names and deleted every row.

**Cause.** Any `Collection` but `dict` was iterated. Checking the other types showed more: `NaT` became the
string `NaT`, a `memoryview` its bytes, a `timedelta64` an integer, and a float such as 2^62 another integer
by its shortest digits. The scanner also did not know that block comments nest, so a string bound inside one
could end it.

**Fix.** Frames, mappings and those values are refused, a 64-bit integer float keeps all digits, and the
scanner counts the depth of comments. An allow list of collections was rejected, because sets such as a
Roaring bitmap work and implement only `Collection`.

**Test.** The last four tests of `python/tests/client/test_values.py`.

**Cost.** None.
