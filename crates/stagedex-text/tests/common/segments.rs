//! Segments in memory, and searches of them as query nodes run them.

use std::collections::HashMap;
use std::sync::Arc;

use stagedex_core::{FileRef, FileSource, MemoryFiles, Result, Segment};
use stagedex_index::{
    AllRows, CreateObject, FileAccess, Hit, IndexType, RowFilter, SearchContext, SharedObject,
    get_file_key,
};
use stagedex_text::{
    TextIndex, TextOutcome, TextQuery, TextRequest, TextScope, TextSegment, merge_text_results,
    search_text,
};

/// The segments of an index with their files. It caches only what [`Self::load_files`] opens.
#[derive(Clone, Default)]
pub struct Segments {
    pub segments: Vec<Segment>,
    pub files: Arc<MemoryFiles>,
    pub resident_bytes: u64,
    pub replicated_files: Vec<FileRef>,
    objects: HashMap<u128, SharedObject>,
}

impl SearchContext for Segments {
    fn files(&self) -> &dyn FileSource {
        &*self.files
    }

    fn find_object(&self, key: u128) -> Option<SharedObject> {
        self.objects.get(&key).cloned()
    }

    fn get_object(&self, _: u128, create: &mut CreateObject<'_>) -> Result<SharedObject> {
        Ok(create(self.files())?.0)
    }

    fn check_cancellation(&self) -> Result<()> {
        Ok(())
    }
}

impl Segments {
    pub fn new(segments: Vec<Segment>, files: &Arc<MemoryFiles>) -> Self {
        Self {
            segments,
            files: files.clone(),
            ..Self::default()
        }
    }

    /// Returns one segment of the files with the given names and contents.
    pub fn from_contents(contents: &[(&str, &[u8])]) -> Self {
        let memory = Arc::new(MemoryFiles::default());
        let files = contents
            .iter()
            .map(|(name, content)| memory.insert(name, &[content.to_vec().into()]));
        Self::new(
            vec![Segment {
                files: files.collect(),
                ..Segment::default()
            }],
            &memory,
        )
    }

    pub fn load_files(mut self) -> Result<Self> {
        for file in self.segments.iter().flat_map(|segment| &segment.files) {
            match TextIndex.get_file_access(file) {
                FileAccess::Ranges => continue,
                FileAccess::Replicated { .. } => self.replicated_files.push(file.clone()),
                FileAccess::Resident { .. } => {}
            }
            let (object, size_bytes) = TextIndex.open_file(file, &*self.files)?;
            self.objects.insert(get_file_key(file), object);
            self.resident_bytes += size_bytes;
        }
        Ok(self)
    }

    pub fn list_segments<'a>(&'a self, filter: &'a dyn RowFilter) -> Vec<TextSegment<'a>> {
        let segments = self.segments.iter().map(|segment| TextSegment {
            segment,
            filter,
            context: self,
            is_counted: true,
            deleted_rows: None,
        });
        segments.collect()
    }

    /// Searches each `shard_length` segments separately. Returns the hits and the number of rounds.
    pub fn search_shards(
        &self,
        shard_length: usize,
        query: &TextQuery,
        limit: usize,
        filter: &dyn RowFilter,
    ) -> Result<(Vec<Hit>, usize)> {
        let segments = self.list_segments(filter);
        let scope = if shard_length >= segments.len() {
            TextScope::WholeVersion
        } else {
            TextScope::Partial {
                replicated_files: &self.replicated_files,
            }
        };
        let mut request = TextRequest::new(query.clone(), limit);
        for round_count in 1..=2 {
            let results = segments
                .chunks(shard_length)
                .map(|shard| search_text(&request, shard, scope, None, self));
            match merge_text_results(&request, results.collect::<Result<_>>()?)? {
                TextOutcome::Hits(hits) => return Ok((hits, round_count)),
                TextOutcome::Repeat(next_request) => request = *next_request,
            }
        }
        panic!("a repeated request was repeated again");
    }

    pub fn search_filtered(
        &self,
        query: &TextQuery,
        limit: usize,
        filter: &dyn RowFilter,
    ) -> Result<Vec<Hit>> {
        Ok(self.search_shards(usize::MAX, query, limit, filter)?.0)
    }
}

pub fn search_all(segments: &Segments, query: &TextQuery, limit: usize) -> Vec<Hit> {
    segments.search_filtered(query, limit, &AllRows).unwrap()
}
