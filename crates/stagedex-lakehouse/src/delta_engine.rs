//! The reads of `delta_kernel`, served by a [`TableStore`].

use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::engine::arrow_conversion::TryFromArrow;
use delta_kernel::engine::arrow_expression::ArrowEvaluationHandler;
use delta_kernel::engine::arrow_utils::{
    RowIndexBuilder, build_json_reorder_indices, fixup_json_read, fixup_parquet_read,
    json_arrow_schema, ordering_needs_row_indexes, parquet_read_plan,
};
use delta_kernel::engine::{parse_json, reader_options};
use delta_kernel::schema::{SchemaRef, StructType};
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize,
    FileSlice, FilteredEngineData, JsonHandler, KernelError, KernelResult, KernelResultIterator,
    ParquetFooter, ParquetHandler, PredicateRef, StorageHandler, keep_listing,
};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use stagedex_core::Result;
use url::Url;

use crate::locations::{decode_url, encode_url};
use crate::store::{READ_GROUP_SIZE, TableStore};

#[derive(Clone)]
pub(crate) struct DeltaEngine(pub Arc<dyn TableStore>);

fn refuse_write<T>() -> KernelResult<T> {
    Err(KernelError::unsupported(
        "an import does not write to its source",
    ))
}

impl DeltaEngine {
    fn read_objects(&self, urls: &[Url]) -> KernelResult<Vec<Bytes>> {
        let locations: Result<Vec<_>> = urls.iter().map(decode_url).collect();
        let contents = locations.and_then(|locations| self.0.read_objects(&locations));
        let contents = contents
            .map_err(KernelError::generic)?
            .into_iter()
            .zip(urls);
        contents
            .map(|(content, url)| content.ok_or_else(|| KernelError::file_not_found(url)))
            .collect()
    }

    fn read_object(&self, url: &Url) -> KernelResult<Bytes> {
        Ok(self.read_objects(std::slice::from_ref(url))?.remove(0))
    }

    /// Returns the batches that `decode` finds in each of `files`, of which it reads `group_size` at once.
    fn decode_files(
        &self,
        files: &[FileMeta],
        group_size: usize,
        decode: impl Fn(Bytes, String) -> KernelResult<FileDataReadResultIterator>
        + Clone
        + Send
        + 'static,
    ) -> FileDataReadResultIterator {
        let fail = |error| -> FileDataReadResultIterator { Box::new(std::iter::once(Err(error))) };
        let list_urls =
            |group: &[FileMeta]| Vec::from_iter(group.iter().map(|it| it.location.clone()));
        let (engine, groups) = (
            self.clone(),
            Vec::from_iter(files.chunks(group_size).map(list_urls)),
        );
        Box::new(groups.into_iter().flat_map(move |urls| {
            let decode = decode.clone();
            engine.read_objects(&urls).map_or_else(fail, |contents| {
                let files = contents.into_iter().zip(urls);
                Box::new(files.flat_map(move |(content, url)| {
                    decode(content, url.into()).unwrap_or_else(fail)
                }))
            })
        }))
    }
}

