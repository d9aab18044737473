# H4: writers were not slowed for a saturated query tier

Found by `python3 -m benchmarks.events busy-rebuild`; [the measurements](../tier-events.md#the-busy-rebuild) have the figures.

**Cause.** Each append adds a segment, and makes every query dearer until `auto_index` merges it. On a saturated tier merges commit later while appends continue, so the overload reinforces itself.

**Fix.** A write that adds segments waits while a merge of its table is announced and cheap queries use over 80% of the threads of one of the table's owners. It waits at most one lease timeout. A merge is announced only while a worker exists, so no write waits for a merge that cannot come.

**Rejected.** A limit on small segments, whatever the load, would hold a stream of small appends to a few a second on an idle tier too.

**Test.** `append_waits_for_a_running_merge_only_while_an_owner_is_saturated` in the tier's simulation.

**Cost.** On a saturated tier a write can take 10 s longer. `Progress` has a new field.

**Left.** Writers are free between two merges, for about 1 s, and before the tier is saturated. Segments that arrive then can still make queries over 1.5 times as expensive. `test_appends_during_a_rebuild_leave_room_for_two_thirds_of_the_query_rate` shows that.
