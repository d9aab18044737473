//! Compares query results and table descriptions with the model.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::builds::Builds;
use super::model::{Model, Snapshot};
use super::vector_distances::VectorSearch;
use super::{Promise, Report, Violation, fusion, text_scores};
use crate::history::{History, Hit, Indexes, Query, QueryResult, Reply, Request, Table};
use crate::rows::{Metric, Row, RowContent};

const MIN_RECALL: f64 = 0.95;
/// With fewer queries, chance alone could put the mean under `MIN_RECALL`.
pub(crate) const MIN_RECALL_QUERY_COUNT: usize = 30;

pub(super) type Check<T = ()> = Result<T, (Promise, String)>;
/// The values that the documentation permits for a distance or a score.
pub(super) type Interval = RangeInclusive<f32>;

/// The content of each row of the model that was ever needed, by its index.
#[derive(Default)]
pub(super) struct Contents(Vec<Option<RowContent>>);

impl Contents {
    pub fn get_content(&mut self, row: Row) -> &RowContent {
        let index = row.get_index();
        if index >= self.0.len() {
            self.0.resize_with(index + 1, || None);
        }
        self.0[index].get_or_insert_with(|| row.generate_content())
    }
}

pub(super) fn check_results(
    history: &History,
    builds: &Builds,
    model: &Model,
    report: &mut Report,
) {
    let mut contents = Contents::default();
    let mut recalls = [("unfiltered", Vec::new()), ("filtered", Vec::new())];
    for exchange in &history.exchanges {
        let check = match (&exchange.request, &exchange.reply) {
            (Request::Query(query), Reply::Rows(result)) => {
                report.increment_statistic("queries checked");
                let mut snapshot = model.get_snapshot(result.version).clone();
                if let Some(build) = query.staged_build.as_deref().and_then(|id| builds.get(id)) {
                    report.increment_statistic("queries of a staged build checked");
                    snapshot.apply_build(build);
                }
                let recalls = &mut recalls[usize::from(query.filter.is_some())].1;
                if query.words.is_some() {
                    report.increment_statistic("queries checked with exact BM25 statistics");
                }
                if query.returns_all_columns {
                    report.increment_statistic("queries checked with all columns");
                }
                check_result(query, history.metric, result, &snapshot, &mut contents)
                    .map(|recall| recalls.extend(recall))
            }
            (_, Reply::Table(table)) => check_table(table, model.get_snapshot(table.version)),
            _ => continue,
        };
        if let (Err((promise, problem)), Some(version)) = (check, exchange.reply.get_version()) {
            report.add_violation(promise, exchange, format!("version {version}: {problem}"));
        }
    }
    for (name, recalls) in recalls {
        if recalls.len() < MIN_RECALL_QUERY_COUNT {
            continue;
        }
        report.increment_statistic(&format!("tables with a measured recall, {name}"));
        let mean = recalls.iter().sum::<f64>() / recalls.len() as f64;
        report.raise_statistic(
            &format!("missed neighbors per 1000, {name}"),
            ((1.0 - mean) * 1e3).ceil() as u64,
        );
        if mean < MIN_RECALL {
            report.violations.push(Violation {
                promise: Promise::Recall,
                message: format!("{} {name} queries have recall {mean:.3}", recalls.len()),
            });
        }
    }
}

fn check_indexes(indexes: &Indexes, snapshot: &Snapshot) -> Check {
    if *indexes != snapshot.indexes {
        let problem = format!("got indexes {indexes:?}, expected {:?}", snapshot.indexes);
        return Err((Promise::AtomicBuild, problem));
    }
    Ok(())
}

fn check_table(table: &Table, snapshot: &Snapshot) -> Check {
    let indexes = table.indexes.iter();
    let build_ids = indexes
        .clone()
        .map(|index| (index.name, index.build_id.clone()));
    check_indexes(&build_ids.collect(), snapshot)?;
    let row_counts = indexes.map(|index| index.indexed_row_count + index.unindexed_row_count);
    let expected = snapshot.rows.len();
    if row_counts
        .chain([table.row_count])
        .any(|row_count| row_count != expected)
    {
        let problem = format!("got {table:?}, expected {expected} rows");
        return Err((Promise::ExactRows, problem));
    }
    Ok(())
}

