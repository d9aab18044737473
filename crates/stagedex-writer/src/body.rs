//! The rows of one request, as they arrive.

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use stagedex_core::Result;
use stagedex_rows::{Input, InputFormat, InputSpool};

use crate::{Writer, run_blocking};

/// The bytes that are collected before they are handed to a blocking thread.
const SPOOL_WRITE_BYTES: usize = 2 << 20;

pub struct RowBody {
    /// Identifies the body in error messages, such as a file's name.
    pub name: String,
    pub format: InputFormat,
    /// The caller limits its length. An error in it fails the request.
    pub chunks: BoxStream<'static, Result<Bytes>>,
}

impl RowBody {
    pub fn from_bytes(name: &str, format: InputFormat, content: Bytes) -> Self {
        Self {
            name: name.into(),
            format,
            chunks: stream::iter([Ok(content)]).boxed(),
        }
    }
}

impl Writer {
    /// Receives the whole body. This precedes the transaction, so a slow client holds none.
    pub(crate) async fn receive_input(&self, mut body: RowBody) -> Result<Input> {
        let mut spool = InputSpool::new(&self.options.spool_directory);
        let (mut pending, mut pending_bytes) = (Vec::new(), 0);
        loop {
            let chunk = body.chunks.next().await.transpose()?;
            let is_complete = chunk.is_none();
            pending_bytes += chunk.as_ref().map_or(0, Bytes::len);
            pending.extend(chunk);
            if is_complete || pending_bytes >= SPOOL_WRITE_BYTES {
                let chunks = std::mem::take(&mut pending);
                pending_bytes = 0;
                spool = run_blocking(move || {
                    chunks
                        .iter()
                        .try_for_each(|chunk| spool.push_bytes(chunk))?;
                    Ok(spool)
                })
                .await?;
            }
            if is_complete {
                return Ok(spool.finish(&body.name, body.format));
            }
        }
    }
}
