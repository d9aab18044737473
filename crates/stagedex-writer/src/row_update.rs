//! Commits an upsert, an update or a delete, and rebases it until no other row change comes first.
//!
//! Whether a row matches never changes, so each fragment is evaluated once. After a concurrent
//! commit, only its new fragments are evaluated, and the matches are united with its deletions.
//! A restore can revive rows that the evaluation skipped, and a new schema can have values that the
//! new rows lack, so after either everything is evaluated again.
//!
//! An update discards each merged row whose stored row is no longer live:
//!
//! ```text
//! update reads a row | a delete of it commits        | the merged row would bring it back
//! update reads a row | another update of it commits  | the merged row would undo that one
//! ```
//!
//! A small update then starts over. A large one commits the discarded rows as deleted.

use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{DeletionFile, Error, FragmentId, Result, RowAddress, Schema};
use stagedex_rows::Input;
use stagedex_table::{
    Change, CommitRequest, CommitResponse, Fingerprint, Manifest, NewRows, Outcome, RowUpdate,
};

use crate::deletion_files::{
    DeletionFiles, MatchedRows, RowOffsets, collect_stored_rows, compute_checksum, insert_row,
};
use crate::fragment_upload::UploadedRows;
use crate::key_budget::KeyBudget;
use crate::key_set::KeySet;
use crate::omitted_values::{OmittedValues, check_omitted_values};
use crate::row_merge::UpdateInput;
use crate::row_segments::remove_text_segments;
use crate::run_blocking;
use crate::transaction::WriteTransaction;

const REBASE_TIMEOUT: Duration = Duration::from_secs(300);
/// The merged rows of an update that may start over. Small writes could starve a larger one.
const MAX_RESTART_BYTES: u64 = 1 << 20;

