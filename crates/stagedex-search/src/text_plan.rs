//! Chooses the index that searches each column of a text query.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stagedex_core::{ColumnType, Error, IndexKind, Result, Schema, TOKENIZER_VERSION};
use stagedex_scalar::{Filter, TextMatch};
use stagedex_table::{Index, Manifest};
use stagedex_text::{
    Alternatives, ColumnCombination, ExpansionOptions, MatchMode, TermExpansion, TextQuery,
    TextRequest, check_column_list,
};

use crate::api::{QueryRequest, TextCombination, TextOperator};

#[derive(Serialize, Deserialize)]
pub(crate) struct TextPlan {
    /// They search disjoint columns, and a row's score is the sum of theirs. If there are several,
    /// their first requests only collect statistics.
    pub sources: Vec<TextSource>,
}

/// An index, or a scan.
#[derive(Serialize, Deserialize)]
pub(crate) struct TextSource {
    pub index_position: Option<usize>,
    /// How the rows that no index covers are tokenized.
    pub kind: IndexKind,
    /// The searched columns.
    pub columns: Vec<String>,
    pub request: TextRequest,
    /// Set if `request` lacks alternatives that must be looked up first.
    pub expansion: Option<TermExpansion>,
}

/// The position of an index, or `None` for a scan, and the columns that it searches.
type ColumnGroup = (Option<usize>, Vec<String>);

/// What a text search takes from the rest of its query.
#[derive(Clone, Copy, Default)]
pub(crate) struct TextInputs<'a> {
    pub candidate_count: usize,
    /// Set if boosts multiply the scores of the text search itself.
    pub max_factor: Option<f32>,
    /// The result of [`TextSource::expansion`] in an earlier plan of the query.
    pub alternatives: Option<&'a Alternatives>,
}

impl TextPlan {
    pub fn new(
        manifest: &Manifest,
        request: &QueryRequest,
        (mode, text): (MatchMode, &str),
        inputs: TextInputs<'_>,
    ) -> Result<Self> {
        let requested = request.text_columns.as_deref();
        let groups = match &request.text_index {
            Some(name) => {
                let position = find_named_index(manifest, name)?;
                let columns = requested.unwrap_or(manifest.indexes[position].spec.kind.columns());
                vec![(Some(position), columns.to_vec())]
            }
            None => assign_columns(manifest, requested, mode == MatchMode::Phrase)?,
        };
        let mode = match request.operator {
            Some(TextOperator::And) if mode == MatchMode::Words => MatchMode::AllWords,
            _ => mode,
        };
        let combination = match request.combine.unwrap_or_default() {
            TextCombination::Sum => ColumnCombination::Sum,
            TextCombination::Max => ColumnCombination::Max,
        };
        check_scoring_fields(request, &groups)?;
        let limit = if groups.len() == 1 {
            inputs.candidate_count
        } else {
            0
        };
        let create_source = |(index_position, columns): ColumnGroup| {
            let kind = match index_position {
                Some(position) => manifest.indexes[position].spec.kind.clone(),
                None => define_scan(&manifest.schema, &columns),
            };
            let get_weight = |index: usize| {
                let weight = request.text_weights.as_ref()?.get(&kind.columns()[index])?;
                Some(*weight as f32)
            };
            let query = TextQuery::new(&kind, mode, text, Some(&columns))?
                .with_column_scoring(combination, |index| get_weight(index).unwrap_or(1.0));
            let (query, expansion) = expand_query(&kind, query, request, inputs.alternatives)?;
            Ok(TextSource {
                index_position,
                kind,
                columns,
                request: TextRequest::new(query, limit)
                    .with_max_factor(inputs.max_factor.unwrap_or(1.0)),
                expansion,
            })
        };
        let sources = groups
            .into_iter()
            .map(create_source)
            .collect::<Result<_>>()?;
        Ok(Self { sources })
    }
}

