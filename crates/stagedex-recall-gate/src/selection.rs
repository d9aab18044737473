//! The filters and deletes under which a case's queries run.

use crate::dataset::Dataset;
use crate::sampler::{Matrix, Sampler};

/// The rows that a query may return.
#[derive(Clone)]
pub struct Selection {
    pub name: String,
    pub is_selected: Vec<bool>,
    /// Whether a filter with a scalar index excludes the other rows. Otherwise they are deleted.
    pub is_filter: bool,
}

pub fn create_selections(
    dataset: &Dataset,
    has_filters: bool,
    sampler: &Sampler,
) -> Vec<Selection> {
    let rows = &dataset.rows;
    let select_randomly =
        |fraction| Vec::from_iter((0..rows.nrows()).map(|_| sampler.draw_fraction() < fraction));
    let mut selections = vec![("all", false, vec![true; rows.nrows()])];
    if has_filters {
        selections.extend([
            ("filter_30%", true, select_randomly(0.3)),
            ("filter_3%", true, select_randomly(0.03)),
            ("filter_0.1%", true, select_randomly(0.001)),
            (
                "filter_region",
                true,
                select_half_space(rows, 0.15, sampler),
            ),
            ("delete_20%", false, select_randomly(0.8)),
            (
                "delete_region",
                false,
                select_half_space(rows, 0.5, sampler),
            ),
        ]);
    }
    let create_selection = |(name, is_filter, is_selected): (&str, _, _)| Selection {
        name: name.into(),
        is_selected,
        is_filter,
    };
    let selections = selections.into_iter().map(create_selection);
    selections.chain(dataset.selections.clone()).collect()
}

/// Selects the `fraction` of `rows` that have the largest product with a random row. This correlates
/// with the partitions, so that many queries have no selected row nearby.
pub fn select_half_space(rows: &Matrix, fraction: f64, sampler: &Sampler) -> Vec<bool> {
    let products = rows.dot(&rows.row(sampler.draw_index(rows.nrows())));
    let rank = ((1.0 - fraction) * rows.nrows() as f64) as usize;
    let min_product = *products
        .to_vec()
        .select_nth_unstable_by(rank, f32::total_cmp)
        .1;
    products
        .iter()
        .map(|&product| product >= min_product)
        .collect()
}
