//! Checks of an object's stored copy, for objects that a commit is about to publish.

use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use futures::future::join;
use object_store::{GetOptions, PutMode, PutPayload};
use stagedex_core::{FileRef, Result};

use crate::request::check_upload_size;
use crate::retry::{Failure, LARGE_REQUEST_TIMEOUT};
use crate::store::Location;
use crate::{EncodedFile, Store};

/// The most that [`Store::verify_file`] holds in memory.
pub const VERIFY_WINDOW_BYTES: u64 = 16 << 20;

/// The label under which the reads of uploaded objects are counted.
pub const READ_BACK_LABEL: &str = "read_back";

impl Store {
    /// Like [`Self::upload_file`], but reads the stored copy, and uploads the file again if that
    /// copy differs.
    pub async fn upload_verified_file(&self, encoded: EncodedFile) -> Result<FileRef> {
        let payload = encoded.chunks.into_iter().collect();
        let _permit = self.shared.transfer_permits.acquire().await;
        self.upload_verified_object(&self.locate(&encoded.file.path)?, payload)
            .await?;
        Ok(encoded.file)
    }

    /// Verifies every byte of the stored copy of `file`. Calls `on_progress` after each read.
    pub async fn verify_file(&self, file: &FileRef, on_progress: impl Fn()) -> Result<()> {
        for start in (0..file.content_length.max(1)).step_by(VERIFY_WINDOW_BYTES as usize) {
            let end = file.content_length.min(start + VERIFY_WINDOW_BYTES);
            self.read_range(file, start..end).await?;
            on_progress();
        }
        Ok(())
    }

    /// Writes an object unconditionally, until its stored copy equals `payload`.
    pub(crate) async fn upload_verified_object(
        &self,
        location: &Location<'_>,
        payload: PutPayload,
    ) -> Result<()> {
        check_upload_size(location, &payload)?;
        let (payload, reader) = (&payload, &self.with_label(READ_BACK_LABEL));
        let attempt = |timeout| async move {
            self.send_put(location, payload.clone(), PutMode::Overwrite, timeout)
                .await?;
            let results = join(
                reader.is_stored(location, payload),
                reader.check_upload(location, timeout),
            );
            let (is_stored, check) = Box::pin(results).await;
            check?;
            match is_stored {
                Ok(true) => Ok(()),
                Ok(false) | Err(Failure::NotFound | Failure::RangeNotSatisfiable) => {
                    tracing::warn!(path = location.path, "uploading a damaged object again");
                    let cause = "its stored copy differs from the upload";
                    Err(Failure::Transient(cause.into()))
                }
                Err(failure) => Err(failure),
            }
        };
        let result = self.retry(LARGE_REQUEST_TIMEOUT, attempt).await;
        result.map_err(|failure| failure.into_error("write", location.path))
    }

    /// Compares the object with `payload` as it arrives.
    async fn is_stored(
        &self,
        location: &Location<'_>,
        payload: &PutPayload,
    ) -> Result<bool, Failure> {
        let attempt = |timeout| async move {
            let response = self.send_get(location, GetOptions::new(), timeout).await?;
            let (mut chunks, mut actual) = (response.into_stream(), Bytes::new());
            let mut read_chunk = async || {
                let chunk = self.await_response(timeout, chunks.try_next()).await?;
                let length = chunk.as_ref().map_or(0, Bytes::len);
                self.counters.read_bytes.add(length);
                Result::<_, Failure>::Ok(chunk)
            };
            for mut expected in payload.iter().map(|chunk| &chunk[..]) {
                while !expected.is_empty() {
                    if actual.is_empty() {
                        let Some(chunk) = read_chunk().await? else {
                            return Ok(false);
                        };
                        actual = chunk;
                    }
                    let length = expected.len().min(actual.len());
                    if expected[..length] != actual.split_to(length) {
                        return Ok(false);
                    }
                    expected.advance(length);
                }
            }
            Ok(actual.is_empty() && read_chunk().await?.is_none())
        };
        self.retry(LARGE_REQUEST_TIMEOUT, attempt).await
    }
}
