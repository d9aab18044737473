//! The checksum at the end of each message between nodes. Without TLS, only the 16 bits of TCP would
//! keep a damaged commit or result from being taken as sent.

use bytes::Bytes;
use stagedex_core::{Error, Result};
use twox_hash::XxHash3_64;

pub(super) fn append_checksum(message: Bytes) -> Bytes {
    let checksum = XxHash3_64::oneshot(&message).to_le_bytes();
    let mut frame = Vec::from(message);
    frame.reserve_exact(checksum.len());
    frame.extend(checksum);
    frame.into()
}

/// Returns the message in `frame`. The error is retryable.
pub(super) fn strip_checksum(frame: &Bytes) -> Result<Bytes> {
    match frame.split_last_chunk() {
        Some((message, &checksum)) if XxHash3_64::oneshot(message).to_le_bytes() == checksum => {
            Ok(frame.slice(..message.len()))
        }
        _ => Err(Error::unavailable(
            "a message was damaged in transit, or is not from a Stagedex node",
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_truncation_and_changed_bit_is_refused() {
        let frame = append_checksum("message".into());
        assert_eq!(strip_checksum(&frame).unwrap(), "message");
        for index in 0..frame.len() * 8 {
            let mut damaged = frame.to_vec();
            damaged[index / 8] ^= 1 << (index % 8);
            for damaged in [damaged.into(), frame.slice(..index / 8)] {
                assert!(strip_checksum(&damaged).unwrap_err().is_retryable());
            }
        }
    }
}
