//! Appends, upserts, updates, deletes, restores and drops of indexes, with repeats of their keys.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Workload, WriteMix};
use crate::history::{Consistency, IndexName, Query, Reply, Request, Write};
use crate::rows::{Filter, Row};

/// Half of the upserts and deletes start below this key, so that they race each other.
const HOT_KEY_COUNT: u64 = 40;
const MAX_WRITE_ROW_COUNT: u64 = 30;
const MAX_WRITE_DELAY_MS: u64 = 400;
/// Enough to make a table contended, so that the leader commits them in groups.
const CONCURRENT_WRITE_COUNT: usize = 8;
const MAX_CONCURRENT_WRITE_DELAY_MS: u64 = 4000;
const RESTORE_TICK_MS: u64 = 500;
/// About one restore in 8 s: each one refuses the builds that are running.
const RESTORE_PROBABILITY: f64 = 0.03;
/// Of a restore of only the indexes, and of a drop of an index.
const INDEX_CHANGE_PROBABILITY: f64 = 0.02;

impl Workload {
    /// Returns rows whose keys are new.
    pub fn allocate_rows(&self, row_count: u64) -> Vec<Row> {
        let first = self.next_row_index.fetch_add(row_count, Relaxed);
        let ids = first..first + row_count;
        ids.map(|id| Row::new(self.options.seed, self.options.is_extended, id))
            .collect()
    }

    pub(super) fn choose_key(&self, random: &mut impl Rng) -> u64 {
        if random.random() {
            random.random_range(0..HOT_KEY_COUNT)
        } else {
            random.random_range(0..=self.next_row_index.load(Relaxed))
        }
    }

    pub(super) async fn run_writer(self: Arc<Self>) {
        let mut random = self.create_random();
        let mut earlier_writes = Vec::new();
        while self.is_running() {
            self.sleep_up_to(MAX_WRITE_DELAY_MS).await;
            let Some(write) = self.generate_write(&mut random).await else {
                continue;
            };
            let (request, key) = (Request::Write(write), self.allocate_key());
            let send = || self.send_until_definite(&request, Some(&key));
            let reply = if random.random_bool(0.2) {
                tokio::join!(send(), send()).0
            } else {
                send().await
            };
            if let Reply::Written(_) = reply {
                earlier_writes.push((request, key));
            }
            if let Some((request, key)) = earlier_writes.choose(&mut random)
                && random.random_bool(0.2)
            {
                self.send_until_definite(request, Some(key)).await;
                if let Request::Write(Write::Delete(_)) = request {
                    let request = Request::ReuseKey(Filter::All);
                    self.send_until_definite(&request, Some(key)).await;
                }
            }
        }
    }

    /// Sends several writes at once, so that they share versions.
    pub(super) async fn run_concurrent_writer(self: Arc<Self>) {
        let mut random = self.create_random();
        while self.is_running() {
            self.sleep_up_to(MAX_CONCURRENT_WRITE_DELAY_MS).await;
            let mut requests = Vec::new();
            for _ in 0..CONCURRENT_WRITE_COUNT {
                requests.extend(self.generate_write(&mut random).await.map(Request::Write));
            }
            // The rows that were allocated last have the greatest `row_id`.
            let requests = requests.iter().rev();
            join_all(requests.map(|request| self.send_with_new_key(request))).await;
        }
    }

    pub(super) async fn run_restorer(self: Arc<Self>) {
        let mut random = self.create_random();
        self.sleep_up_to(RESTORE_TICK_MS).await;
        let reply = self
            .send_with_new_key(&Request::Write(Write::AddColumn))
            .await;
        let Some(min_version) = reply.get_version() else {
            return;
        };
        while self.is_running() {
            self.sleep_up_to(RESTORE_TICK_MS).await;
            let latest_version = self.latest_version.load(Relaxed);
            let version = latest_version.saturating_sub(random.random_range(0..40));
            // Earlier versions have other schemas, so the other clients' requests would be invalid.
            let version = version.max(min_version);
            let write = if random.random_bool(RESTORE_PROBABILITY) {
                Write::Restore(version)
            } else if random.random_bool(INDEX_CHANGE_PROBABILITY) {
                Write::RestoreIndexes(version)
            } else if random.random_bool(INDEX_CHANGE_PROBABILITY)
                && let Some(name) = self.choose_existing_index().await
            {
                Write::DropIndex(name)
            } else {
                continue;
            };
            self.send_with_new_key(&Request::Write(write)).await;
        }
    }

    /// No other client removes an index, so a drop of the result must succeed.
    async fn choose_existing_index(&self) -> Option<IndexName> {
        let request = Request::Query(Query {
            filter: Some(Filter::All),
            limit: 1,
            consistency: Consistency::Strong,
            ..Query::default()
        });
        match self.send_until_definite(&request, None).await {
            Reply::Rows(result) => result.indexes.into_keys().choose(&mut self.create_random()),
            _ => None,
        }
    }

    pub(super) async fn generate_write(&self, random: &mut (impl Rng + Send)) -> Option<Write> {
        let row_count = random.random_range(1..=MAX_WRITE_ROW_COUNT);
        let first_key = self.choose_key(random);
        let allocate_rows_with_old_keys = || {
            let rows = self.allocate_rows(row_count).into_iter().zip(first_key..);
            rows.map(|(row, id)| Row { id, ..row }).collect()
        };
        Some(match random.random_range(0..12) {
            0..3 => Write::Append(self.allocate_rows(row_count)),
            3 => Write::Append(allocate_rows_with_old_keys()),
            4..11 if self.options.write_mix == WriteMix::AppendOnly => return None,
            4..6 => Write::Upsert(allocate_rows_with_old_keys()),
            6 => Write::UpsertIfGreater(allocate_rows_with_old_keys()),
            7..9 => Write::Delete(Filter::KeyRange(first_key, first_key + row_count)),
            9..11 => Write::Update(first_key..first_key + row_count),
            // An abandoned transaction leaves orphans, and its rows must never appear.
            _ => self
                .upload_parts(row_count)
                .await
                .filter(|_| random.random_bool(0.7))?,
        })
    }

    /// Uploads two parts of a new transaction and returns its commit.
    async fn upload_parts(&self, row_count: u64) -> Option<Write> {
        let reply = self.send_with_new_key(&Request::OpenTransaction).await;
        let Reply::Transaction(transaction_id) = reply else {
            return None;
        };
        let parts = vec![self.allocate_rows(row_count), self.allocate_rows(row_count)];
        for (index, rows) in parts.iter().enumerate() {
            let request = Request::UploadPart {
                transaction_id: transaction_id.clone(),
                index,
                rows: rows.clone(),
            };
            if self.send_until_definite(&request, None).await != Reply::PartUploaded {
                return None;
            }
        }
        Some(Write::Commit {
            transaction_id,
            parts,
        })
    }
}
