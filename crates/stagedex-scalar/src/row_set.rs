//! A compressed set of row addresses.

use std::collections::BTreeMap;
use std::ops::BitOrAssign;
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Fragment, FragmentId, FragmentSlice, RowAddress};

/// Row offsets by fragment. No fragment has an empty bitmap.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowSet(BTreeMap<FragmentId, RoaringBitmap>);

impl RowSet {
    pub fn contains(&self, address: RowAddress) -> bool {
        let offsets = self.get_offsets(address.fragment_id());
        offsets.is_some_and(|offsets| offsets.contains(address.offset()))
    }

    pub fn count_rows(&self) -> u64 {
        self.0.values().map(RoaringBitmap::len).sum()
    }

    pub fn get_offsets(&self, fragment_id: FragmentId) -> Option<&RoaringBitmap> {
        self.0.get(&fragment_id)
    }

    /// Adds `offsets` to the rows of `fragment_id`.
    pub fn insert_offsets(&mut self, fragment_id: FragmentId, offsets: RoaringBitmap) {
        if !offsets.is_empty() {
            *self.0.entry(fragment_id).or_default() |= offsets;
        }
    }

    pub fn insert_addresses(&mut self, addresses: &[RowAddress]) {
        for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
            let offsets = self.0.entry(group[0].fragment_id()).or_default();
            let iterate_offsets =
                |start: usize| group[start..].iter().map(|address| address.offset());
            // Appending is several times faster, but stops at the first offset that does not ascend.
            if let Err(error) = offsets.append(iterate_offsets(0)) {
                offsets.extend(iterate_offsets(error.valid_until() as usize));
            }
        }
    }

    /// Iterates over the fragments in ascending order of id.
    pub fn iter_fragments(&self) -> impl Iterator<Item = (FragmentId, &RoaringBitmap)> {
        self.0.iter().map(|(&id, offsets)| (id, offsets))
    }

    /// Iterates over the rows in ascending order of address.
    pub fn iter_addresses(&self) -> impl Iterator<Item = RowAddress> {
        let fragments = self.iter_fragments();
        fragments.flat_map(|(id, offsets)| offsets.iter().map(move |row| RowAddress::new(id, row)))
    }

    pub fn into_fragments(self) -> BTreeMap<FragmentId, RoaringBitmap> {
        self.0
    }
}

impl BitOrAssign for RowSet {
    fn bitor_assign(&mut self, other: Self) {
        for (fragment_id, offsets) in other.0 {
            self.insert_offsets(fragment_id, offsets);
        }
    }
}

/// Returns the slices of `fragment` that hold exactly `offsets`, which are strictly ascending.
pub fn create_slices(
    fragment: &Arc<Fragment>,
    offsets: impl IntoIterator<Item = u32>,
) -> impl Iterator<Item = FragmentSlice> {
    let mut offsets = offsets.into_iter().peekable();
    std::iter::from_fn(move || {
        let start = offsets.next()?;
        let mut end = start + 1;
        while offsets.next_if_eq(&end).is_some() {
            end += 1;
        }
        Some(FragmentSlice {
            fragment: fragment.clone(),
            offsets: start..end,
        })
    })
}
