//! Decompresses a Parquet page into a buffer of its declared size, which it cannot outgrow.

use std::io::{self, Read};

use parquet::basic::CompressionCodec;

/// Fails unless the decompressed `input` fills `output` exactly.
pub(super) fn decompress(
    codec: CompressionCodec,
    input: &[u8],
    output: &mut [u8],
) -> io::Result<()> {
    let size = match codec {
        CompressionCodec::GZIP => read_all(flate2::bufread::MultiGzDecoder::new(input), output)?,
        CompressionCodec::BROTLI => read_all(brotli::Decompressor::new(input, 64 << 10), output)?,
        CompressionCodec::ZSTD => zstd::bulk::decompress_to_buffer(input, output)?,
        CompressionCodec::SNAPPY => snap::raw::Decoder::new().decompress(input, output)?,
        CompressionCodec::LZ4 | CompressionCodec::LZ4_RAW => {
            // Writers of the deprecated LZ4 codec disagree on whether it has Hadoop's framing.
            let frames = (codec == CompressionCodec::LZ4).then(|| split_hadoop_frames(input));
            let mut size = 0;
            for block in frames.flatten().unwrap_or_else(|| vec![input]) {
                size += lz4_flex::block::decompress_into(block, &mut output[size..])
                    .map_err(io::Error::other)?;
            }
            size
        }
        _ => return Err(io::Error::other(format!("codec {codec} is not supported"))),
    };
    if size != output.len() {
        let message = format!("a page does not have its declared {} bytes", output.len());
        return Err(io::Error::other(message));
    }
    Ok(())
}

/// Returns the length of `output`, plus one if `decoder` has more.
fn read_all(mut decoder: impl Read, output: &mut [u8]) -> io::Result<usize> {
    decoder.read_exact(output)?;
    Ok(output.len() + decoder.read(&mut [0])?)
}

/// Each frame is a big-endian decompressed size, a big-endian compressed size and a block.
fn split_hadoop_frames(mut input: &[u8]) -> Option<Vec<&[u8]>> {
    let mut blocks = Vec::new();
    while !input.is_empty() {
        let (length, rest) = input.get(size_of::<u32>()..)?.split_first_chunk()?;
        let block;
        (block, input) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
        blocks.push(block);
    }
    Some(blocks)
}
