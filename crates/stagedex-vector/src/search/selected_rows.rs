//! The plans that do not probe: rescoring every selected row, and ranking every one exactly.

use stagedex_core::{Result, RowAddress};

use super::open_segment::{OpenSegment, count_copies};
use super::pool::Candidate;
use super::ranking::Ranking;
use super::rescore::{MAX_BATCH_LENGTH, Rescorer};
use super::search_width::{estimate_probing_nanoseconds, estimate_rescoring_nanoseconds};

/// The time that a filter takes for one candidate while it lists its rows.
const CANDIDATE_NANOSECONDS: f64 = 10.0;
/// An estimate of the matches may be far too high, so they are listed in any case if that takes at most
/// this share of the time of probing.
const SPECULATIVE_TIME_SHARE: f64 = 0.25;

/// The selected rows of some segments, which are listed once that may be worthwhile.
#[derive(Default)]
pub struct SelectedRows(Option<Vec<Vec<RowAddress>>>);

impl SelectedRows {
    /// Returns all of them if rescoring them is faster than probing `fraction`.
    pub fn list_if_cheaper(
        &mut self,
        fraction: f64,
        rescorer: &Rescorer<'_, '_, '_>,
    ) -> Result<Option<Vec<Candidate>>> {
        let (segments, metadata) = (rescorer.segments, rescorer.segments[0].metadata);
        let copy_count = count_copies(segments);
        // The probing rule usually asks for more than the minimum.
        let max_nanoseconds = 1.5
            * estimate_probing_nanoseconds(metadata, copy_count, fraction, segments[0].selectivity);
        let estimate_nanoseconds =
            |row_count| estimate_rescoring_nanoseconds(metadata, row_count, fraction);
        if self.0.is_none()
            && is_listing_worthwhile(segments, max_nanoseconds, estimate_nanoseconds)
        {
            self.0 = Some(
                segments
                    .iter()
                    .map(|segment| segment.rows.list_rows())
                    .collect::<Result<_>>()?,
            );
        }
        let is_cheaper = |lists: &mut Vec<Vec<_>>| {
            estimate_nanoseconds(lists.iter().map(Vec::len).sum::<usize>() as f64) < max_nanoseconds
        };
        let Some(lists) = self.0.take_if(is_cheaper) else {
            return Ok(None);
        };
        let mut candidates = Vec::with_capacity(lists.iter().map(Vec::len).sum());
        for ((addresses, opened), segment) in lists.iter().zip(segments).zip(0..) {
            for addresses in addresses.chunks(MAX_BATCH_LENGTH) {
                opened.context.check_cancellation()?;
                let (directory, map) = (&opened.directory, &opened.directory.rows);
                let rows = addresses
                    .iter()
                    .filter_map(|&it| directory.addresses.find_row(it));
                let rows = Vec::from_iter(rows.filter_map(|row| Some((map.find_file(row)?, row))));
                rows.iter()
                    .for_each(|&(file, row)| map.files[file].prefetch_row(row));
                let rows = rows
                    .into_iter()
                    .filter_map(|(file, row)| map.files[file].find_record(row).and(Some(row)));
                candidates.extend(rows.map(|row| Candidate::without_bound(segment, row)));
            }
        }
        Ok(Some(candidates))
    }
}

fn is_listing_worthwhile(
    segments: &[OpenSegment<'_>],
    max_nanoseconds: f64,
    estimate_nanoseconds: impl Fn(f64) -> f64,
) -> bool {
    let (mut listing_nanoseconds, mut row_count) = (0.0, 0.0);
    for segment in segments {
        let Some(candidate_count) = segment.candidate_count.map(|it| it as f64) else {
            return false;
        };
        listing_nanoseconds += candidate_count * CANDIDATE_NANOSECONDS;
        row_count += candidate_count.min(segment.selectivity * segment.metadata.row_count as f64);
    }
    listing_nanoseconds < SPECULATIVE_TIME_SHARE * max_nanoseconds
        || listing_nanoseconds + estimate_nanoseconds(row_count) < max_nanoseconds
}

/// Ranks the selected rows that have no codes by their original vectors.
pub fn rank_unencoded_rows(segments: &[OpenSegment<'_>], ranking: &mut Ranking<'_>) -> Result<()> {
    for segment in segments {
        for addresses in segment
            .directory
            .rows
            .unencoded_rows
            .chunks(MAX_BATCH_LENGTH)
        {
            ranking.add_exact_rows(
                segment.index,
                segment
                    .select_addresses(addresses)
                    .into_iter()
                    .flatten()
                    .collect(),
            )?;
        }
    }
    Ok(())
}

/// Replaces the rows of `segments` in `ranking` with the result of an exact search.
pub fn rank_all_rows(segments: &[OpenSegment<'_>], ranking: &mut Ranking<'_>) -> Result<()> {
    for segment in segments {
        ranking.remove_segment(segment.index);
        let map = &segment.directory.rows;
        for mut rows in (0..map.files.len()).map(|file| map.get_file_rows(file)) {
            while !rows.is_empty() {
                segment.context.check_cancellation()?;
                let batch = rows
                    .by_ref()
                    .take(MAX_BATCH_LENGTH)
                    .filter(|&row| map.find_record(row).is_some());
                ranking.add_exact_rows(
                    segment.index,
                    segment.select_rows(batch)?.into_iter().flatten().collect(),
                )?;
            }
        }
    }
    rank_unencoded_rows(segments, ranking)
}
