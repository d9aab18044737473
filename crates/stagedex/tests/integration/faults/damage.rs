//! Damaged and missing intermediate files, cache entries and committed files.

use std::fs;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::{Value, json};
use stagedex::api::ErrorCode;
use stagedex::client::Rows;
use stagedex::local_cluster::Role;
use stagedex_check::history::BuildState;

use crate::common::bucket::{Damage, flip_bits};
use crate::common::fault_rules::Fault;
use crate::common::wait::wait_until;
use crate::faults::cluster::{
    FaultCluster, TABLE, add_flags, create_build_request, encode_rows, generate_embedding,
};
use crate::faults::holds::{PARTITION_FILE, SHUFFLE_FILE, parse_attempt};
use crate::faults::scenario::Scenario;

const ALL_DAMAGE: [Damage; 3] = [Damage::FlipBits, Damage::Truncate, Damage::Delete];

#[tokio::test]
async fn damaged_task_outputs_are_recomputed() {
    let scenario = Scenario::start(|_| ()).await;
    let rules = scenario.get_store_rules();
    let script = async {
        for damage in ALL_DAMAGE {
            let old_keys = scenario.bucket.list_keys("").await;
            // Only a node that serves the table prefetches its builds.
            scenario.read_all_rows().await;
            // A read shows that the file's attempt was accepted. The order is that of the stages.
            // No task reads a partition file, but the checks before the commit do.
            let holds = ["-sample", "-model", SHUFFLE_FILE, PARTITION_FILE].map(|pattern| {
                let old_keys = old_keys.clone();
                scenario.hold_requests(move |request| {
                    let key = request.get_key();
                    key.contains(pattern) && !request.is_put("") && !old_keys.contains(key)
                })
            });
            let build_id = scenario.start_build().await;
            let mut damaged_keys = Vec::new();
            for hold in holds {
                let key = hold.wait_for_request().await.get_key().to_owned();
                scenario.bucket.damage_object(&key, damage).await;
                damaged_keys.push(key);
            }
            scenario
                .expect_outcome(&build_id, BuildState::Committed)
                .await;

            let writes = rules.list_requests(|request| request.is_put(&build_id));
            for key in damaged_keys {
                let damaged = parse_attempt(&key).unwrap();
                let mut attempts = writes.iter().filter_map(|w| parse_attempt(w.get_key()));
                assert!(
                    attempts.any(|a| a.task == damaged.task && a.generation > damaged.generation),
                    "{damage:?} of {key}"
                );
            }
            scenario.assert_exact_files(TABLE).await;
        }
    };
    scenario.run_script(script).await;
}

/// Damages the first object whose key contains `pattern`, before `write` learns that it is stored.
async fn damage_upload(
    cluster: &FaultCluster,
    pattern: &'static str,
    damage_object: impl AsyncFnOnce(&str),
    write: impl Future<Output = ()>,
) {
    let rules = cluster.get_store_rules();
    let hold = rules.inject_fault_once(Fault::HoldResponse, move |r| r.is_put(pattern));
    let fault = async move {
        let request = hold.wait_for_request().await;
        rules.wait_for_status(&request).await;
        damage_object(request.get_key()).await;
    };
    tokio::join!(write, fault);
    let verification = cluster.client.verify(TABLE, None).await.unwrap();
    assert_eq!(verification.errors, [""; 0], "{pattern}");
}

#[tokio::test]
async fn write_uploads_an_object_again_that_the_store_damaged() {
    let cluster = FaultCluster::start(|_| ()).await;
    prepare_table(&cluster).await;
    let mut starts = (0..).step_by(10);
    for pattern in [".parquet", ".deletions", "/metadata/"] {
        for damage in ALL_DAMAGE {
            let start = starts.next().unwrap();
            let upsert = async {
                let rows = encode_rows(start..start + 10);
                cluster.client.upsert(TABLE, rows).await.unwrap();
            };
            let damage_object =
                async |key: &str| _ = cluster.bucket.damage_object(key, damage).await;
            damage_upload(&cluster, pattern, damage_object, upsert).await;
        }
    }
}

/// The file exceeds what the leader verifies, and no index reads its large column.
#[tokio::test]
async fn compaction_does_not_replace_an_intact_file_with_a_damaged_one() {
    let cluster = FaultCluster::start(|_| ()).await;
    cluster.create_table(TABLE).await;
    let mut generator = StdRng::seed_from_u64(1);
    let rows = Rows::from_json((0..500).map(
        |id| json!({"id": id, "payload": Alphanumeric.sample_string(&mut generator, 100_000)}),
    ));
    cluster.client.append(TABLE, rows).await.unwrap();
    cluster.client.delete_rows(TABLE, "id = 7").await.unwrap();
    let indexes = json!([{"name": "ids", "type": "scalar", "column": "id"}]);
    let purge = async {
        let request = json!({"indexes": indexes, "purge": true});
        cluster.commit_build(TABLE, request).await;
    };
    let flip_bit = async |key: &str| {
        let mut content = cluster.bucket.read_object(key).await.to_vec();
        assert!(content.len() > 32 << 20, "{}", content.len());
        content[20 << 20] ^= 1;
        cluster.bucket.write_object(key, content.into()).await;
    };
    damage_upload(&cluster, ".parquet", flip_bit, purge).await;
}

