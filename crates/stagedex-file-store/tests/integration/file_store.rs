//! Behaviour of the file store beyond the conformance suite.

use std::path::Path as FilePath;
use std::time::Duration;

use crate::common::{Server, create_options, create_store_options, open_store};
use bytes::Bytes;
use futures::future::join_all;
use futures::{TryStreamExt, join};
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::signer::Signer;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use stagedex_core::ErrorKind;
use stagedex_file_store::FileStore;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

fn list_file_names(data_directory: &FilePath) -> Vec<String> {
    let entries = std::fs::read_dir(data_directory.join("objects")).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.collect()
}

async fn wait_for_file_count(data_directory: &FilePath, expected_count: usize) {
    let wait = async {
        while list_file_names(data_directory).len() != expected_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait)
        .await
        .unwrap();
}

async fn list_objects(client: &AmazonS3) -> Vec<ObjectMeta> {
    client.list(None).try_collect().await.unwrap()
}

async fn read_object(client: &AmazonS3, key: &Path) -> Bytes {
    client.get(key).await.unwrap().bytes().await.unwrap()
}

#[tokio::test]
async fn a_restart_keeps_the_latest_objects_and_removes_leftovers() {
    let directory = tempfile::tempdir().unwrap();
    let objects_directory = directory.path().join("objects");
    let server = Server::start(create_options(directory.path())).await;
    let client = server.create_client();
    let (key, deleted_key) = (Path::from("key"), Path::from("deleted"));
    client.put(&key, "old".into()).await.unwrap();
    let replaced_path = objects_directory.join(&list_file_names(directory.path())[0]);
    let replaced_file = std::fs::read(&replaced_path).unwrap();
    client.put(&key, vec![7; 100_000].into()).await.unwrap();
    client.put(&deleted_key, "".into()).await.unwrap();
    client.delete(&deleted_key).await.unwrap();
    let expected = list_objects(&client).await;
    server.stop().await;

    // What a crash leaves between a commit and its clean-up, and during an upload.
    std::fs::write(replaced_path, replaced_file).unwrap();
    std::fs::write(objects_directory.join("00000000000000ff.tmp"), "partial").unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let client = server.create_client();
    assert_eq!(list_objects(&client).await, expected);
    assert_eq!(read_object(&client, &key).await, vec![7; 100_000]);
    assert_eq!(list_file_names(directory.path()).len(), 1);
}

#[tokio::test]
async fn a_listing_with_a_delimiter_groups_keys() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let client = server.create_client();
    for key in [
        "list/0/a",
        "list/0/b",
        "list/1/a",
        "list/file",
        "list-sibling",
    ] {
        client.put(&key.into(), "".into()).await.unwrap();
    }
    let listing = client
        .list_with_delimiter(Some(&"list".into()))
        .await
        .unwrap();
    assert_eq!(listing.common_prefixes, ["list/0".into(), "list/1".into()]);
    assert!(
        listing
            .objects
            .iter()
            .map(|object| object.location.as_ref())
            .eq(["list/file"])
    );
}

#[tokio::test]
async fn a_locked_or_damaged_directory_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let get_open_error = || {
        FileStore::open(create_options(directory.path()))
            .err()
            .unwrap()
            .to_string()
    };
    let server = Server::start(create_options(directory.path())).await;
    assert!(get_open_error().contains("another store process"));
    server
        .create_client()
        .put(&"key".into(), "body".into())
        .await
        .unwrap();
    server.stop().await;
    let name = &list_file_names(directory.path())[0];
    std::fs::write(directory.path().join("objects").join(name), "truncated").unwrap();
    assert!(get_open_error().contains(&format!("{name} is damaged")));
    assert!(!get_open_error().contains("remove"));
}

/// Returns the length of one copy of the trailer in the object file `content`.
fn get_copy_length(content: &[u8], body: &str) -> usize {
    (content.len() - body.len() - 16) / 2
}

