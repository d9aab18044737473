//! Parses a line of JSON Lines. Unlike `serde_json::Value`, it refuses an object that repeats a name.

use std::collections::BTreeMap;
use std::fmt::Formatter;

use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

const REPEATED_NAME: &str = "the name occurs twice in the object";

/// After an error, `column` is the name whose value failed to parse.
pub(super) fn parse_object(
    line: &[u8],
    column: &mut Option<String>,
) -> serde_json::Result<BTreeMap<String, Value>> {
    let mut parser = serde_json::Deserializer::from_slice(line);
    let entries = parser.deserialize_map(RowVisitor { column })?;
    parser.end().map(|()| entries)
}

struct RowVisitor<'a> {
    column: &'a mut Option<String>,
}

impl<'de> Visitor<'de> for RowVisitor<'_> {
    type Value = BTreeMap<String, Value>;

    fn expecting(&self, formatter: &mut Formatter) -> std::fmt::Result {
        formatter.write_str("one JSON object on each line")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut entries = BTreeMap::new();
        while let Some(name) = map.next_key::<String>()? {
            if entries.contains_key(self.column.insert(name)) {
                return Err(Error::custom(REPEATED_NAME));
            }
            let StrictValue(value) = map.next_value()?;
            entries.extend(self.column.take().map(|name| (name, value)));
        }
        Ok(entries)
    }
}

struct StrictValue(Value);

impl<'de> Deserialize<'de> for StrictValue {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ValueVisitor).map(Self)
    }
}

struct ValueVisitor;

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut Formatter) -> std::fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Value, A::Error> {
        let mut items = Vec::new();
        while let Some(StrictValue(item)) = sequence.next_element()? {
            items.push(item);
        }
        Ok(Value::Array(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        let mut entries = Map::new();
        while let Some((name, StrictValue(value))) = map.next_entry()? {
            if entries.insert(name, value).is_some() {
                return Err(Error::custom(REPEATED_NAME));
            }
        }
        Ok(Value::Object(entries))
    }
}
