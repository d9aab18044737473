//! `facets`: the number of matches for each value of a column, or for each range of its values.

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use stagedex_core::{
    ColumnType, Error, Result, Schema, check_job, memory, record_steps, split_by_bytes,
};
use stagedex_index::SearchContext;
use stagedex_rows::convert_to_json;
use stagedex_scalar::{ColumnValues, Literal, NULL_CODE, Value, ValueType};

use super::column_reader::{ColumnReader, ValueBatch, ValueCollector};
use super::row_collector::{RowCollector, ShardRows};
use super::values::count_value_bytes;
use crate::api::{FacetCount, FacetRequest};

const DEFAULT_LIMIT: u32 = 10;
/// Exact counts need every distinct value of every shard.
const MAX_VALUE_COUNT: usize = 1_000_000;
/// Codes up to this are counted in an array.
const MAX_DENSE_CODE: u64 = 1 << 18;

/// Values are converted to JSON in batches of this size, through a clone, an array and JSON text.
const CONVERSION_BATCH_BYTES: u64 = 1 << 20;
const CONVERSION_COPY_COUNT: u64 = 4;

/// The counts of values, or of the indexes of ranges. Until they are finished, an entry may repeat.
pub(super) type FacetCounts = Vec<(Value<'static>, u64)>;

#[derive(Serialize, Deserialize)]
pub(super) struct Facet {
    pub column: String,
    limit: usize,
    /// The sort key at which each range but the first starts.
    bounds: Option<Vec<Value<'static>>>,
}

impl Facet {
    pub fn new(schema: &Schema, request: &FacetRequest) -> Result<Self> {
        let value_type = ValueType::new(schema, &request.column)?;
        let bounds = request
            .bounds
            .as_ref()
            .map(|bounds| convert_bounds(&value_type, bounds));
        Ok(Self {
            column: request.column.clone(),
            limit: request.limit.unwrap_or(DEFAULT_LIMIT) as usize,
            bounds: bounds
                .transpose()
                .map_err(|error| error.with_context("bounds"))?,
        })
    }

    pub fn start_shard<'a>(
        &'a self,
        shard: ShardRows<'a>,
        results: &'a mut FacetCounts,
    ) -> Result<Box<dyn RowCollector + 'a>> {
        let collector = FacetCollector {
            facet: self,
            value_type: ValueType::new(shard.schema, &self.column)?,
            cache: shard.cache,
            codes: None,
            totals: Totals::from_counts(self, std::mem::take(results))?,
            results,
        };
        Ok(Box::new(ColumnReader::new(
            shard,
            vec![&self.column],
            collector,
        )?))
    }

    /// Sums the `counts` of all shards, and keeps the most frequent values in order.
    pub fn finish_counts(&self, counts: &mut FacetCounts) -> Result<()> {
        *counts = Totals::from_counts(self, std::mem::take(counts))?.take_counts()?;
        if self.bounds.is_none() {
            let compare = |a: &(Value<'_>, u64), b: &(Value<'_>, u64)| {
                b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0))
            };
            if counts.len() > self.limit {
                counts.select_nth_unstable_by(self.limit, compare);
                counts.truncate(self.limit);
            }
            counts.sort_unstable_by(compare);
        }
        Ok(())
    }

    pub fn describe_counts(
        &self,
        schema: &Schema,
        request: &FacetRequest,
        counts: &FacetCounts,
    ) -> Result<Vec<FacetCount>> {
        if let Some(bounds) = &request.bounds {
            return Ok(describe_ranges(bounds, counts));
        }
        let (value_type, mut entries) = (ValueType::new(schema, &self.column)?, Vec::new());
        let is_text = schema.find_column(&self.column)?.1.column_type == ColumnType::Text;
        let count_bytes = |(value, _): &(Value<'_>, u64)| count_value_bytes(value) as u64;
        for batch in split_by_bytes(counts, CONVERSION_BATCH_BYTES, count_bytes) {
            check_job()?;
            if let (true, [(Value::Text(text), count)]) = (is_text, batch) {
                // The JSON text of a long string can have six times its size.
                memory::try_grow(text.len() as u64)?;
                let value = String::from_utf8_lossy(text).into();
                entries.push(FacetCount::Value {
                    value,
                    count: *count,
                });
                continue;
            }
            memory::try_grow(CONVERSION_COPY_COUNT * batch.iter().map(count_bytes).sum::<u64>())?;
            let (values, counts): (Vec<_>, Vec<_>) = batch.iter().cloned().unzip();
            let values = convert_to_json(&value_type.create_array(&values)?)?.into_iter();
            entries.extend(
                values
                    .zip(counts)
                    .map(|(value, count)| FacetCount::Value { value, count }),
            );
        }
        Ok(entries)
    }
}

