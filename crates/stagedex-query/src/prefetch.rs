//! Loads and opens this node's share of the index files before queries need them.

use std::collections::BTreeSet;
use std::sync::Arc;

use stagedex_core::{FileRef, IndexKind, Result, Segment};

use crate::cache::Redundancy;
use crate::cluster::FileRole;
use crate::context::Context;
use crate::node::Node;
use crate::snapshot::{compute_segment_key, count_file_bytes};
use crate::{BuildAnnouncement, PrefetchRequest};

/// A node loads one file at once for every two cores, and at least this many.
pub(crate) const MIN_PREFETCH_THREAD_COUNT: usize = 4;
/// Nothing waits for a secondary replica, so it leaves the network to queries.
const SECONDARY_THREAD_COUNT: usize = 1;

/// Segments of one version, or of one build.
struct SegmentSet<'a> {
    segments: Vec<(&'a IndexKind, &'a Segment)>,
    /// The size of all indexes of the version that has, or will have, the segments.
    index_bytes: u64,
}

/// An index file that this node should hold.
struct AssignedFile<'a> {
    file: &'a FileRef,
    /// The index's kind if the file is a text part or a vector partition file, and `None` for a
    /// model or the like.
    searched_kind: Option<&'a IndexKind>,
    role: FileRole,
    /// The size of this file and of all that are loaded before it.
    total_bytes: u64,
}

impl Context<'_> {
    /// Loads the files of the version that queries depend on this node for.
    pub fn load_primary_replicas(&self) -> Result<()> {
        self.load_segments(&self.list_segments())
    }

    /// Loads the version's secondary replicas into the memory that is left, or onto the disk.
    pub fn load_secondary_replicas(&self) -> Result<()> {
        let (node, cache) = (self.node, &self.node.cache);
        let mut files = self.assign_files(&self.list_segments())?;
        files.retain(|assigned| assigned.role == FileRole::Secondary);
        let memory_bytes = cache.memory_capacity_bytes();
        (node.prefetch).for_each(&files, SECONDARY_THREAD_COUNT, |assigned| {
            self.cancellation.check()?;
            let is_spare = assigned.total_bytes > memory_bytes - node.get_working_memory_bytes();
            let redundancy = match is_spare {
                true => Redundancy::Spare,
                false => Redundancy::Secondary,
            };
            // The prefetched files of a running build are idle, and must stay.
            let now = node.environment().now();
            let may_evict = !(node.versions).is_build_running(&self.snapshot.version.table, now);
            if assigned.total_bytes <= memory_bytes
                && cache.prefetch_replica(assigned.file, redundancy, may_evict)?
            {
                self.open_assigned_file(assigned)?;
            } else {
                cache.prefetch_onto_disk(assigned.file)?;
            }
            cache.set_redundancy(assigned.file, redundancy);
            Ok(())
        })
    }

    fn list_segments(&self) -> SegmentSet<'_> {
        let segments = self.snapshot.indexes.iter().flat_map(|view| {
            let entries = view.index.segments.iter();
            entries.map(|entry| (&view.index.spec.kind, &*entry.segment))
        });
        SegmentSet {
            segments: segments.collect(),
            index_bytes: self.snapshot.index_bytes,
        }
    }

    /// Returns the segments of `request`, in the version that their commit makes of this one.
    fn list_build_segments<'r>(&self, request: &'r PrefetchRequest) -> SegmentSet<'r> {
        let segments = request.segments.iter();
        let new_files = segments.clone().flat_map(|(_, segment)| &segment.files);
        let kept_files = self.snapshot.indexes.iter().flat_map(|view| {
            let is_replaced = |old: &Segment| {
                segments.clone().any(|(spec, new)| {
                    spec.name == view.index.spec.name
                        && !new.fragment_ids.is_disjoint(&old.fragment_ids)
                })
            };
            let old_segments = view.index.segments.iter().map(|entry| &*entry.segment);
            let kept: Vec<_> = old_segments.filter(|old| !is_replaced(old)).collect();
            kept.into_iter().flat_map(|segment| &segment.files)
        });
        SegmentSet {
            index_bytes: count_file_bytes(kept_files.chain(new_files)),
            segments: (segments.map(|(spec, segment)| (&spec.kind, &**segment))).collect(),
        }
    }

    fn load_segments(&self, set: &SegmentSet<'_>) -> Result<()> {
        let mut files = self.assign_files(set)?;
        files.retain(|assigned| assigned.role == FileRole::Primary);
        (self.node.prefetch).for_each(&files, usize::MAX, |file| self.load_primary_file(file))?;
        let mut segments = set.segments.iter();
        segments.try_for_each(|(kind, segment)| match kind {
            IndexKind::Scalar { .. } => self.warm_up_ranks(segment),
            _ => Ok(()),
        })
    }

    /// Loads the files of unfinished segments that this node will probably own. Placement moves a
    /// few of them once it knows the whole segment, so the rest of a finished segment is left to it.
    fn load_announced_files(&self, files: &[FileRef]) -> Result<()> {
        let index_bytes = self.snapshot.index_bytes;
        let cluster = self.node.cluster.as_ref();
        let cluster = cluster.filter(|_| self.node.is_sharded(index_bytes, u64::MAX));
        let placement = cluster.map(|cluster| cluster.get_placement());
        let is_owned = |file: &&FileRef| {
            let owners = placement.as_ref().map(|it| it.find_owners(file));
            owners.is_none_or(|owners| owners.get_local_role() == Some(FileRole::Primary))
        };
        let files: Vec<_> = files.iter().filter(is_owned).collect();
        (self.node.prefetch).for_each(&files, usize::MAX, |file| {
            if (self.node.versions).is_placed(&self.snapshot.version.table, file) {
                return Ok(());
            }
            self.load_primary_file(&AssignedFile {
                file,
                searched_kind: None,
                role: FileRole::Primary,
                total_bytes: 0,
            })
        })
    }

    /// Loads a file into memory if it fits, and otherwise onto the disk.
    fn load_primary_file(&self, assigned: &AssignedFile<'_>) -> Result<()> {
        self.cancellation.check()?;
        let cache = &self.node.cache;
        cache.set_redundancy(assigned.file, Redundancy::None);
        if assigned.total_bytes <= cache.memory_capacity_bytes()
            && cache.prefetch_into_memory(assigned.file)?
        {
            return self.open_assigned_file(assigned);
        }
        cache.prefetch_onto_disk(assigned.file)
    }

    fn open_assigned_file(&self, assigned: &AssignedFile<'_>) -> Result<()> {
        match assigned.searched_kind {
            Some(IndexKind::Vector { .. }) => self.open_partition_file(assigned.file).map(drop),
            Some(IndexKind::Text { .. }) => self.open_text_part(assigned.file).map(drop),
            _ => Ok(()),
        }
    }

    /// Returns the files that this node should hold, primary replicas first, as far as they fit in
    /// its cache.
    fn assign_files<'s>(&self, set: &SegmentSet<'s>) -> Result<Vec<AssignedFile<'s>>> {
        let mut files = Vec::new();
        for &(kind, segment) in &set.segments {
            let opened = matches!(kind, IndexKind::Vector { .. })
                .then(|| self.open_vector_segment(compute_segment_key(segment), segment));
            let opened = opened.transpose()?;
            let partition_files = opened.iter().flat_map(|opened| opened.partition_files());
            let partition_files: BTreeSet<_> = partition_files.collect();
            let segment_bytes = count_file_bytes(&segment.files);
            let is_sharded = self.node.is_sharded(set.index_bytes, segment_bytes);
            let cluster = self.node.cluster.as_ref().filter(|_| is_sharded);
            let owners = cluster.map(|cluster| cluster.get_placement().place_files(&segment.files));
            for (index, file) in segment.files.iter().enumerate() {
                let is_searched =
                    matches!(kind, IndexKind::Text { .. }) || partition_files.contains(file);
                let role = match &owners {
                    Some(owners) if is_searched => owners[index].get_local_role(),
                    _ => Some(FileRole::Primary),
                };
                files.extend(role.map(|role| AssignedFile {
                    file,
                    searched_kind: is_searched.then_some(kind),
                    role,
                    total_bytes: 0,
                }));
            }
        }
        // A secondary replica of a vector file saves more requests for its size than one of text.
        files.sort_by_key(|assigned| {
            let is_text =
                (assigned.searched_kind).map(|kind| matches!(kind, IndexKind::Text { .. }));
            (assigned.role, is_text, &assigned.file.path)
        });
        files.dedup_by_key(|assigned| assigned.file);
        let mut total_bytes = 0;
        files.retain_mut(|assigned| {
            total_bytes += assigned.file.content_length;
            assigned.total_bytes = total_bytes;
            total_bytes <= self.node.options.cache_size_bytes / 16 * 15
        });
        Ok(files)
    }
}

