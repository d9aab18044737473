//! Builds and searches an index as workers, writers and query nodes do.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_schema::{DataType, Field};
use stagedex_core::{
    DerivedFile, Fragment, IndexKind, IndexSpec, MemoryFiles, Metric, PlanRequest, Result,
    RowAddress, RowSpace, Segment,
};
use stagedex_index::{
    IndexType, LayeredFiles, MemoryContext, MemoryTable, Prefilter, RowBatch, RowFilter,
    build_segments_locally,
};
use stagedex_vector::{
    RepeatOptions, SearchScope, SearchedSegment, SegmentMetadata, SegmentRows, VectorIndex,
    VectorQuery, compute_route, search_segments,
};

use crate::case::Case;
use crate::dataset::Dataset;
use crate::sampler::{Matrix, get_row};
use crate::selection::Selection;

const MAX_FRAGMENT_ROW_COUNT: usize = 1 << 15;
const VECTOR_COLUMN_ID: u32 = 1;

/// The hits of one query, and the work of all its shards and repeats.
#[derive(Default)]
pub struct SearchOutcome {
    pub row_indexes: Vec<usize>,
    pub read_bytes: u64,
    pub scanned_row_count: u64,
    pub refine_read_count: u64,
    pub exact_read_count: u64,
}

pub struct Index<'a> {
    metric: Metric,
    /// A row's key is its index in the data set.
    table: MemoryTable,
    fragments: Vec<Arc<Fragment>>,
    /// The row indexes of each fragment.
    fragment_rows: Vec<Range<usize>>,
    shards: Vec<Vec<Segment>>,
    files: &'a MemoryFiles,
    context: MemoryContext<'a>,
}

fn create_batch(rows: &Matrix, indexes: Range<usize>) -> RecordBatch {
    let values = Vec::from_iter(indexes.clone().map(|index| get_row(rows, index))).concat();
    let item = Arc::new(Field::new_list_field(DataType::Float32, false));
    let vectors = FixedSizeListArray::new(
        item,
        rows.ncols() as i32,
        Arc::new(Float32Array::from(values)),
        None,
    );
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(indexes.map(|it| it as i64)));
    RecordBatch::try_from_iter([("id", keys), ("embedding", Arc::new(vectors))])
        .expect("the columns have equal lengths")
}

impl<'a> Index<'a> {
    /// Builds the shards, indexes each append with their model, and loads all segments.
    pub fn build(case: &Case, dataset: &Dataset, files: &'a MemoryFiles) -> Result<Self> {
        let built_row_count = dataset.count_built_rows();
        let built_fragment_count = built_row_count
            .div_ceil(MAX_FRAGMENT_ROW_COUNT)
            .next_multiple_of(case.shard_count);
        let get_start = |fragment| fragment * built_row_count / built_fragment_count;
        let mut fragment_rows =
            Vec::from_iter((0..built_fragment_count).map(|it| get_start(it)..get_start(it + 1)));
        for row_count in &dataset.appended_row_counts {
            let start = fragment_rows[fragment_rows.len() - 1].end;
            fragment_rows.push(start..start + row_count);
        }
        let batches = fragment_rows
            .iter()
            .map(|it| create_batch(&dataset.rows, it.clone()));
        let table = MemoryTable::new("id", batches.collect());
        let mut index = Self {
            metric: case.metric,
            fragments: table.create_row_space().fragments().to_vec(),
            table,
            fragment_rows,
            shards: vec![Vec::new(); case.shard_count],
            files,
            context: MemoryContext::new(files),
        };
        let mut segments =
            index.build_segments("build", 0..built_fragment_count, case.shard_count, None)?;
        for id in built_fragment_count..index.fragments.len() {
            let count_bytes =
                |segment: &&Segment| segment.files.iter().map(|it| it.size_bytes).sum::<u64>();
            let base_segment = segments.iter().max_by_key(count_bytes);
            segments.extend(index.build_segments(
                &format!("append-{id}"),
                id..id + 1,
                1,
                base_segment,
            )?);
        }
        if case.has_rebuild {
            segments = index.build_segments(
                "rebuild",
                0..index.fragments.len(),
                case.shard_count,
                None,
            )?;
        }
        for (position, segment) in segments.into_iter().enumerate() {
            index.load_segment(&segment)?;
            index.shards[position % case.shard_count].push(segment);
        }
        Ok(index)
    }

