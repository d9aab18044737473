//! The selected rows as one segment sees them: by fragment ordinal, and only of its own fragments.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use stagedex_core::{DerivedFile, FragmentIdMap, Result, RowAddress};
use stagedex_index::{Coverage, Prefilter, RowBatch, RowFilter, RowSource};
use stagedex_scalar::{BucketFilter, create_slices};
use stagedex_vector::SegmentRows;

use super::selection::ShardSelection;
use super::task_context::TaskContext;
use crate::deleted_terms::SegmentFragments;
use crate::describe::get_indexed_columns;
use crate::resource::get_buckets_key;
use crate::snapshot::SegmentView;

pub(super) struct SegmentFilter<'a> {
    pub view: &'a SegmentView,
    context: &'a TaskContext<'a>,
    index_position: usize,
    id_map: FragmentIdMap,
    /// The task's shards that list the segment. There are several only after a race of builds.
    shards: Vec<SegmentShard<'a>>,
    bucket_filter: OnceLock<Option<BucketFilter>>,
}

struct SegmentShard<'a> {
    selection: &'a ShardSelection<'a>,
    coverage: &'a Coverage,
    /// The segment's index in `coverage`.
    segment_index: usize,
    view: &'a SegmentView,
}

impl SegmentShard<'_> {
    /// Returns the position of the fragment of `address`, if the segment covers it in this shard.
    #[inline]
    fn find_position(&self, address: RowAddress) -> Option<usize> {
        let position = self
            .selection
            .view
            .fragments
            .find_position(address.fragment_id())?;
        (self.coverage.find_segment_index(position) == Some(self.segment_index)).then_some(position)
    }
}

impl<'a> SegmentFilter<'a> {
    /// Returns one filter for each distinct segment that the index at `index_position` has in `shards`.
    pub fn create_all(
        context: &'a TaskContext<'a>,
        shards: &'a [ShardSelection<'a>],
        index_position: usize,
    ) -> Result<Vec<Self>> {
        for selection in shards {
            selection.matcher.refine_estimate()?;
        }
        Ok(Self::create_unrefined(context, shards, index_position))
    }

    /// Like [`Self::create_all`], for a caller that tests a few rows and needs no precise estimate.
    pub fn create_unrefined(
        context: &'a TaskContext<'a>,
        shards: &'a [ShardSelection<'a>],
        index_position: usize,
    ) -> Vec<Self> {
        let (mut filters, mut filter_indexes) = (Vec::new(), HashMap::default());
        for selection in shards {
            let index = &selection.view.indexes[index_position];
            for (segment_index, view) in index.segments.iter().enumerate() {
                let filter_index = *filter_indexes.entry(view.id).or_insert(filters.len());
                if filter_index == filters.len() {
                    filters.push(Self {
                        view,
                        context,
                        index_position,
                        id_map: view.segment.fragment_id_map,
                        shards: Vec::new(),
                        bucket_filter: OnceLock::new(),
                    });
                }
                filters[filter_index].shards.push(SegmentShard {
                    selection,
                    coverage: &index.coverage,
                    segment_index,
                    view,
                });
            }
        }
        filters
    }

    fn find_segment_address(&self, address: RowAddress) -> Option<RowAddress> {
        Some(RowAddress::new(
            self.id_map.find_ordinal(address.fragment_id())?,
            address.offset(),
        ))
    }

    /// Whether this task has the first shard that lists the segment, which is true for one task of a
    /// step.
    pub fn has_first_shard(&self) -> bool {
        let first_shard = self.context.snapshot.first_shards.get(&self.view.id);
        self.shards
            .iter()
            .any(|shard| Some(&shard.selection.shard_index) == first_shard)
    }

    /// Returns the segment's fragments in this task's shards.
    pub fn get_fragments(&self) -> Arc<SegmentFragments> {
        let get_fragments = |shard: &SegmentShard<'a>| {
            shard
                .selection
                .view
                .get_segment_fragments(self.index_position, shard.segment_index)
        };
        if let [shard] = &self.shards[..] {
            return get_fragments(shard).clone();
        }
        let fragments = self
            .shards
            .iter()
            .flat_map(|it| get_fragments(it).iterate_fragments());
        Arc::new(SegmentFragments::new(
            &self.view.segment,
            self.view.content_key,
            fragments,
        ))
    }

    fn create_bucket_filter(&self) -> Option<BucketFilter> {
        let filter = self.shards.first()?.selection.filter?;
        let find_buckets = |name| {
            let (_, column) = self.context.snapshot.schema().find_column(name).ok()?;
            let key = get_buckets_key(self.view.content_key, column);
            self.context.cache.as_dyn().find_typed_object(key)
        };
        let columns: Vec<_> = filter.columns().into_iter().map(find_buckets).collect();
        BucketFilter::new(filter, &columns)
    }
}

