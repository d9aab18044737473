//! Measures the CPU time of filtered queries on a loaded node, relative to unfiltered ones, and their
//! recall.
//!
//! `cargo bench -p stagedex-search -- [ROW_COUNT [FRAGMENT_ROW_COUNT [SHARD_COUNT [DIMENSION]]]]`
//!
//! | Option | Effect |
//! | --- | --- |
//! | `--text-key` | The key is the string column `sku`, in random order, instead of `id`. |
//! | `--filter=TEXT` | Measures only the filters that contain TEXT. It may be repeated. |
//! | `--small-parts` | Gives `category` a part for each 32,768 rows, like a table 64 times as large. |
//! | `--no-recall` | Omits the exhaustive queries. |

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Int32Type};
use arrow_array::{ArrayRef, Float64Array, Int32Array, ListArray, RecordBatch, StringViewArray};
use common::*;
use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::{ColumnType, Metric, RowAddress};
use stagedex_generator::{Generator, GeneratorOptions};
use stagedex_rows::create_arrow_schema;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const QUERY_COUNT: u64 = 100;
/// A filter gets no more queries once they have taken this long.
const MAX_FILTER_MICROSECONDS: f64 = 500_000.0;
/// The number of queries of each filter that are also run exhaustively.
const RECALL_QUERY_COUNT: u64 = 20;
const SMALL_SEGMENT_COUNT: u64 = 40;
const SMALL_SEGMENT_ROW_COUNT: u64 = 500;
/// `region` is ordered by the signs of this many elements of a row's vector.
const REGION_BIT_COUNT: usize = 12;

/// A placeholder `{n}` stands for a random range that has the fraction `n` of the rows, and `{a..b}` for a
/// random integer. `sku IN {n}` lists `n` stored values. `weight`, `stock` and `brand` have no index.
const FILTERS: [&str; 67] = [
    "",
    "category = {0..2}",
    "category = {3..6}",
    "category = {15..30}",
    "category = {50..80}",
    "category = {150..250}",
    "category = {800..1000}",
    "category <> {0..10}",
    "category BETWEEN {5..15} AND {25..35}",
    "category IN ({5..10}, {50..99}, {100..999})",
    "price {0.9}",
    "price {0.5}",
    "price {0.1}",
    "price {0.03}",
    "price {0.01}",
    "price {0.003}",
    "price {0.001}",
    "price {0.0003}",
    "price {0.0001}",
    "price {0.000001}",
    "price {0.3} AND rating {0.3}",
    "price {0.1} AND rating {0.1}",
    "price {0.03} AND rating {0.03}",
    "price {0.01} AND rating {0.01}",
    "price {0.003} AND rating {0.003}",
    "price {0.001} AND rating {0.3}",
    "category = {3..6} AND price {0.1}",
    "category = {25..35} AND price {0.01}",
    "category = {25..35} OR price {0.001}",
    "category = {0..3} AND price {0.1} AND rating {0.1}",
    "array_has(tags, {3..9})",
    "array_has(tags, {30..60})",
    "array_has_any(tags, [{250..350}, {350..450}])",
    "array_has_all(tags, [{5..10}, {10..20}])",
    "array_has(tags, {10..20}) AND price {0.1}",
    "id = {0..1000000}",
    "id {0.0001}",
    "id {0.001}",
    "id {0.02}",
    "id {0.5}",
    "category = {15..25} AND id {0.2}",
    "region {0.3}",
    "region {0.03}",
    "region {0.003}",
    "weight {0.5}",
    "weight {0.01}",
    "weight {0.0001}",
    "category = {3..6} AND weight {0.5}",
    "stock > 0",
    "stock > category",
    "section = 'name {3..9}'",
    "section LIKE 'name {3..9}%'",
    "section LIKE '%e {30..90}'",
    "brand = 'name {3..9}'",
    "brand = 'name {300..900}'",
    "brand <> 'name {3..9}'",
    "brand LIKE '%e {30..90}'",
    "brand IS NULL",
    "section = 'name {3..9}' AND stock > 0",
    "section = 'name {300..900}' AND stock > 0",
    "section = 'name {3..9}' AND brand = 'name {3..9}'",
    "section = 'name {30..90}' OR stock = {0..99}",
    "section = 'name {3..9}' AND id {0.02}",
    "array_has(tags, {10..20}) AND stock > 50",
    "sku IN {1}",
    "sku IN {20}",
    "sku IN {100} AND stock > 50",
];
const QUERY_KINDS: [&str; 4] = ["Vector", "Text", "Hybrid", "List"];

fn measure_microseconds<T>(run: impl FnOnce() -> T) -> (T, f64) {
    let (start_time, result) = (get_thread_cpu_time(), run());
    (
        result,
        (get_thread_cpu_time() - start_time).as_secs_f64() * 1e6,
    )
}

/// Many values share a long prefix.
fn format_sku(id: u64) -> String {
    let hash = id.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    format!("{}-product-{hash:016x}", hash >> 57)
}

fn has_option(name: &str) -> bool {
    std::env::args().any(|argument| argument == name)
}

