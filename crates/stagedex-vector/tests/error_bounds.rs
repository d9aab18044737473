//! With every partition probed, only the lower bounds of the codes can lose a neighbor.

mod common;

use common::{BuildOptions, TestIndex, create_query, create_table, draw_normal, list_row_numbers};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use stagedex_core::Metric;
use stagedex_index::AllRows;
use stagedex_vector::{SegmentMetadata, VectorQuery};

const ROW_COUNT: usize = 20_000;
const FAMILY_COUNT: usize = 600;
/// The first rows, in families of four.
const FAMILY_ROW_COUNT: usize = 4 * FAMILY_COUNT;
/// As many as the principal axes of the codes. Each has more variance than any other dimension.
const PRINCIPAL_DIMENSION: usize = 256;
const MAX_LOSS: f64 = 0.02;

/// Returns rows, and one query for each family. A query shares only the values after
/// `PRINCIPAL_DIMENSION` with its family. These have a norm of about `tail_norm` in every row.
fn generate_families(dimension: usize, tail_norm: f32) -> [Vec<Vec<f32>>; 2] {
    let random = &mut SmallRng::seed_from_u64(1);
    let tail_dimension = dimension - PRINCIPAL_DIMENSION;
    let deviation = tail_norm / (tail_dimension as f32).sqrt();
    let tails =
        Vec::from_iter((0..ROW_COUNT * tail_dimension).map(|_| deviation * draw_normal(random)));
    let mut draw_vector = |row: usize| {
        let tail_index = if row < FAMILY_ROW_COUNT {
            row % FAMILY_COUNT
        } else {
            row
        };
        let tail = &tails[tail_index * tail_dimension..][..tail_dimension];
        let head =
            (1..=PRINCIPAL_DIMENSION).map(|rank| draw_normal(random) / (rank as f32).powf(0.25));
        Vec::from_iter(head.chain(tail.iter().copied()))
    };
    [ROW_COUNT, FAMILY_COUNT].map(|count| (0..count).map(&mut draw_vector).collect())
}

fn check_loss(metric: Metric) {
    // With the smaller norm, a family's rows are barely nearer than the other neighbors.
    for (dimension, tail_norm) in [(768, 2.5), (768, 4.0), (512, 2.5)] {
        let [rows, queries] = generate_families(dimension, tail_norm);
        let index = TestIndex::build(create_table(&rows, dimension), BuildOptions::new(metric));
        assert!(
            SegmentMetadata::decode(&index.segment)
                .unwrap()
                .is_projected
        );
        let (mut neighbor_count, mut lost_count) = (0, 0);
        for (family, vector) in queries.iter().enumerate() {
            let query = VectorQuery {
                nprobes: Some(u32::MAX),
                ..create_query(vector, 10)
            };
            let actual = Vec::from_iter(list_row_numbers(&index.search(&query, &AllRows).hits));
            let expected = index.search_exactly(vector, 10, &AllRows);
            let is_in_family =
                |&row: &usize| row < FAMILY_ROW_COUNT && row % FAMILY_COUNT == family;
            for row in list_row_numbers(&expected).filter(is_in_family) {
                neighbor_count += 1;
                lost_count += usize::from(!actual.contains(&row));
            }
        }
        let summary = format!(
            "{metric:?}, dimension {dimension}, tail_norm {tail_norm}: \
             {lost_count} of {neighbor_count} neighbors were lost"
        );
        println!("{summary}");
        assert!(neighbor_count >= 400, "{summary}");
        assert!(
            lost_count as f64 <= MAX_LOSS * neighbor_count as f64,
            "{summary}"
        );
    }
}

#[test]
fn l2_finds_neighbors_outside_the_principal_axes() {
    check_loss(Metric::L2);
}

#[test]
fn cosine_finds_neighbors_outside_the_principal_axes() {
    check_loss(Metric::Cosine);
}

#[test]
fn dot_finds_neighbors_outside_the_principal_axes() {
    check_loss(Metric::Dot);
}
