//! Several engines that form one tier.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::{Value, json};
use stagedex_core::{Error, Metric, SystemEnvironment};
use stagedex_query::{QueryEngine, QueryEngineOptions};
use stagedex_storage::object_store::ObjectStore;
use stagedex_storage::object_store::throttle::{ThrottleConfig, ThrottledStore};
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::{Change, Publisher, TransactionId};
use stagedex_tier::{DEFAULT_TIER_DIRECTORY, Health, Peers, TierPublisher};

use crate::fixture::*;
use crate::network::{Fault, Network};
use crate::search::check_queries;

const URLS: [&str; 4] = ["a", "b", "c", "d"];

struct TestTier {
    network: Arc<Network>,
    publisher: TierPublisher,
}

impl TestTier {
    async fn start(fixture: &Fixture, urls: &[&str], cache_bytes: u64) -> Self {
        let network = Arc::new(Network::default());
        let peers = Peers::follow_tier(&fixture.store, DEFAULT_TIER_DIRECTORY, network.clone());
        let tier = Self {
            network,
            publisher: TierPublisher(peers),
        };
        tier.add_nodes(fixture.objects.clone(), urls, cache_bytes)
            .await;
        tier
    }

    async fn add_nodes(&self, objects: Arc<dyn ObjectStore>, urls: &[&str], cache_bytes: u64) {
        for &url in urls {
            let options = QueryEngineOptions {
                tier_directory: DEFAULT_TIER_DIRECTORY.into(),
                advertised_url: url.into(),
                transport: self.network.clone(),
                ..create_options(cache_bytes)
            };
            let store = Store::new(objects.clone(), Arc::new(SystemEnvironment));
            let engine = QueryEngine::start(store, options).await.unwrap();
            self.network.engines.lock().insert(url.into(), engine);
        }
        let engines = self.network.engines.lock().clone();
        wait_until(async || engines.values().all(QueryEngine::is_ready)).await;
        wait_until(async || self.list_urls().await.len() == engines.len()).await;
    }

    fn get_engine(&self, url: &str) -> QueryEngine {
        self.network.engines.lock()[url].clone()
    }

    fn set_faults(&self, faults: &[(&str, Fault)]) {
        let faults = faults.iter().map(|&(url, fault)| (url.into(), fault));
        *self.network.faults.lock() = faults.collect();
    }

    fn list_read_bytes(&self) -> Vec<u64> {
        let engines = self.network.engines.lock();
        let statistics = engines.values().map(QueryEngine::get_cache_statistics);
        statistics.map(|it| it.store_read_bytes).collect()
    }

    async fn list_urls(&self) -> String {
        let nodes = self.publisher.0.describe_nodes().await.unwrap().into_iter();
        nodes
            .filter(|node| node.health != Health::Down)
            .map(|node| node.url)
            .collect()
    }

    async fn publish_change(&self, fixture: &Fixture, transaction: TransactionId, change: Change) {
        let publication = self.publisher.start_publication(TABLE, transaction);
        publication.prepare_change(change.clone()).await.unwrap();
        fixture.commit(transaction, change).await;
        publication.record_commit(fixture.load_manifest().await.version);
    }

    /// Runs every kind of ordinary query on `url`, and compares the exact ones with a lone engine's.
    async fn check_warm_queries(&self, fixture: &Fixture, url: &str) {
        let (read_bytes, random) = (self.list_read_bytes(), &mut StdRng::seed_from_u64(1));
        for mut request in (0..5).flat_map(|_| create_requests(random)) {
            request["columns"] = json!(["title", "category"]);
            let actual = run_query(&self.get_engine(url), request.clone())
                .await
                .unwrap();
            if request["vector"].is_null() {
                assert_eq!(
                    actual.rows.get(),
                    fixture.query(request.clone()).await.rows.get()
                );
            }
            assert_eq!(self.list_read_bytes(), read_bytes, "{request}");
        }
    }
}

