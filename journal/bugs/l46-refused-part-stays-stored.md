# L46: a part that got 409 stayed stored

Found by an independent test by a model.

**Symptom.** A part and a commit that excluded it were both refused, and a later commit could include the part's rows.

**Cause.** The part took a seal for a commit that would take effect, although that commit may have seen the part's record too.

**Fix.** A part whose record is stored waits until the seal is gone, which gives 200, or the transaction has closed, which gives the commit's answer. If the commit is stuck for 10 s, the part gets 503, whose outcome is unknown. The tester's script holds the commit until the part is answered, so it now sees that 503, which it counts as a refusal. Deleting the record was rejected, because a concurrent repeat of the part may have been acknowledged.

**Test.** `test_part_that_stays_stored_after_a_race_with_a_commit_is_not_refused`.

**Cost.** Such a part waits for up to 10 s.
