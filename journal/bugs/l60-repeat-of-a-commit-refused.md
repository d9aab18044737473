# L60: a repeat of a commit got 400 while the first attempt committed

Found by an independent test by a model.

**Symptom.** A commit with `part_count` 1 had sealed and listed the parts. A delayed record of part 1 then arrived, and a repeat of the commit got 400, which promises no effect. The first attempt committed.

**Cause.** The repeat counted a part that was itself waiting for the first attempt's [seal](l46-refused-part-stays-stored.md).

**Fix.** A refused commit lists the seals. If another attempt with its `part_count` has one that is not cancelled, it gets 503. An attempt that missed the part wrote its seal before the part's record, so that listing shows it, unless the transaction has closed, and then its result is returned.

**Test.** `test_repeat_of_a_commit_that_takes_effect_is_not_refused`.

**Cost.** Two listings for a refused commit. If the first attempt's node exits in that race, repeats get 503 until the client commits all parts or aborts; the message names the part.
