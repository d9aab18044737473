//! Runs the build's tasks on generated rows.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_schema::{DataType, Field};
use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use stagedex_core::{
    DerivedFile, Error, FileRef, FileSource, Fragment, FragmentSlice, IndexKind, IndexSpec, Metric,
    PlanRequest, Result, RowAddress, RowSpace, Segment, TaskOutput, codec,
};
use stagedex_generator::{Generator, GeneratorOptions, NeighborSearch, VectorDistribution};
use stagedex_index::{IndexType, MemoryTable, RowBatch, RowSource, TaskContext, run_graph_locally};
use stagedex_vector::VectorIndex;

use crate::category_filter::CATEGORIES;
use crate::files::DirectoryFiles;

pub const FRAGMENT_ROW_COUNT: u64 = 25_000;
pub const MAX_LIMIT: usize = 100;
pub const DESCRIPTION_FILE_NAME: &str = "description";
const BATCH_ROW_COUNT: usize = 1024;
const INDEX_FILE_PREFIXES: [&str; 5] = ["model", "directory", "partition-", "records-", "refine-"];

#[derive(clap::Args, Serialize, Deserialize)]
pub struct BuildArguments {
    /// A multiple of 25,000
    #[arg(long)]
    pub row_count: u64,
    /// The rows are `manifold` under cosine above 256, and otherwise `mixture` under l2
    #[arg(long, default_value_t = 768)]
    pub dimension: usize,
    #[arg(long, default_value_t = 1)]
    shard_count: u64,
    #[arg(long)]
    partition_count: Option<u32>,
    #[arg(long, default_value_t = 500)]
    pub query_count: u64,
    /// An existing directory for the intermediate files, which are twice as large as the index
    #[arg(long)]
    scratch_directory: Option<PathBuf>,
}

impl BuildArguments {
    pub fn create_generator(&self) -> Result<(Generator, Metric)> {
        let (distribution, metric) = match self.dimension {
            ..=256 => (VectorDistribution::Mixture, Metric::L2),
            _ => (VectorDistribution::Manifold, Metric::Cosine),
        };
        let options = GeneratorOptions {
            dimension: self.dimension as u32,
            distribution,
            ..GeneratorOptions::default()
        };
        Ok((Generator::new(options)?, metric))
    }
}

#[derive(Serialize, Deserialize)]
pub struct IndexDescription {
    pub arguments: BuildArguments,
    pub segments: Vec<Segment>,
    /// By fragment id, as [`crate::files::GeneratedRefineFiles`] expects them.
    pub derived_files: Vec<Vec<DerivedFile>>,
    /// The ids of each query's nearest rows: of all rows, and then of each of [`CATEGORIES`].
    pub neighbors: Vec<Vec<Vec<u64>>>,
}

struct BuildContext<'a> {
    files: DirectoryFiles<'a>,
    scratch_directory: Option<PathBuf>,
    file_count: AtomicU32,
    generator: Generator,
    dimension: usize,
}

impl BuildContext<'_> {
    fn generate_batch(&self, ids: &[u64]) -> RecordBatch {
        let mut values = vec![0.0; ids.len() * self.dimension];
        for (&id, vector) in ids.iter().zip(values.chunks_mut(self.dimension)) {
            self.generator.generate_embedding(id, vector);
        }
        let item = Arc::new(Field::new_list_field(DataType::Float32, false));
        let vectors = FixedSizeListArray::new(
            item,
            self.dimension as i32,
            Arc::new(Float32Array::from(values)),
            None,
        );
        let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(
            ids.iter().map(|&it| it as i64),
        ));
        RecordBatch::try_from_iter([("id", keys), ("embedding", Arc::new(vectors))])
            .expect("the columns have equal lengths")
    }

    fn find_neighbors(&self, ids: &[u64], queries: &[Vec<f32>], metric: Metric) -> Vec<Vec<u64>> {
        let create_search = || NeighborSearch::new(queries, metric, MAX_LIMIT);
        let add_chunk = |mut search: NeighborSearch, (index, ids): (usize, &[u64])| {
            // A search numbers the rows of a batch consecutively from its first key.
            let first_position =
                Int64Array::from_value((index * BATCH_ROW_COUNT) as i64, ids.len());
            let batch = self.generate_batch(ids);
            let columns = vec![Arc::new(first_position), batch.column(1).clone()];
            search.add_batch(
                &RecordBatch::try_new(batch.schema(), columns).expect("the types are unchanged"),
            );
            search
        };
        let searches = ids
            .par_chunks(BATCH_ROW_COUNT)
            .enumerate()
            .with_min_len(64)
            .fold(create_search, add_chunk);
        let search = searches.reduce(create_search, NeighborSearch::merge_search);
        let list_ids = |rows: &Vec<(f32, u64)>| rows.iter().map(|it| ids[it.1 as usize]).collect();
        search.neighbors.iter().map(list_ids).collect()
    }
}

