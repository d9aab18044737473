//! Measures JSON before a decoder sees it, whose stack and memory grow with its depth and its values.

use stagedex_core::{Error, Result};

/// `arrow_json` prints an unexpected value recursively. `serde_json` has the same limit.
const MAX_DEPTH: usize = 128;
const MIN_CHUNK_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct JsonShape {
    pub depth: usize,
    pub comma_count: u64,
    /// The number of arrays and objects.
    pub container_count: u64,
    /// Ascending offsets that lie between top-level values. The last one is the end of the text.
    pub chunk_ends: Vec<usize>,
}

/// `text` is a sequence of values. Its syntax is left to the decoder.
pub(crate) fn measure_json(text: &[u8]) -> Result<JsonShape> {
    let (mut shape, mut depth, mut is_in_string) = (JsonShape::default(), 0, false);
    let mut bytes = text.iter().enumerate();
    while let Some((offset, byte)) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' if is_in_string => drop(bytes.next()),
            _ if is_in_string => {}
            b',' => shape.comma_count += 1,
            b'[' | b'{' if depth == MAX_DEPTH => {
                let message = format!("its JSON is nested more than {MAX_DEPTH} levels deep");
                return Err(Error::invalid_input(message));
            }
            b'[' | b'{' => {
                depth += 1;
                shape.container_count += 1;
                shape.depth = shape.depth.max(depth);
            }
            b']' | b'}' => {
                depth = depth.saturating_sub(1);
                if depth == 0 && offset >= shape.chunk_ends.last().unwrap_or(&0) + MIN_CHUNK_BYTES {
                    shape.chunk_ends.push(offset + 1);
                }
            }
            _ => {}
        }
    }
    shape.chunk_ends.push(text.len());
    Ok(shape)
}