#[tokio::test]
async fn object_survives_any_damage_that_leaves_one_copy_of_its_trailer() {
    let directory = tempfile::tempdir().unwrap();
    let key = Path::from("heads/orders");
    let server = Server::start(create_options(directory.path())).await;
    let client = server.create_client();
    client.put(&key, "body".into()).await.unwrap();
    let expected = list_objects(&client).await;
    server.stop().await;
    let name = &list_file_names(directory.path())[0];
    let path = directory.path().join("objects").join(name);
    let original = std::fs::read(&path).unwrap();
    let invert_bytes = |range: std::ops::Range<usize>| {
        let mut content = original.clone();
        content[range].iter_mut().for_each(|byte| *byte = !*byte);
        std::fs::write(&path, content).unwrap();
    };
    let (start, end) = ("body".len(), original.len());
    let middle = start + get_copy_length(&original, "body");
    let single_bytes = (start..end).step_by(7).map(|index| index..index + 1);
    for range in single_bytes.chain([start..middle, middle..end, end - 16..end]) {
        invert_bytes(range.clone());
        let server = Server::start(create_options(directory.path())).await;
        let client = server.create_client();
        assert_eq!(list_objects(&client).await, expected, "bytes {range:?}");
        assert_eq!(read_object(&client, &key).await, "body");
        server.stop().await;
    }
    let assert_refusal = || {
        let error = FileStore::open(create_options(directory.path())).err();
        let message = error.unwrap().to_string();
        assert!(message.contains("is damaged"), "{message}");
    };
    invert_bytes(middle - 1..middle + 1);
    assert_refusal();

    // The trailers in a body, such as the backup of an object file, are not those of its object.
    std::fs::write(&path, &original).unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let client = server.create_client();
    client.put(&key, original.clone().into()).await.unwrap();
    server.stop().await;
    let name = &list_file_names(directory.path())[0];
    let path = directory.path().join("objects").join(name);
    let mut content = std::fs::read(&path).unwrap();
    content[original.len()..].fill(0);
    std::fs::write(&path, content).unwrap();
    assert_refusal();
}

#[tokio::test]
async fn damaged_trailer_never_removes_an_object_from_a_listing() {
    let directory = tempfile::tempdir().unwrap();
    let key = Path::from("incoming/tables/orders/files/part-1.parquet");
    let server = Server::start(create_options(directory.path())).await;
    let client = server.create_client();
    client.put(&key, "body".into()).await.unwrap();
    let expected = list_objects(&client).await;
    server.stop().await;
    let name = &list_file_names(directory.path())[0];
    let path = directory.path().join("objects").join(name);
    // Releases up to 0.5.0 wrote only the first copy of the trailer.
    let mut original = std::fs::read(&path).unwrap();
    original.truncate("body".len() + get_copy_length(&original, "body"));
    let flip_bits = |index: usize, mask: u8| {
        let mut content = original.clone();
        content[index] ^= mask;
        std::fs::write(&path, content).unwrap();
    };
    // The key's length, the key, the other fields, their length, the hash and the magic.
    let suffix_indexes = [20, 16, 13, 6, 1].map(|distance| original.len() - distance);
    for index in [4, 5, 40].into_iter().chain(suffix_indexes) {
        flip_bits(index, 1 << (index % 8));
        let server = Server::start(create_options(directory.path())).await;
        let client = server.create_client();
        assert_eq!(list_objects(&client).await, expected, "byte {index}");
        assert_eq!(read_object(&client, &key).await, "body");
        server.stop().await;

        flip_bits(index, 0b11);
        let error = FileStore::open(create_options(directory.path())).err();
        let message = error.unwrap().to_string();
        assert!(message.contains(&format!("{name} is damaged")), "{message}");
    }
}

#[tokio::test]
async fn keys_are_independent_of_file_system_rules() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let client = server.create_client();
    let long_key = "k".repeat(1024);
    let names = ["%2e%2e/x", "A", "a", "a/b", "a\\b <&>", &long_key, "键"];
    let keys = names.map(|name| Path::parse(name).unwrap());
    for key in &keys {
        client.put(key, key.to_string().into()).await.unwrap();
    }
    for key in &keys {
        assert_eq!(read_object(&client, key).await, key.as_ref());
    }
    assert!(
        list_objects(&client)
            .await
            .iter()
            .map(|object| &object.location)
            .eq(&keys)
    );
    assert!(
        list_file_names(directory.path())
            .iter()
            .all(|name| name.len() == 16)
    );
}

#[tokio::test]
async fn requests_need_the_credentials_and_the_bucket() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let wrong_secret = server.configure_client().with_secret_access_key("wrong");
    let unsigned = server.configure_client().with_skip_signature(true);
    for builder in [wrong_secret, unsigned] {
        let result = builder.build().unwrap().put(&"key".into(), "".into()).await;
        assert!(matches!(result, Err(Error::PermissionDenied { .. })));
    }
    let mut options = create_store_options(&server.get_endpoint());
    options.url = "s3://other".into();
    let error = open_store(&options).await.err().unwrap();
    assert!(error.message.contains("NoSuchBucket") && !error.is_retryable());
    assert!(list_file_names(directory.path()).is_empty());
}

