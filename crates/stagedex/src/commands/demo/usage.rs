//! The processor time, memory and store traffic of a cluster's processes.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;
use stagedex_storage::StoreCounters;

use crate::api::ProcessUsage;
use crate::local_cluster::{LocalCluster, ProcessInfo, Role};

#[derive(Debug, Default, Serialize)]
pub struct RoleUsage {
    pub cpu_seconds: f64,
    /// The highest resident size of any one process since it started.
    pub peak_memory_bytes: u64,
    /// For the store, the requests that it served; for other roles, those that they sent.
    pub request_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

pub struct UsageSnapshot(BTreeMap<(Role, usize), ProcessUsage>);

impl UsageSnapshot {
    /// Asks every process but the `excluded` ones, which cannot answer.
    pub async fn take(cluster: &LocalCluster, excluded: &[&ProcessInfo]) -> Result<Self> {
        let mut usages = BTreeMap::new();
        for process in cluster.list_processes() {
            let id = (process.role, process.index);
            if excluded.iter().all(|other| (other.role, other.index) != id) {
                let client = cluster.create_client_for([&process.metrics_url]);
                usages.insert(id, client.get_usage().await?);
            }
        }
        Ok(Self(usages))
    }

    /// Returns each role's usage since `earlier`, which holds every process of `self`.
    pub fn subtract(&self, earlier: &Self) -> BTreeMap<Role, RoleUsage> {
        let mut roles = BTreeMap::<_, RoleUsage>::new();
        for (id, end) in &self.0 {
            let (start, role) = (&earlier.0[id], roles.entry(id.0).or_default());
            role.cpu_seconds += end.cpu_seconds - start.cpu_seconds;
            role.peak_memory_bytes = role.peak_memory_bytes.max(end.peak_memory_bytes);
            role.request_count += end.store.request_count() - start.store.request_count();
            role.read_bytes += end.store.read_bytes - start.store.read_bytes;
            role.written_bytes += end.store.written_bytes - start.store.written_bytes;
        }
        roles
    }

    /// Returns the store traffic of each stage's tasks since `earlier`.
    pub fn subtract_stages(&self, earlier: &Self) -> BTreeMap<String, StoreCounters> {
        let mut stages = BTreeMap::<_, StoreCounters>::new();
        for (id, usage) in &self.0 {
            for (stage, &end) in &usage.stages {
                let start = earlier.0[id].stages.get(stage).copied();
                let total = stages.entry(stage.clone()).or_default();
                *total = *total + (end - start.unwrap_or_default());
            }
        }
        stages
    }
}
