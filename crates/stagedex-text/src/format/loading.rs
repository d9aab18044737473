//! Reads and opens the files that query nodes keep in memory.

use bytes::Bytes;
use stagedex_core::{FileRef, FileSource, Result, RowAddress};

use super::container::{Container, read_footers};
use super::format_1::convert_part;
use super::frequency_table::FrequencyTable;
use super::part::{FileKind, PART_MAGIC, PartHeader, TextPart};

pub fn load_part(file: &FileRef, files: &dyn FileSource) -> Result<TextPart> {
    let mut container = Container {
        file,
        content: files.read_file(file)?,
    };
    if FileKind::from_file(file) == FileKind::Format1Part {
        container.content = convert_part(&container)?;
    }
    open_content(file, container.content)
}

/// Returns the address of each document of a [`FileKind::Part`], without loading its terms.
pub fn read_addresses(file: &FileRef, files: &dyn FileSource) -> Result<Vec<RowAddress>> {
    let header = PartHeader::open(read_footers(&[file], PART_MAGIC, files)?.remove(0), file)?;
    let rows = files.read_ranges(&[(file, header.sections.rows.clone())])?;
    Ok(header.list_addresses(&rows[0]))
}

/// Opens `content`, which is that of `file` or was converted from it.
pub(super) fn open_content(file: &FileRef, content: Bytes) -> Result<TextPart> {
    let file = &FileRef {
        content_length: content.len() as u64,
        ..file.clone()
    };
    TextPart::open(&Container { file, content })
}

pub fn load_frequency_table(file: &FileRef, files: &dyn FileSource) -> Result<FrequencyTable> {
    FrequencyTable::open(&Container {
        file,
        content: files.read_file(file)?,
    })
}
