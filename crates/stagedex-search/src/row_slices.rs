//! Chooses between reading single rows and scanning their fragment.

use std::sync::Arc;

use stagedex_core::{Fragment, FragmentSlice, RowAddress};
use stagedex_scalar::{RowSet, create_slices};
use stagedex_table::Manifest;

/// Reading a single row costs about as much as scanning this many.
const POINT_READ_ROW_COUNT: u64 = 16;

pub(crate) fn is_point_read_faster(point_count: u64, scanned_row_count: u64) -> bool {
    point_count * POINT_READ_ROW_COUNT < scanned_row_count
}

/// Returns slices that hold the rows of `fragments` that are in `matches`, and others where that reads
/// faster. Without `matches`, they hold all rows.
pub(crate) fn cover_matches(
    fragments: &[&Arc<Fragment>],
    matches: Option<&RowSet>,
) -> Vec<FragmentSlice> {
    let mut slices = Vec::new();
    for &fragment in fragments {
        match matches.map(|matches| matches.get_offsets(fragment.id)) {
            Some(None) => {}
            Some(Some(offsets))
                if is_point_read_faster(offsets.len(), fragment.row_count.into()) =>
            {
                slices.extend(create_slices(fragment, offsets));
            }
            _ => slices.push(fragment.clone().into()),
        }
    }
    slices
}

/// Returns the slices of the ascending `addresses`.
pub(crate) fn cover_addresses(manifest: &Manifest, addresses: &[RowAddress]) -> Vec<FragmentSlice> {
    let mut slices = Vec::new();
    for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
        if let Some(fragment) = manifest.find_fragment(group[0].fragment_id()) {
            slices.extend(create_slices(fragment, group.iter().map(|it| it.offset())));
        }
    }
    slices
}