    fn build_segments(
        &mut self,
        path_prefix: &str,
        fragment_ids: Range<usize>,
        shard_count: usize,
        base_segment: Option<&Segment>,
    ) -> Result<Vec<Segment>> {
        let fragments = &self.fragments[fragment_ids];
        let get_start = |shard: usize| -> u64 {
            let preceding = &fragments[..shard * fragments.len() / shard_count];
            preceding.iter().map(|it| u64::from(it.row_count)).sum()
        };
        let kind = IndexKind::Vector {
            column: "embedding".into(),
            metric: self.metric,
            partition_count: None,
            quantizer: None,
            target_recall: None,
        };
        let request = PlanRequest {
            spec: &IndexSpec {
                name: "vectors".into(),
                kind,
            },
            schema: &self.table.schema,
            rows: &RowSpace::new(fragments.to_vec()),
            shard_row_ranges: &Vec::from_iter(
                (0..shard_count).map(|it| get_start(it)..get_start(it + 1)),
            ),
            base_segment,
            replaced_segment: None,
            query_sample: None,
            task_row_count: None,
            parallelism: if base_segment.is_some() { 1 } else { 4 },
            task_memory_bytes: 1 << 30,
            min_read_bytes: 1,
        };
        let files = LayeredFiles {
            memory: self.files,
            fallback: self.files,
        };
        let build =
            build_segments_locally(&VectorIndex, &request, &self.table, &files, path_prefix)?;
        for (id, file) in build.derived_files {
            Arc::make_mut(&mut self.fragments[id as usize])
                .derived_files
                .push(file);
        }
        Ok(build.segments)
    }

    fn load_segment(&self, segment: &Segment) -> Result<()> {
        self.context.load_segment(&VectorIndex, segment)?;
        Ok(())
    }

    fn get_row_index(&self, address: RowAddress) -> usize {
        self.fragment_rows[address.fragment_id() as usize].start + address.offset() as usize
    }

    fn list_addresses(&self, segment: &Segment) -> Vec<RowAddress> {
        let list_rows =
            |id| (0..self.fragments[id as usize].row_count).map(move |it| RowAddress::new(id, it));
        segment.fragment_ids.iter().flat_map(list_rows).collect()
    }
}

/// Searches the selected rows of an index.
pub struct Searcher<'a> {
    index: &'a Index<'a>,
    is_filtered: bool,
    /// The segments of each shard, after its fraction of the table's live rows.
    shards: Vec<(f64, Vec<SelectedRows<'a>>)>,
}

impl<'a> Searcher<'a> {
    pub fn new(index: &'a Index<'a>, selection: &'a Selection) -> Result<Self> {
        let is_selected =
            |address: &RowAddress| selection.is_selected[index.get_row_index(*address)];
        let create_prefilter = |segment, file_index| {
            let mut bits = Vec::new();
            VectorIndex.visit_addresses(segment, file_index, &index.context, &mut |it| {
                bits.extend(it.iter().map(is_selected))
            })?;
            Ok(selection.is_filter.then(|| PositionBits::new(&bits)))
        };
        let live_row_count = selection
            .is_selected
            .iter()
            .filter(|&&it| it || selection.is_filter)
            .count();
        let mut shards = Vec::new();
        for segments in &index.shards {
            let shard_rows =
                Vec::from_iter(segments.iter().flat_map(|it| index.list_addresses(it)));
            let selected_count = shard_rows.iter().copied().filter(is_selected).count();
            let selectivity = selected_count as f64 / shard_rows.len() as f64;
            let select_rows = |segment| {
                let addresses = index.list_addresses(segment);
                Ok(SelectedRows {
                    index,
                    selection,
                    segment,
                    metadata: SegmentMetadata::decode(segment)?,
                    selectivity,
                    candidate_count: (selectivity * addresses.len() as f64).ceil() as u64,
                    addresses: addresses.into_iter().filter(is_selected).collect(),
                    prefilters: (0..segment.files.len())
                        .map(|it| create_prefilter(segment, it))
                        .collect::<Result<_>>()?,
                })
            };
            let live_count = if selection.is_filter {
                shard_rows.len()
            } else {
                selected_count
            };
            let segments = segments.iter().map(select_rows).collect::<Result<_>>()?;
            shards.push((live_count as f64 / live_row_count as f64, segments));
        }
        Ok(Self {
            index,
            is_filtered: selection.is_filter,
            shards,
        })
    }

