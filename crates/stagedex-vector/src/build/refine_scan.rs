//! Reads the refine codes of a range of the table, and derives those that are missing or damaged.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{
    DerivedFile, Error, ErrorKind, FragmentId, FragmentSlice, Metric, READ_AHEAD_WINDOW_COUNT,
    Result, RowAddress, split_by_bytes, visit_with_read_ahead,
};
use stagedex_index::RowBatch;

use super::plan::Plan;
use super::step::Step;
use crate::refine_file::{
    REFINE_ENCODING, RefineEncoder, create_refine_request, find_refine_file, get_refine_bytes,
};
use crate::segment_files::REFINE_FILE_PREFIX;
use crate::vectors::VectorColumn;

/// What a scan of the table's vectors holds.
const MAX_VECTOR_SCAN_BYTES: u64 = 40 << 20;

/// Consecutive rows that one refine file has, or will have.
struct Piece<'a> {
    slice: FragmentSlice,
    file: Option<&'a DerivedFile>,
}

/// Returns the records of those `pieces` that have a file, or `None` if one is damaged.
fn read_pieces(step: Step<'_>, pieces: &[Piece<'_>]) -> Result<Option<Vec<Bytes>>> {
    let dimension = step.plan.padded_dimension();
    let requests = pieces.iter().filter_map(|piece| {
        let offsets = piece.slice.offsets.clone();
        Some(create_refine_request(piece.file?, dimension, offsets))
    });
    match step.context.files().read_ranges(&Vec::from_iter(requests)) {
        Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => Ok(None),
        contents => contents.map(Some),
    }
}

/// Encodes the vectors of `slices`. That includes deleted rows, which a restore can bring back.
fn derive_records<'a>(
    step: Step<'_>,
    slices: impl Iterator<Item = &'a FragmentSlice>,
) -> Result<Bytes> {
    let mut slices: Vec<_> = slices.cloned().collect();
    for slice in slices
        .iter_mut()
        .filter(|slice| slice.fragment.deletions.is_some())
    {
        Arc::make_mut(&mut slice.fragment).deletions = None;
    }
    let (plan, context) = (step.plan, step.context);
    let record_bytes = get_refine_bytes(plan.padded_dimension());
    let row_count: usize = slices.iter().map(|slice| slice.offsets.len()).sum();
    let mut records = Vec::with_capacity(row_count * record_bytes);
    let mut encoder = RefineEncoder::new(plan.padded_dimension());
    context
        .rows()
        .scan_rows(&slices, &[&plan.column], &mut |batch| {
            let vectors = VectorColumn::new(&batch.columns[0], Metric::L2)?;
            for row in 0..batch.addresses.len() {
                encoder.append_record(vectors.get_vector(row), &mut records);
            }
            context.report_progress()
        })?;
    if records.len() != row_count * record_bytes {
        return Err(Error::internal(format!(
            "a scan returned fewer than its {row_count} rows"
        )));
    }
    Ok(records.into())
}

/// The records of one window.
struct WindowRecords {
    /// The result of [`read_pieces`].
    stored: Option<Vec<Bytes>>,
    /// Those of all pieces without a file.
    derived: Bytes,
}

impl WindowRecords {
    fn read(step: Step<'_>, pieces: &[Piece<'_>]) -> Result<Self> {
        let missing = pieces.iter().filter(|piece| piece.file.is_none());
        Ok(Self {
            stored: read_pieces(step, pieces)?,
            derived: derive_records(step, missing.map(|piece| &piece.slice))?,
        })
    }
}

/// Returns the memory of the windows of a scan, and of the vectors that it reads on another thread.
pub fn estimate_scan_bytes(plan: &Plan, window_bytes: u64) -> u64 {
    let stored_bytes = (1 + READ_AHEAD_WINDOW_COUNT as u64) * window_bytes;
    if plan.refined_row_count == plan.row_count {
        return stored_bytes;
    }
    let vector_bytes = MAX_VECTOR_SCAN_BYTES.min(size_of::<f32>() as u64 * window_bytes);
    stored_bytes.max(2 * window_bytes + vector_bytes)
}

pub struct RefineScan<'a> {
    step: Step<'a>,
    record_bytes: usize,
    /// The files that this scan wrote, or `None` if it writes none.
    pub written_files: Option<Vec<(FragmentId, DerivedFile)>>,
}

impl<'a> RefineScan<'a> {
    pub fn new(step: Step<'a>, writes_files: bool) -> Self {
        Self {
            step,
            record_bytes: get_refine_bytes(step.plan.padded_dimension()),
            written_files: writes_files.then(Vec::new),
        }
    }

