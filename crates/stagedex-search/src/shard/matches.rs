//! The sources of all matches of a query, which pass them to its collectors.

use stagedex_core::{Result, RowAddress};
use stagedex_index::SearchContext;

use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use super::text;
use crate::collector::{Collected, RowCollector};
use crate::plan::Plan;

/// `nearest_rows` are the ascending matches of the plan's vector search, in all shards.
pub(super) fn collect_matches<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    plan: &Plan,
    nearest_rows: &[RowAddress],
) -> Result<Collected> {
    let (step, mut results, mut row_count) = (context.start_step(), Collected::default(), 0);
    if plan.source.vector.is_none() && plan.collectors.needs_only_count() {
        results.match_count = match &plan.source.text {
            Some(text) => text::count_matches(context, shards, text)?,
            None => shards
                .iter()
                .map(ShardSelection::count_rows)
                .sum::<Result<_>>()?,
        };
        row_count = results.match_count as usize;
    } else {
        for shard in shards {
            let rows = context.get_shard_rows(shard.view);
            let collectors = plan.collectors.start_shard(rows, &mut results)?;
            let mut source = MatchSource {
                context,
                shard,
                collectors,
                offsets: Vec::new(),
                row_count: 0,
            };
            source.collect_all(plan, nearest_rows)?;
            row_count += source.row_count;
        }
    }
    context.finish_step(step, "collect", || StepCounts::from_rows(row_count));
    Ok(results)
}

struct MatchSource<'a, 'c> {
    context: &'a TaskContext<'a>,
    shard: &'a ShardSelection<'a>,
    collectors: Vec<Box<dyn RowCollector + 'c>>,
    /// The next batch.
    offsets: Vec<u32>,
    row_count: usize,
}

impl MatchSource<'_, '_> {
    fn collect_all(&mut self, plan: &Plan, nearest_rows: &[RowAddress]) -> Result<()> {
        let mut is_collected = vec![false; nearest_rows.len()];
        if let Some(text) = &plan.source.text {
            text::visit_matches(
                self.context,
                std::slice::from_ref(self.shard),
                text,
                &mut |addresses| {
                    let start = nearest_rows.partition_point(|row| Some(row) < addresses.first());
                    let end = nearest_rows.partition_point(|row| Some(row) <= addresses.last());
                    for index in start..end {
                        is_collected[index] |=
                            addresses.binary_search(&nearest_rows[index]).is_ok();
                    }
                    self.collect_addresses(addresses)
                },
            )?;
        } else if plan.source.vector.is_none() {
            self.collect_selected_rows(plan.collectors.prefers_newest_rows())?;
        }
        let remaining = nearest_rows
            .iter()
            .zip(is_collected)
            .filter(|(_, is_collected)| !is_collected);
        self.collect_addresses(&Vec::from_iter(remaining.map(|(&address, _)| address)))?;
        self.collectors
            .iter_mut()
            .try_for_each(|collector| collector.finish_shard())
    }

    fn collect_selected_rows(&mut self, starts_with_newest: bool) -> Result<()> {
        let mut positions = self.shard.list_matching_positions()?;
        if starts_with_newest {
            positions.reverse();
        }
        for position in positions {
            if self
                .collectors
                .iter_mut()
                .any(|collector| collector.needs_fragment(position))
            {
                self.shard.append_offsets(position, &mut self.offsets)?;
                self.flush_offsets(position)?;
            }
        }
        Ok(())
    }

    /// It ignores those of the ascending `addresses` that are in other shards.
    fn collect_addresses(&mut self, addresses: &[RowAddress]) -> Result<()> {
        for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
            if let Some(position) = self
                .shard
                .view
                .fragments
                .find_position(group[0].fragment_id())
            {
                self.offsets
                    .extend(group.iter().map(|address| address.offset()));
                self.flush_offsets(position)?;
            }
        }
        Ok(())
    }

    fn flush_offsets(&mut self, position: usize) -> Result<()> {
        if !self.offsets.is_empty() {
            for collector in &mut self.collectors {
                self.context.cache.check_cancellation()?;
                if collector.needs_fragment(position) {
                    collector.collect_rows(position, &self.offsets)?;
                }
            }
        }
        self.row_count += self.offsets.len();
        self.offsets.clear();
        Ok(())
    }
}
