//! An opened segment, and the state of a search in it.

use std::sync::Arc;

use stagedex_core::{Error, FileRef, FileSource, Result, RowAddress, Segment, split_by_bytes};
use stagedex_index::RowFilter;

use super::range_scan::{StoredList, scan_stored_lists};
use super::scanner::ProbedList;
use super::{
    FileProbes, PreparedQuery, Router, RoutingOptions, RowPreselection, Scanner, SearchResult,
    VectorQuery,
};
use crate::directory::{
    Calibration, DIRECTORY_FILE_INDEX, Directory, FIRST_PARTITION_FILE_INDEX, List,
    MODEL_FILE_INDEX, SegmentMetadata,
};
use crate::model::VectorModel;
use crate::partition_file::{Layout, PartitionFile};
use crate::quantizer::get_code_bytes;
use crate::transform::get_padded_dimension;
use crate::vectors::{check_query_dimension, check_query_values};

/// Bounds the codes, addresses and keys that a scan of ranges holds at once.
const MAX_RANGE_SCAN_BYTES: u64 = 128 << 20;

/// Each of the four ranges of a list is rounded to checksum blocks.
const LIST_OVERHEAD_BYTES: u64 = 256 << 10;

/// Reranking a row costs about as much as scanning the codes of this many.
const RERANK_COST_IN_ROWS: usize = 16;

/// Returns an opened partition file, usually from a cache.
pub type OpenPartitionFile<'a> = &'a dyn Fn(&FileRef) -> Result<Arc<PartitionFile>>;

/// A segment's model and directory: all that routing needs.
pub struct VectorSegment {
    metadata: SegmentMetadata,
    partition_files: Vec<FileRef>,
    /// The number of rows in each of `partition_files`.
    file_row_counts: Vec<u32>,
    /// `None` if the segment has no rows.
    model: Option<Arc<VectorModel>>,
    directory: Directory,
}

/// Reads the directory file of `segment`.
pub fn read_lists(segment: &Segment, files: &dyn FileSource) -> Result<Vec<List>> {
    let Some(file) = segment.files.get(DIRECTORY_FILE_INDEX) else {
        return Ok(Vec::new());
    };
    let partition_count = SegmentMetadata::decode(segment)?.partition_count;
    let is_valid = |list: &List| {
        (list.partition as usize) < partition_count
            && list.row_count > 0
            && list.first_row.checked_add(list.row_count).is_some()
            && (list.file as usize + FIRST_PARTITION_FILE_INDEX) < segment.files.len()
    };
    match bytemuck::try_cast_slice::<_, List>(&files.read_file(file)?) {
        Ok(lists) if lists.iter().all(is_valid) => Ok(lists.to_vec()),
        _ => Err(Error::damaged_file(
            &file.path,
            "it is not this segment's directory",
        )),
    }
}

impl VectorSegment {
    pub fn open(segment: &Segment, files: &dyn FileSource) -> Result<Self> {
        Self::open_with_model(segment, files, &|file| {
            VectorModel::open(file, files).map(Arc::new)
        })
    }

    /// Like [`Self::open`], but takes the model from `open_model`, so that segments can share it.
    pub fn open_with_model(
        segment: &Segment,
        files: &dyn FileSource,
        open_model: &dyn Fn(&FileRef) -> Result<Arc<VectorModel>>,
    ) -> Result<Self> {
        let metadata = SegmentMetadata::decode(segment)?;
        let model_file = segment.files.get(MODEL_FILE_INDEX);
        let model = model_file.map(open_model).transpose()?;
        if let Some((file, model)) = model_file.zip(model.as_deref()) {
            let dimension = model.header.transform.dimension();
            if (dimension, model.metric(), model.partition_count())
                != (
                    metadata.dimension,
                    metadata.metric,
                    metadata.partition_count,
                )
            {
                return Err(Error::damaged_file(
                    &file.path,
                    "it is not this segment's model",
                ));
            }
        }
        let partition_count = model.as_deref().map_or(0, VectorModel::partition_count);
        let partition_files = segment.files.iter().skip(FIRST_PARTITION_FILE_INDEX);
        let (lists, mut file_row_counts) =
            (read_lists(segment, files)?, vec![0; partition_files.len()]);
        for list in &lists {
            let row_count = &mut file_row_counts[list.file as usize];
            *row_count = list.rows().end.max(*row_count);
        }
        Ok(Self {
            metadata,
            partition_files: partition_files.cloned().collect(),
            file_row_counts,
            model,
            directory: Directory::new(lists, partition_count),
        })
    }

