//! Searches segments as a query node does, and measures their recall.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use stagedex_core::{DerivedFile, FileSource, MemoryFiles, Metric, Result, RowAddress, Segment};
use stagedex_index::{
    AllRows, CreateObject, Hit, IndexType, MemoryTable, Prefilter, RowBatch, RowFilter, RowSource,
    SearchContext, SharedObject, get_file_key,
};
use stagedex_vector::{
    ExactSearch, RepeatOptions, Route, RowPositions, SearchScope, SearchStatistics,
    SearchedSegment, SegmentMetadata, SegmentRows, ShardEstimates, VectorIndex, VectorQuery,
    search_segments,
};

use super::{FRAGMENT_ROW_COUNT, TestIndex, create_query, list_row_numbers};

/// Like `MemoryContext`, but it owns its files.
pub struct TestContext {
    files: Arc<MemoryFiles>,
    objects: Mutex<BTreeMap<u128, SharedObject>>,
}

impl TestContext {
    pub fn new(files: Arc<MemoryFiles>) -> Self {
        let objects = Mutex::default();
        Self { files, objects }
    }

    pub fn load_segment(&self, segment: &Segment) -> Result<()> {
        for file in &segment.files {
            self.get_object(get_file_key(file), &mut |files| {
                VectorIndex.open_file(file, files)
            })?;
        }
        if RowPositions::estimate_bytes(segment) == 0 {
            return Ok(());
        }
        let positions = Arc::new(RowPositions::create(segment, self)?);
        self.objects
            .lock()
            .unwrap()
            .insert(RowPositions::get_key(segment), positions);
        Ok(())
    }
}

impl SearchContext for TestContext {
    fn files(&self) -> &dyn FileSource {
        &*self.files
    }

    fn find_object(&self, key: u128) -> Option<SharedObject> {
        self.objects.lock().unwrap().get(&key).cloned()
    }

    fn get_object(&self, key: u128, create: &mut CreateObject<'_>) -> Result<SharedObject> {
        if let Some(object) = self.find_object(key) {
            return Ok(object);
        }
        let (object, _) = create(self.files())?;
        self.objects.lock().unwrap().insert(key, object.clone());
        Ok(object)
    }

    fn check_cancellation(&self) -> Result<()> {
        Ok(())
    }
}

pub struct TestRows<'a> {
    pub index: &'a TestIndex,
    pub filter: &'a dyn RowFilter,
}

impl RowFilter for TestRows<'_> {
    fn contains(&self, address: RowAddress) -> bool {
        self.filter.contains(address)
    }

    fn selectivity(&self) -> f64 {
        self.filter.selectivity()
    }

    fn count_candidates(&self) -> Option<u64> {
        self.filter.count_candidates()
    }

    fn list_rows(&self) -> Result<Vec<RowAddress>> {
        self.filter.list_rows()
    }

    fn open_prefilter(&self, file_index: usize) -> Option<Box<dyn Prefilter + '_>> {
        self.filter.open_prefilter(file_index)
    }
}

impl SegmentRows for TestRows<'_> {
    fn get_derived_files(&self, fragment_ordinal: u32) -> &[DerivedFile] {
        self.index
            .derived_files
            .get(fragment_ordinal as usize)
            .map_or(&[], Vec::as_slice)
    }

    fn read_vectors(
        &self,
        addresses: &[RowAddress],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        let exists = |address: &RowAddress| {
            let batch = self.index.table.batches.get(address.fragment_id() as usize);
            batch.is_some_and(|batch| (address.offset() as usize) < batch.num_rows())
        };
        // A damaged file has arbitrary addresses, which a real filter rejects.
        addresses
            .iter()
            .filter(|address| exists(address))
            .try_for_each(|&address| visit(read_row(&self.index.table, address)))
    }
}

pub fn get_address(row: usize) -> RowAddress {
    RowAddress::new(
        (row / FRAGMENT_ROW_COUNT) as u32,
        (row % FRAGMENT_ROW_COUNT) as u32,
    )
}

fn read_row(table: &MemoryTable, address: RowAddress) -> RowBatch {
    let row = table.batches[address.fragment_id() as usize].slice(address.offset() as usize, 1);
    RowBatch {
        addresses: vec![address],
        columns: vec![row.column(1).clone(), row.column(0).clone()],
    }
}

pub struct TestResult {
    pub hits: Vec<Hit>,
    pub statistics: SearchStatistics,
    estimates: ShardEstimates,
}

impl TestIndex {
    pub fn search(&self, query: &VectorQuery, filter: &dyn RowFilter) -> TestResult {
        self.search_with(&self.context, query, filter)
    }

    /// Searches each shard alone, repeats the concentrated ones, and merges the results.
    pub fn search_with(
        &self,
        context: &dyn SearchContext,
        query: &VectorQuery,
        filter: &dyn RowFilter,
    ) -> TestResult {
        let (mut hits, mut statistics) = (Vec::new(), SearchStatistics::default());

        let search_shard = |segment, is_concentrated| {
            self.search_shard(segment, context, query, filter, None, is_concentrated)
                .unwrap()
        };
        let mut results = Vec::from_iter(self.segments.iter().map(|it| search_shard(it, false)));
        let estimates = Vec::from_iter((0..).zip(results.iter().map(|it| it.estimates.clone())));
        for index in RepeatOptions::default()
            .find_next(&estimates, query.limit)
            .unwrap_or_default()
            .concentrated_shards
        {
            statistics += results[index as usize].statistics;
            results[index as usize] = search_shard(&self.segments[index as usize], true);
        }
        for result in results {
            hits.extend(result.hits);
            statistics += result.statistics;
        }
        hits.sort_by(|a, b| a.value.total_cmp(&b.value).then(a.key.cmp(&b.key)));
        hits.truncate(query.limit);
        TestResult {
            hits,
            statistics,
            estimates: ShardEstimates::default(),
        }
    }

