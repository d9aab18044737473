//! The rows of the workload. All columns but the key are a function of the unique `row_id`, so a
//! history needs to store only those two numbers.

use std::ops::RangeInclusive;

use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};

pub const DIMENSION: usize = 16;
pub const CATEGORY_COUNT: u64 = 10;
/// The low bits of a `row_id` count the rows of a run, and the others hold its seed.
const ROW_INDEX_BITS: u32 = 32;
const CLUSTER_COUNT: u64 = 32;
const VOCABULARY_SIZE: f64 = 200.0;
const TITLE_WORD_COUNTS: RangeInclusive<usize> = 2..=8;
/// Starts with the most frequent word, so that a text search of the key column returns extra rows.
const STRING_KEY_PREFIX: &str = "w1 é";

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    #[default]
    L2,
    Cosine,
    Dot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, ValueEnum)]
pub enum KeyType {
    #[default]
    Integer,
    String,
}

impl KeyType {
    /// Both encodings preserve the order of `id`.
    pub(crate) fn encode_key(self, id: u64) -> Value {
        match self {
            Self::Integer => json!(id),
            Self::String => json!(format!("{STRING_KEY_PREFIX}{id:020}")),
        }
    }
}

/// Accepts a key of either [`KeyType`].
pub(crate) fn deserialize_key<'a, D: Deserializer<'a>>(deserializer: D) -> Result<u64, D::Error> {
    let key = Value::deserialize(deserializer)?;
    let parse_string = || key.as_str()?.strip_prefix(STRING_KEY_PREFIX)?.parse().ok();
    let id = key.as_u64().or_else(parse_string);
    id.ok_or_else(|| serde::de::Error::custom(format!("invalid key {key}")))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row {
    /// The table's key, which appends may repeat.
    pub id: u64,
    pub row_id: u64,
}

pub struct RowContent {
    pub embedding: [f32; DIMENSION],
    pub words: Vec<u32>,
}

impl Row {
    /// Returns the row number `index` of the run with `seed`, whose key is `index`.
    pub(crate) fn new(seed: u32, index: u64) -> Self {
        let row_id = (u64::from(seed) << ROW_INDEX_BITS) + index;
        Self { id: index, row_id }
    }

    pub(crate) fn get_index(self) -> usize {
        (self.row_id % (1 << ROW_INDEX_BITS)) as usize
    }

    pub fn get_category(self) -> u64 {
        self.row_id % CATEGORY_COUNT
    }

    pub fn generate_content(self) -> RowContent {
        let mut random = SmallRng::seed_from_u64(self.row_id);
        let embedding = generate_vector(&mut random);
        let word_count = random.random_range(TITLE_WORD_COUNTS);
        RowContent {
            embedding,
            words: (0..word_count)
                .map(|_| generate_word(&mut random))
                .collect(),
        }
    }

    pub(crate) fn format_json_line(self, key_type: KeyType) -> String {
        let content = self.generate_content();
        let row = json!({
            "id": key_type.encode_key(self.id),
            "row_id": self.row_id,
            "category": self.get_category(),
            "title": format_words(&content.words),
            "embedding": content.embedding,
        });
        format!("{row}\n")
    }
}

impl RowContent {
    pub fn compute_distance(&self, vector: &[f32], metric: Metric) -> f32 {
        let multiply = |left: &[f32], right: &[f32]| -> f32 {
            left.iter()
                .zip(right)
                .map(|(left, right)| left * right)
                .sum()
        };
        let embedding = &self.embedding;
        match metric {
            Metric::L2 => {
                let pairs = embedding.iter().zip(vector);
                pairs.map(|(left, right)| (left - right).powi(2)).sum()
            }
            Metric::Cosine => {
                let squared_norms = multiply(embedding, embedding) * multiply(vector, vector);
                1.0 - multiply(embedding, vector) / squared_norms.sqrt()
            }
            Metric::Dot => 1.0 - multiply(embedding, vector),
        }
    }
}

/// Draws a point near one of a fixed set of overlapping clusters.
pub(crate) fn generate_vector(random: &mut impl Rng) -> [f32; DIMENSION] {
    let mut center = SmallRng::seed_from_u64(u64::MAX - random.random_range(0..CLUSTER_COUNT));
    std::array::from_fn(|_| center.random_range(-1.0..1.0) + random.random_range(-0.6..0.6))
}

/// Draws a word's number; low numbers are far more frequent.
pub(crate) fn generate_word(random: &mut impl Rng) -> u32 {
    VOCABULARY_SIZE.powf(random.random()) as u32
}

pub(crate) fn format_words(words: &[u32]) -> String {
    let words: Vec<_> = words.iter().map(|word| format!("w{word}")).collect();
    words.join(" ")
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Filter {
    All,
    Category(u64),
    /// Both bounds are inclusive.
    KeyRange(u64, u64),
}

impl Filter {
    pub fn matches_row(self, row: Row) -> bool {
        match self {
            Self::All => true,
            Self::Category(category) => row.get_category() == category,
            Self::KeyRange(first, last) => (first..=last).contains(&row.id),
        }
    }

    pub(crate) fn format_sql(self, key_type: KeyType) -> String {
        match self {
            Self::All => "category >= 0".to_owned(),
            Self::Category(category) => format!("category = {category}"),
            Self::KeyRange(first, last) => {
                let format_literal = |id| key_type.encode_key(id).to_string().replace('"', "'");
                format!(
                    "id BETWEEN {} AND {}",
                    format_literal(first),
                    format_literal(last)
                )
            }
        }
    }
}
