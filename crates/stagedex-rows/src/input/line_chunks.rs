//! Splits text into chunks of whole lines, which are parsed in parallel.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use encoding_rs_io::DecodeReaderBytesBuilder;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use roaring::RoaringTreemap;
use stagedex_core::{Cancellation, Error, ErrorKind, Result};

use super::csv_dialect::CsvDialect;
use super::csv_records::{RecordScanner, find_quoted_fields};
use super::descriptor::Input;
use super::expansion::TOTAL_LIMIT;
use super::format::InputFormat;
use super::source::Source;
use super::utf16::Utf16Checker;

pub(super) const MAX_LINE_BYTES: u64 = 16 << 20;
const GZIP_MAGIC: &[u8] = &[0x1F, 0x8B];
const ZSTD_MAGIC: &[u8] = &[0x28, 0xB5, 0x2F, 0xFD];
const CHUNK_BYTES: usize = 1 << 20;
/// The mean length of a name up to which a record of CSV counts by its own bytes alone.
const ORDINARY_NAME_BYTES: usize = 32;
const MAX_THREAD_COUNT: usize = 8;
/// A group has two chunks for each thread, so that one slow thread does not delay it much.
const MAX_GROUP_CHUNK_COUNT: usize = 2 * MAX_THREAD_COUNT;

/// All inputs share it, so that loading leaves half of the cores to queries.
static THREAD_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = (core_count / 2).min(MAX_THREAD_COUNT);
    let builder = ThreadPoolBuilder::new().thread_name(|_| "line-parser".into());
    (thread_count > 1).then(|| builder.num_threads(thread_count).build().ok())?
});

/// Consecutive lines that are not blank.
pub(super) struct LineChunk {
    pub text: Vec<u8>,
    /// The number of each line, and its range in `text`. One longer than [`MAX_LINE_BYTES`] is cut.
    pub lines: Vec<(u64, Range<usize>)>,
    /// The number of lines in earlier chunks.
    pub first_row: u64,
    pub dialect: CsvDialect,
}

/// Returns the UTF-8 text of `content`, which may be compressed with gzip or Zstandard and may
/// start with a byte order mark. The JSON parser validates UTF-8.
fn open_text(source: &Source) -> io::Result<Box<dyn BufRead>> {
    let mut content = BufReader::with_capacity(64 << 10, source.create_reader(0));
    let start = content.fill_buf()?;
    let bytes: Box<dyn Read> = if start.starts_with(GZIP_MAGIC) {
        Box::new(flate2::bufread::MultiGzDecoder::new(content))
    } else if start.starts_with(ZSTD_MAGIC) {
        Box::new(zstd::Decoder::with_buffer(content)?)
    } else {
        Box::new(content)
    };
    let text = DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(Utf16Checker::new(bytes));
    Ok(Box::new(BufReader::with_capacity(256 << 10, text)))
}

fn report_read_error(error: io::Error) -> Error {
    if error.raw_os_error().is_some() {
        return Error::internal(error);
    }
    if let Some(cause) = error
        .get_ref()
        .and_then(|cause| cause.downcast_ref::<Error>())
    {
        return cause.clone();
    }
    Error::invalid_input(format!(
        "the compressed data is truncated or corrupt: {error}"
    ))
}

#[derive(Clone, Copy, Default)]
struct CsvLayout {
    /// 0 while the header is read.
    field_count: usize,
    /// What the names add to each record in JSON.
    name_bytes: usize,
    /// The part of `name_bytes` that counts as decoded.
    long_name_bytes: usize,
    has_quoted_header: bool,
}

pub(super) struct LineChunkReader {
    text: Box<dyn BufRead>,
    max_chunk_row_count: usize,
    line_count: u64,
    row_count: u64,
    excluded_rows: Arc<RoaringTreemap>,
    /// The excluded rows that were read, which `row_count` omits.
    excluded_count: u64,
    stored_bytes: u64,
    text_bytes: u64,
    /// The text ends early once `text_bytes` exceeds this.
    max_text_bytes: u64,
    cancellation: Option<Cancellation>,
    dialect: CsvDialect,
    has_unterminated_line: bool,
    /// Present for CSV, whose records take the place of lines.
    csv_layout: Option<CsvLayout>,
}

