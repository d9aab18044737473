//! Follows rows through compactions.
//!
//! A compaction keeps the order of its sources, and its commit deletes exactly the rows that they have
//! lost meanwhile. So the n-th live row of the sources in the previous version is the n-th live row of
//! the new fragments. Only that order is stored, in [`WriteDetails::compacted_ids`].

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{DeletionFile, Error, Fragment, FragmentId, Result};
use stagedex_storage::Store;

use crate::format::map_concurrently;
use crate::{Manifest, WriteDetails};

/// Ascending, disjoint ranges of offsets for each fragment. They may include deleted rows.
pub type RowRanges = BTreeMap<FragmentId, Vec<Range<u32>>>;

/// Where one compaction put the rows of some of its sources.
#[derive(Debug, Serialize, Deserialize)]
pub struct RowMove {
    sources: Vec<MovedFragment>,
    targets: Vec<MovedFragment>,
}

#[derive(Debug, Serialize, Deserialize)]
struct MovedFragment {
    id: FragmentId,
    /// The indexes of its live rows among all rows that the compaction moved.
    positions: Range<u64>,
    /// An encoded bitmap.
    live_offsets: Bytes,
}

impl MovedFragment {
    async fn read(store: &Store, fragment: &Fragment, positions: Range<u64>) -> Result<Self> {
        let mut offsets = RoaringBitmap::new();
        offsets.insert_range(0..fragment.row_count);
        offsets -= store.read_deleted_offsets(fragment).await?;
        offsets.optimize();
        Ok(Self {
            id: fragment.id,
            positions,
            live_offsets: DeletionFile::encode_offsets(&offsets),
        })
    }

    fn decode_live_offsets(&self) -> Result<RoaringBitmap> {
        RoaringBitmap::deserialize_from(&*self.live_offsets).map_err(Error::internal)
    }
}

/// Pairs each of `fragments` with the indexes of its live rows among those of all.
fn assign_positions<'a>(
    fragments: impl Iterator<Item = &'a Fragment>,
) -> Vec<(&'a Fragment, Range<u64>)> {
    let mut end = 0;
    let assign = |fragment: &'a Fragment| {
        let start = end;
        end += fragment.count_live_rows();
        (fragment, start..end)
    };
    fragments.map(assign).collect()
}

/// Returns the part of the ascending, disjoint `items` whose ranges overlap `range`.
fn find_overlapping<'a, T>(
    items: &'a [T],
    get_range: impl Fn(&T) -> &Range<u64>,
    range: &Range<u64>,
) -> &'a [T] {
    let items = &items[items.partition_point(|it| get_range(it).end <= range.start)..];
    &items[..items.partition_point(|it| get_range(it).start < range.end)]
}

impl RowMove {
    /// Reads the compaction of the version `manifest`, which has `details` and follows `previous`, for
    /// the sources with ids from `first_id` on. Returns `None` if it has such a source, and was
    /// committed by a release that did not record their order.
    pub async fn read(
        store: &Store,
        previous: &Manifest,
        manifest: &Manifest,
        details: &WriteDetails,
        first_id: FragmentId,
    ) -> Result<Option<Self>> {
        let changes = manifest.fragments.list_changes(&previous.fragments);
        let removed = changes.iter().filter(|it| it.new.is_none());
        if details.compacted_ids.is_empty()
            && removed.flat_map(|it| it.old).any(|it| it.id >= first_id)
        {
            return Ok(None);
        }
        // A source that has lost all rows meanwhile is absent.
        let sources = details.compacted_ids.iter();
        let sources = sources.filter_map(|&id| previous.find_fragment(id));
        let mut sources = assign_positions(sources.map(|it| &**it));
        sources.retain(|(fragment, _)| fragment.id >= first_id);
        let targets =
            (manifest.fragments).iterate_range(previous.next_fragment_id..FragmentId::MAX);
        let mut targets = assign_positions(targets.map(|it| &**it));
        targets.retain(|(_, positions)| {
            !positions.is_empty() && !find_overlapping(&sources, |it| &it.1, positions).is_empty()
        });
        let source_count = sources.len();
        let reads = (sources.into_iter().chain(targets))
            .map(|(fragment, positions)| MovedFragment::read(store, fragment, positions));
        let mut sources = map_concurrently(reads).await?;
        let targets = sources.split_off(source_count);
        Ok(Some(Self { sources, targets }))
    }

    /// Replaces the ranges of the sources in `rows` by those of their rows in the new fragments.
    pub fn translate_rows(&self, rows: &mut RowRanges) -> Result<()> {
        let mut moved: Vec<Range<u64>> = Vec::new();
        for source in &self.sources {
            let Some(ranges) = rows.remove(&source.id) else {
                continue;
            };
            let live = source.decode_live_offsets()?;
            let get_position = |offset| source.positions.start + live.range_cardinality(..offset);
            for range in ranges {
                let positions = get_position(range.start)..get_position(range.end);
                match moved.last_mut() {
                    Some(last) if last.end == positions.start => last.end = positions.end,
                    _ if positions.is_empty() => {}
                    _ => moved.push(positions),
                }
            }
        }
        for target in &self.targets {
            let (live, bounds) = (target.decode_live_offsets()?, &target.positions);
            let find_offset = |position: u64| live.select((position - bounds.start) as u32);
            for positions in find_overlapping(&moved, |it| it, bounds) {
                let first = find_offset(positions.start.max(bounds.start));
                let last = find_offset(positions.end.min(bounds.end) - 1);
                let (first, last) = first.zip(last).ok_or_else(|| {
                    let id = target.id;
                    Error::internal(format!("fragment {id} has fewer live rows than it records"))
                })?;
                rows.entry(target.id).or_default().push(first..last + 1);
            }
        }
        Ok(())
    }
}
