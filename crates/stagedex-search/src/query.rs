//! The state machine of the node that receives a query. It does no I/O.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use serde_json::value::RawValue;
use stagedex_cache::Cache;
use stagedex_core::{Error, Result, RowAddress};
use stagedex_index::Hit;
use stagedex_text::{AlternativeCounts, TermExpansion};

use crate::api::{FacetCount, QueryRequest};
use crate::collapse::CollapseWindows;
use crate::collector::{Collected, RowValues, create_empty_facet};
use crate::copy_lookup::cache_filters;
use crate::cost::Cost;
use crate::hit_list::list_sorted_addresses;
use crate::output::{OutputFormat, QueryOutput, ResponseRows, Summary};
use crate::pages::PageWindows;
use crate::plan::Plan;
use crate::preparation::{Preparation, Prepared};
use crate::profile::{PlanProfile, SharedProfile, StepProfile};
use crate::projection::{ProjectedRows, Projection};
use crate::ranking::{Candidates, Ranking, RepeatedRequest};
use crate::result_limit::check_column_bytes;
use crate::routing::{add_route, is_routing_cheap};
use crate::snapshot::Snapshot;
use crate::task::{Operation, ShardOutput, ShardResult, ShardTask};
use crate::vector_key::create_absent_key_error;

/// A step within these limits takes less than about 200 microseconds.
const MAX_CHEAP_REQUEST_BYTES: usize = 1024;
const MAX_CHEAP_HIT_COUNT: usize = 2000;
const MAX_CHEAP_COLUMN_BYTES: usize = 128 << 10;
const FACET_ENTRY_MERGE_TIME: Duration = Duration::from_nanos(500);

pub enum Step {
    /// Run `task` on each of the shards, in any grouping. `cost` is that of one shard.
    Run {
        task: ShardTask,
        shard_indexes: Vec<u32>,
        cost: Cost,
    },
    Done(QueryOutput),
}

/// The searches of a page that one search does not give.
enum Windows {
    Pages(PageWindows),
    Collapse(CollapseWindows),
}

/// What the query waits for.
enum Stage {
    Search(Option<Windows>),
    /// The values by which to collapse the hits of a window.
    Values(CollapseWindows, Vec<Hit>),
    /// The columns of the rows of the response.
    Columns(Vec<Hit>),
}

pub struct Query {
    cache: Cache,
    snapshot: Arc<Snapshot>,
    request: QueryRequest,
    format: OutputFormat,
    staleness: Duration,
    /// That of the current search.
    plan: Option<Arc<Plan>>,
    /// That of the response, which the plan of a window lacks.
    projection: Projection,
    preparation: Preparation,
    stage: Stage,
    ranking: Ranking,
    match_count: Option<u64>,
    facets: Option<Vec<Vec<FacetCount>>>,
    profile: SharedProfile,
    step_start_time: Instant,
}

