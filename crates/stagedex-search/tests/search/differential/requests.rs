//! Random requests for the catalog.

use std::cmp::Ordering;

use rand::prelude::*;
use serde_json::{Value, json};

use super::catalog::{TIME_TEXTS, generate_name};
use super::oracle::{FilterModel, FilterModels, compare_values};
use super::tokens::{PRODUCT_WORDS, list_terms, tokenize_document, tokenize_query};
use crate::fixture::{generate_vector, generate_words};

const SCALAR_COLUMNS: [&str; 9] = [
    "id", "title", "brand", "price", "stock", "views", "is_new", "released", "updated",
];

type OrderingTest = fn(Ordering) -> bool;

fn generate_comparison(random: &mut StdRng) -> (String, FilterModel) {
    let (column, literal) = match random.random_range(0..6) {
        0 => ("id", json!(random.random_range(0..2400))),
        1 => ("brand", json!(format!("b{}", random.random_range(1..9)))),
        2 => ("price", json!(random.random_range(-10..100))),
        3 => ("stock", json!(random.random_range(-2..6))),
        4 => ("updated", json!(TIME_TEXTS.choose(random).unwrap().0)),
        _ => ("released", json!("2024-05-14")),
    };
    let operators: [(_, OrderingTest); 4] = [
        ("=", Ordering::is_eq),
        ("<>", Ordering::is_ne),
        ("<", Ordering::is_lt),
        (">=", Ordering::is_ge),
    ];
    let &(operator, accepts) = operators.choose(random).unwrap();
    let sql = format!("{column} {operator} {literal}").replace('"', "'");
    let model = move |row: &Value| {
        (!row[column].is_null()).then(|| accepts(compare_values(&row[column], &literal)))
    };
    (sql, Box::new(model))
}

fn generate_text_match(random: &mut StdRng, version: u32) -> (String, FilterModel) {
    let calls = [
        ("title", "w1"),
        ("title", "w2 w1"),
        ("title", "w9"),
        ("title", "16gb"),
        ("notes", "5 mm"),
        ("title", ""),
        ("tags", "t1 t2"),
        ("brand", "b1"),
    ];
    let &(column, text) = calls.choose(random).unwrap();
    let model = move |row: &Value| {
        let terms = list_terms(&tokenize_document(&row[column], version));
        (!row[column].is_null()).then(|| text.split(' ').all(|word| terms.contains(&word)))
    };
    (format!("text_match({column}, '{text}')"), Box::new(model))
}

fn generate_filter(random: &mut StdRng, depth: u32, version: u32) -> (String, FilterModel) {
    match random.random_range(if depth == 0 { 4..10 } else { 0..10 }) {
        0 | 1 => {
            let [(left_sql, left), (right_sql, right)] =
                [(); 2].map(|()| generate_filter(random, depth - 1, version));
            let &(operator, dominant) = [("AND", false), ("OR", true)].choose(random).unwrap();
            let model = move |row: &Value| match [left(row), right(row)] {
                results if results.contains(&Some(dominant)) => Some(dominant),
                [left, right] => left.and(right),
            };
            (
                format!("({left_sql} {operator} {right_sql})"),
                Box::new(model),
            )
        }
        2 | 3 => {
            let (sql, model) = generate_filter(random, depth - 1, version);
            (
                format!("NOT ({sql})"),
                Box::new(move |row| Some(!model(row)?)),
            )
        }
        4 | 5 => generate_text_match(random, version),
        6 => (
            "array_has(tags, 't3')".into(),
            Box::new(|row| Some(row["tags"].as_array()?.contains(&"t3".into()))),
        ),
        _ => generate_comparison(random),
    }
}

fn generate_facet(random: &mut StdRng) -> Value {
    match random.random_range(0..9) {
        0 => json!({"column": "price", "bounds": [-100, 0, 10.25, 50]}),
        1 => json!({"column": "stock", "bounds": [0, 1.2, 1.5]}),
        2 => json!({"column": "released", "bounds": ["2024-03-01", "2024-06-15"]}),
        3 => json!({"column": "updated", "bounds": ["2024-01-31 13:00:00"]}),
        4 => json!({"column": "tags"}),
        _ => json!({"column": SCALAR_COLUMNS.choose(random), "limit": random.random_range(1..30)}),
    }
}

/// Returns a word of the catalog, often with its end cut off or with a typo.
fn generate_query_word(random: &mut StdRng) -> String {
    let word = if random.random_bool(0.5) {
        generate_name(random)
    } else {
        generate_words(random, 1)
    };
    let mut characters = Vec::from_iter(word.chars());
    let index = random.random_range(1..characters.len());
    match random.random_range(0..8) {
        0 | 1 => characters.truncate(index),
        2 => characters.swap(index - 1, index),
        3 => characters.insert(index, 'x'),
        _ => {}
    }
    String::from_iter(characters)
}

