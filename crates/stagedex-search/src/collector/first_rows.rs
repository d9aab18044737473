//! Keeps the first rows of a shard by some sort key, and then by their keys.
//!
//! Keys only break ties, and are expensive to read. So it finds the sort key of the last needed row, the
//! cutoff, and then reads the keys of the rows before it, and the smallest keys of those equal to it.

use std::cmp::Ordering;

use foldhash::HashMap;
use stagedex_core::{Result, RowAddress, memory, record_steps};
use stagedex_index::Hit;
use stagedex_scalar::RowSet;

use super::key_order::find_smallest_keys;
use super::row_collector::ShardRows;

pub(crate) struct FirstRows<K> {
    row_count: usize,
    /// The rows before `cutoff`.
    candidates: Vec<(K, RowAddress)>,
    /// No later row is needed.
    cutoff: Option<K>,
    /// The rows that equal `cutoff`.
    tied_rows: RowSet,
}

impl<K: Clone + Ord> FirstRows<K> {
    /// `row_count` is positive.
    pub fn new(row_count: usize) -> Self {
        Self {
            row_count,
            candidates: Vec::new(),
            cutoff: None,
            tied_rows: RowSet::default(),
        }
    }

    pub fn cutoff(&self) -> Option<&K> {
        self.cutoff.as_ref()
    }

    /// The addresses of `rows` ascend.
    pub fn add_rows(&mut self, rows: impl Iterator<Item = (K, RowAddress)>) {
        let (mut earlier_rows, mut tied_addresses) = (Vec::new(), Vec::new());
        for (key, address) in rows {
            match self
                .cutoff
                .as_ref()
                .map_or(Ordering::Less, |cutoff| key.cmp(cutoff))
            {
                Ordering::Less => earlier_rows.push((key, address)),
                Ordering::Equal => tied_addresses.push(address),
                Ordering::Greater => {}
            }
        }
        self.add_compared_rows(earlier_rows, &tied_addresses);
    }

    /// Adds rows before the cutoff, and the ascending addresses of rows equal to it. Returns whether the
    /// cutoff moved.
    pub fn add_compared_rows(
        &mut self,
        earlier_rows: Vec<(K, RowAddress)>,
        tied_addresses: &[RowAddress],
    ) -> bool {
        self.candidates.extend(earlier_rows);
        self.tied_rows.insert_addresses(tied_addresses);
        (self.cutoff.is_none() || self.candidates.len() >= 2 * self.row_count)
            && self.lower_cutoff()
    }

    /// Moves the cutoff to the last needed candidate. Returns `false` if there are too few.
    fn lower_cutoff(&mut self) -> bool {
        if self.candidates.len() < self.row_count {
            return false;
        }
        let (_, (cutoff, _), _) = self.candidates.select_nth_unstable(self.row_count - 1);
        let cutoff = &*self.cutoff.insert(cutoff.clone());
        let tied = self.candidates.iter().filter(|(key, _)| key == cutoff);
        self.tied_rows = collect_addresses(tied);
        self.candidates.retain(|(key, _)| key < cutoff);
        true
    }

    /// Returns the first rows, in no order.
    pub fn read_keys(&mut self, shard: ShardRows<'_>) -> Result<Vec<(K, Hit)>> {
        self.lower_cutoff();
        let (rows, earlier_count) = (
            collect_addresses(self.candidates.iter()),
            self.candidates.len(),
        );
        let mut keys = HashMap::from_iter(
            self.candidates
                .drain(..)
                .map(|(key, address)| (address, key)),
        );
        let hits = find_smallest_keys(shard, &rows, earlier_count)?.into_iter();
        let mut results =
            Vec::from_iter(hits.filter_map(|hit| Some((keys.remove(&hit.address)?, hit))));
        if let Some(cutoff) = &self.cutoff {
            let hits = find_smallest_keys(shard, &self.tied_rows, self.row_count - earlier_count)?;
            memory::try_reserve(&mut results, hits.len())?;
            for hit in hits {
                record_steps(1)?;
                results.push((cutoff.clone(), hit));
            }
        }
        Ok(results)
    }
}

fn collect_addresses<'a, K: 'a>(rows: impl Iterator<Item = &'a (K, RowAddress)>) -> RowSet {
    let (mut addresses, mut set) = (
        Vec::from_iter(rows.map(|&(_, address)| address)),
        RowSet::default(),
    );
    addresses.sort_unstable();
    set.insert_addresses(&addresses);
    set
}
