//! `stagedex query` and `verify`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;
use stagedex_core::Metric;

use super::ClientArgs;
use super::output::{format_row_count, format_table, print_line};
use crate::api::{
    BoostRequest, Consistency, FacetCount, FacetRequest, QueryProfile, QueryRequest, SortColumn,
    TextCombination, TextOperator,
};

/// The longest value that the table of results shows in full.
const MAX_CELL_CHARACTERS: usize = 80;

#[derive(Debug, clap::Args)]
pub(crate) struct QueryArgs {
    table: String,
    /// Rank by distance to this vector: numbers separated by commas, with or without brackets
    #[arg(long, allow_hyphen_values = true, value_parser = parse_vector)]
    vector: Option<Box<[f32]>>,
    /// Rank by distance to the vector of the row with this key. Write a string of digits in double quotes
    #[arg(long, value_name = "KEY", allow_hyphen_values = true, value_parser = parse_key)]
    vector_key: Option<Value>,
    /// Rank rows that contain any of these words
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// Rank rows that contain these consecutive words
    #[arg(long, allow_hyphen_values = true)]
    phrase: Option<String>,
    /// A SQL predicate, applied before ranking
    #[arg(long, allow_hyphen_values = true)]
    filter: Option<String>,
    /// The number of rows to return [default: 10]
    #[arg(long)]
    limit: Option<u32>,
    /// The number of rows to skip first
    #[arg(long)]
    offset: Option<u32>,
    /// The rows that a vector query searches for, or a hybrid query fuses of each ranking
    #[arg(long, value_name = "COUNT")]
    candidate_count: Option<u32>,
    /// Also show the exact number of matches
    #[arg(long)]
    count: bool,
    /// Also count the matches by the values of these columns, each as COLUMN or COLUMN:LIMIT, or by
    /// ranges, as COLUMN=BOUND;BOUND
    #[arg(long, value_name = "FACETS", value_delimiter = ',', value_parser = parse_facet)]
    facets: Option<Vec<FacetRequest>>,
    /// Sort all matches by up to three columns, each as COLUMN or COLUMN:desc
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    order_by: Option<Vec<String>>,
    /// Keep only the first row of each value of this column
    #[arg(long, value_name = "COLUMN")]
    collapse: Option<String>,
    /// Raise the scores of some rows, as a JSON object such as {"column": "sales", "midpoint": 50}. It
    /// may be repeated
    #[arg(long = "boost", value_name = "JSON", value_parser = parse_boost)]
    boosts: Option<Vec<BoostRequest>>,
    /// Also show the ranges of these text columns that match --text or --phrase
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    highlight: Option<Vec<String>>,
    /// Columns to return in addition to the key
    #[arg(long, value_delimiter = ',')]
    columns: Option<Vec<String>>,
    /// Remove the nearest rows whose distance exceeds this
    #[arg(long, value_name = "DISTANCE", allow_hyphen_values = true, value_parser = parse_number)]
    max_distance: Option<f64>,
    /// The weight of the vector's ranking in a hybrid query [default: 1]
    #[arg(long, value_name = "WEIGHT", value_parser = parse_number)]
    vector_weight: Option<f64>,
    /// The number of partitions to search [default: calibrated by the build]
    #[arg(long)]
    nprobes: Option<u32>,
    /// Compare with the table's own vectors, which is exact
    #[arg(long)]
    exhaustive: bool,
    /// l2, cosine or dot [default: that of the index, or l2]
    #[arg(long, value_parser = parse_variant::<Metric>)]
    metric: Option<Metric>,
    /// The vector index to use [default: the oldest that fits]
    #[arg(long, value_name = "NAME")]
    vector_index: Option<String>,
    /// The vector column to search, if there are several
    #[arg(long, value_name = "COLUMN")]
    vector_column: Option<String>,
    /// The text index to use [default: the oldest that fits]
    #[arg(long, value_name = "NAME")]
    text_index: Option<String>,
    /// The text columns to search
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    text_columns: Option<Vec<String>>,
    /// or, which matches any word of --text, or and, which requires all [default: or]
    #[arg(long, value_parser = parse_variant::<TextOperator>)]
    operator: Option<TextOperator>,
    /// Factors for the scores of text columns, such as title=3,body=0.5
    #[arg(long, value_name = "COLUMN=WEIGHT", value_delimiter = ',', value_parser = parse_weight)]
    text_weights: Option<Vec<(String, f64)>>,
    /// sum or max: how a word's scores in several columns are joined [default: sum]
    #[arg(long, value_parser = parse_variant::<TextCombination>)]
    combine: Option<TextCombination>,
    /// Also match the words that start with the last word of --text
    #[arg(long)]
    prefix: bool,
    /// Also match the words within 1 or 2 edits of each word of --text [default: 0]
    #[arg(long, value_name = "COUNT")]
    max_edits: Option<u32>,
    /// Words that also match a word of --text, such as 'photo=image;picture,tv=television'
    #[arg(long, value_name = "WORD=SYNONYMS", value_delimiter = ',', value_parser = parse_synonyms)]
    synonyms: Option<Vec<(String, Vec<String>)>>,
    /// The time after which the query fails [default: 30000]
    #[arg(long)]
    timeout_ms: Option<u64>,
    /// Read exactly this version
    #[arg(long)]
    version: Option<u64>,
    /// Answer as if this staged build were committed
    #[arg(long, value_name = "BUILD_ID")]
    staged_build: Option<String>,
    /// Wait for this version or a later one
    #[arg(long)]
    min_version: Option<u64>,
    /// strong, which sees every acknowledged commit, or bounded, which may lag by 1 s
    #[arg(long, default_value = "strong", value_parser = parse_variant::<Consistency>)]
    consistency: Consistency,
    /// Also show the plan, and each step's time, rows and bytes
    #[arg(long)]
    profile: bool,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Debug, clap::Args)]
