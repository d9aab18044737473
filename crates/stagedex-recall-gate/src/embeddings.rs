//! Cases of real embeddings, from the files that `python -m benchmarks.embeddings` writes.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use stagedex_core::Metric::{Cosine, Dot, L2};

use crate::case::Case;
use crate::dataset::Dataset;
use crate::sampler::{Matrix, Sampler, select_rows};

/// Each subdirectory of `directory` has `rows.npy`, and another `.npy` file for each kind of query.
pub fn list_embedding_cases(directory: &Path) -> Result<Vec<Case>> {
    let mut cases = Vec::new();
    for path in list_paths(directory)?.into_iter().filter(|it| it.is_dir()) {
        let name = path.file_name().unwrap_or_default().display().to_string();
        let case = Case::from_source(name, Arc::new(move |sampler| read_dataset(&path, sampler)));
        cases.extend(case.clone().expand_metrics(&[Cosine, Dot]));
        cases.extend(case.with_shards(4).with_filters().expand_metrics(&[L2]));
    }
    ensure!(
        !cases.is_empty(),
        "{} has no subdirectory",
        directory.display()
    );
    Ok(cases)
}

fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = directory
        .read_dir()
        .with_context(|| format!("cannot list {}", directory.display()))?;
    let mut paths = entries
        .map(|entry| Ok(entry?.path()))
        .collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

fn read_dataset(directory: &Path, sampler: &Sampler) -> Result<Dataset> {
    let rows_path = directory.join("rows.npy");
    let rows = read_matrix(&rows_path)?;
    let mut dataset = Dataset::new(sample_evenly(&rows, sampler.scale_count(rows.nrows())));
    for path in list_paths(directory)? {
        if path != rows_path && path.extension().is_some_and(|it| it == "npy") {
            let queries = sample_evenly(&read_matrix(&path)?, sampler.query_count);
            ensure!(
                queries.ncols() == rows.ncols(),
                "{} must have {} columns",
                path.display(),
                rows.ncols()
            );
            dataset = dataset.with_queries(
                &path.file_stem().unwrap_or_default().to_string_lossy(),
                queries,
            );
        }
    }
    ensure!(
        !dataset.queries.is_empty(),
        "{} has no file of queries",
        directory.display()
    );
    Ok(dataset)
}

fn sample_evenly(rows: &Matrix, max_count: usize) -> Matrix {
    let count = max_count.min(rows.nrows());
    select_rows(rows, (0..count).map(|index| index * rows.nrows() / count))
}

fn read_matrix(path: &Path) -> Result<Matrix> {
    let file = File::open(path).and_then(|file| npyz::NpyFile::new(BufReader::new(file)));
    let file = file.with_context(|| format!("cannot read {}", path.display()))?;
    let (&[row_count, dimension], npyz::Order::C) = (file.shape(), file.order()) else {
        bail!("{} is not a matrix in row-major order", path.display());
    };
    Ok(Matrix::from_shape_vec(
        (row_count as usize, dimension as usize),
        file.into_vec()?,
    )?)
}
