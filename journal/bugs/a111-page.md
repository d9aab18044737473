# A111: `/ui` ignored the chosen index, rounded keys, and showed another build's outcome

Found by an independent test by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `phrase` or `vector_key` of "More fields" used the oldest index | The choice was sent only with its own box | It is sent with any field of its ranking |
| The key 2^53 + 1 became 2^53 | "More fields" was parsed without the reviver of responses | Both use it |
| When the watched build ended, the card showed a newer one that had ended earlier | Without a running build, it showed the newest | It keeps the watched build until another is submitted |

The plots also counted only what query nodes had seen. A coordinator now counts the queries to which no node responded. No node can find a standby, so every 2 s a coordinator sends a changed history to the query nodes, until one has it. A plot takes the latest copy of each. A paused node may still run such a query later, which then counts twice in the total.

**Open.** The history of a query node ends with its process (`test_history_has_the_queries_of_a_restarted_node`). To outlast a rolling restart, every busy node would have to write it to the store every few seconds. That was not tried; Prometheus has these figures.

**Tests.** The last three of `test_ui_state.py`, and `test_history_counts_queries_that_the_coordinator_could_not_forward`.
