//! Clients that write skewed keys, and the replay of their acknowledged writes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use rand::prelude::*;
use stagedex::api::{RowFormat, WriteResult};
use stagedex::client::{Client, Rows};
use stagedex::commands::demo::TABLE;

/// A prime, which spreads the busy keys over all data files.
const KEY_STRIDE: u64 = 2_654_435_761;
const CATEGORY_COUNT: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub(super) enum Operation {
    Upsert,
    /// Changes `category`, and keeps the vector and the texts.
    Update,
    Delete,
}

pub(super) struct WriteLoad {
    pub operations: Vec<Operation>,
    pub table_row_count: u64,
    pub write_row_count: usize,
    pub has_uniform_keys: bool,
    /// The source of the vectors and the texts of upserts.
    pub sample_rows: RecordBatch,
    pub deadline: Instant,
    /// The time between the starts of one client's writes, unless a write takes longer.
    pub interval: Duration,
}

pub(super) struct CompletedWrite {
    operation: Operation,
    keys: BTreeSet<u64>,
    category: u64,
    pub latency: Duration,
    /// `None` if the write failed.
    pub result: Option<WriteResult>,
}

impl WriteLoad {
    pub async fn run_client(
        self: Arc<Self>,
        client: Client,
        seed: u64,
    ) -> Result<Vec<CompletedWrite>> {
        let (mut random, mut writes) = (StdRng::seed_from_u64(seed), Vec::new());
        let mut start = Instant::now() + self.interval.mul_f64(random.random());
        while start.max(Instant::now()) < self.deadline {
            tokio::time::sleep_until(start.into()).await;
            let operation = self.operations[random.random_range(0..self.operations.len())];
            let (keys, category) = (
                self.choose_keys(&mut random),
                random.random_range(0..CATEGORY_COUNT),
            );
            let result = match operation {
                Operation::Upsert => {
                    client
                        .upsert(TABLE, self.encode_rows(&keys, category, true)?)
                        .await
                }
                Operation::Update => {
                    client
                        .update(TABLE, self.encode_rows(&keys, category, false)?)
                        .await
                }
                Operation::Delete => client.delete_rows(TABLE, &format_key_filter(&keys)).await,
            };
            let result = result.inspect_err(|error| eprintln!("{error}")).ok();
            writes.push(CompletedWrite {
                operation,
                keys,
                category,
                latency: start.elapsed(),
                result,
            });
            // At a fixed rate, a write's latency counts from when it was due.
            start = if self.interval.is_zero() {
                Instant::now()
            } else {
                start + self.interval
            };
        }
        Ok(writes)
    }

    /// Unless the keys are uniform, their ranks follow Zipf's law with an exponent of 1.
    fn choose_keys(&self, random: &mut StdRng) -> BTreeSet<u64> {
        let (mut keys, row_count) = (BTreeSet::new(), self.table_row_count);
        while keys.len() < self.write_row_count {
            keys.insert(if self.has_uniform_keys {
                random.random_range(0..row_count)
            } else {
                (row_count as f64).powf(random.random()) as u64 * KEY_STRIDE % row_count
            });
        }
        keys
    }

    fn encode_rows(
        &self,
        keys: &BTreeSet<u64>,
        category: u64,
        has_all_columns: bool,
    ) -> Result<Rows> {
        let start = keys.iter().sum::<u64>() as usize % (self.sample_rows.num_rows() - keys.len());
        let (rows, mut columns) = (
            self.sample_rows.slice(start, keys.len()),
            Vec::<(_, ArrayRef)>::new(),
        );
        for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()) {
            let values = match field.name().as_str() {
                "id" => Arc::new(Int64Array::from_iter_values(
                    keys.iter().map(|&key| key as i64),
                )),
                "category" => Arc::new(Int64Array::from_value(category as i64, keys.len())),
                // A slice of views would be encoded with the strings of all sample rows.
                _ if has_all_columns => values
                    .as_string_view_opt()
                    .map_or(values.clone(), |it| Arc::new(it.gc())),
                _ => continue,
            };
            columns.push((field.name(), values));
        }
        let rows = RecordBatch::try_from_iter(columns)?;
        let mut writer = StreamWriter::try_new(Vec::new(), rows.schema_ref())?;
        writer.write(&rows)?;
        Ok(Rows::Memory(
            RowFormat::ArrowStream,
            writer.into_inner()?.into(),
        ))
    }
}

pub(super) fn format_key_filter<'a>(keys: impl IntoIterator<Item = &'a u64>) -> String {
    let keys = Vec::from_iter(keys.into_iter().map(u64::to_string));
    format!("id IN ({})", keys.join(", "))
}

/// Checks the `sequence` and the `row_count` of each of `writes`, which have all succeeded. Returns the
/// `category` of each written key, or `None` for one that is deleted.
pub(super) fn replay_writes(writes: &[CompletedWrite]) -> Result<BTreeMap<u64, Option<u64>>> {
    let mut writes = Vec::from_iter(writes.iter().filter_map(|it| Some((it.result?, it))));
    writes.sort_by_key(|(result, _)| (result.version, result.sequence));
    let mut categories = BTreeMap::new();
    for group in writes.chunk_by(|left, right| left.0.version == right.0.version) {
        for (sequence, (result, write)) in (0..).zip(group) {
            let mut row_count = 0;
            for &key in &write.keys {
                if write.operation == Operation::Upsert || categories.get(&key) != Some(&None) {
                    categories.insert(
                        key,
                        (write.operation != Operation::Delete).then_some(write.category),
                    );
                    row_count += 1;
                }
            }
            ensure!(
                (result.sequence, result.row_count) == (sequence, row_count),
                "got {result:?}; expected sequence {sequence} and row_count {row_count}"
            );
        }
    }
    Ok(categories)
}
