//! Several engines that reach each other through an in-process transport.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;
use stagedex_core::{Error, Metric, Result, SystemEnvironment};
use stagedex_query::{
    BuildAnnouncement, ClusterOptions, PeerTransport, PrefetchRequest, QueryEngine,
    QueryEngineOptions, announce_build_files, list_query_nodes, prefetch_fragments,
    prefetch_segments, remove_dead_query_nodes,
};
use stagedex_storage::Store;
use stagedex_storage::object_store::throttle::{ThrottleConfig, ThrottledStore};
use stagedex_table::Change;

use crate::brute_force::decode_ranking;
use crate::fixture::*;
use crate::search::check_queries;

#[derive(Clone, Copy)]
enum Fault {
    /// Connections are refused.
    Killed,
    /// Requests get no answer.
    Paused,
    /// Answers arrive after the sender has started a hedge.
    Slow,
}

#[derive(Default)]
struct Network {
    engines: Mutex<BTreeMap<String, QueryEngine>>,
    faults: Mutex<BTreeMap<String, Fault>>,
    request_count: AtomicU64,
    faulted_request_count: AtomicU64,
    /// The first request that has the term `w1`.
    first_text_request: OnceLock<Bytes>,
}

#[async_trait]
impl PeerTransport for Network {
    async fn send_request(&self, url: &str, request: Bytes) -> Result<Bytes> {
        self.request_count.fetch_add(1, Relaxed);
        if request.windows(3).any(|bytes| bytes == b"\x02w1") {
            self.first_text_request.get_or_init(|| request.clone());
        }
        let fault = self.faults.lock().get(url).copied();
        self.faulted_request_count
            .fetch_add(fault.is_some().into(), Relaxed);
        match fault {
            Some(Fault::Killed) => return Err(Error::unavailable("connection refused")),
            Some(Fault::Paused) => std::future::pending().await,
            Some(Fault::Slow) => tokio::time::sleep(Duration::from_millis(45)).await,
            None => {}
        }
        let engine = self.engines.lock()[url].clone();
        Ok(engine.handle_peer_request(request).await)
    }
}

fn create_node_options(
    network: &Arc<Network>,
    url: &str,
    cache_size_bytes: u64,
) -> QueryEngineOptions {
    let cluster = Some(ClusterOptions {
        advertised_url: url.into(),
        transport: network.clone(),
    });
    QueryEngineOptions {
        cache_size_bytes,
        cluster,
        ..Fixture::create_options()
    }
}

async fn start_node(fixture: &Fixture, network: &Arc<Network>, url: &str, cache_size_bytes: u64) {
    let options = create_node_options(network, url, cache_size_bytes);
    let engine = fixture.start_engine(options).await;
    network.engines.lock().insert(url.into(), engine);
}

