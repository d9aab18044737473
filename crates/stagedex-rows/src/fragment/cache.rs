//! Loads and caches what a reader must know about a fragment before it reads values.

use std::sync::Arc;

use bytes::Bytes;
use moka::sync::Cache;
use parquet::DecodeResult;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::errors::ParquetError;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaDataPushDecoder};
use roaring::RoaringBitmap;
use stagedex_core::{Error, FileRef, Fragment, RangeRequest, Result, codec};

use super::layout::{Layout, PageValues, Trailer};

/// The bytes before the Parquet footer that are read in the hope of covering the whole layout.
const TAIL_READ_BYTES: u64 = 64 << 10;

pub(super) type ReadRanges<'a> = &'a dyn Fn(&[RangeRequest<'_>]) -> Result<Vec<Bytes>>;

pub(super) struct Footer {
    pub layout: Layout,
    /// Parsed only if some column is not plain.
    pub parquet: Option<ArrowReaderMetadata>,
}

impl Footer {
    fn count_bytes(&self) -> usize {
        let columns = self.layout.get_plain_columns();
        let plain = columns.map(|column| {
            256 + column.pages.len() * size_of::<PageValues>() + column.null_rows.serialized_size()
        });
        let parquet = self.parquet.iter().map(|p| p.metadata().memory_size());
        plain.chain(parquet).sum()
    }
}

/// Parsed footers and deletion bitmaps, keyed by immutable path. Clones share one cache.
#[derive(Clone)]
pub struct FragmentCache {
    footers: Cache<Arc<str>, Arc<Footer>>,
    deletions: Cache<Arc<str>, Arc<RoaringBitmap>>,
}

impl FragmentCache {
    /// A full-size fragment's footer takes about 50 KiB.
    pub fn new(capacity_bytes: u64) -> Self {
        let deletion_bytes = capacity_bytes / 4;
        Self {
            footers: create_cache(capacity_bytes - deletion_bytes, Footer::count_bytes),
            deletions: create_cache(deletion_bytes, RoaringBitmap::serialized_size),
        }
    }

    /// Frees the memory of all entries.
    pub fn clear(&self) {
        self.footers.invalidate_all();
        self.footers.run_pending_tasks();
        self.deletions.invalidate_all();
        self.deletions.run_pending_tasks();
    }

    /// Returns the footer of each fragment, in at most two rounds of concurrent reads.
    pub(super) fn load_footers(
        &self,
        fragments: &[&Fragment],
        read_ranges: ReadRanges<'_>,
    ) -> Result<Vec<Arc<Footer>>> {
        let get_path = |fragment: &Fragment| fragment.file.path.clone();
        load_cached(&self.footers, fragments, get_path, |missing| {
            let mut tails: Vec<_> = missing.iter().map(|f| Tail::new(f)).collect();
            let mut footers: Vec<_> = missing.iter().map(|_| None).collect();
            loop {
                let pending = (0..tails.len()).filter(|&index| footers[index].is_none());
                let pending: Vec<_> = pending.collect();
                if pending.is_empty() {
                    return Ok(footers.into_iter().flatten().collect());
                }
                let requests: Vec<_> = pending.iter().map(|&i| tails[i].get_request()).collect();
                for (index, bytes) in pending.into_iter().zip(read_ranges(&requests)?) {
                    footers[index] = tails[index].parse_footer(bytes)?;
                }
            }
        })
    }

    /// Returns the offsets of the deleted rows of each fragment, which must have a deletion file.
    pub(super) fn load_deletions(
        &self,
        fragments: &[&Fragment],
        read_ranges: ReadRanges<'_>,
    ) -> Result<Vec<Arc<RoaringBitmap>>> {
        fn get_file(fragment: &Fragment) -> &stagedex_core::DeletionFile {
            fragment
                .deletions
                .as_ref()
                .expect("the fragment has deletions")
        }
        let get_path = |fragment: &Fragment| get_file(fragment).file.path.clone();
        load_cached(&self.deletions, fragments, get_path, |missing| {
            let files = missing.iter().map(|fragment| &get_file(fragment).file);
            let requests: Vec<_> = files.map(|file| (file, 0..file.content_length)).collect();
            let contents = missing.iter().zip(read_ranges(&requests)?);
            contents
                .map(|(fragment, content)| get_file(fragment).decode_offsets(&content))
                .collect()
        })
    }
}

fn create_cache<T: Send + Sync + 'static>(
    capacity_bytes: u64,
    count_bytes: fn(&T) -> usize,
) -> Cache<Arc<str>, Arc<T>> {
    const ENTRY_BYTES: usize = 256;
    Cache::builder()
        .max_capacity(capacity_bytes)
        .weigher(move |_, value: &Arc<T>| {
            (ENTRY_BYTES + count_bytes(value))
                .try_into()
                .unwrap_or(u32::MAX)
        })
        .build()
}

/// Returns the cached value of each fragment, and loads the missing ones in a single call.
fn load_cached<T: Send + Sync + 'static>(
    cache: &Cache<Arc<str>, Arc<T>>,
    fragments: &[&Fragment],
    get_path: impl Fn(&Fragment) -> Arc<str>,
    load: impl FnOnce(&[&Fragment]) -> Result<Vec<T>>,
) -> Result<Vec<Arc<T>>> {
    let mut values: Vec<_> = fragments.iter().map(|f| cache.get(&get_path(f))).collect();
    let slots = fragments.iter().zip(&mut values);
    let (missing, slots): (Vec<&Fragment>, Vec<_>) = slots.filter(|(_, v)| v.is_none()).unzip();
    if !missing.is_empty() {
        for ((fragment, slot), value) in missing.iter().zip(slots).zip(load(&missing)?) {
            cache.insert(get_path(fragment), slot.insert(Arc::new(value)).clone());
        }
    }
    Ok(values.into_iter().flatten().collect())
}