impl QueryRequest {
    /// Returns `vector`, `text`, `phrase`, `hybrid` or `list`.
    pub fn get_kind(&self) -> &'static str {
        match (self.has_vector(), &self.text, &self.phrase) {
            (true, None, None) => "vector",
            (true, ..) => "hybrid",
            (false, Some(_), _) => "text",
            (false, _, Some(_)) => "phrase",
            (false, None, None) => "list",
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
            projection: Projection::default(),
            preparation: Preparation::default(),
            stage: Stage::Search(None),
            ranking: Ranking::default(),
            match_count: None,
            facets: None,
        }
    }

    /// Returns the column and the `f32` values of the vector that a finished query searched for.
    pub fn get_searched_vector(&self) -> Option<(&str, &[u8])> {
        let plan = self.plan.as_ref()?.source.vector.as_ref()?;
        Some((&plan.column, bytemuck::cast_slice(&plan.query.vector)))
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
            let boost_filters = self
                .request
                .boosts
                .iter()
                .flatten()
                .map(|boost| &boost.filter);
            let length: usize = texts
                .into_iter()
                .chain(boost_filters)
                .flatten()
                .map(String::len)
                .sum();
            let entry_counts = results.iter().map(|result| match &result.output {
                ShardOutput::Alternatives(lists) => {
                    lists.iter().map(AlternativeCounts::count_entries).sum()
                }
                ShardOutput::Completions(counts) => counts.count_entries(),
                _ => 0,
            });
            let facets = self.request.facets.iter().flatten();
            let bound_count: usize = facets.flat_map(|facet| &facet.bounds).map(Vec::len).sum();
            return length + bound_count + self.request.count_synonym_bytes()
                <= MAX_CHEAP_REQUEST_BYTES
                && entry_counts.sum::<usize>() <= MAX_CHEAP_HIT_COUNT
                && is_routing_cheap(&self.snapshot, &self.request);
        };
        let (mut hit_count, mut column_bytes) = (plan.source.candidate_count * results.len(), 0);
        let count_bytes =
            |rows: &ProjectedRows| rows.count_bytes(|part| part.content.len() as u64) as usize;
        for result in results {
            match &result.output {
                ShardOutput::Candidates(it) => hit_count += it.collected.count_facet_entries(),
                ShardOutput::Complete(_, collected, parts) => {
                    hit_count += collected.count_facet_entries();
                    column_bytes += count_bytes(parts);
                }
                ShardOutput::Values(_)
                | ShardOutput::Vectors(_)
                | ShardOutput::Alternatives(_)
                | ShardOutput::Completions(_) => {
                    return false;
                }
                ShardOutput::Columns(parts) => column_bytes += count_bytes(parts),
            }
        }
        !matches!(self.stage, Stage::Search(Some(_)))
            && hit_count <= MAX_CHEAP_HIT_COUNT
            && column_bytes <= MAX_CHEAP_COLUMN_BYTES
    }

    /// The estimate of a task cannot include this, since it does not know the number of distinct values.
    pub fn estimate_facet_merge_time(results: &[ShardResult]) -> Duration {
        let entry_counts = results.iter().map(|result| match &result.output {
            ShardOutput::Candidates(it) => it.collected.count_facet_entries(),
            ShardOutput::Complete(_, collected, _) => collected.count_facet_entries(),
            _ => 0,
        });
        FACET_ENTRY_MERGE_TIME.mul_f64(entry_counts.sum::<usize>() as f64)
    }

    /// Returns the next step. The first call gets no results. Each later one gets results that
    /// together cover exactly the shards of the previous step.
    pub fn advance_query(&mut self, results: Vec<ShardResult>) -> Result<Step> {
        let Some(plan) = self.plan.clone() else {
            return self.plan_search(results);
        };
        self.record_step("wait_for_shards", 0);
        let (mut candidates, mut values, mut parts) =
            (Vec::new(), RowValues::new(), ProjectedRows::default());
        let mut complete = None;
        for result in results {
            self.profile.lock().steps.extend(result.steps);
            match result.output {
                ShardOutput::Candidates(shard_candidates) => candidates.push(shard_candidates),
                ShardOutput::Complete(hits, collected, rows) => {
                    (complete, parts) = (Some((hits, collected)), rows)
                }
                ShardOutput::Values(shard_values) => values.extend(shard_values),
                ShardOutput::Columns(rows) => parts.add_rows(rows),
                ShardOutput::Vectors(_)
                | ShardOutput::Alternatives(_)
                | ShardOutput::Completions(_) => {
                    return Err(Error::internal("a search got the result of a lookup"));
                }
            }
        }
        if matches!(self.stage, Stage::Search(_)) && complete.is_none() {
            let hits = self.merge_candidates(&plan, candidates)?;
            self.record_step("merge", hits.as_ref().map_or(0, Vec::len));
            let Some(hits) = hits else {
                return self.create_search_step(plan);
            };
            complete = Some((hits, std::mem::take(&mut self.ranking.collected)));
        }
        let (hits, collected) = complete.unwrap_or_default();
        self.record_totals(&plan, &collected)?;
        let page = match std::mem::replace(&mut self.stage, Stage::Search(None)) {
            Stage::Search(None) => hits,
            Stage::Search(Some(Windows::Pages(mut windows))) => match windows.add_window(hits) {
                Some(page) => page,
                None => return self.start_window(Windows::Pages(windows)),
            },
            Stage::Search(Some(Windows::Collapse(windows))) => {
                return self.create_value_step(windows, hits);
            }
            Stage::Values(mut windows, hits) => match windows.add_window(hits, values)? {
                Some(page) => page,
                None => return self.start_window(Windows::Collapse(windows)),
            },
            Stage::Columns(page) => return self.finish_query(&plan, &page, parts),
        };
        if page.is_empty() || self.projection.is_empty() || !parts.is_empty() {
            return self.finish_query(&plan, &page, parts);
        }
        self.create_column_step(page)
    }

    /// Like [`Ranking::merge_candidates`], but it omits a lookup of copies that needs no shard.
    fn merge_candidates(
        &mut self,
        plan: &Plan,
        mut shards: Vec<Candidates>,
    ) -> Result<Option<Vec<Hit>>> {
        for candidates in shards.iter_mut().filter(|it| !it.code_filters.is_empty()) {
            cache_filters(&self.cache, std::mem::take(&mut candidates.code_filters));
        }
        let hits = self
            .ranking
            .merge_candidates(&self.snapshot, plan, shards)?;
        if hits.is_none()
            && let Some(RepeatedRequest::Copies(lookup)) = &mut self.ranking.repeated_request
            && let Some(position) = plan.source.vector.as_ref().and_then(|it| it.index_position)
        {
            lookup.choose_shards(&self.snapshot, position, &self.cache);
            if lookup.shard_indexes.is_empty() {
                return self
                    .ranking
                    .merge_candidates(&self.snapshot, plan, Vec::new());
            }
        }
        Ok(hits)
    }

    /// Keeps the totals of the first search.
    fn record_totals(&mut self, plan: &Plan, collected: &Collected) -> Result<()> {
        if self.request.count == Some(true) {
            self.match_count.get_or_insert(collected.match_count);
        }
        if self.request.facets.is_some() && self.facets.is_none() {
            self.facets = Some(plan.collectors.describe_facets(
                self.snapshot.schema(),
                &self.request,
                collected,
            )?);
        }
        Ok(())
    }

    /// `results` are those of a lookup that the plan depends on, or empty at the start.
    fn plan_search(&mut self, results: Vec<ShardResult>) -> Result<Step> {
        if results.is_empty() {
            self.request.validate()?;
        } else {
            self.record_step("wait_for_shards", 0);
        }
        let (manifest, request) = (self.snapshot.manifest(), &mut self.request);
        // Before the first append there is no schema to check the query against.
        if manifest.schema.columns.is_empty() {
            if let Some(key) = &request.vector_key {
                return Err(create_absent_key_error(key));
            }
            self.match_count = (request.count == Some(true)).then_some(0);
            self.facets = request
                .facets
                .as_ref()
                .map(|facets| facets.iter().map(create_empty_facet).collect());
            return self.encode_response(&ResponseRows::default(), Vec::new());
        }
        let mut outputs = Vec::new();
        for result in results {
            self.profile.lock().steps.extend(result.steps);
            outputs.push(result.output);
        }
        let plan = match self
            .preparation
            .advance_lookups(manifest, request, outputs)?
        {
            Prepared::Plan(plan) => *plan,
            Prepared::Lookup(operation) => return Ok(self.create_lookup_step(operation)),
        };
        self.projection.clone_from(&plan.fetch.projection);
        let windows = CollapseWindows::new(manifest, &plan, request)?.map(Windows::Collapse);
        match windows.or_else(|| PageWindows::new(&plan, request).map(Windows::Pages)) {
            Some(windows) => self.start_window(windows),
            None => self.start_search(plan),
        }
    }

    fn start_window(&mut self, windows: Windows) -> Result<Step> {
        let (manifest, request) = (self.snapshot.manifest(), &self.request);
        let lookups = &self.preparation.results;
        let plan = match &windows {
            Windows::Pages(windows) => windows.create_plan(manifest, request, lookups)?,
            Windows::Collapse(windows) => windows.create_plan(manifest, request, lookups)?,
        };
        self.stage = Stage::Search(Some(windows));
        self.start_search(plan)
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

    fn create_lookup_step(&mut self, operation: Operation) -> Step {
        let cost = match &operation {
            Operation::CountAlternatives(plan, limit) => Cost::for_lookups(
                plan.find_expansion()
                    .map_or(0, TermExpansion::count_lookups),
                *limit,
            ),
            Operation::CountCompletions(plan, _, limit) => {
                Cost::for_completions(&self.snapshot, plan, *limit)
            }
            _ => Cost::for_lookups(1, 1),
        };
        self.record_step("plan", 0);
        self.create_step(operation, (0..self.snapshot.shard_count()).collect(), cost)
    }

    fn create_search_step(&self, plan: Arc<Plan>) -> Result<Step> {
        let repeated_request = self.ranking.repeated_request.as_ref();
        let cost = match repeated_request {
            Some(RepeatedRequest::Copies(lookup)) => {
                Cost::for_copies(&self.snapshot, &plan, lookup)
            }
            _ => Cost::for_search(&self.snapshot, &plan)?,
        };
        let shard_indexes = match repeated_request.and_then(|it| it.get_shards()) {
            Some(indexes) => indexes.to_vec(),
            None => (0..self.snapshot.shard_count()).collect(),
        };
        let operation = match repeated_request.cloned() {
            Some(request) => Operation::Repeat(plan, Arc::new(request)),
            None => Operation::Search(plan),
        };
        Ok(self.create_step(operation, shard_indexes, cost))
    }

    fn create_value_step(&mut self, windows: CollapseWindows, hits: Vec<Hit>) -> Result<Step> {
        let (column, addresses) = (windows.column.clone(), list_sorted_addresses(&hits));
        self.stage = Stage::Values(windows, hits);
        if addresses.is_empty() {
            return self.advance_query(Vec::new());
        }
        let cost = Cost::for_columns(&self.snapshot, std::slice::from_ref(&column), &addresses)?;
        let shard_indexes = self.list_shards(&addresses);
        Ok(self.create_step(
            Operation::ReadValues {
                column,
                addresses: addresses.into(),
            },
            shard_indexes,
            cost,
        ))
    }

    fn create_column_step(&mut self, hits: Vec<Hit>) -> Result<Step> {
        let addresses = list_sorted_addresses(&hits);
        self.stage = Stage::Columns(hits);
        let cost = Cost::for_columns(
            &self.snapshot,
            &self.projection.list_read_columns(),
            &addresses,
        )?;
        let shard_indexes = self.list_shards(&addresses);
        let operation = Operation::ReadColumns {
            projection: self.projection.clone().into(),
            addresses: addresses.into(),
        };
        Ok(self.create_step(operation, shard_indexes, cost))
    }

    /// Returns the indexes of the shards that have any of the ascending `addresses`.
    fn list_shards(&self, addresses: &[RowAddress]) -> Vec<u32> {
        let groups = addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id());
        let indexes =
            groups.filter_map(|group| self.snapshot.find_shard_index(group[0].fragment_id()));
        BTreeSet::from_iter(indexes).into_iter().collect()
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

    fn finish_query(&mut self, plan: &Plan, hits: &[Hit], rows: ProjectedRows) -> Result<Step> {
        check_column_bytes(rows.count_bytes(|part| part.column_bytes), hits.len())?;
        let Projection {
            columns,
            highlights,
        } = std::mem::take(&mut self.projection);
        let mut objects = HashMap::from_iter(rows.highlights);
        let take_object = |hit: &Hit| {
            let object = objects.remove(&hit.address).unwrap_or_default();
            RawValue::from_string(object).map_err(Error::internal)
        };
        let highlighted_hits = hits.iter().filter(|_| !highlights.is_empty());
        let highlights = highlighted_hits.map(take_object).collect::<Result<_>>()?;
        let rows = ResponseRows {
            hits,
            value_field: plan.get_value_field(),
            columns: &columns,
            parts: &rows.parts,
        };
        self.encode_response(&rows, highlights)
    }

    fn encode_response(
        &mut self,
        rows: &ResponseRows<'_>,
        highlights: Vec<Box<RawValue>>,
    ) -> Result<Step> {
        let profile = (self.request.profile == Some(true)).then(|| self.profile.lock().clone());
        let summary = Summary {
            version: self.snapshot.manifest().version.number,
            indexes: self.snapshot.build_ids.clone(),
            staleness_ms: self.staleness.as_millis() as u64,
            flat_scan_row_count: self
                .plan
                .as_ref()
                .map_or(0, |plan| self.count_uncovered_rows(plan)),
            match_count: self.match_count,
            facets: self.facets.take(),
            highlights: self.request.highlight.is_some().then_some(highlights),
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
        let vector_position = plan
            .source
            .vector
            .iter()
            .map(|vector| vector.index_position);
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
            .source
            .vector
            .as_ref()
            .and_then(|it| it.index_position)
            .map(get_name);
        let sources = plan.get_text_sources().iter();
        let mut text_indexes = sources.filter_map(|it| it.index_position).map(get_name);
        profile.text_index = text_indexes.next();
        profile.other_text_indexes = text_indexes.collect();
        profile.candidate_count = plan.source.candidate_count as u64;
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
