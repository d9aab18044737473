# P7: an update that repeated a key with part of a struct was refused

Found by an independent test by a model.

**Symptom.** The later row omitted one field of a struct that the earlier row omitted whole, so nothing was lost.

**Cause.** `check_repeat` compared the omitted paths for equality.

**Fix.** An omitted path covers those below it.

**Test.** `test_update_may_repeat_a_key_with_a_further_field`.

**Cost.** None.
