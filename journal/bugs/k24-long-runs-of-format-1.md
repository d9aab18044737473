# K24: the long test runs are of storage format 1

Found by an independent review by a model. It is open.

**How it shows.** The soak test, the long fuzz runs, the simulations on 100,000 seeds and the check on several machines last ran before format 2, and that last check did not pass. [Guarantees](../../docs/guarantees.md) says which format its soak figures are of.

**What covers today's code.** CI runs the same simulations on fewer seeds. Independent tests by a model checked histories of 0.4.0 under faults, for minutes each.
