# Few segments for appended rows

Each further segment of a shard costs every query. In the [fleet's run](fleet-eighth.md), 1.5% more rows saturated the query nodes.
