//! Checks from listings of the bucket that every object is deleted in time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use super::load::Orphans;
use super::repeat_until;
use crate::common::bucket::Bucket;
use crate::end_to_end::cluster::TestCluster;

const LISTING_INTERVAL: Duration = Duration::from_secs(15);
const MAX_LIFETIME: Duration = Duration::from_hours(1);
/// The default `--orphan-timeout` and three times the default `--cleanup-interval`.
const MAX_ORPHAN_LIFETIME: Duration = Duration::from_mins(45);
/// Chunks of outcomes last two hours or more, and their keys are like those of manifests. The load
/// fills at most this many in the 10 minutes by which the run exceeds `MAX_LIFETIME`.
const MAX_OLD_OUTCOME_CHUNK_COUNT: usize = 8;

pub struct Lifetime {
    /// The start of the last listing before the object appeared.
    start: Instant,
    /// The end of the first listing after the object was deleted, or else of the last listing.
    end: Instant,
    is_deleted: bool,
}

/// Returns an upper bound of each object's lifetime, by key.
pub async fn observe_lifetimes(
    cluster: &TestCluster,
    deadline: Instant,
) -> BTreeMap<String, Lifetime> {
    let bucket = Bucket::open(&cluster.processes);
    let mut lifetimes = BTreeMap::<String, Lifetime>::new();
    let mut previous_start = Instant::now();
    repeat_until(deadline, LISTING_INTERVAL, async |_| {
        let start = std::mem::replace(&mut previous_start, Instant::now());
        let mut keys = bucket.list_keys("").await;
        let end = Instant::now();
        for (key, lifetime) in &mut lifetimes {
            if !lifetime.is_deleted {
                (lifetime.end, lifetime.is_deleted) = (end, !keys.remove(key));
            }
        }
        let is_deleted = false;
        lifetimes.extend(keys.into_iter().map(|key| {
            (
                key,
                Lifetime {
                    start,
                    end,
                    is_deleted,
                },
            )
        }));
    })
    .await;
    lifetimes
}

/// Prints the longest lifetime of each kind of object, and returns the violations. `held_files`
/// are those of a version that stays pinned.
pub fn check_lifetimes(
    lifetimes: &BTreeMap<String, Lifetime>,
    orphans: &Orphans,
    held_files: &BTreeSet<String>,
) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (key, lifetime) in lifetimes
        .iter()
        .filter(|(key, _)| !held_files.contains(*key))
    {
        let group = match key.split('/').find_map(|segment| orphans.get(segment)) {
            Some(kind) => (*kind, MAX_ORPHAN_LIFETIME, 0),
            None if key.contains("/metadata/") => {
                ("metadata", MAX_LIFETIME, MAX_OLD_OUTCOME_CHUNK_COUNT)
            }
            None => ("committed transaction", MAX_LIFETIME, 0),
        };
        groups.entry(group).or_default().push((key, lifetime));
    }
    assert_eq!(groups.len(), 5, "a kind is missing: {:?}", groups.keys());

    let mut violations = Vec::new();
    for ((kind, limit, permitted_count), objects) in groups {
        let deleted = objects.iter().filter(|(_, lifetime)| lifetime.is_deleted);
        let durations: Vec<_> = deleted.map(|(_, time)| time.end - time.start).collect();
        let late = objects
            .iter()
            .filter(|(_, time)| time.end - time.start > limit);
        let late_keys: Vec<_> = late.map(|(key, _)| key).collect();
        println!(
            "{kind}: {} objects, {} deleted, after at most {:.0?}; {} older than {limit:?}",
            objects.len(),
            durations.len(),
            durations.iter().max(),
            late_keys.len(),
        );
        if durations.is_empty() || late_keys.len() > permitted_count {
            violations.push(format!(
                "{kind}: not deleted in time: {:?}",
                late_keys.first()
            ));
        }
    }
    violations
}
