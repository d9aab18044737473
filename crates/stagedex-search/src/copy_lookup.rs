//! Chooses the shards in which the node that receives a query looks up the copies of its hits.
//!
//! A lookup also returns the [`CodeFilter`]s of small segments, and the node caches them. They spare later
//! queries the round trip, and never change a result.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stagedex_cache::{Cache, StoreAccess};
use stagedex_core::{Cancellation, Key, Segment};
use stagedex_index::Hit;
use stagedex_table::Shard;
use stagedex_vector::{CodeFilter, HitCode, SegmentMetadata};

use crate::snapshot::Snapshot;

/// The most rows whose filters one query fetches. A shard with a larger segment is always asked.
const MAX_FILTER_ROW_COUNT: u64 = 1 << 20;
/// Testing more hits would be too slow for an async runtime's thread.
const MAX_FILTERED_HIT_COUNT: usize = 128;
/// A filter is fetched at its first miss, and at each power of two from this one on. Meanwhile it is in
/// transit, or the cache has no room for it.
const MIN_REFETCH_MISS_COUNT: u64 = 32;
const MAX_MISS_COUNTER_COUNT: usize = 4096;

/// Finds the rows that tie with the hits of a vector search, and precede them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CopyLookup {
    /// In ascending order.
    pub hits: Vec<(Hit, HitCode)>,
    /// The keys of the filters to return.
    pub filter_keys: Vec<u128>,
    #[serde(skip)]
    pub filter_row_count: u64,
    #[serde(skip)]
    pub shard_indexes: Vec<u32>,
}

/// A segment of a vector index in which copies can be looked up.
struct SegmentSummary {
    filter_key: u128,
    row_count: u64,
    has_marks: bool,
    /// None of the segment's rows in its shard has a smaller key.
    min_key: Key,
}

impl SegmentSummary {
    fn new(shard: &Shard, segment: &Segment) -> Option<Self> {
        // The searches report damaged metadata.
        let metadata = SegmentMetadata::decode(segment).ok()?;
        if metadata.row_count == 0 || metadata.is_legacy() {
            return None;
        }
        let ids = segment.fragment_ids.iter();
        let ranges = ids.filter_map(|id| Some(shard.fragments.find(id)?.key_range.as_ref()));
        let min_key = ranges.map(|range| range.map(|it| &it.0)).min()?;
        Some(Self {
            filter_key: CodeFilter::compute_key(segment),
            row_count: metadata.row_count,
            has_marks: metadata.marked_row_count.is_some(),
            // A fragment without a range may have any key, and this one precedes those of all types.
            min_key: min_key.cloned().unwrap_or(Key::Signed(i64::MIN)),
        })
    }
}

/// What a snapshot knows about the segments of all shards. It is computed on first use.
pub(crate) struct CopyScope {
    shards: Vec<Arc<Shard>>,
    /// By shard and index.
    segments: Vec<Arc<[OnceLock<Vec<SegmentSummary>>]>>,
    /// By index.
    min_unmarked_keys: Vec<OnceLock<Option<Key>>>,
    /// How often the cache lacked each filter, in all versions of the table.
    miss_counts: Arc<Mutex<HashMap<u128, u64>>>,
}

impl CopyScope {
    /// `related` are those of snapshots with the same `index_count` indexes.
    pub fn new(shards: &[Arc<Shard>], index_count: usize, related: &[&Self]) -> Self {
        let get_segments = |(index, shard): (usize, _)| {
            let mut scopes = related.iter();
            match scopes.find(|it| it.shards.get(index) == Some(shard)) {
                Some(other) => other.segments[index].clone(),
                None => (0..index_count).map(|_| OnceLock::new()).collect(),
            }
        };
        Self {
            shards: shards.to_vec(),
            segments: shards.iter().enumerate().map(get_segments).collect(),
            min_unmarked_keys: (0..index_count).map(|_| OnceLock::new()).collect(),
            miss_counts: related
                .first()
                .map(|it| it.miss_counts.clone())
                .unwrap_or_default(),
        }
    }