fn create_requests(random: &mut StdRng) -> [Value; 6] {
    let (vector, text) = (generate_vector(random), generate_words(random, 2));
    [
        json!({"text": text, "limit": 100}),
        json!({"phrase": text}),
        json!({"text": text, "filter": "category BETWEEN 3 AND 9 AND id > 100"}),
        json!({"vector": vector}),
        json!({"vector": vector, "filter": "category = 3"}),
        json!({"vector": vector, "text": text}),
    ]
}

async fn create_sharded_table(shard_count: usize) -> Fixture {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..8000), 1000).await;
    let build = fixture.prepare_build(create_all_specs(Metric::L2), 8 / shard_count);
    let (transaction, indexes) = build.await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    fixture.append(&generate_rows(8000..8100), 100).await;
    fixture.delete(|row| row.id % 7 == 0).await;
    fixture
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_peers_fail_no_query() {
    let fixture = create_sharded_table(4).await;
    let tier = TestTier::start(&fixture, &URLS, LARGE_CACHE_BYTES).await;
    check_queries(&fixture, &tier.get_engine("d"), Metric::L2).await;
    let all_faults = [
        ("a", Fault::Paused),
        ("b", Fault::Killed),
        ("c", Fault::Slow),
    ];
    // Peers are known to be paused only after a request, and each pair of owners has one of these.
    let count_repeated_requests = || {
        tier.get_engine("d")
            .peers()
            .metrics()
            .count_repeated_requests()
    };
    let start_count = count_repeated_requests();
    tier.set_faults(&[("a", Fault::Paused), ("b", Fault::Paused)]);
    check_queries(&fixture, &tier.get_engine("d"), Metric::L2).await;
    assert!(count_repeated_requests() > start_count);
    for faults in [&all_faults[..2], &all_faults[..]] {
        tier.set_faults(faults);
        check_queries(&fixture, &tier.get_engine("d"), Metric::L2).await;
    }
}

