//! The binary encodings of internal messages and of stored metadata.
//!
//! Messages are positional (postcard), so only the release that wrote one can read it.
//!
//! Stored metadata names its fields and variants (MessagePack). A decoder skips unknown fields, and
//! a field with `#[serde(default)]` may be absent, so a stored type can gain one without a new
//! format. Renaming a field or a variant changes the format.

use std::fmt::Display;

use bytes::Bytes;
use postcard::de_flavors::{Flavor, Slice};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// A transport can append a checksum of this size without a copy of the message.
const TRAILER_BYTES: usize = 8;
/// [`try_decode`] checks no memory for a message of up to this size.
const MAX_UNCHECKED_BYTES: usize = 64 << 10;

/// Encodes a message.
///
/// # Panics
/// If the type of `value` needs a self-describing format, as `#[serde(flatten)]` does.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_stdvec(value)
        .expect("the type supports the binary encoding")
        .into()
}

/// Like [`encode`], for a message that may be large. It first reserves the memory.
pub fn try_encode<T: Serialize + ?Sized>(value: &T) -> Result<Bytes> {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let size_bytes: usize = size.map_err(Error::internal)?;
    crate::memory::try_grow(size_bytes as u64)?;
    let mut message = vec![0; size_bytes + TRAILER_BYTES];
    message.truncate(size_bytes);
    postcard::to_slice(value, &mut message).map_err(Error::internal)?;
    Ok(message.into())
}

/// Decodes the result of [`encode`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(create_decoding_error::<T>)
}

/// Like [`decode`], for a message that may be large. It fails once the decoded value, which can have
/// many times the size of `bytes`, exceeds the memory that the current job may have.
pub fn try_decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    if bytes.len() <= MAX_UNCHECKED_BYTES {
        return decode(bytes);
    }
    let mut refusal = None;
    let input = CheckedInput {
        bytes: Slice::new(bytes),
        refusal: &mut refusal,
    };
    let result = T::deserialize(&mut postcard::Deserializer::from_flavor(input));
    result.map_err(|error| refusal.unwrap_or_else(|| create_decoding_error::<T>(error)))
}

struct CheckedInput<'a> {
    bytes: Slice<'a>,
    refusal: &'a mut Option<Error>,
}

impl CheckedInput<'_> {
    #[inline]
    fn try_grow(&mut self, additional_bytes: usize) -> postcard::Result<()> {
        crate::memory::try_grow(additional_bytes as u64).map_err(|error| {
            *self.refusal = Some(error);
            postcard::Error::DeserializeUnexpectedEnd
        })
    }
}

impl<'a> Flavor<'a> for CheckedInput<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.try_grow(0)?;
        self.bytes.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, length: usize) -> postcard::Result<&'a [u8]> {
        let bytes = self.bytes.try_take_n(length)?;
        self.try_grow(length)?;
        Ok(bytes)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.bytes.finalize()
    }
}

/// Decodes a `T` from the start of `bytes`, and also returns the bytes after it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    postcard::take_from_bytes(bytes).map_err(create_decoding_error::<T>)
}

/// Encodes metadata that later releases must read.
pub fn encode_stored<T: Serialize + ?Sized>(value: &T) -> Bytes {
    rmp_serde::to_vec_named(value)
        .expect("the type supports MessagePack")
        .into()
}

/// Decodes the result of [`encode_stored`].
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    rmp_serde::from_slice(bytes).map_err(create_decoding_error::<T>)
}

/// Decodes metadata of `format_version`. Format 1 stored a `Format1`, in the positional encoding.
pub fn decode_versioned<Format1, T>(format_version: u16, bytes: &[u8]) -> Result<T>
where
    Format1: DeserializeOwned + Into<T>,
    T: DeserializeOwned,
{
    if format_version == 1 {
        return decode::<Format1>(bytes).map(Into::into);
    }
    decode_stored(bytes)
}

fn create_decoding_error<T>(cause: impl Display) -> Error {
    let type_name = std::any::type_name::<T>();
    Error::internal(format!("cannot decode {type_name}: {cause}"))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Earlier {
        id: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        #[serde(default)]
        tags: Vec<String>,
        id: u32,
    }

    #[test]
    fn a_stored_type_can_gain_a_field() {
        let create_later = |tags| Later { tags, id: 7 };
        let earlier = encode_stored(&Earlier { id: 7 });
        assert_eq!(decode_stored(&earlier), Ok(create_later(Vec::new())));
        let later = encode_stored(&create_later(vec!["tag".into()]));
        assert_eq!(decode_stored(&later), Ok(Earlier { id: 7 }));
    }
}
