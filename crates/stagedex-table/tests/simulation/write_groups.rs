//! Transactions that commit several writes as one version.

use bytes::Bytes;
use stagedex_core::{ErrorKind, Result};
use stagedex_simulation::Fault;
use stagedex_table::*;

use crate::cluster::*;

impl Cluster {
    /// Returns copies of one-row appends that are sent now. [`Cluster::try_append`] of the same key
    /// repeats one.
    pub fn create_writes(&self, keys: &[&str]) -> Vec<GroupedWrite> {
        let fencing_token = self.get_head().next_transaction_number;
        let create_write = |key: &&str| GroupedWrite {
            key_hash: Fingerprint::compute(key.as_bytes()),
            fingerprint: Fingerprint::compute(key.as_bytes()),
            operation: Operation::Append,
            row_count: 1,
            fencing_token,
        };
        keys.iter().map(create_write).collect()
    }

    async fn send_group_command(&self, command: TableCommand) -> Result<GroupResponse> {
        let (Coordinator { node, leader, .. }, table) = (self.get_coordinator(), TABLE.into());
        let response =
            node.spawn(async move { leader.handle_request(TableRequest { table, command }).await });
        match response.await.unwrap()? {
            TableResponse::Group(response) => Ok(*response),
            response => panic!("unexpected {response:?}"),
        }
    }

    pub async fn open_group(&self, keys: &[&str]) -> GroupResponse {
        self.deliver_copies(self.create_writes(keys)).await
    }

    async fn deliver_copies(&self, writes: Vec<GroupedWrite>) -> GroupResponse {
        let command = TableCommand::OpenGroup {
            request_id: self.simulation.environment().generate_random(),
            writes,
        };
        self.send_group_command(command).await.unwrap()
    }

    pub async fn prepare_group(&self, keys: &[&str]) -> CommitRequest {
        let id = self.open_group(keys).await.open.unwrap().transaction.id;
        let rows = create_rows(self.write_file(id).await, keys.len() as u32);
        CommitRequest {
            writes: self.create_writes(keys),
            ..CommitRequest::new(id, Change::Append(rows))
        }
    }

    /// Commits `group_count` groups of 1,000 writes, whose keys are `GROUP-INDEX`.
    pub async fn commit_large_groups(&self, group_count: u64) {
        for group in 0..group_count {
            let keys = Vec::from_iter((0..1000).map(|index| format!("{group}-{index}")));
            let keys = Vec::from_iter(keys.iter().map(String::as_str));
            let request = self.prepare_group(&keys).await;
            get_result(&self.commit_group(request, None).await).unwrap();
        }
    }

    /// Opens and aborts a transaction, like a node that refuses the append with `key`.
    async fn refuse_append(&self, key: &str) {
        let request = OpenRequest::new(Operation::Append, Some(key));
        let id = self.open_request(request).await.id;
        let rejection = Rejection::Aborted("its request failed".into());
        let abort = self.client.abort(TABLE, id, rejection, Bytes::new());
        abort.await.unwrap();
    }

    pub async fn commit_group(
        &self,
        request: CommitRequest,
        next_request_id: Option<u64>,
    ) -> GroupResponse {
        let command = TableCommand::CommitGroup {
            request,
            next_request_id,
        };
        self.send_group_command(command).await.unwrap()
    }
}

fn get_result(response: &GroupResponse) -> Result<Committed> {
    match &response.commit {
        Some(CommitResponse::Closed(outcome)) => outcome.to_result(),
        _ => panic!("expected a closed transaction, got {response:?}"),
    }
}

/// Returns the indexes of the writes that their node must send again.
fn list_fenced_writes(response: &GroupResponse) -> Vec<usize> {
    let is_fenced = |result: &Result<_>| result.as_ref().is_err_and(|it| it.is_retryable());
    let fenced = response.excluded.iter().filter(|(_, it)| is_fenced(it));
    fenced.map(|(&index, _)| index).collect()
}

#[test]
fn group_whose_swap_has_no_response_commits_once_and_opens_one_transaction() {
    for fault in [
        Fault::ApplyThenFail,
        Fault::DropResponse,
        Fault::DropRequest,
    ] {
        run_scenario(async |cluster| {
            let request = cluster.prepare_group(&["a", "b"]).await;
            let sequence = cluster.get_head().sequence;
            let _rule = cluster
                .simulation
                .object_store()
                .add_rule(fault, is_head_swap);
            let response = cluster.commit_group(request, Some(7)).await;
            assert_eq!(get_result(&response).unwrap().version.number, 2);
            let head = cluster.get_head();
            assert_eq!(head.sequence, sequence + 1);
            assert_eq!(head.latest.unwrap().operation, Operation::Append);
            assert!(
                head.transactions
                    .into_values()
                    .eq([response.open.unwrap().transaction])
            );
        });
    }
}

