//! Lists a snapshot of an Iceberg table.

use std::collections::BTreeSet;
use std::slice::from_ref;
use std::sync::Arc;

use delta_kernel::actions::deletion_vector::{DeletionVectorDescriptor, DeletionVectorStorageType};
use iceberg::spec::{NestedFieldRef, Type};
use stagedex_core::{Error, Result};
use stagedex_storage::SourceUrl;

use crate::avro_file::visit_records;
use crate::iceberg_deletes::DeleteIndex;
use crate::iceberg_manifests::{
    Content, Manifest, ManifestEntry, PartitionValue, report_encryption,
};
use crate::iceberg_metadata::{Snapshot, TableMetadata};
use crate::iceberg_schema::{FileNames, convert_partition_value};
use crate::locations::{encode_url, parse_location};
use crate::memory::{HeldMemory, decompress};
use crate::snapshot::{Deletes, FileList, TableFile, TableLayout, TableSnapshot};
use crate::store::{READ_GROUP_SIZE, TableStore, catch_panic, read_existing};

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
/// A deletion vector's blob has its length before its content, and a checksum after it.
const VECTOR_FRAME_BYTES: i64 = 8;

/// Lists the snapshot `snapshot_id`, by default the current one, of the metadata file `url`.
pub fn list_iceberg_snapshot(
    store: Arc<dyn TableStore>,
    url: &SourceUrl,
    snapshot_id: Option<i64>,
    max_file_count: usize,
) -> Result<TableSnapshot> {
    catch_panic(|| list_files(&store, url, snapshot_id, max_file_count))
        .map_err(|error| error.with_context(format!("Iceberg table {url}")))
}

fn list_files(
    store: &Arc<dyn TableStore>,
    url: &SourceUrl,
    snapshot_id: Option<i64>,
    max_file_count: usize,
) -> Result<TableSnapshot> {
    let (mut contents, mut memory) = read_existing(store, from_ref(url))?;
    let mut text = contents.remove(0);
    let mut text_memory = HeldMemory::new(store);
    if text.starts_with(GZIP_MAGIC) {
        text = decompress(
            flate2::bufread::MultiGzDecoder::new(&text[..]),
            &mut text_memory,
        )?
        .into();
    }
    let metadata = TableMetadata::parse(&text, &mut memory)?;
    let snapshot = metadata.find_snapshot(snapshot_id)?;
    // As in other engines, only an earlier snapshot has the columns of its own time.
    let schema_id = snapshot_id.and(snapshot).and_then(|it| it.schema_id);
    let schema = metadata.parse_schema(store, schema_id)?;
    let columns = schema.as_struct().fields().to_vec();
    let file_names = FileNames::new(metadata.parse_name_mapping(store)?.as_ref());
    let fields = columns.iter().map(|it| file_names.map_field(it));
    let layout = TableLayout {
        fields: fields.collect::<Result<_>>()?,
        column_count: columns.len(),
        root: url.clone(),
    };
    let mut translator = EntryTranslator {
        store,
        metadata: &metadata,
        file_names,
        columns,
        nested_ids: BTreeSet::new(),
        layout,
    };
    let manifests = snapshot.map(|it| read_manifest_list(store, it, &mut memory));
    let manifests = manifests.transpose()?.unwrap_or_default();
    let (delete_manifests, data_manifests): (Vec<_>, Vec<_>) =
        manifests.iter().partition(|it| it.has_deletes);
    let (mut deletes, mut files) = (DeleteIndex::default(), FileList::new(store, max_file_count));
    visit_entries(store, &metadata, &delete_manifests, |entry, _| {
        memory.grow(2 * entry.count_bytes() + DeleteIndex::NODE_BYTES)?;
        deletes.add_file(entry)
    })?;
    visit_entries(store, &metadata, &data_manifests, |entry, partition| {
        let file = translator.translate_entry(&entry, partition, &deletes);
        files.add_file(file.map_err(|error| error.with_context(&entry.path))?)
    })?;
    files.finish(translator.layout)
}

/// Adds the memory of the result to `memory`.
fn read_manifest_list(
    store: &Arc<dyn TableStore>,
    snapshot: &Snapshot<'_>,
    memory: &mut HeldMemory,
) -> Result<Vec<Manifest>> {
    if snapshot.key_id.is_some() {
        return Err(report_encryption());
    }
    if snapshot.manifest_list.is_empty() {
        return Err(Error::invalid_input("its snapshot has no manifest list"));
    }
    let (url, mut manifests) = (parse_location(&snapshot.manifest_list)?, Vec::new());
    let (contents, _memory) = read_existing(store, from_ref(&url))?;
    let result = visit_records(store, &contents[0], |record| {
        let manifest = Manifest::decode(record)?;
        memory.grow((3 * size_of::<Manifest>() + manifest.url.to_string().len()) as u64)?;
        manifests.push(manifest);
        Ok(())
    });
    result.map_err(|error| error.with_context(&url))?;
    Ok(manifests)
}

