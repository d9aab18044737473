//! Assembles rows into one fragment file.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, RecordBatch, downcast_integer_array};
use arrow_schema::{DataType, Field, FieldRef, Fields, SchemaRef, TimeUnit};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnChunk, ArrowColumnWriter, compute_leaves};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use stagedex_core::{
    Column, ColumnType, Error, FileRef, Fragment, FragmentId, Key, MemoryFiles, Result, Schema,
    VectorElementType, codec,
};
use stagedex_index::read_key;

use super::chunk_list::{FileAssembler, Placeholder};
use super::layout::{ColumnLayout, Layout, PlainKind, Trailer, ValueEncoding};
use super::plain_pages::PlainColumnEncoder;
use crate::array_size::measure_array;
use crate::{create_arrow_schema, replace_view_types};

const GENERIC_PAGE_ROW_COUNT: usize = 1024;
const GENERIC_PAGE_BYTES: usize = 32 << 10;
/// The footer's length and the magic number, which end every Parquet file.
const FOOTER_TAIL_BYTES: usize = 8;

/// A complete Parquet file, and the metadata that a manifest records about it.
pub struct EncodedFragment {
    /// The buffers whose concatenation is the file.
    pub chunks: Vec<Bytes>,
    /// The length of the Parquet footer, before which the checksum table belongs.
    pub footer_length: u64,
    pub row_count: u32,
    column_bytes: Vec<u64>,
    key_range: Option<(Key, Key)>,
    has_sorted_keys: bool,
}

impl EncodedFragment {
    /// Inserts the file into `files`, for tests and benchmarks.
    pub fn store_in_memory(self, files: &MemoryFiles, id: FragmentId) -> Fragment {
        let mut file = files.insert(&format!("fragments/{id}.parquet"), &self.chunks);
        file.checksum_offset -= self.footer_length;
        self.into_fragment(id, file)
    }

    /// Returns the metadata of this fragment, given the `file` that stores `chunks`.
    pub fn into_fragment(self, id: FragmentId, file: FileRef) -> Fragment {
        Fragment {
            id,
            file,
            row_count: self.row_count,
            column_bytes: self.column_bytes,
            deletions: None,
            key_range: self.key_range,
            has_sorted_keys: self.has_sorted_keys,
            derived_files: Vec::new(),
        }
    }
}

enum ColumnEncoder {
    Plain(PlainColumnEncoder),
    /// The column's field, and a writer for each of its Parquet leaf columns.
    Generic(FieldRef, Vec<ArrowColumnWriter>),
}

/// The default suits a table's fragments. The switches are for files that other tools load.
#[derive(Clone, Copy, Default)]
pub struct EncoderOptions {
    /// Declares vectors as fixed-size lists, which some Arrow readers cannot read if one is null.
    pub has_fixed_size_lists: bool,
    /// Leaves text uncompressed, which saves CPU and doubles its bytes. Bytes limit a build on a
    /// fleet, so it suits only local files. See `journal/fragment-compression.md`.
    pub has_plain_text: bool,
}

/// Encodes rows as they arrive; it retains no batch. The caller bounds the fragment's size.
pub struct FragmentEncoder {
    arrow_schema: SchemaRef,
    key_index: usize,
    definitions: Vec<Column>,
    options: EncoderOptions,
    columns: Vec<ColumnEncoder>,
    row_count: u32,
    column_bytes: Vec<u64>,
    key_range: Option<(Key, Key)>,
    has_sorted_keys: bool,
}

impl FragmentEncoder {
    pub fn new(schema: &Schema) -> Result<Self> {
        Self::with_options(schema, EncoderOptions::default())
    }

    pub fn with_options(schema: &Schema, options: EncoderOptions) -> Result<Self> {
        let arrow_schema = create_arrow_schema(schema)?;
        let fields = arrow_schema.fields().iter();
        let file_fields = fields
            .map(|field| declare_field(field, options, DataType::Float32))
            .collect();
        let (file, leaf_writers) = create_parquet_writer(file_fields).map_err(Error::internal)?;
        let mut leaf_writers = leaf_writers.into_iter().enumerate().peekable();
        let columns = arrow_schema
            .fields()
            .iter()
            .enumerate()
            .map(|(index, field)| {
                let is_own =
                    |(leaf, _): &_| file.schema_descr().get_column_root_idx(*leaf) == index;
                let writers = std::iter::from_fn(|| leaf_writers.next_if(is_own));
                let writers = writers.map(|(_, writer)| writer).collect();
                match PlainKind::from_type(field.data_type()) {
                    Some(kind) => {
                        // Every result and every upsert reads keys.
                        let is_plain_text = options.has_plain_text || *field.name() == schema.key;
                        let encoding = choose_encoding(field.data_type(), is_plain_text);
                        ColumnEncoder::Plain(PlainColumnEncoder::new(kind, encoding))
                    }
                    None => ColumnEncoder::Generic(field.clone(), writers),
                }
            });
        Ok(Self {
            columns: columns.collect(),
            key_index: schema.find_column(&schema.key)?.0,
            arrow_schema,
            definitions: schema.columns.clone(),
            options,
            row_count: 0,
            column_bytes: vec![0; schema.columns.len()],
            key_range: None,
            has_sorted_keys: true,
        })
    }

