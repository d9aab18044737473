# P1: three further cases in which no version expired

Found by an independent test by a model.

**Symptom.** Nothing expired while each leader ran only one pass. After `--pin-ttl` was lowered, the new delay restarted with each leader, and did not apply to a table with over 4,096 retained versions.

**Cause.** Only a pass stores a leader's waiting time. The head had one timer, for the long delay. It listed the versions under long leases one by one.

**Fix.** A leader that inherits a wait runs its next passes after 10 s, 20 s and so on, up to `--cleanup-interval`. `short_expiry_timer` holds the second wait, and `long_lease_serials` holds ranges.

**Tests.** table: `short_terms_add_up_to_the_delay_of_a_lowered_pin_ttl`, `versions_under_each_higher_pin_ttl_keep_their_files_while_later_ones_expire`; `test_versions_expire_although_each_leader_runs_one_pass`, `test_versions_expire_under_frequent_leader_changes_after_pin_ttl_was_lowered`, `test_version_after_a_long_history_expires_after_pin_ttl_was_lowered`.

**Cost.** Two optional fields of the head. By default, up to five more passes over such a table after a failover.