/// The first one is empty.
fn list_filters() -> Vec<&'static str> {
    let get_text = |argument: String| Some(argument.strip_prefix("--filter=")?.to_owned());
    let texts: Vec<_> = std::env::args().filter_map(get_text).collect();
    let is_selected = |filter: &&str| {
        filter.is_empty() || texts.is_empty() || texts.iter().any(|text| filter.contains(text))
    };
    FILTERS.into_iter().filter(is_selected).collect()
}

fn append_rows(table: &mut TestTable, generator: &Generator, row_count: u64) {
    let start = table.manifest.count_live_rows();
    let mut columns = generator
        .generate_batch(start..start + row_count)
        .columns()
        .to_vec();
    let random = &mut StdRng::seed_from_u64(start);
    columns.extend([(); 3].map(|()| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(
            (0..row_count).map(|_| random.random()),
        ))
    }));
    let regions = columns[1]
        .as_fixed_size_list()
        .iter()
        .flatten()
        .map(|vector| {
            let elements = &vector.as_primitive::<Float32Type>().values()[..REGION_BIT_COUNT];
            let add_sign = |region: f64, &element| region.midpoint(f64::from(element > 0.0));
            elements.iter().fold(random.random(), add_sign)
        });
    columns.push(Arc::new(Float64Array::from_iter_values(regions)));
    let mut draw_tags = || [(); 3].map(|()| Some(1000_f64.powf(random.random()) as i32));
    let tags = (0..row_count).map(|_| Some(draw_tags()));
    columns.push(Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(
        tags,
    )));
    let stocks = (0..row_count).map(|_| random.random_range(0..100));
    columns.push(Arc::new(Int32Array::from_iter_values(stocks)));
    columns.extend([(); 2].map(|()| -> ArrayRef {
        let draw_name = |_| format!("name {}", 1000_f64.powf(random.random()) as i32);
        Arc::new(StringViewArray::from_iter_values(
            (0..row_count).map(draw_name),
        ))
    }));
    let skus = (start..start + row_count).map(format_sku);
    columns.push(Arc::new(StringViewArray::from_iter_values(skus)));
    let schema = create_arrow_schema(&table.manifest.schema).unwrap();
    table.append_batch(&RecordBatch::try_new(schema, columns).unwrap());
}

fn fill_placeholders(template: &str, row_count: u64, random: &mut StdRng) -> String {
    let mut filter = String::new();
    for (index, piece) in template.split(['{', '}']).enumerate() {
        filter += &if index % 2 == 0 {
            piece.into()
        } else if let Some((start, end)) = piece.split_once("..") {
            let range = start.parse::<u64>().unwrap()..end.parse().unwrap();
            random.random_range(range).to_string()
        } else if filter.ends_with("sku IN ") {
            let draw_sku = |_| format_sku(random.random_range(0..row_count));
            let skus: Vec<_> = (0..piece.parse().unwrap()).map(draw_sku).collect();
            format!("('{}')", skus.join("', '"))
        } else {
            let scale = if filter.ends_with("id ") {
                row_count as f64
            } else {
                1.0
            };
            let length = piece.parse::<f64>().unwrap() * scale;
            let start = random.random_range(0.0..scale - length);
            format!("BETWEEN {start} AND {}", start + length)
        };
    }
    filter
}

/// Returns one request for each of `QUERY_KINDS`. They share neither a query nor a filter.
fn create_requests(
    template: &str,
    row_count: u64,
    generator: &Generator,
    random: &mut StdRng,
) -> [Value; 4] {
    let vectors = [(); 2].map(|()| generator.generate_vector_query(random.random()));
    let texts = [(); 2].map(|()| generator.generate_text_query(random.random()));
    let requests = [
        json!({"vector": vectors[0]}),
        json!({"text": texts[0]}),
        json!({"vector": vectors[1], "text": texts[1]}),
        json!({}),
    ];
    requests.map(|mut request| {
        if !template.is_empty() {
            request["filter"] = fill_placeholders(template, row_count, random).into();
        }
        request
    })
}

fn measure_recall(node: &TestNode, mut request: Value) -> f64 {
    let list_ids = |request: &Value| -> Vec<_> {
        let rows: Vec<Value> = node.run_query(request).decode_rows().unwrap();
        rows.iter().map(|row| row["id"].as_i64()).collect()
    };
    let actual = list_ids(&request);
    request["exhaustive"] = true.into();
    let expected = list_ids(&request);
    let missing_count = expected.iter().filter(|id| !actual.contains(id)).count();
    1.0 - missing_count as f64 / expected.len().max(1) as f64
}

