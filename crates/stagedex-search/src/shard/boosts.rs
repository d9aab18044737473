//! Computes the factors of `boosts` for rows of a task's shards.

use std::cmp::Reverse;

use stagedex_core::{Result, RowAddress, record_steps};
use stagedex_index::{Hit, SearchContext};
use stagedex_scalar::{LoadedColumn, RowSet};
use stagedex_text::RowBoost;

use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use super::text_match::find_text_match_rows;
use crate::boost::{Boost, ColumnSignal, Signal};
use crate::collector::{FirstRows, read_values};
use crate::hit_list::keep_lowest_hits;
use crate::snapshot::ShardView;

/// A query without a ranking computes the factors of about this many rows at once.
const BATCH_ROW_COUNT: usize = 1 << 14;

/// The work of one test of a filter on one row.
const TEST_STEP_COUNT: usize = 16;

/// For each shard of the task, for each boost, the rows of its filter's `text_match` calls.
pub(super) type BoostTextRows = Vec<Vec<Vec<RowSet>>>;

/// An index into a list of addresses, the position of the fragment in its shard, and the address.
type LocatedRow = (usize, usize, RowAddress);

pub(super) struct Booster<'a> {
    context: &'a TaskContext<'a>,
    boosts: &'a [Boost],
    /// Each shard of the task, with one source for each boost.
    shards: Vec<(&'a ShardView, Vec<SignalSource<'a>>)>,
}

enum SignalSource<'a> {
    Column(&'a ColumnSignal, LoadedColumn<'a>),
    Filter(Box<ShardSelection<'a>>),
}

pub(super) fn find_boost_text_rows(
    context: &TaskContext<'_>,
    boosts: &[Boost],
) -> Result<BoostTextRows> {
    let find_shard_rows = |&shard_index: &u32| {
        let find_rows = |boost: &Boost| match &boost.signal {
            Signal::Filter(filter, plans) => {
                find_text_match_rows(context, shard_index, Some(filter), plans)
            }
            Signal::Column(_) => Ok(Vec::new()),
        };
        boosts.iter().map(find_rows).collect()
    };
    let shard_indexes = context.shard_indexes.iter().filter(|_| !boosts.is_empty());
    shard_indexes.map(find_shard_rows).collect()
}

impl<'a> Booster<'a> {
    pub fn new(
        context: &'a TaskContext<'a>,
        boosts: &'a [Boost],
        text_rows: &'a BoostTextRows,
    ) -> Result<Self> {
        let mut shards = Vec::new();
        for (&shard_index, text_rows) in context.shard_indexes.iter().zip(text_rows) {
            let view: &ShardView = &context.snapshot.views[shard_index as usize];
            let open_source = |(boost, text_rows): (&'a Boost, &'a Vec<RowSet>)| match &boost.signal
            {
                Signal::Column(signal) => {
                    let (_, column) = context.snapshot.schema().find_column(&signal.name)?;
                    let values =
                        LoadedColumn::new(column, view.filter_scope.get_blocks(), &context.cache);
                    Ok(SignalSource::Column(signal, values))
                }
                Signal::Filter(filter, _) => {
                    let selection =
                        ShardSelection::new(context, shard_index, Some(filter), filter, text_rows)?;
                    selection.matcher.refine_estimate()?;
                    Ok(SignalSource::Filter(selection.into()))
                }
            };
            shards.push((
                view,
                boosts
                    .iter()
                    .zip(text_rows)
                    .map(open_source)
                    .collect::<Result<_>>()?,
            ));
        }
        Ok(Self {
            context,
            boosts,
            shards,
        })
    }