impl LineChunkReader {
    pub fn new(input: &Input, max_chunk_row_count: usize) -> Result<Self> {
        let source = &input.source;
        Ok(Self {
            text: open_text(source).map_err(report_read_error)?,
            max_chunk_row_count,
            line_count: 0,
            row_count: 0,
            excluded_rows: input.excluded_rows.clone(),
            excluded_count: 0,
            stored_bytes: source.len(),
            text_bytes: 0,
            max_text_bytes: u64::MAX,
            cancellation: input.cancellation.clone(),
            dialect: CsvDialect::default(),
            has_unterminated_line: false,
            csv_layout: None,
        })
    }

    /// Returns the first record and the number of its fields, and makes each later record one line.
    pub fn read_csv_header(&mut self) -> Result<Option<(LineChunk, usize)>> {
        let detected = CsvDialect::detect_from_header(&mut self.text, MAX_LINE_BYTES);
        let (dialect, prefix) = detected.map_err(report_read_error)?;
        let rest = std::mem::replace(&mut self.text, Box::new(io::empty()));
        self.text = Box::new(io::Cursor::new(prefix).chain(rest));
        (self.dialect, self.csv_layout) = (dialect, Some(CsvLayout::default()));
        let header = self.read_chunk(1)?;
        self.row_count = 0;
        let field_count = self.csv_layout.map_or(0, |layout| layout.field_count);
        Ok((field_count > 0).then_some((header, field_count)))
    }

    /// Returns the size of `input` as plain JSON Lines, or any size above `max_bytes` if it is larger.
    pub fn measure_text(input: &Input, max_bytes: u64) -> Result<u64> {
        let mut reader = Self::new(input, usize::MAX)?;
        reader.max_text_bytes = max_bytes;
        let mut is_valid = input.format != InputFormat::Csv || reader.read_csv_header().is_ok();
        let name_bytes = reader
            .csv_layout
            .map_or(0, |it| (it.name_bytes - it.long_name_bytes) as u64);
        loop {
            let size_bytes = reader.text_bytes + reader.row_count * name_bytes;
            // Decoding reports an error, and reads no further.
            if !is_valid || size_bytes > max_bytes {
                return Ok(size_bytes);
            }
            is_valid = (reader.read_chunk(usize::MAX)).is_ok_and(|chunk| !chunk.lines.is_empty());
        }
    }

    /// Whether every name in the header of CSV is in quotation marks.
    pub fn has_quoted_header(&self) -> bool {
        self.csv_layout.is_some_and(|it| it.has_quoted_header)
    }

    /// Whether the last line that was read has no line break.
    pub fn has_unterminated_line(&self) -> bool {
        self.has_unterminated_line
    }

    /// Returns the next chunks to parse at once, or none at the end. The first group has one.
    pub fn read_group(&mut self) -> Result<Vec<LineChunk>> {
        let max_chunk_count = match self.row_count {
            0 => 1,
            _ => MAX_GROUP_CHUNK_COUNT,
        };
        let (mut chunks, mut group_bytes) = (Vec::new(), 0);
        while chunks.len() < max_chunk_count && group_bytes < max_chunk_count * CHUNK_BYTES {
            let chunk = self.read_chunk(self.max_chunk_row_count)?;
            if chunk.lines.is_empty() {
                break;
            }
            group_bytes += chunk.text.len();
            chunks.push(chunk);
        }
        Ok(chunks)
    }

    /// Appends a line to `text`, of which at most one byte exceeds the limit on a row that begins at
    /// `row_start`. Returns false at the end of the input.
    fn read_line(&mut self, text: &mut Vec<u8>, row_start: usize) -> Result<bool> {
        self.cancellation
            .as_ref()
            .map_or(Ok(()), Cancellation::check)?;
        if self.text_bytes > self.max_text_bytes {
            return Ok(false);
        }
        let (start, terminator) = (text.len(), self.dialect.terminator);
        let max_bytes = MAX_LINE_BYTES.saturating_sub((start - row_start) as u64) + 1;
        let length = (&mut self.text)
            .take(max_bytes)
            .read_until(terminator, text);
        let length = length.map_err(report_read_error)? as u64;
        self.line_count += u64::from(length > 0);
        self.text_bytes += length;
        self.has_unterminated_line |= length > 0 && !text.ends_with(&[terminator]);
        // After a header that ends in CR, the previous record may still end in CRLF.
        if terminator == b'\r' && start == row_start && text.get(start) == Some(&b'\n') {
            text.remove(start);
        }
        TOTAL_LIMIT.check_size(self.stored_bytes, self.text_bytes)?;
        Ok(length > 0)
    }