    /// The partition files; the segment's other files are needed on every node.
    pub fn partition_files(&self) -> &[FileRef] {
        &self.partition_files
    }

    /// The number of indexed vectors.
    pub fn row_count(&self) -> u64 {
        self.directory.row_count
    }

    pub fn calibration(&self) -> Calibration {
        self.metadata.calibration
    }

    /// The memory that the segment holds beside its model; see [`VectorModel::heap_bytes`].
    pub fn heap_bytes(&self) -> usize {
        self.directory.heap_bytes() + size_of_val(&self.partition_files[..])
    }

    /// Runs all rounds of a search on this thread.
    pub fn search(
        &self,
        query: &VectorQuery,
        filter: &dyn RowFilter,
        open_file: OpenPartitionFile<'_>,
    ) -> Result<SearchResult> {
        let mut search = self.start_search(query, filter.selectivity())?;
        loop {
            let probes = search.plan_round();
            if probes.is_empty() {
                return Ok(search.finish());
            }
            search.add_result(self.scan(query, &probes, filter, open_file)?);
        }
    }

    /// Starts a search whose scans may run on other nodes.
    pub fn start_search(&self, query: &VectorQuery, selectivity: f64) -> Result<Search<'_>> {
        let VectorQuery { limit, nprobes, .. } = *query;
        let routing = self.prepare_query(query)?.map(|(model, query)| {
            let options = RoutingOptions {
                limit,
                selectivity,
                nprobes,
            };
            (Router::new(model, &self.directory, &query, options), query)
        });

