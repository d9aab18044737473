# A60: A damaged record hides a node that serves a dropped table

Found by an independent test by a model.

**Symptom.** The stored record of a cut-off query node was damaged. A dropped table's name could be reused at once, and the node still returned the dropped row.

**Cause.** The creator deleted the unreadable record, and took its absence for an exit.

**Fix.** An unreadable record has the usual validity, counted from its timestamp, and is deleted only after that. The first fix did this only in a process that knew the node. Now any process waits for such a record before it reuses a name, until the record expires or is renewed, or the dropped table's leases end. A process that has not yet learned `pin_ttl` deletes none, since the default may be too short.

**Tests.** `test_damaged_record_does_not_hide_a_cut_off_node`; tier: `unreadable_record_of_an_unknown_node_delays_a_drop_until_it_expires`.

**Cost.** A dead node with a damaged record delays the reuse of a name like any other that is not known to have exited.