    pub fn row_count(&self) -> u32 {
        self.row_count
    }

    /// Returns the decoded size of the rows so far, which is the memory that they take.
    pub fn count_bytes(&self) -> u64 {
        self.column_bytes.iter().sum()
    }

    /// Appends `batch`, whose columns have the types of [`create_arrow_schema`].
    pub fn push_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let expected_types = self.arrow_schema.fields().iter().map(|f| f.data_type());
        if !expected_types.eq(batch.columns().iter().map(|array| array.data_type())) {
            let (actual, expected) = (batch.schema(), &self.arrow_schema);
            return Err(Error::internal(format!(
                "batch has schema {actual}, not {expected}"
            )));
        }
        if batch.num_rows() == 0 {
            return Ok(());
        }
        for (index, array) in batch.columns().iter().enumerate() {
            self.column_bytes[index] += measure_array(array);
            self.columns[index]
                .push_array(array)
                .map_err(Error::internal)?;
        }
        self.row_count += batch.num_rows() as u32;
        let (min, max, is_sorted) = compute_key_range(batch.column(self.key_index))?;
        self.has_sorted_keys &= is_sorted && self.key_range.iter().all(|(_, last)| *last < min);
        self.key_range = Some(match self.key_range.take() {
            Some((old_min, old_max)) => (min.min(old_min), max.max(old_max)),
            None => (min, max),
        });
        Ok(())
    }

    pub fn finish(mut self) -> Result<EncodedFragment> {
        let columns = self.definitions.iter().zip(&mut self.columns);
        let fields =
            columns
                .zip(self.arrow_schema.fields())
                .map(|((definition, encoder), field)| {
                    declare_field(
                        field,
                        self.options,
                        encoder.choose_element_type(&definition.column_type),
                    )
                });
        let (file, _) = create_parquet_writer(fields.collect()).map_err(Error::internal)?;
        let columns = self.definitions.into_iter().zip(self.columns);
        let (chunks, footer_length) = write_file(file, columns).map_err(Error::internal)?;
        Ok(EncodedFragment {
            chunks,
            footer_length: footer_length as u64,
            row_count: self.row_count,
            column_bytes: self.column_bytes,
            key_range: self.key_range,
            has_sorted_keys: self.has_sorted_keys,
        })
    }
}

fn choose_encoding(data_type: &DataType, is_plain_text: bool) -> Option<ValueEncoding> {
    match data_type {
        DataType::Utf8View if !is_plain_text => Some(ValueEncoding::Zstd),
        DataType::Int64 => Some(ValueEncoding::Int64),
        DataType::Float64 => Some(ValueEncoding::Float64),
        DataType::Date32 => Some(ValueEncoding::Days),
        DataType::Timestamp(TimeUnit::Microsecond, _) => Some(ValueEncoding::Microseconds),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => Some(ValueEncoding::Nanoseconds),
        _ => None,
    }
}

/// Returns `field` as the file declares it to other readers. `element_type` applies to a vector.
fn declare_field(field: &Field, options: EncoderOptions, element_type: DataType) -> Field {
    let data_type = match field.data_type() {
        DataType::FixedSizeList(_, dimension) => {
            let element = Field::new("element", element_type, false).into();
            if options.has_fixed_size_lists {
                DataType::FixedSizeList(element, *dimension)
            } else {
                DataType::List(element)
            }
        }
        other => replace_view_types(other),
    };
    Field::new(field.name(), data_type, true)
}

impl ColumnEncoder {
    /// Narrows a complete `Float16` column, unless a row of wider input would be rounded.
    fn choose_element_type(&mut self, column_type: &ColumnType) -> DataType {
        if let (Self::Plain(encoder), ColumnType::Vector { element_type, .. }) = (self, column_type)
            && *element_type == VectorElementType::Float16
            && encoder.narrow_vectors()
        {
            return DataType::Float16;
        }
        DataType::Float32
    }

    fn push_array(&mut self, array: &ArrayRef) -> Result<(), ParquetError> {
        match self {
            Self::Plain(encoder) => encoder.push_array(array),
            Self::Generic(field, writers) => {
                for (writer, leaf) in writers.iter_mut().zip(compute_leaves(field, array)?) {
                    writer.write(&leaf)?;
                }
            }
        }
        Ok(())
    }
}

