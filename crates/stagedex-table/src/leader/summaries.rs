//! Stored summaries of what old versions refer to, so that no leader reads those versions again.
//! See `journal/reference-summaries.md`.
//!
//! A **span** is the versions from one multiple of [`SPAN_LENGTH`] to the next, both included. Its
//! summary has each object that one of them refers to, unless all later ones of the span do too. So
//! the summaries and the versions after the last span together have every reference. A summary is
//! only a cache: one that is missing or damaged is computed again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stagedex_core::Result;
use stagedex_storage::{ObjectInfo, Payload};
use twox_hash::XxHash3_64;

use super::batch::Snapshot;
use super::hash_filter::HashFilter;
use super::references::{ObjectHash, scan_superseded_objects};
use crate::format::{MetadataStore, is_damage};
use crate::{Head, ObjectId, VersionRecord};

const SPAN_LENGTH: u64 = 1024;
/// A pass sweeps the objects of at most this many spans, because it holds their paths.
const MAX_SWEPT_SPAN_COUNT: usize = 64;
const MAX_CONCURRENT_READS: usize = 32;
/// A full store refuses every summary, and the pass that frees space waits this long for each.
const WRITE_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// The size of an entry in a stored summary is at least this, since hashes do not compress.
const MIN_ENTRY_BYTES: u64 = 8;
const TYPICAL_ENTRY_COUNT: u64 = 16 * SPAN_LENGTH;

/// Returns the serial at which the last complete span ends.
pub(super) fn get_summarized_serial(head: &Head) -> u64 {
    head.next_serial.saturating_sub(1) / SPAN_LENGTH * SPAN_LENGTH
}

/// Returns the serials that summaries cover, in ascending order. Each range ends at the last version of
/// a span, which is retained. After a repair, most versions are in [`Head::long_lease_serials`].
pub(super) fn list_summarized_ranges(head: &Head) -> Vec<Range<u64>> {
    let ranges = head.list_retained_ranges().into_iter();
    let ranges = ranges.map(|it| it.start..(it.end - 1) / SPAN_LENGTH * SPAN_LENGTH);
    ranges.filter(|range| !range.is_empty()).collect()
}

/// The name of a summary. It determines the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SummaryId {
    /// The span's earlier versions had expired.
    first_serial: u64,
    last_serial: u64,
    /// Identifies the span's last manifest, and so its predecessors, and the table's last repair.
    history_hash: u64,
}

impl SummaryId {
    fn parse(path: &str) -> Option<Self> {
        let mut parts = path.rsplit_once('/')?.1.splitn(3, '-');
        Some(Self {
            first_serial: parts.next()?.parse().ok()?,
            last_serial: parts.next()?.parse().ok()?,
            history_hash: u64::from_str_radix(parts.next()?, 16).ok()?,
        })
    }

    fn get_path(self, metadata: &MetadataStore) -> String {
        let (first, last, hash) = (self.first_serial, self.last_serial, self.history_hash);
        format!("{}/{first}-{last}-{hash:016x}", get_prefix(metadata))
    }
}

fn get_prefix(metadata: &MetadataStore) -> String {
    format!("{}/references", metadata.layout.get_prefix())
}

#[derive(Serialize, Deserialize)]
struct Summary {
    id: SummaryId,
    /// Each object, with the distance from the last version that refers to it to `id.last_serial`.
    entries: Vec<(ObjectHash, u16)>,
}

/// The part of a span that is in one of [`list_summarized_ranges`].
#[derive(Clone, Copy)]
struct Span {
    /// Of a summary that covers it.
    id: SummaryId,
    first_serial: u64,
    first_version: Option<VersionRecord>,
}

/// The summaries of one cleanup pass.
pub(super) struct Summaries<'a> {
    metadata: &'a MetadataStore,
    is_dry_run: bool,
    /// With the size of each.
    stored: BTreeMap<SummaryId, u64>,
    /// The summaries in `filter`, in ascending order.
    filtered_ids: Vec<SummaryId>,
    /// The first manifest of each span in `filter`, in ascending order.
    pub filtered_manifests: Vec<ObjectId>,
    /// The objects that this pass keeps, whatever expires in it.
    pub filter: HashFilter,
}

