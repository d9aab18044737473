//! Reads one column in the row order of a segment's files.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::ArrayRef;
use foldhash::HashMap;
use stagedex_core::{Column, Fragment, FragmentId, Result, RowAddress, RowSpace, Segment};
use stagedex_index::{RowSource, scan_in_parallel};

const GATHER_LENGTH: usize = 1024;
const SAMPLE_COUNT: u64 = 8192;
/// A commit waits for the codes of its segments, which can start only after the build's last task.
const MAX_THREAD_COUNT: usize = 8;
const MIN_THREAD_ROW_COUNT: u64 = 500_000;
const ROW_NANOSECONDS: f64 = 50.0;

/// Passes the addresses of the rows of one of a segment's files, in order, to its second argument.
type VisitFile<'a> = &'a (dyn Fn(usize, &mut dyn FnMut(&[RowAddress])) -> Result<()> + Sync);

pub struct SegmentColumn<'a> {
    pub column: &'a Column,
    pub segment: &'a Segment,
    /// Those of `segment` that still exist, in ascending order of id.
    pub fragments: &'a [Arc<Fragment>],
    /// It must include deleted rows.
    pub rows: &'a dyn RowSource,
    pub visit_file: VisitFile<'a>,
}

/// The codes of positions without a value.
pub(super) struct SpecialCodes<Code> {
    /// For a position without a row.
    pub empty: Code,
    /// For a row whose fragment is absent. A restore may bring the fragment back.
    pub unknown: Code,
}

impl SegmentColumn<'_> {
    pub(super) fn sample_rows(&self, mut visit: impl FnMut(&ArrayRef) -> Result<()>) -> Result<()> {
        let space = RowSpace::new(self.fragments.to_vec());
        let stride = space.row_count().div_ceil(SAMPLE_COUNT).max(1);
        // The position within each stride varies, so that a periodic column gives all of its values.
        let sampled_rows = (0..space.row_count() / stride).map(|index| {
            index * stride + (index.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) % stride
        });
        let slices: Vec<_> = sampled_rows
            .flat_map(|row| space.resolve_rows(row..row + 1))
            .collect();
        self.rows
            .scan_rows(&slices, &[&self.column.name], &mut |batch| {
                visit(&batch.columns[0])
            })
    }

    /// Returns `create_file` of the codes of each file. `encode` appends one code for each row.
    pub(super) fn encode_files<Code: Copy + Send + Sync, File: Send>(
        &self,
        special_codes: SpecialCodes<Code>,
        encode: impl Fn(&ArrayRef, &mut Vec<Code>) -> Result<()> + Sync,
        create_file: impl Fn(&[Code]) -> File + Sync,
    ) -> Result<Vec<File>> {
        let row_count: u64 = self
            .fragments
            .iter()
            .map(|it| u64::from(it.row_count))
            .sum();
        let thread_count = ((row_count / MIN_THREAD_ROW_COUNT) as usize).clamp(1, MAX_THREAD_COUNT);
        let parts = scan_in_parallel(
            self.fragments,
            thread_count,
            |fragment| ROW_NANOSECONDS * f64::from(fragment.row_count),
            |fragments| self.encode_fragments(fragments, &encode),
        )?;
        let codes_by_id = HashMap::from_iter(parts.into_iter().flatten());
        let locate_code = |address: &RowAddress| {
            let id = self
                .segment
                .fragment_id_map
                .get_fragment_id(address.fragment_id());
            let code = codes_by_id
                .get(&id)
                .and_then(|codes| codes.get(address.offset() as usize));
            code.unwrap_or(if address.0 == u64::MAX {
                &special_codes.empty
            } else {
                &special_codes.unknown
            })
        };
        // The files that have rows are consecutive, so the threads take turns.
        let mut file_indexes = Vec::from_iter(0..self.segment.files.len());
        file_indexes.sort_by_key(|index| index % thread_count);
        let encode_part = |file_indexes: &[usize]| {
            let (mut files, mut codes) = (Vec::new(), Vec::new());
            for &file_index in file_indexes {
                codes.clear();
                (self.visit_file)(file_index, &mut |addresses| {
                    for chunk in addresses.chunks(GATHER_LENGTH) {
                        // In a loop of their own, the cache misses overlap.
                        codes.extend(chunk.iter().map(locate_code).collect::<Vec<_>>());
                    }
                })?;
                files.push((file_index, create_file(&codes)));
            }
            Ok(files)
        };
        let file_nanoseconds = ROW_NANOSECONDS * row_count as f64 / file_indexes.len() as f64;
        let parts = scan_in_parallel(
            &file_indexes,
            thread_count,
            |_| file_nanoseconds,
            encode_part,
        )?;
        Ok(BTreeMap::from_iter(parts.into_iter().flatten())
            .into_values()
            .collect())
    }

    fn encode_fragments<Code>(
        &self,
        fragments: &[Arc<Fragment>],
        encode: impl Fn(&ArrayRef, &mut Vec<Code>) -> Result<()>,
    ) -> Result<HashMap<FragmentId, Vec<Code>>> {
        let create_entry = |it: &Arc<Fragment>| (it.id, Vec::with_capacity(it.row_count as usize));
        let mut codes_by_id: HashMap<_, _> = fragments.iter().map(create_entry).collect();
        let slices: Vec<_> = fragments.iter().cloned().map(Into::into).collect();
        self.rows
            .scan_rows(&slices, &[&self.column.name], &mut |batch| {
                let Some(first) = batch.addresses.first() else {
                    return Ok(());
                };
                encode(
                    &batch.columns[0],
                    codes_by_id.entry(first.fragment_id()).or_default(),
                )
            })?;
        Ok(codes_by_id)
    }
}
