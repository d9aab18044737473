//! Calibration for a sample of the users' queries.

mod common;

use bytes::Bytes;
use common::{BuildOptions, TestIndex, create_table, generate_vectors};
use stagedex_core::{Metric, codec};
use stagedex_index::AllRows;

const SAMPLE_COUNT: usize = 128;

fn encode_sample(queries: &[Vec<f32>]) -> Bytes {
    let contents = queries
        .iter()
        .map(|it| Bytes::copy_from_slice(bytemuck::cast_slice(it)));
    codec::encode(&Vec::from_iter(contents))
}

fn build_index(rows: &[Vec<f32>], metric: Metric, query_sample: Option<&Bytes>) -> TestIndex {
    let options = BuildOptions {
        query_sample,
        ..BuildOptions::new(metric)
    };
    TestIndex::build(create_table(rows, rows[0].len()), options)
}

#[test]
fn queries_like_the_rows_do_not_widen_the_search() {
    let vectors = generate_vectors(SAMPLE_COUNT + 100_000, 48, 1);
    let (queries, rows) = vectors.split_at(SAMPLE_COUNT);
    for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
        let index = build_index(rows, metric, Some(&encode_sample(queries)));
        let measured = index.calibration().sampled_queries.unwrap();
        assert_eq!(measured.widening, 1.0);
        let recall = index.measure_recall(queries, &AllRows) as f32;
        assert!(
            (measured.recall - recall).abs() < 0.02,
            "{measured:?} for {recall}"
        );
    }
}

#[test]
fn unusable_sample_is_ignored() {
    let rows = generate_vectors(5000, 8, 1);
    let expected = build_index(&rows, Metric::Cosine, None).calibration();
    assert!(expected.recall.is_some() && expected.sampled_queries.is_none());
    let invalid_queries = [vec![1.0; 7], vec![0.0; 8], vec![f32::NAN; 8], Vec::new()];
    for sample in [
        encode_sample(&invalid_queries),
        Bytes::from_static(&[0xFF; 3]),
    ] {
        assert_eq!(
            build_index(&rows, Metric::Cosine, Some(&sample)).calibration(),
            expected
        );
    }
}

#[test]
fn queries_of_extreme_magnitudes_do_not_fail_the_build() {
    for dimension in [8, 300] {
        let rows = generate_vectors(5000, dimension, 1);
        let queries = [0.0, 1e-44, 1e-20, 1e15, 1e20, f32::MAX].map(|it| vec![it; dimension]);
        let sample = encode_sample(&[&queries, &rows[..2]].concat());
        for metric in [Metric::L2, Metric::Cosine, Metric::Dot] {
            let measured = build_index(&rows, metric, Some(&sample))
                .calibration()
                .sampled_queries;
            assert!((0.0..=1.0).contains(&measured.unwrap().recall));
        }
    }
}
