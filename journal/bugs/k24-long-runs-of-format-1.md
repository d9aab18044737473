# K24: the long test runs were of storage format 1

Found by an independent review by a model. They have been repeated on 0.4.0, each on one machine, and each before some of its fixes.

| Run | Commit | Result |
| --- | --- | --- |
| Soak test, 70 minutes | fac7682 | Passed; [Guarantees](../../docs/guarantees.md) has the figures |
| [Fuzzing](../fuzzing.md#runs-on-release-040) | 65ac582 | Found H48 and M18 |
| System simulation, 20,000 new seeds | 65ac582 | Passed |
| System simulation, seeds 1,100,000 to 1,200,000 | 0b2bf72 | Three seeds found H49. They pass with its fix, as do the 6,772 that they had cut off. |
| Many nodes under faults, 20 minutes | 0b2bf72 | No violation in 74,652 queries and 2,268 builds |
| Rebuild of 10 million rows in 30,896 tasks on 300 workers, 5 killed and 4 paused, with 1.5% appended | fec773b | Verified, and none of 6,945 queries failed or was wrong. It had no racing build. |

[The checks of 0.6.0](../release-check-0-6.md) has the latest runs.

**Left.** The check on several machines has not been repeated, and its last run did not pass.