/// Returns the result of `request` for a table without rows.
pub(crate) fn create_empty_facet(request: &FacetRequest) -> Vec<FacetCount> {
    let ranges = request
        .bounds
        .as_ref()
        .map(|bounds| describe_ranges(bounds, &Vec::new()));
    ranges.unwrap_or_default()
}

fn describe_ranges(bounds: &[Json], counts: &FacetCounts) -> Vec<FacetCount> {
    let counts: HashMap<_, _> = counts.iter().cloned().collect();
    let get_bound = |index: Option<usize>| {
        index
            .and_then(|index| bounds.get(index))
            .cloned()
            .unwrap_or_default()
    };
    let describe_range = |index: usize| FacetCount::Range {
        from: get_bound(index.checked_sub(1)),
        to: get_bound(Some(index)),
        count: counts
            .get(&Value::Number(index as i128))
            .copied()
            .unwrap_or(0),
    };
    (0..=bounds.len()).map(describe_range).collect()
}

fn convert_bounds(value_type: &ValueType, bounds: &[Json]) -> Result<Vec<Value<'static>>> {
    let convert = |bound: &Json| {
        value_type.convert_bound(&match bound {
            Json::Bool(value) => Literal::Boolean(*value),
            Json::Number(number) => Literal::Number(number.to_string()),
            Json::String(text) => value_type.create_string_literal(text),
            _ => {
                return Err(Error::invalid_input(
                    "each must be a number, a string or a boolean",
                ));
            }
        })
    };
    let keys: Vec<_> = bounds.iter().map(convert).collect::<Result<_>>()?;
    for ([first, second], [first_key, second_key]) in
        bounds.array_windows().zip(keys.array_windows())
    {
        // Different bounds, such as 1.2 and 1.5 for integers, may have the same key.
        let is_descending = first
            .as_f64()
            .zip(second.as_f64())
            .is_some_and(|(a, b)| a > b);
        if first_key > second_key || first == second || is_descending {
            return Err(Error::invalid_input(format!(
                "they must be ascending, but {second} follows {first}"
            )));
        }
    }
    Ok(keys)
}

/// Sums counts by value. It copies a value only when it first occurs.
#[derive(Default)]
struct Totals {
    indexes: HashMap<Value<'static>, usize>,
    counts: Vec<u64>,
}

impl Totals {
    fn from_counts(facet: &Facet, counts: FacetCounts) -> Result<Self> {
        let mut totals = Self::default();
        for (value, count) in counts {
            totals.add_count(facet, value, count)?;
        }
        Ok(totals)
    }

