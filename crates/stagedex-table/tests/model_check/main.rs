//! An exhaustive check of commit, takeover, pin and sweep together, on the real transitions.
//!
//! Two leaders each prepare a swap from the current head, and it lands at any later time or never.
//! They may repeat any request at any time, which covers retries and duplicates. One reader takes
//! leases. Time jumps to the next end of a lease or of an expiry delay, so a lease and an
//! observation can begin at the same instant, which is the worst case.
//!
//! The sweeper runs after every step and its marks are permanent. That is the worst case of every
//! real sweeper, which marks a subset of these objects and deletes them at some later time.

mod changes;
mod model;
mod state;

use model::TableModel;
use stagedex_table::*;
use state::State;
use stateright::{Checker, DiscoveryClassification, HasDiscoveries, Model};

fn check_model<const N: usize>(
    writers: [Operation; N],
    witness: (&'static str, fn(&TableModel, &State) -> bool),
) {
    let writers = [&[Operation::Create, Operation::Append], &writers[..]].concat();
    run_checker(TableModel {
        writers,
        keyed_operation: Operation::Append,
        epochs: [1, 2],
        has_compaction: false,
        witness,
    });
}

/// `writers[0]` compacts a table that has one index.
fn check_compaction(
    writers: [Operation; 2],
    witness: (&'static str, fn(&TableModel, &State) -> bool),
) {
    let writers = [
        &[Operation::Create, Operation::Append, Operation::Build],
        &writers[..],
    ]
    .concat();
    run_checker(TableModel {
        writers,
        keyed_operation: Operation::Append,
        epochs: [1, 2],
        has_compaction: true,
        witness,
    });
}

fn run_checker(model: TableModel) {
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!(
        "{:?}: {} states",
        checker.model().writers,
        checker.unique_state_count()
    );
    for (name, path) in checker.discoveries() {
        if let DiscoveryClassification::Counterexample = checker.discovery_classification(name) {
            panic!("{name:?} is violated by {:?}", path.into_actions());
        }
    }
    checker.assert_properties();
}

fn has_conflict(_: &TableModel, state: &State) -> bool {
    let mut outcomes = state.head.recent_outcomes.iter();
    outcomes.any(|outcome| matches!(outcome.result, Err(Rejection::Conflict(_))))
}

#[test]
fn racing_builds_are_safe() {
    check_model([Operation::Build; 2], ("a build is refused", has_conflict));
}

#[test]
fn upsert_and_append_are_safe() {
    let witness =
        |_: &_, state: &State| state.head.next_serial == 4 && state.swept_files.len() == 3;
    let writers = [Operation::Append, Operation::Upsert];
    check_model(writers, ("replaced rows are swept", witness));
}

#[test]
fn build_and_append_are_safe() {
    let witness = |_: &_, state: &State| {
        let mut bases = state
            .iterate_transactions()
            .filter(|t| t.operation == Operation::Build)
            .flat_map(|t| t.base);
        let latest = state
            .head
            .latest
            .filter(|v| v.operation == Operation::Build);
        bases
            .next()
            .zip(latest)
            .is_some_and(|(base, latest)| latest.id.number > base.id.number + 1)
    };
    let writers = [Operation::Build, Operation::Append];
    check_model(writers, ("a build is rebased", witness));
}

#[test]
fn build_and_restore_are_safe() {
    let writers = [Operation::Build, Operation::Restore];
    check_model(writers, ("a build is refused", has_conflict));
}

#[test]
fn build_and_drop_of_its_index_are_safe() {
    let writers = [Operation::Build, Operation::Build, Operation::DropIndex];
    check_model(writers, ("a build is refused", has_conflict));
}

#[test]
fn segments_of_appended_rows_are_safe() {
    let witness = |_: &_, state: &State| {
        let latest = state
            .head
            .latest
            .filter(|latest| latest.id.number == 5 && latest.operation == Operation::Append);
        let manifest = latest.and_then(|latest| state.find_manifest(latest.id));
        manifest.is_some_and(|manifest| {
            manifest
                .indexes
                .iter()
                .all(|index| index.segments.len() == 1)
        })
    };
    for rival in [Operation::Build, Operation::AutoIndex, Operation::DropIndex] {
        check_model(
            [Operation::Build, rival, Operation::Append],
            ("outdated segments are discarded", witness),
        );
    }
}

#[test]
fn update_and_delete_are_safe() {
    let witness = |_: &_, state: &State| state.head.next_serial == 4;
    check_model(
        [Operation::Update, Operation::Delete],
        ("both commit", witness),
    );
}

#[test]
fn new_column_and_append_are_safe() {
    let witness = |_: &_, state: &State| {
        state.head.next_serial == 4
            && state
                .head
                .latest
                .is_some_and(|latest| latest.operation == Operation::Append)
    };
    check_model(
        [Operation::AddColumn, Operation::Append],
        ("rows without the column commit", witness),
    );
}

#[test]
fn compaction_and_upsert_are_safe() {
    let witness = |_: &_, state: &State| {
        let latest = state
            .head
            .latest
            .and_then(|latest| state.find_manifest(latest.id));
        latest.is_some_and(|latest| latest.next_fragment_id == 3 && latest.fragments[0].id == 1)
    };
    check_compaction(
        [Operation::Build, Operation::Upsert],
        ("a deletion is carried over", witness),
    );
}

#[test]
fn compaction_and_append_are_safe() {
    let witness = |_: &_, state: &State| {
        let indexes = state
            .manifests
            .values()
            .flat_map(|manifest| &manifest.indexes);
        indexes
            .flat_map(|index| &index.segments)
            .map(|entry| entry.segment.fragment_id_map)
            .any(|map| map.shift > 0 && map.first_new_ordinal > 0)
    };
    check_compaction(
        [Operation::AutoIndex, Operation::Append],
        ("an id differs from its ordinal", witness),
    );
}

#[test]
fn compaction_and_restore_are_safe() {
    check_compaction(
        [Operation::AutoIndex, Operation::Restore],
        ("the compaction is refused", has_conflict),
    );
}

#[test]
fn compaction_by_a_build_and_build_of_another_index_are_safe() {
    check_compaction([Operation::Build; 2], ("a build is refused", has_conflict));
}

#[test]
fn compaction_by_auto_index_and_build_are_safe() {
    check_compaction(
        [Operation::AutoIndex, Operation::Build],
        ("the compaction is refused", has_conflict),
    );
}

#[test]
fn appends_with_one_key_are_safe() {
    let witness = |_: &_, state: &State| {
        let outcomes = state.head.recent_outcomes.iter();
        outcomes.filter(|outcome| outcome.result.is_ok()).count() == 4
    };
    check_model(
        [Operation::Append; 2],
        ("a repeat gets the first result", witness),
    );
}

#[test]
fn restore_and_upsert_are_safe() {
    let witness =
        |_: &_, state: &State| state.head.next_serial == 4 && state.head.expiry_serial == 3;
    let writers = [Operation::Upsert, Operation::Restore];
    check_model(writers, ("a restored version expires", witness));
}

#[test]
fn restore_and_restore_of_indexes_are_safe() {
    let witness = |_: &_, state: &State| {
        let mut indexes = state
            .manifests
            .values()
            .flat_map(|manifest| &manifest.indexes);
        indexes.any(|index| index.segments.is_empty())
    };
    let writers = [
        Operation::Upsert,
        Operation::Build,
        Operation::Restore,
        Operation::Restore,
    ];
    check_model(writers, ("an incomplete segment is not restored", witness));
}

#[test]
fn drop_and_append_are_safe() {
    let witness = |_: &_, state: &State| state.manifests.is_empty();
    let writers = [Operation::Append, Operation::Drop];
    check_model(writers, ("a dropped table is swept", witness));
}

#[test]
fn drops_with_one_key_are_safe() {
    let witness = |_: &_, state: &State| {
        let outcomes = state.head.recent_outcomes.iter();
        outcomes.filter(|outcome| outcome.result.is_ok()).count() == 4
    };
    run_checker(TableModel {
        writers: vec![
            Operation::Create,
            Operation::Append,
            Operation::Drop,
            Operation::Drop,
        ],
        keyed_operation: Operation::Drop,
        epochs: [1, 2],
        has_compaction: false,
        witness: ("a repeat gets the first result", witness),
    });
}

#[test]
fn drops_without_a_key_are_safe() {
    let witness = |_: &_, state: &State| {
        let outcomes = &state.head.recent_outcomes;
        let success_count = outcomes.iter().filter(|it| it.result.is_ok()).count();
        outcomes.len() == 4 && success_count == 3 && state.manifests.is_empty()
    };
    check_model([Operation::Drop; 2], ("only one drop commits", witness));
}

#[test]
fn drop_and_create_are_safe() {
    let witness = |_: &_, state: &State| {
        let is_recreated = state
            .head
            .latest
            .is_some_and(|latest| latest.id.incarnation > 0);
        is_recreated
            && state
                .lease
                .is_some_and(|(version, _)| version.incarnation == 0)
    };
    let writers = [Operation::Drop, Operation::Create];
    check_model(
        writers,
        ("a query outlives the re-creation of its table", witness),
    );
}

/// After the loss of the lease, the second leader has the first one's epoch.
#[test]
fn leader_with_a_repeated_epoch_changes_nothing() {
    let model = TableModel {
        writers: vec![
            Operation::Create,
            Operation::Append,
            Operation::Build,
            Operation::Build,
        ],
        keyed_operation: Operation::Append,
        epochs: [1, 1],
        has_compaction: false,
        witness: ("a build is refused", has_conflict),
    };
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    checker.assert_no_discovery("epochs and outcomes are final");
    checker.assert_no_discovery("both leaders have a swap in flight");
    checker.assert_any_discovery("a build is refused");
}