#[test]
fn write_in_two_open_transactions_takes_effect_once() {
    run_scenario(async |cluster| {
        let first = cluster.prepare_group(&["a", "b"]).await;
        let second = cluster.prepare_group(&["b", "c", "d"]).await;
        cluster.commit_group(first, None).await;
        let alone = cluster.try_append("d").await.unwrap();
        let response = cluster.commit_group(second.clone(), Some(7)).await;
        let repeat = cluster.try_append("b").await.unwrap();
        assert_eq!(
            (repeat.version.number, repeat.sequence, repeat.row_count),
            (2, 1, 1)
        );
        let excluded = ExcludedWrites::from([(0, Ok(repeat)), (2, Ok(alone))]);
        assert_eq!(
            response,
            GroupResponse {
                excluded,
                commit: None,
                open: None
            }
        );

        for request in [second, cluster.prepare_group(&["e", "e"]).await] {
            assert_eq!(
                get_error_kind(cluster.commit_transaction(request).await),
                ErrorKind::Conflict
            );
        }
        let other_operation = OpenRequest::new(Operation::Delete, Some("a"));
        assert_eq!(
            get_error_kind(cluster.client.open(TABLE, other_operation).await),
            ErrorKind::Conflict
        );
        assert_eq!(cluster.load_latest().await.count_live_rows(), 3);
    });
}

#[test]
fn group_of_a_paused_leader_never_commits() {
    run_scenario(async |cluster| {
        let (request, old) = (
            cluster.prepare_group(&["a", "b"]).await,
            cluster.get_coordinator(),
        );
        old.node.pause();
        let command = TableCommand::CommitGroup {
            request: request.clone(),
            next_request_id: None,
        };
        let message = TableRequest {
            table: TABLE.into(),
            command,
        };
        let commit = old
            .node
            .spawn(async move { old.leader.handle_request(message).await });
        cluster.start_leader(create_settings());
        cluster.append_rows(1).await;
        old.node.resume();
        assert_eq!(
            get_error_kind(commit.await.unwrap()),
            ErrorKind::Unavailable
        );
        let response = cluster.commit_group(request, None).await;
        assert_eq!(get_error_kind(get_result(&response)), ErrorKind::Conflict);
        assert_eq!(cluster.load_latest().await.count_live_rows(), 1);
    });
}

#[test]
fn group_that_a_restore_precedes_is_stale_and_binds_no_key() {
    run_scenario(async |cluster| {
        cluster.append_rows(2).await;
        let open = cluster.open_group(&["a"]).await.open.unwrap().transaction;
        let request = CommitRequest {
            writes: cluster.create_writes(&["a"]),
            ..cluster.evaluate_upsert(open.id, &open.base.unwrap()).await
        };
        cluster.client.restore_table(TABLE, 2, None).await.unwrap();
        let response = cluster.commit_group(request, Some(7)).await;
        assert!(
            matches!(response.commit, Some(CommitResponse::Stale { .. }))
                && response.open.is_none()
        );
        assert!(cluster.open_group(&["a"]).await.excluded.is_empty());
        let environment = cluster.simulation.environment();
        let start_time = environment.now();
        cluster.append_rows(1).await;
        assert!(
            environment.now() - start_time > SECOND / 2,
            "the group has no reservation"
        );
    });
}

#[test]
fn archived_writes_are_replayed_by_a_new_leader_and_then_expire() {
    run_seed(0, async |cluster| {
        cluster.commit_large_groups(20).await;
        assert!(cluster.get_head().recent_outcomes.len() <= 2);
        cluster.run_cleanup_for(HOUR).await;
        cluster.get_coordinator().node.kill();
        cluster.start_leader(create_settings());
        for group in 0..20 {
            let response = cluster.open_group(&[&format!("{group}-700")]).await;
            let first = response.excluded[&0].clone().unwrap();
            assert_eq!(
                (first.version.number, first.sequence, response.open),
                (group + 2, 700, None)
            );
        }
        cluster.run_cleanup_for(HOUR * 2).await;
        assert_eq!(
            cluster.try_append("0-700").await.unwrap().version.number,
            22
        );
    });
}

#[test]
fn copy_in_an_open_group_does_not_commit_after_its_retry_was_refused() {
    run_scenario(async |cluster| {
        let request = cluster.prepare_group(&["a", "b"]).await;
        cluster.refuse_append("b").await;
        let response = cluster.commit_group(request.clone(), None).await;
        assert_eq!(
            (list_fenced_writes(&response), response.commit),
            (vec![1], None)
        );
        let result = cluster.commit_transaction(request).await;
        assert_eq!(get_error_kind(result), ErrorKind::Conflict);
        assert_eq!(cluster.load_latest().await.count_live_rows(), 0);
    });
}

#[test]
fn delayed_copy_does_not_commit_after_its_retry_was_refused() {
    run_scenario(async |cluster| {
        let copies = cluster.create_writes(&["a", "b"]);
        let deliver = async || list_fenced_writes(&cluster.deliver_copies(copies.clone()).await);
        cluster.refuse_append("b").await;
        assert_eq!(deliver().await, [1]);
        cluster.append_keys(0..40).await;
        assert!(cluster.get_head().archive.is_some());
        assert_eq!(deliver().await, [1]);
        assert!(cluster.open_group(&["b"]).await.excluded.is_empty());
        cluster.run_cleanup_for(HOUR * 3).await;
        assert_eq!(deliver().await, [0, 1]);
    });
}

