//! Responses that only the cloud providers send, from a mock server on loopback.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use md5::{Digest, Md5};
use object_store::RetryConfig;
use object_store::aws::AmazonS3Builder;
use parking_lot::Mutex;
use stagedex_core::SystemEnvironment;
use stagedex_storage::{RecordChange, Store, StoreOptions, WriteOutcome};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// Answers each request with the status and body that `respond` returns for its text.
/// Status 0 closes the connection instead. Returns the endpoint.
async fn start_mock<B: Into<String>>(
    mut respond: impl FnMut(&str) -> (u16, B) + Send + 'static,
) -> String {
    start_binary_mock(move |head, content| {
        let (status, body) = respond(&(head + &String::from_utf8_lossy(&content)));
        (status, body.into().into_bytes())
    })
    .await
}

/// Like [`start_mock`], but `respond` receives the request's head and its body separately.
async fn start_binary_mock(
    mut respond: impl FnMut(String, Vec<u8>) -> (u16, Vec<u8>) + Send + 'static,
) -> String {
    start_mock_with_headers(move |head, content| {
        let (status, body) = respond(head, content);
        (
            status,
            "etag: \"1\"\r\nx-goog-generation: 1\r\n".into(),
            body,
        )
    })
    .await
}

/// Like [`start_binary_mock`], but `respond` also returns the header lines of the object's version.
#[expect(clippy::disallowed_methods, reason = "the mock is a real server")]
async fn start_mock_with_headers(
    mut respond: impl FnMut(String, Vec<u8>) -> (u16, String, Vec<u8>) + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            let length = head
                .lines()
                .find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let mut content = vec![0; length.unwrap_or(0)];
            socket.read_exact(&mut content).await.unwrap();
            let (status, headers, body) = respond(head, content);
            if status == 0 {
                continue;
            }
            let response = format!(
                "HTTP/1.1 {status} \r\nconnection: close\r\n{headers}\
                 last-modified: Thu, 01 Jan 1970 00:01:40 GMT\r\ncontent-length: {}\r\n\r\n",
                body.len()
            );
            let response = [response.as_bytes(), &body].concat();
            socket.write_all(&response).await.unwrap();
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

/// Answers a bulk delete, in which the keys fail for which `is_deleted` returns false.
fn answer_deletion(request: &str, mut is_deleted: impl FnMut(&str) -> bool) -> (u16, String) {
    let keys = request
        .split("<Key>")
        .skip(1)
        .map(|rest| rest.split_once('<').unwrap().0);
    let entries = keys.map(|key| {
        if is_deleted(key) {
            format!("<Deleted><Key>{key}</Key></Deleted>")
        } else {
            format!("<Error><Key>{key}</Key><Code>InternalError</Code><Message>m</Message></Error>")
        }
    });
    (
        200,
        format!(
            "<DeleteResult>{}</DeleteResult>",
            entries.collect::<String>()
        ),
    )
}

#[tokio::test]
async fn keys_that_fail_in_a_batch_delete_do_not_stop_the_others() {
    let attempt_counts = Arc::new(Mutex::new(BTreeMap::<String, u32>::new()));
    let counts = attempt_counts.clone();
    let endpoint = start_mock(move |request| {
        answer_deletion(request, |key| {
            let mut counts = counts.lock();
            let count = counts.entry(key.into()).or_default();
            *count += 1;
            key != "7" && (*count > 1 || !key.ends_with("00"))
        })
    });
    let store = create_s3_store(endpoint.await);
    let paths: Vec<_> = (0..2500).map(|index| index.to_string()).collect();
    let failure = store.delete_objects(&paths).await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(failure.paths), ["7"]);
    assert!(
        failure.error.message.contains("InternalError"),
        "{}",
        failure.error
    );
    assert!(store.delete(&["7"]).await.is_err());
    let counts = attempt_counts.lock();
    assert_eq!(
        (counts.len(), counts["1"], counts["2400"], counts["7"]),
        (2500, 1, 2, 8)
    );
}

