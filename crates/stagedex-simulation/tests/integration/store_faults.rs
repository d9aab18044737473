//! `Store` reports true outcomes, and keeps working, under the simulated store's faults.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stagedex_core::ErrorKind;
use stagedex_simulation::{Fault, Operation, Request, Simulation, StoreFaults, run_seeds};
use stagedex_storage::{ObjectVersion, Store, WriteOutcome, decode_record};

const SECOND: Duration = Duration::from_secs(1);

fn is_update(request: &Request) -> bool {
    request.operation == Operation::Update
}

/// Returns a simulation whose record `head` holds 0, a node's store, and the record's version.
fn set_up_head() -> (Simulation, Store, ObjectVersion) {
    let simulation = Simulation::new(1);
    let store = simulation.add_node("writer").store();
    let Ok(WriteOutcome::Applied(version)) =
        simulation.block_on(store.create_record("head", &0_u8))
    else {
        panic!("the create was not applied");
    };
    (simulation, store, version)
}

async fn overwrite_head(store: &Store, value: u8) {
    let record = store.read_record::<u8>("head").await.unwrap().unwrap();
    let outcome = store.update_record("head", &value, &record.version).await;
    assert!(matches!(outcome, Ok(WriteOutcome::Applied(_))));
}

#[test]
fn a_write_is_recognized_after_any_single_fault() {
    let faults = [
        Fault::Fail,
        Fault::ApplyThenFail,
        Fault::DropRequest,
        Fault::DropResponse,
        Fault::Delay(600 * SECOND),
    ];
    for fault in faults {
        let (simulation, store, version) = set_up_head();
        let rule = simulation.object_store().add_rule(fault, is_update);
        let outcome = simulation.block_on(store.update_record("head", &1_u8, &version));
        assert!(simulation.now() < 4 * SECOND && rule.match_count() == 1);
        simulation.run_for(3600 * SECOND);
        let record = simulation
            .block_on(store.read_record::<u8>("head"))
            .unwrap()
            .unwrap();
        assert_eq!(
            (outcome, record.value),
            (Ok(WriteOutcome::Applied(record.version)), 1)
        );
    }
}

#[test]
fn an_upload_at_512_kib_per_second_is_not_repeated() {
    let simulation = Simulation::new(1);
    let store = simulation.add_node("writer").store();
    let _rule = simulation
        .object_store()
        .add_persistent_rule(Fault::Delay(32 * SECOND), |_| true);
    let upload = store.write_file("file", vec![vec![0; 16 << 20].into()]);
    simulation.block_on(upload).unwrap();
    assert!(simulation.now() >= 32 * SECOND);
    assert_eq!(store.get_counters().put_count, 1);
}

#[test]
fn a_low_latency_read_ends_within_a_second_after_responses_resume() {
    let (simulation, store, _) = set_up_head();
    let file = simulation.block_on(store.write_file("file", vec!["content".into()]));
    let (file, store) = (file.unwrap(), store.with_low_latency());
    for outage_duration in (1..20).map(|count| count * SECOND * 7 / 10) {
        let rule = simulation
            .object_store()
            .add_persistent_rule(Fault::DropResponse, |_| true);
        let (store, file) = (store.clone(), file.clone());
        let read = simulation.spawn(async move { store.read_file(&file).await });
        simulation.run_for(outage_duration);
        rule.disable();
        let outage_end = simulation.now();
        assert_eq!(simulation.block_on(read), Some(Ok("content".into())));
        assert!(simulation.now() - outage_end < SECOND * 11 / 10);
    }
}

#[test]
fn an_unanswered_write_is_refused_only_if_another_won_the_same_race() {
    for (fault, overwrite_count, is_refused) in [
        (Fault::DropResponse, 1, false),
        (Fault::DropRequest, 1, true),
        (Fault::DropRequest, 2, false),
    ] {
        let (simulation, store, version) = set_up_head();
        let rule = simulation.object_store().add_rule(fault, is_update);
        let write =
            simulation.spawn(async move { store.update_record("head", &1_u8, &version).await });
        let outcome = simulation.block_on(async {
            rule.wait_until_matched().await;
            for _ in 0..overwrite_count {
                overwrite_head(&simulation.store(), 2).await;
            }
            write.await.unwrap().unwrap()
        });
        match outcome {
            WriteOutcome::Refused => assert!(is_refused),
            WriteOutcome::Unknown(_) => assert!(!is_refused),
            WriteOutcome::Applied(_) => panic!("nothing proves that the write was applied"),
        }
    }
}

#[test]
fn a_write_that_times_out_is_unknown_and_may_be_applied_later() {
    let (simulation, store, version) = set_up_head();
    let objects = simulation.object_store();
    let rule = objects.add_persistent_rule(Fault::HoldRequest, is_update);
    let outcome = simulation.block_on(store.update_record("head", &1_u8, &version));
    assert!(matches!(outcome, Ok(WriteOutcome::Unknown(_))));
    assert!((60 * SECOND..75 * SECOND).contains(&simulation.now()));
    assert_eq!(objects.get_record("head"), Some(0_u8));
    rule.release();
    simulation.run_for(SECOND);
    assert_eq!(objects.get_record("head"), Some(1_u8));
}

