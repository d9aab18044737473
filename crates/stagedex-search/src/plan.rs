//! Checks a query against one version and chooses its indexes.

use serde::{Deserialize, Serialize};
use stagedex_core::{Column, ColumnType, Error, IndexKind, Metric, Result, RowAddress, Schema};
use stagedex_scalar::Filter;
use stagedex_table::Manifest;
use stagedex_text::{Alternatives, MatchMode, TermExpansion};
use stagedex_vector::{Route, VectorQuery};

use crate::api::QueryRequest;
use crate::boost::{Boost, compute_max_factor};
use crate::collector::Collectors;
use crate::output::ValueField;
use crate::projection::Projection;
use crate::text_plan::{TextInputs, TextPlan, TextSource, plan_text_matches};

/// The default `candidate_count` of a hybrid query, and of one that counts, boosts, sorts or collapses its
/// matches, is at least this.
pub(crate) const MIN_FUSED_ROW_COUNT: usize = 100;
const VECTOR_TYPE_HINT: &str = "for a column of embeddings, create the table with a schema that gives \
                                it the type vector[DIMENSION]";

#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    pub source: SourcePlan,
    pub collectors: Collectors,
    pub fetch: FetchPlan,
}

/// Which rows match, and how they rank.
#[derive(Serialize, Deserialize)]
pub(crate) struct SourcePlan {
    pub vector: Option<VectorPlan>,
    pub text: Option<TextPlan>,
    pub filter: Option<Filter>,
    /// `filter` with a further test, for the text's matches in the collectors; see [`crate::collapse`].
    pub collected_filter: Option<Filter>,
    /// The search for each `text_match` of the filter.
    pub text_matches: Vec<TextPlan>,
    /// The row of [`Filter::exclude_listed_rows`].
    pub excluded_row: Option<RowAddress>,
    /// The number of rows that each ranking needs.
    pub candidate_count: usize,
    pub boosts: Vec<Boost>,
    pub max_distance: Option<f64>,
    pub vector_weight: f64,
    /// The ranks that precede the first row of each fused ranking; see [`crate::collapse`].
    pub skipped_rank_count: u64,
}

/// Which of the ordered rows the response has, and what of each.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchPlan {
    pub projection: Projection,
    pub offset: usize,
    pub limit: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VectorPlan {
    /// An index into the manifest's indexes.
    pub index_position: Option<usize>,
    pub query: VectorQuery,
    pub column: String,
    pub metric: Metric,
    /// Set by the node that receives the query, if there are several shards.
    pub route: Option<Route>,
}

/// What a plan takes from the lookups that precede the search.
#[derive(Default)]
pub(crate) struct LookupResults {
    /// The row that `vector_key` names.
    pub key_row: Option<RowAddress>,
    /// The result of [`Plan::find_expansion`] of an earlier plan.
    pub alternatives: Option<Alternatives>,
}

impl Plan {
    /// A `request` with `vector_key` must have that row's `vector`.
    pub fn new(
        manifest: &Manifest,
        request: &QueryRequest,
        lookups: &LookupResults,
    ) -> Result<Self> {
        let schema = &manifest.schema;
        let words = request.text.as_deref().map(|text| (MatchMode::Words, text));
        let text = words.or(request
            .phrase
            .as_deref()
            .map(|text| (MatchMode::Phrase, text)));
        let (offset, limit) = (request.offset.unwrap_or(0) as usize, request.get_limit());
        let candidate_count = match (&request.vector, text, request.candidate_count) {
            (Some(_), _, Some(count)) => count as usize,
            (Some(_), _, None) if request.uses_all_matches() => MIN_FUSED_ROW_COUNT.max(limit),
            (Some(_), Some(_), None) => MIN_FUSED_ROW_COUNT.max(offset + limit),
            _ => offset + limit,
        };
        let planner = Planner {
            manifest,
            request,
            candidate_count,
        };
        let vector = request
            .vector
            .as_deref()
            .map(|vector| planner.plan_vector_search(Some(vector)));
        let create_boost = |(index, boost)| {
            Boost::new(manifest, boost, request.text_index.as_deref())
                .map_err(|error| error.with_context(format!("boosts[{index}]")))
        };
        let boosts = request
            .boosts
            .iter()
            .flatten()
            .enumerate()
            .map(create_boost)
            .collect::<Result<Vec<_>>>()?;
        let inputs = TextInputs {
            candidate_count,
            max_factor: vector.is_none().then(|| compute_max_factor(&boosts)),
            alternatives: lookups.alternatives.as_ref(),
        };
        let text = text.map(|text| TextPlan::new(manifest, request, text, inputs));
        let filter = request
            .filter
            .as_deref()
            .map(|text| Filter::parse(text, schema));
        let (vector, text, mut filter) =
            (vector.transpose()?, text.transpose()?, filter.transpose()?);
        let text_matches = filter
            .as_ref()
            .map(|filter| plan_text_matches(manifest, filter, request.text_index.as_deref()));
        if lookups.key_row.is_some() {
            filter.get_or_insert_default().exclude_listed_rows();
        }
        let mut plan = Self {
            source: SourcePlan {
                vector,
                text,
                text_matches: text_matches.transpose()?.unwrap_or_default(),
                filter,
                collected_filter: None,
                excluded_row: lookups.key_row,
                boosts,
                candidate_count,
                max_distance: request.max_distance,
                vector_weight: request.vector_weight.unwrap_or(1.0),
                skipped_rank_count: 0,
            },
            collectors: Collectors::new(
                schema,
                request,
                if limit == 0 { 0 } else { offset + limit },
            )?,
            fetch: FetchPlan {
                projection: Projection::default(),
                offset,
                limit,
            },
        };
        plan.fetch.projection = Projection::new(
            schema,
            request,
            plan.source.text.as_ref(),
            plan.get_value_field(),
        )?;
        Ok(plan)
    }

