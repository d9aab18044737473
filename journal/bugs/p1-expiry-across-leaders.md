# P1: no version expired under frequent leader changes

Found by an independent test by a model.

**Symptom.** While each leader lasted under 1.5 times `--pin-ttl`, nothing expired.

**Cause.** The wait for leases was only in the leader's memory.

**Fix.** A pass stores the oldest observation that will expire something in the head's `expiry_timer`, with its age. The next leader adds the time since its own read, so the sum is a lower bound and no clocks are compared. The store's clock was rejected, because a forward step of it would break a pin. A change of `--pin-ttl` clears the timer, since an earlier pin can grant a lease of the new duration. Time counts from one pass to the next, so [a new leader's first passes come early](p1-short-terms-and-long-histories.md).

**Tests.** table: `short_terms_add_up_to_the_expiry_delay_and_a_pin_restarts_it`, `longer_pin_ttl_restarts_the_expiry_delay`; `test_versions_expire_under_frequent_leader_changes`.

**Cost.** An optional field of the head, and one swap for each pass while a version waits only for leases.
