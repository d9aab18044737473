# H51: an applied write counted as refused

Known from an earlier round; a design review by a model proposed the fix.

**Symptom.** A 200 was replaced in transit by a 409 or a 412, and another writer replaced the record before the read-back. The outcome was `Refused`.

**Cause.** `decide_outcome` trusted the status when the stored record showed neither this write nor its competitor.

**Fix.** That outcome is `Unknown`. The users of updated records already read again after either outcome. Those that act on `Refused` only create records, so they always see the winner. The shared probe, which sends a condition that must fail, now reads the status itself.

**Tests.** storage: `replaced_write_with_a_damaged_412_is_not_refused` and its twin for 409, which were expected to fail.

**Cost.** None was found.