impl RowSource for BuildContext<'_> {
    fn scan_rows(
        &self,
        slices: &[FragmentSlice],
        columns: &[&str],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        for FragmentSlice { fragment, offsets } in slices {
            let first_id = u64::from(fragment.id) * FRAGMENT_ROW_COUNT;
            for offsets in Vec::from_iter(offsets.clone()).chunks(BATCH_ROW_COUNT) {
                let batch = self.generate_batch(&Vec::from_iter(
                    offsets.iter().map(|&it| first_id + u64::from(it)),
                ));
                visit(RowBatch {
                    addresses: offsets
                        .iter()
                        .map(|&it| RowAddress::new(fragment.id, it))
                        .collect(),
                    columns: columns.iter().map(|name| batch[*name].clone()).collect(),
                })?;
            }
        }
        Ok(())
    }
}

impl TaskContext for BuildContext<'_> {
    fn files(&self) -> &dyn FileSource {
        &self.files
    }

    fn rows(&self) -> &dyn RowSource {
        self
    }

    fn write_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        let path = format!("{}-{name}", self.file_count.fetch_add(1, Relaxed));
        if let Some(scratch) = &self.scratch_directory
            && !INDEX_FILE_PREFIXES.iter().any(|it| name.starts_with(it))
        {
            symlink(scratch.join(&path), self.files.0.join(&path)).map_err(Error::internal)?;
        }
        self.files.write_file(&path, &chunks)
    }

    fn report_progress(&self) -> Result<()> {
        Ok(())
    }
}

pub fn build_index(directory: &Path, arguments: BuildArguments) -> Result<()> {
    std::fs::create_dir(directory).map_err(Error::internal)?;
    let (generator, metric) = arguments.create_generator()?;
    let context = BuildContext {
        files: DirectoryFiles(directory),
        scratch_directory: arguments.scratch_directory.clone(),
        file_count: AtomicU32::new(0),
        generator,
        dimension: arguments.dimension,
    };
    let table = MemoryTable::new(
        "id",
        vec![context.generate_batch(&Vec::from_iter(0..FRAGMENT_ROW_COUNT))],
    );
    let (first, fragment_count) = (
        table.create_row_space().fragments()[0].clone(),
        arguments.row_count / FRAGMENT_ROW_COUNT,
    );
    let create_fragment = |id| {
        Arc::new(Fragment {
            id,
            ..(*first).clone()
        })
    };
    let get_start = |shard| shard * fragment_count / arguments.shard_count * FRAGMENT_ROW_COUNT;
    let kind = IndexKind::Vector {
        column: "embedding".into(),
        metric,
        partition_count: arguments.partition_count,
        quantizer: None,
        target_recall: None,
    };
    let request = PlanRequest {
        spec: &IndexSpec {
            name: "vectors".into(),
            kind,
        },
        schema: &table.schema,
        rows: &RowSpace::new((0..fragment_count as u32).map(create_fragment).collect()),
        shard_row_ranges: &Vec::from_iter(
            (0..arguments.shard_count).map(|it| get_start(it)..get_start(it + 1)),
        ),
        base_segment: None,
        replaced_segment: None,
        query_sample: None,
        task_row_count: None,
        parallelism: 32,
        task_memory_bytes: 3 << 30,
        min_read_bytes: 1,
    };
    let run_task = |task: &_, _| -> Result<TaskOutput> { VectorIndex.run_task(task, &context) };
    let build = run_graph_locally(&VectorIndex, &request, &run_task)?;
    for entry in std::fs::read_dir(directory)
        .map_err(Error::internal)?
        .flatten()
    {
        let mut files = build.segments.iter().flat_map(|it| &it.files);
        if !files.any(|it| *it.path == entry.file_name()) {
            std::fs::remove_file(entry.path()).map_err(Error::internal)?;
        }
    }

    let mut derived_files = vec![Vec::new(); fragment_count as usize];
    for (id, mut derived) in build.derived_files {
        derived.file.checksum =
            u64::from(id) * FRAGMENT_ROW_COUNT + u64::from(derived.offsets.start) + 1;
        derived_files[id as usize].push(derived);
    }
    let (generator, ids) = (&context.generator, 0..fragment_count * FRAGMENT_ROW_COUNT);
    let queries =
        Vec::from_iter((0..arguments.query_count).map(|it| generator.generate_vector_query(it)));
    let mut neighbors = vec![generator.find_neighbors(ids.clone(), &queries, metric, MAX_LIMIT)];
    for category in CATEGORIES {
        let matches: Vec<_> = ids
            .clone()
            .into_par_iter()
            .filter(|&id| generator.generate_category(id) == usize::from(category))
            .collect();
        neighbors.push(context.find_neighbors(&matches, &queries, metric));
    }
    let description = IndexDescription {
        arguments,
        segments: build.segments,
        derived_files,
        neighbors,
    };
    context
        .files
        .write_file(DESCRIPTION_FILE_NAME, &[codec::encode(&description)])
        .map(drop)
}
