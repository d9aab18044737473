//! Reads a segment with one file whose content is arbitrary, for the mutation test and the fuzz target.
//!
//! Checksums reject such files first; this checks that the decoders do not rely on that.

use std::sync::LazyLock;

use stagedex_core::{FileSource, Result};
use stagedex_index::AllRows;
use stagedex_vector::{SegmentMetadata, estimate_search_cost};

use super::*;

/// Each index, and a vector to search it for.
static INDEXES: LazyLock<Vec<(TestIndex, Vec<f32>)>> = LazyLock::new(|| {
    // The first has many leaves in one list, and the last a projection.
    let shapes = [
        (Metric::L2, 20, 2000, Some(1)),
        (Metric::Dot, 70, 300, None),
        (Metric::Cosine, 260, 4000, Some(3)),
    ];
    let built = shapes.map(|(metric, dimension, row_count, partition_count)| {
        let mut vectors = generate_vectors(row_count, dimension, 1);
        vectors.resize(row_count + 100, vectors[0].clone());
        let options = BuildOptions {
            partition_count,
            ..BuildOptions::new(metric)
        };
        let index = TestIndex::build(create_table(&vectors, dimension), options);
        let metadata = SegmentMetadata::decode(&index.segment).unwrap();
        assert_eq!(metadata.is_projected, dimension > 256);
        assert!(index.segment.files.iter().all(|it| it.format_version >= 3));
        (index, vectors.swap_remove(1))
    });
    let [_, (released, dimension), _] = format_1::open_indexes();
    built
        .into_iter()
        .chain([(released, vec![1.0; dimension])])
        .collect()
});

/// A sample starts with the position of its index, and that of the file that the rest replaces.
/// The position after the last file stands for the segment's metadata, and later ones for its
/// refine file.
pub const HEADER_LENGTH: usize = 2;
pub const PROJECTED_POSITION: u8 = 2;

/// Returns each file, and the metadata, of each index.
pub fn create_samples() -> Vec<Vec<u8>> {
    let mut samples = Vec::new();
    for (index_position, (index, _)) in (0..).zip(&*INDEXES) {
        let files = index.segment.files.iter();
        let contents = files.map(|file| index.files.get(&file.path).unwrap());
        let derived = index.derived_files[0]
            .iter()
            .map(|it| index.files.read_file(&it.file).unwrap());
        let contents = contents
            .chain([index.segment.metadata.clone()])
            .chain(derived);
        for (file_position, content) in (0..).zip(contents) {
            samples.push([&[index_position, file_position], &content[..]].concat());
        }
    }
    samples
}

/// Searches the segment, and lists its rows.
pub fn read_sample(sample: &[u8]) -> Result<()> {
    let Some((header, content)) = sample.split_first_chunk::<HEADER_LENGTH>() else {
        return Ok(());
    };
    let (index, vector) = &INDEXES[usize::from(header[0]) % INDEXES.len()];
    let (mut segment, content) = (index.segment.clone(), content.to_vec().into());
    let (position, metadata_position) = (usize::from(header[1]), segment.files.len());
    let mut replaced = None;
    if let Some(file) = segment.files.get_mut(position) {
        *file = FileRef {
            format_version: file.format_version,
            ..index
                .files
                .insert(&format!("damaged-{}", file.path), &[content])
        };
    } else if position == metadata_position {
        segment.metadata = content;
    } else if let Some(DerivedFile { file, .. }) = index.derived_files[0].first() {
        replaced = Some((&file.path, index.files.read_file(file)?));
        index.files.insert(&file.path, &[content]);
    }
    let searched = search_segment(index, &segment, vector);
    if let Some((path, original)) = replaced {
        index.files.insert(path, &[original]);
    }
    searched.and(VectorIndex.visit_rows(&segment, &*index.files, &mut |_| {}))
}

/// A rare filter, whose rows a search finds by their addresses.
struct ListedRows([RowAddress; 3]);

impl RowFilter for ListedRows {
    fn contains(&self, address: RowAddress) -> bool {
        self.0.contains(&address)
    }

    fn selectivity(&self) -> f64 {
        0.001
    }

    fn count_candidates(&self) -> Option<u64> {
        Some(self.0.len() as u64)
    }

    fn list_rows(&self) -> Result<Vec<RowAddress>> {
        Ok(self.0.to_vec())
    }
}

fn search_segment(index: &TestIndex, segment: &Segment, vector: &[f32]) -> Result<()> {
    let context = TestContext::new(index.files.clone());
    let listed_rows = ListedRows([0, 1, 299].map(search::get_address));
    let cases: [(usize, &dyn RowFilter); 3] =
        [(10, &AllRows), (1000, &AllRows), (10, &listed_rows)];
    let search = |(limit, filter)| {
        let query = create_query(vector, limit);
        estimate_search_cost(&query, &[SegmentMetadata::decode(segment)?], 1.0);
        index
            .try_search(segment, &context, &query, filter)
            .map(drop)
    };
    drop(cases.map(search));
    context.load_segment(segment)?;
    cases.into_iter().try_for_each(search)
}
