# L115: a forward step of the store's clock ended retentions early

Found by an independent test by a model.

**Symptom.** After a step of 3 hours, 431 of 500 repeated appends were stored twice. One of 8 days expired versions of seconds ago. One of 10 minutes let a name be reused while a cut-off node served the dropped table.

**Cause.** The store's timestamps alone could prove an age. The orphan timeout, the discarding of damaged outcomes and a repair's choice of keys had the same mistake.

| Option | Verdict |
| --- | --- |
| Only monotonic time, added up in the head | An idle table would need swaps, and time without a leader would not count. |
| Compare the store's timestamp with the leader's clock | It misses the usual step, which corrects a clock that was behind. |
| Detect steps within a term | It misses a step at a change of leader. |
| **Record the writer's wall clock, and require both ages** | Chosen |

**Fix.** An object is old if this process has seen it unchanged for that long, or if both the store's clock and the nodes' say so. Versions already had the leader's time; chunks of outcomes, keep-alives, drops and the records of query nodes now have one. A leader ignores forward steps of its own clock during its term, which covers a store on the same machine.

A second independent test by a model found the keys of table creations missed: a step of 25 hours freed them. Their records now have the node's time too, which an expiry reads. Any node expires them by its own wall clock, so a step of that and the store's together still frees them, as it does the records of 0.5.0 after a step of the store's alone.

A new leader measured `staged_timeout_ms` on the store's clock alone, and now also requires it of the time that the staging recorded. A damaged record of a query node has no time, so it now expires only after this process has seen it unchanged for its validity.

**Left.** A step of the store's and the coordinators' clocks together, with a change of leader, looks exactly like downtime.

**Tests.** table: `clock_steps.rs`; tier: `record_of_a_cut_off_node_lasts_for_its_validity_despite_forward_steps`, `damaged_record_of_a_cut_off_node_lasts_for_its_validity_despite_a_forward_step`, `unreadable_record_of_an_unknown_node_outlasts_a_forward_step`; stagedex: `key_is_bound_until_it_expires`; `test_staged_build_survives_a_forward_step_of_the_store_clock`.

**Cost.** If a leader's clock is behind its predecessor's, an expiry is late by that difference, and at most until it has watched the whole age itself. A new process waits for the whole validity of a damaged record before it confirms a drop. The archive record has one more entry for each chunk of outcomes.
