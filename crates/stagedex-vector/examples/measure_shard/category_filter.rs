//! A filter by `category`, with the same kinds of data as a query node has for an indexed column.

use std::ops::Range;

use rayon::prelude::*;
use stagedex_core::{DerivedFile, Error, Result, RowAddress, Segment, prefetch_value};
use stagedex_generator::Generator;
use stagedex_index::{IndexType, Prefilter, RowBatch, RowFilter, SearchContext};
use stagedex_vector::{SegmentRows, VectorIndex};
use wide::u8x16;

use crate::build::FRAGMENT_ROW_COUNT;

/// They have 13%, 3.3%, 1%, 0.27%, 0.067% and 0.013% of the rows.
pub const CATEGORIES: [u16; 6] = [0, 3, 12, 49, 199, 999];

/// Rare categories share codes.
fn encode_category(category: u16) -> u8 {
    category.min(128 + category % 128) as u8
}

pub struct CategoryColumn {
    pub first_id: u64,
    /// By row.
    values: Vec<u16>,
    /// By file and position, with padding.
    codes: Vec<Vec<u8>>,
}

fn get_row_index(address: RowAddress) -> usize {
    address.fragment_id() as usize * FRAGMENT_ROW_COUNT as usize + address.offset() as usize
}

impl CategoryColumn {
    pub fn load(
        segment: &Segment,
        generator: &Generator,
        context: &dyn SearchContext,
    ) -> Result<Self> {
        let first_id =
            u64::from(segment.fragment_ids.iter().next().unwrap_or(0)) * FRAGMENT_ROW_COUNT;
        let ids =
            first_id..first_id + segment.fragment_ids.iter().count() as u64 * FRAGMENT_ROW_COUNT;
        let values: Vec<_> = ids
            .into_par_iter()
            .map(|id| generator.generate_category(id) as u16)
            .collect();
        let encode_file = |file_index| {
            let mut codes = Vec::new();
            VectorIndex.visit_addresses(segment, file_index, context, &mut |addresses| {
                codes.extend(
                    addresses
                        .iter()
                        .map(|&it| encode_category(values[get_row_index(it) - first_id as usize])),
                );
            })?;
            codes.extend([0; 64]);
            Ok(codes)
        };
        let codes = (0..segment.files.len())
            .into_par_iter()
            .map(encode_file)
            .collect::<Result<_>>()?;
        Ok(Self {
            first_id,
            values,
            codes,
        })
    }
}

pub struct CategoryFilter<'a> {
    column: &'a CategoryColumn,
    category: Option<u16>,
    matches: Vec<RowAddress>,
    derived_files: &'a [Vec<DerivedFile>],
    generator: &'a Generator,
}

impl<'a> CategoryFilter<'a> {
    pub fn new(
        column: &'a CategoryColumn,
        category: Option<u16>,
        derived_files: &'a [Vec<DerivedFile>],
        generator: &'a Generator,
    ) -> Self {
        let ids = (column.first_id..)
            .zip(&column.values)
            .filter(|it| Some(*it.1) == category);
        let create_address = |(id, _)| {
            RowAddress::new(
                (id / FRAGMENT_ROW_COUNT) as u32,
                (id % FRAGMENT_ROW_COUNT) as u32,
            )
        };
        Self {
            column,
            category,
            matches: ids.map(create_address).collect(),
            derived_files,
            generator,
        }
    }
}

impl RowFilter for CategoryFilter<'_> {
    fn contains(&self, address: RowAddress) -> bool {
        self.category.is_none_or(|it| {
            self.column.values[get_row_index(address) - self.column.first_id as usize] == it
        })
    }

    fn selectivity(&self) -> f64 {
        self.count_candidates()
            .map_or(1.0, |it| it as f64 / self.column.values.len() as f64)
    }

    fn count_candidates(&self) -> Option<u64> {
        self.category.map(|_| self.matches.len() as u64)
    }

    fn list_rows(&self) -> Result<Vec<RowAddress>> {
        Ok(self.matches.clone())
    }

    fn open_prefilter(&self, file_index: usize) -> Option<Box<dyn Prefilter + '_>> {
        Some(Box::new(CodeTest(
            &self.column.codes[file_index],
            encode_category(self.category?),
        )))
    }
}

impl SegmentRows for CategoryFilter<'_> {
    fn get_derived_files(&self, fragment_ordinal: u32) -> &[DerivedFile] {
        &self.derived_files[fragment_ordinal as usize]
    }

    fn read_vectors(
        &self,
        addresses: &[RowAddress],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        addresses.iter().try_for_each(|&address| {
            let id = get_row_index(address) as u64;
            let batch = self
                .generator
                .generate_batch(id..id + 1)
                .project(&[1, 0])
                .map_err(Error::internal)?;
            visit(RowBatch {
                addresses: vec![address],
                columns: batch.columns().to_vec(),
            })
        })
    }
}

struct CodeTest<'a>(&'a [u8], u8);

impl Prefilter for CodeTest<'_> {
    fn select_positions(&self, positions: Range<usize>, words: &mut [u64]) {
        for (word, start) in words.iter_mut().zip(positions.clone().step_by(64)) {
            let count = (positions.end - start).min(64);
            let codes = self.0[start..][..count.next_multiple_of(16)]
                .as_chunks()
                .0
                .iter();
            let push_bits = |bits: u64, &codes| {
                bits << 16
                    | u64::from(
                        u8x16::from_array(codes)
                            .simd_eq(u8x16::splat(self.1))
                            .to_bitmask(),
                    )
            };
            *word = codes.rfold(0, push_bits) & u64::MAX >> (64 - count);
        }
    }

    fn prefetch_positions(&self, positions: Range<usize>) {
        self.0[positions.start..positions.end + 63]
            .iter()
            .step_by(64)
            .take(32)
            .for_each(prefetch_value);
    }
}
