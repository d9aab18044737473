//! The blocks of files that the owner of write groups has read or written.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use stagedex_core::{FileRef, FileSource, RangeRequest, Result, copy_aligned};
use stagedex_storage::{CHECKSUM_BLOCK_SIZE, EncodedFile, StoreFileSource};

/// Merges and rebuilds soon replace the files of a written table. See `journal/write-memory.md`.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_mins(1);
const ENTRY_BYTES: u32 = 256;

/// By path and block index. Clones share one cache.
#[derive(Clone)]
pub(crate) struct BlockCache(Cache<(Arc<str>, u64), Bytes>);

impl BlockCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let builder = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .time_to_idle(IDLE_TIMEOUT)
            .weigher(|_, block: &Bytes| ENTRY_BYTES + block.len() as u32);
        Self(builder.max_capacity(capacity_bytes).build())
    }

    pub fn insert_file(&self, EncodedFile { file, chunks }: &EncodedFile) {
        let (mut content, table_start) = (chunks.concat(), file.checksum_offset as usize);
        content.drain(table_start..table_start + (file.size_bytes - file.content_length) as usize);
        self.insert_blocks(file, 0, &content.into());
    }

    fn insert_blocks(&self, file: &FileRef, first_index: u64, content: &Bytes) -> Vec<Bytes> {
        let insert_block = |(index, block)| {
            let block = copy_aligned(&[content.slice_ref(block)]);
            self.0.insert((file.path.clone(), index), block.clone());
            block
        };
        let blocks = content.chunks(CHECKSUM_BLOCK_SIZE as usize);
        (first_index..).zip(blocks).map(insert_block).collect()
    }
}

pub(crate) struct CachedFiles {
    pub cache: BlockCache,
    pub store: StoreFileSource,
}

fn list_block_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / CHECKSUM_BLOCK_SIZE..range.end.div_ceil(CHECKSUM_BLOCK_SIZE)
}

impl FileSource for CachedFiles {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let mut blocks = BTreeMap::new();
        for &(file, ref range) in requests {
            file.check_range(range)?;
            for index in list_block_indexes(range) {
                let find_block = || self.cache.0.get(&(file.path.clone(), index));
                blocks.entry((file, index)).or_insert_with(find_block);
            }
        }
        let mut reads = Vec::<RangeRequest<'_>>::new();
        for (&(file, index), _) in blocks.iter().filter(|(_, block)| block.is_none()) {
            let start = index * CHECKSUM_BLOCK_SIZE;
            let end = file.content_length.min(start + CHECKSUM_BLOCK_SIZE);
            match reads.last_mut() {
                Some((last_file, range)) if *last_file == file && range.end == start => {
                    range.end = end
                }
                _ => reads.push((file, start..end)),
            }
        }
        for (content, (file, range)) in self.store.read_ranges(&reads)?.into_iter().zip(reads) {
            let indexes = list_block_indexes(&range);
            let read_blocks = self.cache.insert_blocks(file, indexes.start, &content);
            blocks.extend(
                indexes
                    .zip(read_blocks)
                    .map(|(index, block)| ((file, index), Some(block))),
            );
        }
        let assemble_range = |&(file, ref range): &RangeRequest<'_>| {
            let parts =
                list_block_indexes(range).filter_map(|index| blocks[&(file, index)].clone());
            let content = match &Vec::from_iter(parts)[..] {
                [block] => block.clone(),
                parts => copy_aligned(parts),
            };
            let start = (range.start % CHECKSUM_BLOCK_SIZE) as usize;
            content.slice(start..start + (range.end - range.start) as usize)
        };
        Ok(requests.iter().map(assemble_range).collect())
    }
}
