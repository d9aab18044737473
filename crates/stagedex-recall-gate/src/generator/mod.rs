//! Draws a case from a seed: a geometry, a history and filters, independently of each other.

mod filters;
mod geometry;
mod history;

use self::filters::{Filter, RowLabels};
use self::geometry::Geometry;
use self::history::{Append, Deletion};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::Dataset;
use crate::sampler::{SampleOptions, Sampler};
use crate::selection::Selection;

const ROW_COUNTS: [f32; 2] = [150_000.0, 3_000_000.0];
/// Bounds the memory of a case: the rows times their dimension.
const MAX_VALUE_COUNT: usize = 200_000_000;
const FILTER_COUNT: usize = 3;

/// All that a seed decides before any row is drawn.
#[derive(Clone, Debug)]
struct Recipe {
    row_count: usize,
    geometry: Geometry,
    append: Append,
    deletion: Deletion,
    filters: Vec<Filter>,
}

/// Returns the case of `seed`. Its `description` has all that the seed decided.
pub fn draw_case(seed: u64) -> Case {
    let sampler = &Sampler::new(SampleOptions {
        seed,
        ..SampleOptions::DEFAULT
    });
    let geometry = Geometry::draw(sampler);
    let recipe = Recipe {
        row_count: (sampler.draw_log_uniform(ROW_COUNTS) as usize)
            .min(MAX_VALUE_COUNT / geometry.dimension),
        geometry,
        append: Append::draw(sampler),
        deletion: Deletion::draw(sampler),
        filters: (0..FILTER_COUNT).map(|_| Filter::draw(sampler)).collect(),
    };
    let metric = sampler.choose_value(ALL_METRICS);
    let shard_count = sampler.choose_value(&[1, 1, 1, 2, 4, 8]);
    let has_rebuild = sampler.draw_fraction() < 0.15;
    Case {
        description: Some(format!(
            "{metric:?}, shard_count: {shard_count}, has_rebuild: {has_rebuild}, {recipe:.2?}"
        )),
        metric,
        shard_count,
        has_rebuild,
        ..Case::new(format!("seed_{seed}"), move |sampler| {
            recipe.create_dataset(&sampler.fork_stream(seed))
        })
    }
}

impl Recipe {
    fn create_dataset(&self, sampler: &Sampler) -> Dataset {
        let row_count = sampler.scale_count(self.row_count);
        let built_row_count = row_count - self.append.count_rows(row_count);
        let space = self.geometry.create_space(sampler);
        let (rows, groups) = space.draw_rows(built_row_count);
        let member_queries = space.draw_similar_rows(&rows, sampler.query_count);
        let mut dataset = Dataset::new(rows)
            .with_queries("member", member_queries)
            .with_queries("unseen", space.draw_unseen_rows(sampler.query_count));
        let mut labels = RowLabels {
            groups,
            sources: vec![0; built_row_count],
        };
        dataset = self
            .append
            .apply(&space, dataset, &mut labels, row_count - built_row_count);
        space.finish_rows(&mut dataset.rows);
        for (_, queries) in &mut dataset.queries {
            space.finish_rows(queries);
        }

        let is_live = self.deletion.select_rows(sampler, &dataset.rows, &labels);
        for (filter, number) in self.filters.iter().zip(1..) {
            let is_match = filter.select_rows(sampler, &dataset.rows, &labels);
            dataset.selections.push(Selection {
                name: format!("filter_{number}"),
                is_selected: Vec::from_iter(is_match.iter().zip(&is_live).map(|(a, b)| a & b)),
                is_filter: true,
            });
        }
        if is_live.contains(&false) {
            dataset.selections.push(Selection {
                name: "deleted".into(),
                is_selected: is_live,
                is_filter: false,
            });
        }
        dataset
    }
}