    /// Routes the query once, searches each shard alone, and repeats that until the merge is decided.
    pub fn search(&self, vector: &[f32], limit: usize) -> Result<SearchOutcome> {
        let query = VectorQuery {
            vector: vector.to_vec(),
            limit,
            nprobes: None,
        };
        let (context, first) = (&self.index.context, &self.shards[0].1[0]);
        let compute_route = || {
            compute_route(
                &query,
                first.segment,
                &first.metadata,
                self.is_filtered,
                context,
            )
        };
        let route = (self.shards.len() > 1).then(compute_route).flatten();
        let (mut outcome, mut hits) = (SearchOutcome::default(), Vec::new());
        let mut next_options = Some(RepeatOptions::default());
        while let Some(options) = next_options {
            hits.clear();
            let mut estimates = Vec::new();
            for (shard_index, (row_fraction, segments)) in (0..).zip(&self.shards) {
                let segments = segments.iter().map(|rows| SearchedSegment {
                    segment: rows.segment,
                    metadata: rows.metadata,
                    rows,
                });
                let is_concentrated = options.concentrated_shards.contains(&shard_index);
                let scope = SearchScope {
                    segments: &Vec::from_iter(segments),
                    column_id: VECTOR_COLUMN_ID,
                    row_fraction: if is_concentrated { 1.0 } else { *row_fraction },
                    route: route.as_ref(),
                    exact_ranking_bound: options.exact_ranking_bound,
                };
                let result = search_segments(&query, &scope, context)?;
                hits.extend(result.hits.into_iter().map(|(_, hit)| hit));
                estimates.push((shard_index, result.estimates));
                outcome.read_bytes += result.statistics.scanned_bytes;
                outcome.scanned_row_count += result.statistics.scanned_row_count;
                outcome.refine_read_count += result.statistics.refined_row_count;
                outcome.exact_read_count += result.statistics.exact_row_count;
            }
            next_options = options.find_next(&estimates, limit);
        }
        hits.sort_by(|a, b| a.value.total_cmp(&b.value).then(a.key.cmp(&b.key)));
        outcome.row_indexes = hits
            .iter()
            .take(limit)
            .map(|hit| self.index.get_row_index(hit.address))
            .collect();
        Ok(outcome)
    }
}

/// The selected rows of one segment. As on a query node, the estimates are those of its shard.
struct SelectedRows<'a> {
    index: &'a Index<'a>,
    selection: &'a Selection,
    segment: &'a Segment,
    metadata: SegmentMetadata,
    selectivity: f64,
    candidate_count: u64,
    addresses: Vec<RowAddress>,
    /// By file.
    prefilters: Vec<Option<PositionBits>>,
}

impl RowFilter for SelectedRows<'_> {
    fn contains(&self, address: RowAddress) -> bool {
        self.selection.is_selected[self.index.get_row_index(address)]
    }

    fn selectivity(&self) -> f64 {
        self.selectivity
    }

    fn count_candidates(&self) -> Option<u64> {
        self.selection.is_filter.then_some(self.candidate_count)
    }

    fn list_rows(&self) -> Result<Vec<RowAddress>> {
        Ok(self.addresses.clone())
    }

    fn open_prefilter(&self, file_index: usize) -> Option<Box<dyn Prefilter + '_>> {
        Some(Box::new(self.prefilters[file_index].as_ref()?))
    }
}

impl SegmentRows for SelectedRows<'_> {
    fn get_derived_files(&self, fragment_ordinal: u32) -> &[DerivedFile] {
        &self.index.fragments[fragment_ordinal as usize].derived_files
    }

    fn read_vectors(
        &self,
        addresses: &[RowAddress],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        addresses.iter().try_for_each(|&address| {
            let batch = &self.index.table.batches[address.fragment_id() as usize];
            let columns = [1, 0].map(|it| batch.column(it).slice(address.offset() as usize, 1));
            visit(RowBatch {
                addresses: vec![address],
                columns: columns.into(),
            })
        })
    }
}

/// One bit for each position of a file, and a word of padding.
struct PositionBits(Vec<u64>);

impl PositionBits {
    fn new(bits: &[bool]) -> Self {
        let pack_word = |bits: &[bool]| {
            bits.iter()
                .rfold(0, |word, &bit| word << 1 | u64::from(bit))
        };
        Self(bits.chunks(64).map(pack_word).chain([0]).collect())
    }
}

impl Prefilter for &PositionBits {
    fn select_positions(&self, positions: Range<usize>, words: &mut [u64]) {
        for (word, start) in words.iter_mut().zip(positions.clone().step_by(64)) {
            let pair = u128::from(self.0[start / 64]) | u128::from(self.0[start / 64 + 1]) << 64;
            let mask = u64::MAX >> (start + 64).saturating_sub(positions.end);
            *word = (pair >> (start % 64)) as u64 & mask;
        }
    }
}
