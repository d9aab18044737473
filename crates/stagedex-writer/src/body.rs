//! The rows of one request, as they arrive.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use stagedex_core::{Cancellation, Error, Result};
use stagedex_rows::{ExampleRow, Input, InputFormat, InputSpool, PartitionTypes};
use tokio::sync::OwnedSemaphorePermit;

use crate::slots::SMALL_INPUT_BYTES;
use crate::{Writer, run_blocking};

/// The bytes that are collected before they are handed to a blocking thread.
const SPOOL_WRITE_BYTES: usize = 256 << 10;

pub struct RowBody {
    /// Identifies the body in error messages, such as a file's name.
    pub name: String,
    /// The types of the partitions of all bodies of an append, for a table without a schema.
    pub partition_types: PartitionTypes,
    /// The columns of all bodies of an append that this one may omit, for a table without a schema.
    pub column_names: Vec<String>,
    /// The nested fields of all bodies of an append that this one may omit, for a table without a schema.
    pub example_row: ExampleRow,
    /// The untyped columns to which another body of the append gives the type `string`.
    pub string_column_names: Vec<String>,
    pub format: InputFormat,
    /// For an upsert or an update, the column in which a row must exceed the one that it replaces.
    pub if_greater: Option<String>,
    /// The caller limits its length. An error in it fails the request.
    pub chunks: BoxStream<'static, Result<Bytes>>,
}

impl RowBody {
    pub fn from_bytes(name: &str, format: InputFormat, content: Bytes) -> Self {
        Self {
            name: name.into(),
            partition_types: PartitionTypes::default(),
            column_names: Vec::new(),
            example_row: ExampleRow::default(),
            string_column_names: Vec::new(),
            format,
            if_greater: None,
            chunks: stream::iter([Ok(content)]).boxed(),
        }
    }
}

/// What a request holds for its input. Dropping it ends every read of that input, on any thread.
pub(crate) struct InputGuard {
    /// For the memory of the input, unless that is in a file.
    permits: Vec<OwnedSemaphorePermit>,
    _liveness: Arc<()>,
}

impl InputGuard {
    fn guard_input(input: Input, permits: Vec<OwnedSemaphorePermit>) -> (Input, Self) {
        let liveness = Arc::new(());
        let reference = Arc::downgrade(&liveness);
        let cancellation = Cancellation::new(move || match reference.strong_count() {
            0 => Err(Error::unavailable("the request has ended")),
            _ => Ok(()),
        });
        (
            input.with_cancellation(cancellation),
            Self {
                permits,
                _liveness: liveness,
            },
        )
    }
}

impl Writer {
    /// Returns the bytes of a small `input`. If it is in a file, this first waits for its permits.
    pub(crate) async fn load_input(
        &self,
        input: &Input,
        InputGuard { permits, .. }: &mut InputGuard,
    ) -> Result<Bytes> {
        if !permits.is_empty() {
            return input.read_content();
        }
        let (limits, input) = (self.choose_limits(), input.clone());
        let permit_count = input.size_bytes().min(limits.options.small_write_bytes / 2);
        permits.extend(
            limits
                .body_memory
                .clone()
                .acquire_many_owned(permit_count as u32)
                .await,
        );
        run_blocking(move || input.read_content()).await
    }

    /// Receives the whole body. This precedes the transaction, so a slow client holds none. A body
    /// for which there is no memory goes to a file.
    pub(crate) async fn receive_input(&self, mut body: RowBody) -> Result<(Input, InputGuard)> {
        let limits = self.choose_limits();
        let mut spool = InputSpool::new(&limits.options.spool_directory);
        let (mut pending, mut pending_bytes, mut permits) = (Vec::new(), 0, Vec::new());
        loop {
            let chunk = body.chunks.next().await.transpose()?;
            let is_complete = chunk.is_none();
            pending_bytes += chunk.as_ref().map_or(0, Bytes::len);
            pending.extend(chunk);
            if is_complete || pending_bytes >= SPOOL_WRITE_BYTES {
                let chunks = std::mem::take(&mut pending);
                let permit_count = std::mem::take(&mut pending_bytes)
                    .try_into()
                    .unwrap_or(u32::MAX);
                match limits
                    .body_memory
                    .clone()
                    .try_acquire_many_owned(permit_count)
                {
                    Ok(permit) => permits.push(permit),
                    Err(_) => spool.release_memory(),
                }
                spool = run_blocking(move || {
                    chunks
                        .iter()
                        .try_for_each(|chunk| spool.push_bytes(chunk))?;
                    Ok(spool)
                })
                .await?;
                permits.retain(|_| spool.is_in_memory());
            }
            if is_complete {
                let input = (spool.finish(&body.name, body.format))
                    .with_column_names(body.column_names)
                    .with_example_row(body.example_row)
                    .with_string_column_names(body.string_column_names)
                    .with_partition_types(body.partition_types);
                let (mut input, guard) = InputGuard::guard_input(input, permits);
                if input.size_bytes() <= SMALL_INPUT_BYTES && input.is_expanding_text() {
                    let slot = limits.decoder_slots.acquire_slot(0, 1).await;
                    input = slot
                        .run_work(|| Ok(input.measure_work(SMALL_INPUT_BYTES)))
                        .await?;
                }
                return Ok((input, guard));
            }
        }
    }
}
