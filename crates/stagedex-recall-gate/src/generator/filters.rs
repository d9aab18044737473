//! Filters, most of which follow the clusters of the rows.

use crate::sampler::{Matrix, Sampler};
use crate::selection::select_half_space;

const MIN_LONG_GROUP_LENGTH: usize = 100;

/// Each vector has one value for each row.
pub struct RowLabels {
    /// In ascending order.
    pub groups: Vec<u32>,
    /// Zero for the rows of the first build.
    pub sources: Vec<u32>,
}

/// Each value is the share of the rows or groups that match.
#[derive(Clone, Copy, Debug)]
pub enum Filter {
    Random(f32),
    /// A tenant with whole groups.
    Groups(f32),
    /// A tenant with long groups, and a fiftieth of that share of the others.
    LongGroups(f32),
    Region(f32),
    /// The last rows, as in a range of dates.
    Newest(f32),
    Built,
    /// The rows of one appended source, and a few others.
    Source(f32),
}

impl Filter {
    pub fn draw(sampler: &Sampler) -> Self {
        let share = sampler.draw_log_uniform([0.003, 0.5]);
        sampler.choose_value(&[
            Self::Random(share),
            Self::Groups(share),
            Self::LongGroups(share.sqrt()),
            Self::Region(share),
            Self::Newest(share.sqrt() / 2.0),
            Self::Built,
            Self::Source(share / 50.0),
        ])
    }

    pub fn select_rows(self, sampler: &Sampler, rows: &Matrix, labels: &RowLabels) -> Vec<bool> {
        let sources = labels.sources.iter();
        match self {
            Self::Random(share) => sources.map(|_| sampler.draw_fraction() < share).collect(),
            Self::Groups(share) => select_groups(sampler, labels, share, 1),
            Self::LongGroups(share) => select_groups(sampler, labels, share, MIN_LONG_GROUP_LENGTH),
            Self::Region(share) => select_half_space(rows, share.into(), sampler),
            Self::Newest(share) => {
                let first_row = ((1.0 - share) * rows.nrows() as f32) as usize;
                (0..rows.nrows()).map(|row| row >= first_row).collect()
            }
            Self::Built => sources.map(|&source| source == 0).collect(),
            Self::Source(share) => sources
                .map(|&source| source == 1 || sampler.draw_fraction() < share)
                .collect(),
        }
    }
}

/// Selects `share` of the groups of at least `min_length` rows, and a fiftieth of that of the others.
pub fn select_groups(
    sampler: &Sampler,
    labels: &RowLabels,
    share: f32,
    min_length: usize,
) -> Vec<bool> {
    let select_group = |rows: &[u32]| {
        let factor = if rows.len() < min_length { 0.02 } else { 1.0 };
        std::iter::repeat_n(sampler.draw_fraction() < factor * share, rows.len())
    };
    let groups = labels.groups.chunk_by(|a, b| a == b);
    groups.flat_map(select_group).collect()
}
