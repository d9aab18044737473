//! The exact nearest rows of queries, by a scan that shares no code with the vector index.

use std::ops::Range;

use rayon::prelude::*;
use stagedex_core::Metric;

use crate::Generator;

const CHUNK_ROW_COUNT: usize = 16_384;
const LANE_COUNT: usize = 32;

/// Distances and ids, nearest first.
type Neighbors = Vec<(f32, u64)>;

fn compute_product(left: &[f32], right: &[f32]) -> f32 {
    let ((left, left_rest), (right, right_rest)) = (
        left.as_chunks::<LANE_COUNT>(),
        right.as_chunks::<LANE_COUNT>(),
    );
    let mut sums = [0.0; LANE_COUNT];
    for (left, right) in left.iter().zip(right) {
        for ((sum, x), y) in sums.iter_mut().zip(left).zip(right) {
            *sum += x * y;
        }
    }
    let rest = left_rest.iter().zip(right_rest).map(|(x, y)| x * y);
    sums.into_iter().chain(rest).sum()
}

fn insert_neighbor(neighbors: &mut Neighbors, candidate: (f32, u64), limit: usize) {
    if neighbors.len() < limit || neighbors.last() > Some(&candidate) {
        neighbors.insert(neighbors.partition_point(|n| *n < candidate), candidate);
        neighbors.truncate(limit);
    }
}

impl Generator {
    /// Returns, for each of `queries`, the ids of its `limit` nearest rows among `ids`, nearest
    /// first. It generates each vector once, on all threads, and holds none for long.
    pub fn find_neighbors(
        &self,
        ids: Range<u64>,
        queries: &[Vec<f32>],
        metric: Metric,
        limit: usize,
    ) -> Vec<Vec<u64>> {
        let create_lists = || vec![Neighbors::new(); queries.len()];
        let search_chunk = |start: u64| {
            let mut lists = create_lists();
            let mut vector = vec![0.0; self.options.dimension as usize];
            for id in (start..ids.end).take(CHUNK_ROW_COUNT) {
                self.generate_embedding(id, &mut vector);
                let squared_norm = compute_product(&vector, &vector);
                for (neighbors, query) in lists.iter_mut().zip(queries) {
                    let product = compute_product(&vector, query);
                    // Terms that depend only on the query do not change the order.
                    let distance = match metric {
                        Metric::L2 => squared_norm - 2.0 * product,
                        Metric::Cosine => -product / squared_norm.sqrt(),
                        Metric::Dot => -product,
                    };
                    insert_neighbor(neighbors, (distance, id), limit);
                }
            }
            lists
        };
        let merge_lists = |mut lists: Vec<Neighbors>, others: Vec<Neighbors>| {
            for (neighbors, others) in lists.iter_mut().zip(others) {
                for other in others {
                    insert_neighbor(neighbors, other, limit);
                }
            }
            lists
        };
        let starts = Vec::from_iter(ids.clone().step_by(CHUNK_ROW_COUNT));
        let lists = starts.into_par_iter().map(search_chunk);
        let lists = lists.reduce(create_lists, merge_lists).into_iter();
        let list_ids = |neighbors: Neighbors| neighbors.into_iter().map(|(_, id)| id).collect();
        lists.map(list_ids).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GeneratorOptions;

    #[test]
    fn neighbors_equal_those_of_a_full_sort() {
        let options = GeneratorOptions {
            dimension: 40,
            ..GeneratorOptions::default()
        };
        let generator = Generator::new(options).unwrap();
        let (ids, queries) = (5..20_000, [generator.generate_vector_query(0)]);
        let mut expected = Vec::from_iter(ids.clone());
        expected.sort_by_cached_key(|&id| {
            let mut vector = [0.0; 40];
            generator.generate_embedding(id, &mut vector);
            let squares = vector.iter().zip(&queries[0]).map(|(x, y)| (x - y).powi(2));
            squares.sum::<f32>().to_bits()
        });
        let actual = generator.find_neighbors(ids, &queries, Metric::L2, 10);
        assert_eq!(actual, [&expected[..10]]);
    }
}
