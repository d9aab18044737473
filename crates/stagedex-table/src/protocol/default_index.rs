//! The indexes that a query uses if it names none, and the rule that a drop does not change its meaning.

use std::collections::BTreeSet;
use std::mem::discriminant;

use stagedex_core::{ColumnType, Error, IndexKind, IndexSpec, Result};

use crate::{Index, Manifest};

/// A class of queries without an index name, by the indexes that fit them.
struct QueryClass<'a> {
    is_fitting: Box<dyn Fn(&IndexKind) -> bool + 'a>,
    /// Whether the queries leave the columns to the index.
    uses_index_columns: bool,
    /// Whether the queries also name columns that make them prefer the removed index to older ones.
    has_other_columns: bool,
}

fn has_same_type(left: &IndexKind, right: &IndexKind) -> bool {
    discriminant(left) == discriminant(right)
}

/// Returns those of `indexes` that have the lowest `creation_version`.
fn select_oldest<'a>(indexes: impl Iterator<Item = &'a Index>) -> Vec<&'a Index> {
    let mut indexes: Vec<_> = indexes.collect();
    let min_version = indexes.iter().map(|index| index.creation_version).min();
    indexes.retain(|index| Some(index.creation_version) == min_version);
    indexes
}

/// If none of `kept` has all columns of the text index `kind`, a query of those columns is split among
/// the indexes of each. Returns one class for each column of such queries.
fn list_split_classes<'a>(kind: &'a IndexKind, kept: &[&Index]) -> Vec<QueryClass<'a>> {
    let IndexKind::Text {
        columns, positions, ..
    } = kind
    else {
        return Vec::new();
    };
    let has_all_columns = |index: &&Index| index.spec.kind.can_search_text(columns, false);
    if kept.iter().any(has_all_columns) {
        return Vec::new();
    }
    let create_classes = |column: &'a [String]| {
        [false, *positions].map(|is_phrase| QueryClass {
            is_fitting: Box::new(move |it| it.can_search_text(column, is_phrase)),
            uses_index_columns: false,
            has_other_columns: true,
        })
    };
    columns.chunks(1).flat_map(create_classes).collect()
}

impl QueryClass<'_> {
    /// Names the setting by which `new` gives these queries another meaning than `old`.
    fn find_difference(&self, old: &IndexKind, new: &IndexKind) -> Option<&'static str> {
        let [old_columns, new_columns] = [old, new].map(|kind| BTreeSet::from_iter(kind.columns()));
        if self.uses_index_columns && old_columns != new_columns {
            Some("column")
        } else if old.metric() != new.metric() {
            Some("metric")
        } else {
            (old.tokenizer() != new.tokenizer()).then_some("tokenizer")
        }
    }
}

impl Manifest {
    /// Returns the oldest of the indexes that `is_fitting` accepts. Those of one build have equal age.
    pub fn list_oldest_indexes(&self, is_fitting: impl Fn(&IndexKind) -> bool) -> Vec<&Index> {
        let indexes = self.indexes.iter();
        select_oldest(indexes.filter(|index| is_fitting(&index.spec.kind)))
    }

    /// Whether no index of the type of `index` is older.
    pub fn is_default_index(&self, index: &Index) -> bool {
        let oldest = self.list_oldest_indexes(|kind| has_same_type(kind, &index.spec.kind));
        oldest
            .iter()
            .any(|other| other.spec.name == index.spec.name)
    }

