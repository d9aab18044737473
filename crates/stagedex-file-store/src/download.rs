//! Conditional and ranged reads.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::header::{ETAG, HeaderMap};
use s3s::dto::{self, ETagCondition, GetObjectInput, GetObjectOutput, StreamingBlob, Timestamp};
use s3s::{S3Result, s3_error};

use crate::bucket::{Bucket, matches_etag};
use crate::error::convert_io_error;
use crate::object::Object;
use crate::send_window::WindowedConnection;

/// Small enough to stay in the CPU's cache between the read and the send.
const READ_SIZE: u64 = 256 << 10;

pub(crate) struct ReadRequest {
    pub key: String,
    pub range: Option<dto::Range>,
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

impl From<GetObjectInput> for ReadRequest {
    fn from(input: GetObjectInput) -> Self {
        Self {
            key: input.key,
            range: input.range,
            if_match: input.if_match,
            if_none_match: input.if_none_match,
            if_modified_since: input.if_modified_since,
            if_unmodified_since: input.if_unmodified_since,
        }
    }
}

impl ReadRequest {
    /// Checks the conditions against `object` and returns the range to send.
    pub fn resolve_range(&self, object: &Object) -> S3Result<Range<u64>> {
        let is_modified_since = |time: &Timestamp| {
            // HTTP dates are whole seconds.
            let since_epoch = object
                .metadata
                .modified_time
                .duration_since(SystemTime::UNIX_EPOCH);
            let seconds = Duration::from_secs(since_epoch.unwrap_or_default().as_secs());
            Timestamp::from(SystemTime::UNIX_EPOCH + seconds) > *time
        };
        let is_expected = match &self.if_match {
            Some(condition) => matches_etag(condition, object),
            None => !self
                .if_unmodified_since
                .as_ref()
                .is_some_and(is_modified_since),
        };
        if !is_expected {
            return Err(s3_error!(PreconditionFailed));
        }
        let is_modified = match &self.if_none_match {
            Some(condition) => !matches_etag(condition, object),
            None => self
                .if_modified_since
                .as_ref()
                .is_none_or(is_modified_since),
        };
        if !is_modified {
            let mut error = s3_error!(NotModified);
            let etag = object.metadata.get_etag().to_http_header();
            error.set_headers(HeaderMap::from_iter(etag.map(|etag| (ETAG, etag))));
            return Err(error);
        }
        let size_bytes = object.metadata.size_bytes;
        self.range
            .map_or(Ok(0..size_bytes), |range| Ok(range.check(size_bytes)?))
    }

    /// Returns the response's headers for `range` of `object`.
    pub fn describe(&self, object: &Object, range: &Range<u64>) -> GetObjectOutput {
        let metadata = &object.metadata;
        let content_range = self.range.map(|_| {
            let last = range.end.saturating_sub(1);
            format!("bytes {}-{last}/{}", range.start, metadata.size_bytes)
        });
        GetObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some((range.end - range.start) as i64),
            content_range,
            content_type: metadata.attributes.content_type.clone(),
            e_tag: Some(metadata.get_etag()),
            last_modified: Some(metadata.modified_time.into()),
            metadata: metadata.attributes.get_user_metadata(),
            ..GetObjectOutput::default()
        }
    }
}

/// Returns a function that reads the start of `range`, up to [`READ_SIZE`], into memory that is not
/// zeroed first. The memory is allocated now: each of hundreds of blocking threads would otherwise
/// keep a heap with a page for every chunk size.
fn prepare_chunk_read(range: Range<u64>) -> impl FnOnce(&File) -> io::Result<Bytes> {
    let length = READ_SIZE.min(range.end - range.start) as usize;
    let mut chunk = Vec::with_capacity(length);
    move |file| {
        while chunk.len() < length {
            let offset = range.start + chunk.len() as u64;
            if rustix::io::pread(file, rustix::buffer::spare_capacity(&mut chunk), offset)? == 0 {
                return Err(io::Error::other("the object's file is truncated"));
            }
        }
        chunk.truncate(length);
        Ok(chunk.into())
    }
}

/// Clients repeat a request whose body breaks off or that gets a 500, but no repeat brings back the
/// bytes of a truncated file.
fn check_length(file: &File, end: u64) -> S3Result<()> {
    let length = file.metadata().map_err(convert_io_error)?.len();
    if length < end {
        return Err(s3_error!(
            InvalidRange,
            "the object's file is truncated to {length} bytes"
        ));
    }
    Ok(())
}

pub(crate) async fn read_object(
    bucket: &Arc<Bucket>,
    request: ReadRequest,
    connection: Option<Arc<WindowedConnection>>,
) -> S3Result<GetObjectOutput> {
    let mut object = bucket.get_object(&request.key)?;
    let mut range = request.resolve_range(&object)?;
    let (sequence, read_chunk) = (object.sequence, prepare_chunk_read(range.clone()));
    let end = range.end;
    let opened = bucket.run_blocking(move |bucket| match bucket.directory.open_file(sequence) {
        Ok(file) => {
            check_length(&file, end)?;
            Ok(Some((read_chunk(&file).map_err(convert_io_error)?, file)))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(convert_io_error(error)),
    });
    let (first_chunk, file) = match opened.await? {
        Some(opened) => opened,
        // The object was replaced or deleted after the look-up.
        None => {
            let key = request.key.clone();
            let reopened = bucket.run_blocking(move |bucket| bucket.open_object(&key));
            let (current, file) = reopened.await?;
            object = current;
            range = request.resolve_range(&object)?;
            (Bytes::new(), file)
        }
    };
    let mut output = request.describe(&object, &range);
    range.start += first_chunk.len() as u64;
    output.body = Some(if range.is_empty() {
        s3s::Body::from(first_chunk).into()
    } else {
        stream_file(bucket.clone(), file, first_chunk, range, connection)
    });
    Ok(output)
}

fn stream_file(
    bucket: Arc<Bucket>,
    file: File,
    first_chunk: Bytes,
    remaining_range: Range<u64>,
    connection: Option<Arc<WindowedConnection>>,
) -> StreamingBlob {
    let (file, end) = (Arc::new(file), remaining_range.end);
    let chunks = stream::iter(remaining_range.step_by(READ_SIZE as usize)).then(move |offset| {
        let (bucket, file) = (bucket.clone(), file.clone());
        let read_chunk = prepare_chunk_read(offset..end);
        async move { bucket.run_io(move |_| read_chunk(&file)).await }
    });
    let chunks = stream::iter([Ok(first_chunk)]).chain(chunks);
    let Some(connection) = connection else {
        return StreamingBlob::wrap(chunks);
    };
    let mut end_offset = connection.get_response_offset();
    StreamingBlob::wrap(chunks.and_then(move |chunk| {
        end_offset += chunk.len() as u64;
        let connection = connection.clone();
        async move {
            if !chunk.is_empty() {
                connection.wait_for_turn(end_offset).await;
            }
            Ok(chunk)
        }
    }))
}