/// The end of a fragment's content, from `start`, which moves back until the footer is covered.
struct Tail<'a> {
    file: &'a FileRef,
    row_count: u32,
    start: u64,
}

impl<'a> Tail<'a> {
    fn new(fragment: &'a Fragment) -> Self {
        Self {
            file: &fragment.file,
            row_count: fragment.row_count,
            start: fragment
                .file
                .checksum_offset
                .saturating_sub(TAIL_READ_BYTES),
        }
    }

    fn get_request(&self) -> RangeRequest<'a> {
        (self.file, self.start..self.file.content_length)
    }

    /// Returns `None`, and moves `start` back, if `bytes` lacks part of the footer.
    fn parse_footer(&mut self, bytes: Bytes) -> Result<Option<Footer>> {
        let damaged = |cause: &dyn std::fmt::Display| Error::damaged_file(&self.file.path, cause);
        let before_footer = bytes.get(..(self.file.checksum_offset - self.start) as usize);
        let (before_trailer, trailer) = before_footer
            .and_then(<[u8]>::split_last_chunk)
            .ok_or_else(|| damaged(&"it has no layout"))?;
        let trailer = Trailer::decode(*trailer);
        if trailer.layout_offset >= self.start {
            let encoded = before_trailer.get((trailer.layout_offset - self.start) as usize..);
            let layout: Layout =
                codec::decode(encoded.unwrap_or_default()).map_err(|error| damaged(&error))?;
            if !layout.is_consistent(self.row_count) {
                return Err(damaged(&"its layout does not match its row count"));
            }
            if layout.get_plain_columns().count() == layout.columns.len() {
                return Ok(Some(Footer {
                    layout,
                    parquet: None,
                }));
            }
            if trailer.page_index_offset >= self.start {
                let parquet = self
                    .parse_parquet_footer(bytes)
                    .map_err(|error| damaged(&error))?;
                return Ok(Some(Footer {
                    layout,
                    parquet: Some(parquet),
                }));
            }
        }
        self.start = trailer.page_index_offset.min(trailer.layout_offset);
        Ok(None)
    }

    fn parse_parquet_footer(&self, bytes: Bytes) -> Result<ArrowReaderMetadata, ParquetError> {
        let mut decoder = ParquetMetaDataPushDecoder::try_new(self.file.content_length)?
            .with_column_index_policy(PageIndexPolicy::Skip)
            .with_offset_index_policy(PageIndexPolicy::Required);
        decoder.push_range(self.start..self.file.content_length, bytes)?;
        let DecodeResult::Data(metadata) = decoder.try_decode()? else {
            return Err(ParquetError::General(
                "the offset index is misplaced".into(),
            ));
        };
        ArrowReaderMetadata::try_new(Arc::new(metadata), ArrowReaderOptions::new())
    }
}