    /// Returns the alternatives that must be looked up before the search. Such a plan has one text source.
    pub fn find_expansion(&self) -> Option<&TermExpansion> {
        self.get_text_sources().first()?.expansion.as_ref()
    }

    /// Whether the response has rows in the order of the source.
    pub fn needs_ranking(&self) -> bool {
        self.fetch.limit > 0 && !self.collectors.has_order()
    }

    /// Returns the text search, if the response needs its scores.
    pub fn find_ranked_text(&self) -> Option<&TextPlan> {
        self.source.text.as_ref().filter(|_| self.needs_ranking())
    }

    pub fn get_value_field(&self) -> Option<ValueField> {
        match self.source.text {
            _ if !self.source.boosts.is_empty() => Some(ValueField::Score),
            Some(_) => (!self.collectors.has_order()).then_some(ValueField::Score),
            None => self.source.vector.as_ref().map(|_| ValueField::Distance),
        }
    }

    pub fn get_text_sources(&self) -> &[TextSource] {
        self.source.text.as_ref().map_or(&[], |text| &text.sources)
    }

    /// Returns each column of the filter, with the positions of its scalar indexes.
    pub fn list_filter_indexes(&self, manifest: &Manifest) -> Vec<(&str, Vec<usize>)> {
        let find_positions = |name: &str| {
            let is_match = |&position: &usize| {
                let kind = &manifest.indexes[position].spec.kind;
                matches!(kind, IndexKind::Scalar { column } if column == name)
            };
            (0..manifest.indexes.len()).filter(is_match).collect()
        };
        let filter = (self.source.collected_filter.as_ref()).or(self.source.filter.as_ref());
        let columns = filter.into_iter().flat_map(Filter::columns);
        columns.map(|name| (name, find_positions(name))).collect()
    }
}

/// Returns the column whose vectors a request with `vector_key` searches.
pub(crate) fn choose_vector_column(manifest: &Manifest, request: &QueryRequest) -> Result<String> {
    let planner = Planner {
        manifest,
        request,
        candidate_count: 0,
    };
    Ok(planner.plan_vector_search(None)?.column)
}

struct Planner<'a> {
    manifest: &'a Manifest,
    request: &'a QueryRequest,
    candidate_count: usize,
}