    /// Returns the `limit` selected rows with the greatest factors. A hit's value is minus its factor.
    pub fn list_best_rows(&self, shards: &[ShardSelection<'_>], limit: usize) -> Result<Vec<Hit>> {
        let (step, mut hits) = (self.context.start_step(), Vec::new());
        for shard in shards {
            let (mut best, mut addresses, mut offsets) =
                (FirstRows::new(limit), Vec::new(), Vec::new());
            let mut positions = shard.list_matching_positions()?.into_iter().peekable();
            while let Some(position) = positions.next() {
                let id = shard.view.fragments.fragments()[position].id;
                shard.append_offsets(position, &mut offsets)?;
                addresses.extend(offsets.drain(..).map(|offset| RowAddress::new(id, offset)));
                if addresses.len() >= BATCH_ROW_COUNT || positions.peek().is_none() {
                    for batch in addresses.chunks(2 * BATCH_ROW_COUNT) {
                        // Positive floats have the order of their bits.
                        let factors = self.compute_factors(batch)?.into_iter();
                        let keys = factors.map(|it| Reverse(it.to_bits()));
                        best.add_rows(keys.zip(batch.iter().copied()));
                    }
                    addresses.clear();
                }
            }
            let rows = best
                .read_keys(self.context.get_shard_rows(shard.view))?
                .into_iter();
            hits.extend(rows.map(|(Reverse(bits), hit)| Hit {
                value: -f64::from(f32::from_bits(bits)),
                ..hit
            }));
            keep_lowest_hits(&mut hits, limit);
        }
        self.context
            .finish_step(step, "boost", || StepCounts::from_rows(hits.len()));
        Ok(hits)
    }

    /// Unless it `may_read`, a signal that is not in memory counts as 1.
    fn sum_signals(&self, addresses: &[RowAddress], may_read: bool) -> Result<Vec<f32>> {
        let (mut sums, mut signals) = (vec![1.0; addresses.len()], vec![0.0; addresses.len()]);
        for ((view, sources), rows) in self.shards.iter().zip(self.locate_rows(addresses)) {
            for (source, boost) in sources.iter().zip(self.boosts).filter(|_| !rows.is_empty()) {
                let unknown_rows = source.evaluate_rows(&rows, &mut signals)?;
                if may_read && !unknown_rows.is_empty() {
                    self.read_signals(view, source, unknown_rows, &mut signals)?;
                }
                for &(index, ..) in &rows {
                    sums[index] += boost.weight * signals[index];
                }
            }
        }
        // This also reports a failed test of a filter.
        self.context.cache.check_cancellation()?;
        Ok(sums.into_iter().map(|sum: f64| sum as f32).collect())
    }

    /// Returns the rows of each shard.
    fn locate_rows(&self, addresses: &[RowAddress]) -> Vec<Vec<LocatedRow>> {
        let (mut rows, mut last_shard) = (vec![Vec::new(); self.shards.len()], 0);
        for (index, &address) in addresses.iter().enumerate() {
            let locate = |shard: usize| {
                Some((
                    shard,
                    self.shards[shard]
                        .0
                        .fragments
                        .find_position(address.fragment_id())?,
                ))
            };
            if let Some((shard, position)) =
                locate(last_shard).or_else(|| (0..self.shards.len()).find_map(locate))
            {
                if rows[shard].is_empty() {
                    rows[shard].reserve(addresses.len() - index);
                }
                rows[shard].push((index, position, address));
                last_shard = shard;
            }
        }
        rows
    }

    fn read_signals(
        &self,
        view: &ShardView,
        source: &SignalSource<'_>,
        mut rows: Vec<LocatedRow>,
        signals: &mut [f64],
    ) -> Result<()> {
        match source {
            SignalSource::Column(signal, _) => {
                rows.sort_unstable_by_key(|&(.., address)| address);
                let (mut addresses, mut values) =
                    (Vec::from_iter(rows.iter().map(|row| row.2)), Vec::new());
                addresses.dedup();
                read_values(
                    self.context.get_shard_rows(view),
                    &signal.name,
                    &addresses,
                    &mut values,
                )?;
                values.sort_by_key(|&(address, _)| address);
                for (index, _, address) in rows {
                    let found = values.binary_search_by_key(&address, |&(address, _)| address);
                    signals[index] =
                        found.map_or(0.0, |found| signal.evaluate_value(&values[found].1));
                }
            }
            SignalSource::Filter(selection) => {
                let mut matches = vec![false; signals.len()];
                selection.test_located_rows(&rows, &mut matches);
                rows.into_iter()
                    .for_each(|(index, ..)| signals[index] = matches[index].into());
            }
        }
        Ok(())
    }
}

impl SignalSource<'_> {
    /// Sets the `signals` of `rows`. Returns the rows that need a read, whose signals it sets to 1.
    fn evaluate_rows(&self, rows: &[LocatedRow], signals: &mut [f64]) -> Result<Vec<LocatedRow>> {
        let mut unknown_rows = Vec::new();
        for &row @ (index, position, address) in rows {
            let signal = match self {
                Self::Column(signal, column) => {
                    column.find_values(position).map(|(values, first_row)| {
                        let value =
                            values.decode_value(values.get_code(first_row + address.offset()));
                        value.map_or(0.0, |value| signal.evaluate_value(&value))
                    })
                }
                Self::Filter(selection) => {
                    record_steps(selection.test_count * TEST_STEP_COUNT)?;
                    selection
                        .matcher
                        .decide_row(position, address)
                        .map(f64::from)
                }
            };
            signals[index] = signal.unwrap_or_else(|| {
                unknown_rows.push(row);
                1.0
            });
        }
        Ok(unknown_rows)
    }
}

impl RowBoost for Booster<'_> {
    fn compute_factors(&self, addresses: &[RowAddress]) -> Result<Vec<f32>> {
        self.sum_signals(addresses, true)
    }

    fn bound_factors(&self, addresses: &[RowAddress]) -> Result<Vec<f32>> {
        self.sum_signals(addresses, false)
    }
}