    /// Reads the rest of the record whose first line is `text[start..]`, and ends it with LF.
    fn complete_record(
        &mut self,
        text: &mut Vec<u8>,
        start: usize,
        layout: CsvLayout,
    ) -> Result<()> {
        let (mut scanner, mut line_start) = (RecordScanner::new(self.dialect.delimiter), start);
        loop {
            if (text.len() - start) as u64 > MAX_LINE_BYTES {
                let message =
                    format!("the record is longer than the limit of {MAX_LINE_BYTES} bytes");
                return Err(Error::new(ErrorKind::TooLarge, message));
            }
            let line = &text[line_start..];
            let line = line
                .strip_suffix(&[self.dialect.terminator])
                .unwrap_or(line);
            let line = line.strip_suffix(b"\r").unwrap_or(line);
            scanner.scan_line(line)?;
            if !scanner.is_in_quotes() {
                text.truncate(line_start + line.len());
                text.push(b'\n');
                break;
            }
            line_start = text.len();
            if !self.read_line(text, start)? {
                return Err(Error::invalid_input("a quotation mark is never closed"));
            }
        }
        let field_count = scanner.count_fields();
        // Every pass rewrites the record with all names.
        self.text_bytes += layout.long_name_bytes as u64;
        if layout.field_count == 0 {
            self.csv_layout = Some(CsvLayout {
                field_count,
                name_bytes: text.len() - start + field_count * r#""":null"#.len(),
                long_name_bytes: (text.len() - start)
                    .saturating_sub(field_count * ORDINARY_NAME_BYTES),
                has_quoted_header: !find_quoted_fields(&text[start..], self.dialect.delimiter)
                    .contains(&false),
            });
        } else if field_count != layout.field_count {
            return Err(Error::invalid_input(format!(
                "the record has {field_count} fields, but the header has {}; the header must be the \
                 first line, and a field with {:?} needs quotation marks",
                layout.field_count,
                char::from(self.dialect.delimiter)
            )));
        }
        Ok(())
    }

    fn read_chunk(&mut self, max_row_count: usize) -> Result<LineChunk> {
        let (mut text, mut lines, first_row) = (Vec::new(), Vec::new(), self.row_count);
        let name_bytes = self.csv_layout.map_or(0, |layout| layout.name_bytes);
        while text.len() + lines.len() * name_bytes < CHUNK_BYTES && lines.len() < max_row_count {
            let start = text.len();
            if !self.read_line(&mut text, start)? {
                break;
            }
            // A spreadsheet saves an empty row as delimiters.
            let is_blank = |byte: &u8| {
                byte.is_ascii_whitespace()
                    || (*byte == self.dialect.delimiter && self.csv_layout.is_some())
            };
            if text[start..].iter().all(is_blank) {
                text.truncate(start);
                continue;
            }
            let line_number = self.line_count;
            let is_header = self.csv_layout.is_some_and(|it| it.field_count == 0);
            if let Some(layout) = self.csv_layout {
                self.complete_record(&mut text, start, layout)
                    .map_err(|error| error.with_context(format!("line {line_number}")))?;
            }
            let row_index = first_row + self.excluded_count + lines.len() as u64;
            if !is_header && self.excluded_rows.contains(row_index) {
                self.excluded_count += 1;
                text.truncate(start);
                continue;
            }
            lines.push((line_number, start..text.len()));
        }
        self.row_count += lines.len() as u64;
        Ok(LineChunk {
            text,
            lines,
            first_row,
            dialect: self.dialect,
        })
    }
}

/// Returns the result of `parse` for each of `chunks`, in order.
pub(super) fn map_chunks<T: Send>(
    chunks: &[LineChunk],
    parse: impl Fn(&LineChunk) -> T + Sync,
) -> Vec<T> {
    match (chunks.len() > 1).then(|| THREAD_POOL.as_ref()).flatten() {
        Some(pool) => pool.install(|| chunks.par_iter().map(&parse).collect()),
        None => chunks.iter().map(parse).collect(),
    }
}
