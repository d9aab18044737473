# K26: A worker's descriptors rose at the end of the soak test

Found by `make test-soak` on `52f95cc5`. Its other limits held.

**Symptom.** Worker 1 had a mean of 131 open descriptors in the last 10 minutes, against a limit of 115.

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Worker 1 | 48 | 97 | 99 | 89 | 91 | 85 | 131 |
| Worker 2 | 84 | 76 | 99 | 103 | 73 | 83 | 124 |
| Store | 560 | 428 | 446 | 420 | 403 | 396 | 492 |

**Cause.** Not established. Both workers and the store rose together, after 50 minutes without growth, so the descriptors are probably connections to the store. The test suites ran on the same machine in those minutes, and slower requests need more connections. But the machine was busy in earlier windows too, so a leak is not ruled out.

**Open.** The test has not run again, and its limit is unchanged. The next run should be on an idle machine, and list the kinds of the descriptors.
