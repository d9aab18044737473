//! Runs one task: fills a [`DocumentBuffer`] and writes it whenever it reaches the memory limit.

use arrow_array::cast::AsArray;
use bytes::Bytes;
use stagedex_core::{
    ErrorKind, FileRef, READ_AHEAD_WINDOW_COUNT, Result, TaskAssignment, TaskOutput, codec, memory,
    split_by_bytes, visit_with_read_ahead,
};
use stagedex_index::{RowBatch, TaskContext};
use twox_hash::XxHash3_64;

use super::document_buffer::{DocumentBuffer, TextColumn};
use super::inverter::Inverter;
use super::large_rows::count_tokens;
use super::plan::{TaskKind, TaskParameters, estimate_column_bytes};
use super::run::{Run, encode_run};
use crate::definition::TextDefinition;
use crate::format::addresses::MAX_DOCUMENT_COUNT;
use crate::format::container::Container;
use crate::format::frequency_table::FrequencyTableBuilder;
use crate::format::part::FileKind;

/// The most text, and the most rows, that are added between two checks of the memory limit.
const STEP_BYTES: usize = 128 << 10;
const STEP_ROW_COUNT: usize = 1024;

/// The memory for each byte of the worst text: short words that are all different.
const MAX_MEMORY_PER_TEXT_BYTE: usize = 16;
/// The same for n-grams: each byte starts a distinct 5-gram.
const MAX_MEMORY_PER_NGRAM_TEXT_BYTE: usize = 51;

/// The part of a task's memory that holds its input, unless that exceeds a quarter. A merge reads its
/// runs in windows of this size.
const INPUT_MEMORY_BYTES: usize = 24 << 20;

/// Keeps a part's offsets within a `u32`.
const MAX_BUFFER_BYTES: usize = 3 << 30;

/// Leaves room for one more run, which has at most as many rows.
const MAX_BUFFER_ROW_COUNT: u32 = MAX_DOCUMENT_COUNT / 2;

/// A smaller segment has too little effect on statistics to be worth a table of frequent terms,
/// which every node would load and every shard would read for each query.
const MIN_SUMMARIZED_ROW_COUNT: u64 = 32_768;

/// The number of parts whose frequent terms are read at once.
const SUMMARY_BATCH_LENGTH: usize = 32;

pub fn run_task(task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
    let TaskParameters {
        kind,
        is_last,
        has_word_pairs,
    } = codec::decode(&task.task.parameters)?;
    let has_several_parts = matches!(kind, TaskKind::Collect);
    let mut output = write_parts(task, kind, has_word_pairs, context)?;
    if has_several_parts || is_last && output.rows.row_count >= MIN_SUMMARIZED_ROW_COUNT {
        output
            .files
            .push(write_frequency_table(task, &output.files, context)?);
    }
    Ok(output)
}

fn write_frequency_table(
    task: &TaskAssignment,
    files: &[FileRef],
    context: &dyn TaskContext,
) -> Result<FileRef> {
    let parts: Vec<_> = files
        .iter()
        .filter(|file| FileKind::from_file(file).is_part())
        .collect();
    let max_term_count = task.task.memory_bytes as usize / 2 / FrequencyTableBuilder::TERM_BYTES;
    let mut builder = FrequencyTableBuilder::default();
    for parts in parts.chunks(SUMMARY_BATCH_LENGTH) {
        builder.add_parts(parts, context.files(), max_term_count)?;
        context.report_progress()?;
    }
    context.write_file(
        &format!("terms{}", FileKind::FrequencyTable.get_extension()),
        builder.encode_table(),
    )
}

/// Writes parts or runs, or lists the parts of earlier tasks.
fn write_parts(
    task: &TaskAssignment,
    kind: TaskKind,
    has_word_pairs: bool,
    context: &dyn TaskContext,
) -> Result<TaskOutput> {
    let definition = TextDefinition::parse(&task.spec.kind)?;
    let input_files = task.inputs.iter().flatten().flat_map(|o| &o.files);
    match kind {
        TaskKind::Collect => Ok(TaskOutput {
            files: input_files.cloned().collect(),
            ..TaskOutput::default()
        }),
        TaskKind::Merge { column_bytes } => {
            let runs: Vec<_> = input_files.collect();
            let first_input = runs.first().copied();
            let mut runner = TaskRunner::new(task, context, definition, &column_bytes, first_input);
            runner.has_word_pairs = has_word_pairs;
            runner.merge_runs(&runs)
        }
        kind @ (TaskKind::Invert | TaskKind::Tokenize) => {
            let columns = definition.resolve_columns(&task.schema)?;
            let column_bytes = estimate_column_bytes(&task.slices, &columns);
            let first_input = task.slices.first().map(|slice| &slice.fragment.file);
            let mut runner = TaskRunner::new(task, context, definition, &column_bytes, first_input);
            runner.writes_runs = matches!(kind, TaskKind::Tokenize);
            runner.has_word_pairs = has_word_pairs;
            runner.read_rows(task)
        }
    }
}