        Ok(Search {
            routing,
            limit,
            calibration: self.calibration(),
            max_distance: query.max_distance.unwrap_or(f32::INFINITY),
            result: SearchResult::default(),
        })
    }

    /// Scans any subset of one round's probes.
    pub fn scan(
        &self,
        query: &VectorQuery,
        probes: &[FileProbes],
        filter: &dyn RowFilter,
        open_file: OpenPartitionFile<'_>,
    ) -> Result<SearchResult> {
        let open_file = |probes| Ok((probes, open_file(self.find_probed_file(probes)?.0)?));
        let files: Vec<_> = probes.iter().map(open_file).collect::<Result<_>>()?;
        self.scan_files(query, &files, filter, None, &|| Ok(()))
    }

    /// Like [`Self::scan`], for files that are already open. `preselection` is that of
    /// `filter`. An error of `check_cancellation` ends the scan before the next list.
    pub fn scan_files(
        &self,
        query: &VectorQuery,
        files: &[(&FileProbes, Arc<PartitionFile>)],
        filter: &dyn RowFilter,
        preselection: Option<&dyn RowPreselection>,
        check_cancellation: &dyn Fn() -> Result<()>,
    ) -> Result<SearchResult> {
        let Some((model, prepared)) = self.prepare_query(query)? else {
            return Ok(SearchResult::default());
        };
        let mut lists = Vec::with_capacity(files.iter().map(|file| file.0.probes.len()).sum());
        for (probes, file) in files {
            let (FileRef { path, .. }, layout) = self.find_probed_file(probes)?;
            if file.layout != layout {
                return Err(Error::damaged_file(path, "it is not this segment's file"));
            }
            let file_index = probes.file_index as usize - FIRST_PARTITION_FILE_INDEX;
            if let Some(preselection) = preselection {
                (probes.probes.iter())
                    .for_each(|it| preselection.prefetch_rows(file_index, it.get_rows()));
            }
            for probe in &probes.probes {
                let selected_rows =
                    preselection.and_then(|it| it.select_rows(file_index, probe.get_rows()));
                let count = selected_rows.as_ref().map_or(usize::MAX, Vec::len);
                let is_sparse =
                    !probe.is_uniform && count <= probe.rows.len().div_ceil(RERANK_COST_IN_ROWS);
                let selected_rows = selected_rows.filter(|_| is_sparse);
                lists.extend((count > 0).then_some(ProbedList {
                    file,
                    probe,
                    selected_rows,
                }));
            }
        }
        let max_distance = find_max_distance(files.iter().map(|file| file.0));
        let mut scanner = self.create_scanner(model, &prepared, filter, query.limit, max_distance);
        let scanned_row_count = scanner.scan_lists(&lists, check_cancellation)?;
        let neighbors = scanner.finish().map(|neighbor| {
            let (file, row) = (lists[neighbor.file as usize].file, neighbor.row as usize);
            let address = RowAddress(file.details()[row].address);
            (neighbor, address, file.keys.get_key(row))
        });
        Ok(SearchResult::new(
            model,
            &prepared,
            neighbors,
            scanned_row_count,
        ))
    }

    /// Like [`Self::scan`], but reads only the needed ranges of the files, which `files` caches.
    pub fn scan_ranges(
        &self,
        query: &VectorQuery,
        probes: &[&FileProbes],
        filter: &dyn RowFilter,
        files: &dyn FileSource,
    ) -> Result<SearchResult> {
        let (mut result, limit) = (SearchResult::default(), query.limit);
        let Some((model, prepared)) = self.prepare_query(query)? else {
            return Ok(result);
        };
        let mut lists = Vec::new();
        for probes in probes {
            let (file, layout) = self.find_probed_file(probes)?;
            lists.extend((probes.probes.iter()).map(|probe| StoredList::new(file, layout, probe)));
        }
        let mut max_distance = find_max_distance(probes.iter().copied());
        for lists in split_by_bytes(&lists, MAX_RANGE_SCAN_BYTES, StoredList::count_bytes) {
            let scanner = self.create_scanner(model, &prepared, filter, limit, max_distance);
            result.merge(scan_stored_lists(scanner, lists, files)?, limit);
            max_distance = max_distance.min(result.get_max_distance(limit));
        }
        Ok(result)
    }

    /// Estimates the most content that [`Self::scan_ranges`] of `probes` holds at once.
    pub fn estimate_range_bytes(&self, probes: &[&FileProbes]) -> u64 {
        let lists = probes.iter().flat_map(|file| &file.probes);
        let row_bytes = get_padded_dimension(self.metadata.dimension) as u64 * 2;
        let list_bytes = lists.map(|list| list.rows.len() as u64 * row_bytes + LIST_OVERHEAD_BYTES);
        list_bytes.sum::<u64>().min(2 * MAX_RANGE_SCAN_BYTES)
    }

    fn create_scanner<'a>(
        &self,
        model: &'a VectorModel,
        query: &'a PreparedQuery,
        filter: &'a dyn RowFilter,
        limit: usize,
        max_distance: f32,
    ) -> Scanner<'a> {
        let max_distance = query.convert_to_internal(max_distance);
        let deviations = self.calibration().rerank_deviations;
        Scanner::new(model, query, filter, limit, max_distance, deviations)
    }

    /// Estimates the CPU time of a search, to compare with [`crate::estimate_exact_nanoseconds`].
    pub fn estimate_search_nanoseconds(&self, query: &VectorQuery, selectivity: f64) -> f64 {
        let row_count = self.row_count() as f64;
        let rank = query.limit as f64 / selectivity.clamp(1e-12, 1.0);
        let fraction = match query.nprobes {
            Some(nprobes) => f64::from(nprobes) / self.metadata.partition_count.max(1) as f64,
            // The scanned rows grow with about the square root of the last hit's unfiltered rank.
            None => f64::from(self.calibration().scanned_fraction) * (rank / 10.0).sqrt(),
        };
        let scanned_row_count = (fraction * row_count).max(4.0 * rank).min(row_count);
        let candidate_count = (30.0 * rank).min(scanned_row_count);
        let dimension = get_padded_dimension(self.metadata.dimension);
        let row_nanoseconds = 0.05 * (get_code_bytes(dimension) + 4) as f64;
        let candidate_nanoseconds = 15.0 + selectivity * 0.15 * dimension as f64;
        50_000.0 + scanned_row_count * row_nanoseconds + candidate_count * candidate_nanoseconds
    }

    /// Validates `query`. Returns `None` if no row can be a hit.
    fn prepare_query(&self, query: &VectorQuery) -> Result<Option<(&VectorModel, PreparedQuery)>> {
        if self.metadata.dimension > 0 {
            check_query_dimension(&query.vector, self.metadata.dimension)?;
        }
        check_query_values(&query.vector, self.metadata.metric)?;
        if query.nprobes == Some(0) {
            return Err(Error::invalid_input(
                "nprobes is 0, but it must be at least 1",
            ));
        }
        let model = self.model.as_deref().filter(|_| query.limit > 0);
        Ok(model.map(|model| (model, PreparedQuery::new(model, &query.vector))))
    }

    /// Validates `probes`, which may come from another node.
    fn find_probed_file(&self, probes: &FileProbes) -> Result<(&FileRef, Layout)> {
        let index = (probes.file_index as usize).wrapping_sub(FIRST_PARTITION_FILE_INDEX);
        let row_count = self.file_row_counts.get(index).filter(|&&row_count| {
            probes.probes.iter().all(|probe| {
                (probe.partition as usize) < self.metadata.partition_count
                    && probe.rows.start < probe.rows.end
                    && probe.rows.end <= row_count
            })
        });
        let Some(&row_count) = row_count else {
            return Err(Error::internal(format!(
                "the probes of file_index {} do not fit the segment",
                probes.file_index
            )));
        };
        let layout = Layout {
            row_count,
            padded_dimension: get_padded_dimension(self.metadata.dimension) as u32,
        };
        Ok((&self.partition_files[index], layout))
    }
}

