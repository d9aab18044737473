//! `vector_key`: searches with the stored vector of one row.

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use stagedex_core::{Error, Result, RowAddress, Schema};
use stagedex_scalar::{Filter, Literal, Value, ValueType};

/// A row and its vector, which is `None` for a null.
pub(crate) type StoredVector = (RowAddress, Option<Vec<f32>>);

/// Finds the vectors of the live rows with one key.
#[derive(Serialize, Deserialize)]
pub(crate) struct VectorLookup {
    pub filter: Filter,
    pub column: String,
}

impl VectorLookup {
    pub fn new(schema: &Schema, key: &Json, column: String) -> Result<Self> {
        let filter = Filter::from_value(&schema.key, convert_key(schema, key)?);
        Ok(Self { filter, column })
    }

    /// `vectors` are the results of all shards.
    pub fn choose_vector(
        &self,
        key: &Json,
        mut vectors: Vec<StoredVector>,
    ) -> Result<(RowAddress, Vec<f32>)> {
        let describe =
            |problem: &str| format!("vector_key is {:.200}, but {problem}", key.to_string());
        match vectors.pop() {
            None => Err(create_absent_key_error(key)),
            Some(_) if !vectors.is_empty() => {
                Err(Error::invalid_input(describe("several rows have that key")))
            }
            Some((address, vector)) => Some(address).zip(vector).ok_or_else(|| {
                Error::invalid_input(describe(&format!(
                    "column {:?} of that row is null",
                    self.column
                )))
            }),
        }
    }
}

pub(crate) fn create_absent_key_error(key: &Json) -> Error {
    Error::not_found(format!(
        "vector_key is {:.200}, but no row has that key",
        key.to_string()
    ))
}

fn convert_key(schema: &Schema, key: &Json) -> Result<Value<'static>> {
    let literal = match key {
        Json::Number(number) if !number.is_f64() => Literal::Number(number.to_string()),
        Json::String(text) => Literal::Text(text.clone()),
        _ => {
            return Err(Error::invalid_input(
                "vector_key must be an integer or a string",
            ));
        }
    };
    let value = ValueType::new(schema, &schema.key)?.convert_bound(&literal);
    value.map_err(|error| error.with_context("vector_key"))
}
