//! Checks that rows can be followed through each compaction, as a replacement with `if_greater` does.

use stagedex_simulated_cluster::{Row, read_fragment};
use stagedex_storage::Store;
use stagedex_table::{Manifest, RowMove, RowRanges, read_write_history};

use crate::system::world::TABLE;

/// Returns the live rows of `manifest` that are in `ranges`, in ascending order.
async fn read_ranges(store: &Store, manifest: &Manifest, ranges: &RowRanges) -> Vec<Row> {
    let mut rows = Vec::new();
    for (&id, ranges) in ranges {
        let fragment = manifest.find_fragment(id).expect("the fragment exists");
        for (offset, row) in read_fragment(store, fragment).await.unwrap() {
            rows.extend(ranges.iter().any(|it| it.contains(&offset)).then_some(row));
        }
    }
    rows.sort_unstable();
    rows
}

/// `manifest` is that of a compaction, and follows `previous`.
pub async fn check_row_move(store: &Store, previous: &Manifest, manifest: &Manifest) {
    let number = manifest.version.number;
    let history = read_write_history(store, TABLE, number..=number).await;
    let (_, details) = history.unwrap().remove(0);
    for first_id in [0, previous.next_fragment_id / 2] {
        let mut ranges = RowRanges::new();
        for fragment in previous.fragments.iter().filter(|it| it.id >= first_id) {
            let (length, row_count) = (1 + fragment.id % 3, fragment.row_count);
            let starts = (fragment.id % 2..row_count).step_by(4);
            let fragment_ranges = starts.map(|start| start..row_count.min(start + length));
            ranges.insert(fragment.id, fragment_ranges.collect());
        }
        let expected = read_ranges(store, previous, &ranges).await;
        let row_move = RowMove::read(store, previous, manifest, &details, first_id).await;
        let row_move = row_move.unwrap().expect("the order is recorded");
        row_move.translate_rows(&mut ranges).unwrap();
        assert_eq!(
            read_ranges(store, manifest, &ranges).await,
            expected,
            "version {number} moved rows to other offsets than it records"
        );
    }
}
