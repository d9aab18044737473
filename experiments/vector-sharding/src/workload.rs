//! Runs queries on shards as their nodes would, and reports their cost and recall.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use stagedex_core::codec;
use stagedex_index::{Hit, SearchContext};
use stagedex_vector::{
    Route, SearchResult, SearchScope, SearchStatistics, SearchedSegment, SegmentMetadata,
    VectorQuery, read_calibration, search_segments,
};

use crate::shard_rows::ShardRows;
use crate::sharded_index::{METRIC, ShardedIndex};
use crate::table::{GeneratedTable, VECTOR_COLUMN};

const QUERY_COUNT: u64 = 500;
const MAX_LIMIT: usize = 100;

pub struct Workload<'a> {
    pub index: &'a ShardedIndex,
    pub context: &'a dyn SearchContext,
    pub selectivity: f64,
    pub limit: usize,
    /// The index holds this share of a larger table.
    pub table_fraction: f64,
    pub neighbor_directory: &'a Path,
    /// `None` for row shards, all of which get every query.
    pub selection: Option<ShardSelection<'a>>,
}

/// A query asks the owners of its nearest partitions.
#[derive(Clone, Copy)]
pub struct ShardSelection<'a> {
    /// The shard of each partition.
    pub owners: &'a [usize],
    /// For ten rows without a filter. It grows with the cube root of the last hit's rank.
    pub partition_count: usize,
}

/// Returns the result of `run`, and the microseconds of CPU time that it took.
fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, f64) {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = run();
    let time = clock_gettime(ClockId::ThreadCPUTime) - start;
    (result, time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3)
}

impl Workload<'_> {
    pub fn measure_queries(&self) -> Result<Value> {
        let GeneratedTable { layout, generator } = &self.index.table;
        let vectors =
            Vec::from_iter((0..QUERY_COUNT).map(|it| generator.generate_vector_query(it)));
        let key_count = (self.selectivity * layout.count_rows() as f64) as u64;
        let expected = self.find_neighbors(&vectors, key_count)?;
        let create_query = |vector| VectorQuery {
            is_repeatable: false,
            vector,
            limit: self.limit,
            nprobes: None,
        };
        let queries = Vec::from_iter(vectors.into_iter().map(create_query));
        let mut hits = vec![Vec::<Hit>::new(); queries.len()];
        let (mut statistics, mut task_count) = (SearchStatistics::default(), 0);
        let mut shard_microseconds = Vec::new();
        let column_id = generator.schema().find_column(VECTOR_COLUMN)?.1.id;
        let segments = &self.index.segments;
        let row_fraction = self.table_fraction / segments.len() as f64;
        let calibration = &read_calibration(&segments[0])?;
        let compute_route = |query| {
            measure_cpu_time(|| {
                let segment = segments.first().filter(|_| row_fraction < 1.0)?;
                Route::compute(
                    query,
                    segment,
                    calibration,
                    self.selectivity < 1.0,
                    self.context,
                )
            })
        };
        let routes: Vec<_> = queries.par_iter().map(compute_route).collect();
        // One shard runs all queries, so that it finds nothing of a query in the processor's caches.
        for (shard, segment) in segments.iter().enumerate() {
            let rows = &ShardRows::new(self.index, segment, key_count, self.context);
            let metadata = SegmentMetadata::decode(segment)?;
            let search = |(query, (route, _)): (_, &(Option<Route>, _))| {
                let scope = SearchScope {
                    exact_ranking_bound: None,
                    segments: &[SearchedSegment {
                        segment,
                        metadata,
                        rows,
                    }],
                    column_id,
                    // One shard of partitions may have all hits.
                    row_fraction: self.selection.map_or(row_fraction, |_| 1.0),
                    route: route.as_ref(),
                };
                self.is_asked(shard, scope.route)
                    .then(|| measure_cpu_time(|| search_segments(query, &scope, self.context)))
            };
            let results: Vec<_> = queries.par_iter().zip(&routes).map(search).collect();
            shard_microseconds.push(results.iter().flatten().map(|it| it.1).sum::<f64>());
            for (hits, result) in hits.iter_mut().zip(results) {
                if let Some((result, _)) = result {
                    let result: SearchResult = result?;
                    hits.extend(result.hits.into_iter().map(|(_, hit)| hit));
                    statistics += result.statistics;
                    task_count += 1;
                }
            }
        }
        let microseconds: f64 = shard_microseconds.iter().sum();
        let max_microseconds = shard_microseconds.into_iter().fold(0.0, f64::max);
        let expected_count = (self.limit as f64 * self.table_fraction).ceil() as usize;
        let mut found_count = 0;
        for (mut hits, expected) in hits.into_iter().zip(expected) {
            hits.sort_by(|a, b| a.value.total_cmp(&b.value));
            let keys = hits[..self.limit]
                .iter()
                .map(|it| layout.get_key(it.address));
            found_count += keys
                .filter(|&key| expected[..expected_count].contains(&key.into()))
                .count();
        }
        let count = QUERY_COUNT as f64;
        Ok(json!({
            "selectivity": self.selectivity,
            "limit": self.limit,
            "recall": found_count as f64 / (expected_count as f64 * count),
            "microseconds": (microseconds / count).round(),
            "asked_shard_count": f64::from(task_count) / count,
            "skew": (100.0 * max_microseconds * segments.len() as f64 / microseconds).round() / 100.0,
            "route_microseconds": (routes.iter().map(|it| it.1).sum::<f64>() / count).round(),
            "route_bytes": routes.iter().map(|it| codec::encode(&it.0).len()).sum::<usize>() / routes.len(),
            "scanned_row_count": statistics.scanned_row_count / QUERY_COUNT,
            "scanned_bytes": statistics.scanned_bytes / QUERY_COUNT,
            "refined_row_count": statistics.refined_row_count / QUERY_COUNT,
            "exact_row_count": statistics.exact_row_count as f64 / count,
        }))
    }

    fn is_asked(&self, shard: usize, route: Option<&Route>) -> bool {
        let Some((selection, route)) = self.selection.zip(route) else {
            return true;
        };
        let factor = (self.limit as f64 / 10.0 / self.selectivity).cbrt();
        let count = (factor * selection.partition_count as f64) as usize;
        let mut partitions = route.list_partitions().into_iter().take(count);
        partitions.any(|partition| selection.owners[partition as usize] == shard)
    }

    /// Returns the keys of the exact neighbors among the keys below `key_count`.
    fn find_neighbors(&self, vectors: &[Vec<f32>], key_count: u64) -> Result<Vec<Vec<u64>>> {
        let GeneratedTable { layout, generator } = &self.index.table;
        let name = format!(
            "neighbors-{}-{}-{key_count}",
            layout.dimension, layout.is_manifold
        );
        let path = self.neighbor_directory.join(name);
        if !path.exists() {
            let neighbors = generator.find_neighbors(0..key_count, vectors, METRIC, MAX_LIMIT);
            fs::write(&path, codec::encode(&neighbors))?;
        }
        Ok(codec::decode(&fs::read(path)?)?)
    }
}
