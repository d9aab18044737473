//! Maps a segment's row numbers to addresses and to records.
//!
//! Row numbers count all rows of the segment's fragments, in the order of the build. A row that was
//! deleted or has no vector has a number, but no record.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stagedex_core::{RowAddress, prefetch_offset};

/// Consecutive rows of one fragment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RowSpan {
    pub first_row: u32,
    pub first_address: RowAddress,
    pub row_count: u32,
}

/// The rows of one record file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileRows {
    pub first_row: u32,
    pub record_count: u32,
    /// For each 32 rows, the number of earlier records and one bit for each row with a record. It is
    /// empty if the rows with records are consecutive.
    presence: Vec<(u32, u32)>,
}

impl FileRows {
    /// `rows` ascend, and are not empty.
    pub fn new(rows: &[u32]) -> Self {
        let (first_row, mut presence) = (rows[0], Vec::new());
        if rows[rows.len() - 1] - first_row >= rows.len() as u32 {
            for (row, index) in rows.iter().zip(0..) {
                let word = ((row - first_row) / u32::BITS) as usize;
                presence.resize(word + 1, (index, 0));
                presence[word].1 |= 1 << ((row - first_row) % u32::BITS);
            }
        }
        Self {
            first_row,
            record_count: rows.len() as u32,
            presence,
        }
    }

    /// Starts to load what [`Self::find_record`] reads.
    #[inline]
    pub fn prefetch_row(&self, row: u32) {
        if !self.presence.is_empty() {
            prefetch_offset(
                &self.presence,
                (row.wrapping_sub(self.first_row) / u32::BITS) as usize,
            );
        }
    }

    #[inline]
    pub fn find_record(&self, row: u32) -> Option<u32> {
        let mut index = row.checked_sub(self.first_row)?;
        if !self.presence.is_empty() {
            let (earlier_count, bits) = self.presence.get((index / u32::BITS) as usize)?;
            let bit = Some(1u32 << (index % u32::BITS)).filter(|bit| bits & bit != 0)?;
            index = earlier_count.saturating_add((bits & (bit - 1)).count_ones());
        }
        (index < self.record_count).then_some(index)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowMap {
    /// In order of row number.
    pub spans: Vec<RowSpan>,
    /// In order of row number.
    pub files: Vec<FileRows>,
    /// The rows whose vectors are too long for any code. Only their original vectors rank them.
    pub unencoded_rows: Vec<RowAddress>,
}

impl RowMap {
    /// The rows of `other` follow those of `self`.
    pub fn append(&mut self, other: Self) {
        self.spans.extend(other.spans);
        self.files.extend(other.files);
        self.unencoded_rows.extend(other.unencoded_rows);
    }

    pub fn count_vectors(&self) -> u64 {
        let record_counts = self.files.iter().map(|file| u64::from(file.record_count));
        record_counts.sum::<u64>() + self.unencoded_rows.len() as u64
    }

    #[inline]
    pub fn find_address(&self, row: u32) -> Option<RowAddress> {
        let span = &self.spans[find_last_start(&self.spans, row.into(), |it| it.first_row.into())?];
        let index = row
            .checked_sub(span.first_row)
            .filter(|&it| it < span.row_count)?;
        Some(RowAddress(span.first_address.0.wrapping_add(index.into())))
    }

    /// Returns the number of the only record file that may have `row`.
    #[inline(always)]
    pub fn find_file(&self, row: u32) -> Option<usize> {
        find_last_start(&self.files, row.into(), |it| it.first_row.into())
    }

    /// Returns the number of the record file of `row`, and the index of its record.
    #[inline]
    pub fn find_record(&self, row: u32) -> Option<(usize, u32)> {
        let file = self.find_file(row)?;
        Some((file, self.files[file].find_record(row)?))
    }

    /// Returns a range that has the rows of the record file `file`, and no other row with a record.
    pub fn get_file_rows(&self, file: usize) -> Range<u32> {
        let FileRows {
            first_row,
            record_count,
            presence,
        } = &self.files[file];
        let row_count = match presence.last() {
            Some((_, bits)) => {
                (presence.len() as u32).saturating_mul(u32::BITS) - bits.leading_zeros()
            }
            None => *record_count,
        };
        *first_row..first_row.saturating_add(row_count)
    }

    pub fn heap_bytes(&self) -> usize {
        let presence_bytes = self
            .files
            .iter()
            .map(|it| size_of_val(it) + size_of_val(&it.presence[..]));
        size_of_val(&self.spans[..])
            + size_of_val(&self.unencoded_rows[..])
            + presence_bytes.sum::<usize>()
    }
}

/// Returns the index of the last of `items` that starts at or before `value`. Their starts ascend in
/// similar steps, so an interpolation usually finds it without the cache misses of a binary search.
#[inline(always)]
fn find_last_start<T>(items: &[T], value: u64, get_start: impl Fn(&T) -> u64) -> Option<usize> {
    let (last_index, is_before) = (items.len().checked_sub(1)?, |item: &T| {
        get_start(item) <= value
    });
    let guess = ((value as f32 / get_start(&items[last_index]) as f32 * last_index as f32)
        as usize)
        .min(last_index);
    let (start, end) = (guess.saturating_sub(1), items.len().min(guess + 2));
    if is_before(&items[start]) && !items.get(end).is_some_and(is_before) {
        return Some(
            start
                + items[start + 1..end]
                    .iter()
                    .filter(|it| is_before(it))
                    .count(),
        );
    }
    items.partition_point(is_before).checked_sub(1)
}

/// Gives the result of [`RowMap::find_file`] in fewer instructions, for the records that a search rescores.
pub struct RecordFileIndex {
    /// The first row of each file but the first, followed by `u32::MAX`.
    file_ends: Vec<u32>,
    /// The file of the first row of each bucket, and of the row after the last bucket.
    bucket_files: Vec<u32>,
    /// A row's bucket is `row >> bucket_shift`.
    bucket_shift: u32,
}

impl RecordFileIndex {
    pub fn new(files: &[FileRows]) -> Self {
        let mut file_ends = Vec::from_iter(files.iter().skip(1).map(|it| it.first_row));
        let last_row = u64::from(file_ends.last().copied().unwrap_or(0));
        let bucket_shift = (last_row / (file_ends.len() as u64 + 1)).max(1).ilog2();
        let find_file = |bucket: u64| {
            file_ends.partition_point(|&it| u64::from(it) <= bucket << bucket_shift) as u32
        };
        let bucket_files = (0..(last_row >> bucket_shift) + 2).map(find_file).collect();
        file_ends.push(u32::MAX);
        Self {
            file_ends,
            bucket_files,
            bucket_shift,
        }
    }

    /// Returns the number of the only record file that may have `row`.
    #[inline(always)]
    pub fn find_file(&self, row: u32) -> usize {
        let bucket = ((row >> self.bucket_shift) as usize).min(self.bucket_files.len() - 2);
        let [first, last] = [bucket, bucket + 1].map(|it| self.bucket_files[it] as usize);
        if last <= first + 1 {
            return first + usize::from(self.file_ends[first] <= row);
        }
        first + self.file_ends[first..last].partition_point(|&it| it <= row)
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.file_ends[..]) + size_of_val(&self.bucket_files[..])
    }
}

/// The inverse of [`RowMap::find_address`].
pub struct AddressMap(Vec<RowSpan>);

impl AddressMap {
    pub fn new(mut spans: Vec<RowSpan>) -> Self {
        spans.sort_unstable_by_key(|span| span.first_address);
        Self(spans)
    }

