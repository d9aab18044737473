# H131: `verify` starts over after an outage, and rereads directories

Found by an independent test by a model. It is open, and no fix was tried. Its results are right.

**Symptom.** With all workers absent for 1 s at 80% of the run, `verify` took 60 s and 2,903 reads instead of 29 s and 1,602. Without a fault, it read the directory of one vector segment 104 times.

**Cause.** The leader returns the outputs of all tasks or an error, and the query node then submits every task again. Each index file is checked through a new `VerifiedFiles`, which keeps only one file.

Whether either explains the unfinished `verify` of [the run at full size](../fleet-full-size.md) is unknown.