/// Returns the recall of a top-10 search through a vector index.
fn check_result(
    query: &Query,
    index_metric: Metric,
    result: &QueryResult,
    snapshot: &Snapshot,
    contents: &mut Contents,
) -> Check<Option<f64>> {
    check_indexes(&result.indexes, snapshot)?;
    let mut matches = snapshot.rows.to_vec();
    matches.retain(|&row| is_match(query, row, contents));
    check_membership(query, &result.rows, &matches)?;
    check_columns(query, result)?;
    let hits = &result.rows;
    match (
        VectorSearch::new(query, index_metric, snapshot),
        &query.words,
    ) {
        (Some(search), None) => {
            check_order(hits, |hit| hit.distance)?;
            let recall = search.check_hits(hits, &matches, contents)?;
            return Ok((!search.is_exact && query.limit == 10).then_some(recall));
        }
        (search, Some(words)) => {
            check_order(hits, |hit| hit.score.map(|score| -score))?;
            let scores = text_scores::compute_scores(query, words, snapshot, &matches, contents);
            match search {
                Some(search) => {
                    fusion::check_hits(hits, query.limit, &search, &scores, &matches, contents)?
                }
                None => text_scores::check_hits(hits, scores)?,
            }
        }
        (None, None) => {
            if result
                .rows
                .iter()
                .zip(&matches)
                .any(|(hit, row)| hit.id != row.id)
            {
                let problem = "the rows are not the first ones in key order".to_owned();
                return Err((Promise::Ranking, problem));
            }
        }
    }
    Ok(None)
}

fn is_match(query: &Query, row: Row, contents: &mut Contents) -> bool {
    if query.filter.is_some_and(|filter| !filter.matches_row(row)) {
        return false;
    }
    if query.vector.is_some() && row.has_vector() {
        return true;
    }
    let Some(words) = &query.words else {
        return query.vector.is_none();
    };
    let content = contents.get_content(row);
    let mut texts = query
        .list_text_columns()
        .map(|column| content.get_words(column));
    texts.any(|text| {
        if query.is_phrase {
            text.windows(words.len()).any(|window| window == words)
        } else {
            text.iter().any(|word| words.contains(word))
        }
    })
}

fn check_columns(query: &Query, result: &QueryResult) -> Check {
    let hits = result.rows.iter().filter(|_| query.returns_all_columns);
    for (index, hit) in hits.enumerate() {
        let (actual, expected) = (result.columns.get(index), hit.get_row().generate_columns());
        if actual != Some(&expected) {
            let problem = format!("{hit:?} has {actual:?}, expected {expected:?}");
            return Err((Promise::ColumnValues, problem));
        }
    }
    Ok(())
}

fn check_membership(query: &Query, hits: &[Hit], matches: &[Row]) -> Check {
    let fail = |problem| Err((Promise::ExactRows, problem));
    let mut returned = BTreeSet::new();
    for row in hits.iter().map(|hit| hit.get_row()) {
        if !returned.insert(row) {
            return fail(format!("{row:?} is returned twice"));
        }
        if matches.binary_search(&row).is_err() {
            return fail(format!("{row:?} is not a matching row of the version"));
        }
    }
    let (row_count, expected) = (hits.len(), matches.len().min(query.limit));
    if row_count != expected {
        let missing = matches.iter().find(|row| !returned.contains(row));
        return fail(format!(
            "got {row_count} rows, expected {expected}; the first missing one is {missing:?}"
        ));
    }
    Ok(())
}

/// Checks that `hits` ascend by rank value and then by key.
fn check_order<T: PartialOrd>(hits: &[Hit], get_rank_value: impl Fn(&Hit) -> Option<T>) -> Check {
    let get_sort_key = |hit: &Hit| (get_rank_value(hit), hit.id);
    let mut pairs = hits.windows(2);
    let problem = if let Some(hit) = hits.iter().find(|hit| get_rank_value(hit).is_none()) {
        format!("{hit:?} lacks its distance or score")
    } else if let Some(pair) = pairs.find(|pair| get_sort_key(&pair[0]) > get_sort_key(&pair[1])) {
        format!("{pair:?} are out of order")
    } else {
        return Ok(());
    };
    Err((Promise::Ranking, problem))
}
