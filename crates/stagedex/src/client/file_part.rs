//! Splits a file that exceeds the limit on a request body into parts of the same format.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;

use super::request::format_input_path;
use crate::api::RowFormat;

/// Consecutive rows of a file.
#[derive(Clone, Debug)]
pub struct FilePart {
    path: PathBuf,
    extent: Extent,
}

#[derive(Clone, Debug)]
enum Extent {
    /// The byte range of whole lines.
    Lines(Range<u64>),
    RowGroups(Arc<ParquetMetaData>, Range<usize>),
}

impl FilePart {
    /// Splits JSON Lines at line ends into parts of about `part_bytes`.
    pub fn split_lines(path: &Path, part_bytes: u64) -> Result<Vec<Self>> {
        let mut reader = BufReader::new(File::open(path)?);
        let length = reader.get_ref().metadata()?.len();
        let (mut parts, mut start) = (Vec::new(), 0);
        while start < length {
            let position = reader.seek(SeekFrom::Start(length.min(start + part_bytes)))?;
            let end = position + reader.skip_until(b'\n')? as u64;
            let (path, extent) = (path.to_owned(), Extent::Lines(start..end));
            parts.push(Self { path, extent });
            start = end;
        }
        Ok(parts)
    }

    /// Splits Parquet between row groups into parts of about `part_bytes`.
    pub fn split_parquet(path: &Path, part_bytes: u64) -> Result<Vec<Self>> {
        let metadata = Arc::new(ParquetMetaDataReader::new().parse_and_finish(&File::open(path)?)?);
        let (mut parts, mut start, mut size_bytes) = (Vec::new(), 0, 0);
        for (end, row_group) in (1..).zip(metadata.row_groups()) {
            size_bytes += row_group.compressed_size() as u64;
            if size_bytes >= part_bytes || end == metadata.num_row_groups() {
                let extent = Extent::RowGroups(metadata.clone(), start..end);
                parts.push(Self {
                    path: path.to_owned(),
                    extent,
                });
                (start, size_bytes) = (end, 0);
            }
        }
        Ok(parts)
    }

    pub(super) fn get_format(&self) -> RowFormat {
        match self.extent {
            Extent::Lines(_) => RowFormat::JsonLines,
            Extent::RowGroups(..) => RowFormat::Parquet,
        }
    }

    /// Names the file and the position from which the server's messages count rows.
    pub(super) fn get_name(&self) -> String {
        let path = format_input_path(&self.path);
        match &self.extent {
            Extent::Lines(range) => format!("{path} (from byte {})", range.start),
            Extent::RowGroups(metadata, range) => {
                let earlier_groups = metadata.row_groups()[..range.start].iter();
                let first_row: i64 = earlier_groups.map(|group| group.num_rows()).sum();
                format!("{path} (from row {first_row})")
            }
        }
    }

    /// Returns the part as a complete file. It blocks.
    pub(super) fn read_content(&self) -> Result<Bytes> {
        let file = File::open(&self.path)?;
        let content = match &self.extent {
            Extent::Lines(range) => {
                let mut content = vec![0; (range.end - range.start) as usize];
                file.read_exact_at(&mut content, range.start)?;
                content
            }
            Extent::RowGroups(metadata, range) => copy_row_groups(&file, metadata, range.clone())?,
        };
        Ok(content.into())
    }
}

/// Copies the encoded column chunks unchanged, under a new footer.
fn copy_row_groups(
    file: &File,
    metadata: &ParquetMetaData,
    range: Range<usize>,
) -> Result<Vec<u8>> {
    let source = metadata.file_metadata();
    let properties = WriterProperties::builder()
        .set_key_value_metadata(source.key_value_metadata().cloned())
        .build();
    let schema = source.schema_descr().root_schema_ptr();
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::new(properties))?;
    for row_group in &metadata.row_groups()[range] {
        let mut group_writer = writer.next_row_group()?;
        for column in row_group.columns() {
            let chunk = ColumnCloseResult {
                bytes_written: column.compressed_size() as u64,
                rows_written: row_group.num_rows() as u64,
                metadata: column.clone(),
                bloom_filter: None,
                column_index: None,
                offset_index: None,
            };
            group_writer.append_column(file, chunk)?;
        }
        group_writer.close()?;
    }
    Ok(writer.into_inner()?)
}

#[cfg(test)]
mod tests {
    use parquet::arrow::ArrowWriter;
    use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
    use stagedex_generator::{Generator, GeneratorOptions};

    use super::*;

    #[test]
    fn parts_hold_whole_lines() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "aaaaaa\nb\ncc\r\nd").unwrap();
        let parts = FilePart::split_lines(file.path(), 3).unwrap();
        let contents: Vec<_> = parts
            .iter()
            .map(|part| part.read_content().unwrap())
            .collect();
        assert_eq!(contents, ["aaaaaa\n", "b\ncc\r\n", "d"]);
    }

    #[test]
    fn parquet_parts_hold_every_row_once() {
        let generator = Generator::new(GeneratorOptions::default()).unwrap();
        let batches = [0..40, 40..80, 80..90].map(|ids| generator.generate_batch(ids));
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut writer = ArrowWriter::try_new(file.as_file(), batches[0].schema(), None).unwrap();
        for batch in &batches {
            writer.write(batch).unwrap();
            writer.flush().unwrap();
        }
        writer.close().unwrap();

        let parts = FilePart::split_parquet(file.path(), 1).unwrap();
        assert!(parts[2].get_name().ends_with("(from row 80)"));
        let read_part = |part: &FilePart| {
            ParquetRecordBatchReader::try_new(part.read_content().unwrap(), 100).unwrap()
        };
        let actual: Vec<_> = parts
            .iter()
            .flat_map(read_part)
            .map(Result::unwrap)
            .collect();
        assert_eq!(actual, batches);
    }
}
