# K21: the target scale has not been reached

Found by [the runs on a fleet](../fleet-loading.md). It is open.

**How it shows.** At 250 million rows of 768 dimensions, 24 nodes of 8 cores do not serve 5,000 queries a second. Two billion rows have never run.

**Not tried.** It needs speed work and a fleet. The README states both as limits. No test on one machine can show it.