impl RowFilter for SegmentFilter<'_> {
    #[inline]
    fn get_table_address(&self, address: RowAddress) -> RowAddress {
        RowAddress::new(
            self.id_map.get_fragment_id(address.fragment_id()),
            address.offset(),
        )
    }

    fn contains(&self, address: RowAddress) -> bool {
        self.context.tested_row_count.fetch_add(1, Relaxed);
        let address = self.get_table_address(address);
        self.shards.iter().any(|shard| {
            shard
                .find_position(address)
                .is_some_and(|position| shard.selection.test_row(position, address))
        })
    }

    fn test_rows(&self, addresses: &[RowAddress], matches: &mut [bool]) {
        let row_count = addresses.len() as u64;
        self.context.tested_row_count.fetch_add(row_count, Relaxed);
        matches.fill(false);
        for shard in &self.shards {
            let rows = addresses
                .iter()
                .enumerate()
                .filter_map(|(index, &address)| {
                    let address = self.get_table_address(address);
                    Some((index, shard.find_position(address)?, address))
                });
            shard
                .selection
                .test_located_rows(&rows.collect::<Vec<_>>(), matches);
        }
    }

    fn retain_ascending_rows(&self, addresses: &mut Vec<RowAddress>) {
        self.context
            .tested_row_count
            .fetch_add(addresses.len() as u64, Relaxed);
        let mut matches = vec![false; addresses.len()];
        for shard in &self.shards {
            let (mut start, mut located_rows) = (0, Vec::new());
            for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
                let (first, indexes) =
                    (self.get_table_address(group[0]), start..start + group.len());
                start = indexes.end;
                let rows = group
                    .iter()
                    .map(|row| RowAddress::new(first.fragment_id(), row.offset()));
                match shard.find_position(first) {
                    Some(position)
                        if shard.selection.filter.is_none()
                            || shard.selection.matcher.accepts_fragment(position) =>
                    {
                        shard
                            .selection
                            .test_live_rows(position, rows, &mut matches[indexes]);
                    }
                    Some(position) => located_rows
                        .extend(indexes.zip(rows).map(|(index, row)| (index, position, row))),
                    None => {}
                }
            }
            shard
                .selection
                .test_located_rows(&located_rows, &mut matches);
        }
        let mut count = 0;
        for (index, is_match) in matches.into_iter().enumerate() {
            addresses[count] = addresses[index];
            count += usize::from(is_match);
        }
        addresses.truncate(count);
    }

    fn selectivity(&self) -> f64 {
        let fractions = self
            .shards
            .iter()
            .map(|shard| shard.selection.selectivity() * shard.view.live_fraction);
        fractions.sum::<f64>().min(1.0)
    }

    /// The segments of a shard share one listing, so each is charged for a part of it.
    fn count_candidates(&self) -> Option<u64> {
        let count_share = |shard: &SegmentShard<'_>| {
            Some(
                (shard.selection.count_candidates()? as f64 * shard.view.shard_fraction).ceil()
                    as u64,
            )
        };
        self.shards.iter().map(count_share).sum()
    }

    fn list_rows(&self) -> Result<Vec<RowAddress>> {
        let mut addresses = Vec::new();
        for shard in &self.shards {
            let rows = shard.selection.get_listed_rows()?;
            let ids = &shard.view.segment.fragment_ids;
            let rows = &rows[rows.partition_point(|row| Some(row.fragment_id()) < ids.min())..];
            let rows = &rows[..rows.partition_point(|row| Some(row.fragment_id()) <= ids.max())];
            for group in rows.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
                if shard.find_position(group[0]).is_some() {
                    addresses.extend(
                        group
                            .iter()
                            .filter_map(|&row| self.find_segment_address(row)),
                    );
                }
            }
        }
        Ok(addresses)
    }

    fn open_prefilter(&self, file_index: usize) -> Option<Box<dyn Prefilter + '_>> {
        let filter = self
            .bucket_filter
            .get_or_init(|| self.create_bucket_filter());
        Some(filter.as_ref()?.open_prefilter(file_index))
    }
}

impl SegmentRows for SegmentFilter<'_> {
    fn get_derived_files(&self, fragment_ordinal: u32) -> &[DerivedFile] {
        let address = self.get_table_address(RowAddress::new(fragment_ordinal, 0));
        let mut fragments = self.shards.iter().filter_map(|shard| {
            Some(&shard.selection.view.fragments.fragments()[shard.find_position(address)?])
        });
        fragments
            .next()
            .map_or(&[], |fragment| &fragment.derived_files)
    }

    fn read_vectors(
        &self,
        addresses: &[RowAddress],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        let (manifest, mut slices) = (self.context.snapshot.manifest(), Vec::new());
        for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
            let id = self.id_map.get_fragment_id(group[0].fragment_id());
            if let Some(fragment) = manifest.find_fragment(id) {
                slices.extend(create_slices(
                    fragment,
                    group.iter().map(|row| row.offset()),
                ));
            }
        }
        let kind = &manifest.indexes[self.index_position].spec.kind;
        let columns = [&get_indexed_columns(kind)[0], &manifest.schema.key].map(String::as_str);
        self.context
            .point_rows
            .scan_rows(&slices, &columns, &mut |mut batch| {
                for address in &mut batch.addresses {
                    *address = self.find_segment_address(*address).unwrap_or(*address);
                }
                visit(batch)
            })
    }
}
