# Metrics for the alerts

Nothing here was chosen by measurement; these are the options and the reasons.

| Alert | Options | Chosen |
| --- | --- | --- |
| Orphan age | The age of the oldest garbage object in the last pass; the time since the last complete pass began | The second. The first stops updating exactly when cleanup is stuck, and an object's timestamp says when it was written, not when it became garbage. |
| Stalled build | The build's age; a rate of accepted attempts; the time since its last log entry | The last. A healthy build's age depends on the table, and a rate across builds lets `auto_index` hide a stalled rebuild. It also covers a build that waits for workers or for its commit. |
| Staleness | The age of a node's last read of the head; a histogram over answered queries | The histogram. A gauge would need to tell an idle table from an unreachable store. |

The first two live in the leader's memory and restart with each term, so leaders that fail every few minutes would hide both.

A rule that names a missing series never fires, and no syntax check notices. The tests therefore evaluate each expression in a real Prometheus while they cause its condition.

## A failed build, an old index and no query node

A counter of failures would restart with each leader, and `increase` would forget a failure at 02:00 before
anyone reads it. `last_build_failed` is instead computed from the table's recorded outcomes, so it holds until a later
build commits. That may be a build of another index; the alert for an old index then still fires.

An index stores no build time. Its version's timestamp and its build's outcome expire: with
`--version-retention 1d`, an age computed from them would stop growing at about the threshold. A new field
would be absent for existing indexes. The rule therefore compares the number of the index's build with
that of 30 hours ago, which needs only Prometheus's own history, and also notices a restore of older indexes.

`up` would need the `role` label of our own scrape configuration, and is 1 for a node that is not ready. Only query
nodes export `query_node_ready`, so one rule covers nodes that are absent, down or unready.