impl<'a> Summaries<'a> {
    /// Fills the filter with all spans of `snapshot`, except the first ones that have expired or whose
    /// first version `is_expirable`.
    pub async fn load(
        metadata: &'a MetadataStore,
        snapshot: &Snapshot,
        is_dry_run: bool,
        is_expirable: impl Fn(&VersionRecord) -> bool,
    ) -> Result<Self> {
        let mut objects = Vec::new();
        if get_summarized_serial(&snapshot.stored.head) > 0 {
            objects = metadata.store.list(&get_prefix(metadata)).await?;
        }
        let parse = |it: &ObjectInfo| Some((SummaryId::parse(&it.path)?, it.size_bytes));
        let mut summaries = Self {
            metadata,
            is_dry_run,
            stored: objects.iter().filter_map(parse).collect(),
            filtered_ids: Vec::new(),
            filtered_manifests: Vec::new(),
            filter: HashFilter::new(0, 0),
        };
        // The sweep reports a damaged chunk, after the expiry that can remove it.
        if snapshot.archive.check_version_chunks().is_err() {
            return Ok(summaries);
        }
        let spans = summaries.list_spans(snapshot);
        let has_span = |id: &SummaryId| {
            spans
                .binary_search_by_key(&id.last_serial, |span| span.id.last_serial)
                .is_ok()
        };
        let expired_ids =
            Vec::from_iter(summaries.stored.keys().copied().filter(|id| !has_span(id)));
        let swept_count = MAX_SWEPT_SPAN_COUNT.min(expired_ids.len());
        let first_spans = spans.iter().take(MAX_SWEPT_SPAN_COUNT - swept_count);
        let expirable_count = first_spans
            .take_while(|it| it.first_version.as_ref().is_none_or(&is_expirable))
            .count();
        let (expired_ids, spans) = (&expired_ids[swept_count..], &spans[expirable_count..]);
        match summaries.fill_filter(snapshot, expired_ids, spans).await {
            // A damaged manifest leaves the filter empty, and the sweep reports it in the same way.
            Err(error) if !is_damage(&error) => Err(error),
            _ => Ok(summaries),
        }
    }

    /// Returns the serial from which on the listing omits manifests.
    pub fn get_first_filtered_serial(&self) -> u64 {
        (self.filtered_ids.first()).map_or(u64::MAX, |id| id.first_serial)
    }

    /// Returns what the spans of `snapshot` refer to, apart from the
    /// filter's content and the references of their last version.
    pub async fn collect_live_hashes(&mut self, snapshot: &Snapshot) -> Result<Vec<ObjectHash>> {
        let mut hashes = Vec::new();
        for span @ Span { id, .. } in self.list_spans(snapshot) {
            if self.filtered_ids.binary_search(&id).is_err() {
                let summary = match self.read_summary(id).await? {
                    Some(summary) => summary,
                    None => self.create_summary(snapshot, span).await?,
                };
                let max_distance = id.last_serial - span.first_serial;
                let entries = summary.entries.into_iter();
                let entries = entries.filter(|&(_, distance)| u64::from(distance) <= max_distance);
                hashes.extend(entries.map(|(hash, _)| hash));
            }
        }
        Ok(hashes)
    }

    /// Returns the paths of the summaries that `snapshot` does not need, and whose objects this pass
    /// has listed.
    pub fn list_obsolete_paths(&self, snapshot: &Snapshot) -> Vec<String> {
        let needed_ids = Vec::from_iter(self.list_spans(snapshot).iter().map(|span| span.id));
        let lists = [&needed_ids, &self.filtered_ids];
        let ids = self.stored.keys();
        let obsolete = ids.filter(|id| lists.iter().all(|ids| ids.binary_search(id).is_err()));
        obsolete.map(|id| id.get_path(self.metadata)).collect()
    }

    /// Returns the spans in ascending order, each with the id of a stored summary if one covers it.
    fn list_spans(&self, snapshot: &Snapshot) -> Vec<Span> {
        let head = &*snapshot.stored.head;
        let get_version = |serial| {
            let mut versions = snapshot.archive.iterate_versions_from(head, serial);
            versions.next().copied()
        };
        let create_span = |(index, min_serial): (u64, u64)| {
            let (start_serial, last_serial) = (index * SPAN_LENGTH, (index + 1) * SPAN_LENGTH);
            let history = (
                get_version(last_serial).map(|it| it.manifest),
                head.repair_id,
            );
            let id = SummaryId {
                first_serial: start_serial.max(min_serial),
                last_serial,
                history_hash: XxHash3_64::oneshot(&stagedex_core::codec::encode_stored(&history)),
            };
            let first_id = SummaryId {
                first_serial: start_serial,
                ..id
            };
            let mut stored_ids = self.stored.range(first_id..=id).map(|(id, _)| *id);
            let stored_id = stored_ids
                .find(|it| (it.last_serial, it.history_hash) == (last_serial, id.history_hash));
            Span {
                id: stored_id.unwrap_or(id),
                first_serial: id.first_serial,
                first_version: get_version(id.first_serial),
            }
        };
        let ranges = list_summarized_ranges(head).into_iter();
        let indexes = ranges.flat_map(|range| {
            (range.start / SPAN_LENGTH..range.end / SPAN_LENGTH).map(move |it| (it, range.start))
        });
        indexes.map(create_span).collect()
    }

