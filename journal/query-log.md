# The log of slow queries, and the plots

An operator could not tell why one query was slow: a profile existed only if the client had asked for
it, and a repeat usually found a warm cache. `/ui` showed nothing about queries at all.

## Where the profile comes from

| Option | Assessment |
| --- | --- |
| Repeat a slow query with `profile` | Doubles the most expensive queries under overload, and profiles another run. |
| Profile a sample | Misses the one query that someone asks about. |
| Profile every query (chosen) | A few clock reads and allocations for each step, and the steps in each shard's response. It also removed the switch from the task. |

The cost was measured on 0.4.0, with and without `profile`: 100,000 rows of 64 dimensions in two shards,
three query nodes and `wrk` on two cores of a shared machine, 15 alternating runs of 1 s. It includes the
profile's JSON encoding, which a query now pays only if it is logged or asks for it. The request id and the
counters were not measured.

| CPU of the query nodes, µs a query: median (range) | Without | With |
| --- | --: | --: |
| One key | 213 (162 to 265) | 217 (161 to 285) |
| Hybrid, with a filter | 1,842 (1,348 to 2,380) | 1,757 (1,524 to 2,396) |

The difference is within the noise. An earlier series of only three runs had given 198 and 232 for one key.

The profile is shared with the HTTP middleware, and the line is written when its record is dropped. A
return value would have lost the most useful cases, a timeout and a client that disconnects, in which the
query's future never completes. Their profile ends with the last finished step.

Error messages of invalid input quote the request, such as a literal of its filter. Redacting them would
depend on each message's form, so only those of four codes about the service's own state are logged. Under
overload, thousands of queries a second get 429, so each code has a limit of 10 lines a second.

## Where the plots come from

| Option | Assessment |
| --- | --- |
| The page subtracts successive readings of `/metrics` | Behind a load balancer they come from different nodes. A page that is opened after an incident shows nothing of it. |
| Each node returns its percentiles | Percentiles cannot be summed. |
| Each node keeps a histogram for each 5 s, and any node sums them on request (chosen) | One request to each query node for each refresh. A node that restarts loses its part. |

Refusals and client errors are left out of the latency, since a spike of fast 429s would otherwise lower p50.
