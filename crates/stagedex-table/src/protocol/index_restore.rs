//! The restore of an old version's indexes over the current rows.
//!
//! A segment omits the rows that were deleted when it was built, and a restore of the whole table
//! can revive them. Such a segment is not restored:
//!
//! ```text
//! 2: row R | 3: delete R | 4: build, without R | 5: restore 2 | restore the indexes of 4: R unreachable
//! ```
//!
//! Neither is a text segment of a compacted fragment, whose rows are indexed again at their new addresses.
//! Nor is any segment of an index whose column a restore has removed, or returned to a narrower type.
//! Nor, after a purge, is a segment of a removed fragment, because it has the values of the purged rows.

use roaring::RoaringBitmap;
use stagedex_core::{Fragment, IndexKind, Result, Segment};

use super::rebase::Rebase;
use crate::{Index, IndexRestore, IndexUpdate, Manifest, TransactionId};

impl Manifest {
    /// Returns each fragment that may have a live row that was deleted in the earlier version
    /// `source`, with its state in `source` if it has one. Only the deletion files can tell.
    pub fn list_possibly_revived_fragments<'a>(
        &'a self,
        source: &'a Self,
    ) -> Vec<(&'a Fragment, Option<&'a Fragment>)> {
        if self.restore_version <= source.version.number {
            return Vec::new();
        }
        let fragments = self.fragments.iter().filter_map(|fragment| {
            let earlier = source.find_fragment(fragment.id).map(AsRef::as_ref);
            let is_unaffected = earlier.is_some_and(|earlier: &Fragment| {
                earlier.deletions.is_none() || earlier.deletions == fragment.deletions
            });
            (!is_unaffected).then_some((&**fragment, earlier))
        });
        fragments.collect()
    }

    /// Whether the segments of `index`, an index of `source`, fit the columns of this version.
    fn can_use_segments(&self, source: &Self, index: &Index) -> bool {
        let mut names = index.spec.kind.columns().iter().chain([&self.schema.key]);
        names.all(|name| {
            match [self, source].map(|manifest| manifest.schema.find_column(name).ok()) {
                [Some((_, column)), Some((_, earlier))] => column.can_use_index_of(earlier),
                [column, earlier] => column.is_none() && earlier.is_none(),
            }
        })
    }

    /// Returns the fragments of `source` whose rows may be in other fragments of this version. No text
    /// segment covers a compacted fragment, so an absent one that is still covered was deleted.
    ///
    /// A restore since `source` may have revived a fragment that `source` lacks, so those of
    /// `covered_ids` are then candidates too.
    fn collect_possibly_compacted_ids(
        &self,
        source: &Self,
        covered_ids: &RoaringBitmap,
    ) -> RoaringBitmap {
        let is_restored = self.restore_version > source.version.number;
        let revived_ids = covered_ids.iter().filter(|_| is_restored);
        let ids = source
            .fragments
            .iter()
            .map(|fragment| fragment.id)
            .chain(revived_ids);
        let mut ids: RoaringBitmap = ids.filter(|&id| self.find_fragment(id).is_none()).collect();
        for index in self.indexes.iter().filter(|index| is_text_index(index)) {
            ids -= index.compute_coverage();
        }
        ids
    }
}

fn is_text_index(index: &Index) -> bool {
    matches!(index.spec.kind, IndexKind::Text { .. })
}

impl IndexRestore {
    /// Returns a restore that adds no segment, and omits each that covers one of `revived_ids`, each of
    /// a changed column, and each text segment of a fragment that was compacted since `source`. If the
    /// table was purged since `source`, it omits each segment of a removed fragment.
    ///
    /// Narrowing such a segment would not do: its rows would count twice in the BM25 statistics.
    pub fn new(source: &Manifest, latest: &Manifest, revived_ids: &RoaringBitmap) -> Self {
        let is_purged = latest.erasure.purge_version > source.version.number;
        let is_omitted = |segment: &Segment| {
            let ids = &segment.fragment_ids;
            !ids.is_disjoint(revived_ids)
                || (is_purged && ids.iter().any(|id| latest.find_fragment(id).is_none()))
        };
        let create_update = |index: &Index| {
            let segments = index.segments.iter();
            let is_usable = latest.can_use_segments(source, index);
            let replaced = segments.filter(|entry| !is_usable || is_omitted(&entry.segment));
            IndexUpdate {
                name: index.spec.name.clone(),
                build_id: index.build_id,
                replaced_segments: replaced.map(|entry| entry.id).collect(),
                new_segments: Vec::new(),
                derived_files: Vec::new(),
            }
        };
        let mut restore = Self {
            version: source.version.number,
            evaluated_version: latest.version.number,
            updates: source.indexes.iter().map(create_update).collect(),
        };
        restore.rebase(source, source, latest);
        restore
    }

    /// Advances from `previous` to `latest`, and omits each text segment, restored or new, of a
    /// fragment that was compacted between them. A restore or a purge between them needs [`Self::new`].
    pub fn rebase(&mut self, source: &Manifest, previous: &Manifest, latest: &Manifest) {
        self.evaluated_version = latest.version.number;
        let mut covered_ids = RoaringBitmap::new();
        for (index, update) in source.indexes.iter().zip(&self.updates) {
            covered_ids |= index.compute_coverage();
            for segment in &update.new_segments {
                covered_ids |= &segment.fragment_ids;
            }
        }
        let compacted_ids = latest.collect_possibly_compacted_ids(previous, &covered_ids);
        let is_kept = |segment: &Segment| segment.fragment_ids.is_disjoint(&compacted_ids);
        let updates = source.indexes.iter().zip(&mut self.updates);
        for (index, update) in updates.filter(|(index, _)| is_text_index(index)) {
            update.new_segments.retain(is_kept);
            for entry in &index.segments {
                if !is_kept(&entry.segment) && !update.replaced_segments.contains(&entry.id) {
                    update.replaced_segments.push(entry.id);
                }
            }
        }
    }

    /// Returns the manifest that a commit on `latest` would give.
    pub fn preview_manifest(
        &self,
        transaction: TransactionId,
        source: &Manifest,
        latest: &Manifest,
    ) -> Result<Manifest> {
        Rebase::new_preview(transaction, latest).apply_index_restore(source, &self.updates)
    }
}
