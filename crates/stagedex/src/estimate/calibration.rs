//! Fits the rates with which the model reproduces a measured build. See `journal/build-estimate.md`.

use std::collections::BTreeMap;

use stagedex_storage::CloudProvider;

use super::duration::{
    LOAD_START_FRACTION, Rates, Resources, compute_node_bytes, compute_thread_seconds,
    estimate_tasks, separate_limit,
};
use super::measurements::BuildMeasurements;
use super::store_limits::{get_default_limits, override_limits, scale_limits};
use crate::api::{Fleet, StoreLimits};

/// The largest fraction of the measured time of the tasks that the store's limits may explain.
const MAX_STORE_FRACTION: f64 = 0.9;
const BISECTION_STEP_COUNT: u32 = 30;
/// The range of [`Rates::worker_factor`].
const FACTOR_RANGE: (f64, f64) = (1e-6, 1e6);

/// Returns the rates of `build`, and the default limits of the store, which are higher than those of
/// `provider` if `build` exceeded them.
pub(super) fn fit_rates(
    build: &BuildMeasurements,
    provider: Option<CloudProvider>,
    fleet: Fleet,
) -> (Rates, StoreLimits) {
    let default_limits = get_default_limits(provider);
    let mut resources = Resources {
        thread_count: build.thread_count,
        // The limits in `fleet` describe a custom endpoint, but replace those of a provider.
        store_limits: match provider {
            Some(_) => default_limits,
            None => override_limits(default_limits, fleet),
        },
        query_node_count: build.query_node_count,
        appended_row_count: build.appended_row_count,
    };
    let mut rates = Rates {
        worker_factor: 0.0,
        weights_by_stage: compute_stage_weights(build),
        ..fit_publication_rates(build, fleet)
    };
    let store_seconds = estimate_tasks(&build.work, &resources, &rates).seconds;
    let limit_factor = (store_seconds / (MAX_STORE_FRACTION * build.task_seconds)).max(1.0);
    resources.store_limits = scale_limits(resources.store_limits, limit_factor);
    let (mut low, mut high) = FACTOR_RANGE;
    for _ in 0..BISECTION_STEP_COUNT {
        rates.worker_factor = (low * high).sqrt();
        if estimate_tasks(&build.work, &resources, &rates).seconds < build.task_seconds {
            low = rates.worker_factor;
        } else {
            high = rates.worker_factor;
        }
    }
    (rates, scale_limits(default_limits, limit_factor))
}

/// Only the proportions of the stages' task times are usable, because tasks share threads.
fn compute_stage_weights(build: &BuildMeasurements) -> BTreeMap<String, f64> {
    let mut modelled_by_stage = BTreeMap::<&str, f64>::new();
    for level in build.work.iterate_levels() {
        *modelled_by_stage.entry(&level.stage).or_default() += compute_thread_seconds(level);
    }
    let mean_ratio =
        build.seconds_by_stage.values().sum::<f64>() / modelled_by_stage.values().sum::<f64>();
    let stages = build.seconds_by_stage.iter();
    stages
        .filter(|&(_, &seconds)| seconds > 0.0)
        .filter_map(|(stage, seconds)| {
            let ratio = seconds / modelled_by_stage.get(stage.as_str())?;
            Some((stage.clone(), ratio / mean_ratio))
        })
        .collect()
}

/// Attributes the time after the last task to the commit and to the query tier's loading.
fn fit_publication_rates(build: &BuildMeasurements, fleet: Fleet) -> Rates {
    let mut rates = Rates::default();
    if build.appended_row_count > 0 {
        // The measured time includes the last catch-up round.
        rates.catch_up_seconds = 0.0;
    }
    let node_bytes = build
        .query_node_count
        .map_or(0.0, |count| compute_node_bytes(&build.work, count));
    if node_bytes == 0.0 {
        rates.commit_seconds = build.publication_seconds;
        return rates;
    }
    rates.commit_seconds = rates.commit_seconds.min(build.publication_seconds);
    let ready_seconds = build.task_seconds + build.publication_seconds - rates.commit_seconds;
    let start_seconds = LOAD_START_FRACTION * build.task_seconds;
    let load_seconds = separate_limit(
        ready_seconds - start_seconds,
        build.task_seconds - start_seconds,
    );
    let seconds_per_byte = load_seconds / node_bytes;
    // Nodes load more slowly while they answer queries, which they rarely do before the first build.
    if !build.is_first_build || fleet.query_node_count.is_none() {
        rates.load_seconds_per_byte = 0.0;
    }
    rates.load_seconds_per_byte = rates.load_seconds_per_byte.max(seconds_per_byte);
    rates
}
