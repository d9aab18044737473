# A111: `/ui` ignored the chosen index, rounded keys, and showed another build's outcome

Found by an independent test by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `phrase` or `vector_key` of "More fields" used the oldest index | The choice was sent only with its own box | It is sent with any field of its ranking |
| The key 2^53 + 1 became 2^53 | "More fields" was parsed without the reviver of responses | Both use it |
| When the watched build ended, the card showed a newer one that had ended earlier | Without a running build, it showed the newest | It keeps the watched build until another is submitted |

**Open.** The plots count only what query nodes have seen, so they omit queries that a coordinator could not forward, and the history
of a node that has restarted.

**Tests.** The last three of `test_ui_state.py`.
