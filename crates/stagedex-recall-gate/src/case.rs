//! A data set with the settings of its index and of its queries.

use std::sync::Arc;

use anyhow::Result;
use stagedex_core::Metric;

use crate::dataset::Dataset;
use crate::sampler::Sampler;

pub const ALL_METRICS: &[Metric] = &[Metric::L2, Metric::Cosine, Metric::Dot];

type CreateDataset = dyn Fn(&Sampler) -> Result<Dataset> + Send + Sync;

#[derive(Clone)]
pub struct Case {
    pub name: String,
    /// The parameters of a case that a seed decided.
    pub description: Option<String>,
    pub(crate) create_dataset: Arc<CreateDataset>,
    pub(crate) metric: Metric,
    /// Each shard has consecutive rows.
    pub(crate) shard_count: usize,
    pub(crate) limit: usize,
    /// Whether the queries also run with each of the standard filters and deletes.
    pub(crate) has_filters: bool,
    /// Whether a rebuild follows the appends.
    pub(crate) has_rebuild: bool,
}

impl Case {
    pub(crate) fn new(
        name: impl Into<String>,
        generate: impl Fn(&Sampler) -> Dataset + Send + Sync + 'static,
    ) -> Self {
        Self::from_source(name.into(), Arc::new(move |sampler| Ok(generate(sampler))))
    }

    pub(crate) fn from_source(name: String, create_dataset: Arc<CreateDataset>) -> Self {
        Self {
            name,
            description: None,
            create_dataset,
            metric: Metric::L2,
            shard_count: 1,
            limit: 10,
            has_filters: false,
            has_rebuild: false,
        }
    }

    #[must_use]
    pub fn with_shards(self, shard_count: usize) -> Self {
        Self {
            name: format!("{}_{shard_count}_shards", self.name),
            shard_count,
            ..self
        }
    }

    pub(crate) fn with_limit(self, limit: usize) -> Self {
        Self {
            name: format!("{}_limit_{limit}", self.name),
            limit,
            ..self
        }
    }

    pub(crate) fn with_filters(self) -> Self {
        Self {
            name: format!("{}_filtered", self.name),
            has_filters: true,
            ..self
        }
    }

    pub(crate) fn with_rebuild(self) -> Self {
        Self {
            name: format!("{}_rebuilt", self.name),
            has_rebuild: true,
            ..self
        }
    }

    /// Returns one case for each of `metrics`.
    pub(crate) fn expand_metrics(self, metrics: &[Metric]) -> Vec<Self> {
        let create_case = |&metric| Self {
            name: format!("{}_{metric:?}", self.name).to_lowercase(),
            metric,
            ..self.clone()
        };
        metrics.iter().map(create_case).collect()
    }
}
