//! Answers the requests of other processes.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use stagedex_core::{Error, Result, codec};
use stagedex_table::{Change, ManifestDelta, VersionRecord};
use tokio::sync::OnceCell;

use crate::backend::Backend;
use crate::catalog::{AnnouncedContent, Table};
use crate::eviction::EvictionRole;
use crate::load_plan::DemandKey;
use crate::node::Node;
use crate::ownership::iterate_shards;
use crate::peers::POLL_DURATION;
use crate::protocol::{
    PollResponse, PreparationState, PrepareRequest, Progress, Request, ShardProgress, TaskRequest,
    TaskResponse,
};
use crate::readiness::MAX_UTILIZATION;
use crate::session::Session;

fn encode_response(result: Result<impl Serialize>) -> Bytes {
    codec::encode(&Some(result))
}

impl<B: Backend> Node<B> {
    pub async fn handle_request(self: &Arc<Self>, message: &[u8]) -> Bytes {
        let request = match codec::decode::<(u64, Request)>(message) {
            Ok((id, request)) if id == self.own_peer.address.instance_id => request,
            _ => return codec::encode(&None::<()>),
        };
        match request {
            Request::Ping => encode_response(Ok(self.admission.report_load())),
            Request::PollStatus {
                sender,
                known_revision,
            } => {
                if let Some(address) = sender {
                    self.peers.add_peer(&address);
                }
                encode_response(Ok(self.poll_status(known_revision).await))
            }
            Request::GetAssignment => encode_response(Ok(self.get_assignment())),
            Request::Prepare(request) => {
                encode_response(Box::pin(self.prepare_change(request)).await)
            }
            Request::EndAnnouncement {
                table,
                transaction,
                committed_version,
            } => {
                if let Some(table) = self.catalog.find_table(&table) {
                    table.end_announcement(transaction, committed_version);
                }
                encode_response(Ok(()))
            }
            Request::PushManifest {
                table,
                version,
                delta,
            } => {
                self.receive_manifest(&table, &version, &delta);
                encode_response(Ok(()))
            }
            Request::RunTask(request) => {
                // Each wrapper of an unboxed future would hold and copy it once more.
                let start_attempt = || {
                    Box::pin(async {
                        let response = self.run_task(&request).await?;
                        codec::try_encode(&Some(Ok::<_, Error>(response)))
                    })
                };
                let result = self
                    .memory
                    .run_job(request.timeout / 2, start_attempt)
                    .await;
                result.unwrap_or_else(|error| encode_response(Err::<(), _>(error)))
            }
            Request::GetQuerySample(request) => {
                let now = self.environment().now();
                encode_response(Ok(self.query_samples.read_sample(now, &request)))
            }
            Request::InvalidateIncarnation { table, incarnation } => {
                self.query_samples.remove_table(&table, Some(incarnation));
                self.catalog
                    .reader
                    .invalidate_incarnation(&table, incarnation);
                encode_response(Ok(()))
            }
            Request::InvalidateTable(table) => {
                self.query_samples.remove_table(&table, None);
                self.catalog.reader.invalidate_table(&table);
                encode_response(Ok(()))
            }
        }
    }

    async fn poll_status(&self, known_revision: Option<u64>) -> PollResponse {
        let changed = self.status_changed.notified();
        let find_new = || Some(self.get_status()).filter(|it| Some(it.revision) != known_revision);
        if find_new().is_none() {
            self.environment().timeout(POLL_DURATION, changed).await;
        }
        PollResponse {
            status: find_new(),
            job_times: self.own_peer.get_job_times(),
            busy_thread_count: self.admission.measure_busy_threads(None),
            load: self.admission.report_load(),
        }
    }

    fn receive_manifest(&self, name: &str, version: &VersionRecord, delta: &ManifestDelta) {
        let (reader, table) = (&self.catalog.reader, self.catalog.get_table(name));
        if let Some(manifest) = reader.loader().import_manifest(name, delta) {
            table.add_version(version, &manifest);
        }
        reader.request_refresh(name);
    }

    async fn prepare_change(&self, request: PrepareRequest) -> Result<Option<Progress>> {
        let (transaction, revision) = (request.transaction, request.revision);
        let table = self.catalog.get_table(&request.table);
        if !table.renew_announcement(transaction, revision) {
            let Some(change) = &request.change else {
                return Ok(None);
            };
            let content = self.resolve_change(&table.name, change.decode()?).await?;
            let mut files = None;
            if !request.files.is_empty() {
                files = Some(self.backend.receive_files(request.files).await?);
            }
            table.add_announcement(transaction, revision, content, request.flags, files);
        }
        let known_state = request.known_state.unwrap_or_default();
        let wait_for_progress = async {
            loop {
                let reconciled = self.reconciled.notified();
                if self.get_preparation_state(&table, revision) != known_state {
                    return;
                }
                reconciled.await;
            }
        };
        let environment = self.environment();
        environment.timeout(POLL_DURATION, wait_for_progress).await;
        let utilization = self.admission.measure_utilization();
        let thread_count = self.get_status().capacity.thread_count as f64;
        let measure_utilization = |table| self.admission.measure_busy_threads(table) / thread_count;
        let state = self.get_preparation_state(&table, revision);
        let (crowded_shards, served_owner_count) = self
            .describe_displacement(&table, revision)
            .unwrap_or_default();
        Ok(Some(Progress {
            state,
            mean_utilization: measure_utilization(None),
            table_utilization: measure_utilization(Some(&table.name)),
            crowded_shards,
            served_owner_count,
            loaded_bytes: self.loader.count_loaded_bytes(),
            utilization,
            unmerged_count: if utilization > MAX_UTILIZATION {
                table.count_unmerged_segments()
            } else {
                0
            },
        }))
    }

