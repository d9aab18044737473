//! The state machine of the node that receives a query. It does no I/O.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stagedex_cache::Cache;
use stagedex_core::Result;
use stagedex_index::Hit;

use crate::api::QueryRequest;
use crate::cost::Cost;
use crate::output::{EncodedRows, OutputFormat, QueryOutput, ResponseRows, Summary};
use crate::pages::PageWindows;
use crate::plan::Plan;
use crate::profile::{PlanProfile, SharedProfile, StepProfile};
use crate::ranking::{Ranking, list_sorted_addresses};
use crate::result_limit::check_column_bytes;
use crate::routing::{add_route, is_routing_cheap};
use crate::snapshot::Snapshot;
use crate::task::{Operation, ShardOutput, ShardResult, ShardTask};

/// A step within these limits takes less than about 200 microseconds.
const MAX_CHEAP_REQUEST_BYTES: usize = 1024;
const MAX_CHEAP_HIT_COUNT: usize = 2000;
const MAX_CHEAP_COLUMN_BYTES: usize = 128 << 10;

pub enum Step {
    /// Run `task` on each of the shards, in any grouping. `cost` is that of one shard.
    Run {
        task: ShardTask,
        shard_indexes: Vec<u32>,
        cost: Cost,
    },
    Done(QueryOutput),
}

pub struct Query {
    cache: Cache,
    snapshot: Arc<Snapshot>,
    request: QueryRequest,
    format: OutputFormat,
    staleness: Duration,
    /// That of the current search.
    plan: Option<Arc<Plan>>,
    /// The columns of the response, which the plan of a window lacks.
    columns: Vec<String>,
    windows: Option<PageWindows>,
    ranking: Ranking,
    /// The rows of the response, once they are known.
    hits: Option<Vec<Hit>>,
    profile: SharedProfile,
    step_start_time: Instant,
}

impl QueryRequest {
    /// Returns `vector`, `text`, `phrase`, `hybrid` or `list`.
    pub fn get_kind(&self) -> &'static str {
        match (&self.vector, &self.text, &self.phrase) {
            (Some(_), None, None) => "vector",
            (Some(_), ..) => "hybrid",
            (None, Some(_), _) => "text",
            (None, _, Some(_)) => "phrase",
            (None, None, None) => "list",
        }
    }
}

impl Query {
    pub(crate) fn new(
        cache: Cache,
        snapshot: Arc<Snapshot>,
        request: QueryRequest,
        format: OutputFormat,
        staleness: Duration,
    ) -> Self {
        Self {
            profile: SharedProfile::default(),
            step_start_time: Instant::now(),
            cache,
            snapshot,
            request,
            format,
            staleness,
            plan: None,
            columns: Vec::new(),
            windows: None,
            ranking: Ranking::default(),
            hits: None,
        }
    }

    /// Records the steps in `profile`. The first is the choice of the version, which took `version_time`.
    pub fn start_profile(&mut self, profile: SharedProfile, version_time: Duration) {
        self.profile = profile;
        let mut profile = self.profile.lock();
        profile.plan = self.describe_plan();
        profile.steps = vec![StepProfile::for_wait("resolve_version", version_time)];
    }

    /// Whether [`Self::advance_query`] is short enough for an async runtime's thread.
    pub fn is_next_step_cheap(&self, results: &[ShardResult]) -> bool {
        let Some(plan) = &self.plan else {
            let texts = [
                &self.request.filter,
                &self.request.text,
                &self.request.phrase,
            ];
            let length: usize = texts.into_iter().flatten().map(String::len).sum();
            return length <= MAX_CHEAP_REQUEST_BYTES
                && is_routing_cheap(&self.snapshot, &self.request);
        };
        let parts = results.iter().flat_map(|result| match &result.output {
            ShardOutput::Complete(_, parts) | ShardOutput::Columns(parts) => &parts[..],
            ShardOutput::Candidates(_) => &[],
        });
        self.windows.is_none()
            && plan.candidate_count * results.len() <= MAX_CHEAP_HIT_COUNT
            && parts.map(|part| part.content.len()).sum::<usize>() <= MAX_CHEAP_COLUMN_BYTES
    }

