//! The listing of a cleanup pass, without the objects that the pass keeps in any case.

use std::collections::BTreeSet;

use stagedex_core::Result;
use stagedex_storage::ObjectInfo;

use super::batch::Snapshot;
use super::references::ObjectHash;
use super::summaries::Summaries;
use crate::format::{MetadataStore, create_foreign_test};
use crate::{ObjectId, TableLayout, TableObject};

/// The files, and the metadata, are each listed in at most this many concurrent ranges.
const MAX_RANGE_COUNT: usize = 32;
const SPANS_PER_RANGE: usize = 2;

/// `snapshot` is the one with which `summaries` were loaded.
pub(super) async fn list_objects(
    metadata: &MetadataStore,
    snapshot: &Snapshot,
    summaries: &Summaries<'_>,
) -> Result<Vec<ObjectInfo>> {
    let (head, layout) = (&snapshot.stored.head, &metadata.layout);
    let is_foreign = create_foreign_test(head, &snapshot.archive);
    let archive_ids = BTreeSet::from_iter(snapshot.archive.list_chunks());
    // A false positive of the filter must hide no object from the planner or the check of the lineage.
    let is_selected = |path: &str| {
        layout.parse_path(path).is_some_and(|object| {
            !summaries.filter.may_contain(ObjectHash::new(path, object))
                || is_foreign(object)
                || match object {
                    TableObject::Metadata(id) => archive_ids.contains(&id),
                    _ => layout.has_age_limit(path),
                }
        })
    };
    let split_paths = choose_split_paths(layout, &summaries.filtered_manifests);
    let prefix = layout.get_prefix();
    metadata
        .store
        .list_selected(&prefix, &split_paths, &is_selected)
        .await
}

/// Returns paths that divide the files, and the metadata, into about equal ranges.
fn choose_split_paths(layout: &TableLayout, span_manifests: &[ObjectId]) -> Vec<String> {
    let range_count = MAX_RANGE_COUNT.min(span_manifests.len() / SPANS_PER_RANGE);
    let mut paths = BTreeSet::new();
    for index in 1..range_count {
        let directory = 256 * index / range_count;
        paths.insert(format!("{}/files/{directory:02x}", layout.get_prefix()));
        let manifest = span_manifests[span_manifests.len() * index / range_count];
        paths.insert(layout.get_metadata_path(manifest));
    }
    paths.into_iter().collect()
}
