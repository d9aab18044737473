//! Responses that only the cloud providers send, from a mock server on loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::AmazonS3Builder;
use stagedex_core::SystemEnvironment;
use stagedex_storage::{Store, StoreOptions};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// Answers each request with the status and body that `respond` returns for its request line.
/// Status 0 closes the connection instead. Returns the endpoint.
async fn start_mock(respond: fn(&str) -> (u16, &'static str)) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            let mut lines = head.lines();
            let (status, body) = respond(lines.next().unwrap());
            if status == 0 {
                continue;
            }
            let length = lines.find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            socket
                .read_exact(&mut vec![0; length.unwrap_or(0)])
                .await
                .unwrap();
            let response = format!(
                "HTTP/1.1 {status} \r\nconnection: close\r\netag: \"1\"\r\n\
                 last-modified: Thu, 01 Jan 1970 00:01:40 GMT\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            socket.write_all(response.as_bytes()).await.unwrap();
        }
    });
    endpoint
}

/// Returns a store that has sent no request yet.
fn create_s3_store(endpoint: String) -> Store {
    let retry = RetryConfig {
        max_retries: 0,
        ..RetryConfig::default()
    };
    let client = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id("id")
        .with_secret_access_key("secret")
        .with_retry(retry);
    Store::new(
        Arc::new(client.build().unwrap()),
        Arc::new(SystemEnvironment),
    )
}

#[tokio::test]
async fn wrong_s3_region_is_not_retried() {
    let endpoint = start_mock(|_| (301, "<Error><Code>PermanentRedirect</Code></Error>")).await;
    let options = StoreOptions::for_endpoint("s3://bucket", &endpoint, "id", "secret");
    let error = Store::open(&options, Arc::new(SystemEnvironment))
        .await
        .err()
        .unwrap();
    assert!(
        error.message.contains("region") && !error.is_retryable(),
        "{error}"
    );
}

#[tokio::test]
async fn broken_connections_do_not_use_up_the_retry_timeout() {
    static REQUEST_COUNT: AtomicU32 = AtomicU32::new(0);
    let endpoint = start_mock(|_| match REQUEST_COUNT.fetch_add(1, Ordering::Relaxed) {
        ..50 => (0, ""),
        _ => (404, ""),
    });
    let store = create_s3_store(endpoint.await).with_retry_timeout(Duration::from_secs(10));
    assert!(store.read_record::<u32>("record").await.unwrap().is_none());
    assert_eq!(REQUEST_COUNT.load(Ordering::Relaxed), 51);
}

#[tokio::test]
async fn missing_azure_container_is_not_a_missing_object() {
    let endpoint = start_mock(|_| (404, "<Error><Code>ContainerNotFound</Code></Error>")).await;
    let variables = [
        ("AZURE_STORAGE_ACCOUNT_NAME", "account"),
        ("AZURE_STORAGE_ACCOUNT_KEY", "a2V5"),
        ("AZURE_STORAGE_ENDPOINT", &endpoint),
        ("AZURE_ALLOW_HTTP", "true"),
    ];
    let options = StoreOptions {
        url: "az://container".into(),
        variables: variables
            .map(|(name, value)| (name.into(), value.into()))
            .into(),
        ..StoreOptions::default()
    };
    let error = Store::open(&options, Arc::new(SystemEnvironment))
        .await
        .err()
        .unwrap();
    assert!(
        error.message.contains("ContainerNotFound") && !error.is_retryable(),
        "{error}"
    );
}

#[tokio::test]
async fn limit_on_the_writes_of_one_object_does_not_fail_timestamps() {
    let endpoint = start_mock(|request| match request.split_once(" /bucket/").unwrap() {
        ("PUT", _) => (429, "<Error><Code>SlowDown</Code></Error>"),
        ("HEAD", key) if !key.starts_with("missing") => (200, ""),
        _ => (404, ""),
    })
    .await;
    let store = create_s3_store(endpoint).with_retry_timeout(Duration::ZERO);
    assert_eq!(
        store.get_store_time("any").await,
        Ok(Duration::from_secs(100))
    );
    assert_eq!(store.touch_record("present").await, Ok(()));
    assert!(
        store
            .touch_record("missing")
            .await
            .unwrap_err()
            .is_retryable()
    );
    assert!(
        store
            .put_record("present", &1)
            .await
            .unwrap_err()
            .is_retryable()
    );
}
