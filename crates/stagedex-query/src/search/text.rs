//! BM25 search in two steps: the statistics of the whole version, then the best rows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, Result};
use stagedex_index::Hit;
use stagedex_text::{ScoreThreshold, TextPart, TextQuery, TextSearch, TextStatistics};

use super::filter::SelectedRows;
use super::ranking::{Order, keep_best_hits};
use crate::cluster::{FilePosition, ShardItem, ShardOperation, ShardResult};
use crate::context::{Context, split_by_bytes};
use crate::local_segment::LocalSegment;
use crate::mask::RowMask;
use crate::plan::TextPlan;
use crate::uncovered::{FragmentGroup, UncoveredFragments};

/// Indexing more text than this, about 0.2 s of work, runs in parallel and at low priority.
const MAX_INLINE_BUILD_BYTES: u64 = 8 << 20;

/// One step of a text search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TextOperation {
    query: TextQuery,
    pub limit: usize,
    /// `None` in the step that collects them.
    statistics: Option<TextStatistics>,
}

impl TextOperation {
    /// Applies the step to `parts`, and adds the outcome to `result`.
    fn apply<'p>(
        &self,
        parts: impl IntoIterator<Item = &'p TextPart>,
        (mask, threshold): (&RowMask, &ScoreThreshold),
        result: &mut ShardResult,
    ) -> Result<()> {
        let Some(statistics) = &self.statistics else {
            result.statistics += &TextStatistics::collect(&self.query, parts)?;
            return Ok(());
        };
        let search = TextSearch {
            query: &self.query,
            statistics,
            limit: self.limit,
            filter: mask,
            threshold,
        };
        result.hits.extend(search.search_parts(parts)?);
        keep_best_hits(&mut result.hits, Order::DescendingValue, self.limit);
        Ok(())
    }
}

/// The sources of the text of a version.
#[derive(Default)]
struct TextSources<'a> {
    sharded_files: Vec<ShardItem>,
    local_files: Vec<&'a FileRef>,
    local_segments: Vec<Arc<LocalSegment>>,
    /// Too many to keep in memory together, so each step may build them again.
    transient_groups: Vec<&'a FragmentGroup>,
}

impl Context<'_> {
    pub(super) fn search_text(
        &self,
        plan: &TextPlan,
        limit: usize,
        rows: &SelectedRows<'_>,
    ) -> Result<Vec<Hit>> {
        let sources = self.find_text_sources(plan)?;
        let mut operation = TextOperation {
            query: plan.query.clone(),
            limit,
            statistics: None,
        };
        operation.statistics = Some(
            self.run_text_step(plan, &sources, &operation, rows)?
                .statistics,
        );
        Ok(self.run_text_step(plan, &sources, &operation, rows)?.hits)
    }

    /// Applies `operation` to committed `files` on this node.
    pub fn read_text_files(
        &self,
        files: &[&FileRef],
        operation: &TextOperation,
        bounds: (&RowMask, &ScoreThreshold),
    ) -> Result<ShardResult> {
        let mut result = ShardResult::default();
        for files in split_by_bytes(files, self.node.get_working_memory_bytes(), |f| {
            f.content_length
        }) {
            let _permit = self.fetch_unopened_files(files.iter().copied())?;
            let parts = files.iter().map(|file| self.open_text_part(file));
            let parts = parts.collect::<Result<Vec<_>>>()?;
            let parts = parts
                .iter()
                .take_while(|_| self.cancellation.check().is_ok());
            operation.apply(parts.map(|part| &**part), bounds, &mut result)?;
            // This discards the partial result of a cancelled step.
            self.cancellation.check()?;
        }
        Ok(result)
    }

    fn find_text_sources<'p>(&'p self, plan: &'p TextPlan) -> Result<TextSources<'p>> {
        let mut sources = TextSources::default();
        if let Some(position) = plan.coverage.index_position {
            let view = &self.snapshot.indexes[position];
            for segment in &view.segments {
                let files = &view.index.segments[segment.position].segment.files;
                if self
                    .node
                    .is_sharded(self.snapshot.index_bytes, segment.size_bytes)
                {
                    sources
                        .sharded_files
                        .extend((0..files.len() as u32).map(|file| ShardItem::IndexFile {
                            position: FilePosition {
                                index: position as u32,
                                segment: segment.position as u32,
                                file,
                            },
                            probes: None,
                        }));
                } else {
                    sources.local_files.extend(files);
                }
            }
        }
        let uncovered: &UncoveredFragments = &plan.coverage.uncovered;
        let cover = self.find_cover(uncovered);
        sources
            .local_segments
            .extend(cover.built.into_iter().map(|(_, segment)| segment));
        let build = |group: &&FragmentGroup| self.get_local_segment(uncovered, group);
        let missing_bytes: u64 = cover.missing.iter().map(|group| group.column_bytes).sum();
        if missing_bytes <= MAX_INLINE_BUILD_BYTES {
            for group in &cover.missing {
                sources.local_segments.push(build(group)?);
            }
        } else if missing_bytes <= self.node.get_working_memory_bytes() {
            sources
                .local_segments
                .extend(self.node.bulk.map(&cover.missing, build)?);
        } else {
            sources.transient_groups = cover.missing;
        }
        Ok(sources)
    }

    fn run_text_step(
        &self,
        plan: &TextPlan,
        sources: &TextSources<'_>,
        operation: &TextOperation,
        rows: &SelectedRows<'_>,
    ) -> Result<ShardResult> {
        let bounds = (&*rows.mask, &ScoreThreshold::default());
        let mut result = self.read_text_files(&sources.local_files, operation, bounds)?;
        if !sources.local_segments.is_empty() {
            let parts = sources
                .local_segments
                .iter()
                .flat_map(|segment| &segment.text_parts);
            operation.apply(parts, bounds, &mut result)?;
        }
        let max_bytes = self.node.get_working_memory_bytes();
        for groups in split_by_bytes(&sources.transient_groups, max_bytes, |group| {
            group.column_bytes
        }) {
            let build =
                |group: &&FragmentGroup| self.get_local_segment(&plan.coverage.uncovered, group);
            self.node.bulk.run(|| {
                let segments = self.node.bulk.map(groups, build)?;
                operation.apply(
                    segments.iter().flat_map(|s| &s.text_parts),
                    bounds,
                    &mut result,
                )
            })?;
        }
        if !sources.sharded_files.is_empty() {
            let rows = SelectedRows {
                mask: rows.mask.clone(),
                filter: rows.filter.filter(|_| operation.statistics.is_some()),
            };
            let (step, items) = (
                ShardOperation::Text(operation.clone()),
                sources.sharded_files.clone(),
            );
            for shard in self.fan_out(&rows, step, items)? {
                result.statistics += &shard.statistics;
                result.hits.extend(shard.hits);
            }
            keep_best_hits(&mut result.hits, Order::DescendingValue, operation.limit);
        }
        Ok(result)
    }
}
