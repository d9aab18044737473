//! Measures where the searches for the calibration queries would find their neighbors.
//!
//! A partition task has its leaves in memory, so it scores those of the neighbors, and a sample of all
//! leaves along each query's route, from which their ranks follow. No file is read again.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use stagedex_core::Result;

use super::neighbors::Neighbors;
use super::shuffled_rows::RowPosition;
use super::step::Step;
use crate::list::{EXTRA_COPY_BIT, LEAF_ROW_COUNT, List};
use crate::model::VectorModel;
use crate::search::partition_order::PartitionOrder;
use crate::search::prepared_query::{PartitionScores, PreparedQuery};
use crate::search::{Anchors, score_list_leaves};

/// A sampled partition stands for at most this fraction of the partitions before it.
const RANK_RESOLUTION: f32 = 0.06;
/// The number of leaves that stand for those of a sampled list.
const SAMPLED_LEAF_COUNT: usize = 16;
/// A query whose neighbors are beyond this many partitions, and beyond a tenth of all, scans everything.
const MAX_SURVEYED_RANK: usize = 16_384;

/// Consecutive partitions of a query's route, and one of them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RouteSample {
    pub partition: u32,
    /// The number of partitions up to the last of these.
    pub end_rank: u32,
    /// The route has a partition by then if either of its scores is at most the one here.
    pub max_scores: PartitionScores,
}

/// What the partition tasks of one shard measure.
#[derive(Default, Serialize, Deserialize)]
pub struct SurveyPlan {
    /// For each query. They are the same for all shards.
    pub routes: Vec<Vec<RouteSample>>,
    /// Each row number with a query of which it may be a real or a planted neighbor.
    rows: Vec<(u32, u32)>,
}

/// One copy of such a row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SurveyedCopy {
    pub query: u32,
    pub shard: u32,
    pub row: u32,
    pub radius: f32,
    /// Those of its partition and of its leaf, or `None` in a list of outliers.
    pub scores: Option<(PartitionScores, f32)>,
}

#[derive(Serialize, Deserialize)]
pub struct LeafSample {
    pub query: u32,
    /// The index of the [`RouteSample`].
    pub route_index: u32,
    /// The number of leaves of the table that each score stands for.
    pub weight: f32,
    pub scores: Vec<f32>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Survey {
    pub copies: Vec<SurveyedCopy>,
    pub leaves: Vec<LeafSample>,
}

impl Survey {
    pub fn append(&mut self, other: Self) {
        self.copies.extend(other.copies);
        self.leaves.extend(other.leaves);
    }
}

fn prepare_queries<'a>(step: Step<'_>, model: &'a VectorModel) -> Result<Vec<PreparedQuery<'a>>> {
    Ok(step
        .read_held_out_rows()?
        .iterate_queries()
        .map(|(vector, _)| PreparedQuery::new(model, vector))
        .collect())
}

/// Returns [`SurveyPlan::routes`], which depend only on the model and the queries.
pub fn plan_routes(step: Step<'_>) -> Result<Vec<Vec<RouteSample>>> {
    let model = &step.open_model()?;
    let route_length = MAX_SURVEYED_RANK.max(model.partition_count() / 10);
    let mut routes = Vec::new();
    for query in &prepare_queries(step, model)? {
        step.context.report_progress()?;
        let mut order = PartitionOrder::new(query, route_length, Vec::new());
        let route = order.get_nearest(route_length).to_vec();
        let (mut samples, mut start) = (Vec::new(), 0);
        while start < route.len() {
            let end = route
                .len()
                .min(start + 1 + (RANK_RESOLUTION * start as f32) as usize);
            let max_scores = if end == model.partition_count() {
                [f32::INFINITY; 2]
            } else {
                order.get_max_scores(end)
            };
            samples.push(RouteSample {
                partition: route[start.midpoint(end)],
                end_rank: end as u32,
                max_scores,
            });
            start = end;
        }
        routes.push(samples);
    }
    Ok(routes)
}

impl SurveyPlan {
    /// `neighbors` are those in the task's shard.
    pub fn new(step: Step<'_>, neighbors: &Neighbors) -> Result<Self> {
        if neighbors.0.is_empty() {
            return Ok(Self::default());
        }
        let mut rows = Vec::new();
        for (neighbors, index) in neighbors.0.iter().zip(0..) {
            let neighbors = neighbors.nearest.iter().chain(&neighbors.planted);
            rows.extend(neighbors.map(|it| (it.row, index)));
        }
        rows.sort_unstable();
        rows.dedup();
        let routes = match step.side_inputs.first() {
            Some(planned) => step.read_value(&planned.files[0])?,
            None => plan_routes(step)?,
        };
        Ok(Self { routes, rows })
    }
}

pub struct Surveyor<'a> {
    step: Step<'a>,
    queries: Vec<PreparedQuery<'a>>,
    /// By row number.
    row_queries: HashMap<u32, Vec<u32>>,
    /// By partition: the query, the index of the [`RouteSample`], and the lists that one stands for.
    partition_samples: HashMap<u32, Vec<(u32, u32, f32)>>,
}