pub(crate) struct VerifyArgs {
    table: String,
    /// Verify this version instead of the latest
    #[arg(long)]
    version: Option<u64>,
    #[command(flatten)]
    client: ClientArgs,
}

pub(crate) async fn run_query(args: QueryArgs) -> Result<()> {
    let request = QueryRequest {
        vector: args.vector.map(Vec::from),
        vector_key: args.vector_key,
        text: args.text,
        phrase: args.phrase,
        filter: args.filter,
        limit: args.limit,
        offset: args.offset,
        candidate_count: args.candidate_count,
        count: args.count.then_some(true),
        facets: args.facets,
        order_by: args
            .order_by
            .map(|columns| columns.iter().map(|it| parse_sort_column(it)).collect()),
        collapse: args.collapse,
        boosts: args.boosts,
        highlight: args.highlight,
        columns: args.columns,
        max_distance: args.max_distance,
        vector_weight: args.vector_weight,
        nprobes: args.nprobes,
        exhaustive: args.exhaustive.then_some(true),
        metric: args.metric,
        vector_index: args.vector_index,
        vector_column: args.vector_column,
        text_index: args.text_index,
        text_columns: args.text_columns,
        operator: args.operator,
        text_weights: args.text_weights.map(collect_weights).transpose()?,
        combine: args.combine,
        prefix: args.prefix.then_some(true),
        max_edits: args.max_edits,
        synonyms: args.synonyms.map(merge_synonyms),
        timeout_ms: args.timeout_ms,
        version: args.version,
        staged_build: args.staged_build,
        min_version: args.min_version,
        consistency: Some(args.consistency),
        profile: args.profile.then_some(true),
    };
    let client = args.client.create_client()?;
    let body = client.query_raw(&args.table, &request).await?;
    let text = std::str::from_utf8(&body)?;
    if args.client.json {
        return print_line(text);
    }
    let response: PrintedResponse<'_> = serde_json::from_str(text)?;
    print_line(&format_rows(
        &response,
        &request.columns.unwrap_or_default(),
    ))?;
    for (facet, counts) in request.facets.iter().flatten().zip(&response.facets) {
        print_line(&format_facet(&facet.column, counts)?)?;
    }
    response
        .profile
        .map_or(Ok(()), |profile| print_line(&format_profile(&profile)))
}

pub(crate) async fn run_verify(args: VerifyArgs) -> Result<()> {
    let client = args.client.create_client()?;
    let response = client.verify(&args.table, args.version).await?;
    let subject = format!("version {} of table {}", response.version, args.table);
    args.client.print_response(&response, |response| {
        if response.ok {
            format!("Verified {subject}: no errors")
        } else {
            response.errors.join("\n")
        }
    })?;
    ensure!(response.ok, "{subject} failed verification");
    Ok(())
}

