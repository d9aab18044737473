# The whole-system simulation

## Problem

The table and the build each had simulation tests, written together with their code. Nothing ran writers,
builds, failover, pins and cleanup together, and nothing damaged the system's own records.

## Design

`crates/stagedex-simulated-cluster/tests/integration/system` runs the production coordinator, scheduler, worker
loop, committer, reader, pins and cleanup. The index type and the row writers are fakes, since the
real ones need threads; the query engine and HTTP are absent. All timers are the defaults, except
that three runs in four shorten the seven-day retention so that versions expire.

```sh
cargo test -p stagedex-simulated-cluster --test integration system:: -- --nocapture
STAGEDEX_SEEDS=0..100000 STAGEDEX_SEED_THREADS=32 cargo test -p stagedex-simulated-cluster --test integration system::promises
STAGEDEX_SEEDS=52 STAGEDEX_SIMULATION_LOG=1 cargo test -p stagedex-simulated-cluster --test integration system::promises
```

| Promise | Check |
| --- | --- |
| 1, 3 | At each swap of the head, every new version is read whole. Its rows and indexes must equal a serial model's, and each index must hold each covered row once. Queries are compared with the same model. |
| 2 | Outcomes never change, each key takes effect once, acknowledgements equal outcomes, and no build commits over a restore or a conflicting build. |
| 4 | Each delete is compared with the objects of all retained versions, and each expiry with the queries of the last 10 minutes. One hour after the last fault, nothing else is left. |
| 5 | A query node without faults of its own never fails a query. A build fails only on a damaged log or on damage that recurs nine times. One commits within five minutes of healing. |
| Failover | No later epoch starts a task whose acceptance is logged. |

**The model is a store observer, not a client.** A client sees a wrong version only if it reads
before the next commit, and a wrong delete only if it needs the file. The observer reads the store
in zero virtual time, and the paths that it reads are the version's references, so it does not
share the sweeper's idea of them.

**Bursts.** Pins need runs of an hour, and races need several operations a second. Clients and
faults therefore act in two to six bursts of 40 s, up to 12 minutes apart. Each seed draws its own
fault rates, zero included. Some faults strike a leader as it sends a swap, a log record, a listing
or a delete, and delay that request past the takeover.

**Marks.** The default 128 seeds must reach each of the faults and rare branches in `marks.rs`. They
take 11 s on two threads of a loaded machine. The first version never reached "version expired under
a paused query", because its pauses were too short. The two marks of a round after a seal are required
of 64 further runs, in which the leader also fails at every seal.

## Bugs

| Bug | Found by | Fix | Regression test |
| --- | --- | --- | --- |
| A final file that is corrupt with the right size was committed over a good index | 16 of the first 80 seeds | The prefetch reports damage, and the leader verifies up to 32 MiB itself; the file is recomputed | `final_file_that_is_corrupted_before_the_seal_is_recomputed`, `prefetch_reports_a_corrupt_file` |
| A damaged lease failed writes with a permanent error, and no coordinator could ever take over | 22 of 80 | Clients retry; a candidate deletes a lease that stays damaged for a lease timeout | `damaged_lease_is_replaced_and_fails_no_request` |
| After the loss of the lease, a new leader reused an epoch, and so the keys of attempts | Review | The head holds its leader's random id, and refuses another of the same epoch | `epoch_is_not_reused_after_the_lease_is_lost` |
| A lost log record gave a misleading error, and a second successor replayed the log across the gap | 4 of 80, and review | A decrease of the epoch fails the build and names the record | `lost_or_damaged_log_record_fails_only_its_build` |
| A leader that woke from a pause leased one task to 32 closed connections, and failed the build as a crash loop | 2 of 400 | Disconnects within 1 s count as one | `disconnects_fail_a_build_only_if_they_are_apart` |
| One damaged head stopped the takeover and cleanup of all tables | Review | The leader skips it and logs an error | `damaged_head_does_not_stop_the_cleanup_of_other_tables` |
| A log record that was damaged before its read-back was retried forever, so its build never closed | 15 of the first run of 100,000 (five replayed to this cause; all pass now) | The damage fails the build | `log_record_that_is_damaged_before_its_read_back_fails_the_build` |
| Just after a drop and a create, a read of an exact version was refused as expired, from a view of the old table | 9 of that run | The reader confirms the refusal with a new read | `expired_version_of_a_dropped_table_does_not_hide_that_of_its_successor` |

Options that were rejected by reasoning:

- For a lost lease, starting above every head's epoch misses a leader that has not yet fenced a
  table. A random jump is only probably unique, and does not cover a lease that a delayed write
  brings back on MinIO. The head is where safety is decided anyway.
- Verifying all final files on the leader would send terabytes through one process. Verifying them
  on workers would add a stage to every build.
- A build with a lost log record could start over, but the lost record may have invalidated files
  whose deletion is still in flight. A new transaction has new keys.

Two tests were wrong. Seed 2497 expired a version 5 s before its retention time, because the model
counted from the swap and the design counts from the store's timestamp of the manifest; the model
now does the same, without its former 1 s of slack. `abort_that_races_commit_returns_the_winner`
used its delay as its seed, so its ten runs without delay were one run; each now has its own seed.

