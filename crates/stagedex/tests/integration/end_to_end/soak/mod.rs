//! A run of 70 minutes at the default timers, except that `--version-retention` is zero.
//!
//! The table keeps its size while all of its rows and indexes are replaced every few minutes, so
//! every object must disappear and nothing may grow.

mod load;
mod objects;
mod pins;
mod resources;

use std::time::Duration;

use stagedex::local_cluster::Role;
use tokio::time::{Instant, MissedTickBehavior, interval};

use self::load::Load;
use crate::end_to_end::cluster::TestCluster;

const RUN_DURATION: Duration = Duration::from_mins(70);

/// Calls `step` with a count from 0, once in each `period`, until `deadline`. Returns the count.
async fn repeat_until(deadline: Instant, period: Duration, mut step: impl AsyncFnMut(u64)) -> u64 {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut step_count = 0;
    while tokio::time::timeout_at(deadline, ticks.tick())
        .await
        .is_ok()
        && Instant::now() < deadline
    {
        step(step_count).await;
        step_count += 1;
    }
    step_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "takes 70 minutes; `make test-soak` runs it"]
async fn soak_keeps_pins_reclaims_orphans_and_stays_flat() {
    let mut cluster = TestCluster::start_with_auto_index(true, |options| {
        (options.coordinator_count, options.query_node_count) = (2, 2);
        let flags = options.flags.entry(Role::Coordinator).or_default();
        flags.push("--version-retention=0s".into());
    })
    .await;
    cluster.directory.disable_cleanup(true);
    println!("the logs are in {}", cluster.directory.path().display());
    let load = Load::prepare(&cluster).await;
    let held_version = pins::UsedVersion::query_latest(&cluster, 0).await;
    let held_files = held_version.list_files(&cluster).await;

    let deadline = Instant::now() + RUN_DURATION;
    let ((), (), (), lifetimes, samples) = tokio::join!(
        load.run(deadline),
        pins::read_superseded_versions(&cluster, deadline),
        held_version.renew_pin_until(&cluster, deadline),
        objects::observe_lifetimes(&cluster, deadline),
        resources::collect_samples(&cluster, deadline),
    );

    let mut violations = objects::check_lifetimes(&lifetimes, &load.get_orphans(), &held_files);
    violations.extend(resources::check_growth(&samples));
    assert!(violations.is_empty(), "{violations:#?}");
    cluster.directory.disable_cleanup(false);
}
