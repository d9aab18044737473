//! Finds a few keys in a fragment with sorted keys without reading its whole key column.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{Fragment, FragmentId, FragmentSlice, Key, Result};

use crate::key_lookup::find_key_indexes;
use crate::{RowBatch, RowSource, read_key};

/// The rows on each side of a key's interpolated offset. Random keys deviate by half of the square root
/// of the row count.
const WINDOW_RADIUS: u32 = 512;

/// Consecutive rows of a fragment with sorted keys.
struct Window<'a> {
    offsets: Range<u32>,
    /// The least and the greatest of the keys that it should hold.
    expected_keys: [&'a Key; 2],
    /// Those of its first and its last visited row.
    visited_keys: Option<(Key, Key)>,
}

impl Window<'_> {
    /// Whether no row outside it can have one of the expected keys. Keys may repeat.
    fn encloses_keys(&self, row_count: u32) -> bool {
        self.visited_keys.as_ref().is_some_and(|(first, last)| {
            (self.offsets.start == 0 || first < self.expected_keys[0])
                && (self.offsets.end == row_count || last > self.expected_keys[1])
        })
    }
}

fn convert_to_integer(key: &Key) -> Option<i128> {
    match *key {
        Key::Signed(key) => Some(key.into()),
        Key::Unsigned(key) => Some(key.into()),
        Key::Text(_) => None,
    }
}

/// Returns ascending, disjoint windows, or `None` if all of `slice` must be scanned.
fn plan_windows<'a>(keys: &'a [Key], slice: &FragmentSlice) -> Option<Vec<Window<'a>>> {
    let (fragment, row_count) = (&slice.fragment, slice.fragment.row_count);
    if !fragment.has_sorted_keys || slice.offsets != (0..row_count) {
        return None;
    }
    let (min, max) = fragment.key_range.as_ref()?;
    let (min, max) = (convert_to_integer(min)?, convert_to_integer(max)?);
    let keys = &keys[find_key_indexes(keys, fragment)];
    if keys.len() > (row_count / (4 * WINDOW_RADIUS)) as usize {
        return None;
    }
    let mut windows = Vec::<Window<'_>>::new();
    for key in keys {
        let distance = convert_to_integer(key)?.min(max).max(min) - min;
        let offset = (distance * i128::from(row_count - 1) / (max - min).max(1)) as u32;
        let offsets = offset.saturating_sub(WINDOW_RADIUS)
            ..row_count.min(offset.saturating_add(WINDOW_RADIUS));
        match windows.last_mut() {
            Some(last) if last.offsets.end >= offsets.start => {
                (last.offsets.end, last.expected_keys[1]) = (offsets.end, key);
            }
            _ => windows.push(Window {
                offsets,
                expected_keys: [key; 2],
                visited_keys: None,
            }),
        }
    }
    Some(windows)
}

fn record_batch(windows: &mut [Window<'_>], batch: &RowBatch) -> Result<()> {
    let count_rows = |offset| (batch.addresses).partition_point(|it| it.offset() < offset);
    for window in windows {
        let rows = count_rows(window.offsets.start)..count_rows(window.offsets.end);
        if !rows.is_empty() {
            let first = match window.visited_keys.take() {
                Some((first, _)) => first,
                None => read_key(&batch.columns[0], rows.start)?,
            };
            window.visited_keys = Some((first, read_key(&batch.columns[0], rows.end - 1)?));
        }
    }
    Ok(())
}

/// Passes each live row of `slices` that has one of the ascending `keys` to `visit`, once and in no
/// order, and possibly other rows. The first of `columns` is the key.
pub fn scan_key_rows(
    keys: &[Key],
    slices: &[FragmentSlice],
    columns: &[&str],
    rows: &dyn RowSource,
    visit: &mut dyn FnMut(RowBatch) -> Result<()>,
) -> Result<()> {
    let create_slice = |fragment: &Arc<Fragment>, offsets| FragmentSlice {
        fragment: fragment.clone(),
        offsets,
    };
    let mut probes = BTreeMap::<FragmentId, (&Arc<Fragment>, Vec<Window<'_>>)>::new();
    let mut scanned = Vec::with_capacity(slices.len());
    for slice @ FragmentSlice { fragment, .. } in slices {
        match plan_windows(keys, slice) {
            Some(windows) => {
                scanned
                    .extend((windows.iter()).map(|it| create_slice(fragment, it.offsets.clone())));
                probes.insert(fragment.id, (fragment, windows));
            }
            None => scanned.push(slice.clone()),
        }
    }
    rows.scan_rows(&scanned, columns, &mut |batch| {
        let first_address = batch.addresses.first();
        if let Some((_, windows)) = first_address.and_then(|it| probes.get_mut(&it.fragment_id())) {
            record_batch(windows, &batch)?;
        }
        visit(batch)
    })?;
    let mut remaining = Vec::new();
    for (fragment, windows) in probes.into_values() {
        let row_count = fragment.row_count;
        if !windows.iter().all(|it| it.encloses_keys(row_count)) {
            let starts = [0]
                .into_iter()
                .chain(windows.iter().map(|it| it.offsets.end));
            let ends = windows.iter().map(|it| it.offsets.start).chain([row_count]);
            let gaps = starts.zip(ends).filter(|(start, end)| start < end);
            remaining.extend(gaps.map(|(start, end)| create_slice(fragment, start..end)));
        }
    }
    rows.scan_rows(&remaining, columns, visit)
}
