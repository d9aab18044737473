# M21: loads sorted the long keys of many files at once

Found by a model, while it tested the fix for [the keys of a result](m21-keys-of-a-result.md).

**Symptom.** With data files of 40 MB of keys, the first query of a table took a node to 616 MiB of 576 MiB, although it was refused at 206 MiB of keys.

**Cause.** Computing a file's `KeyOrder` holds its whole key column, while the budget of loads assumes 8 MiB for each load.

**Fix.** A node computes one such order of a table at a time, within [a budget for all tables](h55-one-lock-for-long-keys.md), if the column has over 8 MiB and over 256 bytes a key. Shorter keys load as before.

**Test.** `test_list_of_long_keys_stays_within_the_limit`.

**Cost.** Tables with such keys load more slowly, and a slow read of one of their files delays the others. This was not measured.
