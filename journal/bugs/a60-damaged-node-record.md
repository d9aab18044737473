# A60: A damaged record hides a node that serves a dropped table

Found by an independent test by a model.

**Symptom.** The stored record of a cut-off query node was damaged. A dropped table's name could be reused at once, and the node still returned the dropped row.

**Cause.** The creator deleted the unreadable record, and took its absence for an exit.

**Partial fix.** A process that knows the node keeps such a record, and gives it the usual validity.

**Left.** A process that never knew the node still deletes the record, which names no address that it could wait for. Keeping it would need a wait and an expiry for records without a peer, which was not tried.

**Test.** `test_damaged_record_does_not_hide_a_cut_off_node`, whose case with a restarted creator is expected to fail.

**Cost.** A dead node with a damaged record delays the reuse of a name like any other that is not known to have exited.
