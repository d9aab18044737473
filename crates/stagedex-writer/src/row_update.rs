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
//! A small update then starts over. A large one commits the discarded rows as deleted. An edit that would
//! change the schema starts over whenever one of its rows no longer applies, since that row may be the cause.

use std::sync::Arc;

use stagedex_core::{DeletionFile, FragmentId, Result, RowAddress};
use stagedex_rows::Input;
use stagedex_table::{
    Change, CommitRequest, CommitResponse, Fingerprint, Manifest, NewRows, Operation, Outcome,
    RowUpdate,
};

use crate::deletion_files::{
    DeletionFiles, MatchedRows, RowOffsets, collect_stored_rows, compute_checksum, insert_row,
};
use crate::excluded_rows::RequestKeys;
use crate::fragment_upload::UploadedRows;
use crate::row_merge::UpdateInput;
use crate::row_segments::{remove_segments, remove_text_segments};
use crate::transaction::WriteTransaction;
use crate::upsert_input::{ComparedRows, UpsertInput};

/// The merged rows of an update that may start over. Small writes could starve a larger one.
const MAX_RESTART_BYTES: u64 = 1 << 20;

enum Edit<'a> {
    Delete(&'a str),
    /// With the column of `if_greater`, like `Update`.
    Upsert(&'a Input, Option<&'a str>, Option<Arc<UpsertInput>>),
    Update(&'a Input, Option<&'a str>, Option<Box<UpdateInput>>),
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
    compared_rows: ComparedRows,
    /// The keys of the rows that the edit leaves out of its input.
    excluded_keys: Option<RequestKeys>,
    /// For an upsert with `if_greater`, the `discarded_rows` when it chose its schema.
    first_discarded_rows: Option<RowOffsets>,
    searches_keys: bool,
}

impl Effect {
    /// Whether a commit after `latest` would change the table's schema.
    fn widens_schema(&self, latest: &Manifest) -> bool {
        let Some(rows) = &self.new_rows else {
            return false;
        };
        !latest.schema.columns.is_empty()
            && (latest.schema.merge_types(&rows.schema)).is_ok_and(|it| it != *latest.schema)
    }

    /// Whether `if_greater` skips a row of an upsert that applied when it chose its schema.
    fn has_newly_skipped_rows(&self) -> bool {
        self.first_discarded_rows.as_ref().is_some_and(|first| {
            let mut discarded = self.discarded_rows.iter();
            discarded.any(|(position, offsets)| {
                (first.get(position)).is_none_or(|first| !offsets.is_subset(first))
            })
        })
    }
}