    /// Passes `columns` of the live rows of `slices` to `visit`, with the refine record of each row.
    pub fn scan_rows(
        &mut self,
        slices: &[FragmentSlice],
        columns: &[&str],
        mut visit: impl FnMut(&RowBatch, &[&[u8]]) -> Result<()>,
    ) -> Result<()> {
        let (step, record_bytes) = (self.step, self.record_bytes);
        let pieces = self.split_slices(slices);
        let count_bytes = |piece: &Piece<'_>| (piece.slice.offsets.len() * record_bytes) as u64;
        // Deriving a window also takes a scan's memory.
        let needs_derivation = pieces.iter().any(|piece| piece.file.is_none());
        visit_with_read_ahead(
            step.context.files(),
            split_by_bytes(&pieces, step.plan.window_bytes, count_bytes),
            if needs_derivation {
                1
            } else {
                READ_AHEAD_WINDOW_COUNT
            },
            |window| WindowRecords::read(step, window),
            |window, records| self.scan_window(window, records, columns, &mut visit),
        )
    }

    fn scan_window(
        &mut self,
        pieces: &[Piece<'_>],
        records: WindowRecords,
        columns: &[&str],
        visit: &mut impl FnMut(&RowBatch, &[&[u8]]) -> Result<()>,
    ) -> Result<()> {
        let (contents, record_bytes) = (self.complete_records(pieces, records)?, self.record_bytes);
        let slices: Vec<_> = pieces.iter().map(|piece| piece.slice.clone()).collect();
        let (rows, mut index) = (self.step.context.rows(), 0);
        rows.scan_rows(&slices, columns, &mut |batch| {
            let find_record = |address: &RowAddress| {
                while slices[index].fragment.id != address.fragment_id()
                    || slices[index].offsets.end <= address.offset()
                {
                    index += 1;
                }
                let row = (address.offset() - slices[index].offsets.start) as usize;
                &contents[index][row * record_bytes..][..record_bytes]
            };
            visit(
                &batch,
                &Vec::from_iter(batch.addresses.iter().map(find_record)),
            )
        })
    }

    fn split_slices<'b>(&self, slices: &'b [FragmentSlice]) -> Vec<Piece<'b>> {
        let (plan, mut pieces) = (self.step.plan, Vec::new());
        let max_row_count = (plan.window_bytes as usize / self.record_bytes).max(1);
        for FragmentSlice { fragment, offsets } in slices {
            let mut rest = offsets.clone();
            while !rest.is_empty() {
                let file = find_refine_file(&fragment.derived_files, plan.column_id, rest.start);
                let row_count = rest.len().div_ceil(rest.len().div_ceil(max_row_count));
                let end =
                    (rest.start + row_count as u32).min(file.map_or(u32::MAX, |it| it.offsets.end));
                let (fragment, offsets) = (fragment.clone(), rest.start..end);
                pieces.push(Piece {
                    slice: FragmentSlice { fragment, offsets },
                    file,
                });
                rest.start = end;
            }
        }
        pieces
    }

    /// Returns the records of each of `pieces`.
    fn complete_records(
        &mut self,
        pieces: &[Piece<'_>],
        records: WindowRecords,
    ) -> Result<Vec<Bytes>> {
        let (mut stored, mut derived) = (records.stored.map(Vec::into_iter), records.derived);
        let load_piece = |piece: &Piece<'_>| {
            let Some(file) = piece.file else {
                let records = derived.split_to(piece.slice.offsets.len() * self.record_bytes);
                return self
                    .write_file(&piece.slice, records.clone())
                    .map(|()| records);
            };
            match stored.as_mut().and_then(Iterator::next) {
                Some(records) => Ok(records),
                None => self.read_or_repair_piece(piece, file),
            }
        };
        pieces.iter().map(load_piece).collect()
    }

    /// If `file` is damaged, this writes one with the same rows, with which the commit replaces it.
    fn read_or_repair_piece(&mut self, piece: &Piece<'_>, file: &DerivedFile) -> Result<Bytes> {
        if let Some(mut contents) = read_pieces(self.step, std::slice::from_ref(piece))? {
            return Ok(contents.swap_remove(0));
        }
        let (fragment, offsets) = (piece.slice.fragment.clone(), file.offsets.clone());
        if self.needs_file(fragment.id, &offsets) {
            let slice = FragmentSlice { fragment, offsets };
            self.write_file(&slice, derive_records(self.step, [&slice].into_iter())?)?;
        }
        derive_records(self.step, [&piece.slice].into_iter())
    }

    fn needs_file(&self, fragment_id: FragmentId, offsets: &Range<u32>) -> bool {
        let is_other =
            |(id, file): &(FragmentId, DerivedFile)| (*id, &file.offsets) != (fragment_id, offsets);
        self.written_files
            .as_ref()
            .is_some_and(|files| files.iter().all(is_other))
    }

    fn write_file(&mut self, slice: &FragmentSlice, records: Bytes) -> Result<()> {
        let Some(files) = &mut self.written_files else {
            return Ok(());
        };
        let name = format!("{REFINE_FILE_PREFIX}{}", files.len());
        let file = DerivedFile {
            column_id: self.step.plan.column_id,
            encoding: REFINE_ENCODING.into(),
            offsets: slice.offsets.clone(),
            file: self.step.context.write_file(&name, vec![records])?,
        };
        files.push((slice.fragment.id, file));
        Ok(())
    }
}