fn find_max_distance<'a>(probes: impl Iterator<Item = &'a FileProbes>) -> f32 {
    let distances = probes.map(|file| file.max_distance);
    distances.fold(f32::INFINITY, f32::min)
}

/// The routing state of one search.
pub struct Search<'a> {
    routing: Option<(Router<'a>, PreparedQuery)>,
    limit: usize,
    calibration: Calibration,
    max_distance: f32,
    result: SearchResult,
}

impl Search<'_> {
    /// Returns the next probes, or none when the search is complete. Pass the results of all of
    /// them to [`Self::add_result`] before the next call.
    pub fn plan_round(&mut self) -> Vec<FileProbes> {
        let Some((router, query)) = &mut self.routing else {
            return Vec::new();
        };
        let max_distance = self.max_distance;
        let lists = router.plan_round(
            query,
            query.convert_to_internal(max_distance),
            &self.calibration,
        );
        let mut lists: Vec<_> = lists.into_iter().enumerate().collect();
        lists.sort_by_key(|(_, list)| list.file);
        let mut files: Vec<_> = lists.chunk_by(|(_, a), (_, b)| a.file == b.file).collect();
        // The nearest file goes first, because its hits tighten the bound most.
        files.sort_by_key(|lists| lists[0].0);
        let create_probes = |lists: &[(usize, &List)]| FileProbes {
            file_index: lists[0].1.file + FIRST_PARTITION_FILE_INDEX as u32,
            max_distance,
            probes: lists.iter().map(|&(_, list)| list.into()).collect(),
        };
        files.into_iter().map(create_probes).collect()
    }

    pub fn add_result(&mut self, result: SearchResult) {
        self.result.merge(result, self.limit);
        self.max_distance = (self.max_distance).min(self.result.get_max_distance(self.limit));
    }

    pub fn finish(self) -> SearchResult {
        self.result
    }
}