impl Engine for DeltaEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        Arc::new(ArrowEvaluationHandler)
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        Arc::new(self.clone())
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        Arc::new(self.clone())
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl StorageHandler for DeltaEngine {
    fn list_from(
        &self,
        path: &Url,
        end: Option<&Url>,
    ) -> KernelResult<Box<dyn KernelResultIterator<FileMeta>>> {
        let parent = path.join("./")?;
        let list_files = || -> Result<Vec<FileMeta>> {
            let (directory, offset) = (decode_url(&parent)?, decode_url(path)?);
            let mut files = Vec::new();
            for object in self.0.list_objects_after(&directory, offset.key())? {
                let location = encode_url(&directory.format_object(&object.key).parse()?)?;
                files.push(FileMeta::new(location, 0, object.size_bytes));
            }
            Ok(files)
        };
        let files = list_files().map_err(KernelError::generic)?.into_iter();
        let files = Vec::from_iter(files.map(Ok).filter(|file| keep_listing(file, end)));
        Ok(Box::new(files.into_iter()))
    }

    fn read_files(
        &self,
        files: Vec<FileSlice>,
    ) -> KernelResult<Box<dyn KernelResultIterator<Bytes>>> {
        let engine = self.clone();
        Ok(Box::new(files.into_iter().map(move |(url, range)| {
            let content = engine.read_object(&url)?;
            let range = range.map_or(0..content.len(), |it| it.start as usize..it.end as usize);
            let slice = content.get(range).map(|slice| content.slice_ref(slice));
            slice.ok_or_else(|| KernelError::generic(format!("{url} is truncated")))
        })))
    }

    fn head(&self, path: &Url) -> KernelResult<FileMeta> {
        let size_bytes = self.read_object(path)?.len() as u64;
        Ok(FileMeta::new(path.clone(), 0, size_bytes))
    }

    fn copy_atomic(&self, _: &Url, _: &Url) -> KernelResult<()> {
        refuse_write()
    }

    fn put(&self, _: &Url, _: Bytes, _: bool) -> KernelResult<()> {
        refuse_write()
    }

    fn delete(&self, _: &Url) -> KernelResult<()> {
        refuse_write()
    }
}

impl JsonHandler for DeltaEngine {
    fn parse_json(
        &self,
        texts: Box<dyn EngineData>,
        schema: SchemaRef,
    ) -> KernelResult<Box<dyn EngineData>> {
        parse_json(texts, schema)
    }

    fn read_json_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        Ok(
            self.decode_files(files, READ_GROUP_SIZE, move |content, location| {
                let order = build_json_reorder_indices(&schema)?;
                let batches = arrow_json::ReaderBuilder::new(json_arrow_schema(&schema)?.into())
                    .with_coerce_primitive(true)
                    .build(std::io::Cursor::new(content))?;
                Ok(Box::new(batches.map(move |batch| {
                    Ok(Box::new(fixup_json_read(batch?, &order, &location)?) as _)
                })))
            }),
        )
    }

    fn write_json_file(
        &self,
        _: &Url,
        _: Box<dyn KernelResultIterator<FilteredEngineData> + '_>,
        _: bool,
    ) -> KernelResult<FileSize> {
        refuse_write()
    }
}

impl ParquetHandler for DeltaEngine {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        Ok(self.decode_files(files, 1, move |content, location| {
            let metadata = ArrowReaderMetadata::load(&content, reader_options())?;
            let (order, projection) = parquet_read_plan(&schema, &metadata)?;
            let row_indexes = ordering_needs_row_indexes(&order)
                .then(|| RowIndexBuilder::new(metadata.metadata().row_groups()).build());
            let (mut row_indexes, schema) = (row_indexes.transpose()?, schema.clone());
            let batches = ParquetRecordBatchReaderBuilder::new_with_metadata(content, metadata)
                .with_projection(projection.unwrap_or_else(parquet::arrow::ProjectionMask::all))
                .build()?;
            Ok(Box::new(batches.map(move |batch| {
                let (row_indexes, location) = (row_indexes.as_mut(), Some(location.as_str()));
                let rows = fixup_parquet_read(batch?, &order, row_indexes, location, Some(&schema));
                Ok(Box::new(rows?) as _)
            })))
        }))
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        let metadata =
            ArrowReaderMetadata::load(&self.read_object(&file.location)?, reader_options())?;
        let schema = StructType::try_from_arrow(metadata.schema().as_ref())?.into();
        Ok(ParquetFooter { schema })
    }

    fn write_parquet_file(
        &self,
        _: Url,
        _: Box<dyn KernelResultIterator<Box<dyn EngineData>>>,
    ) -> KernelResult<FileSize> {
        refuse_write()
    }
}