fn collect_weights(entries: Vec<(String, f64)>) -> Result<BTreeMap<String, f64>> {
    let mut weights = BTreeMap::new();
    for (column, weight) in entries {
        let earlier = weights.insert(column.clone(), weight);
        ensure!(
            earlier.is_none(),
            "--text-weights has column {column:?} twice"
        );
    }
    Ok(weights)
}

/// A repeated word has the synonyms of all its entries.
fn merge_synonyms(entries: Vec<(String, Vec<String>)>) -> BTreeMap<String, Vec<String>> {
    let mut merged = BTreeMap::<_, Vec<_>>::new();
    for (word, synonyms) in entries {
        merged.entry(word).or_default().extend(synonyms);
    }
    merged
}

fn parse_weight(text: &str) -> Result<(String, f64)> {
    let (column, weight) = text.rsplit_once('=').context("expected COLUMN=WEIGHT")?;
    Ok((column.into(), parse_number(weight)?))
}

fn parse_number(text: &str) -> Result<f64> {
    let number: f64 = text.parse()?;
    ensure!(number.is_finite(), "{text:?} must be a finite number");
    Ok(number)
}

fn parse_synonyms(text: &str) -> Result<(String, Vec<String>)> {
    let (word, synonyms) = text
        .split_once('=')
        .context("expected WORD=SYNONYM;SYNONYM")?;
    Ok((word.into(), synonyms.split(';').map(String::from).collect()))
}

fn parse_boost(text: &str) -> serde_json::Result<BoostRequest> {
    serde_json::from_str(text)
}

/// A key that is no JSON integer or string is a string.
fn parse_key(text: &str) -> Result<Value> {
    let value = serde_json::from_str(text).ok();
    let is_key = |value: &Value| value.is_i64() || value.is_u64() || value.is_string();
    Ok(value.filter(is_key).unwrap_or_else(|| text.into()))
}

/// Parses the JSON name of an enum's variant.
pub(super) fn parse_variant<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_value(Value::from(text))
}

fn parse_vector(text: &str) -> Result<Box<[f32]>, String> {
    let parse = |component: &str| {
        let value = component.trim().parse::<f32>().ok();
        let value = value.filter(|value| value.is_finite());
        value.ok_or_else(|| format!("{component:?} is not a finite number"))
    };
    let components = text.trim().trim_matches(['[', ']']).split(',');
    components.map(parse).collect()
}

/// A bound that is no JSON number, boolean or string is a string.
fn parse_facet(text: &str) -> Result<FacetRequest, String> {
    let parse_bound =
        |bound: &str| stagedex_search::parse_facet_bound(bound).unwrap_or_else(|_| bound.into());
    let (column, limit, bounds) = match (text.split_once('='), text.rsplit_once(':')) {
        (Some((column, bounds)), _) => (
            column,
            None,
            Some(bounds.split(';').map(parse_bound).collect()),
        ),
        (None, Some((column, limit))) => {
            let limit = limit
                .parse()
                .map_err(|_| format!("the limit {limit:?} is not a number"))?;
            (column, Some(limit), None)
        }
        (None, None) => (text, None, None),
    };
    Ok(FacetRequest {
        column: column.into(),
        limit,
        bounds,
    })
}

fn parse_sort_column(text: &str) -> SortColumn {
    let descending_column = text.strip_suffix(":desc");
    let column = descending_column
        .or(text.strip_suffix(":asc"))
        .unwrap_or(text);
    SortColumn {
        column: column.into(),
        descending: descending_column.is_some(),
    }
}

/// The fields of a query's response that are printed. Values stay text, since most are cut short.
#[derive(serde::Deserialize)]
struct PrintedResponse<'a> {
    version: u64,
    flat_scan_row_count: u64,
    #[serde(borrow)]
    rows: Vec<BTreeMap<String, &'a RawValue>>,
    match_count: Option<u64>,
    #[serde(default)]
    facets: Vec<Vec<FacetCount>>,
    #[serde(borrow)]
    highlights: Option<Vec<&'a RawValue>>,
    profile: Option<QueryProfile>,
}

