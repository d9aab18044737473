//! Keeps the cost of finding a key independent of the table's size, by writing key lookups.

use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{DerivedFile, Fragment, FragmentId, Result, Schema};
use stagedex_index::{KEY_LOOKUP_ENCODING, describe_key_lookup, encode_key_lookup};
use stagedex_rows::RowReader;
use stagedex_storage::EncodedFile;
use stagedex_table::{Manifest, NewRows};

use crate::Writer;
use crate::key_lookup_plan::{
    MIN_FRAGMENT_ROW_COUNT, compute_write_merge_limit, plan_write_lookup,
};
use crate::slots::run_in_pool;
use crate::transaction::WriteTransaction;

const THREAD_ROW_COUNT: u64 = 250_000;

/// A lookup that is not stored yet.
#[derive(Clone)]
pub(crate) struct KeyLookup {
    /// Those that get it. It may also cover others.
    pub fragments: Vec<Arc<Fragment>>,
    pub content: Bytes,
}

fn attach_lookups(rows: &mut NewRows, first_id: FragmentId, files: Vec<(FragmentId, DerivedFile)>) {
    for (id, file) in files {
        let derived_files = &mut rows.fragments[(id - first_id) as usize].derived_files;
        derived_files.retain(|other| other.encoding != KEY_LOOKUP_ENCODING);
        derived_files.push(file);
    }
}

impl WriteTransaction<'_> {
    /// Gives `rows` the lookups that a table of only these rows would need.
    pub async fn add_key_lookups(&self, rows: &mut NewRows) -> Result<()> {
        let schema = Arc::new(rows.schema.clone());
        loop {
            let files = self
                .write_key_lookup(&schema, &rows.create_fragments(&schema, 0)?, u64::MAX)
                .await?;
            if files.is_empty() {
                return Ok(());
            }
            attach_lookups(rows, 0, files);
        }
    }

    /// Writes a lookup if the table needs one after `rows` are added to `manifest`. Gives it to `rows`,
    /// and returns it for each committed fragment that it covers.
    pub async fn merge_key_lookups(
        &self,
        manifest: &Manifest,
        rows: Option<&mut NewRows>,
    ) -> Result<Vec<(FragmentId, DerivedFile)>> {
        let (schema, first_id) = (&manifest.schema, manifest.next_fragment_id);
        let Some(rows) = rows else {
            let (fragments, max_cost) =
                (manifest.fragments.to_vec(), compute_write_merge_limit(&[]));
            return self.write_key_lookup(schema, &fragments, max_cost).await;
        };
        let Ok(new_fragments) = rows.create_fragments(schema, first_id) else {
            // The table has no schema yet, or the commit will refuse the rows.
            return self.add_key_lookups(rows).await.map(|()| Vec::new());
        };
        let max_cost = compute_write_merge_limit(&new_fragments);
        let fragments = Vec::from_iter(manifest.fragments.iter().cloned().chain(new_fragments));
        let mut files = self.write_key_lookup(schema, &fragments, max_cost).await?;
        attach_lookups(
            rows,
            first_id,
            files.extract_if(.., |(id, _)| *id >= first_id).collect(),
        );
        Ok(files)
    }

    /// Writes a lookup if `fragments` need one, and returns it for each fragment that it covers.
    async fn write_key_lookup(
        &self,
        schema: &Arc<Schema>,
        fragments: &[Arc<Fragment>],
        max_cost: u64,
    ) -> Result<Vec<(FragmentId, DerivedFile)>> {
        let lookup = match self
            .writer
            .encode_key_lookup(schema, fragments, max_cost)
            .await
        {
            Ok(Some(lookup)) => lookup,
            Ok(None) => return Ok(Vec::new()),
            Err(error) if error.is_retryable() => return Err(error),
            // A damaged fragment must not fail the writes that do not need it.
            Err(error) => {
                tracing::warn!(table = self.table, %error, "cannot write a key lookup");
                return Ok(Vec::new());
            }
        };
        self.upload_key_lookup(schema, lookup).await
    }

    /// Returns `lookup` for each of its fragments.
    pub async fn upload_key_lookup(
        &self,
        schema: &Schema,
        lookup: KeyLookup,
    ) -> Result<Vec<(FragmentId, DerivedFile)>> {
        let (_, key_column) = schema.find_column(&schema.key)?;
        let encoded =
            EncodedFile::encode(&self.create_unique_path("keys"), vec![lookup.content], 0);
        self.writer.cache_file(&encoded);
        let file = self.writer.store.upload_verified_file(encoded).await?;
        Ok(describe_key_lookup(&file, key_column.id, &lookup.fragments))
    }
}

impl Writer {
    /// Returns a lookup of at most `max_cost`, if `fragments` need one.
    pub(crate) async fn encode_key_lookup(
        &self,
        schema: &Arc<Schema>,
        fragments: &[Arc<Fragment>],
        max_cost: u64,
    ) -> Result<Option<KeyLookup>> {
        let Ok((key_position, _)) = schema.find_column(&schema.key) else {
            return Ok(None);
        };
        let fragments = plan_write_lookup(fragments, key_position, max_cost);
        if fragments.is_empty() {
            return Ok(None);
        }
        let row_count: u64 = fragments
            .iter()
            .map(|f| u64::from(f.row_count).max(MIN_FRAGMENT_ROW_COUNT))
            .sum();
        let limits = self.choose_limits();
        let thread_count = row_count
            .div_ceil(THREAD_ROW_COUNT)
            .min(limits.options.parallelism as u64) as u32;
        let slot = (limits.segment_slots)
            .acquire_slot(row_count * size_of::<u64>() as u64, thread_count)
            .await;
        let (files, cache, schema) = (
            self.create_file_source(),
            self.cache.clone(),
            schema.clone(),
        );
        let lookup = slot.run_work(move || {
            let rows = RowReader::new(schema.clone(), &*files, cache).with_deleted_rows();
            let content = run_in_pool(thread_count, || {
                encode_key_lookup(&fragments, &schema.key, &rows, true)
            })?;
            Ok(Some(KeyLookup { fragments, content }))
        });
        limits.run_job_once(lookup).await
    }
}
