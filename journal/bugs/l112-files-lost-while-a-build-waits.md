# L112: A commit published a file that was lost or damaged while its build waited

Found by independent tests by a model.

**Symptom.** `publish` replaced intact rows with a compacted file that had been damaged while staged. Imports published lost
deletion files. A small staged build noticed a lost index file, and failed instead of recomputing it.

**Causes.**

1. The list of files to check was written by hand for each kind of change, and omitted the deletion files of both imports.
2. A file beyond the leader's 32 MiB was read once, before staging, and afterwards only its size was checked.
3. Staging seals the jobs, and a sealed job could not be invalidated.

**Fix.**

1. `Change::list_files` names every field of every variant, so a new field does not compile until it is handled.
2. A publication discards all earlier checks. After a wait of over a minute for the query tier, sizes are checked again.
   Without workers, the leader's own worker reads the files. That also ends the hang of H102's large merge.
3. The log entry `Unseal` permits invalidation again. The seal exists so that no file of a delayed commit or of a staged query is
   swept, so the unsealed attempts are retained until the build ends. A build that was not staged still fails after its seal.

An independent test found that a task of a later round, which reads a sealed output, still failed the build. So each round of a
staged build now starts with `Unseal` (`test_task_of_a_later_round_has_its_lost_input_recomputed`).

A file can always be lost between its last check and the swap. That window is now seconds, not days.

**Tests.** `test_replacement_writes_a_lost_deletion_file_again`, `test_data_file_that_is_damaged_while_staged_is_written_again`,
`test_leader_checks_the_files_of_a_staged_build_without_workers`, and in simulation
`file_that_is_lost_while_staged_is_recomputed_and_frees_no_other_file` and `file_that_is_lost_while_the_tier_loads_is_recomputed`.

**Cost.** A publication reads all files of its build once more. With the workers removed, the leader does that alone.
