//! Tracks the k-th smallest of a stream of values.

use std::collections::BinaryHeap;

use crate::item::Item;

#[derive(Clone)]
pub struct SmallestValues {
    count: usize,
    values: BinaryHeap<Item>,
    /// The largest of the `count` smallest values, or infinity while there are fewer.
    pub limit: f32,
}

impl SmallestValues {
    pub fn new(count: usize) -> Self {
        Self {
            count,
            values: BinaryHeap::new(),
            limit: f32::INFINITY,
        }
    }

    #[inline]
    pub fn push(&mut self, value: f32) {
        let value = value.min(f32::MAX);
        if value >= self.limit {
            return;
        }
        if self.values.len() < self.count.max(1) {
            self.values.push(Item::new(value, 0));
        } else if let Some(mut largest) = self.values.peek_mut() {
            *largest = Item::new(value, 0);
        }
        if self.values.len() == self.count
            && let Some(largest) = self.values.peek()
        {
            self.limit = largest.priority();
        }
    }
}
