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
use crate::delta_memory::ReplayMemory;
use crate::locations::{decode_url, encode_url};
use crate::memory::HeldMemory;
use crate::store::{READ_GROUP_SIZE, TableStore};

#[derive(Clone)]
pub(crate) struct DeltaEngine {
    pub store: Arc<dyn TableStore>,
    pub memory: ReplayMemory,
}

fn refuse_write<T>() -> KernelResult<T> {
    Err(KernelError::unsupported(
        "an import does not write to its source",
    ))
}

impl DeltaEngine {
    pub fn new(store: Arc<dyn TableStore>) -> Self {
        let memory = ReplayMemory::new(&store);
        Self { store, memory }
    }

    fn read_objects(&self, urls: &[Url]) -> KernelResult<Vec<Bytes>> {
        let locations: Result<Vec<_>> = urls.iter().map(decode_url).collect();
        let contents = locations.and_then(|locations| self.store.read_objects(&locations));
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
        let (contents, engine, schema) = (self.read_objects(&urls)?, self.clone(), schema.clone());
        let memory =
            HeldMemory::reserve(&self.store, contents.iter().map(|it| it.len() as u64).sum());
        let memory = memory.map_err(KernelError::generic)?;
        let files = contents.into_iter().zip(urls);
        Ok(Box::new(files.flat_map(move |(content, url)| {
            let _memory = &memory;
            decode_commit(&engine, content, url.into(), &schema).unwrap_or_else(yield_error)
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
            for object in self.store.list_objects_after(&directory, offset.key())? {
                let location = encode_url(&directory.format_object(&object.key).parse()?)?;
                let file = Ok(FileMeta::new(location, 0, object.size_bytes));
                // A checksum file only summarizes the log, and would be parsed whole.
                if keep_listing(&file, end) && !object.key.ends_with(".crc") {
                    files.extend(file);
                    self.memory.charge_listed_file(&files[files.len() - 1])?;
                }
            }
            Ok(files)
        };
        let files = list_files().map_err(KernelError::generic)?;
        Ok(Box::new(files.into_iter().map(Ok)))
    }

    fn read_files(
        &self,
        files: Vec<FileSlice>,
    ) -> KernelResult<Box<dyn KernelResultIterator<Bytes>>> {
        let engine = self.clone();
        Ok(Box::new(files.into_iter().map(move |(url, range)| {
            let content = engine.read_object(&url)?;
            if url.path().ends_with("/_last_checkpoint") {
                let result = engine.memory.charge_checkpoint_hint(&content);
                result.map_err(|error| KernelError::generic(error.with_context(&url)))?;
            }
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
        let (engine, files) = (self.clone(), files.to_vec());
        Ok(Box::new(files.into_iter().flat_map(move |file| {
            decode_checkpoint(&engine, &file, &schema).unwrap_or_else(yield_error)
        })))
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        let (_, metadata) = open_checkpoint(&*self.store, file)?;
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
