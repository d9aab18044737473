//! Metadata of a table's Parquet fragments, and ranges of their rows.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{ColumnType, Error, FileRef, FileSource, Key, Result, RowAddress, RowChecksum, Schema};

/// Unique within a table, and never reused.
pub type FragmentId = u32;

/// The offsets of all deleted rows of one fragment: those in `file`, and `inline_offsets`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeletionFile {
    /// A portable Roaring bitmap.
    pub file: Option<FileRef>,
    /// The offsets that were deleted after `file` was written, in ascending order.
    #[serde(default)]
    pub inline_offsets: Arc<[u32]>,
    /// The checksum of the deleted rows.
    pub rows: RowChecksum,
}

impl DeletionFile {
    /// `file` holds all of `rows`.
    pub fn new(file: FileRef, rows: RowChecksum) -> Self {
        Self {
            file: Some(file),
            inline_offsets: Arc::default(),
            rows,
        }
    }

    pub fn encode_offsets(offsets: &RoaringBitmap) -> Bytes {
        let mut content = Vec::with_capacity(offsets.serialized_size());
        offsets
            .serialize_into(&mut content)
            .expect("writing to a Vec cannot fail");
        content.into()
    }

    /// Returns all offsets. `content` is that of `file`, and is ignored if there is none.
    pub fn decode_offsets(&self, content: &[u8]) -> Result<RoaringBitmap> {
        let mut offsets = RoaringBitmap::from_iter(&*self.inline_offsets);
        if let Some(file) = &self.file {
            offsets |= RoaringBitmap::deserialize_from(content)
                .map_err(|error| Error::damaged_file(&file.path, error))?;
        }
        Ok(offsets)
    }

    /// Returns all offsets of each of `deletions`, with one round of requests.
    pub fn read_offsets(deletions: &[&Self], files: &dyn FileSource) -> Result<Vec<RoaringBitmap>> {
        let stored_files = deletions.iter().flat_map(|it| &it.file);
        let requests = Vec::from_iter(stored_files.map(|file| (file, 0..file.content_length)));
        let mut contents = files.read_ranges(&requests)?.into_iter();
        let decode = |it: &&Self| {
            let content = it.file.as_ref().and_then(|_| contents.next());
            it.decode_offsets(&content.unwrap_or_default())
        };
        deletions.iter().map(decode).collect()
    }

    /// Estimates the memory of the result of [`Self::decode_offsets`].
    pub fn estimate_decoded_bytes(&self) -> u64 {
        let file_bytes = self.file.as_ref().map_or(0, |file| file.content_length);
        file_bytes + size_of_val(&*self.inline_offsets) as u64
    }
}

/// Content that is derived from one column of consecutive rows of a fragment, and that depends on
/// no model: refine codes or a key lookup, for example.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DerivedFile {
    pub column_id: u32,
    /// Names the function that gave the content. Readers ignore an encoding that they do not know.
    pub encoding: String,
    /// The rows of the fragment that the file holds.
    pub offsets: Range<u32>,
    pub file: FileRef,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fragment {
    pub id: FragmentId,
    pub file: FileRef,
    /// The number of rows in `file`, deleted rows included.
    pub row_count: u32,
    /// The decoded size of each column in bytes, in schema order.
    pub column_bytes: Vec<u64>,
    pub deletions: Option<DeletionFile>,
    /// Inclusive bounds on [`Fragment::truncate_key`] of every key, if they are known.
    pub key_range: Option<(Key, Key)>,
    /// Whether the keys are known to be in ascending order. They may repeat.
    #[serde(default)]
    pub has_sorted_keys: bool,
    /// Those of one column and encoding are in ascending order of `offsets`.
    pub derived_files: Vec<DerivedFile>,
}

impl Fragment {
    /// Shortens a text key so that `key_range` stays small. The function is monotonic.
    pub fn truncate_key(key: &Key) -> Key {
        match key {
            Key::Text(text) => Key::Text(text.chars().take(48).collect()),
            integer => integer.clone(),
        }
    }

    /// Iterates over the data file, the deletion file and the derived files.
    pub fn iterate_files(&self) -> impl Iterator<Item = &FileRef> {
        let deletion_file = self.deletions.iter().flat_map(|deletions| &deletions.file);
        let derived_files = self.derived_files.iter().map(|derived| &derived.file);
        deletion_file.chain([&self.file]).chain(derived_files)
    }

    /// Iterates over the derived files of `column_id` in `encoding`, in ascending order of offsets.
    pub fn find_derived_files(
        &self,
        column_id: u32,
        encoding: &str,
    ) -> impl Iterator<Item = &DerivedFile> {
        let files = self.derived_files.iter();
        files.filter(move |file| file.column_id == column_id && file.encoding == encoding)
    }

    pub fn count_live_rows(&self) -> u64 {
        u64::from(self.row_count) - self.get_deleted_rows().row_count
    }

    /// Estimates the bytes that query nodes load of the file: those of each column that is no vector.
    pub fn estimate_loaded_bytes(&self, schema: &Schema) -> u64 {
        let columns = schema.columns.iter().zip(&self.column_bytes);
        let loaded =
            columns.filter(|(column, _)| !matches!(column.column_type, ColumnType::Vector { .. }));
        let decoded_bytes: u64 = loaded.map(|(_, bytes)| bytes).sum();
        decoded_bytes.min(self.file.size_bytes)
    }

    /// Returns the checksum of the rows that are not deleted.
    pub fn compute_live_checksum(&self) -> RowChecksum {
        let addresses = (0..self.row_count).map(|offset| RowAddress::new(self.id, offset));
        addresses.collect::<RowChecksum>() - self.get_deleted_rows()
    }