impl Node {
    /// Loads this node's primary replicas of a build's segments.
    pub async fn prefetch_build(self: &Arc<Self>, request: PrefetchRequest) -> Result<()> {
        self.versions
            .record_build(&request, self.environment().now());
        let table = request.table.clone();
        let load = move |context: &Context<'_>| {
            context.load_segments(&context.list_build_segments(&request))
        };
        self.run_prefetch(&table, load).await
    }

    /// Starts loading this node's share of `announcement`, after the earlier ones.
    pub fn start_prefetch(self: &Arc<Self>, announcement: BuildAnnouncement) {
        self.versions
            .record_build(&announcement.finished, self.environment().now());
        let (node, table) = (self.clone(), announcement.finished.table.clone());
        let load = move |context: &Context<'_>| {
            // A first build has no size to predict its placement from.
            if context.snapshot.index_bytes == 0 {
                return Ok(());
            }
            context.load_announced_files(&announcement.files)?;
            context.load_segments(&context.list_build_segments(&announcement.finished))
        };
        self.environment().spawn(Box::pin(async move {
            let _turn = node.announcement_lock.lock().await;
            // The prefetch before the commit repeats the work, and reports its failure.
            if let Err(error) = node.run_prefetch(&table, load).await {
                tracing::debug!(table, %error, "cannot prefetch announced files");
            }
        }));
    }

    /// Runs `load` on the version that is served, if `table` is being queried.
    async fn run_prefetch(
        self: &Arc<Self>,
        table: &str,
        load: impl FnOnce(&Context<'_>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let Some(served) = self.versions.find_version(table) else {
            return Ok(());
        };
        let node = self.clone();
        let work = (self.background_lane)
            .run(move |cancellation| load(&Context::new(&node, &served, cancellation)?));
        work.await
    }
}
