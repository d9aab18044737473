//! A client that queries a staged build, and then publishes it, aborts it or lets it expire.

use std::sync::Arc;

use stagedex_build::{BuildState, BuildStatus};
use stagedex_core::{ErrorKind, Result};
use stagedex_simulated_cluster::{check_indexes, read_rows};
use stagedex_table::{TableReader, TransactionId};

use crate::system::world::{MINUTE, SECOND, TABLE, World};

/// Returns the final status of the build, which was staged.
pub async fn end_staged_build(world: &Arc<World>, build_id: &str) -> Result<BuildStatus> {
    let simulation = &world.simulation;
    for _ in 0..simulation.draw_range(0..4) {
        world.sleep_up_to(SECOND * 5).await;
        let query = query_staged_build(world.clone(), build_id.parse()?);
        simulation.test_node().spawn(query);
    }
    let decision = match simulation.draw_range(0..6) {
        0 => world.abort_build(TABLE, build_id).await.map(drop),
        1 => Ok(()),
        _ => world.publish_build(TABLE, build_id).await.map(drop),
    };
    loop {
        let status = world.wait_for_build(TABLE, build_id).await?;
        if status.state == BuildState::Staged {
            assert!(decision.is_ok(), "{decision:?}");
            simulation.sleep(SECOND).await;
            continue;
        }
        if status.state == BuildState::Committed {
            assert!(decision.is_ok(), "{decision:?}");
            simulation.add_mark("staged build published");
        }
        return Ok(status);
    }
}

/// Runs on the node that no fault affects, so it must succeed once it has its lease.
async fn query_staged_build(world: Arc<World>, id: TransactionId) {
    let (simulation, store) = (&world.simulation, world.simulation.store());
    let reader = TableReader::new(store.clone());
    let lease = match reader
        .resolve_staged_build(TABLE, id, 1, false, MINUTE)
        .await
    {
        Ok(lease) => lease,
        Err(error) => {
            let is_refused = matches!(error.kind, ErrorKind::Conflict | ErrorKind::NotFound);
            return assert!(is_refused, "promise 5: {error}");
        }
    };
    let query = async {
        if simulation.draw_bool(0.2) {
            simulation
                .sleep(simulation.draw_range(SECOND..MINUTE * 25))
                .await;
        }
        let build = lease.staged_build().unwrap();
        let manifest = reader
            .load_staged_manifest(TABLE, lease.manifest(), build)
            .await?;
        check_indexes(&store, &manifest).await?;
        let rows = read_rows(&store, &manifest).await?;
        let model = world.model.lock();
        let expected = &model.versions[manifest.version.serial() as usize].content;
        assert_eq!(rows, expected.rows, "promise 3");
        assert!(
            manifest.indexes.iter().any(|it| it.build_id == id),
            "promise 1"
        );
        simulation.add_mark(match model.head.is_closed(id) {
            true => "staged query answered after its build closed",
            false => "staged query answered",
        });
        Ok(())
    };
    let result = lease.protect(query).await;
    // While a staged build runs further tasks, the faults may damage a file that it has verified
    // and sealed. Damage that precedes the file's seal must never reach a query.
    if let Err(ErrorKind::DamagedFile { path }) = result.as_ref().map_err(|error| &error.kind)
        && world
            .model
            .lock()
            .paths_damaged_after_seal
            .contains(path.as_str())
    {
        return;
    }
    result.expect("promises 4 and 5");
}
