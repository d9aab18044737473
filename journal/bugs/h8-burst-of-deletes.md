# H8: a burst of deletes stalled a queried table

Found by an independent test by a model.

**Symptom.** After 150 deletes at once, the backlog never drained while 20 more arrived each second.

**Cause.** Deletes commit one at a time, but each waiting one was announced to the query nodes, whose work is quadratic in the announcements.

**Fix.** A process runs 16 deletes of a table at once, and the others wait in order before they open a transaction. Upserts and updates have the same limit for their commits, after their uploads.

**Test.** `test_burst_of_deletes_drains_while_further_deletes_arrive`.

**Cost.** A request that has waited for 60 s gets 429. In an outage, a delete can take that long before its own retries start.