/// Every owner of a shard that `d` does not own is paused, so no hedge can answer for it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_peers_cause_a_failover() {
    let fixture = create_sharded_table(4).await;
    let tier = TestTier::start(&fixture, &URLS, LARGE_CACHE_BYTES).await;
    let engine = tier.get_engine("d");
    check_queries(&fixture, &engine, Metric::L2).await;
    let start_count = engine.peers().metrics().count_failovers();
    tier.set_faults(&["a", "b", "c"].map(|url| (url, Fault::Paused)));
    check_queries(&fixture, &engine, Metric::L2).await;
    assert!(engine.peers().metrics().count_failovers() > start_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ready_tier_reads_nothing_for_queries_after_commits_or_the_loss_of_a_node() {
    let mut fixture = create_sharded_table(1).await;
    let tier = TestTier::start(&fixture, &URLS, LARGE_CACHE_BYTES).await;
    for url in URLS {
        tier.check_warm_queries(&fixture, url).await;
    }
    let (transaction, indexes) = fixture.prepare_build(create_all_specs(Metric::L2), 5).await;
    tier.publish_change(&fixture, transaction, Change::Build(indexes))
        .await;
    for url in URLS {
        tier.check_warm_queries(&fixture, url).await;
    }
    let (transaction, rows) = fixture
        .prepare_append(&generate_rows(9000..12_000), 1000)
        .await;
    tier.publish_change(&fixture, transaction, Change::Append(rows))
        .await;
    for url in URLS {
        tier.check_warm_queries(&fixture, url).await;
    }
    let all_slow = ["a", "b", "c"].map(|url| (url, Fault::Slow));
    for faults in [&all_slow[..], &[("a", Fault::Killed)]] {
        tier.set_faults(faults);
        tier.check_warm_queries(&fixture, "d").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_scan_is_not_hedged_while_its_peers_are_briefly_unresponsive() {
    let fixture = create_sharded_table(4).await;
    let request = json!({"vector": vec![1.0; DIMENSION], "exhaustive": true});
    let count_read_bytes = |engine: &QueryEngine| engine.get_cache_statistics().store_read_bytes;
    let wait_until_loaded = async |engine: &QueryEngine| {
        wait_until(async || {
            let start_bytes = count_read_bytes(engine);
            run_query(engine, request.clone()).await.unwrap();
            tokio::time::sleep(Duration::from_secs(2)).await;
            engine.is_ready() && count_read_bytes(engine) == start_bytes
        })
        .await;
        count_read_bytes(engine)
    };
    let lone_engine = fixture.start_engine(LARGE_CACHE_BYTES).await;
    // A node that is assigned its shards before the others have joined loads more than its share.
    let tier = TestTier::start(&fixture, &URLS[..3], LARGE_CACHE_BYTES).await;
    tier.add_nodes(fixture.objects.clone(), &["d"], LARGE_CACHE_BYTES)
        .await;
    let engine = tier.get_engine("d");
    let (total_bytes, share_bytes) =
        tokio::join!(wait_until_loaded(&lone_engine), wait_until_loaded(&engine));
    tier.set_faults(&["a", "b", "c"].map(|url| (url, Fault::Slow)));
    let expected = run_query(&lone_engine, request.clone()).await.unwrap().rows;
    for _ in 0..5 {
        let actual = run_query(&engine, request.clone()).await.unwrap().rows;
        assert_eq!(actual.get(), expected.get());
    }
    let own_bytes = count_read_bytes(&engine);
    assert!(
        own_bytes < total_bytes / 3 * 2,
        "{own_bytes} of {total_bytes}"
    );
    assert_eq!(own_bytes, share_bytes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn warm_tier_reads_nothing_from_the_store_although_no_node_holds_the_rows() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..60_000), 500).await;
    let (transaction, indexes) = fixture
        .prepare_build(create_all_specs(Metric::L2), 30)
        .await;
    let segments = indexes.iter().flat_map(|index| &index.segments);
    let index_bytes: u64 = segments
        .flat_map(|it| &it.files)
        .map(|file| file.size_bytes)
        .sum();
    fixture.commit(transaction, Change::Build(indexes)).await;
    let vector_bytes = 60_000 * 4 * DIMENSION as u64;
    let tier = TestTier::start(&fixture, &URLS, index_bytes + vector_bytes).await;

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
    wait_until(async || {
        let read_bytes = tier.list_read_bytes();
        for (expected, request) in &cases {
            let actual = run_query(&tier.get_engine("d"), request.clone()).await;
            assert_eq!(actual.unwrap().rows.get(), expected.get());
        }
        tier.list_read_bytes() == read_bytes
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn announced_files_are_loaded_early_and_a_corrupt_one_is_reported() {
    let fixture = create_sharded_table(1).await;
    let tier = TestTier::start(&fixture, &["a"], LARGE_CACHE_BYTES).await;
    let build = fixture.prepare_build(
        vec![create_text_spec("words"), create_text_spec("more")],
        usize::MAX,
    );
    let (transaction, indexes) = build.await;
    let mut partial_indexes = indexes.clone();
    let last_file = partial_indexes[1].segments[0].files.pop().unwrap();
    let files = partial_indexes
        .iter()
        .flat_map(|index| &index.segments[0].files);
    let file_bytes: u64 = files.map(|file| file.content_length).sum();
    let expected_bytes = tier.list_read_bytes()[0] + file_bytes;
    let publication = tier.publisher.start_publication(TABLE, transaction);
    publication.announce_change(Change::Build(partial_indexes));
    wait_until(async || file_bytes > 0 && tier.list_read_bytes() == [expected_bytes]).await;

    fixture
        .damage_file(&last_file, |object| object[0] ^= 1)
        .await;
    let error = publication
        .prepare_change(Change::Build(indexes))
        .await
        .unwrap_err();
    assert_eq!(error.kind, Error::damaged_file(&last_file.path, "").kind);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_query_does_not_wait_for_peers_that_cannot_reach_the_store() {
    let fixture = create_sharded_table(8).await;
    let tier = TestTier::start(&fixture, &["c"], 0).await;
    let objects = ThrottledStore::new(fixture.objects.clone(), ThrottleConfig::default());
    let objects = Arc::new(objects);
    tier.add_nodes(objects.clone(), &["a", "b"], 0).await;
    objects.config_mut(|configuration| {
        configuration.wait_get_per_call = Duration::from_hours(1);
        configuration.wait_list_per_call = Duration::from_hours(1);
    });
    let expected = fixture.query(json!({"text": "w1"})).await.rows;
    wait_until(async || {
        // This is less than the time that a peer gets if it is only slow.
        let (engine, timeout) = (tier.get_engine("c"), Duration::from_millis(1900));
        let response = tokio::time::timeout(timeout, run_query(&engine, json!({"text": "w1"})));
        response
            .await
            .is_ok_and(|response| response.unwrap().rows.get() == expected.get())
    })
    .await;
    assert_eq!(tier.list_urls().await, "abc");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_stop_or_die_leave_the_list() {
    let fixture = Fixture::new().await;
    let tier = TestTier::start(&fixture, &URLS[..3], 1 << 20).await;
    assert_eq!(tier.list_urls().await, "abc");
    tier.get_engine("c").leave_tier().await;
    assert_eq!(tier.list_urls().await, "ab");
    tier.network.engines.lock().clear();
    wait_until(async || tier.list_urls().await.is_empty()).await;
    wait_until(async || {
        fixture
            .store
            .list(&format!("{DEFAULT_TIER_DIRECTORY}/nodes"))
            .await
            .unwrap()
            .is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_without_its_files_leaves_them_to_other_nodes() {
    let fixture = create_sharded_table(1).await;
    // Only "a" can hold the index, so it is the only node that is ever warm.
    let tier = TestTier::start(&fixture, &["a"], LARGE_CACHE_BYTES).await;
    tier.add_nodes(fixture.objects.clone(), &["b", "c"], 0)
        .await;
    tier.check_warm_queries(&fixture, "c").await;
    assert_eq!(tier.list_read_bytes()[1..], [0, 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owners_read_an_attached_file_from_the_store_only_if_it_is_damaged() {
    let mut fixture = create_sharded_table(2).await;
    let tier = TestTier::start(&fixture, &["a", "b"], LARGE_CACHE_BYTES).await;
    run_query(&tier.get_engine("a"), json!({"text": "w1"}))
        .await
        .unwrap();
    let mut is_store_read = async |is_damaged| {
        let first_id = fixture.rows.len() as i64;
        let ids = first_id..first_id + 1500;
        let (transaction, rows) = fixture.prepare_append(&generate_rows(ids), 1500).await;
        let file = rows.fragments[0].file.clone();
        let mut object = fixture
            .store
            .read_unverified_object(&file)
            .await
            .unwrap()
            .to_vec();
        object[0] ^= u8::from(is_damaged);
        let (read_bytes, change) = (tier.list_read_bytes(), Change::Append(rows));
        let publication = tier.publisher.start_publication(TABLE, transaction);
        let chunks = vec![object.into()];
        publication.attach_files(&[EncodedFile { file, chunks }]);
        publication.prepare_change(change.clone()).await.unwrap();
        fixture.commit(transaction, change).await;
        publication.record_commit(fixture.load_manifest().await.version);
        tier.list_read_bytes() != read_bytes
    };
    // The publisher may not know the owners yet, and they may still be loading a second replica.
    wait_until(async || !is_store_read(false).await).await;
    assert!(is_store_read(true).await);
    check_queries(&fixture, &tier.get_engine("b"), Metric::L2).await;
}
