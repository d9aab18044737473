//! A sample of the recent distinct query vectors of each column, for which a rebuild calibrates.
//!
//! A vector's rank is a pseudorandom number that depends on its content, plus its age. A node keeps
//! those of the lowest ranks. The lowest ranks of all nodes are then a sample of the whole tier, however
//! unevenly it receives queries, and a frequent query counts once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::peer::Peer;
use crate::peers::Peers;
use crate::protocol::Request;

const MAX_VECTOR_COUNT: usize = 128;
/// The chance of a vector to be in the sample falls by a factor of e in this time.
const DECAY_TIME: Duration = Duration::from_hours(6);
const MAX_AGE: Duration = Duration::from_hours(24);
const EXPIRY_INTERVAL: Duration = Duration::from_mins(1);
/// For the vectors of all tables. At this size, a new vector can only replace one of its own column.
const MAX_TOTAL_BYTES: usize = 32 << 20;
/// For each of the two requests to a node.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SampleRequest {
    pub table: String,
    pub incarnation: u64,
    pub column: String,
    /// The number of vectors to return.
    pub vector_count: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SampleResponse {
    /// Those of all vectors of the node, in ascending order.
    ranks: Vec<f64>,
    /// In the same order.
    vectors: Vec<Bytes>,
}

struct SampledVector {
    /// Its rank at time zero.
    rank: f64,
    hash: u64,
    query_time: Duration,
    content: Bytes,
}

#[derive(Default)]
struct TableSample {
    incarnation: u64,
    /// Each in order of rank.
    columns: BTreeMap<String, Vec<SampledVector>>,
}

#[derive(Default)]
struct State {
    tables: BTreeMap<String, TableSample>,
    /// An upper bound, which each expiry makes exact.
    total_bytes: usize,
    next_expiry_time: Duration,
}

#[derive(Default)]
pub(crate) struct QuerySamples(Mutex<State>);

/// Unlike `entry`, this allocates only for a new key.
fn get_or_insert_default<'a, V: Default>(map: &'a mut BTreeMap<String, V>, key: &str) -> &'a mut V {
    if !map.contains_key(key) {
        map.insert(key.into(), V::default());
    }
    map.get_mut(key).expect("the key is present")
}

