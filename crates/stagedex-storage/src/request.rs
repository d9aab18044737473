//! GET and PUT requests, with timeouts and counters.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join};
use futures::{FutureExt, TryStreamExt};
use object_store::{GetOptions, GetResult, ObjectMeta, PutMode, PutPayload, PutResult};
use stagedex_core::{AlignedBuffer, Error, ErrorKind, Result};

use crate::file::ReadGoal;
use crate::hedge::{ReadProgress, hedge_read};
use crate::read_window::{ReadPermit, ReadQueue};
use crate::retry::{Failure, LARGE_REQUEST_TIMEOUT};
use crate::store::Location;
use crate::{MAX_OBJECT_SIZE, Store};

/// An upload reports no progress, so it gets one more timeout for each this many bytes. For a file
/// that is 512 KiB/s at first, and 128 KiB/s after two timeouts.
const UPLOAD_BYTES_PER_TIMEOUT: f64 = (5 << 20) as f64;

impl Store {
    /// Sends one GET and waits for the response's headers.
    pub(crate) async fn send_get(
        &self,
        location: &Location<'_>,
        options: GetOptions,
        timeout: Duration,
    ) -> Result<GetResult, Failure> {
        let send_request = |options| {
            self.counters.get_count.add(1);
            self.await_response(timeout, location.client.get_opts(&location.key, options))
        };
        match send_request(options.clone()).await {
            // The response to a HEAD has no body, so only a GET tells whether a retry may succeed.
            Err(Failure::Permanent(_)) if options.head => {
                send_request(options.with_head(false)).await
            }
            Err(failure @ (Failure::NotModified | Failure::ConditionFailed))
                if options.if_match.is_none() && options.if_none_match.is_none() =>
            {
                Err(Failure::Permanent(failure.to_string()))
            }
            result => result,
        }
    }

    /// Downloads an object or a range. The timeout limits each stall, not the whole transfer. Each
    /// attempt first waits in `queue`.
    pub(crate) async fn download(
        &self,
        location: &Location<'_>,
        options: &GetOptions,
        initial_timeout: Duration,
        queue: Option<&ReadQueue<'_>>,
    ) -> Result<(ObjectMeta, AlignedBuffer), Failure> {
        let (progress, copy_progress) = (&ReadProgress::default(), &ReadProgress::default());
        let original = self.retry(initial_timeout, |timeout| async move {
            let permit = queue.map(|queue| progress.run_queued(queue.acquire_permit(timeout)));
            let permit = OptionFuture::from(permit).await.transpose()?;
            let record_chunk = || {
                progress.record_chunk();
                permit.iter().for_each(ReadPermit::record_chunk);
            };
            let result = self
                .receive_object(location, options, timeout, &record_chunk)
                .await;
            if let Some(permit) = permit {
                permit.finish(result.is_ok());
            }
            result
        });
        // The box keeps the futures of all readers small, and within the compiler's limit on depth.
        let original = Box::pin(original);
        if matches!(self.read_goal, ReadGoal::Throughput) {
            return original.await;
        }
        let record_chunk = &|| copy_progress.record_chunk();
        let attempt = |timeout| self.receive_object(location, options, timeout, record_chunk);
        hedge_read(
            self.environment(),
            &self.shared.hedge_permits,
            || queue.map_or(Duration::ZERO, ReadQueue::get_read_duration),
            (original, progress),
            (|| self.retry(initial_timeout, attempt), copy_progress),
        )
        .await
    }

    /// Sends one GET and receives its body. Calls `record_chunk` whenever something arrives.
    async fn receive_object(
        &self,
        location: &Location<'_>,
        options: &GetOptions,
        timeout: Duration,
        record_chunk: &(dyn Fn() + Sync),
    ) -> Result<(ObjectMeta, AlignedBuffer), Failure> {
        let response = self.send_get(location, options.clone(), timeout).await?;
        record_chunk();
        let metadata = response.meta.clone();
        let length = response.range.end - response.range.start;
        if length > MAX_OBJECT_SIZE {
            return Err(Failure::Permanent(format!("it has {length} bytes")));
        }
        let mut body = AlignedBuffer::with_capacity(length as usize);
        let mut chunks = response.into_stream();
        while let Some(chunk) = self.await_response(timeout, chunks.try_next()).await? {
            record_chunk();
            self.counters.read_bytes.add(chunk.len());
            body.extend_from_slice(&chunk);
        }
        let received_length = body.len() as u64;
        if received_length != length {
            let message = format!("received {received_length} of {length} bytes");
            return Err(Failure::Transient(message));
        }
        Ok((metadata, body))
    }

