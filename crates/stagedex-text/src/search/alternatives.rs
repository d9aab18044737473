//! Chooses the first alternatives of a term from the lists of several nodes, and proves that no truncated
//! list hides a better one.

use std::cmp::Reverse;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

/// The most alternatives of one term in the table. A prefix can have as many more in the selected rows.
pub const MAX_ALTERNATIVE_COUNT: usize = 50;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alternative {
    pub term: String,
    /// Each unit halves the score.
    pub cost: u8,
}

/// For each term of a query, the terms that match in its stead.
pub struct Alternatives(pub(super) Vec<Vec<Alternative>>);

/// The first alternatives of one term in some segments.
#[derive(Debug, Serialize, Deserialize)]
pub struct AlternativeCounts {
    /// With their document frequencies, in the order of [`get_rank`].
    entries: Vec<(Alternative, u64)>,
    is_truncated: bool,
}

/// A term, its cost and its document frequency.
type Entry<'a> = (&'a [u8], u8, u64);

fn get_rank<'a>(&(term, cost, frequency): &Entry<'a>) -> (u8, Reverse<u64>, &'a [u8]) {
    (cost, Reverse(frequency), term)
}

impl AlternativeCounts {
    /// Sums the frequencies of equal terms. It is fastest if `entries` are a few ascending runs.
    pub(super) fn new(mut entries: Vec<Entry<'_>>, limit: usize) -> Self {
        entries.sort_by_key(|&(term, ..)| term);
        entries.dedup_by(|later, earlier| {
            let is_repeat = later.0 == earlier.0;
            earlier.2 += if is_repeat { later.2 } else { 0 };
            is_repeat
        });
        entries.retain(|&(.., frequency)| frequency > 0);
        let is_truncated = entries.len() > limit;
        if is_truncated {
            entries.select_nth_unstable_by_key(limit, get_rank);
            entries.truncate(limit);
        }
        entries.sort_unstable_by_key(get_rank);
        let convert = |(term, cost, frequency)| {
            let term = String::from_utf8_lossy(term).into_owned();
            (Alternative { term, cost }, frequency)
        };
        Self {
            entries: entries.into_iter().map(convert).collect(),
            is_truncated,
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    fn iterate_entries(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        self.entries
            .iter()
            .map(|(it, frequency)| (it.term.as_bytes(), it.cost, *frequency))
    }

    /// `lists` are those of disjoint rows, with a limit of at least [`MAX_ALTERNATIVE_COUNT`]. Returns `None`
    /// if they do not decide the result.
    pub(super) fn choose_first(lists: &[&Self]) -> Option<Vec<Alternative>> {
        let mut sums = Self::new(
            lists
                .iter()
                .flat_map(|list| list.iterate_entries())
                .collect(),
            usize::MAX,
        );
        if lists.len() > 1 && !sums.is_order_final(lists) {
            return None;
        }
        sums.entries.truncate(MAX_ALTERNATIVE_COUNT);
        // The lists decide the set, but not its order.
        sums.entries
            .sort_by(|left, right| left.0.term.cmp(&right.0.term));
        Some(
            sums.entries
                .into_iter()
                .map(|(alternative, _)| alternative)
                .collect(),
        )
    }

    /// Whether the first of these sums of `lists` stay the first, whatever the lists omit.
    fn is_order_final(&self, lists: &[&Self]) -> bool {
        let Some(last) = self.iterate_entries().nth(MAX_ALTERNATIVE_COUNT - 1) else {
            return true;
        };
        // A list that ends at a higher cost omits no term that could precede `last`.
        let (mut max_omitted_frequency, mut reported_shares) =
            (0, HashMap::<&[u8], u64>::default());
        for list in lists.iter().filter(|list| list.is_truncated) {
            let end = list
                .iterate_entries()
                .next_back()
                .filter(|end| end.1 == last.1);
            let Some((.., share)) = end else { continue };
            max_omitted_frequency += share;
            for (term, ..) in list.iterate_entries() {
                *reported_shares.entry(term).or_default() += share;
            }
        }
        let stays_later = |(term, cost, frequency): Entry<'_>| {
            let omitted_frequency = max_omitted_frequency - reported_shares.get(term).unwrap_or(&0);
            get_rank(&(term, cost, frequency + omitted_frequency)) > get_rank(&last)
        };
        max_omitted_frequency < last.2
            && self
                .iterate_entries()
                .skip(MAX_ALTERNATIVE_COUNT)
                .all(stays_later)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn truncated_lists_give_the_choice_of_complete_lists_or_none() {
        let terms = Vec::from_iter((0..400).map(|index| format!("t{index}")));
        let mut decided_count = 0;
        for seed in 0..300 {
            let random = &mut StdRng::seed_from_u64(seed);
            let (noise, cheap_count) = (random.random_range(1..60), random.random_range(0..120));
            let mut generate_entry = |index: usize| {
                let frequency = 3000 / (index as u64 + 10) * u64::from(random.random_bool(0.97));
                (
                    terms[index].as_bytes(),
                    u8::from(index % 200 >= cheap_count),
                    frequency + random.random_range(0..noise),
                )
            };
            let shards =
                [(); 3].map(|()| Vec::from_iter((0..terms.len()).map(&mut generate_entry)));
            let [actual, expected] = [random.random_range(50..200), usize::MAX].map(|limit| {
                let lists = shards
                    .clone()
                    .map(|entries| AlternativeCounts::new(entries, limit));
                AlternativeCounts::choose_first(&lists.each_ref())
            });
            assert!(
                expected.is_some() && (actual.is_none() || actual == expected),
                "seed {seed}"
            );
            decided_count += usize::from(actual.is_some());
        }
        assert!((30..270).contains(&decided_count), "{decided_count}");
    }
}