impl WriteTransaction<'_> {
    pub async fn commit_delete(&self, filter: &str, fingerprint: Fingerprint) -> Result<Outcome> {
        self.commit_edit(Edit::Delete(filter), fingerprint).await
    }

    pub async fn commit_update(
        &self,
        input: &Input,
        if_greater: Option<&str>,
        fingerprint: Fingerprint,
    ) -> Result<Outcome> {
        let edit = Edit::Update(input, if_greater, None);
        self.commit_edit(edit, fingerprint).await
    }

    pub async fn commit_upsert(
        &self,
        input: &Input,
        if_greater: Option<&str>,
        fingerprint: Fingerprint,
    ) -> Result<Outcome> {
        let edit = Edit::Upsert(input, if_greater, None);
        self.commit_edit(edit, fingerprint).await
    }

    async fn commit_edit(&self, mut edit: Edit<'_>, fingerprint: Fingerprint) -> Result<Outcome> {
        let mut effect = Effect::default();
        let mut manifest = self.load_base_manifest().await?;
        self.evaluate_edit(&mut edit, &mut effect, &manifest, 0)
            .await?;
        let mut derived_files = Vec::new();
        if effect.searches_keys {
            derived_files = self
                .merge_key_lookups(&manifest, effect.new_rows.as_mut())
                .await?;
        }
        let mut attempts = self.start_commit();
        loop {
            let update = RowUpdate {
                derived_files: derived_files.clone(),
                ..self.create_update(&edit, &mut effect, &manifest).await?
            };
            let mut request = CommitRequest {
                fingerprint: Some(fingerprint),
                ..CommitRequest::new(self.id(), Change::Update(update))
            };
            if let Edit::Delete(filter) = edit {
                request.details.delete_filters.push(filter.into());
            }
            let (latest, is_stale) = match attempts.send_commit(request, &manifest).await? {
                CommitResponse::Closed(outcome) => return Ok(outcome),
                CommitResponse::Stale { latest } => {
                    self.record_stale_commit();
                    (latest, true)
                }
                CommitResponse::StaleSegments { latest } => (latest, false),
            };
            attempts.check_deadline()?;
            let latest = self
                .writer
                .loader
                .load_manifest(self.table, &latest)
                .await?;
            if is_stale {
                self.regrouping.check_schema(&latest.schema)?;
            }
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
            if let Edit::Upsert(_, _, upsert) = &mut edit
                && effect.has_newly_skipped_rows()
                && effect.widens_schema(&manifest)
            {
                (*upsert, effect) = (None, Effect::default());
                self.evaluate_edit(&mut edit, &mut effect, &manifest, 0)
                    .await?;
            }
        }
    }

    /// Whether `effect` is that of a small or widening update with a merged row that `latest` makes
    /// obsolete. Starting over avoids storing that row.
    async fn should_restart_update(
        &self,
        effect: &mut Effect,
        latest: &Arc<Manifest>,
    ) -> Result<bool> {
        let fragments = effect.new_rows.iter().flat_map(|rows| &rows.fragments);
        let merged_bytes: u64 = fragments.flat_map(|fragment| &fragment.column_bytes).sum();
        let keeps_obsolete_rows = merged_bytes > MAX_RESTART_BYTES && !effect.widens_schema(latest);
        if effect.source_rows.is_empty() || keeps_obsolete_rows {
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
        mut first_id: FragmentId,
    ) -> Result<()> {
        if let Some(keys) = effect.excluded_keys.take() {
            let (keys, applied_rows) = self.search_applied_rows(keys, manifest, first_id).await?;
            if applied_rows.is_empty() {
                effect.excluded_keys = Some(keys);
            } else {
                first_id = 0;
                if let Edit::Upsert(_, _, upsert) = edit {
                    *upsert = None;
                }
            }
        }
        if first_id == 0 {
            effect.matches = MatchedRows::default();
        }
        let rows = match edit {
            Edit::Delete(text) => {
                let rows;
                (rows, effect.searches_keys) = self.search_filter(manifest, first_id, text).await?;
                rows
            }
            Edit::Upsert(input, if_greater, upsert) => {
                let upsert = match upsert {
                    Some(upsert) => upsert.clone(),
                    None => {
                        let (selected, excluded_keys) = self
                            .select_rows(Operation::Upsert, input, *if_greater, manifest)
                            .await?;
                        let (uploaded, rows) = self.upload_upsert(&selected, *if_greater).await?;
                        *effect = Effect {
                            new_rows: Some(rows),
                            discarded_rows: uploaded.repeated_rows.clone(),
                            excluded_keys,
                            searches_keys: true,
                            ..Effect::default()
                        };
                        upsert.insert(Arc::new(uploaded)).clone()
                    }
                };
                if upsert.order.is_some() {
                    self.compare_upsert(upsert, effect, manifest, first_id)
                        .await?
                } else {
                    self.search_rows(manifest, first_id, move |it| upsert.find_replaced_rows(it))
                        .await?
                }
            }
            Edit::Update(input, if_greater, update) => {
                let update = match update {
                    Some(update) if first_id > 0 => update,
                    _ => {
                        // The new keys may need the memory of the old ones.
                        *update = None;
                        *effect = Effect {
                            searches_keys: true,
                            ..Effect::default()
                        };
                        let selected;
                        (selected, effect.excluded_keys) = self
                            .select_rows(Operation::Update, input, *if_greater, manifest)
                            .await?;
                        let keys = self.read_keys(Operation::Update, &selected, *if_greater);
                        update.insert(keys.await?.into())
                    }
                };
                let (keys, order, schema) = (
                    update.keys.clone(),
                    update.order.clone(),
                    update.schema.clone(),
                );
                let key_budget = update.key_budget.clone();
                let (rows, matches) = self
                    .search_rows(manifest, first_id, move |search| {
                        let _key_budget = key_budget;
                        let mut matches = search.match_keys(&keys)?;
                        if let Some(order) = order {
                            search.extract_skipped_matches(&mut matches, &order, &schema)?;
                        }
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
        effect.matches.add_rows(rows);
        Ok(())
    }

    /// Clears the matches of `effect`, and returns all rows that `upsert` replaces in `manifest`. Under
    /// `if_greater`, a later commit can make it skip a row, or no longer skip one.
    async fn compare_upsert(
        &self,
        upsert: Arc<UpsertInput>,
        effect: &mut Effect,
        manifest: &Arc<Manifest>,
        first_id: FragmentId,
    ) -> Result<RowOffsets> {
        let mut compared = std::mem::take(&mut effect.compared_rows);
        if first_id == 0 {
            compared = ComparedRows::default();
        }
        let search = self.search_rows(manifest, first_id, move |search| {
            Ok((upsert.compare_rows(search, &mut compared)?, compared))
        });
        let ((replaced_rows, discarded_rows), compared) = search.await?;
        for (position, earlier) in std::mem::replace(&mut effect.discarded_rows, discarded_rows) {
            if effect
                .discarded_rows
                .get(&position)
                .is_none_or(|offsets| !earlier.is_subset(offsets))
                && effect.discarded_row_files.remove(&position).is_some()
                && let Some(rows) = &mut effect.new_rows
            {
                remove_segments(rows, position);
            }
        }
        (effect.first_discarded_rows).get_or_insert_with(|| effect.discarded_rows.clone());
        (effect.compared_rows, effect.matches) = (compared, MatchedRows::default());
        Ok(replaced_rows)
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
                Edit::Upsert(..) => {
                    let fragments = effect.new_rows.iter().flat_map(|rows| &rows.fragments);
                    let row_count: u64 = fragments.map(|it| u64::from(it.row_count)).sum();
                    row_count
                        - effect
                            .discarded_rows
                            .values()
                            .map(|it| it.len())
                            .sum::<u64>()
                }
                Edit::Delete(_) | Edit::Update(..) => effect.matches.count_rows(),
            },
        })
    }
}
