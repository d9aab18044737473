//! The factors of a part: for each column and granule, the score of one occurrence in its shortest
//! document, as a fraction of the weight.

use std::ops::Range;

use super::bm25::{B, K1, Weights};
use super::bound_units::{FACTOR_SCALE, round_up};
use super::kernels::{FactorTable, gather_factors};
use crate::format::norms::{GRANULE_COUNT, SPAN_LENGTH};
use crate::format::part::PartHeader;

struct ColumnFactors {
    values: FactorTable,
    /// For each span, the largest factor from there to the end of the part.
    suffix_values: [u16; GRANULE_COUNT / SPAN_LENGTH],
}

#[derive(Default)]
pub struct PartFactors {
    /// The two largest of the query's columns. The bounds of unread lists depend on their factors.
    pub tracked_columns: [usize; 2],
    columns: Vec<ColumnFactors>,
    pub granule_shift: u8,
    pub document_count: u32,
    has_granules: bool,
}

#[inline(always)]
fn convert_lengths(lengths: &[u16], average_length: f32, factors: &mut [u16]) {
    let slope = (K1 * B / average_length).min(1e9);
    for (factor, &length) in factors.iter_mut().zip(lengths) {
        *factor = round_up(FACTOR_SCALE / (1.0 + K1 * (1.0 - B) + slope * f32::from(length)));
    }
}

impl PartFactors {
    pub fn start_search(&mut self, weights: &Weights) {
        self.tracked_columns = weights.largest_columns;
        let column_count = weights.average_lengths.len();
        self.columns.resize_with(column_count, || ColumnFactors {
            values: [0; _],
            suffix_values: [0; _],
        });
    }

    /// Computes the factors of the spans, which exclude most small parts. `column_indexes` has the
    /// part's index of each of the query's columns.
    #[inline(always)]
    pub fn start_part(&mut self, header: &PartHeader, column_indexes: &[usize], weights: &Weights) {
        self.granule_shift = header.norms.granule_shift;
        (self.document_count, self.has_granules) = (header.document_count, false);
        for (index, column) in self.columns.iter_mut().enumerate() {
            let lengths = header.norms.get_suffix_lengths(column_indexes[index]);
            convert_lengths(
                lengths,
                weights.average_lengths[index],
                &mut column.suffix_values,
            );
        }
    }

    /// Computes the factors of the granules, once for each part.
    #[inline(always)]
    pub fn prepare_granules(
        &mut self,
        header: &PartHeader,
        column_indexes: &[usize],
        weights: &Weights,
    ) {
        if std::mem::replace(&mut self.has_granules, true) {
            return;
        }
        for (index, column) in self.columns.iter_mut().enumerate() {
            let lengths = header.norms.get_min_lengths(column_indexes[index]);
            convert_lengths(lengths, weights.average_lengths[index], &mut column.values);
        }
    }

    #[inline(always)]
    pub fn get_max_factor(&self, column: u32) -> u16 {
        self.columns[column as usize].suffix_values[0]
    }

    #[inline(always)]
    pub fn get_table(&self, column: u32) -> &FactorTable {
        &self.columns[column as usize].values
    }

    /// Writes the factors of `documents` in `columns`, as [`gather_factors`] does.
    #[inline(always)]
    pub fn gather_factors<const N: usize>(
        &self,
        columns: [usize; N],
        documents: &mut [u32],
        output: &mut [u32],
    ) {
        let tables = columns.map(
            #[inline(always)]
            |column| &self.columns[column].values,
        );
        gather_factors(tables, self.granule_shift, documents, output);
    }

    /// Returns the factors of the tracked columns in each of `granules`.
    #[inline(always)]
    pub fn iterate_pairs(&self, granules: Range<usize>) -> impl Iterator<Item = [u16; 2]> {
        let [first, second] = self.tracked_columns;
        let first = &self.columns[first].values[granules.clone()];
        let pairs = first.iter().zip(&self.columns[second].values[granules]);
        pairs.map(|(&first, &second)| [first, second])
    }

    /// Returns the largest factors of the tracked columns from `document` to the end of the part.
    #[inline(always)]
    pub fn get_suffix_pair(&self, document: u32) -> [u16; 2] {
        let span = (document >> self.granule_shift) as usize / SPAN_LENGTH;
        let [first, second] = self.tracked_columns;
        [
            self.columns[first].suffix_values[span],
            self.columns[second].suffix_values[span],
        ]
    }

    /// Returns a document from which on the factors of the tracked columns are never sufficient.
    /// Larger factors must be sufficient if smaller ones are.
    #[inline(always)]
    pub fn find_end(&self, is_sufficient: impl Fn([u16; 2]) -> bool) -> u32 {
        let ([first, second], mut span_count) = (self.tracked_columns, 0);
        let pairs = self.columns[first]
            .suffix_values
            .iter()
            .zip(&self.columns[second].suffix_values);
        for (&first, &second) in pairs {
            span_count += u32::from(is_sufficient([first, second]));
        }
        self.document_count
            .min((span_count * SPAN_LENGTH as u32) << self.granule_shift)
    }
}
