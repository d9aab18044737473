//! Text for the terminal.

use std::io::{ErrorKind, Write};

use anyhow::Result;
use bytesize::ByteSize;
use comfy_table::{Table, presets};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use stagedex_core::escape_controls;

/// Unlike `println!`, it does not panic when the reader of a pipe, such as `head`, has exited.
pub fn print_line(text: &str) -> Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

/// Aligns `rows` under `header`.
pub fn format_table<Row: IntoIterator<Item = String>>(
    header: &[&str],
    rows: impl IntoIterator<Item = Row>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING);
    table.set_header(header.iter().map(|name| escape_controls(name)));
    for row in rows {
        table.add_row(row.into_iter().map(|cell| escape_controls(&cell)));
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

pub fn format_count(count: u64) -> String {
    HumanCount(count).to_string()
}

/// Returns `1 row` or, for example, `2,000 rows`.
pub(super) fn format_row_count(count: u64) -> String {
    let suffix = if count == 1 { "" } else { "s" };
    format!("{} row{suffix}", format_count(count))
}

pub fn format_size(size_bytes: u64) -> String {
    ByteSize(size_bytes).to_string()
}

/// Returns a bar on standard error, which is hidden unless that is a terminal.
pub(super) fn create_progress_bar(label: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>14} [{bar:40}] {pos}/{len} {msg}");
    let style = style.expect("the template is valid").progress_chars("=> ");
    let bar = ProgressBar::new(length).with_style(style);
    bar.with_prefix(label.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_escapes_control_characters() {
        let table = format_table(&["title"], [["\u{1b}[2Jé\n".to_owned()]]);
        assert_eq!(table, "title\n\\u{1b}[2Jé\\n");
    }
}