    pub fn try_search(
        &self,
        segment: &Segment,
        context: &dyn SearchContext,
        query: &VectorQuery,
        filter: &dyn RowFilter,
    ) -> Result<TestResult> {
        self.search_with_route(segment, context, query, filter, None)
    }

    pub fn search_with_route(
        &self,
        segment: &Segment,
        context: &dyn SearchContext,
        query: &VectorQuery,
        filter: &dyn RowFilter,
        route: Option<&Route>,
    ) -> Result<TestResult> {
        self.search_shard(segment, context, query, filter, route, false)
    }

    fn search_shard(
        &self,
        segment: &Segment,
        context: &dyn SearchContext,
        query: &VectorQuery,
        filter: &dyn RowFilter,
        route: Option<&Route>,
        is_concentrated: bool,
    ) -> Result<TestResult> {
        let rows = &TestRows {
            index: self,
            filter,
        };
        let scope = SearchScope {
            segments: &[SearchedSegment {
                segment,
                metadata: SegmentMetadata::decode(segment)?,
                rows,
            }],
            column_id: 1,
            exact_ranking_bound: None,
            route,
            row_fraction: if is_concentrated {
                1.0
            } else {
                segment.fragment_ids.len() as f64 / self.table.batches.len() as f64
            },
        };
        let result = search_segments(query, &scope, context)?;
        Ok(TestResult {
            hits: result.hits.into_iter().map(|(_, hit)| hit).collect(),
            statistics: result.statistics,
            estimates: result.estimates,
        })
    }

    pub fn search_exactly(&self, vector: &[f32], limit: usize, filter: &dyn RowFilter) -> Vec<Hit> {
        let mut search = ExactSearch::new(vector, self.metric, limit).unwrap();
        let rows = self.table.create_row_space();
        let slices = rows.resolve_rows(0..rows.row_count());
        self.table
            .scan_rows(&slices, &["embedding", "id"], &mut |batch| {
                search.add_batch(&batch, filter)
            })
            .unwrap();
        search.finish()
    }

    pub fn rank_exactly(
        &self,
        vector: &[f32],
        limit: usize,
        rows: impl Iterator<Item = usize>,
    ) -> Vec<Hit> {
        let mut search = ExactSearch::new(vector, self.metric, limit).unwrap();
        for row in rows {
            search
                .add_batch(&read_row(&self.table, get_address(row)), &AllRows)
                .unwrap();
        }
        search.finish()
    }

    pub fn measure_recall_at(
        &self,
        queries: &[Vec<f32>],
        limit: usize,
        filter: &dyn RowFilter,
    ) -> f64 {
        let count_found = |vector: &Vec<f32>| {
            let expected = self.search_exactly(vector, limit, filter);
            let expected: BTreeSet<_> = list_row_numbers(&expected).collect();
            let query = create_query(vector, limit);
            let actual = self.search(&query, filter).hits;
            let found = list_row_numbers(&actual).filter(|row| expected.contains(row));
            found.count()
        };
        queries.iter().map(count_found).sum::<usize>() as f64 / (limit * queries.len()) as f64
    }

    /// Returns the lower recall@10 of searches of whole files and of ranges.
    pub fn measure_recall(&self, queries: &[Vec<f32>], filter: &dyn RowFilter) -> f64 {
        let expected = queries.iter().map(|v| self.search_exactly(v, 10, filter));
        let queries: Vec<_> = queries.iter().zip(expected).collect();
        let measure = |context| self.measure_search_recall(context, &queries, filter);
        measure(&self.context).min(measure(&TestContext::new(self.files.clone())))
    }

    /// Also checks the number of hits, their keys and their distances.
    fn measure_search_recall(
        &self,
        context: &TestContext,
        queries: &[(&Vec<f32>, Vec<Hit>)],
        filter: &dyn RowFilter,
    ) -> f64 {
        let rounding = if self.metric == Metric::Cosine {
            1e-13
        } else {
            0.0
        };
        let (mut found_count, mut expected_count) = (0, 0);
        for (vector, expected) in queries {
            let actual = self
                .search_with(context, &create_query(vector, 10), filter)
                .hits;
            assert_eq!(actual.len(), expected.len());
            let exact_hits = self.rank_exactly(vector, 10, list_row_numbers(&actual));
            let addresses: BTreeSet<_> = exact_hits.iter().map(|hit| hit.address).collect();
            assert_eq!(addresses.len(), actual.len(), "a hit is repeated or null");
            for exact in &exact_hits {
                let hit = actual
                    .iter()
                    .find(|hit| hit.address == exact.address)
                    .unwrap();
                assert!(filter.contains(hit.address));
                assert_eq!(hit.key, exact.key);
                let magnitude = exact.value.abs() + f64::from(self.metric == Metric::Dot);
                assert!(
                    (hit.value - exact.value).abs() <= 0.04 * magnitude + 1e-7,
                    "{hit:?} != {exact:?}"
                );
                // Unit vectors that are equal but for rounding tie.
                found_count +=
                    usize::from(exact.value <= expected[expected.len() - 1].value + rounding);
            }
            expected_count += expected.len();
        }
        found_count as f64 / expected_count as f64
    }

    #[track_caller]
    pub fn assert_recall(&self, queries: &[Vec<f32>]) {
        let recall = self.measure_recall(queries, &AllRows);
        assert!(
            recall >= 0.95,
            "recall is {recall} under {:?} with {:?}",
            self.metric,
            self.calibration()
        );
    }
}
