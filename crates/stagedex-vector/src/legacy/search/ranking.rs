//! Passes the rows of lists to the ranking.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

use stagedex_core::{Key, Metric, Result};
use stagedex_index::{SearchContext, StoredKeyColumn};

use super::open_segment::{OpenFile, OpenSegment};
use super::pool::Neighbor;
use super::prepared_query::PreparedQuery;
use super::refine::RefinedRows;
use super::scanner::Scanner;
use crate::legacy::directory::{List, MODEL_FILE_INDEX};
use crate::search::keys::{KeySource, read_keys};
use crate::search::query_vector::MAX_PRECISE_DISTANCE;
use crate::search::ranking::{Ranking, RowLocation};
use crate::transform::MAX_NORM;

pub struct ListRanking<'a, 'b> {
    ranking: &'a mut Ranking<'b>,
    /// Whether the distance of a hit was out of range, or more rows may be hits than a pool holds.
    pub needs_exact_search: bool,
    /// The file and the first row of each list that was probed, by the index of its segment. A segment
    /// whose selected rows were all scored has no entry.
    probed_lists: BTreeMap<usize, Vec<(u32, u32)>>,
    /// The partition of each row that was added with an estimate.
    partitions: BTreeMap<RowLocation, u32>,
}

impl<'b> Deref for ListRanking<'_, 'b> {
    type Target = Ranking<'b>;

    fn deref(&self) -> &Self::Target {
        self.ranking
    }
}

impl DerefMut for ListRanking<'_, '_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.ranking
    }
}

impl<'a, 'r> ListRanking<'a, 'r> {
    pub fn new(ranking: &'a mut Ranking<'r>) -> Self {
        Self {
            ranking,
            needs_exact_search: false,
            probed_lists: BTreeMap::new(),
            partitions: BTreeMap::new(),
        }
    }

    pub fn add_neighbors(
        &mut self,
        query: &PreparedQuery<'_>,
        scanner: &Scanner<'_>,
        rows: RefinedRows,
    ) -> Result<()> {
        let (mut neighbors, bound) = (rows.neighbors, rows.bound);
        self.statistics += scanner.statistics;
        self.needs_exact_search |= bound.is_finite() && bound > MAX_PRECISE_DISTANCE
            || query.has_underflow(bound)
            || scanner.pool.has_overflowed();
        if self.needs_exact_search {
            return Ok(());
        }
        self.bound = self.bound.min(query.convert_to_value(bound));
        self.rank_exactly(rows.missing_rows)?;
        for &index in &scanner.truncated_lists {
            let is_in_list = |neighbor: &&Neighbor| neighbor.candidate.list == index;
            let Some(first) = neighbors.iter().find(is_in_list) else {
                continue;
            };
            let (file, list) = (scanner.get_file(index), &scanner.lists[index as usize].list);
            let addresses = neighbors
                .iter()
                .filter(is_in_list)
                .map(|it| it.address)
                .collect();
            if !self.check_copies(
                query,
                file.segment_index,
                addresses,
                first.distance,
                list.row_count,
            )? {
                neighbors.retain(|neighbor| !is_in_list(&neighbor));
                self.add_exact_list(file, list)?;
            }
        }
        let get_list = |neighbor: &Neighbor| &scanner.lists[neighbor.candidate.list as usize];
        let locate_row = |it: &Neighbor| (get_list(it).file.segment_index, it.address);
        self.ranking.add_estimated_rows(
            query,
            neighbors,
            |it| (locate_row(it), it.distance),
            |neighbors| {
                self.partitions.extend(
                    neighbors
                        .iter()
                        .map(|it| (locate_row(it), get_list(it).list.partition)),
                );
                let rows = neighbors
                    .iter()
                    .map(|it| (get_list(it).file, it.candidate.row as usize));
                read_file_keys(rows, scanner.context)
            },
        )
    }

