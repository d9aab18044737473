# A17: the page at /ui showed wrong results and states

Found by an independent test by a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Queries used the newest index, even over the user's choice. | Moving options into a `select` selects the last. | The choice is restored after each update. |
| A healthy header beside the key form | Nothing cleared it. | The key form does. |
| Results of a dropped table under its successor | Only the name identified a table. | Results are cleared when a refresh has no version in common with the last. |
| "0 lost leases" after a failover | A timeline has only the current leader's attempts. | The count names its scope, and the page says how many attempts it lacks. The earlier leader's outcomes are not stored, so they cannot be counted. |
| Scanned rows were labelled "unindexed". | A wrong label | "scanned" |
| The stale notice scrolled away, blamed the node for a paused store, and flashed at 900 ms of latency. | It timed three requests as one, and cannot tell who is slow. | It is sticky, names both, and times each request. |

**Tests.** `python/tests/operations/test_ui_state.py`.

**Cost.** None.