    async fn fill_filter(
        &mut self,
        snapshot: &Snapshot,
        expired_ids: &[SummaryId],
        spans: &[Span],
    ) -> Result<()> {
        let ids = Vec::from_iter(
            spans
                .iter()
                .map(|span| span.id)
                .chain(expired_ids.iter().copied()),
        );
        if ids.is_empty() {
            return Ok(());
        }
        let estimate_count = |id| {
            let size_bytes = self.stored.get(id);
            size_bytes.map_or(TYPICAL_ENTRY_COUNT, |bytes| bytes / MIN_ENTRY_BYTES)
        };
        let entry_count = ids.iter().map(estimate_count).sum();
        let seed = self.metadata.store.environment().generate_random();
        let (mut filter, mut missing_spans) = (HashFilter::new(entry_count, seed), Vec::new());
        let mut filtered_ids = Vec::new();
        let mut add_summary = |summary: Summary| {
            summary.entries.iter().for_each(|it| filter.insert(it.0));
            filtered_ids.push(summary.id);
        };
        let reads = Vec::from_iter(ids.iter().map(|&id| self.read_summary(id)));
        let mut summaries = stream::iter(reads).buffered(MAX_CONCURRENT_READS);
        for index in 0..ids.len() {
            match summaries.try_next().await?.flatten() {
                Some(summary) => add_summary(summary),
                None => missing_spans.extend(spans.get(index).copied()),
            }
        }
        drop(summaries);
        for span in missing_spans {
            add_summary(self.create_summary(snapshot, span).await?);
        }
        let versions = spans.iter().filter_map(|span| span.first_version);
        self.filtered_manifests = versions.map(|version| version.manifest).collect();
        (self.filter, self.filtered_ids) = (filter, filtered_ids);
        self.filtered_ids.sort_unstable();
        Ok(())
    }

    /// Returns `None` if it is missing or damaged.
    async fn read_summary(&self, id: SummaryId) -> Result<Option<Summary>> {
        if !self.stored.contains_key(&id) {
            return Ok(None);
        }
        let path = id.get_path(self.metadata);
        let record = match self.metadata.store.read_payload(&path).await {
            Err(error) if is_damage(&error) => None,
            result => result?,
        };
        let summary = record.and_then(|it| it.value.decode::<Summary>().ok());
        Ok(summary.filter(|summary| summary.id == id))
    }

    /// Also tries to store it, unless the pass is a dry run.
    async fn create_summary(&mut self, snapshot: &Snapshot, span: Span) -> Result<Summary> {
        let head = &*snapshot.stored.head;
        let (id, first_serial) = (span.id, span.first_serial);
        let versions = snapshot.archive.iterate_versions_from(head, first_serial);
        let versions = Vec::from_iter(versions.take_while(|it| it.id.serial() <= id.last_serial));
        let superseded = scan_superseded_objects(self.metadata, &versions, id.last_serial).await?;
        // A later entry of an object replaces an earlier one, whose serials are lower.
        let get_entry =
            |(hash, serials): (_, Range<u64>)| (hash, (id.last_serial + 1 - serials.end) as u16);
        let mut entries = BTreeMap::new();
        entries.extend(superseded.into_iter().map(get_entry));
        let summary = Summary {
            id: SummaryId { first_serial, ..id },
            entries: entries.into_iter().collect(),
        };
        if !self.is_dry_run
            && let Err(error) = self.store_summary(&summary, id).await
        {
            tracing::warn!(table = %self.metadata.table, %error, "cannot store a summary");
        }
        Ok(summary)
    }

    /// `replaced_id` is that of `summary`, or of a damaged one of the same span.
    async fn store_summary(&mut self, summary: &Summary, replaced_id: SummaryId) -> Result<()> {
        let store = self.metadata.store.with_retry_timeout(WRITE_RETRY_TIMEOUT);
        let (path, payload) = (summary.id.get_path(self.metadata), Payload::encode(summary));
        let size_bytes = payload.bytes.len() as u64;
        store.put_payload(&path, payload).await?;
        if summary.id != replaced_id {
            store.delete(&[replaced_id.get_path(self.metadata)]).await?;
            self.stored.remove(&replaced_id);
        }
        self.stored.insert(summary.id, size_bytes);
        Ok(())
    }
}