fn create_parquet_writer(
    fields: Fields,
) -> Result<(SerializedFileWriter<FileAssembler>, Vec<ArrowColumnWriter>), ParquetError> {
    // Without a dictionary, a row is decoded from its own page alone.
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_data_page_row_count_limit(GENERIC_PAGE_ROW_COUNT)
        .set_data_page_size_limit(GENERIC_PAGE_BYTES)
        .set_write_batch_size(128);
    let schema = Arc::new(arrow_schema::Schema::new(fields));
    let writer = ArrowWriter::try_new(FileAssembler::default(), schema, Some(properties.build()))?;
    let (file, factory) = writer.into_serialized_writer()?;
    Ok((file, factory.create_column_writers(0)?))
}

enum ClosedChunk {
    Plain(ColumnCloseResult),
    Generic(ArrowColumnChunk),
}

/// Returns the file's content and the length of its footer.
fn write_file(
    mut file: SerializedFileWriter<FileAssembler>,
    columns: impl Iterator<Item = (Column, ColumnEncoder)>,
) -> Result<(Vec<Bytes>, usize), ParquetError> {
    let (mut offset, mut chunks, mut layouts) = (file.bytes_written(), Vec::new(), Vec::new());
    for (Column { name, .. }, column) in columns {
        let plain = match column {
            ColumnEncoder::Plain(encoder) => {
                let chunk = encoder.finish(file.schema_descr().column(chunks.len()), offset)?;
                file.inner_mut()
                    .replacements
                    .push_back((offset, chunk.content));
                offset += chunk.metadata.bytes_written as usize;
                chunks.push(ClosedChunk::Plain(chunk.metadata));
                Some(chunk.layout)
            }
            ColumnEncoder::Generic(_, writers) => {
                for writer in writers {
                    let chunk = writer.close()?;
                    offset += chunk.close().metadata.compressed_size() as usize;
                    chunks.push(ClosedChunk::Generic(chunk));
                }
                None
            }
        };
        layouts.push(ColumnLayout { name, plain });
    }
    file.inner_mut().tail_offset = Some(offset);
    let mut row_group = file.next_row_group()?;
    for chunk in chunks {
        match chunk {
            ClosedChunk::Plain(metadata) => {
                row_group.append_column(&Placeholder(metadata.bytes_written), metadata)?
            }
            ClosedChunk::Generic(chunk) => chunk.append_to_row_group(&mut row_group)?,
        }
    }
    row_group.close()?;
    assert_eq!(offset, file.bytes_written(), "the layout has wrong offsets");

    // Parquet refers to no offset inside its footer, so bytes can be inserted before it.
    let FileAssembler {
        mut content, tail, ..
    } = file.into_inner()?;
    let length_bytes = tail[tail.len() - FOOTER_TAIL_BYTES..].first_chunk();
    let footer_length = u32::from_le_bytes(*length_bytes.expect("the tail has 8 bytes")) as usize
        + FOOTER_TAIL_BYTES;
    let (offset_indexes, footer) = tail.split_at(tail.len() - footer_length);
    content.copy_bytes(offset_indexes);
    let is_plain = layouts.iter().all(|column| column.plain.is_some());
    let trailer = Trailer {
        page_index_offset: if is_plain { content.len() } else { offset } as u64,
        layout_offset: content.len() as u64,
    };
    content.copy_bytes(&codec::encode_stored(&Layout { columns: layouts }));
    content.copy_bytes(&trailer.encode());
    content.copy_bytes(footer);
    Ok((content.into_chunks(), footer_length))
}

/// Returns the truncated least and greatest of `keys`, which is not empty, and whether they ascend.
fn compute_key_range(keys: &dyn Array) -> Result<(Key, Key, bool)> {
    fn find_extreme_rows<T: Ord>(
        row_count: usize,
        get: impl Fn(usize) -> T,
    ) -> ([Option<usize>; 2], bool) {
        if (0..row_count).map(&get).is_sorted() {
            return ([Some(0), row_count.checked_sub(1)], true);
        }
        let get = |row: &usize| get(*row);
        let rows = [
            (0..row_count).min_by_key(get),
            (0..row_count).max_by_key(get),
        ];
        (rows, false)
    }
    let (rows, is_sorted) = downcast_integer_array!(
        keys => find_extreme_rows(keys.len(), |row| keys.value(row)),
        DataType::Utf8View => {
            let keys = keys.as_string_view();
            find_extreme_rows(keys.len(), |row| keys.value(row))
        }
        other => return Err(Error::internal(format!("key column has type {other}"))),
    );
    let [min, max] = rows.map(|row| read_key(keys, row.unwrap_or(0)));
    Ok((
        Fragment::truncate_key(&min?),
        Fragment::truncate_key(&max?),
        is_sorted,
    ))
}

/// Encodes `batch` as a fragment in `files`, for tests and benchmarks.
pub fn create_memory_fragment(
    files: &MemoryFiles,
    id: FragmentId,
    schema: &Schema,
    batch: &RecordBatch,
) -> Result<Fragment> {
    let mut encoder = FragmentEncoder::new(schema)?;
    encoder.push_batch(batch)?;
    Ok(encoder.finish()?.store_in_memory(files, id))
}
