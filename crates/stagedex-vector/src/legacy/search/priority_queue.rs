//! A priority queue for many pushes and few pops, which sorts only the items near its front.
//!
//! Items are linked into buckets, whose widths grow with their distance from the first minimum.

use crate::item::Item;

/// Each doubling of that distance has `1 << BUCKET_BIT_COUNT` buckets.
const BUCKET_BIT_COUNT: u32 = 6;
const BUCKET_COUNT: usize = 8 << BUCKET_BIT_COUNT;
/// The number of items from which the width of the first buckets is chosen.
const SAMPLE_COUNT: usize = 8;
const NO_NODE: u32 = u32::MAX;

/// Yields the item with the lowest priority first.
#[derive(Default)]
pub struct PriorityQueue {
    /// Each item, and the next node of its bucket.
    nodes: Vec<(Item, u32)>,
    /// The first node of each bucket. It is empty until the first pop.
    heads: Vec<u32>,
    min_priority: f32,
    inverse_width: f32,
    /// No earlier bucket has an item.
    front_bucket: usize,
    /// The items that were taken out of `front_bucket`, in descending order.
    front: Vec<Item>,
    item_count: usize,
}

impl PriorityQueue {
    #[inline]
    pub fn push(&mut self, item: Item) {
        self.item_count += 1;
        if self.heads.is_empty() {
            return self.nodes.push((item, NO_NODE));
        }
        let bucket = self.find_bucket(item);
        if !self.front.is_empty() && bucket <= self.front_bucket {
            self.return_front();
        }
        self.front_bucket = self.front_bucket.min(bucket);
        self.link_item(item, bucket);
    }

    pub fn len(&self) -> usize {
        self.item_count
    }

    #[inline]
    pub fn peek(&mut self) -> Option<Item> {
        if self.front.is_empty() && self.item_count > 0 {
            self.refill_front();
        }
        self.front.last().copied()
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Item> {
        self.peek()?;
        self.item_count -= 1;
        self.front.pop()
    }

    #[inline]
    fn find_bucket(&self, item: Item) -> usize {
        let offset = ((item.priority() - self.min_priority) * self.inverse_width).max(0.0);
        let bits = (1.0 + offset).to_bits() - 1f32.to_bits();
        (bits as usize >> (f32::MANTISSA_DIGITS - 1 - BUCKET_BIT_COUNT)).min(BUCKET_COUNT - 1)
    }

    #[inline]
    fn link_item(&mut self, item: Item, bucket: usize) {
        let next = std::mem::replace(&mut self.heads[bucket], self.nodes.len() as u32);
        self.nodes.push((item, next));
    }

    #[cold]
    fn return_front(&mut self) {
        while let Some(item) = self.front.pop() {
            self.link_item(item, self.front_bucket);
        }
    }

    fn create_buckets(&mut self) {
        let priorities = self.nodes.iter().map(|node| node.0.priority());
        self.min_priority = priorities.clone().fold(f32::MAX, f32::min);
        let sampled = priorities.step_by(self.nodes.len().div_ceil(SAMPLE_COUNT));
        let mut sampled: Vec<_> = sampled.collect();
        sampled.sort_unstable_by(f32::total_cmp);
        self.inverse_width =
            2.0 / (sampled[sampled.len() / 2] - self.min_priority).clamp(1e-30, 1e30);
        self.heads = vec![NO_NODE; BUCKET_COUNT];
        for index in 0..self.nodes.len() {
            let bucket = self.find_bucket(self.nodes[index].0);
            self.nodes[index].1 = std::mem::replace(&mut self.heads[bucket], index as u32);
        }
    }

    fn refill_front(&mut self) {
        if self.heads.is_empty() {
            self.create_buckets();
        }
        while self.heads[self.front_bucket] == NO_NODE {
            self.front_bucket += 1;
        }
        let mut index = std::mem::replace(&mut self.heads[self.front_bucket], NO_NODE);
        while let Some(&(item, next)) = self.nodes.get(index as usize) {
            self.front.push(item);
            index = next;
        }
        self.front.sort_unstable_by(|a, b| b.cmp(a));
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn interleaved_pushes_and_pops_yield_the_minimum() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut queue, mut expected) = (PriorityQueue::default(), Vec::new());
        for _ in 0..200 {
            for id in 0..random.random_range(0..200) {
                let priority = random.random_range(-1.0..1.0f32);
                queue.push(Item::new(priority, id));
                expected.push(priority);
            }
            expected.sort_by(|a, b| b.total_cmp(a));
            for _ in 0..random.random_range(0..200) {
                assert_eq!(queue.pop().map(Item::priority), expected.pop());
            }
        }
    }
}
