//! Damaged files and metadata give an error or a result, never a panic.

mod common;

use common::damage::{HEADER_LENGTH, PROJECTED_POSITION, create_samples, read_sample};
use common::format_1;
use common::search::TestContext;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{FileRef, FileSource};
use stagedex_index::IndexType;
use stagedex_vector::{RowPositions, VectorIndex};

const MUTATION_COUNT: usize = 1000;
/// A projection needs thousands of rows, so each search of that index is slow.
const PROJECTED_MUTATION_COUNT: usize = 150;

/// Changes a few bytes. Structure is concentrated at the start and the end of a file.
fn mutate_content(content: &mut [u8], random: &mut SmallRng) {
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
}

#[test]
fn damaged_segment_never_panics() {
    check_mutations(PROJECTED_MUTATION_COUNT);
}

#[test]
#[ignore = "slow; run by `make test-large`"]
fn large_mutation_count_of_a_projected_segment_never_panics() {
    check_mutations(MUTATION_COUNT);
}

#[test]
fn damaged_offset_does_not_size_the_row_positions() {
    let [_, (index, _), _] = format_1::open_indexes();
    let (mut segment, mut addresses) = (index.segment.clone(), Vec::new());
    VectorIndex
        .visit_rows(&segment, &*index.files, &mut |rows| {
            addresses.extend_from_slice(rows)
        })
        .unwrap();
    let address = addresses.iter().max().unwrap().0.to_le_bytes();
    let file = segment.files.last_mut().unwrap();
    let mut content = index.files.read_file(file).unwrap().to_vec();
    let start = content.windows(8).position(|it| it == address).unwrap();
    // This adds 2^27 to the row's offset.
    content[start + 3] = 8;
    *file = FileRef {
        format_version: 1,
        ..index.files.insert("damaged-partition-0", &[content.into()])
    };
    let positions = RowPositions::create(&segment, &TestContext::new(index.files.clone()));
    assert_eq!(positions.unwrap().heap_bytes(), 0);
}

fn check_mutations(projected_mutation_count: usize) {
    let mut random = SmallRng::seed_from_u64(1);
    let (samples, mut error_count) = (create_samples(), 0);
    for sample in &samples {
        read_sample(sample).unwrap();
        let count = if sample[0] == PROJECTED_POSITION {
            projected_mutation_count
        } else {
            MUTATION_COUNT
        };
        for _ in 0..count {
            let mut damaged = sample.clone();
            mutate_content(&mut damaged[HEADER_LENGTH..], &mut random);
            error_count += usize::from(read_sample(&damaged).is_err());
        }
    }
    assert!((1..MUTATION_COUNT * samples.len()).contains(&error_count));
}
