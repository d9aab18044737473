//! Recognizes the format of an import's source, and lists its files.

use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_build::{ImportRequest, SourceFormat};
use stagedex_core::{Error, Result};
use stagedex_lakehouse::{TableFile, TableLayout, list_delta_snapshot, list_iceberg_snapshot};
use stagedex_rows::{is_order_unambiguous, sort_by_name};
use stagedex_storage::{SourceBucket, SourceObject, SourceUrl};

use super::listing::{MAX_OBJECT_COUNT, SourceListing};
use super::object_reader::SourceReader;
use crate::context::AttemptFiles;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum SourceFile {
    /// Plain Parquet below the source, pinned by its ETag.
    Object(SourceObject),
    /// A file of a snapshot, which its table format never changes.
    Table(TableFile),
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SourceFiles {
    pub files: Vec<SourceFile>,
    /// Present for a snapshot.
    pub layout: Option<TableLayout>,
}

impl SourceFiles {
    pub fn iterate_objects(&self) -> impl Iterator<Item = &SourceObject> {
        self.files.iter().filter_map(|file| match file {
            SourceFile::Object(object) => Some(object),
            SourceFile::Table(_) => None,
        })
    }

    /// Whether each file of an upsert is older than the next.
    pub fn has_order(&self) -> bool {
        let paths = Vec::from_iter(self.iterate_objects().map(|it| Path::new(&it.key)));
        self.layout.is_none()
            && (paths.windows(2)).all(|pair| is_order_unambiguous(pair[0], pair[1]))
    }
}

/// The fields of a request that select its files.
#[derive(Serialize, Deserialize)]
pub(super) struct SourceOptions {
    format: Option<SourceFormat>,
    version: Option<i64>,
    ignore_extensions: bool,
}

fn is_iceberg_metadata(url: &SourceUrl) -> bool {
    url.key()
        .trim_end_matches(".gz")
        .ends_with(".metadata.json")
}

impl SourceOptions {
    /// Refuses the combinations that are invalid whatever the store holds.
    pub fn from_request(request: &ImportRequest) -> Result<Self> {
        let options = Self {
            format: request.format,
            version: request.source_version,
            ignore_extensions: request.ignore_extensions,
        };
        let source = request.source.parse()?;
        options
            .format
            .map_or(Ok(()), |format| options.check_format(format, &source))?;
        Ok(options)
    }

    fn check_format(&self, format: SourceFormat, source: &SourceUrl) -> Result<()> {
        match format {
            SourceFormat::Parquet if self.version.is_some() => Err(Error::invalid_input(format!(
                "source_version needs a Delta Lake or Iceberg table, but {source} is read as Parquet"
            ))),
            // The newest file in `metadata/` may be that of a commit that failed.
            SourceFormat::Iceberg if !is_iceberg_metadata(source) => {
                Err(Error::invalid_input(format!(
                    "source {source} is no *.metadata.json; pass the metadata location that the \
                     table's catalog has"
                )))
            }
            _ => Ok(()),
        }
    }

    fn choose_format(&self, bucket: &SourceBucket, files: &AttemptFiles) -> Result<SourceFormat> {
        let log_prefix = format!("{}/_delta_log/", bucket.url().key());
        let probe_log =
            || files.block_on(bucket.probe_prefix(log_prefix.trim_start_matches('/'), 1));
        Ok(match self.format {
            Some(format) => format,
            None if is_iceberg_metadata(bucket.url()) => SourceFormat::Iceberg,
            None if !probe_log()?.is_empty() => SourceFormat::Delta,
            None => SourceFormat::Parquet,
        })
    }

    /// The objects of an upsert have the order in which `stagedex upsert` applies files.
    pub fn list_files(
        &self,
        bucket: &SourceBucket,
        reader: &SourceReader,
        files: &AttemptFiles,
        is_upsert: bool,
    ) -> Result<SourceFiles> {
        let format = self.choose_format(bucket, files)?;
        self.check_format(format, bucket.url())?;
        let list_snapshot = match format {
            SourceFormat::Delta => list_delta_snapshot,
            SourceFormat::Iceberg => list_iceberg_snapshot,
            SourceFormat::Parquet => {
                let mut objects = SourceListing::new(bucket, reader, files)
                    .list_objects(self.ignore_extensions)?;
                if is_upsert {
                    objects = sort_by_name(objects, |object| Path::new(&object.key));
                }
                return Ok(SourceFiles {
                    files: objects.into_iter().map(SourceFile::Object).collect(),
                    layout: None,
                });
            }
        };
        let snapshot = reader.run_decoder(|| {
            list_snapshot(
                Arc::new(reader.clone()),
                bucket.url(),
                self.version,
                MAX_OBJECT_COUNT,
            )
        })?;
        Ok(SourceFiles {
            files: snapshot.files.into_iter().map(SourceFile::Table).collect(),
            layout: Some(snapshot.layout),
        })
    }
}
