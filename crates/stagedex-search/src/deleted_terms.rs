//! The term counts of the rows of a text segment that a version lacks, which BM25 subtracts.
//!
//! Those of a version are derived from those of an earlier one, so a commit costs in proportion to the
//! rows that it deletes. See `journal/text-deleted-rows.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use stagedex_cache::{Cache, Pin, StoreAccess};
use stagedex_core::{
    Cancellation, Fragment, IndexKind, IndexSpec, Result, Schema, Segment, memory,
};
use stagedex_index::{
    FileAccess, IndexType, SearchContext, SharedObject, compute_object_key, get_deletion_key,
    get_file_key,
};
use stagedex_rows::FragmentMetadata;
use stagedex_text::{FragmentRows, TermCounter, TermCounts, TextIndex};

use crate::context::{CacheContext, CachedRows, JobState};

/// A layer is merged into the next older one unless that is this many times as large.
const LAYER_GROWTH: u64 = 4;
/// Exceeds the number of previews that concurrent writers announce between two commits.
const MAX_HISTORY_LENGTH: usize = 128;

/// The fragments of a text segment that some shards of a version have.
pub(crate) struct SegmentFragments {
    /// In ascending order of ordinal.
    states: Vec<FragmentState>,
    /// The `content_key` of the segment.
    segment_key: u128,
    /// That of their [`DeletedTerms`].
    pub key: u128,
    pub deleted_row_count: u64,
}

#[derive(Clone)]
struct FragmentState {
    ordinal: u32,
    fragment: Arc<Fragment>,
    deletion_key: Option<u128>,
}

fn compute_states_key(segment_key: u128, states: &[FragmentState]) -> u128 {
    let keys = states
        .iter()
        .map(|it| [it.ordinal.into(), it.deletion_key.unwrap_or(0)]);
    compute_object_key((
        "deleted terms",
        segment_key,
        Vec::from_iter(keys).as_flattened(),
    ))
}

impl SegmentFragments {
    pub fn new<'a>(
        segment: &Segment,
        segment_key: u128,
        fragments: impl Iterator<Item = &'a Arc<Fragment>>,
    ) -> Self {
        let create_state = |fragment: &Arc<Fragment>| {
            Some(FragmentState {
                ordinal: segment.fragment_id_map.find_ordinal(fragment.id)?,
                fragment: fragment.clone(),
                deletion_key: fragment.deletions.as_ref().map(get_deletion_key),
            })
        };
        let mut states = Vec::from_iter(fragments.filter_map(create_state));
        states.sort_by_key(|state| state.ordinal);
        let fragments = states.iter().map(|state| &state.fragment);
        Self {
            key: compute_states_key(segment_key, &states),
            deleted_row_count: fragments.map(|it| count_deleted_rows(it)).sum(),
            states,
            segment_key,
        }
    }

    pub fn iterate_fragments(&self) -> impl ExactSizeIterator<Item = &Arc<Fragment>> {
        self.states.iter().map(|state| &state.fragment)
    }

    fn find_index(&self, ordinal: u32) -> Option<usize> {
        self.states
            .binary_search_by_key(&ordinal, |state| state.ordinal)
            .ok()
    }

    pub fn find_fragment(&self, ordinal: u32) -> Option<&Fragment> {
        Some(&self.states[self.find_index(ordinal)?].fragment)
    }

    /// Implements [`stagedex_text::DeletedRows::compute_key`].
    pub fn compute_range_key(&self, ordinals: &RangeInclusive<u32>) -> Option<u128> {
        let start = self
            .states
            .partition_point(|it| it.ordinal < *ordinals.start());
        let states = &self.states[start
            ..self
                .states
                .partition_point(|it| it.ordinal <= *ordinals.end())];
        let lacks_fragment = states.len() <= (ordinals.end() - ordinals.start()) as usize;
        (lacks_fragment || states.iter().any(|state| state.deletion_key.is_some()))
            .then(|| compute_states_key(self.segment_key, states))
    }

    fn get_history_key(&self) -> u128 {
        compute_object_key(("deleted terms history", self.segment_key))
    }
}

fn count_deleted_rows(fragment: &Fragment) -> u64 {
    u64::from(fragment.row_count) - fragment.count_live_rows()
}

/// The latest [`DeletedTerms`] of one segment, the newest first.
#[derive(Default)]
struct History(Mutex<VecDeque<Weak<DeletedTerms>>>);

pub(crate) struct DeletedTerms {
    fragments: Arc<SegmentFragments>,
    /// The deleted offsets of each of `fragments`. Cleanup may remove their files.
    offsets: Vec<Arc<RoaringBitmap>>,
    /// The counts of disjoint rows, the oldest and largest first. Successive versions share them.
    pub layers: Vec<Arc<TermCounts>>,
}

/// The deleted offsets of each fragment of a version, and the rows that an earlier version still had.
type Difference = (Vec<Arc<RoaringBitmap>>, BTreeMap<u32, FragmentRows>);

