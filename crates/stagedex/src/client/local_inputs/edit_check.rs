//! Checks the files of an upsert or an update before the first of them commits.
//!
//! A row that is not applied gives its column no type. Finding those rows takes queries, so the first
//! pass assumes that all apply, and only a refusal is checked again.

use std::collections::{HashMap, HashSet};

use serde_json::{Map, Value};
use stagedex_core::{Error, ErrorKind, Result, Schema};
use stagedex_rows::{Input, convert_to_json};

use super::{create_schema, open_file};
use crate::api::{Consistency, QueryRequest, TableDescription};
use crate::client::{Client, Rows};

/// The rows whose keys one query tests.
const QUERIED_ROW_COUNT: usize = 200;

struct EditCheck<'a> {
    client: &'a Client,
    table: &'a TableDescription,
    is_update: bool,
    if_greater: Option<&'a str>,
    string_names: &'a [String],
}

/// The row of a file that applies for its key, if any does.
struct KeyRow {
    index: u64,
    key: Value,
    /// Its value of `if_greater`.
    order_value: Option<Value>,
}

impl Client {
    /// Fails if `table` would refuse a row of `files` as they are upserted or updated in turn. Other
    /// refusals that depend on the stored rows, and what cannot be read here, are left to the node.
    pub(crate) async fn check_files(
        &self,
        files: &[Rows],
        (table, route): (&TableDescription, &str),
        if_greater: Option<&str>,
        string_names: &[String],
    ) -> Result<()> {
        // Without `widening_columns`, the values that a column takes are unknown.
        let (Some(_), Ok(schema)) = (&table.widening_columns, create_schema(table)) else {
            return Ok(());
        };
        let check = EditCheck {
            client: self,
            table,
            is_update: route == "update",
            if_greater,
            string_names,
        };
        let mut widened = schema.clone();
        match check.check_in_turn(files, &mut widened, false).await {
            Err(error) if error.kind != ErrorKind::InvalidInput => Ok(()),
            Err(error) if widened != schema => {
                let result = check.check_in_turn(files, &mut schema.clone(), true).await;
                result.map_err(|other| {
                    if other.kind == ErrorKind::InvalidInput {
                        other
                    } else {
                        error
                    }
                })
            }
            result => result,
        }
    }
}

impl EditCheck<'_> {
    /// Widens `schema` by each valid file. With `excludes_rows`, it uses only the rows that may apply.
    async fn check_in_turn(
        &self,
        files: &[Rows],
        schema: &mut Schema,
        excludes_rows: bool,
    ) -> Result<()> {
        for rows in files {
            let Rows::File(format, path) = rows else {
                break;
            };
            let mut input =
                open_file(*format, path)?.with_string_column_names(self.string_names.to_vec());
            if self.is_update {
                input = input.without_partitions();
            }
            let mut widened = input.choose_schema(schema)?;
            for part in input.split_parts(u64::MAX)? {
                let mut batches = input.read_partial_rows(&part, &widened)?;
                batches.try_for_each(|batch| batch.map(drop))?;
            }
            if excludes_rows && widened != *schema && !schema.columns.is_empty() {
                let (rows, mut indexes) = self.read_key_rows(&input, &widened)?;
                for rows in rows.chunks(QUERIED_ROW_COUNT) {
                    indexes.extend(self.find_unapplied_rows(rows).await?);
                }
                let input = input.without_rows(indexes.into_iter().collect());
                let (parts, selected) =
                    (input.split_parts(u64::MAX)?, input.choose_schema(schema)?);
                widened = input.narrow_schema(&parts, &selected, &widened)?;
            }
            *schema = widened;
        }
        Ok(())
    }

    /// Also returns the indexes of the rows that a later one supersedes. Under `if_greater`, any row of a
    /// repeated key may apply, so neither list has those.
    fn read_key_rows(&self, input: &Input, schema: &Schema) -> Result<(Vec<KeyRow>, Vec<u64>)> {
        let (mut rows, mut superseded, mut index) = (HashMap::new(), Vec::new(), 0);
        let mut repeated_keys = HashSet::new();
        for part in input.split_parts(u64::MAX)? {
            for batch in input.read_partial_rows(&part, schema)? {
                let batch = batch?.rows;
                let read_column =
                    |name: &str| convert_to_json(batch.column(schema.find_column(name)?.0));
                let order_values = self.if_greater.map(read_column).transpose()?;
                let mut order_values = order_values.into_iter().flatten();
                for key in read_column(&schema.key)? {
                    let row = KeyRow {
                        index,
                        key,
                        order_value: order_values.next(),
                    };
                    match rows.insert(row.key.to_string(), row) {
                        Some(earlier) if self.if_greater.is_none() => {
                            superseded.push(earlier.index)
                        }
                        Some(earlier) => drop(repeated_keys.insert(earlier.key.to_string())),
                        None => {}
                    }
                    index += 1;
                }
            }
        }
        rows.retain(|key, _| !repeated_keys.contains(key));
        Ok((rows.into_values().collect(), superseded))
    }

    /// Returns the indexes of those of `rows` that the stored rows keep from applying. The earlier files
    /// cannot change that: they remove no key, an update adds none, and `if_greater` lowers no value.
    async fn find_unapplied_rows(&self, rows: &[KeyRow]) -> Result<Vec<u64>> {
        if !self.is_update && self.if_greater.is_none() {
            return Ok(Vec::new());
        }
        let quote_name = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
        let (key, order) = (
            quote_name(&self.table.key),
            quote_name(self.if_greater.unwrap_or_default()),
        );
        // For an update it matches the keys that apply, and for an upsert those that do not.
        let format_condition = |row: &KeyRow| {
            let has_key = format!("{key} = {}", format_literal(&row.key));
            match row.order_value.as_ref().map(format_literal) {
                None => has_key,
                Some(value) if self.is_update => {
                    format!("{has_key} AND ({order} < {value} OR {order} IS NULL)")
                }
                Some(value) => format!("{has_key} AND {order} >= {value}"),
            }
        };
        let query = QueryRequest {
            filter: Some(Vec::from_iter(rows.iter().map(format_condition)).join(" OR ")),
            collapse: Some(self.table.key.clone()),
            limit: Some(rows.len() as u32),
            consistency: Some(Consistency::Strong),
            ..QueryRequest::default()
        };
        let response = self.client.query(&self.table.name, &query).await;
        let matches: Vec<Map<String, Value>> =
            serde_json::from_str(response.map_err(Error::unavailable)?.rows.get())
                .map_err(Error::internal)?;
        let is_matched = |row: &KeyRow| {
            matches
                .iter()
                .any(|it| it.get(&self.table.key) == Some(&row.key))
        };
        let unapplied = rows.iter().filter(|row| is_matched(row) != self.is_update);
        Ok(unapplied.map(|row| row.index).collect())
    }
}

fn format_literal(value: &Value) -> String {
    match value {
        Value::String(text) => format!("'{}'", text.replace('\'', "''")),
        other => other.to_string(),
    }
}
