//! Chooses among the sublists of the probed partitions, by their sub-centroids.
//!
//! A round takes all sublists below a threshold, which it finds by bisection. Counting them takes one
//! instruction for 16, and is therefore far cheaper than ordering them.

use std::ops::Range;

use smallvec::SmallVec;
use stagedex_core::Result;

use super::open_segment::RangeBatch;
use super::probe_rule::{Cluster, ProbeRule};
use super::scanner::Scanner;
use crate::item::Item;
use crate::legacy::directory::List;
use crate::legacy::kernels::{Candidate, SubCentroidQuery, SublistScores};
use crate::simd::{Kernels, LANE_COUNT, prefetch};
use crate::transform::ZEROS;

/// How many lists ahead sub-centroids are loaded.
const PREFETCH_COUNT: usize = 4;
/// The hardware prefetcher takes over after about this much of a list's sub-centroids.
const PREFETCH_BYTES: usize = 2048;
/// Most searches need no more, and growing a vector copies it.
const RESERVED_SUBLIST_COUNT: usize = 8000;
/// A search may probe one in this many sublists more than the rule admits.
const TOLERANCE_DIVISOR: usize = 64;

pub struct SublistQueue {
    kernels: Kernels,
    radius_weight: f32,
    scores: SublistScores,
    /// For each sublist, an index into [`Scanner::lists`].
    lists: Vec<u32>,
    /// The first sublist of each of [`Scanner::lists`], or `None` if the list is scanned whole.
    list_starts: Vec<Option<u32>>,
    /// The priority of each sublist. It is infinite for probed ones and for the padding.
    priorities: Vec<f32>,
    /// The number of sublists that `priorities` covers.
    prioritized_count: usize,
    min_priority: f32,
    probed: Vec<u32>,
    /// The priority of each of `probed`, and infinite padding.
    probed_priorities: Vec<f32>,
    /// That of the latest round.
    rule: ProbeRule,
}

impl SublistQueue {
    pub fn new(kernels: Kernels, radius_weight: f32, rule: ProbeRule) -> Self {
        Self {
            kernels,
            radius_weight,
            scores: SublistScores::default(),
            lists: Vec::new(),
            list_starts: Vec::new(),
            priorities: Vec::new(),
            prioritized_count: 0,
            min_priority: f32::MAX,
            probed: Vec::new(),
            probed_priorities: Vec::new(),
            rule,
        }
    }

    pub fn count_sublists(&self) -> usize {
        self.lists.len()
    }

    /// Adds the sublists of `lists`, which are open in `scanner` and follow those of earlier calls.
    pub fn add_lists(&mut self, scanner: &mut Scanner<'_>, lists: &[u32]) -> Result<()> {
        if self.lists.is_empty() && !lists.is_empty() {
            self.lists.reserve(RESERVED_SUBLIST_COUNT);
            self.priorities.reserve(RESERVED_SUBLIST_COUNT);
            self.scores.distances.reserve(RESERVED_SUBLIST_COUNT);
            self.scores.squared_radii.reserve(RESERVED_SUBLIST_COUNT);
        }
        for &index in lists {
            let (start, list) = (self.lists.len(), scanner.lists[index as usize].list);
            self.list_starts.resize(index as usize, None);
            self.list_starts.push(Some(start as u32));
            self.lists.resize(start + list.sublists().len(), index);
        }
        score_sublists(scanner, lists, &mut self.scores)
    }

