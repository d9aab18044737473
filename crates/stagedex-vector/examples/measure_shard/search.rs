//! Times searches on one thread, and compares their hits with the exact neighbors.

use std::path::Path;

use rustix::time::{ClockId, clock_gettime};
use stagedex_core::{Error, Result, codec};
use stagedex_index::{MemoryContext, SearchContext};
use stagedex_vector::{
    RepeatOptions, SearchScope, SearchStatistics, SearchedSegment, SegmentMetadata, VectorIndex,
    VectorQuery, compute_route, search_segments,
};

use crate::build::{DESCRIPTION_FILE_NAME, FRAGMENT_ROW_COUNT, IndexDescription, MAX_LIMIT};
use crate::category_filter::{CATEGORIES, CategoryColumn, CategoryFilter};
use crate::files::{DirectoryFiles, GeneratedRefineFiles};

#[derive(clap::Args)]
pub struct SearchArguments {
    /// The table is this many times as large as the index. A neighbor then counts by its probability
    /// of being among the table's hits.
    #[arg(long, default_value_t = 1.0)]
    size_factor: f64,
    #[arg(long, value_delimiter = ',', default_value = "10")]
    limits: Vec<usize>,
    /// 0 for no filter, and 1 to 6 for a category of 13% to 0.013% of the rows
    #[arg(long, value_delimiter = ',', default_value = "0")]
    filters: Vec<usize>,
    /// Replace the calibrated minimum, which is that of the index and not of the larger table
    #[arg(long, value_delimiter = ',')]
    scanned_fractions: Vec<f32>,
    /// The number of timed passes over the queries, of which the fastest is reported
    #[arg(long, default_value_t = 2)]
    pass_count: usize,
}

fn get_thread_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Returns, for each rank in a random `share` of the rows, the probability that it is among the first
/// `limit` of all rows.
fn compute_hit_probabilities(limit: usize, share: f64) -> Vec<f64> {
    let mut probabilities = vec![0.0; limit];
    for _ in 0..limit {
        for rank in (0..limit).rev() {
            let previous = if rank == 0 {
                1.0
            } else {
                probabilities[rank - 1]
            };
            probabilities[rank] += share * (previous - probabilities[rank]);
        }
    }
    probabilities
}

#[derive(Default)]
struct Totals {
    route_seconds: f64,
    search_seconds: f64,
    statistics: SearchStatistics,
    recall: f64,
}

struct Table<'a> {
    shards: Vec<SearchedSegment<'a>>,
    size_factor: f64,
    is_filtered: bool,
    context: &'a dyn SearchContext,
}

impl Table<'_> {
    /// Returns the ids of the hits.
    fn search_shards(&self, query: &VectorQuery, totals: &mut Totals) -> Result<Vec<u64>> {
        let (first, start_seconds) = (&self.shards[0], get_thread_seconds());
        let row_fraction = (self.size_factor * self.shards.len() as f64).recip();
        let route = (row_fraction < 1.0)
            .then(|| {
                compute_route(
                    query,
                    first.segment,
                    &first.metadata,
                    self.is_filtered,
                    self.context,
                )
            })
            .flatten();
        let route_end_seconds = get_thread_seconds();
        let (mut hits, mut next_options) = (Vec::new(), Some(RepeatOptions::default()));
        while let Some(options) = next_options {
            hits.clear();
            let mut estimates = Vec::new();
            for (index, shard) in (0..).zip(&self.shards) {
                let is_concentrated = options.concentrated_shards.contains(&index);
                let scope = SearchScope {
                    segments: std::slice::from_ref(shard),
                    column_id: 1,
                    row_fraction: if is_concentrated { 1.0 } else { row_fraction },
                    route: route.as_ref(),
                    exact_ranking_bound: options.exact_ranking_bound,
                };
                let result = search_segments(query, &scope, self.context)?;
                hits.extend(result.hits.into_iter().map(|(_, hit)| hit));
                estimates.push((index, result.estimates));
                totals.statistics += result.statistics;
            }
            next_options = options
                .find_next(&estimates, query.limit)
                .filter(|_| self.size_factor == 1.0);
        }
        totals.route_seconds += route_end_seconds - start_seconds;
        totals.search_seconds += get_thread_seconds() - route_end_seconds;
        hits.sort_by(|a, b| a.value.total_cmp(&b.value));
        let addresses = hits.iter().take(query.limit).map(|hit| hit.address);
        Ok(addresses
            .map(|it| u64::from(it.fragment_id()) * FRAGMENT_ROW_COUNT + u64::from(it.offset()))
            .collect())
    }

    fn run_queries(
        &self,
        queries: &[Vec<f32>],
        neighbors: &[Vec<u64>],
        limit: usize,
    ) -> Result<Totals> {
        let (mut totals, weights) = (
            Totals::default(),
            compute_hit_probabilities(limit, self.size_factor.recip()),
        );
        for (vector, expected) in queries.iter().zip(neighbors) {
            let query = VectorQuery {
                vector: vector.clone(),
                limit,
                nprobes: None,
            };
            let ids = self.search_shards(&query, &mut totals)?;
            let found = expected
                .iter()
                .zip(&weights)
                .filter(|(id, _)| ids.contains(id));
            totals.recall += found.map(|it| it.1).sum::<f64>() * self.size_factor / limit as f64;
        }
        Ok(totals)
    }
}

