//! Limits on what a worker reports. The leader copies a report several times, and logs it.

use stagedex_core::{Error, Result, TaskOutput};

const MAX_METADATA_BYTES: usize = 256 << 20;
/// A longer message keeps half of this from its start, and half from its end, which has the cause.
const MAX_ERROR_BYTES: usize = 8 << 10;

/// Turns an output that is too large into an error, and shortens an error's message.
pub(super) fn limit_report(stage: &str, result: Result<TaskOutput>) -> Result<TaskOutput> {
    let output = result.map_err(shorten_error)?;
    let size_bytes = output.metadata.len();
    if size_bytes > MAX_METADATA_BYTES {
        return Err(Error::invalid_input(format!(
            "the result of a task of stage {stage} has {size_bytes} bytes; the limit is \
             {MAX_METADATA_BYTES}"
        )));
    }
    Ok(output)
}

fn shorten_error(mut error: Error) -> Error {
    let message = &mut error.message;
    if message.len() > MAX_ERROR_BYTES {
        let start = message.floor_char_boundary(MAX_ERROR_BYTES / 2);
        let end = message.ceil_char_boundary(message.len() - MAX_ERROR_BYTES / 2);
        message.replace_range(start..end, &format!(" [{} bytes omitted] ", end - start));
    }
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_error_keeps_its_start_and_its_end() {
        let error = Error::internal(format!("start {} end", "é".repeat(1 << 20)));
        let message = limit_report("list", Err(error)).unwrap_err().message;
        assert!(message.len() < MAX_ERROR_BYTES + 100);
        assert!(message.starts_with("start") && message.ends_with("end"));
    }
}
