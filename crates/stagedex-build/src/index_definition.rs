//! Index definitions as clients give them, and the resolution of their omitted options.

use serde::{Deserialize, Serialize};
use stagedex_core::{IndexKind, IndexSpec, Metric, QuantizerKind, TOKENIZER_VERSION, TargetRecall};
use utoipa::ToSchema;

/// An omitted option is that of the existing index of the same name, type and columns. Its default
/// applies only without such an index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "lowercase", deny_unknown_fields)]
pub enum IndexDefinition {
    Vector {
        name: String,
        column: String,
        /// The default is `l2`.
        #[serde(skip_serializing_if = "Option::is_none")]
        metric: Option<Metric>,
        /// The default depends on the row count.
        #[serde(skip_serializing_if = "Option::is_none")]
        partition_count: Option<u32>,
        /// Has no effect: every vector index uses RaBitQ.
        #[serde(skip_serializing_if = "Option::is_none")]
        quantizer: Option<QuantizerKind>,
        /// The recall@10 of a search with default parameters. The default is 0.95.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<f64>, exclusive_minimum = 0, maximum = 1)]
        target_recall: Option<TargetRecall>,
    },
    Text {
        name: String,
        columns: Vec<String>,
        /// The default is `default`.
        #[serde(skip_serializing_if = "Option::is_none")]
        tokenizer: Option<String>,
        /// Whether phrases can be searched. The default is true.
        #[serde(skip_serializing_if = "Option::is_none")]
        positions: Option<bool>,
    },
    Scalar {
        name: String,
        column: String,
    },
}

impl IndexDefinition {
    pub fn name(&self) -> &str {
        match self {
            Self::Vector { name, .. } | Self::Text { name, .. } | Self::Scalar { name, .. } => name,
        }
    }

    /// Sets the omitted options to those of `existing`, if that has the same type. The options of a
    /// vector index suit one embedding model, so they also require the same column.
    pub(crate) fn inherit_options(&mut self, existing: &IndexKind) {
        match (self, existing) {
            (
                Self::Vector {
                    column,
                    metric,
                    partition_count,
                    quantizer,
                    target_recall,
                    ..
                },
                IndexKind::Vector {
                    column: existing_column,
                    metric: existing_metric,
                    partition_count: existing_partition_count,
                    quantizer: existing_quantizer,
                    target_recall: existing_target_recall,
                },
            ) if column == existing_column => {
                metric.get_or_insert(*existing_metric);
                *partition_count = partition_count.or(*existing_partition_count);
                *quantizer = quantizer.or(*existing_quantizer);
                *target_recall = target_recall.or(*existing_target_recall);
            }
            (
                Self::Text {
                    tokenizer,
                    positions,
                    ..
                },
                IndexKind::Text {
                    columns: _,
                    tokenizer: existing_tokenizer,
                    positions: existing_positions,
                    tokenizer_version: _,
                },
            ) => {
                *tokenizer = tokenizer.take().or_else(|| existing_tokenizer.clone());
                positions.get_or_insert(*existing_positions);
            }
            _ => {}
        }
    }
}

/// Applies the defaults, and the current tokenization.
impl From<IndexDefinition> for IndexSpec {
    fn from(definition: IndexDefinition) -> Self {
        let name = definition.name().into();
        let kind = match definition {
            IndexDefinition::Vector {
                column,
                metric,
                partition_count,
                quantizer,
                target_recall,
                ..
            } => IndexKind::Vector {
                column,
                metric: metric.unwrap_or_default(),
                partition_count,
                quantizer,
                target_recall,
            },
            IndexDefinition::Text {
                columns,
                tokenizer,
                positions,
                ..
            } => IndexKind::Text {
                columns,
                tokenizer,
                positions: positions.unwrap_or(true),
                tokenizer_version: TOKENIZER_VERSION,
            },
            IndexDefinition::Scalar { column, .. } => IndexKind::Scalar { column },
        };
        Self { name, kind }
    }
}

impl From<IndexSpec> for IndexDefinition {
    fn from(IndexSpec { name, kind }: IndexSpec) -> Self {
        match kind {
            IndexKind::Vector {
                column,
                metric,
                partition_count,
                quantizer,
                target_recall,
            } => Self::Vector {
                name,
                column,
                metric: Some(metric),
                partition_count,
                quantizer,
                target_recall,
            },
            IndexKind::Text {
                columns,
                tokenizer,
                positions,
                ..
            } => Self::Text {
                name,
                columns,
                tokenizer,
                positions: Some(positions),
            },
            IndexKind::Scalar { column } => Self::Scalar { name, column },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_text_kind(columns: &[&str], tokenizer: Option<&str>, version: u32) -> IndexKind {
        IndexKind::Text {
            columns: columns.iter().map(ToString::to_string).collect(),
            tokenizer: tokenizer.map(Into::into),
            positions: true,
            tokenizer_version: version,
        }
    }

    #[test]
    fn rebuild_inherits_the_tokenizer_but_not_its_version() {
        let existing = create_text_kind(&["a", "b"], Some("french"), TOKENIZER_VERSION - 1);
        for columns in [&["b", "a"][..], &["a"], &["a", "b", "c"]] {
            let mut definition = IndexDefinition::from(IndexSpec {
                name: "words".into(),
                kind: create_text_kind(columns, None, TOKENIZER_VERSION - 1),
            });
            definition.inherit_options(&existing);
            let expected = create_text_kind(columns, Some("french"), TOKENIZER_VERSION);
            assert_eq!(IndexSpec::from(definition).kind, expected);
        }
    }
}