    /// Returns the next step. The first call gets no results. Each later one gets results that
    /// together cover exactly the shards of the previous step.
    pub fn advance_query(&mut self, results: Vec<ShardResult>) -> Result<Step> {
        let Some(plan) = self.plan.clone() else {
            return self.plan_search();
        };
        self.record_step("wait_for_shards", 0);
        let (mut candidates, mut parts) = (Vec::new(), Vec::new());
        for result in results {
            self.profile.lock().steps.extend(result.steps);
            match result.output {
                ShardOutput::Candidates(shard_candidates) => candidates.push(shard_candidates),
                ShardOutput::Complete(hits, rows) => (self.hits, parts) = (Some(hits), rows),
                ShardOutput::Columns(rows) => parts.extend(rows),
            }
        }
        let mut hits = self.hits.take();
        if hits.is_none() {
            hits = self.ranking.merge_candidates(&plan, candidates)?;
            self.record_step("merge", hits.as_ref().map_or(0, Vec::len));
        } else if let (Some(hits), None) = (&hits, &self.windows) {
            return self.finish_query(&plan, hits, &parts);
        }
        let Some(mut hits) = hits else {
            return self.create_search_step(plan);
        };
        if let Some(mut windows) = self.windows.take() {
            let Some(page) = windows.add_window(hits) else {
                return self.start_window(windows);
            };
            hits = page;
        }
        if hits.is_empty() || self.columns.is_empty() {
            return self.finish_query(&plan, &hits, &[]);
        }
        self.create_column_step(hits)
    }

    fn plan_search(&mut self) -> Result<Step> {
        self.request.validate()?;
        // Before the first append there is no schema to check the query against.
        if self.snapshot.schema().columns.is_empty() {
            return self.encode_response(&ResponseRows::default());
        }
        let plan = Plan::new(self.snapshot.manifest(), &self.request)?;
        self.columns.clone_from(&plan.columns);
        match PageWindows::new(&plan, &self.request) {
            Some(windows) => self.start_window(windows),
            None => self.start_search(plan),
        }
    }

    fn start_window(&mut self, windows: PageWindows) -> Result<Step> {
        let request = self.windows.insert(windows).create_request(&self.request);
        self.start_search(Plan::new(self.snapshot.manifest(), &request)?)
    }

    fn start_search(&mut self, mut plan: Plan) -> Result<Step> {
        self.ranking = Ranking::default();
        add_route(&mut plan, &self.snapshot, &self.cache);
        let plan = Arc::new(plan);
        self.plan = Some(plan.clone());
        self.profile.lock().plan = self.describe_plan();
        self.record_step("plan", 0);
        self.create_search_step(plan)
    }

    fn create_search_step(&self, plan: Arc<Plan>) -> Result<Step> {
        let cost = Cost::for_search(&self.snapshot, &plan)?;
        let operation = match self.ranking.repeated_request.clone() {
            Some(request) => Operation::Repeat(plan, Arc::new(request)),
            None => Operation::Search(plan),
        };
        Ok(self.create_step(operation, (0..self.snapshot.shard_count()).collect(), cost))
    }

