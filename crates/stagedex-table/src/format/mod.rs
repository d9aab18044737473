//! How heads, manifests and archives are stored. `docs/format/table.md` describes the objects.

mod archive;
mod checkpoint;
mod deletion_log;
mod format_1;
mod fragment_chunks;
mod history;
mod lineage;
mod loader;
mod lost_heads;
mod manifest;
mod manifest_record;
mod metadata;
mod placeholder;
mod unbound_objects;
mod value_ranges;
mod version_pages;
mod watermark;

pub(crate) use archive::{Archive, find_version, is_damage};
pub(crate) use checkpoint::{Checkpoint, list_obsolete_checkpoints};
pub use history::read_write_history;
pub(crate) use lineage::create_foreign_test;
pub use loader::ManifestLoader;
pub(crate) use lost_heads::{list_expected_head_paths, read_expected_head};
pub use manifest::ManifestDelta;
pub(crate) use manifest::StoredManifest;
pub(crate) use manifest_record::{CommitRecord, ManifestRecord};
pub(crate) use metadata::{
    MetadataObject, MetadataStore, NewObjects, StoredHead, decode_object, list_head_names,
    list_head_paths, list_table_names, map_concurrently, read_listed_head,
};
pub(crate) use placeholder::Placeholder;
pub(crate) use version_pages::read_version_page;
pub use version_pages::{VersionCursor, VersionPage};
pub(crate) use watermark::{StoredWatermark, Watermark};
