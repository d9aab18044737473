//! The part of a search that depends only on the query and the model, done once for all shards.

use serde::{Deserialize, Serialize};

/// The nearest partitions of a query. A route changes the cost of a search, and never its result: a
/// search without one, or one that needs more partitions, computes the same order itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route {
    pub(crate) model_key: u128,
    /// The length of the first stage of the order.
    pub(crate) first_length: usize,
    /// Whole stages, nearest first.
    pub(crate) partitions: Vec<u32>,
}