fn format_rows(response: &PrintedResponse<'_>, requested_columns: &[String]) -> String {
    let rows = &response.rows;
    let mut summary = format!(
        "{} from version {}",
        format_row_count(rows.len() as u64),
        response.version
    );
    if let Some(match_count) = response.match_count {
        summary += &format!("; {} matched", format_row_count(match_count));
    }
    if response.flat_scan_row_count > 0 {
        let scanned_rows = format_row_count(response.flat_scan_row_count);
        summary += &format!("; {scanned_rows} scanned without an index");
    }
    let Some(first_row) = rows.first() else {
        return summary;
    };
    // The key, the score, and then the requested columns in their order.
    let mut header: Vec<_> = first_row.keys().map(String::as_str).collect();
    header.sort_by_key(|name| {
        let position = requested_columns.iter().position(|column| column == name);
        (position, name.starts_with('_'))
    });
    let cells = rows.iter().enumerate().map(|(index, row)| {
        let highlights = response
            .highlights
            .iter()
            .map(move |objects| objects.get(index));
        let values = header.iter().map(|name| row.get(*name)).chain(highlights);
        values.map(|value| value.map_or_else(String::new, |value| format_value(value)))
    });
    let titles = [
        &header[..],
        response
            .highlights
            .as_ref()
            .map_or(&[], |_| &["highlights"]),
    ]
    .concat();
    format!("{}\n\n{summary}", format_table(&titles, cells))
}

fn format_facet(column: &str, counts: &[FacetCount]) -> Result<String> {
    let format_json =
        |value: &Value| -> Result<_> { Ok(format_value(&serde_json::value::to_raw_value(value)?)) };
    let mut cells = Vec::new();
    for entry in counts {
        let (label, count) = match entry {
            FacetCount::Value { value, count } => (format_json(value)?, count),
            FacetCount::Range {
                from: Value::Null,
                to,
                count,
            } => (format!("< {}", format_json(to)?), count),
            FacetCount::Range {
                from,
                to: Value::Null,
                count,
            } => (format!(">= {}", format_json(from)?), count),
            FacetCount::Range { from, to, count } => (
                format!(">= {} and < {}", format_json(from)?, format_json(to)?),
                count,
            ),
        };
        cells.push([label, count.to_string()]);
    }
    Ok(format!("\n{}", format_table(&[column, "count"], cells)))
}

fn format_profile(QueryProfile { plan, steps, .. }: &QueryProfile) -> String {
    let indexes = plan
        .vector_index
        .iter()
        .chain(&plan.text_index)
        .chain(&plan.other_text_indexes)
        .chain(&plan.scalar_indexes);
    let mut summary = format!(
        "Plan: {}, candidate count {}, shard count {}, indexes {:?}",
        plan.kind,
        plan.candidate_count,
        plan.shard_count,
        indexes.collect::<Vec<_>>()
    );
    if !plan.unindexed_filter_columns.is_empty() {
        summary += &format!(
            ", unindexed filter columns {:?}",
            plan.unindexed_filter_columns
        );
    }
    let header = [
        "step",
        "shards",
        "time_ms",
        "row_count",
        "scanned_row_count",
        "refined_row_count",
        "tested_row_count",
        "read_bytes",
    ];
    let cells = steps.iter().map(|step| {
        let shards: Vec<_> = step.shards.iter().map(u32::to_string).collect();
        let counts = [
            step.row_count,
            step.scanned_row_count,
            step.refined_row_count,
            step.tested_row_count,
            step.read_bytes,
        ];
        let cells = [
            step.name.clone(),
            shards.join(","),
            format!("{:.3}", step.time_ms),
        ];
        cells
            .into_iter()
            .chain(counts.map(|count| count.to_string()))
    });
    format!("\n{summary}\n\n{}", format_table(&header, cells))
}

fn format_value(value: &RawValue) -> String {
    let json = value.get();
    let string = json
        .starts_with('"')
        .then(|| serde_json::from_str::<String>(json).ok());
    let string = string.flatten();
    let text = string.as_deref().unwrap_or(json);
    match text.char_indices().nth(MAX_CELL_CHARACTERS) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.into(),
    }
}
