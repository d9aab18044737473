//! Open-loop reads: each one is sent on schedule, once, whether or not earlier ones have returned.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use super::{Workload, create_full_build_request, is_stale_result};
use crate::check::MIN_RECALL_QUERY_COUNT;
use crate::history::{Consistency, Credential, IndexName, Query, Reply, Request};
use crate::rows::{
    CATEGORY_COUNT, Filter, PRICE_COUNT, TextColumn, generate_vector, generate_word,
};

const MAX_LIMIT: usize = 100_000;
/// Lets the server's own timeout arrive before the client's.
pub(super) const REPLY_MARGIN: Duration = Duration::from_secs(2);
/// `verify` reads every file and takes no `timeout_ms`, so it gets the default of that field.
const VERIFY_TIMEOUT: Duration = Duration::from_secs(30);
const REFUSED_CREDENTIALS: [Credential; 3] = [
    Credential::Missing,
    Credential::Unknown,
    Credential::ReadOnly,
];

impl Workload {
    pub(super) async fn run_queries(self: Arc<Self>) {
        let mut random = self.create_random();
        let period = Duration::from_secs(1) / self.options.queries_per_second;
        let mut schedule = tokio::time::interval(period);
        let mut reads = JoinSet::new();
        while self.is_running() {
            schedule.tick().await;
            let request = match random.random_range(0..100) {
                0 => Request::Verify,
                1..4 => Request::GetTable,
                4..8 => Request::ListVersions,
                8 if self.options.read_api_key.is_some() => {
                    let credential = REFUSED_CREDENTIALS.choose(&mut random);
                    Request::DeleteWithoutPermission(*credential.expect("the array is not empty"))
                }
                9..12 if self.options.is_extended => {
                    Request::VerifyVersion(self.latest_version.load(Relaxed))
                }
                _ => Request::Query(self.generate_query(&mut random)),
            };
            let workload = self.clone();
            reads.spawn(async move { workload.send_read(workload.choose_node(), request).await });
        }
        reads.join_all().await;
    }

    /// Reads all rows from every node, through each index, and verifies the table.
    pub(super) async fn read_final_state(&self) {
        let all_rows = Query {
            limit: MAX_LIMIT,
            consistency: Consistency::Strong,
            ..Query::default()
        };
        let mut queries = [all_rows.clone(), all_rows.clone(), all_rows];
        queries[0].filter = Some(Filter::All);
        queries[1].vector = Some(generate_vector(&mut self.create_random()).to_vec());
        queries[2].words = Some((1..30).collect());
        for node in &self.options.nodes {
            for query in &queries {
                self.send_read(node, Request::Query(query.clone())).await;
            }
        }
        self.send_until_definite(&Request::Verify, None).await;
    }

    /// Restores can leave the table without a vector index for most of a run. This then builds one, and
    /// sends the queries that the check of the recall still needs.
    pub(super) async fn complete_recall_sample(&self) {
        let missing = self.recall_query_count.load(Relaxed)..MIN_RECALL_QUERY_COUNT as u64;
        if missing.is_empty() {
            return;
        }
        self.run_build(&create_full_build_request(), false).await;
        let mut random = self.create_random();
        for _ in missing {
            let query = Query {
                vector: Some(generate_vector(&mut random).to_vec()),
                limit: 10,
                consistency: Consistency::Strong,
                ..Query::default()
            };
            self.send_read(self.choose_node(), Request::Query(query))
                .await;
        }
    }

    pub(super) async fn send_read(&self, node: &str, request: Request) {
        let start = self.recorder.get_time();
        let timeout = match request {
            Request::VerifyVersion(_) => self.options.verify_timeout.unwrap_or(VERIFY_TIMEOUT),
            _ => self.options.query_timeout + REPLY_MARGIN,
        };
        let reply = self.send_once(node, &request, None, timeout).await;
        if let Reply::Rows(result) = &reply
            && !is_stale_result(&reply)
        {
            self.used_versions.lock().push((start, result.version));
            let is_recall_query = matches!(
                request,
                Request::Query(Query {
                    vector: Some(_),
                    exhaustive: false,
                    words: None,
                    filter: None,
                    limit: 10,
                    ..
                })
            );
            if is_recall_query && result.indexes.contains_key(&IndexName::Vector) {
                self.recall_query_count.fetch_add(1, Relaxed);
            }
        }
    }

    pub(super) fn generate_query(&self, random: &mut impl Rng) -> Query {
        let mut query = Query {
            // An unlimited result shows any row that an index has lost or doubled.
            limit: if random.random_bool(0.1) {
                MAX_LIMIT
            } else {
                10
            },
            consistency: self.choose_consistency(random),
            ..Query::default()
        };
        let kind = random.random_range(0..10);
        if kind < 6 {
            query.vector = Some(generate_vector(random).to_vec());
            query.exhaustive = kind == 0;
        }
        if (5..9).contains(&kind) {
            query.words = Some(vec![generate_word(random), generate_word(random)]);
            query.is_phrase = kind == 8;
        }
        let first_key = self.choose_key(random);
        query.filter = match random.random_range(0..4) {
            0 => Some(Filter::Category(random.random_range(0..CATEGORY_COUNT))),
            1 => Some(Filter::KeyRange(first_key, first_key + 200)),
            _ => (kind == 9).then_some(Filter::All),
        };
        if self.options.is_extended {
            extend_query(&mut query, random);
        }
        query
    }

    fn choose_consistency(&self, random: &mut impl Rng) -> Consistency {
        let latest_version = self.latest_version.load(Relaxed);
        // Most ages are just under `pin_ttl`, where an early expiry shows; the rest race expiry.
        let age_in_ttls = match random.random_range(0..20) {
            0..10 => return Consistency::Bounded,
            10..14 => return Consistency::Strong,
            14..17 => return Consistency::MinVersion(latest_version),
            17..19 => random.random_range(0.6..0.98),
            _ => random.random_range(0.0..2.5),
        };
        let age_ms = age_in_ttls * self.options.timers.pin_ttl_ms as f64;
        let time = self.recorder.get_time().saturating_sub(age_ms as u64);
        let used_versions = self.used_versions.lock();
        let used = used_versions.iter().rfind(|(start, _)| *start <= time);
        Consistency::Version(used.map_or(latest_version, |(_, version)| *version))
    }
}

fn extend_query(query: &mut Query, random: &mut impl Rng) {
    query.filter = match random.random_range(0..10) {
        0 => Some(Filter::OtherCategory(
            random.random_range(0..CATEGORY_COUNT),
        )),
        1 => Some(Filter::NullCategory),
        2 => Some(Filter::ActiveBelowPrice(
            random.random_range(0..PRICE_COUNT / 4),
        )),
        _ => query.filter,
    };
    query.text_column = match random.random_range(0..4) {
        0 => Some(TextColumn::Title),
        1 => Some(TextColumn::Body),
        _ => None,
    };
    let has_few_rows =
        query.limit < MAX_LIMIT || matches!(query.filter, Some(Filter::KeyRange(..)));
    query.returns_all_columns = has_few_rows && random.random();
    query.accepts_arrow = random.random();
}
