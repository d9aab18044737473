//! Builds in-memory segments before queries need them.

use std::sync::Arc;

use stagedex_core::{Error, FileSource, Fragment, IndexKind, Result};
use stagedex_table::NewRows;

use crate::cache::Admission;
use crate::compute::Cancellation;
use crate::context::Context;
use crate::local_segment::LocalSegment;
use crate::node::Node;
use crate::snapshot::count_file_bytes;
use crate::uncovered::{FragmentGroup, UncoveredFragments};

/// A flat scan of fewer bytes of vectors is about as fast as routing through the model.
const MIN_VECTOR_SEGMENT_BYTES: u64 = 256 << 10;

impl Context<'_> {
    /// Does the work that the first queries of the version would otherwise wait for.
    pub fn warm_up_version(&self) -> Result<()> {
        // All indexes start at once, so that a query finds its groups in progress and waits.
        (self.node.bulk).for_each(&self.snapshot.indexes, usize::MAX, |view| {
            let groups = self.find_cover(&view.uncovered).missing;
            self.build_groups(&view.uncovered, groups, self.node.options.thread_count)
        })?;
        self.load_primary_replicas()
    }

    /// Replaces several small in-memory segments with one for their parent group. No query waits for
    /// this, so it takes one core.
    pub fn merge_local_segments(&self) -> Result<()> {
        let mut views = self.snapshot.indexes.iter();
        views.try_for_each(|view| {
            self.build_groups(&view.uncovered, view.uncovered.roots.iter().collect(), 1)
        })
    }

    fn index_new_fragments(&self, fragments: &[Arc<Fragment>]) -> Result<()> {
        let files = fragments
            .iter()
            .map(|f| (&f.file, 0..f.file.content_length));
        (self.get_files(Admission::IfIdleSpace)).read_ranges(&Vec::from_iter(files))?;
        (self.node.bulk).for_each(&self.snapshot.indexes, usize::MAX, |view| {
            let groups = (view.uncovered).group_new_fragments(&self.snapshot.version, fragments);
            self.build_groups(
                &groups,
                groups.roots.iter().collect(),
                self.node.options.thread_count,
            )
        })
    }

    fn build_groups(
        &self,
        uncovered: &UncoveredFragments,
        mut groups: Vec<&FragmentGroup>,
        thread_count: usize,
    ) -> Result<()> {
        // Segments beyond the budget would only evict each other.
        let mut total_bytes = 0;
        let roots = uncovered.roots.iter().take_while(|root| {
            total_bytes += root.column_bytes;
            total_bytes <= self.node.get_working_memory_bytes()
        });
        let last_root = roots
            .last()
            .and_then(|root| uncovered.get_fragments(root).last());
        let is_vector = matches!(uncovered.spec.kind, IndexKind::Vector { .. });
        groups.retain(|group| {
            last_root.is_some_and(|last| uncovered.get_fragments(group)[0].id <= last.id)
                && (!is_vector || group.column_bytes >= MIN_VECTOR_SEGMENT_BYTES)
                && self
                    .node
                    .cache
                    .find_object::<LocalSegment>(group.key)
                    .is_none()
        });
        (self.node.bulk).for_each(&groups, thread_count, |group| {
            self.get_local_segment_with(uncovered, group, thread_count)
                .map(drop)
        })
    }
}

impl Node {
    /// Indexes `rows` before their commit, if `table` has an index and is being queried. After the
    /// commit, the node has under a second before queries need them, and the store may be busy.
    pub async fn prefetch_fragments(self: &Arc<Self>, table: &str, rows: NewRows) -> Result<()> {
        let Some(served) = self.versions.find_version(table) else {
            return Ok(());
        };
        let fragments = rows.create_fragments(&served.manifest.schema, 0)?;
        if served.manifest.indexes.is_empty()
            || count_file_bytes(fragments.iter().map(|f| &f.file)) > self.get_working_memory_bytes()
        {
            return Ok(());
        }
        let node = self.clone();
        let index = move |cancellation: &Cancellation| {
            Context::new(&node, &served, cancellation)?.index_new_fragments(&fragments)
        };
        // The commit goes ahead if the writer stops waiting, so the work continues.
        let lane = self.background_lane.clone();
        let task = self.runtime.spawn(async move { lane.run(index).await });
        task.await.map_err(Error::internal)?
    }
}
