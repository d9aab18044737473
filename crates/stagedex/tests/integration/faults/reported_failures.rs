//! Failures that users of other systems reported, and that need real processes or real input.

use std::os::unix::process::CommandExt;
use std::sync::Arc;

use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, Int64Array, ListArray, RecordBatch};
use arrow_schema::DataType;
use futures::{StreamExt, stream};
use parquet::arrow::ArrowWriter;
use rustix::process::{Resource, Rlimit, setrlimit};
use serde_json::json;
use stagedex::api::{BuildState, RowFormat};
use stagedex::client::Rows;
use stagedex::local_cluster::Role;

use crate::faults::cluster::{FaultCluster, TABLE, add_flags, decode_ids, generate_embedding};

const QUERY_COUNT: u64 = 30;

/// Returns the vector of the row with the given id.
type VectorGenerator = fn(u64) -> Option<Vec<f32>>;

/// Asserts that default queries find 95% of the ten nearest rows, counting ties as found.
async fn assert_recall(cluster: &FaultCluster, table: &str, vectors: &[Option<Vec<f32>>]) {
    let mut found_count = 0;
    for query in vectors.iter().flatten().take(QUERY_COUNT as usize) {
        let compute_distance = |vector: &Vec<f32>| -> f32 {
            vector.iter().zip(query).map(|(x, y)| (x - y).powi(2)).sum()
        };
        let mut distances: Vec<_> = vectors.iter().flatten().map(compute_distance).collect();
        let max_distance = *distances.select_nth_unstable_by(9, f32::total_cmp).1;
        let request = json!({"vector": query, "consistency": "strong"});
        let response = cluster.query(table, request).await.unwrap();
        assert_eq!(response.flat_scan_row_count, 0);
        for id in decode_ids(&response) {
            let vector = vectors[id as usize]
                .as_ref()
                .expect("a null vector is a hit");
            found_count += u64::from(compute_distance(vector) <= max_distance);
        }
    }
    assert!(
        found_count * 100 >= QUERY_COUNT * 10 * 95,
        "{table}: {found_count}"
    );
}

/// Creates `table` from a Parquet file whose vectors are fixed-size lists of `element_type`.
async fn load_vectors(
    cluster: &FaultCluster,
    table: &str,
    vectors: &[Option<Vec<f32>>],
    element_type: DataType,
) {
    let lists = vectors
        .iter()
        .map(|vector| Some(vector.as_ref()?.iter().copied().map(Some)));
    let lists = ListArray::from_iter_primitive::<Float32Type, _, _>(lists);
    let list_type = DataType::new_fixed_size_list(element_type, 16, true);
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..vectors.len() as i64));
    let columns = [
        ("id", ids),
        ("embedding", arrow_cast::cast(&lists, &list_type).unwrap()),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    let rows = Rows::Memory(RowFormat::Parquet, writer.into_inner().unwrap().into());
    cluster.create_table(table).await;
    cluster.client.append(table, rows).await.unwrap();
}

fn create_vector_build(partition_count: u32, task_row_count: u64) -> serde_json::Value {
    json!({"task_row_count": task_row_count, "indexes": [{
        "name": "vector", "type": "vector", "column": "embedding",
        "partition_count": partition_count,
    }]})
}

/// The partition task reads more shuffle files than the process has descriptors.
#[tokio::test]
async fn shuffle_into_4096_partitions_needs_at_most_256_descriptors() {
    let cluster = FaultCluster::start(|options| {
        options.command_hooks.push(Arc::new(|process, command| {
            let limit = Rlimit {
                current: Some(256),
                maximum: Some(256),
            };
            if process.role != Role::Store {
                // SAFETY: the closure makes one system call, and does not allocate.
                unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
            }
        }));
    });
    let cluster = cluster.await;
    let vectors: Vec<_> = (0..30_000).map(|id| Some(generate_embedding(id))).collect();
    load_vectors(&cluster, TABLE, &vectors, DataType::Float32).await;
    let build = cluster
        .commit_build(TABLE, create_vector_build(4096, 100))
        .await;
    let shuffle = build.stages.iter().find(|stage| stage.name == "shuffle");
    assert!(shuffle.unwrap().task_count > 256, "{build:?}");
    assert_recall(&cluster, TABLE, &vectors).await;
    cluster.assert_exact_files(TABLE).await;
    for process in cluster.processes.list_processes() {
        let log = std::fs::read_to_string(&process.log_path).unwrap();
        assert!(!log.contains("Too many open files"), "{process}: {log}");
    }
}