    /// Fails if a build of `specs` moves queries, as a drop would, by giving the name of an index to
    /// one of another type.
    pub fn check_type_changes<'a>(&self, specs: impl Iterator<Item = &'a IndexSpec>) -> Result<()> {
        let replaced = specs.filter_map(|spec| {
            let index = self.find_index(&spec.name)?;
            (!has_same_type(&index.spec.kind, &spec.kind)).then_some(index)
        });
        let remedy = "before an index of another type takes its name, drop it with next_default";
        self.check_removal(&Vec::from_iter(replaced), remedy)
    }

    /// Removes the index `name`. The index `next_default` inherits its age, unless it is older.
    pub(super) fn remove_index(&mut self, name: &str, next_default: Option<&str>) -> Result<()> {
        let Some(removed) = self.find_index(name) else {
            return Err(Error::not_found(format!("the table has no index {name:?}")));
        };
        if let Some(next_default) = next_default {
            let others = self.indexes.iter().map(|index| &index.spec);
            let names: Vec<_> = others
                .filter(|spec| spec.name != name && has_same_type(&spec.kind, &removed.spec.kind))
                .map(|spec| spec.name.as_str())
                .collect();
            if !names.contains(&next_default) {
                return Err(Error::invalid_input(format!(
                    "next_default is {next_default:?}; it must be one of {names:?}, the other \
                     indexes of the type of {name:?}"
                )));
            }
            let (version, indexes) = (removed.creation_version, self.indexes.iter_mut());
            for successor in indexes.filter(|index| index.spec.name == next_default) {
                successor.creation_version = successor.creation_version.min(version);
            }
        } else {
            let remedy = "set next_default to the index that should take its queries";
            self.check_removal(&[removed], remedy)?;
        }
        self.indexes.retain(|index| index.spec.name != name);
        Ok(())
    }

    /// Fails if a query that uses one of `removed` would then use an index with another meaning.
    fn check_removal(&self, removed: &[&Index], remedy: &str) -> Result<()> {
        let is_kept = |index: &&Index| removed.iter().all(|it| it.spec.name != index.spec.name);
        let kept = Vec::from_iter(self.indexes.iter().filter(is_kept));
        for old in removed {
            let mut classes = self.list_query_classes(&old.spec.kind);
            classes.extend(list_split_classes(&old.spec.kind, &kept));
            for class in classes {
                let is_fitting = |index: &&Index| (class.is_fitting)(&index.spec.kind);
                for new in select_oldest(kept.iter().copied().filter(is_fitting)) {
                    if (class.has_other_columns || old.creation_version <= new.creation_version)
                        && let Some(setting) = class.find_difference(&old.spec.kind, &new.spec.kind)
                    {
                        return Err(Error::conflict(format!(
                            "without index {:?}, queries that name no index would use {:?}, which \
                             has another {setting}; {remedy}",
                            old.spec.name, new.spec.name
                        )));
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the classes of the queries that an index of `kind` fits.
    fn list_query_classes<'a>(&'a self, kind: &'a IndexKind) -> Vec<QueryClass<'a>> {
        let mut classes = Vec::new();
        match kind {
            IndexKind::Vector { .. } => {
                let dimension = self.find_dimension(kind);
                for (has_column, has_metric) in [(false, false), (false, true), (true, false)] {
                    let is_fitting = move |other: &IndexKind| {
                        has_same_type(kind, other)
                            && self.find_dimension(other) == dimension
                            && (!has_column || other.columns() == kind.columns())
                            && (!has_metric || other.metric() == kind.metric())
                    };
                    classes.push(QueryClass {
                        is_fitting: Box::new(is_fitting),
                        uses_index_columns: true,
                        has_other_columns: false,
                    });
                }
            }
            IndexKind::Text {
                columns, positions, ..
            } => {
                // If any `text_columns` move to an index, all that the two indexes share do.
                let shared_columns = self.indexes.iter().map(|index| {
                    let other_columns = index.spec.kind.columns().iter();
                    Vec::from_iter(other_columns.filter(|name| columns.contains(name)).cloned())
                });
                for columns in BTreeSet::from_iter(shared_columns.chain([Vec::new()])) {
                    for is_phrase in BTreeSet::from([false, *positions]) {
                        let columns = columns.clone();
                        classes.push(QueryClass {
                            uses_index_columns: columns.is_empty(),
                            has_other_columns: false,
                            is_fitting: Box::new(move |it| it.can_search_text(&columns, is_phrase)),
                        });
                    }
                }
            }
            IndexKind::Scalar { .. } => {}
        }
        classes
    }

    /// Returns the dimension of the first column of `kind`, if that is a vector column.
    fn find_dimension(&self, kind: &IndexKind) -> Option<u32> {
        let (_, column) = self.schema.find_column(kind.columns().first()?).ok()?;
        match column.column_type {
            ColumnType::Vector { dimension, .. } => Some(dimension),
            _ => None,
        }
    }
}
