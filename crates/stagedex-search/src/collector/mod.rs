//! Collectors compute results from all matches of a query, where a ranking needs only the best.
//!
//! A source passes each match of a shard to the [`RowCollector`]s once. The results of shards add up in
//! any order and grouping. See `journal/collectors.md`.

mod column_reader;
mod count;
mod facets;
mod first_rows;
mod key_order;
mod order;
mod row_collector;
mod values;

use serde::{Deserialize, Serialize};
use stagedex_core::{Result, Schema, memory};
use stagedex_index::Hit;

use self::count::CountCollector;
pub(crate) use self::facets::create_empty_facet;
use self::facets::{Facet, FacetCounts};
pub(crate) use self::first_rows::FirstRows;
pub(crate) use self::key_order::add_smallest_keys;
use self::order::{Order, SortedHit};
pub(crate) use self::row_collector::{RowCollector, ShardRows};
pub(crate) use self::values::{RowValues, count_value_bytes, read_values};
use crate::api::{FacetCount, QueryRequest};

/// The time to enumerate a match, and that to pass one of its values to a collector.
const MATCH_NANOSECONDS: f64 = 1.5;

#[derive(Serialize, Deserialize)]
pub(crate) struct Collectors {
    has_count: bool,
    facets: Vec<Facet>,
    order: Option<Order>,
}

/// The results of some shards.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Collected {
    pub match_count: u64,
    facets: Vec<FacetCounts>,
    sorted_hits: Vec<SortedHit>,
}

impl Collectors {
    /// `row_count` is the number of first rows that a sort needs.
    pub fn new(schema: &Schema, request: &QueryRequest, row_count: usize) -> Result<Self> {
        let create_facet = |(index, facet)| {
            Facet::new(schema, facet)
                .map_err(|error| error.with_context(format!("facets[{index}]")))
        };
        let facets = request
            .facets
            .iter()
            .flatten()
            .enumerate()
            .map(create_facet);
        let order = request
            .order_by
            .as_ref()
            .map(|columns| Order::new(schema, columns, row_count));
        Ok(Self {
            has_count: request.count == Some(true),
            facets: facets.collect::<Result<_>>()?,
            order: order
                .transpose()
                .map_err(|error| error.with_context("order_by"))?,
        })
    }

    pub fn is_empty(&self) -> bool {
        !self.has_count && self.count_columns() == 0
    }

    pub fn iterate_columns(&self) -> impl Iterator<Item = &str> {
        let sort_columns = self.order.iter().flat_map(|order| &order.columns);
        let facet_columns = self.facets.iter().map(|facet| &*facet.column);
        facet_columns.chain(sort_columns.map(|it| &*it.column))
    }

    pub fn has_order(&self) -> bool {
        self.order.is_some()
    }

    /// Whether the number of matches is all that they need.
    pub fn needs_only_count(&self) -> bool {
        self.count_columns() == 0
    }

    /// Whether a source should start with the newest fragments, whose values tend to be the greatest.
    pub fn prefers_newest_rows(&self) -> bool {
        self.order.as_ref().is_some_and(Order::is_descending)
    }

    /// Estimates the time for each match.
    pub fn estimate_match_nanoseconds(&self) -> f64 {
        match self.count_columns() {
            0 => 0.0,
            column_count => (1 + column_count) as f64 * MATCH_NANOSECONDS,
        }
    }

    /// Returns the number of values that they read of every match.
    fn count_columns(&self) -> usize {
        self.facets.len() + usize::from(self.order.as_ref().is_some_and(Order::needs_rows))
    }

    /// Returns the collectors of one shard, which write to `results`.
    pub fn start_shard<'a>(
        &'a self,
        shard: ShardRows<'a>,
        results: &'a mut Collected,
    ) -> Result<Vec<Box<dyn RowCollector + 'a>>> {
        let mut collectors: Vec<Box<dyn RowCollector>> = Vec::new();
        if self.has_count {
            collectors.push(Box::new(CountCollector(&mut results.match_count)));
        }
        results
            .facets
            .resize_with(self.facets.len(), FacetCounts::default);
        for (facet, counts) in self.facets.iter().zip(&mut results.facets) {
            collectors.push(facet.start_shard(shard, counts)?);
        }
        if let Some(order) = self.order.as_ref().filter(|order| order.needs_rows()) {
            collectors.push(order.start_shard(shard, &mut results.sorted_hits)?);
        }
        Ok(collectors)
    }

    /// Reduces the `results` of all shards to what the response needs. Returns the sorted rows, if there
    /// is an order.
    pub fn finish_results(&self, results: &mut Collected) -> Result<Option<Vec<Hit>>> {
        results
            .facets
            .resize_with(self.facets.len(), FacetCounts::default);
        for (facet, counts) in self.facets.iter().zip(&mut results.facets) {
            facet.finish_counts(counts)?;
        }
        let hits = std::mem::take(&mut results.sorted_hits);
        Ok(self.order.as_ref().map(|order| order.merge_hits(hits)))
    }

    /// `results` must be finished.
    pub fn describe_facets(
        &self,
        schema: &Schema,
        request: &QueryRequest,
        results: &Collected,
    ) -> Result<Vec<Vec<FacetCount>>> {
        let facets = self
            .facets
            .iter()
            .zip(request.facets.iter().flatten())
            .zip(&results.facets);
        facets
            .map(|((facet, request), counts)| facet.describe_counts(schema, request, counts))
            .collect()
    }
}

impl Collected {
    pub fn add_results(&mut self, other: Self) -> Result<()> {
        self.match_count += other.match_count;
        let facet_count = self.facets.len().max(other.facets.len());
        self.facets.resize_with(facet_count, FacetCounts::default);
        for (counts, other_counts) in self.facets.iter_mut().zip(other.facets) {
            memory::try_reserve(counts, other_counts.len())?;
            counts.extend(other_counts);
        }
        memory::try_reserve(&mut self.sorted_hits, other.sorted_hits.len())?;
        self.sorted_hits.extend(other.sorted_hits);
        Ok(())
    }

    pub fn count_facet_entries(&self) -> usize {
        self.facets.iter().map(Vec::len).sum()
    }
}