    /// Sends one PUT. It fails if [`Self::must_check_writes`], and the endpoint has lost its data.
    pub(crate) async fn send_put(
        &self,
        location: &Location<'_>,
        payload: PutPayload,
        mode: PutMode,
        timeout: Duration,
    ) -> Result<PutResult, Failure> {
        let length = payload.content_length();
        self.counters.put_count.add(1);
        self.counters.written_bytes.add(length);
        let timeout = timeout.mul_f64(1.0 + length as f64 / UPLOAD_BYTES_PER_TIMEOUT);
        let is_conditional = mode != PutMode::Overwrite;
        let request = location
            .client
            .put_opts(&location.key, payload, mode.into());
        let response = self.await_response(timeout, request);
        let response = if self.must_check_writes() {
            // Both requests reach the same process, since its restart breaks a connection.
            let check = self.confirm_volume(location, timeout);
            match join(response, check).boxed().await {
                (Err(failure), _) if failure.is_transient() => Err(failure),
                // A refusal needs the check too: its read-back could find an earlier attempt on the
                // empty endpoint. A second check could reach the endpoint after another restart.
                (result, check) => check.and(result),
            }
        } else {
            response.await
        };
        response.map_err(|failure| match failure {
            Failure::ConditionFailed if is_conditional => failure,
            _ if failure.is_transient() => failure,
            // Includes statuses that this PUT cannot get, so that they are confirmed like a refusal.
            _ => Failure::Permanent(failure.to_string()),
        })
    }

    /// Like [`Self::send_put`], followed by [`Self::check_upload`] unless the PUT is an update, which
    /// an empty endpoint refuses by itself.
    pub(crate) async fn send_checked_put(
        &self,
        location: &Location<'_>,
        payload: PutPayload,
        mode: PutMode,
        timeout: Duration,
    ) -> Result<PutResult, Failure> {
        let is_update = matches!(mode, PutMode::Update(_));
        let result = self.send_put(location, payload, mode, timeout).await;
        if !is_update && matches!(result, Ok(_) | Err(Failure::ConditionFailed)) {
            self.check_upload(location, timeout).await?;
        }
        result
    }

    /// Rewrites an object for the sake of its timestamp. If the store throttles the write and the
    /// object exists, its timestamp stays: on GCS that means a write within the last second.
    pub(crate) async fn touch_object(&self, location: &Location<'_>, content: Bytes) -> Result<()> {
        let content = &content;
        let attempt = |timeout| async move {
            match self
                .send_put(
                    location,
                    content.clone().into(),
                    PutMode::Overwrite,
                    timeout,
                )
                .await
            {
                Err(failure @ Failure::Throttled(_)) => {
                    let head = self.send_get(location, GetOptions::new().with_head(true), timeout);
                    head.await.map(drop).map_err(|_| failure)
                }
                result => result.map(drop),
            }
        };
        let result = self.retry(LARGE_REQUEST_TIMEOUT, attempt).await;
        result.map_err(|failure| failure.into_error("write", location.path))
    }

    /// Writes an object unconditionally.
    pub(crate) async fn upload(&self, location: &Location<'_>, payload: PutPayload) -> Result<()> {
        check_upload_size(location, &payload)?;
        let attempt =
            |timeout| self.send_checked_put(location, payload.clone(), PutMode::Overwrite, timeout);
        match self.retry(LARGE_REQUEST_TIMEOUT, attempt).await {
            Ok(_) => Ok(()),
            Err(failure) => Err(failure.into_error("write", location.path)),
        }
    }
}

pub(crate) fn check_upload_size(location: &Location<'_>, payload: &PutPayload) -> Result<()> {
    let size = payload.content_length() as u64;
    if size > MAX_OBJECT_SIZE {
        let path = location.path;
        let message = format!("{path} has {size} bytes; the limit is {MAX_OBJECT_SIZE}");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    Ok(())
}