    fn create_column_step(&mut self, hits: Vec<Hit>) -> Result<Step> {
        let addresses = list_sorted_addresses(self.hits.insert(hits));
        let cost = Cost::for_columns(&self.snapshot, &self.columns, &addresses)?;
        let groups = addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id());
        let shard_indexes: BTreeSet<_> = groups
            .filter_map(|group| self.snapshot.find_shard_index(group[0].fragment_id()))
            .collect();
        let operation = Operation::ReadColumns {
            columns: self.columns[..].into(),
            addresses: addresses.into(),
        };
        Ok(self.create_step(operation, shard_indexes.into_iter().collect(), cost))
    }

    fn create_step(&self, operation: Operation, shard_indexes: Vec<u32>, cost: Cost) -> Step {
        let task = ShardTask {
            operation,
            format: self.format,
        };
        Step::Run {
            task,
            shard_indexes,
            cost,
        }
    }

    fn finish_query(&mut self, plan: &Plan, hits: &[Hit], parts: &[EncodedRows]) -> Result<Step> {
        check_column_bytes(parts.iter().map(|part| part.column_bytes).sum(), hits.len())?;
        let columns = std::mem::take(&mut self.columns);
        self.encode_response(&ResponseRows {
            hits,
            value_field: plan.get_value_field(),
            columns: &columns,
            parts,
        })
    }

    fn encode_response(&mut self, rows: &ResponseRows<'_>) -> Result<Step> {
        let profile = (self.request.profile == Some(true)).then(|| self.profile.lock().clone());
        let summary = Summary {
            version: self.snapshot.manifest().version.number,
            indexes: self.snapshot.build_ids.clone(),
            staleness_ms: self.staleness.as_millis() as u64,
            flat_scan_row_count: self
                .plan
                .as_ref()
                .map_or(0, |plan| self.count_uncovered_rows(plan)),
            profile: profile.map(Box::new),
        };
        Ok(Step::Done(self.format.encode_response(
            self.snapshot.schema(),
            summary,
            rows,
        )?))
    }

    /// Counts the live rows outside the indexes that rank the query or, if nothing ranks it, that
    /// filter it.
    fn count_uncovered_rows(&self, plan: &Plan) -> u64 {
        let snapshot = &self.snapshot;
        let vector_position = plan.vector.iter().map(|vector| vector.index_position);
        let text_position = plan.get_text_sources().iter().map(|it| it.index_position);
        let mut positions: Vec<_> = vector_position.chain(text_position).collect();
        if positions.is_empty() {
            for (_, indexes) in plan.list_filter_indexes(snapshot.manifest()) {
                let count_rows = |&position: &usize| snapshot.count_uncovered_rows(&[position]);
                positions.push(indexes.into_iter().min_by_key(count_rows));
            }
        }
        match positions.into_iter().collect::<Option<Vec<_>>>() {
            Some(positions) => snapshot.count_uncovered_rows(&positions),
            None => snapshot.count_live_rows(),
        }
    }

    fn record_step(&mut self, name: &str, row_count: usize) {
        let start_time = std::mem::replace(&mut self.step_start_time, Instant::now());
        let step = StepProfile::new(name, start_time, row_count);
        self.profile.lock().steps.push(step);
    }

    fn describe_plan(&self) -> PlanProfile {
        let mut profile = PlanProfile {
            kind: self.request.get_kind().into(),
            shard_count: self.snapshot.shard_count(),
            ..PlanProfile::default()
        };
        let (Some(plan), manifest) = (&self.plan, self.snapshot.manifest()) else {
            return profile;
        };
        let get_name = |position: usize| manifest.indexes[position].spec.name.clone();
        profile.vector_index = plan
            .vector
            .as_ref()
            .and_then(|it| it.index_position)
            .map(get_name);
        let sources = plan.get_text_sources().iter();
        let mut text_indexes = sources.filter_map(|it| it.index_position).map(get_name);
        profile.text_index = text_indexes.next();
        profile.other_text_indexes = text_indexes.collect();
        profile.candidate_count = plan.candidate_count as u64;
        for (column, positions) in plan.list_filter_indexes(manifest) {
            if positions.is_empty() && column != manifest.schema.key {
                profile.unindexed_filter_columns.push(column.into());
            }
            profile
                .scalar_indexes
                .extend(positions.into_iter().map(get_name));
        }
        profile
    }
}
