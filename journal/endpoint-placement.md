# Spreading files over the store's endpoints

**Problem.** A path's hash selects its endpoint. On 200 workers and 100 stores, the busiest store
moved 35% more than the median over a whole build. Within a stage it is worse: of 400 files, the
busiest store gets about 10 where the mean is 4, and the stage ends with that store.

| Option | Verdict |
| --- | --- |
| Another mapping from paths to endpoints | Stored data would no longer be found. |
| The endpoint in each file's reference | It changes every stored format. |
| The less loaded of two endpoints | A worker sees too few requests to know the load. |
| Stripe every large file | It multiplies the objects and requests. |
| The writer tries names until one hashes to the endpoint whose turn it is (chosen) | No reader changes. It costs about one hash for each endpoint. |

The turn is the lease's number for a task's file, the part's number for an uploaded fragment, and
the index for a stripe of the model. With the task's number instead, a backup attempt would write to
the same store as the attempt that it should overtake. Each round of turns starts at a pseudo-random
endpoint: in plain rotation, tasks of 12.5 fragments would all start on 8 of 100 stores.

Only the chosen option was built. These builds of 40M rows ran on 64 workers and 32 stores. The
pairs in the first two rows alternated.

| Plan | Placement | Seconds | Busiest store, above the median |
| --- | --- | --- | --- |
| No merge round | By hash | 16.8, 14.7, 14.8 | 39%, 51%, 26% |
| No merge round | Even | 14.5, 13.6, 14.5 | 7%, 8%, 8% |
| Merge round | By hash | 18.9, 18.0, 17.6 | 46%, 38%, 18% |
| Merge round | Even | 18.5 | 9% |

We expected a second, and it gains about half of one, which is near the noise of these machines. The
workers, not the stores, are the first limit at this ratio. Single appends are still placed at random.
