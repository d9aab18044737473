//! How heads, manifests and archives are stored. `docs/format/table.md` describes the objects.

mod archive;
mod checkpoint;
mod format_1;
mod lineage;
mod loader;
mod manifest;
mod metadata;
mod unbound_objects;

pub(crate) use archive::{Archive, find_version, is_damage, list_versions};
pub(crate) use checkpoint::{Checkpoint, list_obsolete_checkpoints};
pub use loader::ManifestLoader;
pub use manifest::ManifestDelta;
pub(crate) use manifest::{CommitRecord, ManifestRecord, StoredManifest};
pub(crate) use metadata::{
    MetadataObject, MetadataStore, NewObjects, StoredHead, decode_object, list_head_names,
    list_head_paths, list_table_names, map_concurrently, read_listed_head,
};
