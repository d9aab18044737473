//! The mapping from a file's row numbers to row addresses and keys.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use stagedex_core::{Key, Result, RowAddress};
use stagedex_index::KeyColumn;

use super::container::{Container, Section};
use crate::memory::prefetch_offset;

/// The most documents in one file.
pub const MAX_DOCUMENT_COUNT: u32 = 1 << 24;

/// The first keys of shorter ranges take about as much memory as all keys.
const MIN_MEAN_KEY_RANGE_LENGTH: usize = 16;

/// Addresses stored as ranges, so that a fragment without deletions takes one entry.
#[derive(Default, Serialize, Deserialize)]
pub struct AddressMap {
    /// For each range, the row after its last and the difference of address and row.
    ranges: Vec<(u32, u64)>,
}

impl AddressMap {
    pub fn row_count(&self) -> u32 {
        self.ranges.last().map_or(0, |&(end, _)| end)
    }

    pub fn push_address(&mut self, address: RowAddress) {
        let row = self.row_count();
        let difference = address.0.wrapping_sub(row.into());
        match self.ranges.last_mut() {
            Some((end, last)) if *last == difference => *end += 1,
            _ => self.ranges.push((row + 1, difference)),
        }
    }

    #[inline(always)]
    pub fn prefetch_ranges(&self) {
        prefetch_offset(&self.ranges, self.ranges.len() / 2);
    }

    pub fn get_address(&self, row: u32) -> RowAddress {
        RowAddress(
            self.ranges[self.find_range(row).0]
                .1
                .wrapping_add(row.into()),
        )
    }

    /// Returns the address of each of `rows`, which ascend.
    pub fn iterate_addresses(&self, rows: &[u32]) -> impl Iterator<Item = RowAddress> {
        let mut index = rows.first().map_or(0, |&row| self.find_range(row).0);
        rows.iter().map(move |&row| {
            while self.ranges[index].0 <= row {
                index += 1;
            }
            RowAddress(self.ranges[index].1.wrapping_add(row.into()))
        })
    }

    /// Returns the index of the range of `row`, and the row's offset in that range.
    #[inline]
    fn find_range(&self, row: u32) -> (usize, u32) {
        let index = self.ranges.partition_point(|&(end, _)| end <= row);
        (
            index,
            row - index.checked_sub(1).map_or(0, |index| self.ranges[index].0),
        )
    }

    /// Returns the first key of each range, if the ranges are long and have consecutive keys.
    pub fn find_first_keys(&self, keys: &KeyColumn) -> Option<Vec<Key>> {
        (self.ranges.len() * MIN_MEAN_KEY_RANGE_LENGTH <= keys.row_count()).then_some(())?;
        let ends = self.ranges.iter().map(|&(end, _)| end as usize);
        let starts = std::iter::once(0)
            .chain(ends)
            .take_while(|&row| row < keys.row_count());
        let first_keys: Vec<_> = starts.map(|row| keys.get_key(row)).collect();
        let mut rows = 0..self.row_count();
        rows.all(|row| self.compute_key(&first_keys, row) == Some(keys.get_key(row as usize)))
            .then_some(first_keys)
    }

    /// Returns the key of `row`, or `None` if `first_keys` is no result of [`Self::find_first_keys`].
    #[inline]
    pub fn compute_key(&self, first_keys: &[Key], row: u32) -> Option<Key> {
        let (index, offset) = self.find_range(row);
        match first_keys.get(index)? {
            Key::Signed(key) => key.checked_add(offset.into()).map(Key::Signed),
            Key::Unsigned(key) => key.checked_add(offset.into()).map(Key::Unsigned),
            Key::Text(_) => None,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = RowAddress> {
        (0..self.row_count()).map(|row| self.get_address(row))
    }

    /// Returns each range of rows with consecutive addresses, and the first of those.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = (Range<u32>, RowAddress)> {
        self.ranges.iter().scan(0, |next_row, &(end, difference)| {
            let start = std::mem::replace(next_row, end);
            Some((
                start..end,
                RowAddress(difference.wrapping_add(start.into())),
            ))
        })
    }

    pub fn compute_ordinal_range(&self) -> RangeInclusive<u32> {
        let iterate_ordinals = || {
            self.iterate_ranges()
                .map(|(_, address)| address.fragment_id())
        };
        iterate_ordinals().min().unwrap_or(0)..=iterate_ordinals().max().unwrap_or(0)
    }

    pub fn size_bytes(&self) -> u64 {
        size_of_val(&self.ranges[..]) as u64
    }

    pub fn is_valid(&self) -> bool {
        self.row_count() <= MAX_DOCUMENT_COUNT && self.ranges.is_sorted_by_key(|&(end, _)| end)
    }

    /// Validates this map, as read from `container`, and opens the keys of its rows.
    pub fn open_keys(&self, container: &Container<'_>, section: &Section) -> Result<KeyColumn> {
        let is_valid =
            |keys: &KeyColumn| keys.row_count() == self.row_count() as usize && self.is_valid();
        let keys = KeyColumn::open(container.get_section(section)?).ok();
        let keys = keys.filter(is_valid);
        keys.ok_or_else(|| container.create_error("its row addresses or keys are invalid"))
    }
}