struct TaskRunner<'a> {
    context: &'a dyn TaskContext,
    definition: TextDefinition<'a>,
    writes_runs: bool,
    has_word_pairs: bool,
    hash_seed: u64,
    memory_bytes: usize,
    /// The part of `memory_bytes` that the buffer may not use.
    max_input_bytes: usize,
    expected_column_bytes: Vec<usize>,
    /// `None` after a flush, so that two buffers never exist at once.
    buffer: Option<DocumentBuffer>,
    output: TaskOutput,
}

impl<'a> TaskRunner<'a> {
    fn new(
        task: &TaskAssignment,
        context: &'a dyn TaskContext,
        definition: TextDefinition<'a>,
        column_bytes: &[u64],
        first_input: Option<&FileRef>,
    ) -> Self {
        // A seed that depends on the text keeps the output deterministic, and yet text cannot be
        // chosen to collide in the hash tables.
        let checksum = first_input.map_or(0, |file| file.checksum);
        let memory_bytes = task.task.memory_bytes as usize;
        Self {
            context,
            definition,
            writes_runs: false,
            has_word_pairs: false,
            hash_seed: XxHash3_64::oneshot(&checksum.to_le_bytes()),
            memory_bytes,
            max_input_bytes: INPUT_MEMORY_BYTES.min(memory_bytes / 4),
            expected_column_bytes: column_bytes.iter().map(|&bytes| bytes as usize).collect(),
            buffer: None,
            output: TaskOutput::default(),
        }
    }

    fn read_rows(mut self, task: &TaskAssignment) -> Result<TaskOutput> {
        if task.slices.is_empty() {
            return Ok(self.output);
        }
        let text_columns = self.definition.columns.iter();
        let columns = std::iter::once(&task.schema.key).chain(text_columns);
        let columns: Vec<&str> = columns.map(String::as_str).collect();
        let mut tokenizer = self.definition.tokenizer.clone();
        let rows = self.context.rows();
        rows.scan_rows(&task.slices, &columns, &mut |batch| {
            let mut start = 0;
            while start < batch.addresses.len() {
                let (end, text_bytes) = find_step_end(&batch, start);
                // Scripts without spaces have n-grams with any tokenizer. Only a step's last row is long.
                let max_memory_per_byte = if tokenizer.emits_ngrams()
                    || text_bytes > 2 * STEP_BYTES && !is_ascii_row(&batch, end - 1)
                {
                    MAX_MEMORY_PER_NGRAM_TEXT_BYTE
                } else {
                    MAX_MEMORY_PER_TEXT_BYTE
                };
                let max_bytes = text_bytes * max_memory_per_byte;
                let result = self.fill_buffer(max_bytes, |buffer, is_limited| {
                    if is_limited {
                        let token_count = count_tokens(&batch, start..end, &mut tokenizer)?;
                        buffer.stream.stream.tokens = memory::try_allocate(token_count)?;
                    }
                    buffer.push_rows(&batch, start..end, &mut tokenizer)
                });
                result.map_err(|error| match error.kind {
                    ErrorKind::TooLarge if text_bytes > 2 * STEP_BYTES => {
                        error.with_context(format!("a row has {text_bytes} bytes of text"))
                    }
                    _ => error,
                })?;
                start = end;
            }
            Ok(())
        })?;
        self.flush_buffer()?;
        Ok(self.output)
    }

    fn merge_runs(mut self, runs: &[&FileRef]) -> Result<TaskOutput> {
        let (files, window_bytes) = (self.context.files(), self.max_input_bytes);
        let run_sizes = runs.iter().map(|run| run.content_length as usize);
        let max_window_bytes = run_sizes.clone().fold(window_bytes.max(1), usize::max);
        let read_ahead_count = (self.memory_bytes / 4 / max_window_bytes)
            .saturating_sub(1)
            .min(READ_AHEAD_WINDOW_COUNT);
        let max_input_bytes =
            (self.memory_bytes / 4).min((1 + read_ahead_count) * max_window_bytes);
        let mut remaining_bytes: usize = run_sizes.sum();
        let read_window = |window: &[&FileRef]| {
            let requests = window.iter().map(|&run| (run, 0..run.content_length));
            files.read_ranges(&Vec::from_iter(requests))
        };
        let windows = split_by_bytes(runs, window_bytes as u64, |run| run.content_length);
        let merge_window = |window: &[&FileRef], contents: Vec<Bytes>| {
            for (file, content) in window.iter().zip(contents) {
                // The input shrinks as the buffer nears its full size, so it does not shorten a part.
                self.max_input_bytes = remaining_bytes.min(max_input_bytes);
                remaining_bytes -= file.content_length as usize;
                let run = Run::open(Container { file, content })?;
                self.fill_buffer(run.peak_bytes(), |buffer, _| run.append_to(buffer))?;
            }
            Ok(())
        };
        visit_with_read_ahead(files, windows, read_ahead_count, read_window, merge_window)?;
        self.flush_buffer()?;
        Ok(self.output)
    }

