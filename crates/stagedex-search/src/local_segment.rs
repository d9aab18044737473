//! The text segment that a node builds in its own memory for a fragment that no index covers.
//!
//! It includes deleted rows, which queries mask, so it is right for every version with the fragment.
//! Each query subtracts those of its version from the BM25 statistics.

use std::sync::Arc;

use foldhash::HashMap;
use stagedex_core::{
    FileSource, Fragment, IndexKind, IndexSpec, MemoryFiles, PlanRequest, Result, RowSpace, Schema,
    Segment,
};
use stagedex_index::{
    CreateObject, FileAccess, IndexType, LayeredFiles, SearchContext, SharedObject,
    build_segment_locally, compute_object_key, get_file_key,
};
use stagedex_text::TextIndex;

use crate::context::CachedRows;
use crate::describe::get_indexed_columns;
use crate::snapshot::sum_column_bytes;

/// The memory of one task of a build. A larger fragment gives several parts.
const BUILD_MEMORY_BYTES: u64 = 256 << 20;

pub(crate) struct LocalSegment {
    /// Its only fragment has the ordinal 0.
    pub segment: Segment,
    files: MemoryFiles,
    open_files: HashMap<u128, SharedObject>,
}

/// Gives a search the files of a [`LocalSegment`].
pub(crate) struct LocalContext<'a> {
    pub local: &'a LocalSegment,
    pub job: &'a dyn SearchContext,
}

impl LocalSegment {
    /// Identifies the tokenization and the columns of `kind`.
    pub fn compute_definition_key(kind: &IndexKind, schema: &Schema) -> u128 {
        let columns = get_indexed_columns(kind)
            .iter()
            .flat_map(|name| schema.find_column(name));
        let column_ids: Vec<_> = columns.map(|(_, column)| column.id).collect();
        compute_object_key(("local segment", kind, column_ids))
    }

    pub fn get_key(definition_key: u128, fragment: &Fragment) -> u128 {
        definition_key ^ get_file_key(&fragment.file)
    }

    /// Returns the size of the fragment's text, which is about that of its segment.
    pub fn estimate_bytes(kind: &IndexKind, schema: &Schema, fragment: &Fragment) -> u64 {
        sum_column_bytes(schema, &fragment.column_bytes, get_indexed_columns(kind))
    }

    /// Returns the segment and its size.
    pub fn build(
        kind: &IndexKind,
        fragment: &Fragment,
        rows: &CachedRows<'_>,
    ) -> Result<(Self, u64)> {
        let space = RowSpace::new(vec![Arc::new(Fragment {
            id: 0,
            deletions: None,
            ..fragment.clone()
        })]);
        let request = PlanRequest {
            spec: &IndexSpec {
                name: "local".into(),
                kind: kind.clone(),
            },
            schema: rows.schema,
            rows: &space,
            shard_row_ranges: space.as_single_shard(),
            base_segment: None,
            replaced_segment: None,
            query_sample: None,
            task_row_count: None,
            parallelism: 1,
            task_memory_bytes: BUILD_MEMORY_BYTES,
            min_read_bytes: 1,
        };
        let files = MemoryFiles::default();
        let layers = LayeredFiles {
            memory: &files,
            fallback: &rows.context,
        };
        let segment = build_segment_locally(&TextIndex, &request, rows, &layers, "memory")?;
        files.retain(&segment.files);
        let (mut open_files, mut size_bytes) = (HashMap::default(), 0);
        for file in &segment.files {
            let mut file_bytes = file.content_length;
            if TextIndex.get_file_access(file) != FileAccess::Ranges {
                let (object, object_bytes) = TextIndex.open_file(file, &files)?;
                open_files.insert(get_file_key(file), object);
                file_bytes = file_bytes.max(object_bytes);
            }
            size_bytes += file_bytes;
        }
        Ok((
            Self {
                segment,
                files,
                open_files,
            },
            size_bytes,
        ))
    }
}

impl SearchContext for LocalContext<'_> {
    fn files(&self) -> &dyn FileSource {
        &self.local.files
    }

    fn find_object(&self, key: u128) -> Option<SharedObject> {
        self.local.open_files.get(&key).cloned()
    }

    /// The paths of local files are not unique, so their objects must stay out of the cache.
    fn get_object(&self, key: u128, create: &mut CreateObject<'_>) -> Result<SharedObject> {
        match self.find_object(key) {
            Some(object) => Ok(object),
            None => Ok(create(self.files())?.0),
        }
    }

    fn check_cancellation(&self) -> Result<()> {
        self.job.check_cancellation()
    }
}
