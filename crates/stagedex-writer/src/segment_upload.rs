//! Builds an index segment in this process, and uploads its files.

use std::sync::Arc;

use futures::future::try_join_all;
use stagedex_core::{
    DerivedFile, FileSource, Fragment, FragmentId, IndexSpec, MemoryFiles, PlanRequest, Result,
    RowSpace, Schema, Segment, split_by_bytes,
};
use stagedex_index::{LayeredFiles, LocalBuild, build_segments_locally};
use stagedex_rows::{FragmentCache, RowReader};
use stagedex_search::get_index_type;
use stagedex_storage::{EncodedFile, StoreFileSource};
use stagedex_table::Index;
use tokio::runtime::Handle;

use crate::model_cache::{ModelCache, ModelSource};
use crate::slots::run_in_pool;
use crate::transaction::WriteTransaction;

const TASK_MEMORY_BYTES: u64 = 512 << 20;
/// What a row costs a build apart from its indexed values: its address and its key.
const ROW_OVERHEAD_BYTES: u64 = 32;

/// The rows of one segment.
pub(crate) struct SegmentRows<'a> {
    pub schema: &'a Arc<Schema>,
    pub fragments: &'a [Arc<Fragment>],
    pub shard_index: u32,
    /// The content of the fragments, unless they must be read from the store.
    pub content: Option<Arc<MemoryFiles>>,
}

fn count_input_bytes(index: &Index, schema: &Schema, fragment: &Fragment) -> u64 {
    let columns = index
        .spec
        .kind
        .columns()
        .iter()
        .flat_map(|name| schema.find_column(name));
    let sizes = columns.filter_map(|(position, _)| fragment.column_bytes.get(position));
    sizes.sum::<u64>() + u64::from(fragment.row_count) * ROW_OVERHEAD_BYTES
}

impl WriteTransaction<'_> {
    /// Splits `fragments` into the largest segments of `index` that this process has memory for.
    pub fn split_segments<'a>(
        &self,
        index: &Index,
        schema: &Schema,
        fragments: &'a [Arc<Fragment>],
    ) -> Vec<&'a [Arc<Fragment>]> {
        let max_bytes = self.limits.options.fragment_bytes * self.limits.options.parallelism as u64;
        split_by_bytes(fragments, max_bytes, |fragment| {
            count_input_bytes(index, schema, fragment)
        })
        .collect()
    }

    /// Returns a segment of `index` that covers `rows`, and the derived files that it adds.
    pub async fn build_segment(
        &self,
        index: &Index,
        rows: SegmentRows<'_>,
    ) -> Result<(Segment, Vec<(FragmentId, DerivedFile)>)> {
        let (store, options) = (&self.writer.store, &self.limits.options);
        let input_bytes: u64 = rows
            .fragments
            .iter()
            .map(|fragment| count_input_bytes(index, rows.schema, fragment))
            .sum();
        let thread_count = input_bytes
            .div_ceil(options.fragment_bytes)
            .clamp(1, options.parallelism as u64) as u32;
        let count_bytes = |segment: &&Arc<Segment>| {
            segment
                .files
                .iter()
                .map(|file| file.size_bytes)
                .sum::<u64>()
        };
        let create_job = || SegmentJob {
            spec: index.spec.clone(),
            schema: rows.schema.clone(),
            rows: RowSpace::new(rows.fragments.to_vec()),
            content: rows.content.clone(),
            base_segment: index
                .iterate_base_segments()
                .max_by_key(count_bytes)
                .cloned(),
            thread_count,
            stored_files: store.create_file_source(Handle::current()),
            footers: self.writer.cache.clone(),
            models: self.writer.models.clone(),
            path_prefix: self.create_unique_path("segment"),
        };
        let start_attempt = || {
            let job = create_job();
            async move {
                let slots = &self.limits.segment_slots;
                let slot = slots.acquire_slot(input_bytes, thread_count).await;
                let (build, uploads) = slot.run_work(move || job.encode_files()).await?;
                let _slot = slot.keep_for_upload();
                try_join_all(uploads.into_iter().map(|file| self.upload_file(file))).await?;
                Ok(build)
            }
        };
        let mut build = self.limits.run_job(start_attempt).await?;
        // A higher shard count could make this index the one that assigns the fragments.
        let shard_index = rows
            .shard_index
            .checked_rem(index.count_shards())
            .unwrap_or(rows.shard_index);
        Ok((
            Segment {
                shard_index,
                ..build.segments.remove(0)
            },
            build.derived_files,
        ))
    }
}

struct SegmentJob {
    spec: Arc<IndexSpec>,
    schema: Arc<Schema>,
    rows: RowSpace,
    content: Option<Arc<MemoryFiles>>,
    base_segment: Option<Arc<Segment>>,
    thread_count: u32,
    stored_files: StoreFileSource,
    footers: FragmentCache,
    models: ModelCache,
    path_prefix: String,
}

impl SegmentJob {
    /// Returns the segment, and the files to upload before it is committed.
    fn encode_files(&self) -> Result<(LocalBuild, Vec<EncodedFile>)> {
        let outputs = MemoryFiles::default();
        let mut build = if self.thread_count == 1 {
            self.run_tasks(&outputs)?
        } else {
            run_in_pool(self.thread_count, || self.run_tasks(&outputs))?
        };
        let derived_files = build
            .derived_files
            .iter_mut()
            .map(|(_, derived)| &mut derived.file);
        let mut uploads = Vec::new();
        for file in build.segments[0].files.iter_mut().chain(derived_files) {
            if let Some(content) = outputs.get(&file.path) {
                let encoded = EncodedFile::encode(&file.path, vec![content], 0);
                *file = encoded.file.clone();
                uploads.push(encoded);
            }
        }
        Ok((build, uploads))
    }

    fn run_tasks(&self, outputs: &MemoryFiles) -> Result<LocalBuild> {
        let base_segment = self.base_segment.as_deref();
        let request = PlanRequest {
            spec: &self.spec,
            schema: &self.schema,
            rows: &self.rows,
            shard_row_ranges: self.rows.as_single_shard(),
            base_segment,
            replaced_segment: None,
            query_sample: None,
            task_row_count: None,
            parallelism: self.thread_count,
            task_memory_bytes: TASK_MEMORY_BYTES,
            min_read_bytes: 1,
        };
        let files = LayeredFiles {
            memory: outputs,
            fallback: &ModelSource {
                cache: &self.models,
                model_file: base_segment.and_then(|segment| segment.files.first()),
                store: &self.stored_files,
            },
        };
        let fragment_files: &dyn FileSource = match &self.content {
            Some(content) => &**content,
            None => &self.stored_files,
        };
        let reader = RowReader::new(self.schema.clone(), fragment_files, self.footers.clone())
            .with_prefetch();
        build_segments_locally(
            get_index_type(&self.spec.kind),
            &request,
            &reader,
            &files,
            &self.path_prefix,
        )
    }
}