fn add_text(request: &mut Value, random: &mut StdRng, version: u32) {
    let is_phrase = random.random_bool(0.15);
    let generate_word = |random: &mut StdRng| {
        if random.random_bool(if is_phrase { 0.7 } else { 0.25 }) {
            PRODUCT_WORDS.choose(random).unwrap().to_string()
        } else {
            generate_query_word(random)
        }
    };
    let word_count = random.random_range(1..if is_phrase { 3 } else { 4 });
    let text = Vec::from_iter((0..word_count).map(|_| generate_word(random))).join(" ");
    let columns = [
        &["title"][..],
        &["notes"],
        &["title", "notes"],
        &["title", "notes"],
    ];
    let columns = *columns.choose(random).unwrap();
    request[if is_phrase { "phrase" } else { "text" }] = json!(text);
    request["text_columns"] = json!(columns);
    let synonym_count = *[1, 3, 300].choose(random).unwrap();
    let mut synonyms = Vec::from_iter((0..synonym_count).map(|_| generate_word(random)));
    synonyms.retain(|word| tokenize_query(word, version).len() == 1);
    let first_term = tokenize_query(&text, version)
        .first()
        .map_or("w1", |token| token.term);
    for (name, probability, value) in [
        ("operator", 0.3, json!("and")),
        ("combine", 0.3, json!("max")),
        (
            "text_weights",
            0.3,
            json!({columns[0]: random.random_range(0.1..4.0)}),
        ),
        ("prefix", 0.4, json!(true)),
        ("max_edits", 0.4, json!(random.random_range(1..3))),
        ("synonyms", 0.2, json!({first_term: synonyms, "w2": ["w3"]})),
        (
            "highlight",
            0.3,
            json!(["title", "notes"][..random.random_range(1..3)]),
        ),
    ] {
        let fits_phrase = ["combine", "text_weights", "highlight"].contains(&name);
        if (fits_phrase || !is_phrase) && random.random_bool(probability) {
            request[name] = value;
        }
    }
}

fn add_vector(request: &mut Value, random: &mut StdRng, rows: &[&Value]) {
    match rows
        .choose(random)
        .filter(|row| row["embedding"].is_array() && random.random_bool(0.4))
    {
        Some(row) => request["vector_key"] = row["id"].clone(),
        None => request["vector"] = generate_vector(random).into(),
    }
    // With these, a vector search is exact.
    request["exhaustive"] = true.into();
    request["candidate_count"] = random.random_range(1..150).into();
    if random.random_bool(0.3) {
        request["max_distance"] = random.random_range(2.0..20.0).into();
    }
    if request.get("text_columns").is_some() && random.random_bool(0.5) {
        request["vector_weight"] = json!([0.0, 0.3, 4.0].choose(random));
    }
}

fn generate_boost(random: &mut StdRng, version: u32) -> (Value, FilterModel) {
    let (sql, model) = generate_filter(random, 1, version);
    let mut boost = match random.random_range(0..6) {
        0 => json!({"column": "price", "midpoint": 20}),
        1 => json!({"column": "stock", "midpoint": 0.5}),
        2 => json!({"column": "price", "origin": 30.5, "half_life": 10}),
        3 => json!({"column": "released", "origin": "2024-05-14", "half_life": 2e6}),
        _ => json!({"filter": sql}),
    };
    if random.random_bool(0.7) {
        boost["weight"] = json!([0.0, 0.05, 0.5, 3.0, 1000.0, 1e6].choose(random));
    }
    (boost, model)
}

/// `rows` are the live rows, and `version` is their tokenizer's. Also returns the models of the
/// request's filters.
pub fn generate_request(
    random: &mut StdRng,
    rows: &[&Value],
    version: u32,
) -> (Value, FilterModels) {
    let (mut request, mut filter): (_, FilterModel) = (json!({}), Box::new(|_| Some(true)));
    if random.random_bool(0.6) {
        let (sql, model) = generate_filter(random, 2, version);
        (request["filter"], filter) = (sql.into(), model);
    }
    if random.random_bool(0.6) {
        add_text(&mut request, random, version);
    }
    if random.random_bool(0.3) {
        add_vector(&mut request, random, rows);
    }
    request["limit"] = random.random_range(1..40).into();
    request["offset"] = json!([0, 0, 0, 7, 300].choose(random));
    if random.random_bool(0.5) {
        request["count"] = true.into();
        if random.random_bool(0.2) {
            request["limit"] = 0.into();
        }
    }
    if random.random_bool(0.5) {
        request["facets"] = (0..random.random_range(0..4))
            .map(|_| generate_facet(random))
            .collect();
    }
    let mut boosts = Vec::new();
    if random.random_bool(0.35) {
        let requests: Vec<_>;
        (requests, boosts) = (0..random.random_range(1..4))
            .map(|_| generate_boost(random, version))
            .unzip();
        request["boosts"] = requests.into();
    } else if random.random_bool(0.5) {
        let columns = 0..random.random_range(1..4);
        let generate_column = |_| json!({"column": SCALAR_COLUMNS.choose(random), "descending": random.random_bool(0.5)});
        request["order_by"] = columns.map(generate_column).collect();
    }
    if random.random_bool(0.25) {
        request["collapse"] = json!(SCALAR_COLUMNS.choose(random));
    }
    if random.random_bool(0.3) {
        request["columns"] = json!(["brand"]);
    }
    (request, FilterModels { filter, boosts })
}