impl Planner<'_> {
    /// Without `vector`, any dimension fits.
    fn plan_vector_search(&self, vector: Option<&[f32]>) -> Result<VectorPlan> {
        let (request, schema) = (self.request, &self.manifest.schema);
        let create_plan = |index_position, column: &String, metric| {
            check_vector(schema, column, vector, metric)?;
            let query = VectorQuery {
                vector: vector.unwrap_or_default().to_vec(),
                limit: self.candidate_count,
                nprobes: request.nprobes,
            };
            let column = column.clone();
            Ok(VectorPlan {
                index_position,
                query,
                column,
                metric,
                route: None,
            })
        };
        let requested_column = request.vector_column.as_ref();
        let mut fitting_columns = list_vector_columns(schema, vector.map(<[_]>::len));
        if requested_column.is_some() || request.vector_index.is_some() {
            fitting_columns = Vec::from_iter(requested_column);
        }
        let is_exhaustive = request.exhaustive == Some(true);
        let plan_with_index = |position: usize, kind: &IndexKind, allows_other_metric: bool| {
            let IndexKind::Vector {
                column,
                metric: index_metric,
                ..
            } = kind
            else {
                return None;
            };
            let metric = request.metric.unwrap_or(*index_metric);
            if !fitting_columns.is_empty() && !fitting_columns.contains(&column) {
                None
            } else if metric == *index_metric || allows_other_metric {
                Some(create_plan(
                    (!is_exhaustive).then_some(position),
                    column,
                    metric,
                ))
            } else {
                let message = format!(
                    "metric is {metric:?}, but the index uses {index_metric:?}; omit metric or set \
                     exhaustive"
                );
                Some(Err(Error::invalid_input(message.to_lowercase())))
            }
        };
        let choose_plan = |allows_other_metric| {
            self.choose_index(|position, kind| plan_with_index(position, kind, allows_other_metric))
        };
        // `exhaustive` must not change the column of a query that is valid without it.
        let plan = match choose_plan(false)? {
            Some(Err(_)) if is_exhaustive => choose_plan(true)?,
            plan => plan,
        };
        if let Some(plan) = plan {
            return plan;
        }
        let column = requested_column
            .map_or_else(|| find_vector_column(schema, vector.map(<[_]>::len)), Ok)?;
        create_plan(None, column, request.metric.unwrap_or_default())
    }

    /// Plans with the index that `vector_index` names, or else with the oldest that fits the request.
    /// If none fits, the error is the oldest one's. `plan_with_index` returns `None` for an index of
    /// another type or column, and so does this function if there are only such. The outer error means
    /// that different indexes of equal age fit.
    fn choose_index(
        &self,
        plan_with_index: impl Fn(usize, &IndexKind) -> Option<Result<VectorPlan>>,
    ) -> Result<Option<Result<VectorPlan>>> {
        let name = self.request.vector_index.as_ref();
        let mut indexes: Vec<_> = self.manifest.indexes.iter().enumerate().collect();
        indexes.sort_by_key(|(_, index)| index.creation_version);
        let (mut first_error, mut other_names) = (None, Vec::new());
        for group in indexes.chunk_by(|a, b| a.1.creation_version == b.1.creation_version) {
            let mut plans = Vec::new();
            for &(position, index) in group {
                let is_allowed = name.is_none_or(|name| *name == index.spec.name);
                match plan_with_index(position, &index.spec.kind) {
                    None => {}
                    Some(_) if !is_allowed => other_names.push(&index.spec.name),
                    Some(Ok(plan)) => plans.push((&index.spec.name, plan)),
                    Some(Err(error)) => first_error = first_error.or(Some(error)),
                }
            }
            for [(left_name, left), (right_name, right)] in plans.array_windows() {
                if (&left.column, left.metric) != (&right.column, right.metric) {
                    return Err(Error::invalid_input(format!(
                        "vector_index is required, because the indexes {left_name:?} and \
                         {right_name:?} have equal age and different columns or metrics"
                    )));
                }
            }
            if let Some((_, plan)) = plans.into_iter().next() {
                return Ok(Some(Ok(plan)));
            }
        }
        let describe_name = |name| {
            Error::invalid_input(format!(
                "vector_index is {name:?}; it must be one of {other_names:?}"
            ))
        };
        Ok(first_error.or_else(|| name.map(describe_name)).map(Err))
    }
}

/// Returns the vector columns, or only those of `expected_dimension`.
fn list_vector_columns(schema: &Schema, expected_dimension: Option<usize>) -> Vec<&String> {
    let is_selected = |column: &&Column| match column.column_type {
        ColumnType::Vector { dimension, .. } => {
            expected_dimension.is_none_or(|expected| expected == dimension as usize)
        }
        _ => false,
    };
    let columns = schema.columns.iter().filter(is_selected);
    columns.map(|column| &column.name).collect()
}

/// Returns the only vector column, or else the only one of `expected_dimension`.
fn find_vector_column(schema: &Schema, expected_dimension: Option<usize>) -> Result<&String> {
    if let [name] = list_vector_columns(schema, expected_dimension)[..] {
        return Ok(name);
    }
    match list_vector_columns(schema, None)[..] {
        [name] => Ok(name),
        [] => Err(Error::invalid_input(format!(
            "vector is set, but the table has no vector column; {VECTOR_TYPE_HINT}"
        ))),
        ref names => Err(Error::invalid_input(format!(
            "vector_column is required; it must be one of {names:?}"
        ))),
    }
}

fn check_vector(
    schema: &Schema,
    column: &str,
    vector: Option<&[f32]>,
    metric: Metric,
) -> Result<()> {
    let message = match (&schema.find_column(column)?.1.column_type, vector) {
        (&ColumnType::Vector { dimension, .. }, Some(vector))
            if dimension as usize != vector.len() =>
        {
            format!(
                "vector has dimension {}, but column {column:?} has dimension {dimension}",
                vector.len()
            )
        }
        (ColumnType::Vector { .. }, Some(vector))
            if metric == Metric::Cosine && vector.iter().all(|&x| x == 0.0) =>
        {
            "vector is zero, so it has no cosine distance".into()
        }
        (ColumnType::Vector { .. }, _) => return Ok(()),
        _ => format!("column {column:?} is not a vector column; {VECTOR_TYPE_HINT}"),
    };
    Err(Error::invalid_input(message))
}
