//! The whole system under seeded faults, at the default timers.
//!
//! Clients and faults act in bursts, so that they race. A model follows every write to the store
//! and checks the safety promises at that instant. After the faults end, the run checks progress,
//! and one hour later that no orphan is left.
//!
//! `STAGEDEX_SEEDS=7` or `STAGEDEX_SEEDS=0..100000` selects the seeds.

mod build_logs;
mod builders;
mod faults;
mod index_restore;
mod marks;
mod model;
mod readers;
mod row_moves;
mod rows;
mod staging;
mod world;
mod writers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join, join_all, join3};
use parking_lot::Mutex;
use stagedex_simulation::{Simulation, run_seeds};

use crate::system::world::{HOUR, MINUTE, World};

const QUICK_SEED_COUNT: u64 = 128;

async fn run_system(world: Arc<World>) {
    let simulation = &world.simulation;
    let writers = join_all((0..3).map(|slot| writers::run_writer(&world, slot)));
    let builders = join_all((0..2).map(|_| builders::run_builder(&world)));
    let recovery = async {
        join3(writers, builders, faults::inject_faults(&world)).await;
        builders::commit_final_build(&world).await;
        let elapsed = simulation.now() - world.healing_time;
        assert!(elapsed < MINUTE * 5, "recovery took {elapsed:?}");
    };
    join(recovery, readers::run_readers(&world)).await;
    simulation
        .sleep(world.healing_time + HOUR - simulation.now())
        .await;
    world.model.lock().check_final_state();
}

/// Returns the run's trace hash and marks. `add_faults` adds to those of every run.
fn run_seed(seed: u64, add_faults: fn(&Arc<World>)) -> (u64, BTreeMap<&'static str, u64>) {
    let simulation = Simulation::new(seed);
    let world = World::start(simulation.handle());
    add_faults(&world);
    simulation.set_time_limit(world.healing_time + HOUR + MINUTE);
    simulation.block_on(run_system(world));
    (simulation.get_trace_hash(), simulation.get_marks())
}

fn check_seeds(seed_count: u64, add_faults: fn(&Arc<World>), required_marks: &[&str]) {
    let totals = Mutex::new(BTreeMap::<&str, u64>::new());
    run_seeds(0..seed_count, |seed| {
        let (_, marks) = run_seed(seed, add_faults);
        let mut totals = totals.lock();
        for (name, count) in marks.into_iter().chain([("seed passed", 1)]) {
            *totals.entry(name).or_default() += count;
        }
    });
    let totals = totals.into_inner();
    for (name, count) in &totals {
        println!("{count:>12} {name}");
    }
    if totals["seed passed"] >= seed_count {
        let mut missing = required_marks.to_vec();
        missing.retain(|name| !totals.contains_key(name));
        assert!(missing.is_empty(), "no seed reached {missing:?}");
    }
}

#[test]
fn promises_hold_under_random_faults() {
    check_seeds(QUICK_SEED_COUNT, |_| {}, marks::REQUIRED_MARKS);
}

/// Random faults alone cause a round after a seal in only a few seeds of a hundred.
#[test]
fn promises_hold_if_leaders_also_fail_at_a_seal() {
    check_seeds(
        QUICK_SEED_COUNT / 2,
        faults::fail_leaders_at_seals,
        marks::MARKS_AFTER_SEAL,
    );
}

#[test]
fn promises_hold_if_builds_are_also_staged() {
    check_seeds(
        QUICK_SEED_COUNT / 2,
        |world| world.stages_builds.store(true, Relaxed),
        marks::MARKS_OF_STAGING,
    );
}

#[test]
fn seed_replays_identically() {
    run_seeds(0..2, |seed| {
        assert_eq!(run_seed(seed, |_| {}), run_seed(seed, |_| {}))
    });
}
