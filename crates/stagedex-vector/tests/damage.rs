//! Damaged files and metadata give an error or a result, never a panic.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{BuildOptions, TestIndex, create_query, create_table, generate_vectors};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{FileRef, MemoryFiles, Metric, QuantizerKind, Result, Segment};
use stagedex_index::{AllRows, IndexType};
use stagedex_vector::{PartitionFile, VectorIndex, VectorSegment};

const MUTATION_COUNT: usize = 4000;

/// Changes a few bytes. Structure is concentrated at the start and the end of a file.
fn mutate_content(content: &[u8], random: &mut SmallRng) -> Bytes {
    let mut content = content.to_vec();
    for _ in 0..random.random_range(1..4) {
        let range = [8, 80, 800, content.len()][random.random_range(0..4)].min(content.len());
        let offset = random.random_range(0..range);
        let index = if random.random_bool(0.7) {
            offset
        } else {
            content.len() - 1 - offset
        };
        let values = [0, 0xFF, content[index].wrapping_add(1), random.random()];
        content[index] = values[random.random_range(0..values.len())];
    }
    content.into()
}

fn search_segment(segment: &Segment, files: &MemoryFiles, vector: &[f32]) -> Result<()> {
    let opened = VectorSegment::open(segment, files)?;
    let open_file = |file: &FileRef| PartitionFile::open(file, files).map(Arc::new);
    for limit in [10, 1000] {
        let query = create_query(vector, limit);
        opened.estimate_search_nanoseconds(&query, 1.0);
        drop(common::search_ranges(&opened, &query, &AllRows, files));
        opened
            .search(&query, &AllRows, &open_file)?
            .find_rerank_limit(limit);
    }
    Ok(())
}

#[test]
fn damaged_segment_never_panics() {
    let mut random = SmallRng::seed_from_u64(1);
    for (quantizer, metric, dimension) in [
        (QuantizerKind::Pq, Metric::L2, 8),
        (QuantizerKind::Pq, Metric::Dot, 70),
        (QuantizerKind::Rabitq, Metric::Cosine, 40),
    ] {
        let mut vectors = generate_vectors(300, dimension, 1);
        vectors.resize(400, vectors[0].clone());
        let options = BuildOptions {
            quantizer: Some(quantizer),
            ..BuildOptions::new(metric)
        };
        let index = TestIndex::build(create_table(&vectors, dimension), options);
        let mut error_count = 0;
        for _ in 0..MUTATION_COUNT {
            let mut segment = index.segment.clone();
            let file_index = random.random_range(0..=segment.files.len());
            match segment.files.get_mut(file_index) {
                Some(file) => {
                    let content =
                        mutate_content(&index.files.get(&file.path).unwrap(), &mut random);
                    *file = index.files.insert("damaged", &[content]);
                }
                None => segment.metadata = mutate_content(&segment.metadata, &mut random),
            }
            let searched = search_segment(&segment, &index.files, &vectors[1]);
            let visited = VectorIndex.visit_rows(&segment, &*index.files, &mut |_| {});
            error_count += usize::from(searched.and(visited).is_err());
        }
        assert!((1..MUTATION_COUNT).contains(&error_count));
    }
}