    #[inline]
    pub fn find_row(&self, address: RowAddress) -> Option<u32> {
        let span = &self.0[find_last_start(&self.0, address.0, |it| it.first_address.0)?];
        let index = address.0.checked_sub(span.first_address.0)?;
        (index < span.row_count.into()).then(|| span.first_row.wrapping_add(index as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_file_index_agrees_with_the_row_map() {
        for first_rows in [
            &[0][..],
            &[3, 4, 5, 6, 900],
            &[0, 100, 200, 300],
            &[7, 800, 801, 802],
        ] {
            let map = RowMap {
                files: first_rows
                    .iter()
                    .map(|&row| FileRows::new(&[row]))
                    .collect(),
                ..RowMap::default()
            };
            let index = RecordFileIndex::new(&map.files);
            for row in first_rows[0]..2000 {
                assert_eq!(Some(index.find_file(row)), map.find_file(row), "row {row}");
            }
        }
    }

    #[test]
    fn records_are_found_with_and_without_gaps() {
        let files = [vec![5, 6, 7], vec![9, 10, 41, 140, 141], vec![143]];
        let map = RowMap {
            files: files.iter().map(|rows| FileRows::new(rows)).collect(),
            ..RowMap::default()
        };
        for row in 0..200 {
            let find_index =
                |file: usize| Some((file, files[file].iter().position(|&it| it == row)? as u32));
            assert_eq!(
                map.find_record(row),
                (0..files.len()).find_map(find_index),
                "row {row}"
            );
        }
        assert_eq!(
            [0, 1, 2].map(|file| map.get_file_rows(file)),
            [5..8, 9..142, 143..144]
        );
    }
}
