//! Compares random combinations of a query's fields with an oracle, through the life of a table.
//!
//! A new field needs a line in `requests`, and its step in `oracle`.

mod catalog;
mod oracle;
mod requests;
mod text_oracle;
mod tokens;

use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::{IndexKind, Metric, TOKENIZER_VERSION};

use self::catalog::{Catalog, EQUAL_TITLES};
use crate::common::*;

const QUERY_COUNT: usize = 120;

/// What a history's rows and requests concentrate on.
#[derive(Clone, Copy, PartialEq)]
enum Workload {
    General,
    /// Hundreds of matches tie.
    Ties,
    /// The last word has more completions than a word keeps.
    ShortPrefixes,
}

impl Workload {
    fn adapt_request(self, request: &mut Value, random: &mut StdRng) {
        let text = match self {
            Self::General => return,
            Self::Ties => *[&EQUAL_TITLES[..], &["w1", "w2 w3"]]
                .concat()
                .choose(random)
                .unwrap(),
            Self::ShortPrefixes => *["a", "b", "aa", "w1 a", "w7 b", "aaba a"]
                .choose(random)
                .unwrap(),
        };
        let field = if request["phrase"].is_null() {
            "text"
        } else {
            "phrase"
        };
        request[field] = text.into();
        request["text_columns"] = json!(["title", "notes"]);
        if self == Self::ShortPrefixes && field == "text" {
            request["prefix"] = true.into();
        }
    }
}

fn compare_queries(catalog: &Catalog, workload: Workload, state: &str, random: &mut StdRng) {
    let mut nodes = [
        TestNode::create_warm(&catalog.table),
        TestNode::create_cold(&catalog.table, 64 << 20),
    ];
    let (mut row_count, version) = (0, catalog.get_tokenizer_version());
    for _ in 0..QUERY_COUNT {
        let live_rows = catalog.list_live_rows();
        let (mut request, filters) = requests::generate_request(random, &live_rows, version);
        workload.adapt_request(&mut request, random);
        let (expected, scores) = oracle::answer_query(&live_rows, &request, &filters, version);
        // Only the cold node keeps the text segments that it builds for a query.
        let needs_text_scan = !catalog.has_text_index() && request.to_string().contains("text");
        for node in &mut nodes[usize::from(needs_text_scan)..] {
            (node.may_read_store, node.group_length) =
                (true, *[1, 2, usize::MAX].choose(random).unwrap());
            let response = node.run_query(&request);
            let rows: Vec<Value> = response.decode_rows().unwrap();
            let ids = Vec::from_iter(rows.iter().map(|row| &row["id"]));
            let actual = json!({"ids": ids, "match_count": response.match_count, "facets": response.facets, "highlights": response.highlights});
            assert_eq!(actual, expected, "{state}: {request}");
            for (row, &score) in rows.iter().zip(&scores) {
                let ratio = row["_score"].as_f64().unwrap() / f64::from(score);
                assert!(
                    score == 0.0 || (ratio - 1.0).abs() < 1e-5,
                    "{state}: {request}: {row}"
                );
            }
            row_count += rows.len();
        }
    }
    assert!(
        row_count > 3 * QUERY_COUNT,
        "{state}: only {row_count} rows"
    );
}

/// The text index has `first_tokenizer_version` until it is rebuilt.
fn run_history(
    seed: u64,
    shard_count: usize,
    fragment_row_count: usize,
    first_tokenizer_version: u32,
    workload: Workload,
) {
    let (random, mut catalog) = (&mut StdRng::seed_from_u64(seed), Catalog::new());
    catalog.has_equal_texts = workload == Workload::Ties;
    let mut ids = Vec::from_iter(0..2400);
    ids[800..].shuffle(random);
    catalog.append_rows(&ids, fragment_row_count, random);
    compare_queries(&catalog, workload, "unindexed", random);

    let mut specs = Vec::from(["brand", "stock", "tags"].map(create_scalar_spec));
    specs.push(create_text_spec("words", &["title", "notes"], true));
    specs.push(create_vector_spec("vectors", "embedding", Metric::L2));
    let mut first_specs = specs.clone();
    if let IndexKind::Text {
        tokenizer_version, ..
    } = &mut first_specs[3].kind
    {
        *tokenizer_version = first_tokenizer_version;
    }
    catalog.table.build_indexes(&first_specs, shard_count);
    compare_queries(&catalog, workload, "indexed", random);

    catalog.delete_rows(|id| id % 7 == 1 || (100..500).contains(&id));
    for (ids, is_indexed) in [
        (Vec::from_iter((0..2600).step_by(11)), true),
        (vec![5, 2700, -1], false),
    ] {
        catalog.delete_rows(|id| ids.contains(&id));
        catalog.append_rows(&ids, usize::MAX, random);
        if is_indexed {
            catalog.table.index_last_fragment(0);
        }
    }
    compare_queries(&catalog, workload, "after deletes and upserts", random);

    catalog.table.build_indexes(&specs[1..], shard_count + 1);
    compare_queries(&catalog, workload, "rebuilt", random);
}

#[test]
fn queries_of_one_shard_match_the_oracle() {
    run_history(1, 1, 600, TOKENIZER_VERSION, Workload::General);
}

#[test]
fn queries_of_several_shards_match_the_oracle() {
    run_history(2, 3, 150, TOKENIZER_VERSION, Workload::General);
}

#[test]
fn queries_of_tiny_fragments_match_the_oracle() {
    run_history(3, 1, 5, TOKENIZER_VERSION, Workload::General);
}

#[test]
fn queries_of_an_earlier_tokenizer_version_match_the_oracle() {
    run_history(4, 2, 400, 3, Workload::General);
}

#[test]
fn queries_whose_matches_tie_match_the_oracle() {
    run_history(5, 2, 1200, TOKENIZER_VERSION, Workload::Ties);
}

#[test]
fn short_prefixes_match_the_oracle() {
    run_history(6, 2, 400, TOKENIZER_VERSION, Workload::ShortPrefixes);
}
