//! Finds the delete files that apply to a data file, by the rules of Iceberg's scan planning.

use std::collections::{BTreeMap, HashMap};

use stagedex_core::{Error, Result};

use crate::iceberg_manifests::{Content, ManifestEntry};

/// Delete files by their sequence numbers.
type DeleteFiles = BTreeMap<i64, Vec<ManifestEntry>>;

#[derive(Default)]
pub(crate) struct DeleteIndex {
    /// By the key of their partition. Those of the empty key apply to all partitions.
    equality_deletes: HashMap<Vec<u8>, DeleteFiles>,
    position_deletes: HashMap<Vec<u8>, DeleteFiles>,
    /// By the path of their data file.
    file_deletes: HashMap<String, DeleteFiles>,
    vectors: HashMap<String, ManifestEntry>,
}

impl ManifestEntry {
    pub fn is_deletion_vector(&self) -> bool {
        matches!(self.content, Content::PositionDeletes(_)) && self.format == "puffin"
    }
}

fn list_files(
    files: Option<&DeleteFiles>,
    min_number: i64,
) -> impl Iterator<Item = &ManifestEntry> {
    let ranges = files.into_iter().flat_map(move |it| it.range(min_number..));
    ranges.flat_map(|(_, files)| files)
}

impl DeleteIndex {
    /// The memory of the index for one file, besides that of the entry and of a copy of its key.
    pub const NODE_BYTES: u64 = 1024;

    pub fn add_file(&mut self, file: ManifestEntry) -> Result<()> {
        let partition = file.partition_key.clone();
        let files = match &file.content {
            Content::PositionDeletes(path) if file.is_deletion_vector() => {
                let path = path.clone().filter(|path| !self.vectors.contains_key(path));
                let path = path.ok_or_else(|| {
                    Error::invalid_input(format!(
                        "a deletion vector in {} has no data file, or one that has another vector",
                        file.path
                    ))
                })?;
                self.vectors.insert(path, file);
                return Ok(());
            }
            Content::PositionDeletes(Some(path)) => {
                self.file_deletes.entry(path.clone()).or_default()
            }
            Content::PositionDeletes(None) => self.position_deletes.entry(partition).or_default(),
            _ => self.equality_deletes.entry(partition).or_default(),
        };
        files.entry(file.sequence_number).or_default().push(file);
        Ok(())
    }

    /// Equality deletes apply to earlier commits, and position deletes also to their own.
    pub fn find_deletes(&self, data: &ManifestEntry) -> Result<Vec<&ManifestEntry>> {
        let (partition, number) = (&data.partition_key[..], data.sequence_number);
        let keys = std::iter::once(&[][..]).chain((!partition.is_empty()).then_some(partition));
        let equality_deletes = keys
            .flat_map(|key| list_files(self.equality_deletes.get(key), number.saturating_add(1)));
        let mut deletes = Vec::from_iter(equality_deletes);
        match self.vectors.get(&data.path) {
            Some(vector) if vector.sequence_number < number => {
                let message = format!("its deletion vector in {} is older than it", vector.path);
                return Err(Error::invalid_input(message));
            }
            // It includes the earlier position deletes.
            Some(vector) => deletes.push(vector),
            None => {
                deletes.extend(list_files(self.position_deletes.get(partition), number));
                deletes.extend(list_files(self.file_deletes.get(&data.path), number));
            }
        }
        Ok(deletes)
    }
}
