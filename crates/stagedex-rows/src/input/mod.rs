//! Decoding and validation of the rows that users send.

mod conversion;
mod declared_schema;
mod directories;
mod embeddings;
mod expansion;
mod extra_casts;
mod inferred_columns;
mod ipc;
mod ipc_views;
mod json_inference;
mod json_lines;
mod json_numbers;
mod json_parser;
mod json_times;
mod json_values;
mod line_chunks;
mod local_times;
mod normalizer;
mod omissions;
mod pandas_metadata;
mod parquet_calendars;
mod parquet_codecs;
mod parquet_deltas;
mod parquet_file;
mod parquet_int96;
mod parquet_pages;
mod parquet_schema;
mod parquet_zones;
mod partition_paths;
mod partition_types;
mod process_memory;
mod schema_inference;
mod source;
mod survey;
mod thrift_cursor;
mod time_survey;
mod untyped_survey;
mod utf16;
mod vectors;
mod widening;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use arrow_array::RecordBatch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{ColumnType, Error, Result, Schema};

pub(crate) use conversion::{convert_exactly, is_64_bit_integer};
pub use declared_schema::{declare_schema, parse_column_type};
use inferred_columns::{align_inferred_columns, align_typed_columns};
use normalizer::{MissingColumns, Normalizer};
pub use omissions::{FieldPath, Omissions, PartialRows, find_field_values};
pub use partition_paths::join_input_path;
pub use partition_types::PartitionTypes;
pub use process_memory::{DecoderDemand, limit_decoder_memory};
use source::Source;
pub use source::{InputReader, InputSpool};
use survey::widen_columns;
use time_survey::TimeSurvey;
use untyped_survey::UntypedSurvey;
use widening::NumberSurvey;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputFormat {
    Parquet,
    ArrowStream,
    JsonLines,
}

impl InputFormat {
    const ALL: [Self; 3] = [Self::Parquet, Self::ArrowStream, Self::JsonLines];

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Parquet => "application/vnd.apache.parquet",
            Self::ArrowStream => "application/vnd.apache.arrow.stream",
            Self::JsonLines => "application/x-ndjson",
        }
    }

    /// Parses the value of a `Content-Type` header, whose parameters are ignored.
    pub fn from_content_type(header: &str) -> Result<Self> {
        let media_type = header.split(';').next().unwrap_or_default().trim();
        let matches = |format: &Self| format.content_type().eq_ignore_ascii_case(media_type);
        Self::ALL.into_iter().find(matches).ok_or_else(|| {
            let expected = Self::ALL.map(Self::content_type).join(", ");
            Error::invalid_input(format!("Content-Type {header:?} is not one of {expected}"))
        })
    }

    /// Whether the extension of `path` indicates gzip or Zstandard.
    pub fn is_compressed_path(path: &Path) -> bool {
        let extension = path.extension().unwrap_or_default();
        ["gz", "zst"]
            .iter()
            .any(|name| extension.eq_ignore_ascii_case(name))
    }

    /// Returns the format that the extension of `path` indicates.
    pub fn from_path(path: &Path) -> Option<Self> {
        match path.extension()?.to_str()?.to_ascii_lowercase().as_str() {
            "parquet" | "parq" | "pq" => Some(Self::Parquet),
            "arrows" | "arrow" => Some(Self::ArrowStream),
            "jsonl" | "ndjson" | "json" => Some(Self::JsonLines),
            _ if Self::is_compressed_path(path) => Self::from_path(path.file_stem()?.as_ref())
                .filter(|format| *format == Self::JsonLines),
            _ => None,
        }
    }
}

/// Consecutive rows of an input that can be decoded independently of the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputPart {
    first_row: u64,
    stored_bytes: u64,
    /// Used for Parquet only; the other formats have one part.
    row_groups: Range<usize>,
}

impl InputPart {
    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }
}

/// Decoded rows that are not yet validated.
struct RawBatch {
    rows: RecordBatch,
    /// The line of each row of JSON Lines; otherwise empty.
    line_numbers: Vec<u64>,
    omissions: Omissions,
}

impl From<RecordBatch> for RawBatch {
    fn from(mut rows: RecordBatch) -> Self {
        Self {
            omissions: omissions::extract_markers(&mut rows),
            rows,
            line_numbers: Vec::new(),
        }
    }
}

type RawBatches = Box<dyn Iterator<Item = Result<RawBatch>>>;

/// A problem with the value at index `row` of an array.
struct ValueError {
    row: usize,
    message: String,
}

/// Returns the location of a value. Rows count from 0 and lines from 1.
fn format_location(row: u64, line_number: Option<u64>, column: Option<&str>) -> String {
    let line = line_number.map(|line| format!(" (line {line})"));
    let column = column.map(|name| format!(", column {name:?}"));
    format!(
        "row {row}{}{}",
        line.unwrap_or_default(),
        column.unwrap_or_default()
    )
}