#[test]
fn outcomes_agree_with_what_the_store_applied() {
    let outcome_kinds = Mutex::new([false; 3]);
    run_seeds(0..100, |seed| {
        let simulation = Simulation::new(seed);
        simulation
            .block_on(simulation.store().put_record("head", &0_u32))
            .unwrap();
        let applied_values = Arc::new(Mutex::new(BTreeSet::<u32>::new()));
        let observed_values = applied_values.clone();
        simulation.object_store().add_observer(move |event| {
            let value = decode_record(&event.path, event.body.as_ref().unwrap()).unwrap();
            assert!(observed_values.lock().insert(value), "applied twice");
        });
        simulation
            .object_store()
            .set_faults(StoreFaults::with_probability(0.05));
        let writers = (0..4_u32).map(|writer| {
            let node = simulation.add_node("writer");
            let store = node.store();
            node.spawn(async move {
                let mut outcomes = Vec::new();
                for value in writer * 100..writer * 100 + 25 {
                    if let Ok(Some(record)) = store.read_record::<u32>("head").await {
                        let outcome = store.update_record("head", &value, &record.version).await;
                        outcomes.push((value, outcome.unwrap()));
                    }
                }
                outcomes
            })
        });
        let outcomes = simulation.block_on(join_all(writers));
        simulation.run_for(3600 * SECOND);
        for (value, outcome) in outcomes.into_iter().flatten().flatten() {
            let is_applied = applied_values.lock().contains(&value);
            let (kind_index, is_true) = match outcome {
                WriteOutcome::Applied(_) => (0, is_applied),
                WriteOutcome::Refused => (1, !is_applied),
                WriteOutcome::Unknown(_) => (2, true),
            };
            assert!(is_true, "value {value} has outcome {outcome:?}");
            outcome_kinds.lock()[kind_index] = true;
        }
    });
    assert_eq!(*outcome_kinds.lock(), [true; 3]);
}

#[test]
fn operations_survive_an_outage_and_a_long_pause() {
    let simulation = Simulation::new(1);
    let node = simulation.add_node("worker");
    let store = node.store();
    simulation.object_store().set_available(false);
    let write = node.spawn(async move { store.write_file("file", vec!["content".into()]).await });
    simulation.run_for(SECOND);
    node.pause_for(900 * SECOND);
    simulation.run_for(930 * SECOND);
    simulation.heal();
    let file = simulation.block_on(write).unwrap().unwrap();

    node.isolate();
    let error = simulation
        .block_on(node.store().read_file(&file))
        .unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    node.reconnect();
    assert_eq!(
        simulation.block_on(node.store().read_file(&file)).unwrap(),
        "content"
    );
    assert!(simulation.object_store().corrupt_object("file"));
    let error = simulation
        .block_on(node.store().read_file(&file))
        .unwrap_err();
    assert_eq!(
        error.kind,
        ErrorKind::DamagedFile {
            path: "file".into()
        }
    );
}

#[test]
fn a_listing_is_not_a_snapshot() {
    let simulation = Simulation::new(1);
    simulation.object_store().set_faults(StoreFaults {
        latency: SECOND..=SECOND,
        list_page_size: 1,
        ..StoreFaults::default()
    });
    let store = simulation.store();
    for path in ["a", "b", "c"] {
        simulation.block_on(store.put_record(path, &0_u8)).unwrap();
    }
    let listing = simulation.spawn(async move { store.list("").await });
    simulation.run_for(SECOND * 3 / 2);
    for path in ["a", "b"] {
        simulation.object_store().remove_object(path);
    }
    let listing = simulation.block_on(listing).unwrap().unwrap();
    assert!(listing.iter().map(|object| &object.path).eq(["a", "c"]));
}

#[test]
fn an_update_of_a_missing_key_is_applied_only_in_minio_mode() {
    for accepts in [false, true] {
        let (simulation, store, version) = set_up_head();
        simulation
            .object_store()
            .set_accepts_update_of_missing_key(accepts);
        simulation.object_store().remove_object("head");
        let outcome = simulation.block_on(store.update_record("head", &1_u8, &version));
        assert_eq!(outcome != Ok(WriteOutcome::Refused), accepts);
    }
}

#[test]
fn the_probe_refuses_a_store_that_lets_two_writers_win() {
    let simulation = Simulation::new(1);
    let objects = simulation.object_store().clone();
    let mut is_first_write = true;
    // Losing the first write lets a second create succeed, as a missing lock would.
    simulation.object_store().add_observer(move |event| {
        if std::mem::take(&mut is_first_write) {
            objects.remove_object(&event.path);
        }
    });
    let store = simulation.add_node("coordinator").store();
    let error = simulation
        .block_on(store.probe_conditional_writes())
        .unwrap_err();
    assert!(error.message.contains("applied 2 of 16"), "{error}");
}

#[test]
fn the_probe_removes_the_objects_of_a_killed_probe() {
    let simulation = Simulation::new(1);
    let objects = simulation.object_store();
    let node = simulation.add_node("coordinator");
    let (store, rule) = (
        node.store(),
        objects.add_rule(Fault::DropRequest, is_update),
    );
    node.spawn(async move { store.probe_conditional_writes().await });
    simulation.block_on(rule.wait_until_matched());
    node.kill();
    simulation.run_for(900 * SECOND);
    assert!(!objects.list_paths("").is_empty());
    simulation
        .block_on(simulation.store().probe_conditional_writes())
        .unwrap();
    assert!(objects.list_paths("").is_empty());
}