#[tokio::test]
async fn expired_credentials_are_retried_by_every_operation() {
    for (status, error) in [
        (400, "<Code>ExpiredToken</Code>"),
        (400, "<Code>TokenRefreshRequired</Code>"),
        (401, "<Code>AuthenticationRequired</Code>"),
        (
            403,
            "<Code>AuthenticationFailed</Code><Detail>The token is expired.</Detail>",
        ),
    ] {
        let mut request_count = 0;
        let endpoint = start_mock(move |request| {
            request_count += 1;
            match request.split_once(' ').unwrap() {
                _ if request_count % 3 != 0 => (status, format!("<Error>{error}</Error>")),
                ("POST", _) => answer_deletion(request, |_| true),
                ("GET", rest) if rest.contains("list-type") => (200, "<ListBucketResult/>".into()),
                ("GET", _) => (404, String::new()),
                _ => (200, String::new()),
            }
        });
        let store = create_s3_store(endpoint.await);
        assert!(matches!(
            store.create_record("log", &1).await,
            Ok(WriteOutcome::Applied(_))
        ));
        assert_eq!(store.read_record::<u32>("log").await, Ok(None));
        store
            .write_file("file", vec!["content".into()])
            .await
            .unwrap();
        assert!(store.get_object_info("file").await.unwrap().is_some());
        assert_eq!(store.list("").await, Ok(Vec::new()));
        assert_eq!(store.delete(&["file"]).await, Ok(()));
    }
}

#[tokio::test]
async fn missing_permission_is_not_retried() {
    let store =
        create_s3_store(start_mock(|_| (403, "<Error><Code>AccessDenied</Code></Error>")).await);
    let error = store.get_object_info("file").await.unwrap_err();
    assert!(
        error.message.contains("AccessDenied") && !error.is_retryable(),
        "{error}"
    );
}

#[tokio::test]
async fn error_has_the_code_of_a_refusal_without_the_request_that_it_repeats() {
    let format_xml = |code| {
        format!(
            "<Error><Code>{code}</Code><Message>TOKEN</Message><Token-0>TOKEN</Token-0></Error>"
        )
    };
    for (status, body, expected) in [
        (400, format_xml("ExpiredToken"), "ExpiredToken"),
        (403, format_xml("SignatureDoesNotMatch"), "DoesNotMatch"),
        (400, format_xml("the token TOKEN"), "400"),
        (
            400,
            r#"{"error": "invalid_grant", "error_description": "TOKEN"}"#.into(),
            "invalid_grant",
        ),
        (
            502,
            "<html>x-amz-security-token: TOKEN</html>".into(),
            "502",
        ),
        (
            507,
            "<Error><Message>the disk is full</Message><Token-0>TOKEN</Token-0></Error>".into(),
            "the disk is full",
        ),
    ] {
        let store = create_s3_store(start_mock(move |_| (status, body.clone())).await);
        let store = store.with_retry_timeout(Duration::ZERO);
        for error in [
            store.read_record::<u32>("record").await.unwrap_err(),
            store.put_record("record", &1).await.unwrap_err(),
            store.list("").await.unwrap_err(),
            store.delete(&["file"]).await.unwrap_err(),
        ] {
            let message = error.message;
            assert!(
                message.contains(expected) && !message.contains("TOKEN"),
                "{message}"
            );
        }
    }
}

#[tokio::test]
async fn denial_after_a_successful_start_is_an_outage() {
    let endpoint = start_mock(|_| (403, "<Error><Code>AccessDenied</Code></Error>")).await;
    let store = create_s3_store(endpoint).with_retry_timeout(Duration::ZERO);
    store.confirm_access();
    for error in [
        store.get_object_info("file").await.unwrap_err(),
        store.read_record::<u32>("record").await.unwrap_err(),
        store.put_record("record", &1).await.unwrap_err(),
        store.list("").await.unwrap_err(),
    ] {
        assert!(
            error.message.contains("403") && error.is_retryable(),
            "{error}"
        );
    }
}

