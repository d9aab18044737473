# K21: the target scale has not been reached

Found by [the runs on a fleet](../fleet-loading.md). It is open for queries.

**How it shows.** [Two billion rows](../fleet-full-size.md) of 768 dimensions rebuild in 521 s on 400 workers. But no tier has served that table at 5,000 queries a second, and the one that ran failed 29% of 100 a second during the rebuild. At 250 million rows, that rate takes 77 nodes of 8 cores.

**Test.** No test on one machine can show it. The README states the limit.