/// One file or request body. It can be decoded any number of times, and clones share its bytes.
#[derive(Clone)]
pub struct Input {
    /// A path, whose directories of the form `NAME=VALUE` supply columns; see [`join_input_path`].
    name: String,
    has_partitions: bool,
    partition_types: PartitionTypes,
    format: InputFormat,
    source: Source,
    fingerprint: u128,
    /// The vector columns that refuse a value whose digits `f32` would lose.
    exact_vector_names: Vec<String>,
}

impl Input {
    fn new(name: &str, format: InputFormat, source: Source, fingerprint: u128) -> Self {
        Self {
            name: name.into(),
            has_partitions: true,
            partition_types: PartitionTypes::default(),
            format,
            source,
            fingerprint,
            exact_vector_names: Vec::new(),
        }
    }

    /// `name` identifies the input in error messages.
    pub fn from_bytes(name: &str, format: InputFormat, content: Bytes) -> Self {
        let fingerprint = twox_hash::XxHash3_128::oneshot(&content);
        Self::new(name, format, Source::Memory(content), fingerprint)
    }

    /// Returns a Parquet input of `size_bytes` that is read on demand. Its fingerprint is 0. Its
    /// errors quote no value of a row, because an import stores them.
    pub fn from_reader(name: &str, reader: Arc<dyn InputReader>, size_bytes: u64) -> Self {
        Self::new(
            name,
            InputFormat::Parquet,
            Source::Remote(reader, size_bytes),
            0,
        )
    }

    /// Returns this input as one of several, whose partitions give a new table `partition_types`.
    #[must_use]
    pub fn with_partition_types(self, partition_types: PartitionTypes) -> Self {
        Self {
            partition_types,
            ..self
        }
    }

    /// Returns this input with no values from the directories in its name.
    #[must_use]
    pub fn without_partitions(&self) -> Self {
        Self {
            has_partitions: false,
            ..self.clone()
        }
    }

