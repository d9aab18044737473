//! What Stagedex assumes of an object store, checked against every store that runs locally.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crate::common::{
    ACCESS_KEY, SECRET_KEY, Server, create_options, create_store_options, open_store,
};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use stagedex_core::{ErrorKind, FileRef};
use stagedex_simulation::{Simulation, run_seeds};
use stagedex_storage::{
    EncodedFile, Payload, RecordChange, Store, StoreOptions, WriteOutcome, verify_object,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const RACER_COUNT: usize = 32;
const RACE_ROUND_COUNT: usize = 10;

async fn check_conformance(store: &Store) {
    store.probe_conditional_writes().await.unwrap();
    assert_eq!(store.list("").await.unwrap(), []);
    check_conditions(store).await;
    check_races(store).await;
    check_files(store).await;
    check_listing_and_deletion(store).await;
    check_timestamps(store).await;
}

async fn check_conditions(store: &Store) {
    let path = "conditions/record";
    assert_eq!(store.read_record::<u8>(path).await, Ok(None));
    let Ok(WriteOutcome::Applied(first)) = store.create_record(path, &1_u8).await else {
        panic!("the first create was not applied");
    };
    assert_eq!(
        store.create_record(path, &2_u8).await,
        Ok(WriteOutcome::Refused)
    );
    let read_change = || store.read_payload_if_changed(path, &first);
    assert_eq!(read_change().await, Ok(RecordChange::Unchanged));

    // An equal value still gets a new version.
    let Ok(WriteOutcome::Applied(second)) = store.update_record(path, &1_u8, &first).await else {
        panic!("the update was not applied");
    };
    assert_eq!(
        store.update_record(path, &3_u8, &first).await,
        Ok(WriteOutcome::Refused)
    );
    let Ok(RecordChange::Changed(record)) = read_change().await else {
        panic!("the update is not visible");
    };
    assert_eq!(
        (record.value, record.version),
        (Payload::encode(&1), second)
    );
    store.delete(&[path]).await.unwrap();
    assert_eq!(read_change().await, Ok(RecordChange::Missing));
}

/// Each round races a create of a new key, then an update of it.
async fn check_races(store: &Store) {
    for round in 0..RACE_ROUND_COUNT {
        let path = &format!("races/{round}");
        let mut expected = None;
        for _ in 0..2 {
            let version = expected.as_ref();
            let writes = (0..RACER_COUNT).map(|racer| async move {
                match version {
                    None => store.create_record(path, &racer).await,
                    Some(version) => store.update_record(path, &racer, version).await,
                }
            });
            let outcomes = try_join_all(writes).await.unwrap().into_iter().enumerate();
            let not_refused: Vec<_> = outcomes
                .filter(|(_, outcome)| *outcome != WriteOutcome::Refused)
                .collect();
            let record = store.read_record::<usize>(path).await.unwrap().unwrap();
            let winner = (record.value, WriteOutcome::Applied(record.version.clone()));
            assert_eq!(not_refused, [winner]);
            expected = Some(record.version);
        }
    }
}

async fn check_files(store: &Store) {
    for length in [0_u64, 1, 3_000_001] {
        let content: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
        let path = format!("files/a b+c%20/é?{length}");
        let encoded = EncodedFile::encode(&path, vec![content.clone()], length / 5);
        let file = store.upload_file(encoded).await.unwrap();
        assert_eq!(store.read_file(&file).await.unwrap(), content);
        let object = store.read_unverified_object(&file).await.unwrap();
        assert_eq!(verify_object(&file, &object).unwrap(), content);
        for range in [
            0..length / 9,
            length / 2..length - length / 9,
            length - length / 9..length,
        ] {
            let expected = content.slice(range.start as usize..range.end as usize);
            assert_eq!(store.read_range(&file, range).await.unwrap(), expected);
        }
        let listing = store.list("files").await.unwrap();
        let listed: Vec<_> = listing.iter().map(|o| (&o.path, o.size_bytes)).collect();
        assert_eq!(listed, [(&path, file.size_bytes)]);

        store.write_file(&path, vec!["other".into()]).await.unwrap();
        assert_damaged(store, &file).await;
        store.delete(&[&path]).await.unwrap();
        assert_damaged(store, &file).await;
        assert_eq!(store.get_object_info(&path).await, Ok(None));
    }
}

async fn assert_damaged(store: &Store, file: &FileRef) {
    let path = file.path.to_string();
    let error = store.read_file(file).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::DamagedFile { path });
}

