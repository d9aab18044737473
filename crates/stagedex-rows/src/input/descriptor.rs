//! The bytes of an input, with its name and the options of its decoding.

use std::fs::File;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringTreemap;
use stagedex_core::{Cancellation, ColumnType, Error, Result, Schema};

use super::batches::InputPart;
use super::embeddings;
use super::format::InputFormat;
use super::json_examples::ExampleRow;
use super::line_chunks::LineChunkReader;
use super::partition_types::PartitionTypes;
use super::remote_file::{InputReader, RemoteFile};
use super::source::Source;
use super::table_view::TableView;

/// One file or request body. It can be decoded any number of times, and clones share its bytes.
#[derive(Clone)]
pub struct Input {
    /// A path, whose directories of the form `NAME=VALUE` supply columns; see [`crate::join_input_path`].
    pub(super) name: String,
    pub(super) has_partitions: bool,
    pub(super) partition_types: PartitionTypes,
    /// Columns that a new table gets from JSON Lines or CSV even if all rows omit them.
    pub(super) column_names: Box<[String]>,
    /// Untyped columns that another input of the same append gives the type `string`.
    pub(super) string_column_names: Box<[String]>,
    /// The nested fields that a new table gets from JSON Lines even if all rows omit them.
    pub(super) example_row: Arc<ExampleRow>,
    /// The names that the header of CSV may spell in another case.
    pub(super) table_column_names: Arc<[String]>,
    pub(super) cancellation: Option<Cancellation>,
    /// See [`Self::work_bytes`].
    work_bytes: u64,
    pub(super) view: Option<Arc<TableView>>,
    /// The indexes of the rows that surveys and reads leave out.
    pub(super) excluded_rows: Arc<RoaringTreemap>,
    /// The only part of Parquet that surveys read.
    pub(super) selected_part: Option<InputPart>,
    pub(super) format: InputFormat,
    pub(super) source: Source,
    pub(super) fingerprint: u128,
    /// The vector columns that refuse a value whose digits `f32` would lose.
    pub(super) exact_vector_names: Vec<String>,
}

impl Input {
    pub(super) fn new(name: &str, format: InputFormat, source: Source, fingerprint: u128) -> Self {
        Self {
            name: name.into(),
            has_partitions: true,
            partition_types: PartitionTypes::default(),
            column_names: Box::default(),
            string_column_names: Box::default(),
            example_row: Arc::default(),
            table_column_names: Arc::default(),
            cancellation: None,
            work_bytes: source.len(),
            view: None,
            excluded_rows: Arc::default(),
            selected_part: None,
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

    /// Returns an input that is read on demand from `file`, which is JSON Lines or CSV. Its
    /// fingerprint is 0.
    pub fn from_text_file(name: &str, format: InputFormat, file: File) -> io::Result<Self> {
        assert!(format.is_text(), "other formats map the file into memory");
        let size_bytes = file.metadata()?.len();
        Ok(Self::new(
            name,
            format,
            Source::File(Arc::new(file), size_bytes),
            0,
        ))
    }

    /// Returns a Parquet input of `size_bytes` that is read on demand. Its fingerprint is 0. Its
    /// errors quote no value of a row, because an import stores them.
    pub fn from_reader(name: &str, reader: Arc<dyn InputReader>, size_bytes: u64) -> Self {
        Self::new(
            name,
            InputFormat::Parquet,
            Source::Remote(Arc::new(RemoteFile::new(reader, size_bytes))),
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

    /// Returns this input as the first of several, whose rows have `column_names` among them.
    #[must_use]
    pub fn with_column_names(self, column_names: Vec<String>) -> Self {
        Self {
            column_names: column_names.into(),
            ..self
        }
    }

    /// Returns this input as one of several, which give the untyped columns `names` the type `string`.
    #[must_use]
    pub fn with_string_column_names(self, names: Vec<String>) -> Self {
        Self {
            string_column_names: names.into(),
            ..self
        }
    }

    /// Returns this input as the first of several, whose rows have the fields of `example_row` among them.
    #[must_use]
    pub fn with_example_row(self, example_row: ExampleRow) -> Self {
        Self {
            example_row: example_row.into(),
            ..self
        }
    }

    /// Returns this input for a table that has columns with `names`.
    pub(super) fn with_table_columns<'a>(&self, names: impl Iterator<Item = &'a String>) -> Self {
        let names = names.take_while(|_| self.format == InputFormat::Csv);
        Self {
            table_column_names: names.cloned().collect(),
            ..self.clone()
        }
    }

    /// Returns this input, all reads of which fail once `cancellation` does.
    #[must_use]
    pub fn with_cancellation(self, cancellation: Cancellation) -> Self {
        Self {
            cancellation: Some(cancellation),
            ..self
        }
    }

    /// Whether this is CSV, or JSON Lines that may be compressed.
    pub fn is_expanding_text(&self) -> bool {
        let is_plain = || matches!(&self.source, Source::Memory(it) if it.starts_with(b"{"));
        self.format == InputFormat::Csv || (self.format == InputFormat::JsonLines && !is_plain())
    }

    /// Sets [`Self::work_bytes`] of this text, up to a size above `max_bytes`. It blocks.
    #[must_use]
    pub fn measure_work(mut self, max_bytes: u64) -> Self {
        let text_bytes = LineChunkReader::measure_text(&self, max_bytes).unwrap_or(0);
        self.work_bytes = self.work_bytes.max(text_bytes);
        self
    }

    /// The size that decides how long decoding takes. After [`Self::measure_work`], compressed text and
    /// CSV count as plain JSON Lines.
    pub fn work_bytes(&self) -> u64 {
        self.work_bytes
    }

    /// Returns the rows that `view` sees in this input, which is Parquet. Its name supplies no values.
    #[must_use]
    pub fn with_view(&self, view: TableView) -> Self {
        Self {
            view: Some(Arc::new(view)),
            ..self.without_partitions()
        }
    }

    /// Returns this input without the rows at `row_indexes`, for a table that has a schema.
    #[must_use]
    pub fn without_rows(&self, row_indexes: RoaringTreemap) -> Self {
        assert!(self.view.is_none(), "a view has its own deleted rows");
        Self {
            excluded_rows: Arc::new(row_indexes),
            ..self.clone()
        }
    }

    /// Returns `part` of this Parquet input without the rows at `row_indexes`, for a table that has a
    /// schema. They count from the start of `part`, and skip the rows that a view deletes.
    #[must_use]
    pub fn select_part(
        &self,
        part: &InputPart,
        row_indexes: impl IntoIterator<Item = u64>,
    ) -> Self {
        let row_indexes = row_indexes.into_iter().map(|index| part.first_row + index);
        Self {
            excluded_rows: Arc::new(row_indexes.collect()),
            selected_part: Some(part.clone()),
            ..self.clone()
        }
    }

    /// Undoes [`Self::without_rows`] and [`Self::select_part`].
    pub(super) fn with_all_rows(&self) -> Self {
        Self {
            excluded_rows: Arc::default(),
            selected_part: None,
            ..self.clone()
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

    /// Whether this is one of the objects of an import.
    pub(super) fn is_imported(&self) -> bool {
        matches!(self.source, Source::Remote(_))
    }

    /// Returns all bytes of the input.
    pub fn read_content(&self) -> Result<Bytes> {
        let content = self.source.read_bytes(0, self.source.len() as usize);
        content.map_err(Error::unavailable)
    }

    pub fn size_bytes(&self) -> u64 {
        self.source.len()
    }
}