pub fn measure_searches(directory: &Path, arguments: &SearchArguments) -> Result<()> {
    let content = std::fs::read(directory.join(DESCRIPTION_FILE_NAME)).map_err(Error::internal)?;
    let index: IndexDescription = codec::decode(&content)?;
    let generator = &index.arguments.create_generator()?.0;
    let files = GeneratedRefineFiles {
        others: DirectoryFiles(directory),
        generator,
        dimension: index.arguments.dimension,
        records: Default::default(),
    };
    let (context, mut columns) = (&MemoryContext::new(&files), Vec::new());
    for segment in &index.segments {
        context.load_segment(&VectorIndex, segment)?;
        columns.push(CategoryColumn::load(segment, generator, context)?);
    }
    let queries = Vec::from_iter(
        (0..index.arguments.query_count).map(|it| generator.generate_vector_query(it)),
    );
    let calibration = SegmentMetadata::decode(&index.segments[0])?.calibration;
    let file_sizes = index
        .segments
        .iter()
        .flat_map(|it| &it.files)
        .map(|it| it.content_length);
    println!(
        "{} bytes a row; {calibration:?}",
        file_sizes.sum::<u64>() / index.arguments.row_count
    );
    println!("fraction limit filter recall route ms total ms      MB   scanned rescored refined");
    let fractions = match &arguments.scanned_fractions[..] {
        [] => &[calibration.scanned_fraction],
        fractions => fractions,
    };
    for (&fraction, &filter) in fractions
        .iter()
        .flat_map(|it| std::iter::repeat(it).zip(&arguments.filters))
    {
        let category = filter.checked_sub(1).map(|it| CATEGORIES[it]);
        let filters = Vec::from_iter(
            columns
                .iter()
                .map(|it| CategoryFilter::new(it, category, &index.derived_files, generator)),
        );
        let mut table = Table {
            shards: Vec::new(),
            size_factor: arguments.size_factor,
            is_filtered: category.is_some(),
            context,
        };
        for (segment, rows) in index.segments.iter().zip(&filters) {
            let mut metadata = SegmentMetadata::decode(segment)?;
            metadata.calibration.scanned_fraction = fraction;
            metadata.calibration.shard_count *= arguments.size_factor as u32;
            metadata.model_row_count *= arguments.size_factor as u64;
            table.shards.push(SearchedSegment {
                segment,
                metadata,
                rows,
            });
        }
        for limit in arguments.limits.iter().map(|&it| it.min(MAX_LIMIT)) {
            let run_pass = |_| table.run_queries(&queries, &index.neighbors[filter], limit);
            let mut passes = (0..=arguments.pass_count)
                .map(run_pass)
                .collect::<Result<Vec<_>>>()?;
            passes.sort_by(|a, b| a.search_seconds.total_cmp(&b.search_seconds));
            let (totals, count) = (&passes[0], queries.len() as f64);
            let scale_count = |value: u64| value as f64 * arguments.size_factor / count;
            println!(
                "{fraction:8.6} {limit:5} {filter:6} {:6.3} {:8.2} {:8.2} {:7.1} {:9.0} {:8.0} {:7.0}",
                totals.recall / count,
                1e3 * totals.route_seconds / count,
                1e3 * (totals.route_seconds + arguments.size_factor * totals.search_seconds)
                    / count,
                scale_count(totals.statistics.scanned_bytes) / 1e6,
                scale_count(totals.statistics.scanned_row_count),
                scale_count(totals.statistics.rescored_row_count),
                scale_count(totals.statistics.refined_row_count),
            );
        }
    }
    Ok(())
}
