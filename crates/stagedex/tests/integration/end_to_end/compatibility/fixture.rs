//! A stored fixture: the objects of a file store, and the responses of the release that wrote them.

use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stagedex::client::{Client, Request};
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};
use stagedex_table::Fingerprint;

const OBJECTS: &str = "store/objects";
pub const EXPECTED_RESULTS: &str = "expected.json";

#[derive(Serialize, Deserialize)]
pub struct ExpectedResults {
    /// Each table's name, and its [`describe_history`].
    pub histories: Vec<(String, Value)>,
    pub queries: Vec<RecordedQuery>,
    pub closed_builds: Vec<Value>,
    pub running_build_id: String,
    pub committed_append_id: String,
    pub open_append_id: String,
}

#[derive(Serialize, Deserialize)]
pub struct RecordedQuery {
    pub table: String,
    pub request: Value,
    pub rows: Vec<Value>,
}

pub fn copy_objects(source: &Path, destination: &Path) {
    fs::create_dir_all(destination.join(OBJECTS)).unwrap();
    for entry in fs::read_dir(source.join(OBJECTS)).unwrap() {
        let mut name = Path::new(OBJECTS).join(entry.unwrap().file_name());
        let mut content = fs::read(source.join(&name)).unwrap();
        if name.extension().is_some_and(|extension| extension == "zst") {
            content = zstd::decode_all(&content[..]).unwrap();
            name.set_extension("");
        }
        fs::write(destination.join(&name), content).unwrap();
    }
}

/// Compresses the large objects of `fixture`. [`copy_objects`] decompresses them.
pub fn compress_objects(fixture: &Path) {
    for entry in fs::read_dir(fixture.join(OBJECTS)).unwrap() {
        let path = entry.unwrap().path();
        let content = fs::read(&path).unwrap();
        if path.extension().is_none() && content.len() > 64 << 10 {
            let compressed = zstd::encode_all(&content[..], 9).unwrap();
            fs::write(path.with_extension("zst"), compressed).unwrap();
            fs::remove_file(path).unwrap();
        }
    }
}

/// `pin_ttl` is always short, since expiry waits for the highest value that a head has had.
/// `orphan_timeout` exceeds any fixture's age, so that its open transactions can continue.
pub async fn start_cluster(
    executable: &str,
    directory: &Path,
    version_retention: &str,
) -> LocalCluster {
    let flags = [
        "--pin-ttl=2s",
        "--orphan-timeout=100years",
        &format!("--version-retention={version_retention}"),
    ];
    let options = ClusterOptions::new(executable, directory).with_flags(Role::Coordinator, flags);
    LocalCluster::start(options).await.unwrap()
}

/// Sends untyped JSON to `/v1/tables/PATH`, since the server may be of an earlier release.
pub async fn post_json(client: &Client, path: &[&str], body: &Value) -> Value {
    let request = Request::post(&[&["v1", "tables"], path].concat()).with_json(body);
    let response = client.send(request).await;
    response.unwrap_or_else(|error| panic!("{path:?} {body}: {error}"))
}

pub async fn get_json(client: &Client, path: &[&str], version: Option<u64>) -> Value {
    let request = Request::get(&[&["v1", "tables"], path].concat());
    client
        .send(request.with_parameter("version", version))
        .await
        .unwrap()
}

pub async fn query_rows(client: &Client, table: &str, request: &Value) -> Vec<Value> {
    let mut response = post_json(client, &[table, "query"], request).await;
    serde_json::from_value(response["rows"].take()).unwrap()
}

/// Returns a hash of every value in `version`.
pub async fn hash_rows(client: &Client, table: &str, version: u64) -> String {
    let description = get_json(client, &[table], Some(version)).await;
    let columns = description["schema"].as_array().unwrap().iter();
    let columns: Vec<_> = columns.map(|column| &column["name"]).collect();
    let request = json!({"version": version, "columns": columns, "limit": 100_000});
    let mut rows = Value::from(query_rows(client, table, &request).await);
    rows.sort_all_objects();
    let Fingerprint(hash) = Fingerprint::compute(rows.to_string().as_bytes());
    format!("{:032x}", u128::from_be_bytes(hash))
}

/// Returns the record, the description and the hash of each retained version.
pub async fn describe_history(client: &Client, table: &str) -> Value {
    let mut versions = get_json(client, &[table, "versions"], None).await["versions"].take();
    for record in versions.as_array_mut().unwrap() {
        let version = record["version"].as_u64().unwrap();
        record["table"] = get_json(client, &[table], Some(version)).await;
        record["row_hash"] = hash_rows(client, table, version).await.into();
    }
    versions
}

/// Panics unless `actual` equals `expected`, apart from the rounding of floats and from fields that
/// `expected` lacks or leaves null.
pub fn assert_contains(actual: &Value, expected: &Value, context: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, field) in fields.iter().filter(|(_, field)| !field.is_null()) {
                assert_contains(&actual[name], field, &format!("{context}.{name}"));
            }
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            for (index, (actual, expected)) in actual.iter().zip(expected).enumerate() {
                assert_contains(actual, expected, &format!("{context}[{index}]"));
            }
        }
        (Value::Number(actual), Value::Number(expected)) if expected.is_f64() => {
            let (actual, expected) = (actual.as_f64().unwrap(), expected.as_f64().unwrap());
            let is_close = (actual - expected).abs() <= 1e-5 * expected.abs().max(1.0);
            assert!(is_close, "{context}: got {actual}, expected {expected}");
        }
        _ => assert_eq!(actual, expected, "{context}"),
    }
}
