//! Reads the records of an Avro container file, one block at a time, within reserved memory.

use std::borrow::Cow;
use std::sync::Arc;

use stagedex_core::{Error, Result};

use crate::avro_schema::parse_schema;
use crate::avro_values::{Decoder, Record, report_corrupt};
use crate::memory::{HeldMemory, decompress};
use crate::store::TableStore;

const MAGIC: &[u8] = b"Obj\x01";
const MARKER_BYTES: usize = 16;
/// The memory of parsed JSON, for each byte of a text that has only small objects.
const SCHEMA_EXPANSION: u64 = 128;
/// Bounds the time for one file. Writers start a new manifest at 8 MiB.
const MAX_DECODED_BYTES: usize = 2 << 30;

pub(crate) fn visit_records(
    store: &Arc<dyn TableStore>,
    content: &[u8],
    mut visit: impl FnMut(&Record<'_>) -> Result<()>,
) -> Result<()> {
    let content = content.strip_prefix(MAGIC);
    let mut file = Decoder::new(content.ok_or_else(|| Error::invalid_input("it is not Avro"))?);
    let (mut schema_text, mut codec) = (&b""[..], &b"null"[..]);
    file.read_blocks(|header| {
        match (header.read_bytes()?, header.read_bytes()?) {
            (b"avro.schema", value) => schema_text = value,
            (b"avro.codec", value) => codec = value,
            _ => {}
        }
        Ok(())
    })?;
    let _schema_memory = HeldMemory::reserve(store, SCHEMA_EXPANSION * schema_text.len() as u64)?;
    let (schema, marker) = (parse_schema(schema_text)?, file.read_fixed(MARKER_BYTES)?);
    let (mut block_memory, mut decoded_bytes) = (HeldMemory::new(store), 0);
    while !file.is_finished() {
        let (record_count, stored) = (file.read_length()?, file.read_bytes()?);
        if file.read_fixed(MARKER_BYTES)? != marker {
            return Err(report_corrupt());
        }
        let block = decompress_block(codec, stored, &mut block_memory)?;
        decoded_bytes += block.len();
        if decoded_bytes > MAX_DECODED_BYTES {
            let message = format!("it decompresses to more than {MAX_DECODED_BYTES} bytes");
            return Err(Error::invalid_input(message));
        }
        let mut records = Decoder::new(&block);
        for _ in 0..record_count {
            let value = records.read_value(&schema)?;
            visit(value.as_record().ok_or_else(report_corrupt)?)?;
        }
        if !records.is_finished() {
            return Err(report_corrupt());
        }
    }
    Ok(())
}

fn decompress_block<'a>(
    codec: &[u8],
    stored: &'a [u8],
    memory: &mut HeldMemory,
) -> Result<Cow<'a, [u8]>> {
    Ok(Cow::Owned(match codec {
        b"null" => return Ok(Cow::Borrowed(stored)),
        b"deflate" => decompress(flate2::bufread::DeflateDecoder::new(stored), memory)?,
        b"zstandard" => {
            let decoder = zstd::Decoder::with_buffer(stored).map_err(Error::internal)?;
            decompress(decoder, memory)?
        }
        b"snappy" => {
            let (data, checksum) = stored.split_last_chunk().ok_or_else(report_corrupt)?;
            let size = snap::raw::decompress_len(data).map_err(Error::invalid_input)?;
            memory.resize(size as u64)?;
            let block = snap::raw::Decoder::new().decompress_vec(data);
            let (block, mut crc) = (block.map_err(Error::invalid_input)?, flate2::Crc::new());
            crc.update(&block);
            if crc.sum() != u32::from_be_bytes(*checksum) {
                return Err(report_corrupt());
            }
            block
        }
        _ => {
            let name = String::from_utf8_lossy(&codec[..codec.len().min(32)]);
            let message = format!("the Avro codec {name:?} is not supported");
            return Err(Error::invalid_input(message));
        }
    }))
}
