//! Clients that submit racing builds, abort some, and retry those that did not commit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use stagedex_build::{BuildRequest, BuildState, BuildStatus, PublishMode};
use stagedex_core::{ErrorKind, Result};
use stagedex_simulated_cluster::create_build_request;
use stagedex_table::{Operation, Rejection};

use crate::system::rows::Intent;
use crate::system::staging::end_staged_build;
use crate::system::world::{SECOND, TABLE, World};
use crate::system::writers::send_until_answered;

const INDEX_SETS: [&[&str]; 3] = [&["vector", "scalar"], &["vector"], &["scalar"]];

pub async fn run_builder(world: &Arc<World>) {
    let (mut names, mut purge, mut retried_build) = (INDEX_SETS[0], false, None);
    while world.wait_for_next_step(SECOND * 20).await {
        if retried_build.is_none() {
            names = world.choose_element(&INDEX_SETS).unwrap();
            purge = names == INDEX_SETS[0] && world.simulation.draw_bool(0.3);
        }
        let drop_count = count_drops(world);
        match run_build(world, names, purge, retried_build.take()).await {
            Ok(status) if status.state != BuildState::Committed => {
                retried_build = Some(status.build_id)
            }
            Ok(_) => {}
            Err(error) if error.kind == ErrorKind::Conflict => {
                assert!(error.message.contains("since been dropped"), "{error}");
                // The key is new, so only a drop during this request explains the conflict.
                assert!(count_drops(world) > drop_count, "{error}");
            }
            Err(error) => assert_eq!(error.kind, ErrorKind::NotFound, "{error}"),
        }
    }
}

fn count_drops(world: &World) -> usize {
    let model = world.model.lock();
    let committed = model.outcomes.values().filter(|it| it.result.is_ok());
    let operations = committed.map(|outcome| outcome.transaction.operation);
    operations.filter(|&it| it == Operation::Drop).count()
}

/// Requests that were sent before the faults ended may still refuse a build, or drop the table.
pub async fn commit_final_build(world: &Arc<World>) {
    for _ in 0..8 {
        for intent in [
            Intent::Create { auto_index: true },
            Intent::Append(vec![(0, 0)]),
        ] {
            let key = world.model.lock().register_intent(intent.clone());
            send_until_answered(world, 0, &intent, &key).await;
        }
        let status = run_build(world, INDEX_SETS[0], true, None).await;
        if status.is_ok_and(|status| status.state == BuildState::Committed) {
            return;
        }
    }
    panic!("no build committed after the faults ended");
}

async fn run_build(
    world: &Arc<World>,
    names: &[&'static str],
    purge: bool,
    retried_build: Option<String>,
) -> Result<BuildStatus> {
    let simulation = &world.simulation;
    let key = world.model.lock().register_intent(Intent::Build {
        names: names.into(),
        purge,
    });
    let mut request = BuildRequest {
        task_row_count: Some(simulation.draw_range(16..64)),
        purge,
        ..create_build_request(names)
    };
    if world.stages_builds.load(Relaxed) && !world.is_healed() && simulation.draw_bool(0.7) {
        (request.publish, request.staged_timeout_ms) = (PublishMode::Manual, Some(45_000));
    }
    let submission = world.call_leader(|leader| {
        let (request, key, retried_build) = (request.clone(), key.clone(), retried_build.clone());
        async move {
            match retried_build {
                Some(id) => leader.retry_build(TABLE, &id, Some(&key)).await,
                None => leader.submit_build(TABLE, request, Some(&key)).await,
            }
        }
    });
    let build_id = submission.await?.build_id;
    let status = if !world.is_healed() && simulation.draw_bool(0.2) {
        world.sleep_up_to(SECOND * 3).await;
        let status = world.abort_build(TABLE, &build_id).await;
        if status
            .as_ref()
            .is_ok_and(|status| status.state == BuildState::Committed)
        {
            simulation.add_mark("abort lost to the commit");
        }
        status
    } else {
        match world.wait_for_build(TABLE, &build_id).await {
            Ok(status) if status.state == BuildState::Staged => {
                end_staged_build(world, &build_id).await
            }
            status => status,
        }
    };
    let model = world.model.lock();
    let outcome = &model.outcomes[&build_id.parse()?];
    // An acknowledged build has a status until another table takes the name.
    let status = status.inspect_err(|error| {
        assert_eq!(error.kind, ErrorKind::NotFound, "{error}");
        let base = outcome.transaction.base.unwrap().id;
        let last = model.versions.last().unwrap().id;
        assert!(last.incarnation > base.incarnation, "{error}");
    })?;
    let expected = match &outcome.result {
        Ok(committed) => (BuildState::Committed, Some(committed.version.number)),
        Err(Rejection::Conflict(_)) => (BuildState::Conflict, None),
        Err(Rejection::Aborted(_)) => (BuildState::Aborted, None),
        Err(Rejection::Failed(_)) => (BuildState::Failed, None),
    };
    assert_eq!(
        (status.state, status.committed_version),
        expected,
        "promise 2"
    );
    assert_eq!(
        model.get_result(&key).map(|result| result.version.number),
        expected.1
    );
    if status.rejected_attempt_count > 0 {
        simulation.add_mark("late completion rejected");
    }
    if retried_build.is_some() && status.state == BuildState::Committed {
        simulation.add_mark("retried build committed");
    }
    Ok(status)
}
