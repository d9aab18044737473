//! Lists a snapshot of an Iceberg table.
//!
//! The `iceberg` crate plans the scan on a copy of the snapshot's metadata in memory.

use std::sync::Arc;

use delta_kernel::actions::deletion_vector::{DeletionVectorDescriptor, DeletionVectorStorageType};
use futures::TryStreamExt;
use iceberg::TableIdent;
use iceberg::io::FileIO;
use iceberg::scan::{FileScanTask, FileScanTaskDeleteFile};
use iceberg::spec::{
    DataContentType, DataFileFormat, SnapshotRef, TableMetadata, TableMetadataRef, Transform,
};
use iceberg::table::{StaticTable, Table};
use stagedex_core::{Error, Result};
use stagedex_storage::SourceUrl;
use tokio::runtime::Runtime;

use crate::iceberg_partitions::PartitionCheck;
use crate::iceberg_schema::{FileNames, convert_literal};
use crate::locations::{encode_url, parse_location};
use crate::snapshot::{Deletes, FileList, TableFile, TableLayout, TableSnapshot};
use crate::store::{READ_GROUP_SIZE, TableStore, read_existing};

/// The memory of a parsed manifest, for each of its compressed bytes.
const MANIFEST_EXPANSION: u64 = 32;
/// A deletion vector's blob has its length before its content, and a checksum after it.
const VECTOR_FRAME_BYTES: i64 = 8;

/// Lists the snapshot `snapshot_id`, by default the current one, of the metadata file `url`.
pub fn list_iceberg_snapshot(
    store: Arc<dyn TableStore>,
    url: &SourceUrl,
    snapshot_id: Option<i64>,
    max_file_count: usize,
) -> Result<TableSnapshot> {
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    let mut metadata = MetadataCopy {
        store,
        runtime: runtime.map_err(Error::internal)?,
        file_io: FileIO::new_with_memory(),
        total_bytes: 0,
    };
    list_files(&mut metadata, url, snapshot_id, max_file_count)
        .map_err(|error| error.with_context(format!("Iceberg table {url}")))
}

struct MetadataCopy {
    store: Arc<dyn TableStore>,
    /// It has no I/O driver.
    runtime: Runtime,
    file_io: FileIO,
    total_bytes: u64,
}

impl MetadataCopy {
    fn block_on<T>(&self, future: impl Future<Output = iceberg::Result<T>>) -> Result<T> {
        self.runtime.block_on(future).map_err(Error::invalid_input)
    }

    fn copy_files(&mut self, locations: &[&str]) -> Result<()> {
        let urls: Result<Vec<_>> = locations.iter().map(|it| parse_location(it)).collect();
        for (content, location) in read_existing(&*self.store, &urls?)?
            .into_iter()
            .zip(locations)
        {
            let size_bytes = content.len() as u64;
            self.total_bytes += size_bytes;
            self.store
                .require_memory(self.total_bytes + MANIFEST_EXPANSION * size_bytes)?;
            self.block_on(async { self.file_io.new_output(location)?.write(content).await })?;
        }
        Ok(())
    }

    fn open_table(&mut self, location: &str) -> Result<Table> {
        self.copy_files(&[location])?;
        self.block_on(async {
            let metadata = TableMetadata::read_from(&self.file_io, location).await?;
            let name = TableIdent::from_strs(["import", "source"])?;
            let table = StaticTable::from_metadata(metadata, name, self.file_io.clone()).await?;
            Ok(table.into_table())
        })
    }

    /// Returns the number of live data files.
    ///
    /// A scan parses manifests in tasks whose panic would only end its results early, or omit deletes.
    /// So each one is first parsed here.
    fn copy_manifests(&mut self, table: &Table, snapshot: &SnapshotRef) -> Result<usize> {
        self.copy_files(&[snapshot.manifest_list()])?;
        let manifest_list = self.block_on(table.manifest_list_reader(snapshot).load())?;
        let (mut file_count, mut partitions) = (0, PartitionCheck::default());
        for group in manifest_list.entries().chunks(READ_GROUP_SIZE) {
            self.copy_files(&Vec::from_iter(group.iter().map(|it| &*it.manifest_path)))?;
            for manifest in group {
                let manifest = self.block_on(table.manifest_reader().read(manifest))?;
                partitions.add_manifest(&manifest)?;
                let entries = manifest.entries().iter().filter(|entry| entry.is_alive());
                file_count += entries
                    .filter(|it| it.content_type() == DataContentType::Data)
                    .count();
            }
        }
        Ok(file_count)
    }
}