    /// Queues in `scanner` up to about `max_count` sublists that `rule` admits. Returns their number.
    pub fn queue_round(
        &mut self,
        scanner: &mut Scanner<'_>,
        rule: &ProbeRule,
        max_count: usize,
    ) -> usize {
        if self.lists.is_empty() {
            return 0;
        }
        self.rule = *rule;
        self.update_priorities();
        let (threshold, mut taken) = (
            self.find_threshold(max_count),
            Vec::with_capacity(max_count),
        );
        self.kernels
            .take_values_below(&mut self.priorities, threshold, &mut taken);
        self.probed_priorities.truncate(self.probed.len());
        self.probed_priorities.extend(taken.iter().map(|it| it.1));
        self.probed.extend(taken.iter().map(|it| it.0));
        pad_priorities(&mut self.probed_priorities);
        let locate_sublist = |scanner: &Scanner<'_>, sublist: u32| {
            let list = self.lists[sublist as usize];
            let index = sublist - self.list_starts[list as usize].unwrap_or(sublist);
            (
                list,
                scanner.lists[list as usize].list.get_sublist_rows(index),
            )
        };
        for &(sublist, _) in &taken {
            let (list, rows) = locate_sublist(scanner, sublist);
            scanner.queue_rows(list, rows);
        }
        taken.len()
    }

    /// Returns the rank, from 1, of the sublist of a scanned row, or `None` if its list was scanned
    /// whole.
    pub fn find_rank(&self, row: &Candidate, list: &List) -> Option<f32> {
        let start = (*self.list_starts.get(row.list as usize)?)?;
        let sublist = (start + list.find_sublist(row.row)) as usize;
        let mut priorities = SmallVec::<[_; 1]>::new();
        self.append_priorities(sublist..sublist + 1, &mut priorities);
        Some(
            1.0 + self
                .kernels
                .count_values_below(&self.probed_priorities, priorities[0])
                as f32,
        )
    }

    /// A priority is neither infinity nor NaN. Under dot, it depends on the bound.
    fn append_priorities(&self, sublists: Range<usize>, priorities: &mut impl Extend<f32>) {
        let distances = self.scores.distances[sublists.clone()].iter();
        let scores = distances.zip(&self.scores.squared_radii[sublists]);
        let (rule, radius_weight) = (self.rule, self.radius_weight);
        if rule.is_dot {
            priorities.extend(scores.map(|(&distance, squared_radius)| {
                let radius = squared_radius.sqrt();
                rule.compute_wide_priority(Cluster { distance, radius })
                    .min(f32::MAX)
            }));
        } else {
            priorities.extend(scores.map(|(distance, squared_radius)| {
                (distance + radius_weight * squared_radius).min(f32::MAX)
            }));
        }
    }

    fn update_priorities(&mut self) {
        let start = if self.rule.is_dot {
            0
        } else {
            self.prioritized_count
        };
        self.prioritized_count = self.lists.len();
        let mut priorities = std::mem::take(&mut self.priorities);
        priorities.truncate(start);
        self.append_priorities(start..self.prioritized_count, &mut priorities);
        pad_priorities(&mut priorities);
        let added = &priorities[start - start % LANE_COUNT..];
        self.min_priority = self.min_priority.min(self.kernels.find_minimum(added).1);
        self.priorities = priorities;
        if self.rule.is_dot {
            for (&sublist, priority) in self.probed.iter().zip(&mut self.probed_priorities) {
                *priority =
                    std::mem::replace(&mut self.priorities[sublist as usize], f32::INFINITY);
            }
        }
    }

    /// Returns the priority below which the round probes all sublists.
    fn find_threshold(&self, max_count: usize) -> f32 {
        let probed_count = self.probed.len();
        // The threshold that the rule allows once `count` more sublists are probed.
        let get_limit = |count: usize| {
            let rank = (probed_count + count) as f32;
            let priority = self.rule.compute_max_priority(rank, self.min_priority);
            priority.next_up()
        };
        let count_below = |threshold| self.kernels.count_values_below(&self.priorities, threshold);
        let (mut low, mut high) = (self.min_priority, get_limit(0));
        let (mut low_count, mut high_count) = (0, count_below(high));
        while high_count > low_count + 1 + (probed_count + low_count) / TOLERANCE_DIVISOR {
            if high_count > max_count && 4 * low_count > 3 * max_count {
                return low;
            }
            let middle = Item::find_middle_priority(low, high);
            if middle.to_bits() == low.to_bits() {
                break;
            }
            let count = count_below(middle);
            if count <= max_count && middle <= get_limit(count.saturating_sub(1)) {
                (low, low_count) = (middle, count);
            } else {
                (high, high_count) = (middle, count);
            }
        }
        high
    }
}

fn pad_priorities(priorities: &mut Vec<f32>) {
    let length = priorities.len().next_multiple_of(LANE_COUNT);
    priorities.resize(length, f32::INFINITY);
}

/// Appends the scores of the sublists of `lists`, which are open in `scanner`.
pub fn score_sublists(
    scanner: &mut Scanner<'_>,
    lists: &[u32],
    scores: &mut SublistScores,
) -> Result<()> {
    let lists = lists.iter().map(|&index| &scanner.lists[index as usize]);
    let requests = lists.clone().map(|it| {
        (
            it.file,
            it.file.layout.find_sub_centroids(&it.list.sublists()),
        )
    });
    let batch = RangeBatch::read(scanner.context.files(), requests.clone(), |_, range| range)?;
    let mut cursor = batch.create_cursor();
    let contents: Vec<_> = requests
        .map(|(file, range)| cursor.take_range(file, range))
        .collect();
    let (query, model, mut centroid) = (scanner.query, scanner.query.model, Vec::new());
    let mut upcoming = lists.clone().zip(&contents);
    for (position, (list, content)) in lists.zip(&contents).enumerate() {
        let count = if position == 0 { PREFETCH_COUNT } else { 1 };
        for (list, content) in upcoming.by_ref().take(count) {
            prefetch(&content[..content.len().min(PREFETCH_BYTES)]);
            if let Some(compact) = model.get_compact_centroid(list.list.partition as usize) {
                prefetch(compact.projected.code);
            }
        }
        let partition = list.list.partition as usize;
        let origin = match model.get_compact_centroid(partition) {
            _ if query.is_dot => &ZEROS[..],
            Some(compact) => {
                centroid.clear();
                compact
                    .projected
                    .append_values(model.kernels, &mut centroid);
                &centroid
            }
            None => model.get_centroid(partition),
        };
        let query = SubCentroidQuery {
            vector: query.scan_vector(),
            origin,
            product_weight: query.get_product_weight(),
            centroid_distance: list.centroid_distance,
        };
        let count = list.list.sublist_count as usize;
        model
            .kernels
            .score_sub_centroids(&query, content, count, scores);
        scanner.statistics.scanned_bytes += content.len() as u64;
    }
    Ok(())
}
