//! Segments of format 1 can be searched, checked and appended to.

mod common;

use common::format_1::{create_vectors, open_indexes};
use common::{BuildOptions, TestIndex, create_table};
use stagedex_vector::SegmentMetadata;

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

#[test]
fn index_reports_no_more_recall_than_its_segments_measured() {
    let [(base, dimension), ..] = open_indexes();
    let table = create_table(&create_vectors(5000..15_000, dimension), dimension);
    let appended = TestIndex::build(table, BuildOptions::new(base.metric));
    let [released, measured] =
        [&base, &appended].map(|it| SegmentMetadata::decode(&it.segment).unwrap());
    let get_recall =
        |segments: &[_]| SegmentMetadata::summarize_calibrations(segments).and_then(|it| it.recall);
    let create_segment = |row_count, recall| {
        let mut metadata = measured;
        (metadata.row_count, metadata.calibration.recall) = (row_count, recall);
        metadata
    };
    let recall = Some(measured.calibration.recall.unwrap());
    assert_eq!(get_recall(&[released, measured]), None);
    assert_eq!(get_recall(&[measured, create_segment(9000, None)]), recall);
    assert_eq!(get_recall(&[measured, create_segment(11_000, None)]), None);
    assert_eq!(
        get_recall(&[measured, create_segment(5000, Some(0.9))]),
        Some(0.9)
    );
}
