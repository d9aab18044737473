//! Reads an Arrow IPC stream, and checks each message's size before it is decompressed.

use std::fmt::Display;

use arrow_array::RecordBatch;
use arrow_buffer::Buffer;
use arrow_ipc::reader::StreamDecoder;
use stagedex_core::{Error, Result};

use super::batches::{RawBatch, RawBatches};
use super::expansion::{BATCH_LIMIT, TOTAL_LIMIT};
use super::ipc_views::count_viewed_bytes;
use super::pandas_metadata::check_range_index;
use super::source::Source;

const CONTINUATION_MARKER: u32 = u32::MAX;
const FILE_FORMAT_MAGIC: &[u8] = b"ARROW1";

pub(super) fn read_batches(source: &Source) -> RawBatches {
    let mut reader = MessageReader {
        source: source.clone(),
        position: 0,
        decoder: StreamDecoder::new(),
        dictionary_bytes: (0, 0),
        viewed_bytes: 0,
    };
    let read_batch = move || Some(reader.read_batch().transpose()?.map(RawBatch::from));
    Box::new(std::iter::from_fn(read_batch).fuse())
}

fn report_invalid(cause: impl Display) -> Error {
    Error::invalid_input(format!("not a valid Arrow IPC stream: {cause}"))
}

struct MessageReader {
    source: Source,
    position: u64,
    decoder: StreamDecoder,
    /// The stored and decoded sizes of all dictionaries, which the decoder may retain.
    dictionary_bytes: (u64, u64),
    /// The summed lengths of the string views in all messages so far.
    viewed_bytes: u64,
}

impl MessageReader {
    fn read_bytes(&mut self, length: usize) -> Result<Buffer> {
        let bytes = self
            .source
            .read_bytes(self.position, length)
            .map_err(report_invalid)?;
        self.position += length as u64;
        Ok(bytes.into())
    }

    fn read_word(&mut self) -> Result<u32> {
        let bytes = self.read_bytes(size_of::<u32>())?;
        Ok(u32::from_le_bytes(std::array::from_fn(|index| {
            bytes[index]
        })))
    }

    fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        if self.position == 0
            && self
                .source
                .read_bytes(0, FILE_FORMAT_MAGIC.len())
                .is_ok_and(|magic| magic == FILE_FORMAT_MAGIC)
        {
            return Err(report_invalid(
                "it is in the IPC file format; write the stream format",
            ));
        }
        loop {
            // The format makes the marker optional, but nothing else shows that no batch is missing.
            if self.position == self.source.len() {
                return Err(report_invalid(
                    "it has no end-of-stream marker, so it is truncated or its writer was not closed",
                ));
            }
            let metadata_length = match self.read_word()? {
                CONTINUATION_MARKER => self.read_word()?,
                length => length,
            };
            if metadata_length == 0 {
                if self.position < self.source.len() {
                    return Err(report_invalid("bytes follow its end-of-stream marker"));
                }
                break;
            }
            if let Some(batch) = self.read_message(metadata_length)? {
                if batch.num_rows() > 0 {
                    check_range_index(batch.schema_ref())?;
                }
                return Ok(Some(batch));
            }
        }
        match self.decoder.schema() {
            Some(_) => Ok(None),
            None => Err(report_invalid("it has no schema")),
        }
    }

    fn read_message(&mut self, metadata_length: u32) -> Result<Option<RecordBatch>> {
        let metadata = self.read_bytes(metadata_length as usize)?;
        let message = arrow_ipc::root_as_message(&metadata).map_err(report_invalid)?;
        let body = self.read_bytes(message.bodyLength().try_into().map_err(report_invalid)?)?;
        let (held_bytes, mut decoded_bytes) = (self.dictionary_bytes.1, 0);
        if let Some(batch) = message.header_as_record_batch() {
            decoded_bytes = count_decoded_bytes(&batch, &body);
            BATCH_LIMIT.check_size(body.len() as u64, decoded_bytes)?;
        }
        if let Some(batch) = message.header_as_dictionary_batch().and_then(|d| d.data()) {
            let (stored, decoded) = &mut self.dictionary_bytes;
            *stored += body.len() as u64;
            decoded_bytes = count_decoded_bytes(&batch, &body);
            *decoded = decoded.saturating_add(decoded_bytes);
            BATCH_LIMIT.check_size(*stored, *decoded)?;
        }
        // Buffers that are not compressed are not copied.
        let new_bytes = if decoded_bytes > body.len() as u64 {
            decoded_bytes
        } else {
            0
        };
        let _allocation = self.source.require_memory(held_bytes, 0, new_bytes)?;
        if let Some(schema) = self.decoder.schema() {
            let viewed_bytes = count_viewed_bytes(&message, &body, schema.fields());
            self.viewed_bytes = self.viewed_bytes.saturating_add(viewed_bytes);
            TOTAL_LIMIT.check_size(self.source.len(), self.viewed_bytes)?;
        }
        // The decoder finishes a message with an empty body only when it sees another byte, so
        // each message is followed, instead of preceded, by a continuation marker.
        let marker = Buffer::from(CONTINUATION_MARKER.to_le_bytes());
        let length = Buffer::from(metadata_length.to_le_bytes());
        let mut batch = None;
        for mut buffer in [length, metadata, body, marker] {
            while !buffer.is_empty() {
                batch = self
                    .decoder
                    .decode(&mut buffer)
                    .map_err(report_invalid)?
                    .or(batch);
            }
        }
        Ok(batch)
    }
}

/// Sums the sizes that the buffers of `batch` declare; the decoder holds them to those sizes.
fn count_decoded_bytes(batch: &arrow_ipc::RecordBatch<'_>, body: &[u8]) -> u64 {
    let get_size = |buffer: &arrow_ipc::Buffer| {
        let prefix = body
            .get(buffer.offset() as usize..)
            .and_then(<[u8]>::first_chunk);
        match prefix {
            Some(prefix) if batch.compression().is_some() && buffer.length() > 0 => {
                i64::from_le_bytes(*prefix).max(buffer.length()) as u64
            }
            _ => buffer.length() as u64,
        }
    };
    let buffers = batch.buffers().into_iter().flatten();
    buffers.map(get_size).fold(0, u64::saturating_add)
}