    /// Passes `fill` a buffer that is empty or has room for `additional_bytes`, which are a worst case.
    /// If the process may not have that much, the buffer is written at once, and both steps are limited
    /// by what they do allocate. The second parameter of `fill` says so.
    fn fill_buffer(
        &mut self,
        additional_bytes: usize,
        fill: impl FnOnce(&mut DocumentBuffer, bool) -> Result<()>,
    ) -> Result<()> {
        self.context.report_progress()?;
        let max_buffer_bytes = (self.memory_bytes - self.max_input_bytes).min(MAX_BUFFER_BYTES);
        let is_full = |buffer: &DocumentBuffer| {
            buffer
                .estimate_peak_bytes()
                .saturating_add(additional_bytes)
                > max_buffer_bytes
                || buffer.addresses.row_count() > MAX_BUFFER_ROW_COUNT - STEP_ROW_COUNT as u32
        };
        if self.buffer.as_ref().is_some_and(is_full) {
            self.flush_buffer()?;
        }
        if additional_bytes > max_buffer_bytes {
            let bytes = additional_bytes + self.max_input_bytes;
            self.context.require_memory(bytes as u64)?;
            if let Some(account) = self.context.find_memory_account(additional_bytes as u64)? {
                return account.charge_call(|| {
                    let column_bytes = vec![0; self.expected_column_bytes.len()];
                    let buffer = DocumentBuffer::new(&column_bytes, 0, self.hash_seed);
                    fill(self.buffer.insert(buffer), true)?;
                    self.flush_buffer()
                });
            }
        }
        let create_buffer = || {
            DocumentBuffer::new(
                &self.expected_column_bytes,
                max_buffer_bytes,
                self.hash_seed,
            )
        };
        fill(self.buffer.get_or_insert_with(create_buffer), false)
    }

    fn flush_buffer(&mut self) -> Result<()> {
        let Some(buffer) = self.buffer.take() else {
            return Ok(());
        };
        let (context, number) = (self.context, self.output.files.len());
        if self.writes_runs {
            self.output.files.push(
                context.write_intermediate_file(&format!("{number}.run"), encode_run(buffer)?)?,
            );
            return Ok(());
        }
        self.output.rows += buffer.addresses.iter().collect();
        let content = buffer.encode_part(&Inverter {
            has_positions: self.definition.has_positions,
            has_word_pairs: self.has_word_pairs,
            report_progress: &|| context.report_progress(),
        })?;
        let positions = content
            .positions
            .map(|bytes| (FileKind::Positions, vec![bytes]));
        for (kind, chunks) in [(FileKind::Part, content.part)]
            .into_iter()
            .chain(positions)
        {
            self.output
                .files
                .push(context.write_file(&format!("{number}{}", kind.get_extension()), chunks)?);
        }
        Ok(())
    }
}

fn is_ascii_row(batch: &RowBatch, row: usize) -> bool {
    let columns = TextColumn::list_columns(batch);
    columns
        .iter()
        .all(|column| column.iterate_strings(row).all(str::is_ascii))
}

/// Returns the end of the rows of `batch`, from `start`, that make one step, and their size. A row of
/// at least [`STEP_BYTES`] is its own step, because other rows in its part widen its occurrences.
fn find_step_end(batch: &RowBatch, start: usize) -> (usize, usize) {
    let (columns, keys) = (
        TextColumn::list_columns(batch),
        batch.columns[0].as_string_view_opt(),
    );
    let max_end = batch.addresses.len().min(start + STEP_ROW_COUNT);
    let mut step_bytes = 0;
    for row in start..max_end {
        let strings = columns
            .iter()
            .flat_map(|column| column.iterate_strings(row));
        let row_bytes = strings
            .chain(keys.map(|keys| keys.value(row)))
            .map(|text| text.len() + 1)
            .sum::<usize>();
        if row > start && row_bytes >= STEP_BYTES {
            return (row, step_bytes);
        }
        step_bytes += row_bytes;
        if step_bytes >= STEP_BYTES {
            return (row + 1, step_bytes);
        }
    }
    (max_end, step_bytes)
}
