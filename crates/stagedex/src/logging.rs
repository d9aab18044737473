//! The log of a process. Any library may log users' text, so control characters are escaped here.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write};

use anyhow::Result;
use stagedex_core::escape_controls;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::RecordFields;
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::{DefaultFields, Writer};

/// Formats the message and the fields of events and spans.
struct EscapedFields;

impl<'writer> FormatFields<'writer> for EscapedFields {
    fn format_fields<R: RecordFields>(
        &self,
        mut writer: Writer<'writer>,
        fields: R,
    ) -> std::fmt::Result {
        let mut text = String::new();
        DefaultFields::new().format_fields(Writer::new(&mut text), fields)?;
        writer.write_str(&escape_controls(&text))
    }
}

/// Like the default hook, but in one line.
fn print_panic(panic: &std::panic::PanicHookInfo<'_>) {
    let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
    let name = thread.name().unwrap_or("<unnamed>");
    let line = escape_controls(&format!("thread '{name}' {panic}"));
    let mut output = std::io::stderr().lock();
    // A hook that panics aborts the process, so a closed standard error is ignored.
    _ = writeln!(output, "{line}");
    if backtrace.status() == BacktraceStatus::Captured {
        _ = writeln!(output, "{backtrace}");
    }
}

/// Like `RUST_LOG`, the format is only a variable, so that the processes of `up` inherit it.
pub(crate) fn initialize_logging(default_filter: &str) -> Result<()> {
    std::panic::set_hook(Box::new(print_panic));
    let filter = EnvFilter::try_from_default_env();
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| EnvFilter::new(default_filter)))
        .with_ansi(std::io::stderr().is_terminal())
        // Reporting a failed write would panic on the same standard error.
        .log_internal_errors(false)
        .with_writer(std::io::stderr);
    let format = std::env::var_os("STAGEDEX_LOG_FORMAT").unwrap_or_default();
    match format.to_str() {
        Some("" | "text") => subscriber.fmt_fields(EscapedFields).init(),
        Some("json") => subscriber
            .json()
            .flatten_event(true)
            .with_span_list(false)
            .init(),
        _ => anyhow::bail!("STAGEDEX_LOG_FORMAT is {format:?}; it must be text or json"),
    }
    Ok(())
}