/// Returns the search for each of [`Filter::text_matches`]. The query's `text_index` decides among a
/// column's oldest indexes.
pub(crate) fn plan_text_matches(
    manifest: &Manifest,
    filter: &Filter,
    text_index: Option<&str>,
) -> Result<Vec<TextPlan>> {
    let plan_call = |call: &TextMatch| {
        let columns = std::slice::from_ref(&call.column);
        let oldest = manifest.list_oldest_indexes(|kind| kind.can_search_text(columns, false));
        let is_oldest = |name: &&str| oldest.iter().any(|index| index.spec.name == *name);
        let request = QueryRequest {
            text_index: text_index.filter(is_oldest).map(Into::into),
            text: Some(call.text.clone()),
            text_columns: Some(vec![call.column.clone()]),
            operator: Some(TextOperator::And),
            ..QueryRequest::default()
        };
        request.validate()?;
        TextPlan::new(
            manifest,
            &request,
            (MatchMode::Words, &call.text),
            TextInputs::default(),
        )
    };
    let plans: Result<_> = filter.text_matches().iter().map(plan_call).collect();
    plans.map_err(|error| error.with_context("invalid filter: text_match"))
}

/// Returns the name of a field of `request` that gives its terms alternatives.
fn find_expanding_field(request: &QueryRequest) -> Option<&'static str> {
    let fields = [
        ("prefix", request.prefix == Some(true)),
        ("max_edits", request.max_edits > Some(0)),
        ("synonyms", request.count_synonym_bytes() > 0),
    ];
    fields
        .into_iter()
        .find_map(|(name, is_set)| is_set.then_some(name))
}

/// Returns `query` with its alternatives, or else with the expansion that finds them.
fn expand_query(
    kind: &IndexKind,
    query: TextQuery,
    request: &QueryRequest,
    alternatives: Option<&Alternatives>,
) -> Result<(TextQuery, Option<TermExpansion>)> {
    if let Some(alternatives) = alternatives {
        return Ok((query.with_alternatives(alternatives), None));
    }
    let Some((text, _)) = request.text.as_ref().zip(find_expanding_field(request)) else {
        return Ok((query, None));
    };
    let options = ExpansionOptions {
        synonyms: request
            .synonyms
            .as_ref()
            .unwrap_or(const { &BTreeMap::new() }),
        max_edits: request.max_edits.unwrap_or(0) as u8,
        has_prefix: request.prefix == Some(true),
    };
    let expansion = TermExpansion::new(kind, &query, text, options)?;
    Ok(
        match expansion
            .choose_alternatives(&[])
            .filter(|_| !expansion.needs_vocabulary())
        {
            Some(alternatives) => (query.with_alternatives(&alternatives), None),
            None => (query, Some(expansion)),
        },
    )
}

fn check_scoring_fields(request: &QueryRequest, groups: &[ColumnGroup]) -> Result<()> {
    let list_columns = || Vec::from_iter(groups.iter().flat_map(|(_, columns)| columns));
    let mut weights = request.text_weights.iter().flatten();
    if let Some((name, _)) = weights.find(|(name, _)| !list_columns().contains(name)) {
        return Err(Error::invalid_input(format!(
            "text_weights names {name:?}, but the searched columns are {:?}",
            list_columns()
        )));
    }
    // The tokens of two indexes need not correspond.
    let field = match (
        request.operator,
        request.combine,
        find_expanding_field(request),
    ) {
        _ if groups.len() == 1 => return Ok(()),
        (Some(TextOperator::And), ..) => "operator \"and\"",
        (_, Some(TextCombination::Max), _) => "combine \"max\"",
        (.., Some(field)) => field,
        _ => return Ok(()),
    };
    Err(Error::invalid_input(format!(
        "{field} needs one text index with all of the columns {:?}; build one, or set text_index or \
         text_columns",
        list_columns()
    )))
}

fn find_named_index(manifest: &Manifest, name: &str) -> Result<usize> {
    let is_text = |index: &Index| matches!(index.spec.kind, IndexKind::Text { .. });
    let is_named = |index: &Index| is_text(index) && index.spec.name == name;
    manifest.indexes.iter().position(is_named).ok_or_else(|| {
        let indexes = manifest.indexes.iter().filter(|index| is_text(index));
        let names = Vec::from_iter(indexes.map(|index| &index.spec.name));
        Error::invalid_input(format!(
            "text_index is {name:?}; it must be one of {names:?}"
        ))
    })
}