/// Commits data, deletion and index files, and returns a query that reads each kind.
async fn prepare_table(cluster: &FaultCluster) -> Value {
    cluster.create_table(TABLE).await;
    cluster.append_ids(TABLE, 0..2000).await;
    cluster
        .commit_build(TABLE, create_build_request(2000))
        .await;
    cluster.client.delete_rows(TABLE, "id = 7").await.unwrap();
    json!({
        "vector": generate_embedding(7), "text": "w3", "filter": "category < 9",
        "columns": ["title"], "limit": 2000, "consistency": "strong",
    })
}

#[tokio::test]
async fn damaged_cache_entries_are_fetched_again() {
    let directory = tempfile::tempdir().unwrap();
    let flag = format!("--cache-dir={}", directory.path().display());
    let cluster = FaultCluster::start(|o| add_flags(o, Role::QueryNode, &[&flag])).await;
    let request = prepare_table(&cluster).await;
    let expected = cluster.query(TABLE, request.clone()).await.unwrap().rows;
    let node = cluster.get_process(Role::QueryNode, 0);
    let count_file_reads = || {
        let rules = cluster.get_store_rules();
        rules
            .list_requests(|r| r.is_of(&node) && r.is_get(PARTITION_FILE))
            .len()
    };
    let query_after_restart = async |action: &dyn Fn()| {
        let old_read_count = cluster.restart_around(&node, async {
            action();
            count_file_reads()
        });
        let old_read_count = old_read_count.await;
        let response = cluster.query(TABLE, request.clone()).await.unwrap();
        assert_eq!(response.rows.get(), expected.get());
        count_file_reads() - old_read_count
    };
    // The cache is written in the background.
    let is_cached = async || query_after_restart(&|| ()).await == 0;
    wait_until("a restart that is served from the disk cache", is_cached).await;

    let damage_cache = || {
        for entry in fs::read_dir(directory.path()).unwrap() {
            let path = entry.unwrap().path();
            fs::write(&path, flip_bits(&fs::read(&path).unwrap())).unwrap();
        }
    };
    assert!(query_after_restart(&damage_cache).await > 0);
    let log = fs::read_to_string(&node.log_path).unwrap();
    assert!(
        log.contains("a damaged cache entry is fetched again"),
        "{log}"
    );
}

#[tokio::test]
async fn damaged_committed_file_gives_an_error_that_names_it() {
    let cluster = FaultCluster::start(|_| ()).await;
    let request = prepare_table(&cluster).await;
    let expected = cluster.query(TABLE, request.clone()).await.unwrap().rows;
    let node = cluster.get_process(Role::QueryNode, 0);
    let mut files = cluster.client.list_files(TABLE, None).await.unwrap().files;
    files.retain(|file| !file.path.contains("/heads/"));
    let mut failed_kinds = std::collections::BTreeSet::new();
    for (file, damage) in files.iter().flat_map(|file| ALL_DAMAGE.map(|d| (file, d))) {
        let name = file.path.trim_start_matches("data/");
        let damage_file = cluster.bucket.damage_object(&file.path, damage);
        let content = cluster.restart_around(&node, damage_file).await;
        match cluster.query(TABLE, request.clone()).await {
            Ok(response) => assert_eq!(response.rows.get(), expected.get(), "{damage:?} {name}"),
            Err(error) => {
                assert_eq!(
                    error.get_code(),
                    Some(ErrorCode::DamagedFile),
                    "{damage:?} {error}"
                );
                assert!(
                    error.to_string().contains(name),
                    "{damage:?} of {name}: {error}"
                );
                failed_kinds.insert(&*file.kind);
            }
        }
        let report = match cluster.client.verify(TABLE, None).await {
            Ok(verification) => verification.errors.join("\n"),
            Err(error) => error.to_string(),
        };
        assert!(report.contains(name), "{damage:?} of {name}: {report}");

        // A repair needs no restart.
        cluster.bucket.write_object(&file.path, content).await;
        let response = cluster.query(TABLE, request.clone()).await.unwrap();
        assert_eq!(response.rows.get(), expected.get());
    }
    assert_eq!(
        failed_kinds,
        ["data", "deletion", "index", "manifest"].into()
    );
}

#[tokio::test]
async fn damaged_record_of_a_dead_query_node_stops_no_other_node() {
    const KEY: &str = "data/query-tier/v6/nodes/0123456789abcdef";
    let cluster = FaultCluster::start(|_| ()).await;
    let request = prepare_table(&cluster).await;
    let node = cluster.get_process(Role::QueryNode, 0);
    let write_record = cluster.bucket.write_object(KEY, "SDXR".into());
    cluster.restart_around(&node, write_record).await;

    let coordinator = cluster.get_process(Role::Coordinator, 0);
    let client = cluster.processes.create_client_for(coordinator.url);
    let request = serde_json::from_value(request).unwrap();
    client.query(TABLE, &request).await.unwrap();
    assert_eq!(client.get_cluster().await.unwrap().query_nodes.len(), 1);
    // It counts until it expires, which the simulation of the tier checks.
    assert!(cluster.bucket.has_key(KEY).await);
}
