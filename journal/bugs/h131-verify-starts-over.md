# H131: `verify` starts over after an outage, and rereads directories

Found by an independent test by a model. The results of `verify` were right.

**Symptom.** With all workers absent for 1 s at 80% of the run, `verify` took 60 s and 2,903 reads instead of 29 s and 1,602. Without a fault, it read the directory of one vector segment 104 times.

**Cause.** The leader returns the outputs of all tasks of a job or an error, and the query node sent one job. Each index file was checked through a new `VerifiedFiles`, which keeps only one file.

**Fix.** The query node sends up to 16 jobs at once, and keeps the outputs of each that ends. The leader leases tasks in the order of their jobs, so they end one after another, and still fill any fleet. A stream of outputs would lose even less, but needs a new message. A task keeps the last file that it has read besides the checked one.

On 900 files, with a fault after 720 reads, a restart of the worker took the reads from 1,622 to 981, and one of the leader from 1,795 to 1,005. Each figure is one run.

**Tests.** `outputs_of_workers_outlast_their_loss` and `task_reads_the_directory_of_a_vector_segment_once_for_all_other_files`.

**Cost.** An outage still loses the unfinished jobs, normally one or two sixteenths of the work. Each task of up to 16 files or 64 MiB reads the directory once, and holds it.

Whether either cause explains the unfinished `verify` of [the run at full size](../fleet-full-size.md) is unknown.

The first form of `outputs_of_workers_outlast_their_loss` also counted the reads with which a node loads the latest version, and failed 8 of 40 runs on a busy machine. It now verifies an earlier version, with the same limits, and counts 206 to 210 reads of 831.