impl DeletedTerms {
    /// Returns the cached counts of `fragments`, or computes and caches them if `counter` can.
    pub fn find_or_compute(
        fragments: &Arc<SegmentFragments>,
        counter: &TermCounter<'_>,
        context: CacheContext<'_>,
    ) -> Result<Option<Arc<Self>>> {
        let cache = context.as_dyn();
        if let Some(terms) = cache.find_typed_object(fragments.key) {
            return Ok(Some(terms));
        }
        let history = cache
            .find_typed_object(fragments.get_history_key())
            .unwrap_or_default();
        let terms = Self::compute(fragments, &history, counter, context)?;
        if terms.is_some() {
            for (key, object, size_bytes) in Self::list_objects(fragments, history, terms.as_ref())
            {
                cache.insert_object(key, object, size_bytes);
            }
        }
        Ok(terms)
    }

    fn compute(
        fragments: &Arc<SegmentFragments>,
        history: &Arc<History>,
        counter: &TermCounter<'_>,
        context: CacheContext<'_>,
    ) -> Result<Option<Arc<Self>>> {
        let mut bases = Vec::from_iter(history.0.lock().iter().filter_map(Weak::upgrade));
        bases.retain(|base| {
            base.fragments.deleted_row_count <= fragments.deleted_row_count
                || base.fragments.states.len() > fragments.states.len()
        });
        for base in bases.iter().map(|base| Some(&**base)).chain([None]) {
            let base_row_count = base.map_or(0, |base| base.fragments.deleted_row_count);
            if !counter.may_count_rows(fragments.deleted_row_count.saturating_sub(base_row_count)) {
                continue;
            }
            let Some((offsets, mut rows)) = Self::compute_difference(fragments, base, context)?
            else {
                continue;
            };
            if base.is_none() {
                let Some(mut ordinals) = counter.list_ordinals() else {
                    break;
                };
                ordinals.retain(|&ordinal| fragments.find_index(ordinal).is_none());
                rows.extend(
                    ordinals
                        .into_iter()
                        .map(|ordinal| (ordinal, FragmentRows::default())),
                );
            }
            let Some(counts) = counter.count_terms(&rows)? else {
                break;
            };
            let terms = Arc::new(Self {
                fragments: fragments.clone(),
                offsets,
                layers: add_layer(base.map_or(&[], |base| &base.layers), counts)?,
            });
            let mut history = history.0.lock();
            history.push_front(Arc::downgrade(&terms));
            history.retain(|terms| terms.strong_count() > 0);
            history.truncate(MAX_HISTORY_LENGTH);
            return Ok(Some(terms));
        }
        Ok(None)
    }

    /// Returns `None` if `fragments` has a live row that `base` lacks, as after a restore.
    fn compute_difference(
        fragments: &SegmentFragments,
        base: Option<&Self>,
        context: CacheContext<'_>,
    ) -> Result<Option<Difference>> {
        let (mut offsets, mut changed, no_offsets) = (Vec::new(), Vec::new(), Arc::default());
        for (index, state) in fragments.states.iter().enumerate() {
            let (mut base_key, mut base_offsets) = (None, &no_offsets);
            if let Some(base) = base {
                let Some(index) = base.fragments.find_index(state.ordinal) else {
                    return Ok(None);
                };
                (base_key, base_offsets) = (
                    base.fragments.states[index].deletion_key,
                    &base.offsets[index],
                );
            }
            offsets.push(base_offsets.clone());
            match &state.fragment.deletions {
                _ if state.deletion_key == base_key => {}
                Some(deletions) => changed.push((index, deletions)),
                None => return Ok(None),
            }
        }
        let (indexes, deletions): (Vec<_>, Vec<_>) = changed.into_iter().unzip();
        let mut rows = BTreeMap::new();
        for (index, current) in indexes
            .into_iter()
            .zip(context.load_deletions(&deletions, &context)?)
        {
            let (added, state) = (&*current - &*offsets[index], &fragments.states[index]);
            if added.len() + offsets[index].len() != current.len() {
                return Ok(None);
            }
            rows.insert(
                state.ordinal,
                FragmentRows {
                    fragment: Some(state.fragment.clone()),
                    offsets: Some(added),
                },
            );
            offsets[index] = current;
        }
        for (state, deleted) in base
            .iter()
            .flat_map(|it| it.fragments.states.iter().zip(&it.offsets))
        {
            if fragments.find_index(state.ordinal).is_none() {
                let mut offsets = RoaringBitmap::new();
                offsets.insert_range(0..state.fragment.row_count);
                offsets -= &**deleted;
                rows.insert(
                    state.ordinal,
                    FragmentRows {
                        fragment: None,
                        offsets: Some(offsets),
                    },
                );
            }
        }
        Ok(Some((offsets, rows)))
    }