fn measure_filters(table: &TestTable, generator: &Generator) {
    let (mut node, load_time) = measure_microseconds(|| TestNode::create_warm(table));
    let (_, snapshot_time) = measure_microseconds(|| table.create_snapshot());
    node.may_read_store = true;
    let manifest = node.snapshot.manifest();
    let (_, successor_time) = measure_microseconds(|| {
        stagedex_search::Snapshot::new("products", manifest.clone(), &[&node.snapshot])
    });
    let (_, list_time) =
        measure_microseconds(|| node.searcher.list_resources(&node.snapshot, 0, false));
    println!(
        "{} fragments. Microseconds to load: {load_time:.0}; for a snapshot: {snapshot_time:.0}; for \
         its successor: {successor_time:.0}; to list a shard's resources: {list_time:.0}\n",
        manifest.fragments.len()
    );
    let (row_count, random) = (manifest.count_live_rows(), &mut StdRng::seed_from_u64(1));
    // The filters alternate, so that other load on the machine affects them alike. Every ratio depends on
    // the unfiltered queries, so there are more of those.
    let filters = list_filters();
    let mut totals = vec![([0.0; QUERY_KINDS.len()], 0.0); filters.len()];
    let store_bytes = node.cache.get_statistics().store_read_bytes;
    for _ in 0..QUERY_COUNT {
        for filter_index in 1..filters.len() {
            if totals[filter_index].0.iter().sum::<f64>() > MAX_FILTER_MICROSECONDS {
                continue;
            }
            for index in [0, filter_index] {
                let requests = create_requests(filters[index], row_count, generator, random);
                let (times, query_count) = &mut totals[index];
                for (request, time) in requests.iter().zip(times) {
                    *time += measure_microseconds(|| node.run_query(request)).1;
                }
                *query_count += 1.0;
            }
        }
    }
    let times = Vec::from_iter(
        totals
            .iter()
            .map(|(times, count)| times.map(|time| time / count)),
    );
    let store_bytes = node.cache.get_statistics().store_read_bytes - store_bytes;
    println!("The queries read {store_bytes} bytes from the store.\n");
    node.thread_count = std::thread::available_parallelism().unwrap().get();
    let headers = QUERY_KINDS.map(|kind| format!("{kind}, us | Ratio"));
    println!("| Filter | {} | Recall |", headers.join(" | "));
    println!("| --- |{}", " --: |".repeat(2 * QUERY_KINDS.len() + 1));
    for (filter, filter_times) in filters.iter().zip(&times) {
        let format_cell =
            |(time, unfiltered): (&f64, f64)| format!("{time:.0} | {:.1}", time / unfiltered);
        let cells: Vec<_> = filter_times.iter().zip(times[0]).map(format_cell).collect();
        let recalls = (0..RECALL_QUERY_COUNT).map(|_| {
            let [request, ..] = create_requests(filter, row_count, generator, random);
            measure_recall(&node, request) / RECALL_QUERY_COUNT as f64
        });
        let recall = (!has_option("--no-recall")).then(|| format!("{:.3}", recalls.sum::<f64>()));
        println!(
            "| {filter} | {} | {} |",
            cells.join(" | "),
            recall.unwrap_or_default()
        );
    }
}

fn main() {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse().ok());
    let [row_count, fragment_row_count, shard_count, dimension] =
        [5_000_000u64, 80_000, 1, 64].map(|default| arguments.next().unwrap_or(default));
    let generator = Generator::new(GeneratorOptions {
        dimension: dimension as _,
        ..GeneratorOptions::default()
    })
    .unwrap();
    let columns = [
        ("price", "Float64"),
        ("rating", "Float64"),
        ("weight", "Float64"),
        ("region", "Float64"),
        ("tags", "List(Int32)"),
        ("stock", "Int32"),
    ]
    .map(|(name, column_type)| (name, ColumnType::Arrow(column_type.into())));
    let text_columns = ["section", "brand", "sku"].map(|name| (name, ColumnType::Text));
    let schema = generator.schema().as_ref().clone();
    let mut schema = schema.with_columns(columns).with_columns(text_columns);
    if has_option("--text-key") {
        schema.key = "sku".into();
    }
    let mut table = TestTable::new(schema);
    for _ in 0..row_count / fragment_row_count {
        append_rows(&mut table, &generator, fragment_row_count);
    }
    let specs = [
        create_vector_spec("vectors", "embedding", Metric::Cosine),
        create_text_spec("words", &["title", "body"], false),
        create_scalar_spec("category"),
        create_scalar_spec("price"),
        create_scalar_spec("rating"),
        create_scalar_spec("region"),
        create_scalar_spec("tags"),
        create_scalar_spec("section"),
    ];
    (table.task_row_count, table.parallelism) = (None, 6);
    table.build_indexes(&specs, shard_count as usize);
    if has_option("--small-parts") {
        table.task_row_count = Some(128);
        table.build_indexes(&[create_scalar_spec("category")], shard_count as usize);
        table.task_row_count = None;
    }
    measure_filters(&table, &generator);

    println!("\nWith {SMALL_SEGMENT_COUNT} small segments, and 1% of the rows deleted:");
    for index in 0..SMALL_SEGMENT_COUNT {
        append_rows(&mut table, &generator, SMALL_SEGMENT_ROW_COUNT);
        table.index_last_fragment((index % shard_count) as u32);
    }
    let deleted_rows = table
        .manifest
        .fragments
        .to_vec()
        .into_iter()
        .flat_map(|fragment| {
            (0..fragment.row_count)
                .step_by(100)
                .map(move |offset| RowAddress::new(fragment.id, offset))
        });
    table.delete_rows(deleted_rows);
    measure_filters(&table, &generator);
}