#[tokio::test]
async fn an_update_of_a_missing_key_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let (client, key) = (server.create_client(), Path::from("key"));
    let version = UpdateVersion::from(client.put(&key, "1".into()).await.unwrap());
    client.delete(&key).await.unwrap();
    let result = client.put_opts(&key, "2".into(), PutMode::Update(version).into());
    assert!(matches!(result.await, Err(Error::Precondition { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_see_whole_versions_in_order_during_overwrites() {
    const LAST_VERSION: u8 = 100;
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let (client, key) = (server.create_client(), Path::from("key"));
    let create_body = |version: u8| vec![version; 1 + usize::from(version % 4) * 200_000];
    client.put(&key, create_body(0).into()).await.unwrap();
    let writer = async {
        for version in 1..=LAST_VERSION {
            client.put(&key, create_body(version).into()).await.unwrap();
        }
    };
    let readers = (0..4).map(|_| async {
        let mut version = 0;
        while version < LAST_VERSION {
            let body = read_object(&client, &key).await;
            assert!(body[0] >= version && body == create_body(body[0]));
            version = body[0];
        }
    });
    join!(writer, join_all(readers));
    assert_eq!(list_file_names(directory.path()).len(), 1);
}

#[tokio::test]
async fn a_multipart_upload_is_invisible_until_it_completes() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let (client, key) = (server.create_client(), Path::from("key"));
    let upload_id = client.create_multipart(&key).await.unwrap();
    let bodies = [vec![1; 5 << 20], vec![2; 10]];
    let mut parts = Vec::new();
    for (index, body) in bodies.iter().enumerate() {
        let part = client.put_part(&key, &upload_id, index, body.clone().into());
        parts.push(part.await.unwrap());
    }
    assert_eq!(list_objects(&client).await, []);
    let swapped = parts.iter().rev().cloned().collect();
    let error = client.complete_multipart(&key, &upload_id, swapped).await;
    assert!(error.unwrap_err().to_string().contains("InvalidPart"));
    client
        .complete_multipart(&key, &upload_id, parts)
        .await
        .unwrap();
    assert_eq!(read_object(&client, &key).await, bodies.concat());
    assert_eq!(list_file_names(directory.path()).len(), 1);
}

#[tokio::test]
async fn an_abandoned_multipart_upload_is_reclaimed() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = create_options(directory.path());
    options.upload_idle_timeout = Duration::from_secs(3);
    let server = Server::start(options).await;
    let (client, key) = (server.create_client(), Path::from("key"));
    let upload_id = client.create_multipart(&key).await.unwrap();
    let part = client
        .put_part(&key, &upload_id, 0, "part".into())
        .await
        .unwrap();
    wait_for_file_count(directory.path(), 0).await;
    let error = client
        .complete_multipart(&key, &upload_id, vec![part])
        .await;
    assert!(error.unwrap_err().to_string().contains("NoSuchUpload"));
}

#[tokio::test]
async fn an_interrupted_upload_leaves_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let (client, key) = (server.create_client(), Path::from("key"));
    let url = client.signed_url(hyper::Method::PUT, &key, Duration::from_secs(600));
    let url = url.await.unwrap();
    let head = format!(
        "PUT {}?{} HTTP/1.1\r\nhost: {}\r\ncontent-length: 2000000\r\n\r\n",
        url.path(),
        url.query().unwrap(),
        server.address
    );
    let mut socket = TcpStream::connect(server.address).await.unwrap();
    socket.write_all(head.as_bytes()).await.unwrap();
    socket.write_all(&vec![0; 1_000_000]).await.unwrap();
    wait_for_file_count(directory.path(), 1).await;
    socket.shutdown().await.unwrap();
    _ = socket.read_to_end(&mut Vec::new()).await;
    wait_for_file_count(directory.path(), 0).await;
    assert_eq!(list_objects(&client).await, []);
}

#[tokio::test]
async fn a_full_disk_refuses_large_objects_and_accepts_records() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = create_options(directory.path());
    options.reserved_bytes = u64::MAX;
    let server = Server::start(options).await;
    let store = server.open_store().await;
    let single_attempt = store.with_retry_timeout(Duration::ZERO);
    let write = single_attempt.write_file("large", vec![vec![0; 20 << 20].into()]);
    let error = write.await.unwrap_err();
    assert!(
        error.is_retryable() && error.message.contains("the disk is full"),
        "{error}"
    );
    store.put_record("head", &1_u8).await.unwrap();
    assert_eq!(store.list("").await.unwrap().len(), 1);

    // A drop may have to write each of these first.
    let write_object = |path| single_attempt.write_file(path, vec![vec![0; 1 << 20].into()]);
    for path in ["heads/t", "checkpoints/t/1", "tables/t/metadata/00/1-2"] {
        write_object(path).await.unwrap();
    }
    for path in ["tables/heads/files/heads", "tables/t/logs/1-2/3"] {
        write_object(path).await.unwrap_err();
    }
}

