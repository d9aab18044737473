//! The manifest that an announced change is expected to give.

use stagedex_core::{DeletionFile, FragmentId};

use super::rebase::Rebase;
use crate::{Change, IndexUpdate, Manifest, Resolution, RowUpdate, TransactionId};

impl Manifest {
    /// Returns what `change` would make of this manifest, without the checks for conflicts and for
    /// the ownership of files. It skips whatever does not apply, and all of a restore.
    ///
    /// The result is only a hint for loading: the commit may assign other ids, or be refused.
    #[must_use]
    pub fn preview_change(&self, transaction: TransactionId, change: &Change) -> Self {
        let start_rebase = |manifest| Rebase::new_preview(transaction, manifest);
        let preview = match change {
            Change::Append(rows) => start_rebase(self).apply_append(rows),
            Change::Replace(replacement) => {
                let (mut replacement, mut base) = (replacement.clone(), self.clone());
                if let Some(resolution) = &mut replacement.resolution
                    && !self.has_rows_of(resolution.evaluated_version)
                {
                    // The ids of the new fragments are wrong, and must follow all that it knows.
                    let last_id = change.collect_read_fragment_ids().max();
                    base.next_fragment_id =
                        base.next_fragment_id.max(last_id.map_or(0, |id| id + 1));
                    base.rebase_deletions(resolution);
                }
                Rebase::new_preview(transaction, &base).apply_replacement(&replacement)
            }
            Change::Update(update) => {
                let mut update = update.clone();
                if update.evaluated_version < self.row_version {
                    self.remove_stale_deletions(&mut update);
                }
                start_rebase(self).apply_update(&update).or_else(|_| {
                    update.deletions.clear();
                    start_rebase(self).apply_update(&update)
                })
            }
            Change::Build(indexes) => {
                // The build may cover fragments of versions after this one.
                let base = Self {
                    next_fragment_id: FragmentId::MAX,
                    ..self.clone()
                };
                let preview = Rebase::new_preview(transaction, &base).apply_build(indexes);
                preview.map(|preview| Self {
                    next_fragment_id: self.next_fragment_id,
                    ..preview
                })
            }
            Change::AutoIndex(updates) => {
                let apply = |updates: &[IndexUpdate]| start_rebase(self).apply_auto_index(updates);
                let mut updates = updates.clone();
                updates.retain(|update| apply(std::slice::from_ref(update)).is_ok());
                apply(&updates)
            }
            Change::AddColumn { name, column_type } => {
                start_rebase(self).apply_column_addition(name, column_type)
            }
            Change::Compact(compaction, index_change) => {
                // The new fragments' ids must follow all that the change knows from later versions.

                let ordinals = index_change
                    .list_new_segments()
                    .into_iter()
                    .map(|segment| segment.fragment_id_map.first_new_ordinal);
                let last_id = change.collect_read_fragment_ids().max();
                let base = Self {
                    next_fragment_id: ordinals
                        .chain(last_id.map(|id| id + 1))
                        .fold(self.next_fragment_id, u32::max),
                    ..self.clone()
                };
                Rebase::new_preview(transaction, &base).apply_compaction(compaction, index_change)
            }
            Change::DropIndex { name } | Change::DropDefaultIndex { name, .. } => {
                start_rebase(self).apply_index_drop(name, change.get_next_default())
            }
            _ => return self.clone(),
        };
        preview.unwrap_or_else(|_| self.clone())
    }

    /// Keeps the deletions of `update` that still apply after other changes of rows.
    fn remove_stale_deletions(&self, update: &mut RowUpdate) {
        // The ids of its own fragments are wrong now. They are consecutive, and above all others.
        let own_count = update.new_rows.as_ref().map_or(0, |it| it.fragments.len());
        let last_id = update.deletions.iter().map(|&(id, _)| id).max();
        update.deletions.retain(|(id, deletions)| {
            let may_be_own = ((last_id.unwrap_or(*id) - id) as usize) < own_count;
            !may_be_own && self.can_apply_deletions(*id, deletions)
        });
    }

    /// Moves the deletions of the new fragments to the next ids, and keeps the others that still apply.
    fn rebase_deletions(&self, resolution: &mut Resolution) {
        resolution.deletions.retain_mut(|(id, deletions)| {
            if resolution.kept_ids.binary_search(id).is_ok() {
                return self.can_apply_deletions(*id, deletions);
            }
            let ordinal = resolution.first_new_id.and_then(|it| id.checked_sub(it));
            ordinal
                .map(|it| *id = self.next_fragment_id.saturating_add(it))
                .is_some()
        });
    }

    fn can_apply_deletions(&self, id: FragmentId, deletions: &DeletionFile) -> bool {
        self.find_fragment(id).is_some_and(|fragment| {
            deletions.rows.row_count + fragment.count_live_rows() >= fragment.row_count.into()
        })
    }
}