/// Calls `visit` with each live file of `manifests`, and its partition.
fn visit_entries(
    store: &Arc<dyn TableStore>,
    metadata: &TableMetadata<'_>,
    manifests: &[&Manifest],
    mut visit: impl FnMut(ManifestEntry, Vec<PartitionValue<'_>>) -> Result<()>,
) -> Result<()> {
    for group in manifests.chunks(READ_GROUP_SIZE) {
        let urls = Vec::from_iter(group.iter().map(|it| it.url.clone()));
        let (contents, _memory) = read_existing(store, &urls)?;
        for (manifest, content) in group.iter().zip(contents) {
            let fields = metadata.get_partition_fields(manifest.spec_id)?;
            let result = visit_records(store, &content, |record| {
                let entry = ManifestEntry::decode(record, manifest, fields)?;
                entry.map_or(Ok(()), |(entry, partition)| visit(entry, partition))
            });
            result.map_err(|error| error.with_context(&manifest.url))?;
        }
    }
    Ok(())
}

struct EntryTranslator<'a> {
    store: &'a Arc<dyn TableStore>,
    metadata: &'a TableMetadata<'a>,
    file_names: FileNames,
    /// The definition of each field of `layout`.
    columns: Vec<NestedFieldRef>,
    /// The ids of those that are fields of a struct.
    nested_ids: BTreeSet<i32>,
    layout: TableLayout,
}

/// Finds the field `id` among `fields` and the fields of their structs.
fn find_nested_field(fields: &[NestedFieldRef], id: i32) -> Option<&NestedFieldRef> {
    fields.iter().find_map(|field| match &*field.field_type {
        _ if field.id == id => Some(field),
        Type::Struct(children) => find_nested_field(children.fields(), id),
        _ => None,
    })
}

fn check_format(file: &ManifestEntry) -> Result<()> {
    if file.is_encrypted {
        return Err(report_encryption());
    }
    if file.format != "parquet" && !file.is_deletion_vector() {
        let format = &file.format;
        let message = format!("the file format {format} is not supported; rewrite it as Parquet");
        return Err(Error::invalid_input(message));
    }
    Ok(())
}

impl EntryTranslator<'_> {
    fn find_field(&self, id: i32) -> Option<usize> {
        self.columns.iter().position(|it| it.id == id)
    }

    /// Returns the index in the layout of the column `id`, which may have been dropped.
    fn add_equality_field(&mut self, id: i32) -> Result<usize> {
        if let Some(index) = self.find_field(id)
            && !self.nested_ids.contains(&id)
        {
            return Ok(index);
        }
        let field = self.metadata.find_column(self.store, id)?.ok_or_else(|| {
            Error::invalid_input(format!(
                "an equality delete of the nested or unknown field {id} is not supported"
            ))
        })?;
        self.layout.fields.push(self.file_names.map_field(&field)?);
        self.columns.push(field);
        Ok(self.columns.len() - 1)
    }

    /// Returns the index in the layout of the source `id` of a partition, unless it was dropped.
    fn add_partition_field(&mut self, id: i32) -> Result<Option<usize>> {
        if let Some(index) = self.find_field(id) {
            return Ok(Some(index));
        }
        let Some(field) = find_nested_field(&self.columns, id).cloned() else {
            return Ok(None);
        };
        self.nested_ids.insert(id);
        self.layout.fields.push(self.file_names.map_field(&field)?);
        self.columns.push(field);
        Ok(Some(self.columns.len() - 1))
    }

    fn translate_entry(
        &mut self,
        entry: &ManifestEntry,
        partition: Vec<PartitionValue<'_>>,
        index: &DeleteIndex,
    ) -> Result<TableFile> {
        check_format(entry)?;
        let delete_files = index.find_deletes(entry)?;
        let copied_bytes = delete_files
            .iter()
            .map(|it| 2 * it.count_bytes() + entry.path.len() as u64);
        self.store.require_memory(copied_bytes.sum())?;
        let deletes = delete_files.into_iter().map(|file| {
            self.translate_deletes(file, &entry.path)
                .map_err(|error| error.with_context(&file.path))
        });
        let deletes = deletes.collect::<Result<_>>()?;
        let mut partition_values = Vec::new();
        for value in partition {
            if value.field.transform == "identity"
                && let Some(id) = value.field.source_id
                && let Some(index) = self.add_partition_field(id)?
            {
                let column = &self.columns[index];
                partition_values.push((index, convert_partition_value(value, column)?));
            }
        }
        Ok(TableFile {
            url: parse_location(&entry.path)?,
            size_bytes: entry.size_bytes,
            partition_values,
            deletes,
        })
    }

    fn translate_deletes(&mut self, file: &ManifestEntry, data_path: &str) -> Result<Deletes> {
        check_format(file)?;
        let (url, size_bytes) = (parse_location(&file.path)?, file.size_bytes);
        if file.is_deletion_vector() {
            let narrow = |value: Option<i64>| {
                let value = value.and_then(|value| i32::try_from(value).ok());
                let message = "a deletion vector has no offset or size, or lies beyond 2 GiB";
                value.ok_or_else(|| Error::invalid_input(message))
            };
            let [offset, size] = file.blob;
            let vector = DeletionVectorDescriptor::try_new(
                DeletionVectorStorageType::PersistedAbsolute,
                encode_url(&url)?,
                Some(narrow(offset)?),
                narrow(size.map(|it| it.saturating_sub(VECTOR_FRAME_BYTES)))?,
                file.row_count,
            );
            return Ok(Deletes::Vector(
                vector.map_err(Error::invalid_input)?.into(),
            ));
        }
        let Content::EqualityDeletes(ids) = &file.content else {
            return Ok(Deletes::Positions {
                url,
                size_bytes,
                data_path: data_path.into(),
            });
        };
        if ids.is_empty() {
            return Err(Error::invalid_input("the equality delete has no field ids"));
        }
        Ok(Deletes::Values {
            url,
            size_bytes,
            field_indexes: ids
                .iter()
                .map(|&id| self.add_equality_field(id))
                .collect::<Result<_>>()?,
        })
    }
}