impl QuerySamples {
    pub fn record_vector(
        &self,
        now: Duration,
        table: &str,
        incarnation: u64,
        column: &str,
        vector: &[u8],
    ) {
        let hash = XxHash3_64::oneshot(vector);
        // The logarithm of an exponential variable, divided by the vector's weight.
        let uniform = ((hash >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
        let rank = (-uniform.ln()).ln() - now.div_duration_f64(DECAY_TIME);
        let State {
            tables,
            total_bytes,
            ..
        } = &mut *self.0.lock();
        let sample = get_or_insert_default(tables, table);
        if std::mem::replace(&mut sample.incarnation, incarnation) != incarnation {
            sample.columns.clear();
        }
        let vectors = get_or_insert_default(&mut sample.columns, column);
        let is_full =
            vectors.len() == MAX_VECTOR_COUNT || *total_bytes + vector.len() > MAX_TOTAL_BYTES;
        if is_full && vectors.last().is_none_or(|last| last.rank <= rank) {
            return;
        }
        match vectors.iter().position(|it| it.hash == hash) {
            Some(index) => drop(vectors.remove(index)),
            None if is_full => drop(vectors.pop()),
            None => *total_bytes += vector.len(),
        }
        let sampled = SampledVector {
            rank,
            hash,
            query_time: now,
            content: Bytes::copy_from_slice(vector),
        };
        vectors.insert(vectors.partition_point(|it| it.rank < rank), sampled);
    }

    pub fn read_sample(&self, now: Duration, request: &SampleRequest) -> SampleResponse {
        let state = self.0.lock();
        let table = state
            .tables
            .get(&request.table)
            .filter(|it| it.incarnation == request.incarnation);
        let vectors = table
            .and_then(|it| it.columns.get(&request.column))
            .into_iter()
            .flatten();
        SampleResponse {
            ranks: vectors
                .clone()
                .map(|it| it.rank + now.div_duration_f64(DECAY_TIME))
                .collect(),
            vectors: vectors
                .take(request.vector_count)
                .map(|it| it.content.clone())
                .collect(),
        }
    }

    /// Removes the sample of `table`, unless it belongs to another `incarnation`.
    pub fn remove_table(&self, table: &str, incarnation: Option<u64>) {
        let is_other =
            |sample: &TableSample| incarnation.is_some_and(|it| it != sample.incarnation);
        self.0
            .lock()
            .tables
            .retain(|name, sample| name != table || is_other(sample));
    }

    pub fn expire_vectors(&self, now: Duration) {
        let state = &mut *self.0.lock();
        if now < state.next_expiry_time {
            return;
        }
        (state.next_expiry_time, state.total_bytes) = (now + EXPIRY_INTERVAL, 0);
        state.tables.retain(|_, table| {
            table.columns.retain(|_, vectors| {
                vectors.retain(|it| now + EXPIRY_INTERVAL < it.query_time + MAX_AGE);
                state.total_bytes += vectors.iter().map(|it| it.content.len()).sum::<usize>();
                !vectors.is_empty()
            });
            !table.columns.is_empty()
        });
    }
}

/// Returns the sample of the nodes that answer in time. Their ranks decide how many vectors each sends.
pub(crate) async fn collect_sample(peers: &Peers, request: SampleRequest) -> Vec<Bytes> {
    let request = &request;
    let send_request = |peer: Arc<Peer>, vector_count| async move {
        let request = Request::GetQuerySample(SampleRequest {
            vector_count,
            ..request.clone()
        });
        let response = peer.send_request::<SampleResponse>(&request, vector_count > 0);
        let response = peers.environment().timeout(REQUEST_TIMEOUT, response).await;
        response.and_then(Result::ok).unwrap_or_default()
    };
    let mut nodes = peers.list_live_peers();
    nodes.retain(|peer| !peer.is_out_of_service());
    let responses = join_all(nodes.iter().map(|peer| send_request(peer.clone(), 0))).await;
    let counts = count_lowest_ranks(&responses).into_iter();
    let responses =
        join_all(counts.map(|(node, count)| send_request(nodes[node].clone(), count))).await;
    Vec::from_iter(BTreeSet::from_iter(
        responses.into_iter().flat_map(|it| it.vectors),
    ))
}

/// Returns how many vectors of the merged sample each of `responses` has, by its index.
fn count_lowest_ranks(responses: &[SampleResponse]) -> BTreeMap<usize, usize> {
    let (mut ranks, mut counts) = (Vec::new(), BTreeMap::new());
    for (node, response) in responses.iter().enumerate() {
        ranks.extend(response.ranks.iter().map(|&rank| (rank, node)));
    }
    ranks.sort_by(|a, b| a.0.total_cmp(&b.0));
    for &(_, node) in ranks.iter().take(MAX_VECTOR_COUNT) {
        *counts.entry(node).or_default() += 1;
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_numbers(samples: &QuerySamples, now: Duration, numbers: impl Iterator<Item = u32>) {
        numbers.for_each(|it| samples.record_vector(now, "table", 1, "column", &it.to_le_bytes()));
    }

    fn read_all(samples: &QuerySamples, now: Duration, incarnation: u64) -> SampleResponse {
        let request = SampleRequest {
            table: "table".into(),
            incarnation,
            column: "column".into(),
            vector_count: usize::MAX,
        };
        samples.read_sample(now, &request)
    }

    fn count_below(samples: &QuerySamples, limit: u32) -> usize {
        let vectors = read_all(samples, Duration::ZERO, 1).vectors;
        vectors
            .iter()
            .filter(|it| u32::from_le_bytes(it[..].try_into().unwrap()) < limit)
            .count()
    }

    #[test]
    fn sample_is_uniform_over_distinct_vectors() {
        let samples = QuerySamples::default();
        record_numbers(&samples, Duration::ZERO, (0..10_000).map(|it| it % 5));
        assert_eq!(count_below(&samples, u32::MAX), 5);
        record_numbers(&samples, Duration::ZERO, 0..10_000);
        assert_eq!(count_below(&samples, u32::MAX), MAX_VECTOR_COUNT);
        assert!((48..80).contains(&count_below(&samples, 5000)));
    }

    #[test]
    fn old_vectors_become_rare_and_then_expire() {
        let samples = QuerySamples::default();
        record_numbers(&samples, Duration::ZERO, 0..5000);
        record_numbers(&samples, 2 * DECAY_TIME, 5000..10_000);
        assert!((5..28).contains(&count_below(&samples, 5000)));
        samples.expire_vectors(MAX_AGE);
        assert_eq!(count_below(&samples, 5000), 0);
        assert!(count_below(&samples, u32::MAX) > 100);
    }

    #[test]
    fn nodes_contribute_in_proportion_to_their_queries_whatever_their_clocks() {
        let responses =
            [(Duration::ZERO, 0..9000), (10 * MAX_AGE, 9000..10_000)].map(|(now, numbers)| {
                let samples = QuerySamples::default();
                record_numbers(&samples, now, numbers);
                read_all(&samples, now, 1)
            });
        let counts = count_lowest_ranks(&responses);
        assert_eq!(counts[&0] + counts[&1], MAX_VECTOR_COUNT);
        assert!((4..24).contains(&counts[&1]), "{counts:?}");
    }

    #[test]
    fn sample_ends_with_its_table() {
        let samples = QuerySamples::default();
        record_numbers(&samples, Duration::ZERO, 0..10);
        assert!(read_all(&samples, Duration::ZERO, 2).ranks.is_empty());
        samples.remove_table("table", Some(0));
        assert_eq!(count_below(&samples, u32::MAX), 10);
        samples.remove_table("table", Some(1));
        assert_eq!(count_below(&samples, u32::MAX), 0);
    }

    #[test]
    fn total_size_is_limited() {
        let samples = QuerySamples::default();
        for value in 0..40 {
            samples.record_vector(
                Duration::ZERO,
                "table",
                1,
                "column",
                &vec![value; MAX_TOTAL_BYTES / 16],
            );
        }
        assert_eq!(read_all(&samples, Duration::ZERO, 1).vectors.len(), 16);
    }
}
