# A111: `/ui` ignored the chosen index, rounded keys, and showed another build's outcome

Found by an independent test by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `phrase` or `vector_key` of "More fields" used the oldest index | The choice was sent only with its own box | It is sent with any field of its ranking |
| The key 2^53 + 1 became 2^53 | "More fields" was parsed without the reviver of responses | Both use it |
| When the watched build ended, the card showed a newer one that had ended earlier | Without a running build, it showed the newest | It keeps the watched build until another is submitted |

The plots also counted only what query nodes had seen. A coordinator now adds to its own plots the queries to which no node responded. A paused node may still run such a query later, which then counts twice in the total.

**Open.** Other nodes' plots omit those queries, because a standby has no record by which they could find it. The history of a node ends with its process.

**Tests.** The last three of `test_ui_state.py`, and `test_history_counts_queries_that_the_coordinator_could_not_forward`.
