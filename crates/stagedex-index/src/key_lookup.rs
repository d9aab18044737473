//! Files that find a key among many fragments in two reads. `docs/format/fragments.md` has the layout.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow_buffer::Buffer;
use bytes::Bytes;
use rayon::prelude::*;
use stagedex_core::{
    DerivedFile, Error, ErrorKind, FileRef, FileSource, Fragment, FragmentId, FragmentSlice, Key,
    Result, split_by_bytes,
};
use twox_hash::XxHash3_64;

use crate::{KeyColumnBuilder, RowSource};

pub const KEY_LOOKUP_ENCODING: &str = "key-hashes";
/// An entry has the number of its row in these low bits, and the hash of its key in the others.
const ROW_MASK: u64 = (1 << 26) - 1;
pub const MAX_KEY_LOOKUP_ROW_COUNT: u64 = ROW_MASK;
/// A thread scans small fragments of up to this many rows together, so that their reads overlap.
const SCAN_ROW_COUNT: u64 = 100_000;
const WORD_BYTES: u64 = 8;
/// The entries of one checksum block.
const BLOCK_LENGTH: u64 = 8192;
/// Bounds the memory of a search for many keys.
const MAX_READ_BLOCK_COUNT: usize = 256;
/// The reads of this many lookups are concurrent.
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 32;

/// Returns the lookup that covers `fragment`. Other fragments may share it.
pub fn find_key_lookup(fragment: &Fragment) -> Option<&FileRef> {
    let mut files = fragment.derived_files.iter();
    Some(
        &files
            .find(|file| file.encoding == KEY_LOOKUP_ENCODING)?
            .file,
    )
}

/// Returns the lookup `file` as a derived file of each of `fragments`.
pub fn describe_key_lookup(
    file: &FileRef,
    key_column_id: u32,
    fragments: &[Arc<Fragment>],
) -> Vec<(FragmentId, DerivedFile)> {
    let describe_file = |fragment: &Fragment| DerivedFile {
        column_id: key_column_id,
        encoding: KEY_LOOKUP_ENCODING.into(),
        offsets: 0..fragment.row_count,
        file: file.clone(),
    };
    fragments
        .iter()
        .map(|fragment| (fragment.id, describe_file(fragment)))
        .collect()
}

fn hash_key(key: &Key) -> u64 {
    let hash = match key {
        Key::Signed(key) => XxHash3_64::oneshot(&key.to_le_bytes()),
        Key::Unsigned(key) => XxHash3_64::oneshot(&key.to_le_bytes()),
        Key::Text(key) => XxHash3_64::oneshot(key.as_bytes()),
    };
    hash & !ROW_MASK
}

/// Identifies a fragment before it has an id.
fn hash_path(fragment: &Fragment) -> u64 {
    XxHash3_64::oneshot(fragment.file.path.as_bytes())
}

/// Returns the content of the lookup of `fragments`. `rows` must include deleted rows, because a
/// restore can revive them. If `is_parallel`, it uses the current Rayon pool.
pub fn encode_key_lookup(
    fragments: &[Arc<Fragment>],
    key_column: &str,
    rows: &dyn RowSource,
    is_parallel: bool,
) -> Result<Bytes> {
    let row_count: usize = fragments
        .iter()
        .map(|fragment| fragment.row_count as usize)
        .sum();
    if row_count as u64 > MAX_KEY_LOOKUP_ROW_COUNT {
        return Err(Error::internal(format!(
            "a key lookup cannot have {row_count} rows"
        )));
    }
    let mut words =
        Vec::with_capacity(row_count + row_count / BLOCK_LENGTH as usize + 2 * fragments.len() + 2);
    words.resize(row_count, 0);
    let (mut directory, mut outputs, mut rest) = (Vec::new(), Vec::new(), &mut words[..]);
    for group in split_by_bytes(fragments, SCAN_ROW_COUNT, |it| it.row_count.into()) {
        let first_row = (row_count - rest.len()) as u64;
        let mut end_row = first_row;
        for fragment in group {
            directory.extend([hash_path(fragment), end_row]);
            end_row += u64::from(fragment.row_count);
        }
        let entries;
        (entries, rest) = rest.split_at_mut((end_row - first_row) as usize);
        outputs.push((group, first_row, entries));
    }
    let hash_rows = |fragments: &[Arc<Fragment>], first_row: u64, entries: &mut [u64]| {
        let slices = Vec::from_iter(fragments.iter().cloned().map(FragmentSlice::from));
        let mut entries = (first_row..).zip(entries);
        rows.scan_rows(&slices, &[key_column], &mut |batch| {
            let mut keys = KeyColumnBuilder::default();
            keys.extend_from_array(&batch.columns[0])?;
            let keys = keys.build();
            for (index, (row, entry)) in (0..batch.addresses.len()).zip(&mut entries) {
                *entry = hash_key(&keys.get_key(index)) | row;
            }
            Ok(())
        })?;
        entries.next().map_or(Ok(()), |(row, _)| {
            Err(Error::internal(format!(
                "the scan for a key lookup ended before row {row}"
            )))
        })
    };
    if is_parallel {
        outputs
            .into_par_iter()
            .try_for_each(|(group, first_row, entries)| hash_rows(group, first_row, entries))?;
        words.par_sort_unstable();
    } else {
        hash_rows(fragments, 0, &mut words)?;
        words.sort_unstable();
    }
    let first_entries: Vec<u64> = words
        .iter()
        .step_by(BLOCK_LENGTH as usize)
        .copied()
        .collect();
    words.extend(
        first_entries
            .into_iter()
            .chain(directory)
            .chain([row_count as u64]),
    );
    Ok(Buffer::from_vec(words).into())
}