    /// Returns [`Progress::crowded_shards`] and [`Progress::served_owner_count`].
    fn describe_displacement(
        &self,
        table: &Table<B>,
        revision: u64,
    ) -> Option<(BTreeSet<u32>, Option<usize>)> {
        let preview = table
            .find_preview(revision)
            .filter(|it| it.defers_displacement)?;
        let assignment = self.view.read().as_ref()?.assignment.clone();
        let assigned = assignment.find_table(&table.name)?;
        let resharding = assigned.find_resharding_to(preview.shard_count);
        let served = resharding.and_then(|it| assigned.find_layout(it.served_shard_count));
        let owner_counts = served.into_iter().flatten().map(|shard| shard.owners.len());
        let progress = self.loader.get_progress();
        let list_incomplete = |revision| {
            let incomplete = progress.iter().filter(|(key, it)| {
                key.shard.table == table.name
                    && key.revision == revision
                    && it.is_search_resource_missing
            });
            BTreeSet::from_iter(incomplete.map(|(key, _)| key.shard.index))
        };
        // A node that already reads the store for searches has no replica to lose.
        let mut crowded_shards = list_incomplete(Some(revision));
        if !list_incomplete(None).is_empty() {
            crowded_shards.clear();
        }
        Some((crowded_shards, owner_counts.max()))
    }

    async fn resolve_change(&self, table: &str, change: Change) -> Result<AnnouncedContent> {
        if let Change::Restore { version, .. } = change {
            let reader = &self.catalog.reader;
            if let Some(record) = reader.find_version(table, version).await? {
                let manifest = reader.loader().load_manifest(table, &record).await?;
                return Ok(AnnouncedContent::Manifest(manifest));
            }
        }
        Ok(AnnouncedContent::Change(Arc::new(change)))
    }

    fn get_preparation_state(&self, table: &Table<B>, revision: u64) -> PreparationState {
        let Some(preview) = table.find_preview(revision) else {
            return PreparationState::Unknown;
        };
        // The loader's progress does not yet follow a later assignment than this one.
        let Some(tier) = self.view.read().clone() else {
            return PreparationState::Unknown;
        };
        let views = tier.tables.get(&table.name);
        if !views.is_some_and(|it| it.announced.contains_key(&revision)) {
            return PreparationState::Unknown;
        }
        let assignment = &tier.assignment;
        let assigned = assignment.find_table(&table.name);
        if !preview.is_needed(assigned.is_some_and(|table| table.is_queried)) {
            return PreparationState::NotNeeded;
        }
        let assigned = assigned.filter(|table| {
            let resharding = table.find_resharding_to(preview.shard_count);
            !preview.is_final() || resharding.is_none_or(|it| it.is_switching)
        });
        let Some(layout) = assigned.and_then(|it| it.find_layout(preview.shard_count)) else {
            return PreparationState::Unassigned;
        };
        let (all_progress, mut shards) = (self.loader.get_progress(), Vec::new());
        for (shard, assigned) in iterate_shards(&table.name, preview.shard_count).zip(layout) {
            let [committed, progress] = [None, Some(revision)].map(|revision| {
                let shard = shard.clone();
                all_progress.get(&DemandKey { shard, revision })
            });
            if let Some(error) = progress.and_then(|progress| progress.damage.clone()) {
                return PreparationState::Damaged(error);
            }
            let awaits_eviction = tier.eviction_roles.get(&shard) == Some(&EvictionRole::Pending)
                && progress.is_some_and(|it| it.is_search_resource_missing);
            shards.push(ShardProgress {
                owners: assigned.owners.clone(),
                has_change: progress.is_some_and(|it| it.has_change(committed)) && !awaits_eviction,
                is_ready: progress.is_some_and(|progress| progress.loading_count == 0),
                loses_replica: progress.is_some_and(|it| it.is_search_resource_missing)
                    && committed.is_some_and(|it| !it.is_search_resource_missing),
            });
        }
        PreparationState::Assigned {
            assignment_epoch: assignment.epoch,
            shards,
        }
    }

    async fn run_task(
        self: &Arc<Self>,
        request: &TaskRequest,
    ) -> Result<TaskResponse<B::TaskResult>> {
        let (name, version) = (&*request.table, request.version);
        let (loader, table) = (self.catalog.reader.loader(), self.catalog.get_table(name));
        let view = table.find_view(&version).or_else(|| {
            let import = || loader.import_manifest(name, request.manifest.as_ref()?);
            let manifest = loader.find_manifest(name, &version).or_else(import)?;
            Some(table.add_version(&version, &manifest))
        });
        let Some(mut view) = view else {
            return Ok(TaskResponse::MissingManifest(loader.find_latest_id(name)));
        };
        if let Some(build) = &request.staged_build {
            let reader = &self.catalog.reader;
            let loading = table.load_staged_view(reader, &version, &view.manifest, build);
            view = loading.await?;
        }
        // The entry node can read from the store if this one cannot.
        let is_forced = request.is_forced && !table.is_stale();
        let session = Session {
            node: self.clone(),
            table,
            version,
            staged_build: request.staged_build.clone(),
            view,
            deadline: self.environment().now() + request.timeout,
            is_cache_only: request.is_cache_only,
            answering_peers: Mutex::default(),
            permit: OnceCell::new(),
            times: Mutex::default(),
        };
        let task = codec::try_decode(&request.task)?;
        let run = pin!(session.run_locally(&task, &request.shard_indexes, request.cost, is_forced));
        let result = self.environment().timeout(request.timeout, run).await;
        let result = result.ok_or_else(|| Error::unavailable("the query exceeded timeout_ms"))?;
        let (result, times) = result?;
        Ok(TaskResponse::Done {
            result,
            times,
            load: self.admission.report_load(),
        })
    }
}