impl<'a> Surveyor<'a> {
    pub fn new(step: Step<'a>, model: &'a VectorModel) -> Result<Self> {
        let mut surveyor = Self {
            step,
            queries: prepare_queries(step, model)?,
            row_queries: HashMap::default(),
            partition_samples: HashMap::default(),
        };
        let plan: SurveyPlan = match step.side_inputs.first() {
            Some(collected) => step.read_value(&collected.files[1])?,
            None => return Ok(surveyor),
        };
        for (row, query) in plan.rows {
            surveyor.row_queries.entry(row).or_default().push(query);
        }
        // Each sampled partition is surveyed in one shard.
        let shard_count = step.plan.shard_bytes.len() as u32;
        for (samples, query) in plan.routes.iter().zip(0..) {
            let mut start = 0;
            for (sample, index) in samples.iter().zip(0..) {
                let list_count = (sample.end_rank - std::mem::replace(&mut start, sample.end_rank))
                    * shard_count;
                if (query + index) % shard_count == step.range_index {
                    surveyor
                        .partition_samples
                        .entry(sample.partition)
                        .or_default()
                        .push((query, index, list_count as f32));
                }
            }
        }
        Ok(surveyor)
    }

    /// `positions` are the copies of the partition file `content`, in order.
    pub fn survey_file(
        &self,
        lists: &[List],
        positions: &[RowPosition],
        content: &[u8],
    ) -> Result<Survey> {
        let (mut survey, mut buffer) = (Survey::default(), Vec::new());
        let score_leaves = |query: u32, list| {
            score_list_leaves(
                &mut Anchors::new(&self.queries[query as usize], 0.0, 1),
                list,
                content,
            )
        };
        for list in lists.iter().take_while(|_| !self.row_queries.is_empty()) {
            self.step.context.report_progress()?;
            for &(query, route_index, list_count) in self
                .partition_samples
                .get(&list.centroid)
                .into_iter()
                .flatten()
            {
                let mut scores = score_leaves(query, list);
                let (leaf_count, count) = (scores.len(), scores.len().min(SAMPLED_LEAF_COUNT));
                scores.sort_unstable_by(f32::total_cmp);
                // The offset differs between lists, so that the sample has the best leaves of some.
                let offset = ((list.centroid + query) as f32 * 0.618_034).fract();
                let get_score = |index| {
                    scores[(((index as f32 + offset) * leaf_count as f32) as usize / count)
                        .min(leaf_count - 1)]
                };
                let weight = list_count * leaf_count as f32 / count.max(1) as f32;
                survey.leaves.push(LeafSample {
                    query,
                    route_index,
                    weight,
                    scores: (0..count).map(get_score).collect(),
                });
            }
            for (position, index) in positions[list.first_position as usize..]
                .iter()
                .zip(0..list.row_count)
            {
                let row = position.row_word & !EXTRA_COPY_BIT;
                for &query in self.row_queries.get(&row).into_iter().flatten() {
                    let prepared = &self.queries[query as usize];
                    let scores = ((list.centroid as usize) < prepared.model.partition_count())
                        .then(|| {
                            // A uniform list is read whenever its partition is.
                            let leaf_score = score_leaves(query, list)
                                .get((index / LEAF_ROW_COUNT) as usize)
                                .copied();
                            let partition = list.centroid as usize;
                            let distance =
                                prepared.compute_routing_distance(partition, &mut buffer);
                            (
                                prepared.score_partition(partition, distance),
                                leaf_score.unwrap_or(f32::NEG_INFINITY),
                            )
                        });
                    survey.copies.push(SurveyedCopy {
                        query,
                        shard: self.step.range_index,
                        row,
                        radius: position.radius,
                        scores,
                    });
                }
            }
        }
        Ok(survey)
    }
}
