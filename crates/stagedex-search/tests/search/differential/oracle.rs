//! Answers a query from a list of rows, one step of the specification after another.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use arrow_array::types::Date32Type;
use arrow_cast::parse::Parser;
use serde_json::{Value, json};

use super::catalog::TIME_TEXTS;
use super::text_oracle::{TextModel, list_elements, list_words};

/// Returns `None` for SQL's unknown.
pub type FilterModel = Box<dyn Fn(&Value) -> Option<bool>>;

/// Compares values that are not null by their bytes or numbers.
fn compare_plain_values(left: &Value, right: &Value) -> Ordering {
    let get_key = |value| {
        (
            Value::as_bool(value),
            Value::as_f64(value),
            Value::as_str(value),
        )
    };
    get_key(left).partial_cmp(&get_key(right)).unwrap()
}

/// Compares values that are not null, as a filter does.
pub fn compare_values(left: &Value, right: &Value) -> Ordering {
    match [left, right].map(|value| TIME_TEXTS.iter().find(|(text, _)| value == text)) {
        [Some(left), Some(right)] => left.1.cmp(&right.1),
        _ => compare_plain_values(left, right),
    }
}

/// The models of a request's `filter`, and of the `filter` of each of its `boosts`.
pub struct FilterModels {
    pub filter: FilterModel,
    pub boosts: Vec<FilterModel>,
}

/// Rows with their scores.
type Ranking = Vec<(usize, f32)>;

/// Sorts by descending score, and then by key.
fn rank_rows(scores: impl IntoIterator<Item = (usize, f32)>) -> Ranking {
    let mut scores = Vec::from_iter(scores);
    scores.sort_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
    scores
}

/// A score is minus the distance.
fn rank_vectors(rows: &[&Value], eligible: &[usize], vector: &Value) -> Ranking {
    rank_rows(eligible.iter().filter_map(|&row| {
        let pairs = rows[row]["embedding"]
            .as_array()?
            .iter()
            .zip(list_elements(vector));
        let squares = pairs.map(|(a, b)| (a.as_f64().unwrap() - b.as_f64().unwrap()).powi(2));
        Some((row, -squares.sum::<f64>() as f32))
    }))
}

/// Returns all matches, and the ranked ones with their scores before boosts.
fn find_matches(
    rows: &[&Value],
    eligible: Vec<usize>,
    request: &Value,
    text: Option<&TextModel<'_>>,
) -> (BTreeSet<usize>, Ranking) {
    let text = text.map(|model| {
        rank_rows(
            eligible
                .iter()
                .filter_map(|&row| Some((row, model.score_row(row)?))),
        )
    });
    let key_row = rows.iter().find(|row| row["id"] == request["vector_key"]);
    let Some(vector) = key_row
        .map(|row| &row["embedding"])
        .or(request.get("vector"))
    else {
        let ranking = text.unwrap_or_else(|| eligible.iter().map(|&row| (row, 1.0)).collect());
        return (ranking.iter().map(|&(row, _)| row).collect(), ranking);
    };
    let candidate_count = request["candidate_count"].as_u64().unwrap() as usize;
    let (mut nearest, mut scores) = (
        rank_vectors(rows, &eligible, vector),
        BTreeMap::<_, f64>::new(),
    );
    nearest.truncate(candidate_count);
    nearest.retain(|&(_, score)| {
        request["max_distance"]
            .as_f64()
            .is_none_or(|max| f64::from(-score) <= max)
    });
    let rankings = [nearest, text.unwrap_or_default()];
    for (ranking, weight) in rankings
        .iter()
        .zip([request["vector_weight"].as_f64().unwrap_or(1.0), 1.0])
    {
        for (rank, &(row, _)) in (1..=candidate_count).zip(ranking) {
            *scores.entry(row).or_default() += weight / (60.0 + rank as f64);
        }
    }
    let matches = rankings.iter().flatten().map(|&(row, _)| row);
    (
        matches.collect(),
        scores
            .into_iter()
            .map(|(row, score)| (row, score as f32))
            .collect(),
    )
}

/// Returns a date as its seconds since the Unix epoch.
fn convert_number(value: &Value) -> Option<f64> {
    let days = value.as_str().and_then(Date32Type::parse);
    days.map(|days| f64::from(days) * 86_400.0)
        .or(value.as_f64())
}

fn compute_factor(row: &Value, request: &Value, filters: &[FilterModel]) -> f32 {
    let terms = list_elements(&request["boosts"])
        .iter()
        .zip(filters)
        .map(|(boost, filter)| {
            let get_number = |name: &str| convert_number(&boost[name]);
            let signal = match (
                boost["column"]
                    .as_str()
                    .map(|name| convert_number(&row[name])),
                get_number("midpoint"),
            ) {
                (None, _) => f64::from(filter(row) == Some(true)),
                (Some(None), _) => 0.0,
                (Some(Some(x)), Some(midpoint)) => x.max(0.0) / (x.max(0.0) + midpoint),
                (Some(Some(x)), None) => 0.5f64.powf(
                    (x - get_number("origin").unwrap()).abs() / get_number("half_life").unwrap(),
                ),
            };
            get_number("weight").unwrap_or(1.0) * signal
        });
    (1.0 + terms.sum::<f64>()) as f32
}

