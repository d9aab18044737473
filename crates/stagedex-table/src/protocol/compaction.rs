//! The rules of a commit that compacts fragments, and the race that each prevents.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | The commit is stale if a source has lost further rows | A deleted row returns |
//! | The commit counts as a change of rows | An upsert or delete fails, because its fragment is gone |
//! | No remaining or later segment may cover a source | Its rows count twice in that index's statistics |
//! | `auto_index` cannot compact what an open build may read | The previous rule would refuse that build |

use roaring::RoaringBitmap;
use stagedex_core::{DeletionFile, Error, FragmentId, Result, RowAddress, RowChecksum, Segment};

use crate::{Change, Compaction, Head, Manifest, Operation, RowUpdate, Transaction};

impl Compaction {
    pub(super) fn collect_source_ids(&self) -> RoaringBitmap {
        self.sources.iter().map(|&(id, _)| id).collect()
    }

    pub(super) fn is_stale(&self, latest: &Manifest) -> bool {
        self.sources.iter().any(|&(id, row_count)| {
            latest.find_fragment(id).map_or(0, |f| f.count_live_rows()) != row_count
        })
    }

    /// Returns the addition of the new fragments, with ids from `first_id`.
    pub(super) fn create_update(&self, first_id: FragmentId) -> Result<RowUpdate> {
        let mut deletions = Vec::new();
        for carried in &self.deletions {
            let id = first_id.saturating_add(carried.fragment_index);
            let mut file = DeletionFile::new(carried.file.clone(), RowChecksum::default());
            let offsets = file.decode_offsets(&carried.content)?;
            file.rows = offsets
                .iter()
                .map(|offset| RowAddress::new(id, offset))
                .collect();
            deletions.push((id, file));
        }
        Ok(RowUpdate {
            evaluated_version: 0,
            new_rows: Some(self.rows.clone()),
            deletions,
            row_count: 0,
            derived_files: Vec::new(),
        })
    }

    /// Fails unless `next` has as many rows as `latest`, and no segment of a source.
    pub(super) fn check_result(&self, latest: &Manifest, next: &Manifest) -> Result<()> {
        let source_ids = self.collect_source_ids();
        for index in &next.indexes {
            if let Some(id) = (index.compute_coverage() & &source_ids).min() {
                return Err(Error::conflict(format!(
                    "index {:?} of build {} covers fragment {id}, which this commit compacts",
                    index.spec.name, index.build_id
                )));
            }
        }
        let (row_count, expected) = (next.count_live_rows(), latest.count_live_rows());
        if row_count != expected {
            return Err(Error::internal(format!(
                "the compaction leaves {row_count} rows, expected {expected}"
            )));
        }
        Ok(())
    }
}

impl Change {
    /// Returns the new segments of a build or of `auto_index`.
    fn list_segments_mut(&mut self) -> Vec<&mut Segment> {
        match self {
            Self::Build(indexes) => indexes
                .iter_mut()
                .flat_map(|index| &mut index.segments)
                .collect(),
            Self::AutoIndex(updates) => updates
                .iter_mut()
                .flat_map(|update| &mut update.new_segments)
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Returns the committed fragments that a build, a replacement or `auto_index` covers or compacts.
    pub(super) fn collect_read_fragment_ids(&self) -> RoaringBitmap {
        if let Self::Compact(compaction, change) = self {
            return compaction.collect_source_ids() | change.collect_read_fragment_ids();
        }
        if let Self::Replace(replacement) = self {
            let segments = replacement.iterate_kept_segments();
            return segments.flat_map(|it| &it.fragment_ids).collect();
        }
        let list_ids = |segment: &'_ Segment| {
            let first_new_ordinal = segment.fragment_id_map.first_new_ordinal;
            let mut ids = segment.fragment_ids.clone();
            if first_new_ordinal > 0 {
                ids.remove_range(first_new_ordinal..);
            }
            ids
        };
        self.list_new_segments()
            .into_iter()
            .flat_map(list_ids)
            .collect()
    }

    /// Maps the ordinals of a compaction's new fragments to the ids from `first_id`.
    pub(super) fn assign_compacted_ids(&self, first_id: FragmentId) -> Result<Self> {
        let mut change = self.clone();
        for Segment {
            fragment_ids,
            fragment_id_map: map,
            ..
        } in change.list_segments_mut()
        {
            if map.first_new_ordinal > 0 {
                map.shift = first_id.checked_sub(map.first_new_ordinal).ok_or_else(|| {
                    Error::invalid_input(format!(
                        "first_new_ordinal is {}, but the next fragment id is {first_id}",
                        map.first_new_ordinal
                    ))
                })?;
                *fragment_ids = fragment_ids
                    .iter()
                    .map(|ordinal| map.get_fragment_id(ordinal))
                    .collect();
            }
        }
        Ok(change)
    }
}

impl Head {
    /// Fails if `change` was built from a fragment that another compaction has since replaced, or if
    /// it would do that to a build on behalf of `auto_index`.
    pub(super) fn check_compaction_conflict(
        &self,
        transaction: &Transaction,
        change: &Change,
    ) -> Result<()> {
        if let (Operation::AutoIndex, Change::Compact(compaction, _)) =
            (transaction.operation, change)
            && self
                .find_first_compactable_id()
                .is_none_or(|first_id| compaction.sources.iter().any(|&(id, _)| id < first_id))
        {
            return Err(Error::conflict(
                "auto_index cannot compact while a build is open",
            ));
        }
        let base = transaction.base.map(|base| base.id);
        for (version, source_ids) in &self.compacted_fragments {
            if Some(*version) <= base {
                continue;
            }
            let read_ids = change.collect_read_fragment_ids();
            if let Some(id) = source_ids.iter().find(|&&id| read_ids.contains(id)) {
                return Err(Error::conflict(format!(
                    "fragment {id} was compacted in version {}",
                    version.number
                )));
            }
        }
        Ok(())
    }
}
