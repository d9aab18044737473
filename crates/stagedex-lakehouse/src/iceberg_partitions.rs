//! Refuses the snapshots in which the `iceberg` crate would miss a delete file of a partition.

use std::collections::{HashMap, HashSet};
use std::mem::{Discriminant, discriminant};

use iceberg::spec::{DataContentType, Manifest, PrimitiveLiteral};
use stagedex_core::{Error, Result};

#[derive(Default)]
pub(crate) struct PartitionCheck {
    /// By the id of a partition spec and the index of its field.
    value_kinds: HashMap<(i32, usize), Discriminant<PrimitiveLiteral>>,
    specs_with_deletes: HashSet<i32>,
    /// The crate compares the values of two manifests without widening the older ones.
    widened_specs: HashSet<i32>,
}

impl PartitionCheck {
    pub fn add_manifest(&mut self, manifest: &Manifest) -> Result<()> {
        let spec = manifest.metadata().partition_spec();
        let has_only_dropped_fields = spec.is_unpartitioned() && !spec.fields().is_empty();
        for entry in manifest.entries().iter().filter(|entry| entry.is_alive()) {
            let content_type = entry.content_type();
            // Such deletes apply to all specs, but the crate applies them to their own.
            if content_type == DataContentType::EqualityDeletes && has_only_dropped_fields {
                return Err(report_unsupported(
                    "of a spec whose fields were all dropped",
                ));
            }
            if content_type != DataContentType::Data {
                self.specs_with_deletes.insert(spec.spec_id());
            }
            for (index, value) in entry.data_file().partition().iter().enumerate() {
                if let Some(value) = value.and_then(|value| value.as_primitive_literal()) {
                    let (key, kind) = ((spec.spec_id(), index), discriminant(&value));
                    if *self.value_kinds.entry(key).or_insert(kind) != kind {
                        self.widened_specs.insert(spec.spec_id());
                    }
                }
            }
        }
        if !self.widened_specs.is_disjoint(&self.specs_with_deletes) {
            return Err(report_unsupported("of a partition whose type was widened"));
        }
        Ok(())
    }
}

fn report_unsupported(subject: &str) -> Error {
    Error::invalid_input(format!(
        "delete files {subject} are not supported; compact the table first"
    ))
}