async fn check_listing_and_deletion(store: &Store) {
    // More than one page of a listing, and more than one batch of a bulk delete.
    let mut paths: Vec<_> = (0..1100)
        .map(|index| format!("list/{}/{index}", index % 3))
        .collect();
    paths.sort();
    let writes = stream::iter(&paths).map(|path| store.put_record(path, &0_u8));
    writes
        .buffer_unordered(RACER_COUNT)
        .try_collect::<()>()
        .await
        .unwrap();
    store.put_record("list-sibling", &0_u8).await.unwrap();
    let listing = store.list("list").await.unwrap();
    assert!(listing.iter().map(|object| &object.path).eq(&paths));

    let kept = paths.pop().unwrap();
    paths.push("list/missing".into());
    store.delete(&paths).await.unwrap();
    let listing = store.list("list/").await.unwrap();
    assert!(listing.iter().map(|object| &object.path).eq([&kept]));
}

async fn check_timestamps(store: &Store) {
    let path = "timestamps/record";
    let before = store.get_store_time(path).await.unwrap();
    store.put_record(path, &0_u8).await.unwrap();
    let after = store.get_store_time(path).await.unwrap() + Duration::from_secs(1);
    let times = [
        store
            .read_record::<u8>(path)
            .await
            .unwrap()
            .unwrap()
            .modified_time,
        store
            .get_object_info(path)
            .await
            .unwrap()
            .unwrap()
            .modified_time,
        store.list("timestamps").await.unwrap()[0].modified_time,
    ];
    assert!(
        times.iter().all(|time| (before..=after).contains(time)),
        "{times:?}"
    );
}

/// Uploads a file to `endpoint` through a proxy that changes one byte of the first attempt.
async fn check_upload_checksum(url: &str, endpoint: &str) {
    const MARKED_BYTES: [u8; 16] = [0xA5; 16];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_endpoint = format!("http://{}", listener.local_addr().unwrap());
    let address = endpoint.trim_start_matches("http://").to_owned();
    let has_damaged = Arc::new(AtomicBool::new(false));
    let relay = async |mut client: TcpStream,
                       mut server: TcpStream,
                       has_damaged: Arc<AtomicBool>| {
        let ((mut requests, mut to_client), (mut responses, mut to_server)) =
            (client.split(), server.split());
        let relay_requests = async {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = requests.read(&mut buffer).await? {
                if buffer[..length].ends_with(&MARKED_BYTES) && !has_damaged.swap(true, Relaxed) {
                    buffer[length - 1] ^= 1;
                }
                to_server.write_all(&buffer[..length]).await?;
            }
            std::io::Result::Ok(())
        };
        tokio::select! {
            _ = relay_requests => {}
            _ = tokio::io::copy(&mut responses, &mut to_client) => {}
        }
    };
    let run_proxy = async {
        loop {
            let (client, _) = listener.accept().await.unwrap();
            let server = TcpStream::connect(&address).await.unwrap();
            tokio::spawn(relay(client, server, has_damaged.clone()));
        }
    };
    let upload = async {
        let options = StoreOptions::for_endpoint(url, &proxy_endpoint, ACCESS_KEY, SECRET_KEY);
        let store = open_store(&options).await.unwrap();
        // The footer makes the marked bytes end the body, wherever the proxy's reads end.
        let content = Bytes::from(MARKED_BYTES.repeat(1 << 16));
        let encoded = EncodedFile::encode("damaged-upload", vec![content.clone()], 1 << 19);
        let file = store.upload_file(encoded).await.unwrap();
        assert!(has_damaged.load(Relaxed));
        assert_eq!(
            store.read_file(&file).await.map(|read| read == content),
            Ok(true)
        );
    };
    tokio::select! {
        () = run_proxy => {}
        () = upload => {}
    }
}

#[tokio::test]
async fn upload_that_is_damaged_in_transit_is_refused_and_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    check_upload_checksum("s3://stagedex", &server.get_endpoint()).await;
}

#[test]
fn the_simulated_store_conforms() {
    run_seeds(0..4, |seed| {
        let simulation = Simulation::new(seed);
        simulation.block_on(check_conformance(&simulation.add_node("client").store()));
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_file_store_conforms() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(create_options(directory.path())).await;
    check_conformance(&server.open_store().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn several_file_stores_conform_and_share_the_keys() {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let servers = directories
        .iter()
        .map(|path| Server::start(create_options(path.path())));
    let servers = join_all(servers).await;
    let mut options = create_store_options(&servers[0].get_endpoint());
    options.endpoints = servers.iter().map(Server::get_endpoint).collect();
    check_conformance(&open_store(&options).await.unwrap()).await;
    for server in &servers {
        let counters = server.file_store.get_counters();
        assert!(counters.request_count - counters.read_request_count > 300);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs a MinIO server at STAGEDEX_TEST_MINIO_URL; run it under .ci/with-minio"]
async fn minio_conforms() {
    let endpoint = std::env::var("STAGEDEX_TEST_MINIO_URL").unwrap();
    let url = format!("s3://stagedex/conformance-{:x}", rand::random::<u64>());
    let options = StoreOptions::for_endpoint(&url, &endpoint, ACCESS_KEY, SECRET_KEY);
    check_conformance(&open_store(&options).await.unwrap()).await;
    check_upload_checksum(&url, &endpoint).await;
}
