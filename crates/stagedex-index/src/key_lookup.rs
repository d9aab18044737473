//! Files that find a key among many fragments in two reads. `docs/format/fragments.md` has the layout.

use std::collections::BTreeMap;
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

/// Returns ascending slices of `fragments` that hold every row with one of `keys`, which are in
/// ascending order. They may also hold other rows.
pub fn narrow_key_search(
    keys: &[Key],
    fragments: &[Arc<Fragment>],
    files: &dyn FileSource,
) -> Result<Vec<FragmentSlice>> {
    let may_hold_key = |fragment: &&Arc<Fragment>| {
        fragment.key_range.as_ref().is_none_or(|(min, max)| {
            let index = keys.partition_point(|key| Fragment::truncate_key(key) < *min);
            keys.get(index)
                .is_some_and(|key| Fragment::truncate_key(key) <= *max)
        })
    };
    let (mut lookups, mut slices) = (BTreeMap::<_, Vec<_>>::new(), Vec::<FragmentSlice>::new());
    for fragment in fragments.iter().filter(may_hold_key) {
        match find_key_lookup(fragment) {
            Some(file) => lookups.entry(file).or_default().push(fragment),
            None => slices.push(fragment.clone().into()),
        }
    }
    if lookups.is_empty() {
        return Ok(slices);
    }
    let mut hashes: Vec<u64> = keys.iter().map(hash_key).collect();
    hashes.sort_unstable();
    hashes.dedup();
    for (file, fragments) in lookups {
        match search_lookup(file, &hashes, &fragments, files) {
            Err(Error {
                kind: ErrorKind::DamagedFile { .. },
                ..
            }) => slices.extend(fragments.into_iter().cloned().map(FragmentSlice::from)),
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

fn search_lookup(
    file: &FileRef,
    hashes: &[u64],
    fragments: &[&Arc<Fragment>],
    files: &dyn FileSource,
) -> Result<Vec<FragmentSlice>> {
    let damaged = || Error::damaged_file(&file.path, "it is not a key lookup of its fragments");
    let word_count = file.content_length / WORD_BYTES;
    let read_tail = |start: u64| {
        Ok::<_, Error>(decode_words(
            &files.read_range(file, start * WORD_BYTES..file.content_length)?,
        ))
    };
    let mut tail = read_tail(word_count.saturating_sub(word_count / BLOCK_LENGTH + BLOCK_LENGTH))?;
    let row_count = *tail
        .last()
        .filter(|&&count| count < word_count)
        .ok_or_else(damaged)?;
    let tail_length = (word_count - row_count) as usize;
    if tail_length > tail.len() {
        tail = read_tail(row_count)?;
    }
    let tail = &tail[tail.len() - tail_length..tail.len() - 1];
    let (first_entries, directory) = tail
        .split_at_checked(row_count.div_ceil(BLOCK_LENGTH) as usize)
        .ok_or_else(damaged)?;

    let mut blocks = BTreeMap::<u64, Vec<u64>>::new();
    for &hash in hashes {
        let start = first_entries
            .partition_point(|&entry| entry < hash)
            .saturating_sub(1);
        for block in start..first_entries.partition_point(|&entry| entry <= hash | ROW_MASK) {
            blocks.entry(block as u64).or_default().push(hash);
        }
    }
    let mut rows = Vec::new();
    for blocks in Vec::from_iter(blocks).chunks(MAX_READ_BLOCK_COUNT) {
        let get_offset = |block: u64| (block * BLOCK_LENGTH).min(row_count) * WORD_BYTES;
        let requests: Vec<_> = blocks
            .iter()
            .map(|&(block, _)| (file, get_offset(block)..get_offset(block + 1)))
            .collect();
        for ((_, hashes), content) in blocks.iter().zip(files.read_ranges(&requests)?) {
            let entries = decode_words(&content);
            for &hash in hashes {
                let candidates = entries[entries.partition_point(|&entry| entry < hash)..].iter();
                rows.extend(
                    candidates
                        .take_while(|&entry| entry & !ROW_MASK == hash)
                        .map(|entry| entry & ROW_MASK),
                );
            }
        }
    }
    rows.sort_unstable();

    let first_rows: BTreeMap<u64, u64> = directory
        .as_chunks()
        .0
        .iter()
        .map(|&[path_hash, first_row]| (path_hash, first_row))
        .collect();
    let mut slices = Vec::new();
    for &fragment in fragments {
        let first_row = *first_rows.get(&hash_path(fragment)).ok_or_else(damaged)?;
        let later_rows = rows[rows.partition_point(|&row| row < first_row)..].iter();
        let offsets: Vec<u32> = later_rows
            .map(|row| (row - first_row) as u32)
            .take_while(|&offset| offset < fragment.row_count)
            .collect();
        slices.extend(
            offsets
                .chunk_by(|&left, &right| left + 1 == right)
                .map(|run| FragmentSlice {
                    fragment: fragment.clone(),
                    offsets: run[0]..run[0] + run.len() as u32,
                }),
        );
    }
    Ok(slices)
}