#[tokio::test]
async fn unexpired_token_that_the_store_denies_is_replaced() {
    static TOKEN_COUNT: AtomicU32 = AtomicU32::new(0);
    let authority = start_mock(|_| {
        let index = TOKEN_COUNT.fetch_add(1, Ordering::Relaxed);
        (
            200,
            format!(r#"{{"access_token": "token-{index}", "expires_in": 3600}}"#),
        )
    });
    let mut record = None;
    let endpoint = start_binary_mock(move |head, content| {
        if head.contains("/denied ") && head.contains("Bearer token-0") {
            return (403, "<Code>AuthorizationPermissionMismatch</Code>".into());
        }
        if head.starts_with("PUT") {
            record = Some(content);
        }
        record.clone().map_or((404, Vec::new()), |body| (200, body))
    });
    let variables = [
        ("AZURE_STORAGE_ACCOUNT_NAME", "account"),
        ("AZURE_STORAGE_ENDPOINT", &endpoint.await),
        ("AZURE_ALLOW_HTTP", "true"),
        ("AZURE_CREDENTIAL_TYPE", "client_secret"),
        ("AZURE_AUTHORITY_HOST", &authority.await),
        ("AZURE_TENANT_ID", "tenant"),
        ("AZURE_CLIENT_ID", "id"),
        ("AZURE_CLIENT_SECRET", "secret"),
    ];
    let options = StoreOptions {
        url: "az://container".into(),
        variables: variables
            .map(|(name, value)| (name.into(), value.into()))
            .into(),
        ..StoreOptions::default()
    };
    let store = Store::open(&options, Arc::new(SystemEnvironment)).await;
    let store = store.unwrap();
    store.confirm_access();
    assert_eq!(store.put_record("denied", &1).await, Ok(()));
    assert_eq!(TOKEN_COUNT.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn upload_checksums_can_be_turned_off() {
    let endpoint = start_mock(|request| match request.split_once(' ').unwrap() {
        ("PUT", rest) if rest.contains("x-amz-checksum") => (501, "<Code>HasChecksum</Code>"),
        ("PUT", rest) if !rest.contains("UNSIGNED-PAYLOAD") => (501, "<Code>HasSignedBody</Code>"),
        _ => (404, ""),
    });
    let mut options = StoreOptions::for_endpoint("s3://bucket", &endpoint.await, "id", "secret");
    for (calculation, expected) in [("", "HasChecksum"), ("WHEN_REQUIRED", "HasSignedBody")] {
        options.variables.insert(
            "AWS_REQUEST_CHECKSUM_CALCULATION".into(),
            calculation.into(),
        );
        let write = async {
            Store::open(&options, Arc::new(SystemEnvironment))
                .await?
                .put_record("record", &1)
                .await
        };
        let error = write.await.unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn deletes_have_no_checksum_if_upload_checksums_are_off() {
    static DELETE_COUNT: AtomicU32 = AtomicU32::new(0);
    // `Store::open` writes one record and reads it back.
    let mut record = None;
    let endpoint = start_binary_mock(move |head, content| match head.split_once(' ').unwrap() {
        (_, rest) if rest.contains("x-amz-checksum") => (501, "has a checksum".into()),
        ("PUT", _) => {
            record = Some(content);
            (200, Vec::new())
        }
        ("DELETE", _) => {
            DELETE_COUNT.fetch_add(1, Ordering::Relaxed);
            (204, Vec::new())
        }
        _ => record.clone().map_or((404, Vec::new()), |body| (200, body)),
    });
    let mut options = StoreOptions::for_endpoint("s3://bucket", &endpoint.await, "id", "secret");
    options.variables.insert(
        "AWS_REQUEST_CHECKSUM_CALCULATION".into(),
        "when_required".into(),
    );
    let store = Store::open(&options, Arc::new(SystemEnvironment)).await;
    assert_eq!(store.unwrap().delete(&["a", "b"]).await, Ok(()));
    assert_eq!(DELETE_COUNT.load(Ordering::Relaxed), 2);
}

async fn open_gcs_or_azure_store(url: &str, endpoint: String) -> Store {
    // With `disable_oauth`, the client uses a static token and requests none.
    let gcs_key = format!(
        r#"{{"gcs_base_url": "{endpoint}", "disable_oauth": true, "client_email": "",
                "private_key": "", "private_key_id": ""}}"#
    );
    let variables = [
        ("AZURE_STORAGE_ACCOUNT_NAME", "account"),
        ("AZURE_STORAGE_ACCOUNT_KEY", "a2V5"),
        ("AZURE_STORAGE_ENDPOINT", &endpoint),
        ("AZURE_ALLOW_HTTP", "true"),
        ("GOOGLE_SERVICE_ACCOUNT_KEY", &gcs_key),
        ("GOOGLE_BASE_URL", &endpoint),
        ("GOOGLE_ALLOW_HTTP", "true"),
    ];
    let options = StoreOptions {
        url: url.into(),
        variables: variables
            .map(|(name, value)| (name.into(), value.into()))
            .into(),
        ..StoreOptions::default()
    };
    let store = Store::open(&options, Arc::new(SystemEnvironment)).await;
    store.unwrap()
}

#[tokio::test]
async fn conditional_write_to_gcs_or_azure_that_is_damaged_in_transit_is_repeated() {
    for (url, error_code) in [("az://bucket", "Md5Mismatch"), ("gs://bucket", "BadDigest")] {
        let (mut objects, mut is_first) = (BTreeMap::<String, Vec<u8>>::new(), true);
        let endpoint = start_binary_mock(move |head, mut content| {
            let path = head.split(' ').nth(1).unwrap().to_owned();
            if !head.starts_with("PUT") {
                let object = objects.get(&path).cloned();
                return object.map_or((404, Vec::new()), |object| (200, object));
            }
            assert!(head.matches("authorization:").count() <= 1, "{head}");
            content[0] ^= u8::from(path.ends_with("/head") && std::mem::take(&mut is_first));
            let digest = BASE64_STANDARD.encode(Md5::digest(&content));
            if head.contains("content-md5: ") && !head.contains(&digest) {
                return (400, format!("<Code>{error_code}</Code>").into_bytes());
            }
            objects.insert(path, content);
            (201, Vec::new())
        });
        let store = open_gcs_or_azure_store(url, endpoint.await).await;
        let outcome = store.create_record("head", &7_u32).await;
        assert!(matches!(outcome, Ok(WriteOutcome::Applied(_))), "{url}");
        let record = store.read_record::<u32>("head").await.unwrap();
        assert_eq!(record.unwrap().value, 7, "{url}");
    }
}

/// The file store answers 416 to any read of an object whose file is truncated.
#[tokio::test]
async fn truncated_object_is_uploaded_again_or_reported_as_damaged() {
    let (mut object, mut upload_count) = (Vec::new(), 0);
    let endpoint = start_binary_mock(move |head, content| match head.split_once(" /bucket/") {
        Some(("PUT", _)) => {
            (object, upload_count) = (content, upload_count + 1);
            (200, Vec::new())
        }
        Some((_, key)) if key.starts_with("file") && upload_count > 1 => (200, object.clone()),
        _ => (416, Vec::new()),
    });
    let store = create_s3_store(endpoint.await);
    let encoded = stagedex_storage::EncodedFile::encode("file", vec!["content".into()], 0);
    store.upload_verified_file(encoded).await.unwrap();
    assert_eq!(store.get_counters().put_count, 2);
    let error = store.read_record::<u32>("record").await.err().unwrap();
    assert!(error.message.contains("is damaged"), "{error}");
}

/// The objects of [`start_versioned_mock`], and the faults of its next response.
#[derive(Default)]
struct VersionedObjects {
    /// The generation and the content, by path.
    objects: BTreeMap<String, (u32, Vec<u8>)>,
    header_replacement: Option<(&'static str, &'static str)>,
    damaged_status: Option<u16>,
    /// Another writer's content, which replaces the object after the next request.
    next_content: Option<Vec<u8>>,
}

/// Starts a store whose ETags are `etag_format` with the generation for `#`, and that answers 400
/// to a condition with a `!`.
async fn start_versioned_mock(etag_format: &'static str) -> (String, Arc<Mutex<VersionedObjects>>) {
    let shared_state = Arc::new(Mutex::new(VersionedObjects::default()));
    let state = shared_state.clone();
    let format_etag = |generation: u32| etag_format.replace('#', &generation.to_string());
    let endpoint = start_mock_with_headers(move |head, content| {
        let state = &mut *state.lock();
        let path = head.split(' ').nth(1).unwrap();
        let (generation, stored) = state.objects.entry(path.into()).or_default();
        let names = [
            "if-match: ",
            "if-none-match: ",
            "x-goog-if-generation-match: ",
        ];
        let find_header = |name| head.lines().find_map(|line| line.strip_prefix(name));
        let condition = names.into_iter().find_map(find_header).unwrap_or_default();
        let is_match = condition == format_etag(*generation)
            || condition.replace('*', "0") == generation.to_string();
        let (status, body) = match head.starts_with("PUT") {
            _ if condition.contains('!') => (400, Vec::new()),
            true if is_match => {
                (*generation, *stored) = (*generation + 1, content);
                (200, Vec::new())
            }
            true => (412, Vec::new()),
            false if *generation == 0 => (404, Vec::new()),
            false if is_match => (304, Vec::new()),
            false => (200, stored.clone()),
        };
        let etag = format_etag(*generation);
        let headers = format!("etag: {etag}\r\nx-goog-generation: {generation}\r\n");
        if let Some(content) = state.next_content.take() {
            (*generation, *stored) = (*generation + 1, content);
        }
        let (old, new) = state.header_replacement.take().unwrap_or_default();
        let status = state.damaged_status.take().unwrap_or(status);
        (status, headers.replace(old, new), body)
    });
    (endpoint.await, shared_state)
}

#[tokio::test]
async fn writer_recovers_from_a_damaged_version() {
    for (url, etag_format) in [
        ("s3://bucket", "\"#\""),
        ("s3://bucket", "W/\"#\""),
        ("s3://bucket", "e#"),
        ("gs://bucket", "\"#\""),
        ("az://bucket", "0x#"),
    ] {
        let (endpoint, state) = start_versioned_mock(etag_format).await;
        let store = match url {
            "s3://bucket" => create_s3_store(endpoint),
            _ => open_gcs_or_azure_store(url, endpoint).await,
        };
        _ = store.create_record("head", &0_u32).await.unwrap();
        for replacement in [
            ("etag: ", "dtag: "),
            ("etag: ", "etag: !"),
            ("generation: ", "generatioo: "),
            ("generation: ", "generation: !"),
        ] {
            state.lock().header_replacement = Some(replacement);
            let put_count = store.get_counters().put_count;
            let version = store.read_payload("head").await.unwrap().unwrap().version;
            let mut outcome = store.update_record("head", &1_u32, &version).await;
            if matches!(
                outcome,
                Ok(WriteOutcome::Refused | WriteOutcome::Unknown(_))
            ) && let Ok(RecordChange::Changed(record)) =
                store.read_payload_if_changed("head", &version).await
            {
                outcome = store.update_record("head", &1_u32, &record.version).await;
            }
            let case = format!("{url} {etag_format} {replacement:?}");
            let version = store.read_payload("head").await.unwrap().unwrap().version;
            assert_eq!(outcome, Ok(WriteOutcome::Applied(version)), "{case}");
            assert!(store.get_counters().put_count <= put_count + 2, "{case}");
        }
    }
}

#[tokio::test]
async fn status_304_is_checked_against_its_etag() {
    for url in ["s3://bucket", "gs://bucket", "az://bucket"] {
        for etag_format in ["\"#\"", "W/\"#\"", "0x#"] {
            let (endpoint, state) = start_versioned_mock(etag_format).await;
            let options = StoreOptions::for_endpoint(url, &endpoint, "id", "secret");
            let store = match url {
                "s3://bucket" => Store::open(&options, Arc::new(SystemEnvironment))
                    .await
                    .unwrap(),
                _ => open_gcs_or_azure_store(url, endpoint).await,
            };
            _ = store.create_record("head", &0_u32).await.unwrap();
            let record = store.read_payload("head").await.unwrap().unwrap();
            for (replacement, expected, read_count) in [
                (("", ""), RecordChange::Unchanged, 1),
                (("\"", ""), RecordChange::Unchanged, 1),
                (("W/", ""), RecordChange::Unchanged, 1),
                (("etag: \"", "etag: W/\""), RecordChange::Unchanged, 1),
                (("etag: ", "dtag: "), RecordChange::Unchanged, 1),
                (
                    ("etag: ", "etag: x"),
                    RecordChange::Changed(record.clone()),
                    2,
                ),
            ] {
                state.lock().header_replacement = Some(replacement);
                let get_count = store.get_counters().get_count;
                let change = store.read_payload_if_changed("head", &record.version).await;
                assert_eq!(change, Ok(expected), "{url} {etag_format} {replacement:?}");
                assert_eq!(store.get_counters().get_count, get_count + read_count);
            }
            _ = store.update_record("head", &1_u32, &record.version).await;
            state.lock().damaged_status = Some(304);
            let change = store.read_payload_if_changed("head", &record.version).await;
            assert!(matches!(change, Ok(RecordChange::Changed(_))), "{url}");
        }
    }
}

#[tokio::test]
async fn replaced_write_with_a_damaged_412_is_not_refused() {
    check_replaced_write(412).await;
}

#[tokio::test]
async fn replaced_write_with_a_damaged_409_is_not_refused() {
    check_replaced_write(409).await;
}

async fn check_replaced_write(damaged_status: u16) {
    let (endpoint, state) = start_versioned_mock("\"#\"").await;
    let store = create_s3_store(endpoint);
    _ = store.create_record("head", &0_u32).await.unwrap();
    let version = store.read_payload("head").await.unwrap().unwrap().version;
    let other_content = state.lock().objects["/bucket/head"].1.clone();
    state.lock().next_content = Some(other_content);
    state.lock().damaged_status = Some(damaged_status);
    let outcome = store.update_record("head", &1_u32, &version).await;
    assert!(
        matches!(outcome, Ok(WriteOutcome::Unknown(_))),
        "{outcome:?}"
    );
}

#[tokio::test]
async fn damaged_status_gives_no_wrong_outcome() {
    let (endpoint, state) = start_versioned_mock("\"#\"").await;
    let store = create_s3_store(endpoint);
    state.lock().damaged_status = Some(300);
    let Ok(WriteOutcome::Applied(version)) = store.create_record("head", &0_u32).await else {
        panic!("the applied create was not recognized");
    };
    for status in [402, 410, 416] {
        state.lock().damaged_status = Some(status);
        let outcome = store.create_record("head", &1_u32).await;
        assert_eq!(outcome, Ok(WriteOutcome::Refused));
    }
    let other_content = state.lock().objects["/bucket/head"].1.clone();
    state.lock().next_content = Some(other_content);
    state.lock().damaged_status = Some(300);
    let outcome = store.update_record("head", &2_u32, &version).await;
    assert!(
        matches!(outcome, Ok(WriteOutcome::Unknown(_))),
        "{outcome:?}"
    );
    state.lock().damaged_status = Some(300);
    let record = store.read_record::<u32>("head").await.unwrap();
    assert_eq!(record.unwrap().value, 0);
}