/// What a search needs of one lookup.
#[derive(Default)]
struct LookupSearch<'a> {
    /// Those whose key range includes a key.
    fragments: Vec<&'a Arc<Fragment>>,
    /// For each of `fragments`, the indexes of these keys.
    key_indexes: Vec<Range<usize>>,
}

impl LookupSearch<'_> {
    /// Returns the distinct hashes to search, in ascending order. `key_hashes` has that of each key.
    fn select_hashes(&self, key_hashes: &[u64]) -> Vec<u64> {
        let (mut ranges, mut hashes, mut end) = (self.key_indexes.clone(), Vec::new(), 0);
        ranges.sort_unstable_by_key(|range| range.start);
        for range in ranges {
            let start = range.start.max(end);
            end = range.end.max(end);
            hashes.extend_from_slice(&key_hashes[start..end]);
        }
        hashes.sort_unstable();
        hashes.dedup();
        hashes
    }
}

/// Returns the indexes of those `keys` that the key range of `fragment` includes.
pub(crate) fn find_key_indexes(keys: &[Key], fragment: &Fragment) -> Range<usize> {
    let Some((min, max)) = &fragment.key_range else {
        return 0..keys.len();
    };
    // Truncation cannot take a key below `min`, which is truncated itself.
    let start = keys.partition_point(|key| key < min);
    let is_included = |key: &Key| match (key, max) {
        (Key::Text(text), Key::Text(prefix)) if text.starts_with(&**prefix) => {
            Fragment::truncate_key(key) <= *max
        }
        _ => key <= max,
    };
    if !keys.get(start).is_some_and(is_included) {
        return start..start;
    }
    start..start + keys[start..].partition_point(is_included)
}

/// Returns ascending slices of `fragments` that hold every row with one of `keys`, which are in
/// ascending order. They may also hold other rows.
pub fn narrow_key_search(
    keys: &[Key],
    fragments: &[Arc<Fragment>],
    files: &dyn FileSource,
) -> Result<Vec<FragmentSlice>> {
    let mut searches = BTreeMap::<_, LookupSearch<'_>>::new();
    let mut slices = Vec::<FragmentSlice>::new();
    for fragment in fragments {
        let key_indexes = find_key_indexes(keys, fragment);
        if key_indexes.is_empty() {
            continue;
        }
        match find_key_lookup(fragment) {
            Some(file) => {
                let search = searches.entry(file).or_default();
                search.fragments.push(fragment);
                search.key_indexes.push(key_indexes);
            }
            None => slices.push(fragment.clone().into()),
        }
    }
    if searches.is_empty() {
        return Ok(slices);
    }
    let (key_hashes, searches) = (
        Vec::from_iter(keys.iter().map(hash_key)),
        Vec::from_iter(searches),
    );
    let mut batches = Vec::from_iter(searches.chunks(MAX_CONCURRENT_LOOKUP_COUNT));
    while let Some(batch) = batches.pop() {
        match search_lookups(batch, &key_hashes, files) {
            Err(Error {
                kind: ErrorKind::DamagedFile { .. },
                ..
            }) => match batch {
                [(_, search)] => {
                    slices.extend(search.fragments.iter().map(|&it| it.clone().into()))
                }
                _ => batches.extend(batch.chunks(1)),
            },
            result => slices.extend(result?),
        }
    }
    slices.sort_unstable_by_key(|slice| (slice.fragment.id, slice.offsets.start));
    Ok(slices)
}

fn decode_words(bytes: &[u8]) -> Vec<u64> {
    bytes
        .as_chunks()
        .0
        .iter()
        .map(|word| u64::from_le_bytes(*word))
        .collect()
}

fn create_damage_error(file: &FileRef) -> Error {
    Error::damaged_file(&file.path, "it is not a key lookup of its fragments")
}

/// The words of a lookup after its entries.
struct LookupTail<'a> {
    file: &'a FileRef,
    row_count: u64,
    /// The first entry of each block.
    first_entries: Vec<u64>,
    /// The number of each fragment's first row, by [`hash_path`].
    first_rows: BTreeMap<u64, u64>,
}

impl<'a> LookupTail<'a> {
    /// Returns a range that includes the tail, unless the lookup has over 4,000 fragments.
    fn estimate_range(file: &FileRef) -> Range<u64> {
        let word_count = file.content_length / WORD_BYTES;
        let start = word_count.saturating_sub(word_count / BLOCK_LENGTH + BLOCK_LENGTH);
        start * WORD_BYTES..file.content_length
    }