/// Uses the oldest indexes that have all `requested` columns, or else the oldest of each column.
fn assign_columns(
    manifest: &Manifest,
    requested: Option<&[String]>,
    is_phrase: bool,
) -> Result<Vec<ColumnGroup>> {
    let list_oldest = |columns: &[String]| {
        let oldest = manifest.list_oldest_indexes(|kind| kind.can_search_text(columns, is_phrase));
        if !oldest.is_empty() {
            return oldest;
        }
        // An index without positions refuses a phrase. A scan would use another tokenizer.
        manifest.list_oldest_indexes(|kind| kind.can_search_text(columns, false))
    };
    let oldest = list_oldest(requested.unwrap_or_default());
    let columns: Vec<_> = match requested {
        Some(columns) => {
            check_column_list("text_columns", columns)?;
            columns.iter().collect()
        }
        None if oldest.is_empty() => {
            return Ok(vec![(None, list_string_columns(&manifest.schema)?)]);
        }
        None => oldest
            .iter()
            .flat_map(|index| index.spec.kind.columns())
            .collect(),
    };
    let mut groups: Vec<ColumnGroup> = Vec::new();
    for column in columns {
        let mut indexes = oldest.clone();
        indexes.retain(|index| index.spec.kind.columns().contains(column));
        if indexes.is_empty() {
            check_text_column(&manifest.schema, "text_columns", column)?;
            indexes = list_oldest(std::slice::from_ref(column));
        }
        let index = choose_among_equals(&indexes, column)?;
        let position = index
            .map(|index| find_named_index(manifest, &index.spec.name))
            .transpose()?;
        match groups.iter_mut().find(|(other, _)| *other == position) {
            Some((_, columns)) if columns.contains(column) => {}
            Some((_, columns)) => columns.push(column.clone()),
            None => groups.push((position, vec![column.clone()])),
        }
    }
    Ok(groups)
}

/// Of `indexes`, which have `column` and equal age, returns the first with the most columns.
fn choose_among_equals<'a>(indexes: &[&'a Index], column: &str) -> Result<Option<&'a Index>> {
    let has_other_tokenizer =
        |[left, right]: &&[&Index; 2]| left.spec.kind.tokenizer() != right.spec.kind.tokenizer();
    if let Some([left, right]) = indexes.array_windows().find(has_other_tokenizer) {
        return Err(Error::invalid_input(format!(
            "text_index is required, because the indexes {:?} and {:?} have equal age and different \
             tokenizers for column {column:?}",
            left.spec.name, right.spec.name
        )));
    }
    Ok(indexes
        .iter()
        .rev()
        .copied()
        .max_by_key(|index| index.spec.kind.columns().len()))
}

/// Returns the columns of a text search without an index and without `text_columns`.
fn list_string_columns(schema: &Schema) -> Result<Vec<String>> {
    let columns = schema.columns.iter();
    let names: Vec<_> = columns
        .filter(|column| column.column_type == ColumnType::Text && column.name != schema.key)
        .map(|column| column.name.clone())
        .collect();
    if names.is_empty() {
        return Err(Error::invalid_input(
            "the table has no string column to search, other than the key",
        ));
    }
    Ok(names)
}

/// `field` is the request's field that lists `name`.
pub(crate) fn check_text_column(schema: &Schema, field: &str, name: &str) -> Result<()> {
    let (_, column) = schema
        .find_column(name)
        .map_err(|error| error.with_context(field))?;
    if stagedex_text::is_text_type(&column.column_type) {
        return Ok(());
    }
    Err(Error::invalid_input(format!(
        "{field} lists {name:?}, which is not a string column or a list of strings"
    )))
}

/// The columns are in schema order, so that queries share local segments whatever their order.
fn define_scan(schema: &Schema, columns: &[String]) -> IndexKind {
    let names = schema.columns.iter().map(|column| &column.name);
    IndexKind::Text {
        columns: names
            .filter(|name| columns.contains(name))
            .cloned()
            .collect(),
        tokenizer: None,
        positions: true,
        tokenizer_version: TOKENIZER_VERSION,
    }
}
