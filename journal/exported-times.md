# Times as warehouses export them

**Problem.** Arrow does not parse Snowflake's `2024-01-31 12:00:00.000 Z`, so its column became text. A space sorts before `T`, and a delete of `< '2024-01-31T06:00:00Z'` removed the row. Any unknown spelling had that effect.

**Spellings.** One function rewrites them for input and for filters, which also repairs comparisons in existing `string` columns. Text with a timestamp's syntax but without one instant (`BC`, `PST`, a repeated local time) counts as a timestamp in inference, so decoding refuses it with its row. Accepting any word after the time was rejected, because `2024-01-31 12:00:00 ERROR` is a log line.

A wrong guess: times without seconds seemed to need a rewrite. Arrow parses them, and a test of ordinary text showed that it also read `2024-01-31 09:00-10:00` as 19:00 UTC. That now stays text.

Seconds of a query node's CPU for 1,000,000 rows of JSON Lines, in three alternating runs of the dev profile on a loaded machine:

| Code | `T12:00:00.000Z` | Snowflake | A named zone |
| --- | --- | --- | --- |
| Before | 2.5, 3.5, 2.8 | As text: 1.2, 1.8, 1.8 | As text: 1.3, 2.2, 1.5 |
| Rewriting | 3.1, 5.0, 3.5 | 3.8, 3.5, 4.1 | 8.8, 7.8, 7.9 |
| With a test of the last bytes first | 2.3, 3.0, 2.7 | 3.4, 4.2, 3.9 | 7.8, 7.9, 6.8 |

**The legacy calendar.** From Spark 4.3 in `LEGACY` mode and the zone of Los Angeles, 0.4.0 read `0001-01-01` as `0000-12-30`, and noon of 1850-01-01 as 12:07:02. Timestamps without a zone and values of 2024 were exact. Refusing every flagged file would refuse correct data, and undoing the shift takes the JVM's zone rules. So only the shifted values are refused.

**Left as it is.** Spark's INT96 stays a column without a zone that holds UTC. A zone would make existing tables refuse their next append.