/// Returns the network and the last of four nodes, which knows all the others from its start.
async fn start_nodes(fixture: &Fixture, cache_size_bytes: u64) -> (Arc<Network>, QueryEngine) {
    let network = Arc::new(Network::default());
    for url in ["a", "b", "c", "d"] {
        start_node(fixture, &network, url, cache_size_bytes).await;
    }
    let engine = network.engines.lock()["d"].clone();
    (network, engine)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_is_shared_and_needs_no_peer() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..3000), 50).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    fixture.delete(|row| row.id % 7 == 0).await;
    let manifest = fixture.load_manifest().await;
    let (network, engine) = start_nodes(&fixture, 64 << 20).await;
    let list_errors = async || {
        engine
            .verify(TABLE, Default::default())
            .await
            .unwrap()
            .errors
    };
    assert_eq!(list_errors().await, [""; 0]);
    assert!(network.request_count.load(Relaxed) >= 6);

    let faults = [
        ("a", Fault::Paused),
        ("b", Fault::Slow),
        ("c", Fault::Killed),
    ];
    for (url, fault) in faults {
        network.faults.lock().insert(url.into(), fault);
        assert_eq!(list_errors().await, [""; 0]);
        for file in manifest.iterate_files().step_by(5) {
            fixture.damage_file(file, |object| object[0] ^= 1).await;
            let errors = list_errors().await;
            assert!(
                errors.len() == 1 && errors[0].contains(&*file.path),
                "{errors:?}"
            );
            fixture.damage_file(file, |object| object[0] ^= 1).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_peers_fail_no_query() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..8000), 1000).await;
    let (transaction, indexes) = fixture.prepare_build(create_all_specs(Metric::L2), 2).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    fixture.append(&generate_rows(8000..8100), 100).await;
    fixture.delete(|row| row.id % 7 == 0).await;
    let description = fixture.engine.describe_table(TABLE, None).await.unwrap();
    let index_bytes: u64 = description
        .indexes
        .iter()
        .map(|index| index.size_bytes)
        .sum();
    let (network, engine) = start_nodes(&fixture, index_bytes).await;
    check_queries(&fixture, &engine, Metric::L2).await;
    assert!(network.request_count.load(Relaxed) > 100);

    let all_faults = [
        ("a", Fault::Paused),
        ("b", Fault::Killed),
        ("c", Fault::Slow),
    ];
    for faults in [&all_faults[..2], &all_faults[..]] {
        *network.faults.lock() = faults
            .iter()
            .map(|&(url, fault)| (url.into(), fault))
            .collect();
        check_queries(&fixture, &engine, Metric::L2).await;
        assert!(network.faulted_request_count.swap(0, Relaxed) > 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_scan_is_not_hedged_while_its_peers_are_briefly_silent() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..30_000), 500).await;
    let vector_bytes = 30_000 * 4 * DIMENSION as u64;
    let (network, engine) = start_nodes(&fixture, vector_bytes).await;
    *network.faults.lock() = ["a", "b", "c"].map(|url| (url.into(), Fault::Slow)).into();
    let request = json!({"vector": vec![1.0; DIMENSION], "exhaustive": true});
    let expected = fixture.query(request.clone()).await.rows;
    let actual = run_query(&engine, request).await.unwrap().rows;
    assert_eq!(actual.get(), expected.get());
    let own_bytes = engine.get_cache_statistics().store_read_bytes;
    let total_bytes = fixture.engine.get_cache_statistics().store_read_bytes;
    assert!(
        own_bytes < total_bytes / 3 * 2,
        "{own_bytes} of {total_bytes}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prefetch_reports_a_corrupt_file() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..300), 300).await;
    let (network, engine) = start_nodes(&fixture, 1 << 30).await;
    run_query(&engine, json!({})).await.unwrap();
    let (_, mut indexes) = fixture
        .prepare_build(vec![create_text_spec("text")], 1)
        .await;
    let (segment, spec) = (indexes[0].segments.remove(0), indexes.remove(0).spec);
    let file = segment.files[0].clone();
    fixture.damage_file(&file, |object| object[0] ^= 1).await;
    let request = PrefetchRequest {
        table: TABLE.into(),
        segments: vec![(spec.into(), segment.into())],
    };
    let prefetch = prefetch_segments(&fixture.store, &*network, request, Duration::from_secs(30));
    let error = prefetch.await.unwrap_err();
    assert_eq!(error.kind, Error::damaged_file(&file.path, "").kind);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_are_indexed_before_their_commit() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..3000), 1000).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    let (network, engine) = start_nodes(&fixture, 1 << 30).await;
    check_queries(&fixture, &engine, Metric::L2).await;
    let (transaction, rows) = fixture
        .prepare_append(&generate_rows(3000..9000), 3000)
        .await;
    let timeout = Duration::from_secs(30);
    prefetch_fragments(&fixture.store, &*network, TABLE, rows.clone(), timeout).await;
    fixture.commit(transaction, Change::Append(rows)).await;

    // A query that names its version starts no warm-up, and would scan for exact distances.
    let version = fixture.load_manifest().await.version.number;
    let vector = (fixture.rows.iter().rev()).find_map(|(_, row)| row.vector.as_ref());
    let rank_rows = async |is_exhaustive: bool| {
        let request = json!({"vector": vector, "version": version, "exhaustive": is_exhaustive});
        decode_ranking(&run_query(&engine, request).await.unwrap())
    };
    let (estimated, exact) = (rank_rows(false).await, rank_rows(true).await);
    assert_eq!(estimated[0].0, exact[0].0);
    assert!(exact[1..].iter().any(|hit| hit.0 >= 3000));
    assert!(estimated[1..].iter().all(|hit| !exact.contains(hit)));
    let read_bytes = engine.get_cache_statistics().store_read_bytes;
    let request = json!({"text": "w1", "filter": "category = 1", "version": version});
    run_query(&engine, request).await.unwrap();
    assert_eq!(engine.get_cache_statistics().store_read_bytes, read_bytes);
    check_queries(&fixture, &engine, Metric::L2).await;
    let idle_engine = network.engines.lock()["b"].clone();
    assert_eq!(idle_engine.get_cache_statistics().store_read_bytes, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn index_that_fits_is_prefetched_and_served_without_peers() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..3000), 1000).await;
    let (network, engine) = start_nodes(&fixture, 1 << 30).await;
    run_query(&engine, json!({})).await.unwrap();
    let (transaction, indexes) = fixture.prepare_build(create_all_specs(Metric::L2), 3).await;
    let segments = indexes
        .iter()
        .map(|index| (index.spec.clone().into(), index.segments[0].clone().into()));
    let request = PrefetchRequest {
        table: TABLE.into(),
        segments: segments.collect(),
    };
    network.faults.lock().insert("a".into(), Fault::Paused);
    prefetch_segments(&fixture.store, &*network, request, Duration::from_secs(30))
        .await
        .unwrap();
    let idle_engine = network.engines.lock()["b"].clone();
    assert_eq!(idle_engine.get_cache_statistics().store_read_bytes, 0);
    fixture.commit(transaction, Change::Build(indexes)).await;

    let get_counts = || {
        (
            engine.get_cache_statistics().store_read_bytes,
            network.request_count.load(Relaxed),
        )
    };
    let counts = get_counts();
    let request = json!({"vector": vec![1.0; DIMENSION], "text": "w1", "filter": "category >= 0"});
    assert_eq!(run_query(&engine, request).await.unwrap().indexes.len(), 3);
    assert_eq!(get_counts(), counts);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn query_stays_in_its_replica_group_if_both_replicas_fit() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..24_000), 1000).await;
    let specs = vec![create_text_spec("words")];
    let (transaction, indexes) = fixture.prepare_build(specs, 1).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    let description = fixture.engine.describe_table(TABLE, None).await.unwrap();
    let (network, engine) = start_nodes(&fixture, description.indexes[0].size_bytes / 8 * 9).await;
    let request = json!({"text": "w1 w7"});
    let expected = fixture.query(request.clone()).await.rows;
    // The two steps of a text search each ask the one other node of the group.
    wait_until(async || {
        network.request_count.store(0, Relaxed);
        let actual = run_query(&engine, request.clone()).await.unwrap().rows;
        assert_eq!(actual.get(), expected.get());
        network.request_count.load(Relaxed) == 2
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn query_asks_one_node_of_each_replica_set_after_a_commit_and_after_a_loss() {
    const SET_COUNT: u64 = 4;
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..24_000), 1000).await;
    let create_specs = || vec![create_text_spec("words")];
    let (transaction, indexes) = fixture.prepare_build(create_specs(), 1).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    let description = fixture.engine.describe_table(TABLE, None).await.unwrap();
    let network = Arc::new(Network::default());
    // After its restart, each node knows all the others.
    for url in ('a'..='l').chain('a'..='l') {
        let cache_size_bytes = description.indexes[0].size_bytes / 8 * 9;
        start_node(&fixture, &network, &url.to_string(), cache_size_bytes).await;
    }
    let engines = network.engines.lock().clone();
    let request = json!({"text": "w1 w7", "consistency": "strong"});
    let expected = fixture.query(request.clone()).await.rows;
    let count_requests = async |engine: &QueryEngine| {
        network.request_count.store(0, Relaxed);
        let actual = run_query(engine, request.clone()).await.unwrap().rows;
        assert_eq!(actual.get(), expected.get());
        network.request_count.load(Relaxed)
    };
    // The two steps of a text search each ask the three other sets.
    for engine in engines.values() {
        wait_until(async || count_requests(engine).await == 2 * (SET_COUNT - 1)).await;
    }

    let (transaction, indexes) = fixture.prepare_build(create_specs(), 1).await;
    let (spec, segments) = (Arc::new(indexes[0].spec.clone()), &indexes[0].segments);
    let prefetch = PrefetchRequest {
        table: TABLE.into(),
        segments: Vec::from_iter(segments.iter().map(|it| (spec.clone(), it.clone().into()))),
    };
    prefetch_segments(&fixture.store, &*network, prefetch, Duration::from_secs(30))
        .await
        .unwrap();
    fixture.commit(transaction, Change::Build(indexes)).await;
    let count_read_bytes = || -> u64 {
        let statistics = engines.values().map(QueryEngine::get_cache_statistics);
        statistics.map(|s| s.store_read_bytes).sum()
    };
    let read_bytes = count_read_bytes();
    for engine in engines.values() {
        count_requests(engine).await;
    }
    network.faults.lock().insert("a".into(), Fault::Killed);
    while network.faulted_request_count.load(Relaxed) == 0 {
        for engine in engines.values().skip(1) {
            count_requests(engine).await;
        }
    }
    assert_eq!(count_read_bytes(), read_bytes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_cannot_read_the_manifest_answers_a_peer_without_it() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..16_000), 1000).await;
    let specs = vec![create_text_spec("words")];
    let (transaction, indexes) = fixture.prepare_build(specs, 1).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    let (network, engine) = start_nodes(&fixture, 0).await;
    run_query(&engine, json!({"text": "w1"})).await.unwrap();

    let configuration = ThrottleConfig {
        wait_get_per_call: Duration::from_hours(1),
        ..ThrottleConfig::default()
    };
    let objects = ThrottledStore::new(fixture.objects.clone(), configuration);
    let store = Store::new(Arc::new(objects), Arc::new(SystemEnvironment));
    let cut_off_engine = QueryEngine::start(store, Fixture::create_options())
        .await
        .unwrap();
    let request = network.first_text_request.get().unwrap();
    let response = cut_off_engine.handle_peer_request(request.clone()).await;
    // A node without a cache skips every item too.
    assert_eq!(response, engine.handle_peer_request(request.clone()).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_query_does_not_wait_for_peers_that_cannot_reach_the_store() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..8000), 1000).await;
    let specs = vec![create_text_spec("words")];
    let (transaction, indexes) = fixture.prepare_build(specs, 1).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    let network = Arc::new(Network::default());
    let objects = ThrottledStore::new(fixture.objects.clone(), ThrottleConfig::default());
    let objects = Arc::new(objects);
    for url in ["a", "b"] {
        let store = Store::new(objects.clone(), Arc::new(SystemEnvironment));
        let engine = QueryEngine::start(store, create_node_options(&network, url, 0)).await;
        network.engines.lock().insert(url.into(), engine.unwrap());
    }
    start_node(&fixture, &network, "c", 0).await;
    // They still write their records, and so stay members.
    objects.config_mut(|configuration| {
        configuration.wait_get_per_call = Duration::from_hours(1);
        configuration.wait_list_per_call = Duration::from_hours(1);
    });
    let engine = network.engines.lock()["c"].clone();
    let expected = fixture.query(json!({"text": "w1"})).await.rows;
    // This is less than the time that a peer gets if it is only slow.
    let request = json!({"text": "w1", "timeout_ms": 1900});
    wait_until(async || {
        let response = run_query(&engine, request.clone()).await;
        response.is_ok_and(|response| response.rows.get() == expected.get())
    })
    .await;
    assert_eq!(list_query_nodes(&fixture.store).await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn announced_files_are_loaded_before_the_commit_asks_for_them() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..2000), 1000).await;
    let create_specs = || vec![create_text_spec("words")];
    let (transaction, indexes) = fixture.prepare_build(create_specs(), 1).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    let (network, engine) = start_nodes(&fixture, 1 << 30).await;
    run_query(&engine, json!({"text": "w1"})).await.unwrap();
    let (_, indexes) = fixture.prepare_build(create_specs(), 1).await;
    let segments = &indexes[0].segments;
    let announcement = BuildAnnouncement {
        finished: PrefetchRequest {
            table: TABLE.into(),
            segments: vec![(indexes[0].spec.clone().into(), segments[0].clone().into())],
        },
        files: vec![(indexes[0].spec.clone().into(), segments[1].files.clone())],
    };
    let count_read_bytes = || engine.get_cache_statistics().store_read_bytes;
    let files = segments.iter().flat_map(|segment| &segment.files);
    let expected_bytes = count_read_bytes() + files.map(|f| f.content_length).sum::<u64>();
    announce_build_files(&fixture.store, &*network, announcement).await;
    wait_until(async || count_read_bytes() == expected_bytes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_stop_or_die_leave_the_list() {
    let fixture = Fixture::new().await;
    let (network, engine) = start_nodes(&fixture, 1 << 20).await;
    let list_urls = async || {
        let nodes = list_query_nodes(&fixture.store).await.unwrap();
        nodes.into_iter().map(|node| node.url).collect::<String>()
    };
    assert_eq!(list_urls().await, "abcd");
    engine.shut_down().await;
    assert_eq!(list_urls().await, "abc");
    network.engines.lock().remove("a");
    wait_until(async || list_urls().await == "bc").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_node_to_die_leaves_the_list() {
    let fixture = Fixture::new().await;
    let network = Arc::new(Network::default());
    start_node(&fixture, &network, "a", 1 << 20).await;
    network.engines.lock().clear();
    assert_eq!(list_query_nodes(&fixture.store).await.unwrap().len(), 1);
    tokio::spawn(remove_dead_query_nodes(fixture.store.clone()));
    wait_until(async || list_query_nodes(&fixture.store).await.unwrap().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn warm_tier_reads_nothing_from_the_store_although_no_node_holds_the_rows() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..60_000), 500).await;
    let (transaction, indexes) = fixture.prepare_build(create_all_specs(Metric::L2), 4).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    let description = fixture.engine.describe_table(TABLE, None).await.unwrap();
    let index_bytes: u64 = description.indexes.iter().map(|i| i.size_bytes).sum();
    let vector_bytes = 60_000 * 4 * DIMENSION as u64;
    let (network, engine) = start_nodes(&fixture, index_bytes + vector_bytes).await;

    let random = &mut StdRng::seed_from_u64(1);
    let columns = ["title", "embedding", "category"];
    let mut cases = Vec::new();
    for _ in 0..10 {
        let (vector, text) = (generate_vector(random), generate_words(random, 2));
        for request in [
            json!({"text": text, "columns": columns, "limit": 100}),
            json!({"vector": vector, "exhaustive": true, "columns": columns}),
            json!({"vector": vector, "exhaustive": true, "filter": "category = 3"}),
        ] {
            cases.push((fixture.query(request.clone()).await.rows, request));
        }
    }
    let count_read_bytes = || -> u64 {
        let engines = network.engines.lock();
        let statistics = engines.values().map(QueryEngine::get_cache_statistics);
        statistics.map(|s| s.store_read_bytes).sum()
    };
    wait_until(async || {
        let read_bytes = count_read_bytes();
        for (expected, request) in &cases {
            let actual = run_query(&engine, request.clone()).await.unwrap().rows;
            assert_eq!(actual.get(), expected.get());
        }
        count_read_bytes() == read_bytes
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_without_its_files_leaves_them_to_other_nodes() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..20_000), 1000).await;
    let specs = vec![create_text_spec("words")];
    let (transaction, indexes) = fixture.prepare_build(specs, 4).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    let network = Arc::new(Network::default());
    // Only "a" can hold the index, so it is the only node that is ever warm.
    for (url, cache_size_bytes) in [("a", 1 << 30), ("b", 0), ("c", 0)] {
        start_node(&fixture, &network, url, cache_size_bytes).await;
    }
    let engines = network.engines.lock().clone();
    let request = json!({"text": "w1 w7"});
    let expected = run_query(&engines["a"], request.clone()).await.unwrap();
    for _ in 0..5 {
        let actual = run_query(&engines["c"], request.clone()).await.unwrap();
        assert_eq!(actual.rows.get(), expected.rows.get());
    }
    let read_bytes =
        ["a", "b", "c"].map(|url| engines[url].get_cache_statistics().store_read_bytes);
    assert_eq!(read_bytes.map(|bytes| bytes > 0), [true, false, false]);
}
