//! Checks that memory, descriptors and the head's size stay flat.

use std::collections::BTreeMap;
use std::time::Duration;

use stagedex::local_cluster::Role;
use sysinfo::{Pid, ProcessesToUpdate, System};
use tokio::time::Instant;

use super::load::PREEMPTIBLE_WORKER_INDEX;
use super::{RUN_DURATION, repeat_until};
use crate::common::bucket::Bucket;
use crate::end_to_end::cluster::{TABLE, TestCluster};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
const WINDOW_DURATION: Duration = Duration::from_mins(10);
/// Versions and abandoned appends accumulate until their first timeouts, 35 minutes into the run.
const REFERENCE_WINDOW_INDEX: usize = 3;
const MAX_GROWTH_FACTOR: f64 = 1.2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quantity {
    HeadBytes,
    ResidentMib,
    DescriptorCount,
}

impl Quantity {
    /// The growth that is noise in a small value.
    fn get_tolerance(self) -> f64 {
        match self {
            Self::HeadBytes => 0.0,
            Self::ResidentMib | Self::DescriptorCount => 8.0,
        }
    }
}

/// The values of a quantity and its owner, in each window of the run.
pub type Samples = BTreeMap<(Quantity, String), BTreeMap<u64, Vec<u64>>>;

pub async fn collect_samples(cluster: &TestCluster, deadline: Instant) -> Samples {
    let bucket = Bucket::open(&cluster.processes);
    let mut processes = cluster.processes.list_processes();
    processes.retain(|p| (p.role, p.index) != (Role::Worker, PREEMPTIBLE_WORKER_INDEX));
    let (mut system, mut samples) = (System::new().unwrap(), Samples::new());
    repeat_until(deadline, SAMPLE_INTERVAL, async |_| {
        let window = (deadline - RUN_DURATION).elapsed().as_secs() / WINDOW_DURATION.as_secs();
        let mut add_sample = |quantity, owner: String, value: u64| {
            let windows = samples.entry((quantity, owner)).or_default();
            windows.entry(window).or_default().push(value);
        };
        let head = bucket.read_object(&format!("data/heads/{TABLE}")).await;
        add_sample(Quantity::HeadBytes, TABLE.into(), head.len() as u64);
        for process in &processes {
            let pid = Pid::from_u32(process.pid.unwrap());
            system.refresh_processes(ProcessesToUpdate::Some(&[pid]), true);
            let usage = system.process(pid).expect("the process is running");
            let descriptor_count = usage.open_files().unwrap() as u64;
            add_sample(
                Quantity::ResidentMib,
                process.to_string(),
                usage.memory() >> 20,
            );
            add_sample(
                Quantity::DescriptorCount,
                process.to_string(),
                descriptor_count,
            );
        }
    })
    .await;
    samples
}

/// Prints each window's mean, and returns the quantities whose last mean has grown.
pub fn check_growth(samples: &Samples) -> Vec<String> {
    let mut violations = Vec::new();
    for ((quantity, owner), windows) in samples {
        let compute_mean =
            |values: &Vec<u64>| values.iter().sum::<u64>() as f64 / values.len() as f64;
        let means: Vec<_> = windows.values().map(compute_mean).collect();
        let summary = format!("{quantity:?} of {owner}: {means:.0?}");
        println!("{summary}");
        let limit = means[REFERENCE_WINDOW_INDEX] * MAX_GROWTH_FACTOR + quantity.get_tolerance();
        if *means.last().unwrap() > limit {
            violations.push(summary);
        }
    }
    violations
}
