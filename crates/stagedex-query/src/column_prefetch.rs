//! Loads all of a small column that queries keep returning.
//!
//! Hits are scattered over the table, so reading only their pages would make some queries wait for
//! the store for a long time, and on each node of a tier anew. See `journal/query-replica-sets.md`.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use stagedex_core::{FragmentSlice, Result, split_by_bytes};
use stagedex_index::RowSource;

use crate::cache::{Admission, compute_object_key};
use crate::cluster::PACED_STEP_BYTES;
use crate::context::Context;
use crate::uncovered::ColumnSizes;

/// A column is loaded once queries have returned this many of its rows, and one for each fragment.
/// They have then made about as many requests to the store as the loading does.
const MIN_RETURNED_ROW_COUNT: usize = 1000;
/// The cache holds whole blocks, of a fragment's footer and around its column.
const FRAGMENT_OVERHEAD_BYTES: u64 = 128 << 10;

impl Context<'_> {
    /// Records that this node has read `row_count` scattered rows of `column`.
    pub fn record_column_use(&self, column: &str, row_count: usize) -> Result<()> {
        let version = &self.snapshot.version;
        let fragment_count = version.manifest.fragments.len();
        let overhead_bytes = fragment_count as u64 * FRAGMENT_OVERHEAD_BYTES;
        if !(self.node)
            .is_small_column(self.snapshot.count_column_bytes(&[column]) + overhead_bytes)
        {
            return Ok(());
        }
        let incarnation = version.record.id.incarnation;
        let key = compute_object_key(("returned rows", &version.table, incarnation, column));
        let counter = (self.node.cache).get_object(key, || Ok((AtomicUsize::new(0), 0)))?;
        let count = counter.fetch_add(row_count, Relaxed);
        if (count + 1..=count + row_count).contains(&fragment_count.max(MIN_RETURNED_ROW_COUNT)) {
            let column = column.to_owned();
            (self.node).spawn_prefetch(&version.table, move |context| context.load_column(&column));
        }
        Ok(())
    }

    fn load_column(&self, column: &str) -> Result<()> {
        let manifest = self.snapshot.manifest();
        let sizes = ColumnSizes::new(&manifest.schema, &[column]);
        let chunks = split_by_bytes(&manifest.fragments, PACED_STEP_BYTES, |fragment| {
            sizes.count_bytes(fragment) + FRAGMENT_OVERHEAD_BYTES
        });
        (self.node.prefetch).for_each(&Vec::from_iter(chunks), usize::MAX, |fragments| {
            self.wait_for_step();
            let slices = fragments.iter().cloned().map(FragmentSlice::from);
            let reader = self.create_row_reader(Admission::IfIdleSpace);
            reader.scan_rows(&Vec::from_iter(slices), &[column], &mut |_| Ok(()))
        })
    }
}
