//! Answers a query from a list of rows, one step of the specification after another.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::catalog::TIME_TEXTS;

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

fn list_elements(value: &Value) -> &[Value] {
    match value {
        Value::Null => &[],
        Value::Array(elements) => elements,
        _ => std::slice::from_ref(value),
    }
}

pub fn list_tokens(value: &Value) -> Vec<&str> {
    let texts = list_elements(value).iter().filter_map(Value::as_str);
    texts.flat_map(str::split_whitespace).collect()
}

/// Returns the rows by descending score. Those that tie keep their order.
fn rank_rows(scores: impl IntoIterator<Item = (usize, f64)>) -> Vec<usize> {
    let mut scores = Vec::from_iter(scores);
    scores.sort_by(|a, b| (b.1 as f32).total_cmp(&(a.1 as f32)));
    scores.into_iter().map(|(row, _)| row).collect()
}

fn rank_text(rows: &[&Value], eligible: &[usize], request: &Value) -> Vec<usize> {
    let documents = Vec::from_iter(rows.iter().map(|row| list_tokens(&row["title"])));
    let document_count = documents.iter().filter(|tokens| !tokens.is_empty()).count() as f64;
    let mean_length = documents.iter().map(Vec::len).sum::<usize>() as f64 / document_count;
    let compute_idf = |word| {
        let frequency = documents
            .iter()
            .filter(|tokens| tokens.contains(&word))
            .count() as f64;
        (
            word,
            ((document_count - frequency + 0.5) / (frequency + 0.5)).ln_1p(),
        )
    };
    let weights = BTreeMap::from_iter(list_tokens(&request["text"]).into_iter().map(compute_idf));
    let required_count = if request["operator"] == "and" {
        weights.len()
    } else {
        1
    };
    rank_rows(eligible.iter().filter_map(|&row| {
        let norm = 1.2 * (0.25 + 0.75 * documents[row].len() as f64 / mean_length);
        let scores = weights.iter().map(|(word, idf)| {
            let count = documents[row].iter().filter(|token| *token == word).count() as f64;
            idf * 2.2 * count / (count + norm)
        });
        let scores = Vec::from_iter(scores.filter(|&score| score > 0.0));
        (scores.len() >= required_count).then(|| (row, scores.iter().sum()))
    }))
}

fn rank_vectors(rows: &[&Value], eligible: &[usize], vector: &Value) -> Vec<usize> {
    rank_rows(eligible.iter().filter_map(|&row| {
        let pairs = rows[row]["embedding"]
            .as_array()?
            .iter()
            .zip(list_elements(vector));
        let squares = pairs.map(|(a, b)| (a.as_f64().unwrap() - b.as_f64().unwrap()).powi(2));
        Some((row, -squares.sum::<f64>()))
    }))
}

/// Returns all matches, and the ranked ones in order.
fn find_matches(
    rows: &[&Value],
    eligible: Vec<usize>,
    request: &Value,
) -> (BTreeSet<usize>, Vec<usize>) {
    let text = request
        .get("text")
        .map(|_| rank_text(rows, &eligible, request));
    let Some(vector) = request.get("vector") else {
        let ranking = text.unwrap_or(eligible);
        return (ranking.iter().copied().collect(), ranking);
    };
    let candidate_count = request["candidate_count"].as_u64().unwrap() as usize;
    let (mut nearest, mut scores) = (rank_vectors(rows, &eligible, vector), BTreeMap::new());
    nearest.truncate(candidate_count);
    let rankings = [nearest, text.unwrap_or_default()];
    for ranking in &rankings {
        for (rank, &row) in (1..=candidate_count).zip(ranking) {
            *scores.entry(row).or_default() += 1.0 / (60.0 + rank as f64);
        }
    }
    (rankings.into_iter().flatten().collect(), rank_rows(scores))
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

/// `rows` are the live rows in key order. Returns the response's keys as `ids`, and its other results.
pub fn answer_query(rows: &[&Value], request: &Value, filter: &FilterModel) -> Value {
    let eligible = (0..rows.len()).filter(|&row| filter(rows[row]) == Some(true));
    let (matches, ranking) = find_matches(rows, eligible.collect(), request);
    let matches = Vec::from_iter(matches.into_iter().map(|row| rows[row]));
    let mut ranking = Vec::from_iter(ranking.into_iter().map(|row| rows[row]));
    if let Some(order_by) = request["order_by"].as_array() {
        ranking.clone_from(&matches);
        ranking.sort_by(|a, b| compare_rows(a, b, order_by));
    }
    if let Some(column) = request["collapse"].as_str() {
        let mut values = BTreeSet::new();
        ranking.retain(|row| row[column].is_null() || values.insert(row[column].to_string()));
    }
    let [offset, limit] = ["offset", "limit"].map(|name| request[name].as_u64().unwrap() as usize);
    let count_facets =
        |facets: &Vec<_>| Vec::from_iter(facets.iter().map(|it| count_facet(&matches, it)));
    json!({
        "ids": Vec::from_iter(ranking.iter().skip(offset).take(limit).map(|row| &row["id"])),
        "match_count": request.get("count").map(|_| matches.len()),
        "facets": request["facets"].as_array().map(count_facets),
    })
}