#[tokio::test]
async fn training_survives_large_float16_values_duplicates_and_nulls() {
    let cluster = FaultCluster::start(|_| ()).await;
    // Whole numbers of up to 1,000 are exact in float16, but their squares overflow it.
    let generate_large = |id| {
        let vector = generate_embedding(id).into_iter();
        Some(vector.map(|value| (value * 625.0).round()).collect())
    };
    let cases: [(&str, DataType, VectorGenerator); 3] = [
        ("large", DataType::Float16, generate_large),
        ("five_distinct", DataType::Float32, |id| {
            Some(generate_embedding(id % 5))
        }),
        ("mostly_null", DataType::Float32, |id| {
            (id % 10 >= 7).then(|| generate_embedding(id))
        }),
    ];
    for (table, element_type, generate_vector) in cases {
        let vectors: Vec<_> = (0..10_000).map(generate_vector).collect();
        load_vectors(&cluster, table, &vectors, element_type).await;
        cluster
            .commit_build(table, create_vector_build(64, 2500))
            .await;
        assert_recall(&cluster, table, &vectors).await;
    }

    load_vectors(&cluster, "all_null", &vec![None; 10_000], DataType::Float32).await;
    cluster.create_table("empty").await;
    for (table, row_count) in [("all_null", 10_000), ("empty", 0)] {
        cluster
            .commit_build(table, create_vector_build(64, 2500))
            .await;
        let request = json!({"vector": generate_embedding(0), "consistency": "strong"});
        assert!(decode_ids(&cluster.query(table, request).await.unwrap()).is_empty());
        assert_eq!(cluster.list_ids(table).await.len(), row_count);
    }
}

/// Appends seven characters that differ for each `number` below 2^35, and a space.
fn push_unique_word(text: &mut Vec<u8>, number: u64) {
    let bits = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let get_character =
        |index| b"0123456789abcdefghijklmnopqrstuv"[(bits >> (5 * index)) as usize % 32];
    text.extend([0, 1, 2, 3, 4, 5, 6].map(get_character));
    text.push(b' ');
}

#[tokio::test]
#[ignore = "writes several gigabytes; `make test-large` runs it"]
async fn large_text_build_of_unique_words_stays_within_256_mib() {
    const PART_COUNT: u64 = 40;
    const PART_ROW_COUNT: u64 = 25_000;
    const ROW_WORD_COUNT: u64 = 125;
    let flags = ["--memory-limit=256MiB"];
    let cluster = FaultCluster::start(|options| add_flags(options, Role::Worker, &flags)).await;
    cluster.create_table(TABLE).await;
    let append_part = async |part: u64| {
        let mut lines = Vec::new();
        for id in part * PART_ROW_COUNT..(part + 1) * PART_ROW_COUNT {
            lines.extend(format!(r#"{{"id":{id},"body":""#).bytes());
            for number in id * ROW_WORD_COUNT..(id + 1) * ROW_WORD_COUNT {
                push_unique_word(&mut lines, number);
            }
            lines.extend(b"\"}\n");
        }
        let rows = Rows::Memory(RowFormat::JsonLines, lines.into());
        cluster.client.append(TABLE, rows).await.unwrap();
    };
    stream::iter(0..PART_COUNT)
        .for_each_concurrent(2, append_part)
        .await;

    let request = json!({"indexes": [{"name": "text", "type": "text", "columns": ["body"]}]});
    let build_id = cluster.submit_build(TABLE, request).await;
    let build = cluster
        .client
        .wait_for_build(TABLE, &build_id, |_| ())
        .await
        .unwrap();
    assert_eq!(build.state, BuildState::Committed, "{build:?}");
    for worker in cluster.processes.list_role(Role::Worker) {
        let client = cluster.processes.create_client_for([&worker.metrics_url]);
        let peak_bytes = client.get_usage().await.unwrap().peak_memory_bytes;
        println!("{worker}: peak memory of {} MiB", peak_bytes >> 20);
        assert!(peak_bytes <= 256 << 20, "{worker}: {peak_bytes}");
    }
    for id in [0, 123_456, PART_COUNT * PART_ROW_COUNT - 1] {
        let mut word = Vec::new();
        push_unique_word(&mut word, id * ROW_WORD_COUNT + 7);
        let request = json!({"text": String::from_utf8(word).unwrap(), "consistency": "strong"});
        assert_eq!(
            decode_ids(&cluster.query(TABLE, request).await.unwrap()),
            [id]
        );
    }
}