fn list_files(
    copy: &mut MetadataCopy,
    url: &SourceUrl,
    snapshot_id: Option<i64>,
    max_file_count: usize,
) -> Result<TableSnapshot> {
    let table = copy.open_table(&url.to_string())?;
    let metadata = table.metadata_ref();
    // As in other engines, only an earlier snapshot has the columns of its own time.
    let (snapshot, schema) = match snapshot_id {
        None => (
            metadata.current_snapshot(),
            metadata.current_schema().clone(),
        ),
        Some(id) => {
            let missing = || Error::invalid_input(format!("it has no snapshot {id}"));
            let snapshot = metadata.snapshot_by_id(id).ok_or_else(missing)?;
            (
                Some(snapshot),
                snapshot.schema(&metadata).map_err(Error::invalid_input)?,
            )
        }
    };
    let name_mapping = metadata.table_properties().default_name_mapping();
    let file_names = FileNames::new(name_mapping.map_err(Error::invalid_input)?.as_ref());
    let fields = schema.as_struct().fields().iter();
    let fields: Vec<_> = fields
        .map(|it| file_names.map_field(it))
        .collect::<Result<_>>()?;
    let mut translator = TaskTranslator {
        metadata: metadata.clone(),
        file_names,
        layout: TableLayout {
            column_count: fields.len(),
            fields,
            root: url.clone(),
        },
    };
    let mut files = FileList::new(max_file_count);
    if let Some(snapshot) = snapshot {
        let file_count = copy.copy_manifests(&table, snapshot)?;
        let scan = table.scan().snapshot_id(snapshot.snapshot_id());
        let scan = scan.select_empty().with_concurrency_limit(1);
        let mut tasks = copy.block_on(async { scan.build()?.plan_files().await })?;
        while let Some(task) = copy.block_on(tasks.try_next())? {
            let file = translator.translate_task(&task);
            files.add_file(file.map_err(|error| error.with_context(task.data_file_path()))?)?;
        }
        if files.count_files() != file_count {
            return Err(Error::internal(format!(
                "its scan lists {} of {file_count} data files",
                files.count_files()
            )));
        }
    }
    Ok(files.finish(translator.layout))
}

struct TaskTranslator {
    metadata: TableMetadataRef,
    file_names: FileNames,
    layout: TableLayout,
}

fn check_format(format: DataFileFormat, is_encrypted: bool) -> Result<()> {
    if is_encrypted {
        return Err(Error::invalid_input("encrypted files are not supported"));
    }
    if format != DataFileFormat::Parquet {
        let message = format!("the file format {format} is not supported; rewrite it as Parquet");
        return Err(Error::invalid_input(message));
    }
    Ok(())
}

impl TaskTranslator {
    fn find_field(&self, id: i32) -> Option<usize> {
        self.layout.fields.iter().position(|it| it.id == Some(id))
    }

    /// Returns the index in the layout of the column `id`, which may have been dropped.
    fn add_equality_field(&mut self, id: i32) -> Result<usize> {
        if let Some(index) = self.find_field(id) {
            return Ok(index);
        }
        let schemas = self.metadata.schemas_iter();
        let versions =
            schemas.filter_map(|it| Some((it.schema_id(), it.as_struct().field_by_id(id)?)));
        let (_, field) = versions
            .max_by_key(|(schema_id, _)| *schema_id)
            .ok_or_else(|| {
                Error::invalid_input(format!(
                    "an equality delete of the nested or unknown field {id} is not supported"
                ))
            })?;
        self.layout.fields.push(self.file_names.map_field(field)?);
        Ok(self.layout.fields.len() - 1)
    }

    fn translate_task(&mut self, task: &FileScanTask) -> Result<TableFile> {
        check_format(task.data_file_format(), task.key_metadata().is_some())?;
        let deletes = task.deletes().iter().map(|file| {
            self.translate_deletes(file, task.data_file_path())
                .map_err(|error| error.with_context(&file.file_path))
        });
        let deletes = deletes.collect::<Result<_>>()?;
        let mut partition_values = Vec::new();
        if let Some((spec, values)) = task.partition_spec().zip(task.partition()) {
            for (field, value) in spec.fields().iter().zip(values.iter()) {
                if field.transform == Transform::Identity
                    && let Some(index) = self.find_field(field.source_id)
                {
                    partition_values.push((index, value.map(convert_literal).transpose()?));
                }
            }
        }
        Ok(TableFile {
            url: parse_location(task.data_file_path())?,
            size_bytes: task.file_size_in_bytes(),
            partition_values,
            deletes,
        })
    }

    fn translate_deletes(
        &mut self,
        file: &FileScanTaskDeleteFile,
        data_path: &str,
    ) -> Result<Deletes> {
        let (url, size_bytes) = (parse_location(&file.file_path)?, file.file_size_in_bytes);
        if file.file_format == DataFileFormat::Puffin && file.key_metadata.is_none() {
            let narrow = |value: Option<i64>| {
                let value = value.and_then(|value| i32::try_from(value).ok());
                value.ok_or_else(|| Error::invalid_input("a deletion vector lies beyond 2 GiB"))
            };
            let vector = DeletionVectorDescriptor::try_new(
                DeletionVectorStorageType::PersistedAbsolute,
                encode_url(&url)?,
                Some(narrow(file.content_offset)?),
                narrow(file.content_size_in_bytes.map(|it| it - VECTOR_FRAME_BYTES))?,
                file.record_count.unwrap_or_default() as i64,
            );
            return Ok(Deletes::Vector(
                vector.map_err(Error::invalid_input)?.into(),
            ));
        }
        check_format(file.file_format, file.key_metadata.is_some())?;
        if file.file_type == DataContentType::PositionDeletes {
            return Ok(Deletes::Positions {
                url,
                size_bytes,
                data_path: data_path.into(),
            });
        }
        let ids = file.equality_ids.as_ref().filter(|ids| !ids.is_empty());
        let ids =
            ids.ok_or_else(|| Error::invalid_input("the equality delete has no field ids"))?;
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