#[test]
fn delayed_copy_does_not_commit_again_after_its_outcome_has_expired() {
    run_scenario(async |cluster| {
        let request = cluster.prepare_group(&["a"]).await;
        let copies = request.writes.clone();
        get_result(&cluster.commit_group(request, None).await).unwrap();
        cluster.append_keys(0..40).await;
        assert!(cluster.deliver_copies(copies.clone()).await.excluded[&0].is_ok());
        cluster.run_cleanup_for(HOUR * 3).await;
        assert_eq!(
            list_fenced_writes(&cluster.deliver_copies(copies).await),
            [0]
        );
    });
}

#[test]
fn delayed_copy_does_not_reach_the_successor_of_its_table() {
    run_scenario(async |cluster| {
        let client = &cluster.client;
        client.drop_table(TABLE, None).await.unwrap();
        let copies = cluster.create_writes(&["a"]);
        client.create_table(TABLE, "id", true, None).await.unwrap();
        assert_eq!(
            list_fenced_writes(&cluster.deliver_copies(copies).await),
            [0]
        );
    });
}

#[test]
fn repair_keeps_the_keys_of_a_group_and_fences_delayed_copies() {
    run_scenario(async |cluster| {
        let copies = cluster.create_writes(&["a", "c"]);
        let request = cluster.prepare_group(&["a", "b"]).await;
        let first = get_result(&cluster.commit_group(request, None).await).unwrap();
        cluster.refuse_append("c").await;
        let manifest = cluster.damage_head().latest.unwrap().manifest;
        cluster.repair_table(Some(manifest)).await;
        let response = cluster.deliver_copies(copies).await;
        assert_eq!(
            response.excluded[&0].as_ref().unwrap().version,
            first.version
        );
        assert_eq!(list_fenced_writes(&response), [1]);
    });
}

#[test]
fn group_whose_rows_a_compaction_has_moved_is_stale() {
    run_scenario(async |cluster| {
        cluster.append_rows(2).await;
        let open = cluster.open_group(&["a"]).await.open.unwrap().transaction;
        let request = CommitRequest {
            writes: cluster.create_writes(&["a"]),
            ..cluster.evaluate_upsert(open.id, &open.base.unwrap()).await
        };
        let id = cluster.open_transaction(Operation::AutoIndex).await.id;
        let compaction = Compaction {
            sources: vec![(0, 2)],
            rows: create_rows(cluster.write_file(id).await, 2),
            deletions: Vec::new(),
        };
        let change = Change::Compact(compaction, Change::AutoIndex(Vec::new()).into());
        let compact = cluster.commit_transaction(CommitRequest::new(id, change));
        compact.await.unwrap();
        let response = cluster.commit_group(request, None).await;
        assert!(matches!(
            response.commit,
            Some(CommitResponse::Stale { .. })
        ));
    });
}

#[test]
fn group_that_a_rebuild_precedes_indexes_its_rows_again() {
    run_scenario(async |cluster| {
        cluster.append_rows(2).await;
        let request = CommitRequest {
            requires_segments: true,
            ..cluster.prepare_group(&["a", "b"]).await
        };
        cluster.build_index("index", &[0]).await;
        let response = cluster.commit_group(request, Some(7)).await;
        assert!(matches!(
            response.commit,
            Some(CommitResponse::StaleSegments { .. })
        ));
        assert!(cluster.open_group(&["a", "b"]).await.excluded.is_empty());
    });
}

#[test]
fn keys_beyond_a_size_expire_soon_after_their_hour() {
    run_seed(0, async |cluster| {
        cluster.commit_large_groups(100).await;
        cluster.run_cleanup_for(HOUR).await;
        assert!(cluster.open_group(&["0-0"]).await.excluded[&0].is_ok());
        cluster.run_cleanup_for(HOUR / 4).await;
        let response = cluster.open_group(&["0-0", "90-0"]).await;
        assert!(response.excluded.keys().eq(&[1]));
    });
}

#[test]
fn fourth_open_row_write_is_told_to_join_a_group() {
    run_scenario(async |cluster| {
        let open = async || {
            let request = OpenRequest::new(Operation::Upsert, None);
            let status = cluster.client.open_uncontended(TABLE, request).await;
            status.unwrap().map(drop)
        };
        // A repeated request must find its transaction.
        for _ in 0..3 {
            let store = cluster.simulation.object_store();
            let _rule = store.add_rule(Fault::DropResponse, is_head_swap);
            assert_eq!(open().await, Ok(()));
        }
        assert_eq!(open().await, Err(4));
        assert_eq!(cluster.get_head().transactions.len(), 3);
    });
}