    /// Adds the result of an exact search of `segments`.
    pub fn search_exactly(&mut self, segments: &[OpenSegment<'_>]) -> Result<()> {
        for segment in segments {
            self.remove_segment(segment.index);
            for file_number in 0..segment.file_count() {
                let file = segment.get_file(file_number)?;
                let addresses =
                    file.select_addresses(0..file.layout.row_count, self.context.files())?;
                self.add_exact_rows(segment.index, addresses)?;
            }
        }
        Ok(())
    }

    /// Adds the lists of `segment` for which [`PreparedQuery::is_unbounded`] holds.
    pub fn add_unbounded_lists(
        &mut self,
        query: &PreparedQuery<'_>,
        segment: &OpenSegment<'_>,
    ) -> Result<()> {
        let directory = &segment.directory;
        if query.is_dot
            && query.model.get_centroid_norms().1 + directory.max_radius >= MAX_NORM / 2.0
        {
            for list in directory.lists.iter().filter(|it| query.is_unbounded(it)) {
                self.add_exact_list(segment.get_file(list.file)?, list)?;
            }
        }
        Ok(())
    }

    fn add_exact_list(&mut self, file: &OpenFile<'_>, list: &List) -> Result<()> {
        let addresses = file.select_addresses(list.rows(), self.context.files())?;
        self.add_exact_rows(file.segment_index, addresses)
    }

    /// `scanner` is `None` if all selected rows of `segments` were scored.
    pub fn record_probed_lists(
        &mut self,
        segments: &[OpenSegment<'_>],
        scanner: Option<&Scanner<'_>>,
    ) {
        for segment in segments {
            self.probed_lists.remove(&segment.index);
        }
        // One Euclidean search probes a partition in all of its segments.
        let has_other_searches = segments.len() < self.scope.segments.len()
            || segments.len() > 1 && self.metric == Metric::Dot;
        if let Some(scanner) = scanner.filter(|_| has_other_searches) {
            self.probed_lists
                .extend(segments.iter().map(|it| (it.index, Vec::new())));
            for it in &scanner.lists {
                let lists = self.probed_lists.entry(it.file.segment_index).or_default();
                lists.push((it.list.file, it.list.first_row));
            }
        }
    }

    /// Returns the lists that were not probed, although another segment has a hit in their partition.
    pub fn list_skipped_lists<'b, 'c>(
        &mut self,
        segments: &'b [OpenSegment<'c>],
    ) -> Vec<(&'b OpenSegment<'c>, Vec<&'b List>)> {
        if self.probed_lists.is_empty() || self.needs_exact_search {
            return Vec::new();
        }
        let (scope, hits) = (self.scope, self.list_hits());
        let get_model_file = |index: usize| &scope.segments[index].segment.files[MODEL_FILE_INDEX];
        let mut skipped = Vec::new();
        for segment in segments {
            let Some(probed_lists) = self.probed_lists.get_mut(&segment.index) else {
                continue;
            };
            probed_lists.sort_unstable();
            let hits = hits.iter().filter(|&&(index, _)| {
                index != segment.index && get_model_file(index) == get_model_file(segment.index)
            });
            let partitions: BTreeSet<_> = hits
                .filter_map(|hit| self.partitions.get(hit).copied())
                .collect();
            let lists: Vec<_> = partitions
                .into_iter()
                .flat_map(|partition| segment.directory.find_list_indexes(partition))
                .map(|index| &segment.directory.lists[index as usize])
                .filter(|list| {
                    probed_lists
                        .binary_search(&(list.file, list.first_row))
                        .is_err()
                })
                .collect();
            skipped.extend((!lists.is_empty()).then_some((segment, lists)));
        }
        skipped
    }
}

fn read_file_keys<'a, 'b: 'a>(
    rows: impl Iterator<Item = (&'a OpenFile<'b>, usize)>,
    context: &dyn SearchContext,
) -> Result<Vec<Key>> {
    let get_source = |file: &'a OpenFile<'b>| match &file.loaded {
        Some(loaded) => KeySource::Loaded(&loaded.keys),
        None => KeySource::Stored(StoredKeyColumn {
            file: file.file.clone(),
            offset: file.layout.get_keys_offset(),
            row_count: file.layout.row_count as usize,
        }),
    };
    read_keys(
        &Vec::from_iter(rows.map(|(file, row)| (get_source(file), row))),
        context.files(),
    )
}
