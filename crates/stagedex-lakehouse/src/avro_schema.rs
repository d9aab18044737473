//! The schema of an Avro file, as a tree that is no larger than its text.

use std::collections::HashMap;

use serde_json::Value as Json;
use stagedex_core::{Error, Result};

/// A manifest has 6 levels.
const MAX_DEPTH: usize = 16;

pub(crate) enum Type {
    Null,
    Boolean,
    Int,
    Long,
    Float,
    Double,
    String,
    Binary(BinaryType),
    Array(Box<Self>),
    Union(Vec<Self>),
    Record(Vec<Field>),
}

#[derive(Clone, Copy)]
pub(crate) struct BinaryType {
    pub fixed_size: Option<usize>,
    pub is_decimal: bool,
}

pub(crate) struct Field {
    pub name: String,
    /// Iceberg's `field-id`.
    pub id: Option<i64>,
    pub field_type: Type,
}

pub(crate) fn parse_schema(text: &[u8]) -> Result<Type> {
    let schema = serde_json::from_slice(text).map_err(|_| report_invalid("is invalid JSON"))?;
    SchemaParser::default().parse_type(&schema, 0)
}

fn report_invalid(problem: &str) -> Error {
    Error::invalid_input(format!("its Avro schema {problem}"))
}

#[derive(Default)]
struct SchemaParser<'a> {
    /// By their names without a namespace. A reference to a record could be recursive, or double the
    /// size of a value with each level, and Iceberg gives each of its records a name of its own.
    fixed_types: HashMap<&'a str, BinaryType>,
}

fn strip_namespace(name: &str) -> &str {
    name.rsplit_once('.').map_or(name, |(_, name)| name)
}

impl<'a> SchemaParser<'a> {
    fn parse_type(&mut self, schema: &'a Json, depth: usize) -> Result<Type> {
        if depth == MAX_DEPTH {
            let problem = format!("is nested more than {MAX_DEPTH} levels deep");
            return Err(report_invalid(&problem));
        }
        if let Json::Array(variants) = schema {
            let variants = variants.iter().map(|it| self.parse_type(it, depth + 1));
            return Ok(Type::Union(variants.collect::<Result<_>>()?));
        }
        let Some(name) = schema.as_str().or(schema["type"].as_str()) else {
            let inner = schema.get("type");
            let inner = inner.ok_or_else(|| report_invalid("lacks a type"))?;
            return self.parse_type(inner, depth + 1);
        };
        let is_decimal = schema["logicalType"] == "decimal";
        Ok(match name {
            "null" => Type::Null,
            "boolean" => Type::Boolean,
            "int" | "enum" => Type::Int,
            "long" => Type::Long,
            "float" => Type::Float,
            "double" => Type::Double,
            "string" => Type::String,
            "bytes" => Type::Binary(BinaryType {
                fixed_size: None,
                is_decimal,
            }),
            "fixed" => {
                let size = schema["size"].as_u64();
                let size = size.ok_or_else(|| report_invalid("lacks a size"))?;
                let binary = BinaryType {
                    fixed_size: Some(size as usize),
                    is_decimal,
                };
                let name = schema["name"].as_str().unwrap_or_default();
                self.fixed_types.insert(strip_namespace(name), binary);
                Type::Binary(binary)
            }
            "array" => Type::Array(self.parse_type(&schema["items"], depth + 1)?.into()),
            // It has the encoding of an array of entries.
            "map" => {
                let value_type = self.parse_type(&schema["values"], depth + 1)?;
                let fields = [("key", Type::String), ("value", value_type)];
                let fields = fields.map(|(name, field_type)| Field {
                    name: name.into(),
                    id: None,
                    field_type,
                });
                Type::Array(Type::Record(fields.into()).into())
            }
            "record" => {
                let fields = schema["fields"].as_array();
                let fields = fields.ok_or_else(|| report_invalid("lacks a record's fields"))?;
                let fields = fields.iter().map(|field| {
                    Ok(Field {
                        name: field["name"].as_str().unwrap_or_default().into(),
                        id: field["field-id"].as_i64(),
                        field_type: self.parse_type(&field["type"], depth + 1)?,
                    })
                });
                Type::Record(fields.collect::<Result<_>>()?)
            }
            _ => Type::Binary(*self.fixed_types.get(strip_namespace(name)).ok_or_else(|| {
                report_invalid(&format!("refers to {name:?}, which is no fixed type"))
            })?),
        })
    }
}