    fn add_count(&mut self, facet: &Facet, value: Value<'_>, count: u64) -> Result<()> {
        record_steps(count_value_bytes(&value))?;
        let indexes: &HashMap<Value<'_>, usize> = &self.indexes;
        if let Some(&index) = indexes.get(&value) {
            self.counts[index] += count;
            return Ok(());
        }
        if self.counts.len() == MAX_VALUE_COUNT {
            return Err(Error::invalid_input(format!(
                "facets: the matches have more than {MAX_VALUE_COUNT} distinct values of column {:?}; set bounds, or narrow the query",
                facet.column
            )));
        }
        if self.indexes.len() == self.indexes.capacity() {
            memory::try_grow((2 * self.indexes.len() * size_of::<(Value<'_>, usize)>()) as u64)?;
        }
        self.indexes.insert(value.into_owned(), self.counts.len());
        self.counts.push(count);
        Ok(())
    }

    fn take_counts(&mut self) -> Result<FacetCounts> {
        // Attempts of a task must give the same message, so the values keep their first order.
        let mut entries = memory::try_allocate(self.counts.len())?;
        entries.extend(self.counts.drain(..).map(|count| (Value::Number(0), count)));
        for (value, index) in std::mem::take(&mut self.indexes) {
            entries[index].0 = value;
        }
        Ok(entries)
    }
}

/// The counts of the codes of one [`ColumnValues`].
enum CodeCounts {
    /// The count of each code, and the codes whose count is not 0.
    Dense(Vec<u32>, Vec<u64>),
    Sparse(HashMap<u64, u32>),
    /// The last code of null and of each range, and the counts of those.
    Ranges(Vec<u64>, Vec<u32>),
}

impl CodeCounts {
    fn count_rows(&mut self, values: &ColumnValues, rows: &[u32]) {
        match self {
            Self::Dense(counts, codes) => values.visit_codes(rows, |code| {
                let count = &mut counts[code as usize];
                if *count == 0 {
                    codes.push(code);
                }
                *count += 1;
            }),
            Self::Sparse(counts) => {
                values.visit_codes(rows, |code| *counts.entry(code).or_default() += 1)
            }
            Self::Ranges(last_codes, counts) => values.visit_codes(rows, |code| {
                counts[last_codes.partition_point(|&last| last < code)] += 1;
            }),
        }
    }

    /// Returns codes with their counts. The last code of a range stands for all of it.
    fn into_entries(self) -> Vec<(u64, u32)> {
        match self {
            Self::Dense(counts, codes) => codes
                .into_iter()
                .map(|code| (code, counts[code as usize]))
                .collect(),
            Self::Sparse(counts) => {
                let mut entries = Vec::from_iter(counts);
                entries.sort_unstable();
                entries
            }
            Self::Ranges(last_codes, counts) => last_codes
                .into_iter()
                .zip(counts)
                .filter(|&(_, count)| count > 0)
                .collect(),
        }
    }
}

struct FacetCollector<'a> {
    facet: &'a Facet,
    value_type: ValueType,
    cache: &'a dyn SearchContext,
    codes: Option<(Arc<ColumnValues>, CodeCounts)>,
    totals: Totals,
    results: &'a mut FacetCounts,
}

impl FacetCollector<'_> {
    fn create_code_counts(&self, values: &ColumnValues) -> Result<CodeCounts> {
        Ok(match &self.facet.bounds {
            Some(bounds) if self.value_type.has_sorted_codes(values) => {
                let codes = bounds
                    .iter()
                    .map(|bound| values.find_last_code_below(bound));
                let codes = [NULL_CODE]
                    .into_iter()
                    .chain(codes)
                    .chain([values.max_code()]);
                CodeCounts::Ranges(codes.collect(), vec![0; bounds.len() + 2])
            }
            _ if values.max_code() <= MAX_DENSE_CODE => {
                self.cache
                    .try_grow(values.max_code() * size_of::<u32>() as u64)?;
                CodeCounts::Dense(vec![0; values.max_code() as usize + 1], Vec::new())
            }
            _ => CodeCounts::Sparse(HashMap::default()),
        })
    }

    fn flush_codes(&mut self) -> Result<()> {
        let Some((values, counts)) = self.codes.take() else {
            return Ok(());
        };
        for (code, count) in counts.into_entries() {
            let Some(mut value) = values.decode_value(code) else {
                continue;
            };
            if let Some(bounds) = &self.facet.bounds {
                let key = self.value_type.get_sort_key(value);
                value = Value::Number(bounds.partition_point(|bound| *bound <= key) as i128);
            }
            self.totals.add_count(self.facet, value, count.into())?;
        }
        self.cache.check_cancellation()
    }
}

impl ValueCollector for FacetCollector<'_> {
    fn collect_values(&mut self, batch: &ValueBatch<'_>) -> Result<()> {
        let values = &batch.columns[0];
        let (_, counts) = match &mut self.codes {
            Some(codes) if Arc::ptr_eq(&codes.0, values) => codes,
            _ => {
                self.flush_codes()?;
                self.codes
                    .insert((values.clone(), self.create_code_counts(values)?))
            }
        };
        counts.count_rows(values, batch.rows);
        Ok(())
    }

    fn finish_shard(&mut self) -> Result<()> {
        self.flush_codes()?;
        *self.results = self.totals.take_counts()?;
        Ok(())
    }
}