fn count_facet(matches: &[&Value], facet: &Value) -> Vec<Value> {
    let mut values = Vec::new();
    for row in matches {
        let elements = list_elements(&row[facet["column"].as_str().unwrap()]);
        let distinct =
            (0..elements.len()).filter(|&index| !elements[..index].contains(&elements[index]));
        values.extend(distinct.map(|index| &elements[index]));
    }
    if let Some(bounds) = facet["bounds"].as_array() {
        let count_range = |[from, to]: &[Value; 2]| {
            let later = values
                .iter()
                .filter(|value| from.is_null() || compare_values(value, from).is_ge());
            let count = later
                .filter(|value| to.is_null() || compare_values(value, to).is_lt())
                .count();
            json!({"from": from, "to": to, "count": count})
        };
        return [&[Value::Null], &bounds[..], &[Value::Null]]
            .concat()
            .array_windows()
            .map(count_range)
            .collect();
    }
    values.sort_by(|a, b| compare_plain_values(a, b));
    let mut groups = Vec::from_iter(values.chunk_by(PartialEq::eq));
    groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
    groups.truncate(facet["limit"].as_u64().unwrap_or(10) as usize);
    groups
        .iter()
        .map(|group| json!({"value": group[0], "count": group.len()}))
        .collect()
}

fn compare_rows(left: &Value, right: &Value, order_by: &[Value]) -> Ordering {
    order_by.iter().fold(Ordering::Equal, |ordering, entry| {
        let [left, right] = [left, right].map(|row| &row[entry["column"].as_str().unwrap()]);
        let by_value = compare_values(left, right);
        let by_value = if entry["descending"] == true {
            by_value.reverse()
        } else {
            by_value
        };
        ordering
            .then(left.is_null().cmp(&right.is_null()))
            .then(by_value)
    })
}

/// `rows` are the live rows in key order. Returns the response's keys as `ids` with its other results, and
/// the `_score` of each row if it has one.
pub fn answer_query(
    rows: &[&Value],
    request: &Value,
    filters: &FilterModels,
    tokenizer_version: u32,
) -> (Value, Vec<f32>) {
    let is_eligible =
        |row: &Value| (filters.filter)(row) == Some(true) && row["id"] != request["vector_key"];
    let eligible = Vec::from_iter((0..rows.len()).filter(|&row| is_eligible(rows[row])));
    let text = request
        .get("text_columns")
        .map(|_| TextModel::new(rows, &eligible, request, tokenizer_version));
    let (matches, scores) = find_matches(rows, eligible, request, text.as_ref());
    let matches = Vec::from_iter(matches.into_iter().map(|row| rows[row]));
    let scores = scores.into_iter().map(|(row, score)| {
        (
            row,
            score * compute_factor(rows[row], request, &filters.boosts),
        )
    });
    let mut ranking = Vec::from_iter(
        rank_rows(scores)
            .into_iter()
            .map(|(row, score)| (rows[row], score)),
    );
    let mut has_scores = text.is_some() || !filters.boosts.is_empty();
    if let Some(order_by) = request["order_by"].as_array() {
        (ranking, has_scores) = (matches.iter().map(|&row| (row, 0.0)).collect(), false);
        ranking.sort_by(|a, b| compare_rows(a.0, b.0, order_by));
    }
    if let Some(column) = request["collapse"].as_str() {
        let mut values = BTreeSet::new();
        ranking.retain(|(row, _)| row[column].is_null() || values.insert(row[column].to_string()));
    }
    let [offset, limit] = ["offset", "limit"].map(|name| request[name].as_u64().unwrap() as usize);
    let (page, scores): (Vec<_>, Vec<_>) = ranking.into_iter().skip(offset).take(limit).unzip();
    let find_highlights = |row: &&Value| {
        let names = list_words(&request["highlight"]).into_iter();
        Value::from_iter(
            names.map(|name| (name, text.as_ref().unwrap().find_highlights(&row[name]))),
        )
    };
    let count_facets =
        |facets: &Vec<_>| Vec::from_iter(facets.iter().map(|it| count_facet(&matches, it)));
    let response = json!({
        "highlights": request.get("highlight").map(|_| Vec::from_iter(page.iter().map(find_highlights))),
        "ids": Vec::from_iter(page.iter().map(|row| &row["id"])),
        "match_count": request.get("count").map(|_| matches.len()),
        "facets": request["facets"].as_array().map(count_facets),
    });
    (response, if has_scores { scores } else { Vec::new() })
}
