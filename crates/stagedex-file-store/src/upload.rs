//! Streams a request's body into a temporary file and checks the digests that came with it.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use futures::StreamExt;
use hyper::HeaderMap;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Request, S3Result, s3_error};

use crate::bucket::Bucket;
use crate::directory::TemporaryFile;
use crate::object::generate_etag;

const MAX_BODY_SIZE: u64 = 5 << 30;
/// MD5 costs more CPU a byte than everything else together, so larger bodies get a random ETag.
const MAX_MD5_ETAG_SIZE: u64 = 4 << 10;
const WRITE_SIZE: usize = 256 << 10;
/// A stalled client's temporary file is removed after this long.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(300);

pub(crate) struct ReceivedBody {
    pub file: TemporaryFile,
    pub size_bytes: u64,
    pub etag: String,
}

struct Digests {
    md5: Option<Md5>,
    checksums: ChecksumHasher,
}

impl Digests {
    fn new(headers: &HeaderMap, size_bytes: u64) -> Self {
        let is_announced = |name: &str| {
            headers.contains_key(name) || headers.get("x-amz-trailer").is_some_and(|n| n == name)
        };
        let needs_md5 = size_bytes <= MAX_MD5_ETAG_SIZE || headers.contains_key("content-md5");
        Self {
            md5: needs_md5.then(Md5::new),
            checksums: ChecksumHasher {
                crc32: is_announced("x-amz-checksum-crc32").then(Checksum::new),
                crc32c: is_announced("x-amz-checksum-crc32c").then(Checksum::new),
                crc64nvme: is_announced("x-amz-checksum-crc64nvme").then(Checksum::new),
                sha1: is_announced("x-amz-checksum-sha1").then(Checksum::new),
                sha256: is_announced("x-amz-checksum-sha256").then(Checksum::new),
            },
        }
    }

    fn update(&mut self, chunk: &[u8]) {
        self.checksums.update(chunk);
        if let Some(md5) = &mut self.md5 {
            md5.update(chunk);
        }
    }

    /// Compares the digests with those in `headers` and returns the body's ETag.
    fn verify(self, headers: &HeaderMap) -> S3Result<String> {
        let md5 = self.md5.map(Md5::finalize);
        let checksums = self.checksums.finalize();
        let digests = [
            ("content-md5", md5.map(|md5| BASE64_STANDARD.encode(md5))),
            ("x-amz-checksum-crc32", checksums.checksum_crc32),
            ("x-amz-checksum-crc32c", checksums.checksum_crc32c),
            ("x-amz-checksum-crc64nvme", checksums.checksum_crc64nvme),
            ("x-amz-checksum-sha1", checksums.checksum_sha1),
            ("x-amz-checksum-sha256", checksums.checksum_sha256),
        ];
        for (name, digest) in digests {
            if let (Some(expected), Some(digest)) = (headers.get(name), digest)
                && *expected != digest
            {
                return Err(s3_error!(BadDigest, "the body does not match {name}"));
            }
        }
        let format_md5 = |md5| format!("{:032x}", u128::from_be_bytes(md5));
        Ok(md5.map_or_else(|| generate_etag(1), format_md5))
    }
}

async fn receive_chunk(body: &mut StreamingBlob) -> S3Result<Option<Bytes>> {
    let chunk = tokio::time::timeout(BODY_IDLE_TIMEOUT, body.next()).await;
    let chunk = chunk.map_err(|_| s3_error!(RequestTimeout))?.transpose();
    chunk.map_err(|error| s3_error!(IncompleteBody, "cannot read the body: {error}"))
}

/// Reads a refused body to its end. A client that is still sending would see a reset, not the error.
pub(crate) async fn discard_body(mut body: StreamingBlob) {
    while let Ok(Some(_)) = receive_chunk(&mut body).await {}
}

pub(crate) async fn receive_body<T>(
    bucket: &Arc<Bucket>,
    key: &str,
    request: &mut S3Request<T>,
    body: Option<StreamingBlob>,
    content_length: Option<i64>,
) -> S3Result<ReceivedBody> {
    // The AWS SDK for C++, which pyarrow uses, sends `aws-chunked` without `Content-Length`.
    let decoded_length = request.headers.get("x-amz-decoded-content-length");
    let decoded_length = decoded_length.and_then(|value| value.to_str().ok()?.parse().ok());
    let size_bytes = content_length
        .or(decoded_length)
        .and_then(|n| u64::try_from(n).ok());
    let size_bytes = size_bytes.ok_or_else(|| s3_error!(MissingContentLength))?;
    if size_bytes > MAX_BODY_SIZE {
        return Err(s3_error!(
            EntityTooLarge,
            "the body has {size_bytes} bytes; the limit is {MAX_BODY_SIZE}"
        ));
    }
    let mut body = body.unwrap_or_else(|| s3s::Body::empty().into());
    let mut digests = Digests::new(&request.headers, size_bytes);
    let file = match write_body(bucket, key, &mut body, size_bytes, &mut digests).await {
        Ok(file) => file,
        Err(error) => {
            if error
                .status_code()
                .is_some_and(|code| code.is_server_error())
            {
                discard_body(body).await;
            }
            return Err(error);
        }
    };
    let trailers = request
        .trailing_headers
        .take()
        .and_then(|trailers| trailers.take());
    request.headers.extend(trailers.unwrap_or_default());
    Ok(ReceivedBody {
        file,
        size_bytes,
        etag: digests.verify(&request.headers)?,
    })
}

async fn write_body(
    bucket: &Arc<Bucket>,
    key: &str,
    body: &mut StreamingBlob,
    size_bytes: u64,
    digests: &mut Digests,
) -> S3Result<TemporaryFile> {
    let mut file = None;
    let mut received_bytes = 0;
    loop {
        let mut chunks = Vec::new();
        let mut length = 0;
        while length < WRITE_SIZE
            && let Some(chunk) = receive_chunk(body).await?
        {
            digests.update(&chunk);
            length += chunk.len();
            chunks.push(chunk);
        }
        received_bytes += length as u64;
        let is_last = length < WRITE_SIZE;
        if received_bytes > size_bytes || (is_last && received_bytes < size_bytes) {
            return Err(s3_error!(
                IncompleteBody,
                "received {received_bytes} of {size_bytes} bytes"
            ));
        }
        let key = key.to_owned();
        let write = bucket.run_io(move |bucket| {
            let mut file = file.map_or_else(|| bucket.create_file(&key, size_bytes), Ok)?;
            file.append(&chunks)?;
            Ok(file)
        });
        match write.await? {
            written if is_last => return Ok(written),
            written => file = Some(written),
        }
    }
}
