//! Routes a vector query once, on the node that receives it, instead of once on every shard.

use stagedex_cache::{Cache, StoreAccess};
use stagedex_core::{Cancellation, IndexKind};
use stagedex_vector::compute_route;

use crate::api::QueryRequest;
use crate::context::JobState;
use crate::plan::Plan;
use crate::snapshot::Snapshot;

/// Routing within these limits takes less than about 200 microseconds.
const MAX_CHEAP_MODEL_BYTES: u64 = 6 << 20;
const MAX_CHEAP_ROW_COUNT: usize = 100;

/// Returns whether [`add_route`] is short enough for an async runtime's thread.
pub(crate) fn is_routing_cheap(snapshot: &Snapshot, request: &QueryRequest) -> bool {
    if !request.has_vector() || snapshot.shard_count() == 1 {
        return true;
    }
    let indexes = snapshot
        .manifest()
        .indexes
        .iter()
        .zip(&snapshot.replicated_files);
    let mut models = indexes
        .filter(|(index, _)| matches!(index.spec.kind, IndexKind::Vector { .. }))
        .flat_map(|(_, files)| files);
    let skipped_count = request.offset.max(request.candidate_count).unwrap_or(0);
    request.nprobes.is_none()
        && request.get_limit().saturating_add(skipped_count as usize) <= MAX_CHEAP_ROW_COUNT
        && models.all(|file| file.content_length <= MAX_CHEAP_MODEL_BYTES)
}

/// Adds the route through the model of the largest segment, if this node has loaded that model.
pub(crate) fn add_route(plan: &mut Plan, snapshot: &Snapshot, cache: &Cache) {
    let Some(vector) = plan
        .source
        .vector
        .as_mut()
        .filter(|_| snapshot.shard_count() > 1)
    else {
        return;
    };
    let Some(position) = vector.index_position else {
        return;
    };
    let segments = snapshot.get_largest_view().indexes[position]
        .segments
        .iter();
    let Some(largest) = segments.max_by(|a, b| a.shard_fraction.total_cmp(&b.shard_fraction))
    else {
        return;
    };
    // The searches report damaged metadata.
    let Ok(metadata) = largest.get_vector_metadata() else {
        return;
    };
    let cancellation = Cancellation::default();
    let state = JobState::new(cache, &cancellation);
    let context = state.create_context(StoreAccess::Forbidden);
    vector.route = compute_route(
        &vector.query,
        &largest.segment,
        &metadata,
        plan.source.filter.is_some(),
        &context,
    );
}