    /// Returns this input as a later one of a write whose earlier inputs changed `table_schema` to
    /// `schema`. Where they made a vector without an embedding's name, this input may not lose digits:
    /// in a single input, its values would have made a list.
    #[must_use]
    pub fn with_exact_vectors(&self, table_schema: &Schema, schema: &Schema) -> Self {
        let list_vector_names = |schema: &Schema| -> Vec<String> {
            let columns = schema.columns.iter();
            let vectors = columns.filter(|it| matches!(it.column_type, ColumnType::Vector { .. }));
            vectors.map(|column| column.name.clone()).collect()
        };
        let (table_names, mut names) = (list_vector_names(table_schema), list_vector_names(schema));
        names.retain(|name| !table_names.contains(name) && !embeddings::is_embedding_name(name));
        Self {
            exact_vector_names: names,
            ..self.clone()
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.source.len()
    }

    /// A hash of everything that supplies values: the input's bytes, and the partitions in its name.
    pub fn fingerprint(&self) -> u128 {
        directories::hash_partitions(self, self.fingerprint)
    }

    /// Returns the schema in which a table with `table_schema` stores this input: the inferred one
    /// if the table has no columns, and otherwise the table's, widened as the input requires.
    /// [`Schema::merge_types`] applies it to the table.
    pub fn choose_schema(&self, table_schema: &Schema) -> Result<Schema> {
        if table_schema.columns.is_empty() {
            let inferred = self.infer_schema(&table_schema.key)?;
            return Ok(inferred.unwrap_or_else(|| table_schema.clone()));
        }
        self.guard_decoder(|| self.widen_schema(table_schema.clone()))
    }

    /// Returns those of `names` that this input has as a column, even of nulls, or as a partition.
    pub fn find_column_names(&self, names: &[String]) -> Result<Vec<String>> {
        let are_present = self.guard_decoder(|| survey::find_columns(self, names))?;
        let names = names.iter().zip(are_present);
        let found = names
            .filter(|(name, is_present)| *is_present || directories::has_partition(self, name));
        Ok(found.map(|(name, _)| name.clone()).collect())
    }

    /// Returns the schema that this input gives to a table whose key column is `key`, or `None`
    /// if the input has no rows.
    pub fn infer_schema(&self, key: &str) -> Result<Option<Schema>> {
        self.guard_decoder(|| {
            self.check_compressed_size()?;
            let infer = |batches| schema_inference::infer_schema(batches, key);
            let schema = match self.format {
                InputFormat::JsonLines => json_inference::infer_schema(&self.source, key)?,
                InputFormat::ArrowStream => infer(ipc::read_batches(&self.source))?,
                InputFormat::Parquet => {
                    infer(parquet_file::read_batches(&self.source, None, None)?)?
                }
            };
            let complete =
                |schema| self.widen_schema(directories::add_partition_columns(schema, self)?);
            schema.map(complete).transpose()
        })
    }

    fn widen_schema(&self, mut schema: Schema) -> Result<Schema> {
        let earlier = schema.clone();
        widen_columns::<UntypedSurvey>(self, &mut schema)?;
        schema_inference::check_widened_schema(&earlier, &schema)?;
        widen_columns::<NumberSurvey>(self, &mut schema)?;
        widen_columns::<TimeSurvey>(self, &mut schema)?;
        directories::fix_partition_types(&mut schema, self);
        Ok(schema)
    }

    /// Splits the input into parts of about `part_bytes` of decoded data, where its format allows.
    pub fn split_parts(&self, part_bytes: u64) -> Result<Vec<InputPart>> {
        match self.format {
            InputFormat::Parquet => {
                self.guard_decoder(|| parquet_file::split_parts(&self.source, part_bytes))
            }
            _ => Ok(vec![InputPart {
                first_row: 0,
                stored_bytes: self.source.len(),
                row_groups: 0..0,
            }]),
        }
    }

    /// Returns the validated rows of `part`, in batches of at most about 8 MiB whose schema is
    /// [`crate::create_arrow_schema`] of `schema`. The iterator ends after an error.
    pub fn read_part(
        &self,
        part: &InputPart,
        schema: &Schema,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
        let batches = self.normalize_part(part, schema, MissingColumns::Refuse)?;
        Ok(batches.map(|batch| Ok(batch?.rows)))
    }

    /// Like [`Self::read_part`], but the rows may omit any column except the key.
    pub fn read_partial_rows(
        &self,
        part: &InputPart,
        schema: &Schema,
    ) -> Result<impl Iterator<Item = Result<PartialRows>>> {
        self.normalize_part(part, schema, MissingColumns::Allow)
    }

    fn normalize_part(
        &self,
        part: &InputPart,
        schema: &Schema,
        missing_columns: MissingColumns,
    ) -> Result<impl Iterator<Item = Result<PartialRows>>> {
        let mut normalizer = Some(self.guard_decoder(|| {
            self.check_compressed_size()?;
            let mut batches = match self.format {
                InputFormat::JsonLines => json_lines::read_batches(&self.source, schema)?,
                InputFormat::ArrowStream => {
                    align_inferred_columns(ipc::read_batches(&self.source), schema)
                }
                InputFormat::Parquet => parquet_file::read_batches(&self.source, Some(part), None)?,
            };
            batches = align_typed_columns(batches, schema);
            if missing_columns == MissingColumns::Allow {
                self.check_pandas_index(schema)?;
            }
            Normalizer::new(
                directories::fill_partition_columns(batches, self, schema, missing_columns)?,
                schema,
                missing_columns,
                self,
                part,
            )
        })?);
        Ok(std::iter::from_fn(move || {
            let active = normalizer.as_mut()?;
            let batch = self.guard_decoder(|| active.read_batch());
            normalizer.take_if(|_| batch.is_err());
            batch.transpose()
        }))
    }

    /// Fails if the unnamed index of this input's frame would replace the one that the table stores.
    fn check_pandas_index(&self, table_schema: &Schema) -> Result<()> {
        if !table_schema
            .columns
            .iter()
            .any(|column| pandas_metadata::is_level_name(&column.name))
        {
            return Ok(());
        }
        let schema = match self.format {
            InputFormat::JsonLines => None,
            InputFormat::Parquet => Some(parquet_file::read_arrow_schema(&self.source)?),
            InputFormat::ArrowStream => {
                let batch = ipc::read_batches(&self.source).next().transpose()?;
                batch.map(|batch| batch.rows.schema())
            }
        };
        schema.map_or(Ok(()), |schema| {
            pandas_metadata::check_unnamed_levels(&schema)
        })
    }

    /// Compression is recognized by the first bytes, so only the name shows that all are missing.
    fn check_compressed_size(&self) -> Result<()> {
        if self.source.len() == 0 && InputFormat::is_compressed_path(Path::new(&self.name)) {
            return Err(Error::invalid_input(
                "the compressed data is truncated: it has 0 bytes",
            ));
        }
        Ok(())
    }

    /// Names the input in errors. The Arrow and Parquet decoders panic on some corrupt files.
    fn guard_decoder<T>(&self, decode: impl FnOnce() -> Result<T>) -> Result<T> {
        let result = catch_unwind(AssertUnwindSafe(decode));
        let result = result.unwrap_or_else(|_| Err(Error::invalid_input("the content is corrupt")));
        result.map_err(|error| error.with_context(&self.name))
    }
}
