//! Chooses the index that searches each column of a text query.

use serde::{Deserialize, Serialize};
use stagedex_core::{ColumnType, Error, IndexKind, Result, Schema, TOKENIZER_VERSION};
use stagedex_table::{Index, Manifest};
use stagedex_text::{ColumnCombination, MatchMode, TextQuery, TextRequest, check_column_list};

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
    pub request: TextRequest,
}

/// The position of an index, or `None` for a scan, and the columns that it searches.
type ColumnGroup = (Option<usize>, Vec<String>);

impl TextPlan {
    pub fn new(
        manifest: &Manifest,
        request: &QueryRequest,
        (mode, text): (MatchMode, &str),
        candidate_count: usize,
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
            candidate_count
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
            Ok(TextSource {
                index_position,
                kind,
                request: TextRequest::new(query, limit),
            })
        };
        let sources = groups
            .into_iter()
            .map(create_source)
            .collect::<Result<_>>()?;
        Ok(Self { sources })
    }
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
    let field = match (request.operator, request.combine) {
        _ if groups.len() == 1 => return Ok(()),
        (Some(TextOperator::And), _) => "operator \"and\"",
        (_, Some(TextCombination::Max)) => "combine \"max\"",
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
            check_text_column(&manifest.schema, column)?;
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

fn check_text_column(schema: &Schema, name: &str) -> Result<()> {
    let (_, column) = schema
        .find_column(name)
        .map_err(|error| error.with_context("text_columns"))?;
    if stagedex_text::is_text_type(&column.column_type) {
        return Ok(());
    }
    Err(Error::invalid_input(format!(
        "text_columns lists {name:?}, which is not a string column or a list of strings"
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