## Seeds

| Run | Result |
| --- | --- |
| Seeds 0 to 4,199, while fixing | The bugs above that name 80 or 400 seeds, and seed 2497 |
| Seeds 0 to 99,999, in batches of 125 that each stopped at their first failure | 24 failures, from the last two bugs |
| Seeds 0 to 99,999, after all fixes | No failure |
| Seeds 100,000 to 199,999, on abc046d plus the fix of [bug 3](fault-testing.md#comparison-with-the-interface), with an added bound on expiry from the swap | No failure; 162 to 212 s on each of 16 machines of 8 cores |
| Seeds 200,000 to 209,999 on bbf5f9e, and 210,000 to 259,999 on 172e030, after the changes to cleanup and the scheduler | No failure |
| Seeds 300,000 to 305,999, and 200 new seeds of each scripted build scenario, after an [unreachable leader](leader-reachability.md) was made to resign | No failure |
| Seeds 306,000 to 309,999 on a776579, after the changes to pins, stale reads and backups | No failure |
| Seeds 260,000 to 269,999 on 9d53a06, and 290,000 to 299,999 on 053cbf2 | No failure |

A run of 100,000 took about 2.5 minutes on 20 machines of 8 cores, at 0.2 CPU-seconds a seed in the
dev profile. Both runs, with start-up and the time between them, cost about 20 core-hours. Any change
to the code under test changes what a seed does.

| Reached in one run of 100,000 | Count |
| --- | --: |
| Builds committed, refused, aborted | 1,039,274; 355,609; 174,692 |
| Builds resumed from a log; after a seal | 273,377; 27,671 |
| Nodes killed; paused | 431,076; 429,062 |
| Writes applied but not acknowledged | 594,399 |
| Requests delayed past a takeover: deletes; other writes and listings | 30,315; 99,982 |
| Listings that were not snapshots | 182,712 |
| Task outputs lost or corrupted | 287,865 |
| Leases; log records lost or corrupted | 144,602; 58,248 |
| Queries answered; of those, after more than 15 minutes | 3,494,669; 408,893 |
| Versions expired; under a paused query | 5,807,365; 3,901 |

## Model checks

The table's model covers commit, takeover, pin and sweep together on the real transitions, with a
sweeper that marks after every step. It had three gaps:

| Gap | Added | States |
| --- | --- | --: |
| An open build's files are one object that is never swept | `stagedex-build/tests/integration/model_check.rs`: every sequence of up to 11 effective log entries by two leaders, on the real `LoggedBuild` | 18,161 |
| No re-created table | Drop and create under a query | 16,856 |
| Epochs were assumed unique | Two leaders of one epoch | |

The archive and `auto_index` are still covered only by simulation.

## Removing each guard

`tests/guards/run` applies each patch and runs the simulated cluster's tests. The
[table's journal](table-pins-and-cleanup.md) has the results for its own tests and model.

| Guard | Scripted tests that fail | The random simulation reports |
| --- | --- | --- |
| Attempt keys | `loser_is_not_accepted_after_the_winner_is_invalidated`, `late_output_of_paused_worker_is_rejected_and_swept` | A file was overwritten |
| Single acceptance | `late_output_of_paused_worker_is_rejected_and_swept` | A task was accepted twice |
| Generations | `loser_is_not_accepted_after_the_winner_is_invalidated`, `damaged_intermediate_file_is_recomputed_with_its_dependents` | A task was accepted twice |
| Seal | `sealed_build_is_never_invalidated` | Only a missing mark: it damages no file after the leader's check |
| Epoch check | `epoch_is_not_reused_after_the_lease_is_lost` | The epoch fell |
| Leader id | `epoch_is_not_reused_after_the_lease_is_lost` | Nothing in the default seeds |
| Log fence | None | An accepted task was repeated |
| Open-transaction check | `abort_that_races_commit_returns_the_winner` | An outcome changed |
| Read-back in `Store` | Three tests of `stagedex-simulation`, such as `a_write_is_recognized_after_any_single_fault` | Nothing: the committer, log and lease read again after a refusal |
| Read-back in the committer | None here | A request got a false conflict |
| Pin wait | None here | A version expired under a query |
| List before reading the head | None | Nothing: an object newer than the head names an open transaction, or a number that the head has not reached |
| Sweep by a copy of the log | `paused_leader_does_not_sweep_by_an_entry_in_a_swept_log` | Nothing in the default seeds |
| Rebase | `steady_appends_do_not_keep_a_build_from_committing` | A version has the wrong rows |

## Limits

- A lost or damaged log record fails its build, which a client must retry.
- Beyond 32 MiB, a final file that the store corrupts is noticed before the commit only if a query
  node prefetches it within the hook's timeout. Otherwise queries report it by name.
- The loss of a log's last record cannot be detected. It is harmless unless that record invalidated
  a file that later reads as intact.
- A run has one table, and monotonic clocks run at one rate.