    fn get_deleted_rows(&self) -> RowChecksum {
        let deletions = self.deletions.as_ref();
        deletions.map(|file| file.rows).unwrap_or_default()
    }
}

/// Consecutive rows of one fragment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FragmentSlice {
    pub fragment: Arc<Fragment>,
    pub offsets: Range<u32>,
}

impl From<Arc<Fragment>> for FragmentSlice {
    fn from(fragment: Arc<Fragment>) -> Self {
        let offsets = 0..fragment.row_count;
        Self { fragment, offsets }
    }
}

/// Numbers the rows of a list of fragments consecutively, deleted rows included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowSpace {
    fragments: Vec<Arc<Fragment>>,
    /// The number of each fragment's first row, followed by the total row count.
    starts: Vec<u64>,
    all_rows: Range<u64>,
}

impl RowSpace {
    /// `fragments` must be in ascending order of shard, and within a shard of id.
    pub fn new(fragments: Vec<Arc<Fragment>>) -> Self {
        let mut starts = vec![0];
        for (index, fragment) in fragments.iter().enumerate() {
            starts.push(starts[index] + u64::from(fragment.row_count));
        }
        let all_rows = 0..starts[fragments.len()];
        Self {
            fragments,
            starts,
            all_rows,
        }
    }

    pub fn fragments(&self) -> &[Arc<Fragment>] {
        &self.fragments
    }

    pub fn row_count(&self) -> u64 {
        self.all_rows.end
    }

    /// Returns the fragments of `rows`, which is a range of whole fragments.
    pub fn slice_fragments(&self, rows: &Range<u64>) -> &[Arc<Fragment>] {
        let start = self.starts.partition_point(|&start| start < rows.start);
        let end = self.starts.partition_point(|&start| start <= rows.end) - 1;
        &self.fragments[start..end]
    }

    /// Returns the `shard_row_ranges` of a plan with one shard.
    pub fn as_single_shard(&self) -> &[Range<u64>] {
        std::slice::from_ref(&self.all_rows)
    }

    /// Fails unless `indexed_rows` is the checksum of exactly the live rows.
    pub fn check_coverage(&self, indexed_rows: RowChecksum) -> Result<()> {
        let fragments = self.fragments.iter();
        let expected: RowChecksum = fragments.map(|f| f.compute_live_checksum()).sum();
        if indexed_rows == expected {
            return Ok(());
        }
        Err(Error::internal(format!(
            "the tasks indexed {indexed_rows:?}, but the fragments hold {expected:?}"
        )))
    }

    /// Returns the non-empty slices that hold `rows`.
    pub fn resolve_rows(&self, rows: Range<u64>) -> Vec<FragmentSlice> {
        let first = self.starts.partition_point(|&start| start <= rows.start) - 1;
        let fragments = self.fragments[first..].iter().zip(&self.starts[first..]);
        fragments
            .take_while(|&(_, &start)| start < rows.end)
            .map(|(fragment, &start)| {
                let end = (rows.end - start).min(fragment.row_count.into());
                FragmentSlice {
                    fragment: fragment.clone(),
                    offsets: rows.start.saturating_sub(start) as u32..end as u32,
                }
            })
            .filter(|slice| !slice.offsets.is_empty())
            .collect()
    }

    /// Splits all rows into consecutive ranges of about `max_bytes` and at most `max_row_count`
    /// rows. `get_bytes` gives the cost of a whole fragment, which its rows share evenly.
    pub fn split_rows(
        &self,
        max_bytes: u64,
        max_row_count: u64,
        get_bytes: impl Fn(&Fragment) -> u64,
    ) -> Vec<Range<u64>> {
        let mut ranges = Vec::new();
        let (mut start, mut end, mut bytes) = (0, 0, 0.0);
        for (fragment, &fragment_end) in self.fragments.iter().zip(&self.starts[1..]) {
            let row_bytes = get_bytes(fragment).max(1) as f64 / f64::from(fragment.row_count);
            while end < fragment_end {
                let capacity = (((max_bytes as f64 - bytes) / row_bytes) as u64)
                    .min(max_row_count.saturating_sub(end - start));
                if capacity == 0 && end > start {
                    ranges.push(start..end);
                    (start, bytes) = (end, 0.0);
                    continue;
                }
                let row_count = capacity.clamp(1, fragment_end - end);
                end += row_count;
                bytes += row_count as f64 * row_bytes;
            }
        }
        ranges.extend((end > start).then_some(start..end));
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFiles;

    fn create_row_space(row_counts: &[u32]) -> RowSpace {
        let fragments = (0..).zip(row_counts).map(|(id, &row_count)| Fragment {
            id,
            file: MemoryFiles::default().insert("fragment", &[]),
            row_count,
            column_bytes: vec![u64::from(row_count) * 10],
            deletions: None,
            key_range: None,
            has_sorted_keys: false,
            derived_files: Vec::new(),
        });
        RowSpace::new(fragments.map(Arc::new).collect())
    }

    #[test]
    fn rows_resolve_across_fragments() {
        let slices = create_row_space(&[5, 3, 4]).resolve_rows(4..9);
        let actual = slices.iter().map(|s| (s.fragment.id, s.offsets.clone()));
        assert!(actual.eq([(0, 4..5), (1, 0..3), (2, 0..1)]));
        assert_eq!(create_row_space(&[]).resolve_rows(0..0), []);
    }

    #[test]
    fn split_respects_both_limits() {
        let space = create_row_space(&[5, 3, 4]);
        let split = |bytes, rows| space.split_rows(bytes, rows, |f| f.column_bytes[0]);
        assert_eq!(split(70, 100), [0..7, 7..12]);
        assert_eq!(split(1000, 5), [0..5, 5..10, 10..12]);
        assert_eq!(split(1, 100).len(), 12);
    }
}