    /// `content` is that of [`Self::estimate_range`].
    fn decode(file: &'a FileRef, content: &[u8], files: &dyn FileSource) -> Result<Self> {
        let (mut tail, word_count) = (decode_words(content), file.content_length / WORD_BYTES);
        let row_count = *tail
            .last()
            .filter(|&&count| count < word_count)
            .ok_or_else(|| create_damage_error(file))?;
        let tail_length = (word_count - row_count) as usize;
        if tail_length > tail.len() {
            let range = row_count * WORD_BYTES..file.content_length;
            tail = decode_words(&files.read_range(file, range)?);
        }
        let (first_entries, directory) = tail[tail.len() - tail_length..tail.len() - 1]
            .split_at_checked(row_count.div_ceil(BLOCK_LENGTH) as usize)
            .ok_or_else(|| create_damage_error(file))?;
        let directory = directory.as_chunks().0.iter();
        Ok(Self {
            file,
            row_count,
            first_entries: first_entries.to_vec(),
            first_rows: directory.map(|&[hash, row]| (hash, row)).collect(),
        })
    }

    /// Returns the byte range of each block that may have one of `hashes`, with those hashes.
    fn locate_hashes(&self, hashes: Vec<u64>) -> impl Iterator<Item = (Range<u64>, Vec<u64>)> {
        let (entries, mut blocks) = (&self.first_entries, BTreeMap::<u64, Vec<u64>>::new());
        for hash in hashes {
            let start = entries.partition_point(|&it| it < hash).saturating_sub(1);
            for block in start..entries.partition_point(|&it| it <= hash | ROW_MASK) {
                blocks.entry(block as u64).or_default().push(hash);
            }
        }
        let get_offset = |block: u64| (block * BLOCK_LENGTH).min(self.row_count) * WORD_BYTES;
        let blocks = blocks.into_iter();
        blocks.map(move |(block, hashes)| (get_offset(block)..get_offset(block + 1), hashes))
    }

    /// Returns the slices of `fragment` among `rows`, which are ascending numbers of this lookup.
    fn resolve_rows(&self, rows: &[u64], fragment: &Arc<Fragment>) -> Result<Vec<FragmentSlice>> {
        let first_row = self.first_rows.get(&hash_path(fragment));
        let first_row = *first_row.ok_or_else(|| create_damage_error(self.file))?;
        let later_rows = rows[rows.partition_point(|&row| row < first_row)..].iter();
        let offsets: Vec<u32> = later_rows
            .map(|row| (row - first_row) as u32)
            .take_while(|&offset| offset < fragment.row_count)
            .collect();
        let runs = offsets.chunk_by(|&left, &right| left + 1 == right);
        let create_slice = |run: &[u32]| FragmentSlice {
            fragment: fragment.clone(),
            offsets: run[0]..run[0] + run.len() as u32,
        };
        Ok(runs.map(create_slice).collect())
    }
}

/// Reads the tails of all lookups at once, and then their blocks. `key_hashes` has that of each key.
fn search_lookups(
    searches: &[(&FileRef, LookupSearch<'_>)],
    key_hashes: &[u64],
    files: &dyn FileSource,
) -> Result<Vec<FragmentSlice>> {
    let lookups = searches.iter().map(|&(file, _)| file);
    let requests = Vec::from_iter(
        lookups
            .clone()
            .map(|it| (it, LookupTail::estimate_range(it))),
    );
    let contents = lookups.zip(files.read_ranges(&requests)?);
    let tails = contents.map(|(file, content)| LookupTail::decode(file, &content, files));
    let tails = tails.collect::<Result<Vec<_>>>()?;

    let mut blocks = tails.iter().enumerate().flat_map(|(index, tail)| {
        let blocks = tail.locate_hashes(searches[index].1.select_hashes(key_hashes));
        blocks.map(move |(range, hashes)| ((tail.file, range), (index, hashes)))
    });
    let mut rows = vec![Vec::new(); tails.len()];
    loop {
        let (requests, targets): (Vec<_>, Vec<_>) =
            blocks.by_ref().take(MAX_READ_BLOCK_COUNT).unzip();
        if requests.is_empty() {
            break;
        }
        for ((index, hashes), content) in targets.into_iter().zip(files.read_ranges(&requests)?) {
            let entries = decode_words(&content);
            for hash in hashes {
                let candidates = entries[entries.partition_point(|&entry| entry < hash)..].iter();
                let matches = candidates.take_while(|&entry| entry & !ROW_MASK == hash);
                rows[index].extend(matches.map(|entry| entry & ROW_MASK));
            }
        }
    }

    let mut slices = Vec::new();
    for (((_, search), tail), mut rows) in searches.iter().zip(&tails).zip(rows) {
        rows.sort_unstable();
        for fragment in &search.fragments {
            slices.extend(tail.resolve_rows(&rows, fragment)?);
        }
    }
    Ok(slices)
}
