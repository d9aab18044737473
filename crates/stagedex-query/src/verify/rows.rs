//! Reads one file of a version and lists its rows. Any node can do this for another.

use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Fragment, IndexKind, Result, RowAddress, RowChecksum, Segment};
use stagedex_index::RowSource;
use stagedex_rows::{FragmentCache, RowReader};
use stagedex_table::Manifest;
use stagedex_vector::find_omitted_rows;

use super::files::VerifiedFiles;
use crate::local_segment::get_index_type;
use crate::node::Node;

/// Indexes into the lists of a manifest.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum VersionFile {
    Index {
        index: usize,
        segment: usize,
        file: usize,
    },
    Fragment(usize),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FileRows {
    /// The differences between the sorted addresses of an index file, which encode in a byte or two.
    address_deltas: Vec<u64>,
    /// The offsets of a fragment's live rows.
    pub live_rows: RoaringBitmap,
    /// For each index, the live rows of a fragment that it must not hold.
    pub omitted_rows: Vec<RoaringBitmap>,
}

impl FileRows {
    /// Returns the addresses of an index file in ascending order, with their repeats.
    pub fn list_addresses(&self) -> Vec<RowAddress> {
        let addresses = self.address_deltas.iter().scan(0, |address, delta| {
            *address += delta;
            Some(RowAddress(*address))
        });
        addresses.collect()
    }
}

impl Node {
    /// Reads `file` from the store, and verifies every byte of it.
    pub async fn read_file_rows(
        self: &Arc<Self>,
        manifest: Arc<Manifest>,
        file: VersionFile,
    ) -> Result<FileRows> {
        let node = self.clone();
        let read = self.verify_lane.run(move |cancellation| {
            let files = &VerifiedFiles::new(&node, cancellation);
            match file {
                VersionFile::Index {
                    index,
                    segment,
                    file,
                } => {
                    let index = &manifest.indexes[index];
                    let segment = &index.segments[segment].segment;
                    read_index_file(files, &index.spec.kind, segment, file)
                }
                VersionFile::Fragment(index) => {
                    read_fragment(files, &manifest, &manifest.fragments[index])
                }
            }
        });
        read.await
    }
}

fn read_index_file(
    files: &VerifiedFiles<'_>,
    kind: &IndexKind,
    segment: &Segment,
    file_index: usize,
) -> Result<FileRows> {
    let mut addresses = Vec::new();
    get_index_type(kind).visit_file_rows(segment, file_index, files, &mut |rows| {
        addresses.extend(rows.iter().map(|address| address.0));
    })?;
    files.verify_file(&segment.files[file_index])?;
    addresses.sort_unstable();
    let mut previous = 0;
    for address in &mut addresses {
        *address -= std::mem::replace(&mut previous, *address);
    }
    Ok(FileRows {
        address_deltas: addresses,
        ..FileRows::default()
    })
}

fn read_fragment(
    files: &VerifiedFiles<'_>,
    manifest: &Manifest,
    fragment: &Arc<Fragment>,
) -> Result<FileRows> {
    let schema = &manifest.schema;
    let reader = RowReader::new(schema.clone(), files, FragmentCache::new(64 << 20));
    if let Err(error) = reader.read_deletions(fragment) {
        // The damage of the rows themselves matters more.
        return files.verify_file(&fragment.file).and(Err(error));
    }
    let columns = Vec::from_iter(schema.columns.iter().map(|column| column.name.as_str()));
    let mut checksum = RowChecksum::default();
    let mut rows = FileRows {
        omitted_rows: vec![RoaringBitmap::new(); manifest.indexes.len()],
        ..FileRows::default()
    };
    reader.scan_rows(&[fragment.clone().into()], &columns, &mut |batch| {
        checksum += batch.addresses.iter().copied().collect();
        (rows.live_rows).extend(batch.addresses.iter().map(|address| address.offset()));
        for (index, omitted_rows) in manifest.indexes.iter().zip(&mut rows.omitted_rows) {
            if let IndexKind::Vector { column, metric, .. } = &index.spec.kind {
                let vectors = &batch.columns[schema.find_column(column)?.0];
                let omitted = find_omitted_rows(vectors, *metric)?.into_iter();
                omitted_rows.extend(omitted.map(|row| batch.addresses[row].offset()));
            }
        }
        Ok(())
    })?;
    if checksum != fragment.compute_live_checksum() {
        let cause = "its live rows differ from those that the manifest records";
        return Err(Error::damaged_file(&fragment.file.path, cause));
    }
    Ok(rows)
}