    /// Iterates over the shards, for the vector index at `index_position`.
    fn iterate_segments(&self, index_position: usize) -> impl Iterator<Item = &[SegmentSummary]> {
        (self.shards.iter().zip(&self.segments)).map(move |(shard, segments)| {
            &segments[index_position].get_or_init(|| {
                let entries = shard.segments[index_position].iter();
                Vec::from_iter(entries.filter_map(|it| SegmentSummary::new(shard, &it.segment)))
            })[..]
        })
    }

    /// Returns a lower bound on the keys of the rows whose copies the vector index at `index_position` has
    /// not marked, or `None` if it has no such row.
    pub fn get_min_unmarked_key(&self, index_position: usize) -> Option<&Key> {
        let find_key = || {
            let segments = self.iterate_segments(index_position).flatten();
            let unmarked = segments.filter(|segment| !segment.has_marks);
            unmarked.map(|segment| &segment.min_key).min().cloned()
        };
        self.min_unmarked_keys[index_position]
            .get_or_init(find_key)
            .as_ref()
    }

    /// Counts a miss of the filter of `segment`, and adds it to `lookup` if it is due.
    fn request_filter(&self, segment: &SegmentSummary, lookup: &mut CopyLookup) {
        if lookup.filter_row_count + segment.row_count > MAX_FILTER_ROW_COUNT {
            return;
        }
        let mut counts = self.miss_counts.lock();
        if counts.len() >= MAX_MISS_COUNTER_COUNT {
            counts.clear();
        }
        let count = counts.entry(segment.filter_key).or_default();
        *count += 1;
        if *count == 1 || *count >= MIN_REFETCH_MISS_COUNT && count.is_power_of_two() {
            lookup.filter_keys.push(segment.filter_key);
            lookup.filter_row_count += segment.row_count;
        }
    }
}

impl CopyLookup {
    /// Sets the shards that may have a copy, and the filters that could have excluded them.
    pub fn choose_shards(&mut self, snapshot: &Snapshot, index_position: usize, cache: &Cache) {
        let (scope, cancellation) = (&snapshot.copy_scope, Cancellation::default());
        let reader = cache.create_reader(StoreAccess::Forbidden, &cancellation);
        // The hashes and the largest key of the hits that a segment without and with marks may have.
        let hit_sets = [false, true].map(|has_marks| {
            let hits = self
                .hits
                .iter()
                .filter(|(_, code)| code.may_have_copy(has_marks));
            let hashes = Vec::from_iter(hits.clone().map(|(_, code)| code.compute_hash()));
            (hashes, hits.map(|(hit, _)| &hit.key).max().cloned())
        });
        let get_hits = |segment: &SegmentSummary| &hit_sets[usize::from(segment.has_marks)];
        for (shard_index, segments) in (0..).zip(scope.iterate_segments(index_position)) {
            let segments = segments
                .iter()
                .filter(|it| Some(&it.min_key) < get_hits(it).1.as_ref());
            let is_unfiltered = |it: &SegmentSummary| {
                it.row_count > MAX_FILTER_ROW_COUNT || get_hits(it).0.len() > MAX_FILTERED_HIT_COUNT
            };
            if segments.clone().any(is_unfiltered) {
                self.shard_indexes.push(shard_index);
                continue;
            }
            let mut may_have_copy = false;
            for segment in segments {
                let filter = reader.find_object(segment.filter_key);
                match filter.and_then(|it| it.downcast::<CodeFilter>().ok()) {
                    Some(filter) => {
                        may_have_copy |=
                            get_hits(segment).0.iter().any(|&it| filter.may_contain(it));
                    }
                    None => {
                        may_have_copy = true;
                        scope.request_filter(segment, self);
                    }
                }
            }
            self.shard_indexes
                .extend(may_have_copy.then_some(shard_index));
        }
    }
}

/// Offers `cache` the filters that a lookup returned, each after its key.
pub(crate) fn cache_filters(cache: &Cache, filters: Vec<(u128, Arc<CodeFilter>)>) {
    let cancellation = Cancellation::default();
    let reader = cache.create_reader(StoreAccess::Forbidden, &cancellation);
    for (key, filter) in filters {
        // This node may own the segment.
        if reader.find_object(key).is_none() {
            let size_bytes = filter.count_bytes();
            reader.insert_object(key, filter, size_bytes);
        }
    }
}
