//! The reads of `delta_kernel`, served by a [`TableStore`].

use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::engine::arrow_conversion::TryFromArrow;
use delta_kernel::engine::arrow_expression::ArrowEvaluationHandler;
use delta_kernel::engine::parse_json;
use delta_kernel::schema::{SchemaRef, StructType};
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize,
    FileSlice, FilteredEngineData, JsonHandler, KernelError, KernelResult, KernelResultIterator,
    ParquetFooter, ParquetHandler, PredicateRef, StorageHandler, keep_listing,
};
use stagedex_core::Result;
use url::Url;

use crate::delta_decoding::{decode_checkpoint, decode_commit, open_checkpoint, yield_error};
use crate::locations::{decode_url, encode_url};
use crate::memory::HeldMemory;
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

    /// Reads `files` at once, and returns their actions.
    fn decode_commits(
        &self,
        files: &[FileMeta],
        schema: &SchemaRef,
    ) -> KernelResult<FileDataReadResultIterator> {
        let urls = Vec::from_iter(files.iter().map(|it| it.location.clone()));
        let (contents, store, schema) = (self.read_objects(&urls)?, self.0.clone(), schema.clone());
        let memory = HeldMemory::reserve(&store, contents.iter().map(|it| it.len() as u64).sum());
        let memory = memory.map_err(KernelError::generic)?;
        let files = contents.into_iter().zip(urls);
        Ok(Box::new(files.flat_map(move |(content, url)| {
            let _memory = &memory;
            decode_commit(&store, content, url.into(), &schema).unwrap_or_else(yield_error)
        })))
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
        let groups = Vec::from_iter(files.chunks(READ_GROUP_SIZE).map(<[_]>::to_vec));
        let engine = self.clone();
        Ok(Box::new(groups.into_iter().flat_map(move |group| {
            engine
                .decode_commits(&group, &schema)
                .unwrap_or_else(yield_error)
        })))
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
        let (store, files) = (self.0.clone(), files.to_vec());
        Ok(Box::new(files.into_iter().flat_map(move |file| {
            decode_checkpoint(&store, &file, &schema).unwrap_or_else(yield_error)
        })))
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        let (_, metadata) = open_checkpoint(&*self.0, file)?;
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