/// Makes the only object's file a directory, which `unlink` refuses. Returns the inverse change.
fn block_removal(data_directory: &std::path::Path) -> impl FnOnce() + use<> {
    let mut entries = std::fs::read_dir(data_directory.join("objects")).unwrap();
    let path = entries.next().unwrap().unwrap().path();
    let content = std::fs::read(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    move || {
        std::fs::remove_dir(&path).unwrap();
        std::fs::write(&path, content).unwrap();
    }
}

#[tokio::test]
async fn a_failed_removal_stops_only_the_deletion_of_its_key() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    let client = server.create_client();
    let (key, other_key) = (Path::from("key"), Path::from("other"));
    client.put(&key, "old".into()).await.unwrap();
    let allow_removal = block_removal(directory.path());

    client.put(&key, "new".into()).await.unwrap();
    client.put(&other_key, "other".into()).await.unwrap();
    client.delete(&other_key).await.unwrap();
    // After a restart, the old file would be the object.
    client.delete(&key).await.unwrap_err();
    let content = client.get(&key).await.unwrap().bytes().await.unwrap();
    assert_eq!(content, "new");

    allow_removal();
    client.delete(&key).await.unwrap();
    wait_for_file_count(directory.path(), 0).await;
}

#[tokio::test]
async fn an_empty_first_endpoint_is_refused_once_another_has_data() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let servers = directories
        .iter()
        .map(|path| Server::start(create_options(path.path())));
    let servers = join_all(servers).await;
    let mut options = create_store_options(&servers[0].get_endpoint());
    options.endpoints = servers.iter().map(Server::get_endpoint).collect();
    let (first_client, record_key) = (
        servers[0].create_client(),
        Path::from("a/prefix/_store/endpoints"),
    );

    // An interrupted initialization leaves the same records, and no data.
    open_store(&options).await.unwrap();
    first_client.delete(&record_key).await.unwrap();
    let store = open_store(&options).await.unwrap();

    for index in 0..16 {
        let path = format!("tables/{index}");
        store.put_record(&path, &index).await.unwrap();
    }
    first_client.delete(&record_key).await.unwrap();
    let error = open_store(&options).await.err().unwrap();
    let expected = format!("{} is in the recorded list", options.endpoints[0]);
    assert!(error.message.contains(&expected), "{error}");
}

#[tokio::test]
async fn a_different_endpoint_list_is_refused() {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let servers = directories
        .iter()
        .map(|path| Server::start(create_options(path.path())));
    let servers = join_all(servers).await;
    let open = async |indexes: &[usize]| {
        let mut options = create_store_options(&servers[0].get_endpoint());
        options.endpoints = indexes
            .iter()
            .map(|&index| servers[index].get_endpoint())
            .collect();
        open_store(&options).await
    };
    assert!(
        join_all((0..4).map(|_| open(&[0, 1])))
            .await
            .iter()
            .all(Result::is_ok)
    );
    for indexes in [&[][..], &[1], &[1, 0], &[0, 2], &[2, 1], &[0, 1, 2]] {
        let error = open(indexes).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains("the store was created with"));
    }
    assert!(list_file_names(directories[2].path()).is_empty());

    let record_key = Path::from("a/prefix/_store/endpoints");
    servers[1]
        .create_client()
        .delete(&record_key)
        .await
        .unwrap();
    assert!(
        open(&[0, 1])
            .await
            .err()
            .unwrap()
            .message
            .contains("has lost its data")
    );
}