    /// Returns the key, the content and the size of each cache entry. A shared layer is charged once.
    fn list_objects(
        fragments: &SegmentFragments,
        history: Arc<History>,
        terms: Option<&Arc<Self>>,
    ) -> Vec<(u128, SharedObject, u64)> {
        let history_bytes = size_of::<[Weak<Self>; MAX_HISTORY_LENGTH]>() as u64;
        let mut objects: Vec<(_, SharedObject, _)> =
            vec![(fragments.get_history_key(), history, history_bytes)];
        let Some(terms) = terms else { return objects };
        for layer in &terms.layers {
            // The entry keeps the layer alive, so no other layer gets its address.
            let key = compute_object_key(("term counts", Arc::as_ptr(layer)));
            objects.push((key, layer.clone(), layer.count_bytes()));
        }
        let size_bytes = size_of_val(&fragments.states[..]) + size_of_val(&terms.offsets[..]);
        objects.push((fragments.key, terms.clone(), size_bytes as u64));
        objects
    }
}

/// Returns `layers` and `counts`, merged so that their number is logarithmic in their size.
fn add_layer(
    mut layers: &[Arc<TermCounts>],
    mut counts: TermCounts,
) -> Result<Vec<Arc<TermCounts>>> {
    if counts.is_empty() {
        return Ok(layers.to_vec());
    }
    while let [older @ .., newest] = layers
        && newest.count_bytes() < LAYER_GROWTH * counts.count_bytes()
    {
        memory::try_grow(newest.count_bytes())?;
        let newer = std::mem::replace(&mut counts, TermCounts::clone(newest));
        counts.add_counts(&newer)?;
        layers = older;
    }
    Ok([layers, &[Arc::new(counts)]].concat())
}

/// What a node needs to load the [`DeletedTerms`] of one segment.
pub(crate) struct DeletedTermSource {
    pub spec: Arc<IndexSpec>,
    pub schema: Arc<Schema>,
    pub segment: Arc<Segment>,
    pub fragments: Arc<SegmentFragments>,
}

impl DeletedTermSource {
    pub fn estimate_bytes(&self) -> u64 {
        let columns = self
            .spec
            .kind
            .columns()
            .iter()
            .flat_map(|it| self.schema.find_column(it));
        let columns = Vec::from_iter(columns.map(|(index, _)| index));
        let count_deleted_bytes = |fragment: &Arc<Fragment>| {
            let sizes = columns
                .iter()
                .filter_map(|&index| fragment.column_bytes.get(index));
            sizes.sum::<u64>() / u64::from(fragment.row_count) * count_deleted_rows(fragment)
        };
        let text_bytes = self
            .fragments
            .iterate_fragments()
            .map(count_deleted_bytes)
            .sum();
        TermCounts::estimate_bytes(text_bytes) + size_of_val(&self.fragments.states[..]) as u64
    }

    pub fn pin_terms(&self, cache: &Cache, cancellation: &Cancellation) -> Result<Vec<Pin>> {
        let (state, fragments) = (JobState::new(cache, cancellation), &self.fragments);
        let [cached_rows, stored_rows] =
            [StoreAccess::Forbidden, StoreAccess::Uncached].map(|access| CachedRows {
                context: state.create_context(access),
                schema: &self.schema,
            });
        let context = stored_rows.context;
        let history = context
            .as_dyn()
            .find_typed_object(fragments.get_history_key());
        // The first load waits for those of the parts. Later ones must not read parts that did not fit.
        let files = self.segment.files.iter().filter(|file| {
            history.is_none()
                && matches!(TextIndex.get_file_access(file), FileAccess::Resident { .. })
        });
        for file in files {
            context.get_object(get_file_key(file), &mut |files| {
                TextIndex.open_file(file, files)
            })?;
        }
        let counter = TermCounter {
            kind: &self.spec.kind,
            segment: &self.segment,
            context: &context,
            cached_rows: &cached_rows,
            stored_rows: Some(&stored_rows),
            max_cost: u64::MAX,
        };
        let history = history.unwrap_or_default();
        let terms = match context.as_dyn().find_typed_object(fragments.key) {
            Some(terms) => Some(terms),
            None => DeletedTerms::compute(fragments, &history, &counter, context)?,
        };
        let pin_object = |(key, object, size_bytes): (u128, SharedObject, u64)| {
            cache.pin_object(key, cancellation, &mut |_| Ok((object.clone(), size_bytes)))
        };
        let objects = DeletedTerms::list_objects(fragments, history, terms.as_ref());
        objects.into_iter().map(pin_object).collect()
    }
}

/// Whether the statistics of an index omit its deleted rows. Before `tokenizer_version` 3, parts have no
/// exact lengths.
pub(crate) fn omits_deleted_rows(kind: &IndexKind) -> bool {
    matches!(
        kind,
        IndexKind::Text {
            tokenizer_version: 3..,
            ..
        }
    )
}