enum Edit<'a> {
    Delete(&'a str),
    Upsert(Arc<UpsertInput>),
    Update(&'a Input, Option<UpdateInput>),
}

struct UpsertInput {
    keys: KeySet,
    schema: Arc<Schema>,
    omitted_values: Vec<OmittedValues>,
    _key_budget: KeyBudget,
}

/// The effect of an edit on the versions that it has evaluated.
#[derive(Default)]
struct Effect {
    matches: MatchedRows,
    new_rows: Option<NewRows>,
    /// Those of `new_rows` that are committed as deleted, by the position of their fragment.
    discarded_rows: RowOffsets,
    /// The `discarded_rows` of the last commit attempt, which the text segments of `new_rows` omit.
    discarded_row_files: DeletionFiles,
    /// For an update, the stored row that each of `new_rows` was merged from.
    source_rows: Vec<RowAddress>,
    searches_keys: bool,
}

impl WriteTransaction<'_> {
    pub async fn commit_delete(&self, filter: &str, fingerprint: Fingerprint) -> Result<Outcome> {
        self.commit_edit(Edit::Delete(filter), Effect::default(), fingerprint)
            .await
    }

    pub async fn commit_update(&self, input: &Input, fingerprint: Fingerprint) -> Result<Outcome> {
        self.commit_edit(Edit::Update(input, None), Effect::default(), fingerprint)
            .await
    }

    pub async fn commit_upsert(&self, input: &Input, fingerprint: Fingerprint) -> Result<Outcome> {
        let schema = self.choose_schema(input).await?;
        let upload = |budget| self.upload_input(input, 0, &schema, Some(budget));
        let (uploaded, key_budget) = self.limits.key_memory.collect_keys(upload).await?;
        let UploadedRows {
            rows,
            keys,
            omitted_values,
        } = uploaded;
        let (keys, discarded_rows) = run_blocking(|| {
            let mut replaced_rows = RowOffsets::new();
            let keys = KeySet::new(keys, |_, earlier, _| {
                insert_row(&mut replaced_rows, earlier)
            });
            Ok((keys, replaced_rows))
        })
        .await?;
        let effect = Effect {
            new_rows: Some(rows),
            discarded_rows,
            ..Effect::default()
        };
        self.commit_edit(
            Edit::Upsert(Arc::new(UpsertInput {
                keys,
                schema,
                omitted_values,
                _key_budget: key_budget,
            })),
            effect,
            fingerprint,
        )
        .await
    }

    async fn commit_edit(
        &self,
        mut edit: Edit<'_>,
        mut effect: Effect,
        fingerprint: Fingerprint,
    ) -> Result<Outcome> {
        let environment = self.writer.store.environment();
        let mut manifest = self.load_base_manifest().await?;
        self.evaluate_edit(&mut edit, &mut effect, &manifest, 0)
            .await?;
        let mut derived_files = Vec::new();
        if effect.searches_keys {
            derived_files = self
                .merge_key_lookups(&manifest, effect.new_rows.as_mut())
                .await?;
        }
        let _permit = match edit {
            Edit::Delete(_) => None,
            _ => Some(self.writer.commit_queues.acquire_permit(self.table).await?),
        };
        let (mut attempts, mut deadline) = (self.start_commit(), None);
        loop {
            let update = RowUpdate {
                derived_files: derived_files.clone(),
                ..self.create_update(&edit, &mut effect, &manifest).await?
            };
            let request = CommitRequest {
                fingerprint: Some(fingerprint),
                ..CommitRequest::new(self.id(), Change::Update(update))
            };
            let latest = match attempts.send_commit(request, &manifest).await? {
                CommitResponse::Closed(outcome) => return Ok(outcome),
                CommitResponse::Stale { latest } => {
                    self.record_stale_commit();
                    latest
                }
                CommitResponse::StaleSegments { latest } => latest,
            };
            if environment.now() > *deadline.get_or_insert(environment.now() + REBASE_TIMEOUT) {
                return Err(Error::unavailable(format!(
                    "other writers of table {:?} kept committing first for {REBASE_TIMEOUT:?}",
                    self.table
                )));
            }
            let latest = self
                .writer
                .loader
                .load_manifest(self.table, &latest)
                .await?;
            let is_incremental = latest.restore_version <= manifest.version.number
                && latest.schema == manifest.schema
                && !self.should_restart_update(&mut effect, &latest).await?;
            let first_id = if is_incremental {
                manifest.next_fragment_id
            } else {
                0
            };
            manifest = latest;
            self.evaluate_edit(&mut edit, &mut effect, &manifest, first_id)
                .await?;
        }
    }

    /// Whether `effect` is that of a small update with a merged row that `latest` makes obsolete.
    /// Starting over avoids storing that row.
    async fn should_restart_update(
        &self,
        effect: &mut Effect,
        latest: &Arc<Manifest>,
    ) -> Result<bool> {
        let fragments = effect.new_rows.iter().flat_map(|rows| &rows.fragments);
        let merged_bytes: u64 = fragments.flat_map(|fragment| &fragment.column_bytes).sum();
        if effect.source_rows.is_empty() || merged_bytes > MAX_RESTART_BYTES {
            return Ok(false);
        }
        self.retain_live_rows(latest, &mut effect.matches).await?;
        Ok(effect.matches.count_rows() < effect.source_rows.len() as u64)
    }

    /// Adds the effect on the fragments from `first_id` on. If that is 0, it starts over.
    async fn evaluate_edit(
        &self,
        edit: &mut Edit<'_>,
        effect: &mut Effect,
        manifest: &Arc<Manifest>,
        first_id: FragmentId,
    ) -> Result<()> {
        if first_id == 0 {
            effect.matches = MatchedRows::default();
        }
        let rows = match edit {
            Edit::Delete(text) => {
                let rows;
                (rows, effect.searches_keys) = self.search_filter(manifest, first_id, text).await?;
                rows
            }
            Edit::Upsert(upsert) => {
                let upsert = upsert.clone();
                effect.searches_keys = true;
                self.search_rows(manifest, first_id, move |search| {
                    let matches = search.match_keys(&upsert.keys)?;
                    check_omitted_values(
                        &upsert.schema,
                        &upsert.omitted_values,
                        &matches,
                        search.manifest,
                        &search.rows,
                    )?;
                    Ok(collect_stored_rows(&matches))
                })
                .await?
            }
            Edit::Update(input, update) => {
                let update = match update {
                    Some(update) if first_id > 0 => update,
                    _ => {
                        // The new keys may need the memory of the old ones.
                        *update = None;
                        *effect = Effect {
                            searches_keys: true,
                            ..Effect::default()
                        };
                        update.insert(self.read_update_keys(input, &manifest.schema).await?)
                    }
                };
                let keys = update.keys.clone();
                let (rows, matches) = self
                    .search_rows(manifest, first_id, move |search| {
                        let matches = search.match_keys(&keys)?;
                        Ok((collect_stored_rows(&matches), matches))
                    })
                    .await?;
                if !matches.is_empty() {
                    let new_rows = effect
                        .new_rows
                        .get_or_insert_with(|| UploadedRows::new(&update.schema).rows);
                    effect
                        .source_rows
                        .extend(self.merge_rows(update, manifest, matches, new_rows).await?);
                }
                rows
            }
        };
        effect.matches.add_rows(rows, manifest);
        Ok(())
    }

    /// Writes the files that a commit of `effect` after `manifest` still lacks.
    async fn create_update(
        &self,
        edit: &Edit<'_>,
        effect: &mut Effect,
        manifest: &Arc<Manifest>,
    ) -> Result<RowUpdate> {
        let mut deletions = self.unite_deletions(manifest, &mut effect.matches).await?;
        if let Some(rows) = &mut effect.new_rows {
            let mut source_rows = effect.source_rows.iter();
            for (position, fragment) in (0..).zip(&rows.fragments) {
                for (offset, &source) in (0..fragment.row_count).zip(&mut source_rows) {
                    if !effect.matches.contains(source) {
                        insert_row(
                            &mut effect.discarded_rows,
                            RowAddress::new(position, offset),
                        );
                    }
                }
            }
            let files = &mut effect.discarded_row_files;
            for (&position, offsets) in &effect.discarded_rows {
                if files
                    .get(&position)
                    .is_none_or(|file| file.rows.row_count < offsets.len())
                {
                    files.insert(position, self.write_deletions(position, offsets).await?);
                    remove_text_segments(rows, manifest, position);
                }
                let id = manifest.next_fragment_id + position;
                let rows = compute_checksum(id, offsets);
                deletions.push((
                    id,
                    DeletionFile {
                        rows,
                        ..files[&position].clone()
                    },
                ));
            }
            self.complete_segments(rows, files, manifest).await?;
        }
        Ok(RowUpdate {
            evaluated_version: manifest.version.number,
            new_rows: effect.new_rows.clone(),
            deletions,
            derived_files: Vec::new(),
            row_count: match edit {
                Edit::Upsert(upsert) => upsert.keys.keys.len() as u64,
                Edit::Delete(_) | Edit::Update(..) => effect.matches.count_rows(),
            },
        })
    }
}
