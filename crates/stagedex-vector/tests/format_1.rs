//! Segments of format 1 can be searched, checked and appended to.

mod common;

use common::format_1::{create_vectors, open_indexes};
use common::{BuildOptions, TestIndex, create_table};

#[test]
fn released_segments_keep_their_rows_and_recall() {
    for (index, dimension) in open_indexes() {
        assert_eq!(index.row_count(), index.table.batches[0].num_rows() as u64);
        index.assert_recall(&create_vectors(10_000..10_200, dimension));
    }
}

#[test]
fn rows_appended_to_a_released_segment_get_their_own_model() {
    for (base, dimension) in open_indexes() {
        let options = BuildOptions {
            base: Some(&base),
            ..BuildOptions::new(base.metric)
        };
        let table = create_table(&create_vectors(5000..5500, dimension), dimension);
        let index = TestIndex::build(table, options);
        assert_ne!(index.segment.files[0], base.segment.files[0]);
        assert_eq!(index.row_count(), 500);
        index.assert_recall(&create_vectors(10_000..10_200, dimension));
    }
}
