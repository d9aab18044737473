//! Selects the objects that an import reads.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use stagedex_core::{Error, Result};
use stagedex_lakehouse::TableStore;
use stagedex_rows::{
    FileTree, InputFormat, is_listed_path, list_parent_markers, select_committed_files,
};
use stagedex_storage::{SourceBucket, SourceObject};

use super::CONCURRENT_REQUEST_COUNT;
use super::object_reader::SourceReader;
use crate::context::AttemptFiles;

/// The listing passes through the leader and its log.
pub(super) const MAX_OBJECT_COUNT: usize = 100_000;
/// A commit marker of this size lists more than `MAX_OBJECT_COUNT` files.
const MAX_MARKER_BYTES: u64 = 32 << 20;
/// Two magic numbers and the length of the footer.
const MIN_PARQUET_BYTES: u64 = 12;

pub(super) struct SourceListing<'a> {
    bucket: &'a SourceBucket,
    reader: &'a SourceReader,
    files: &'a AttemptFiles,
    /// The objects that were listed so far, by key.
    objects: RefCell<BTreeMap<String, SourceObject>>,
}

impl FileTree for SourceListing<'_> {
    fn list_paths(&self, prefixes: &[String], max_count: usize) -> Result<Vec<Vec<String>>> {
        let requests = prefixes
            .iter()
            .map(|prefix| self.bucket.probe_prefix(prefix, max_count));
        let listings = self.run_requests(requests)?;
        Ok(listings
            .iter()
            .map(|objects| self.record_objects(objects))
            .collect())
    }

    fn read_files(&self, paths: &[&str]) -> Result<Vec<Bytes>> {
        let objects = self.objects.borrow();
        self.run_requests(
            paths
                .iter()
                .map(|&path| &objects[path])
                .map(|object| async move {
                    match object.size_bytes {
                        0 => Ok(Bytes::new()),
                        size @ ..=MAX_MARKER_BYTES => self.bucket.read_range(object, 0..size).await,
                        _ => Err(Error::invalid_input(format!(
                            "{} has more than {MAX_MARKER_BYTES} bytes",
                            object.key
                        ))),
                    }
                }),
        )
    }
}

impl<'a> SourceListing<'a> {
    pub fn new(
        bucket: &'a SourceBucket,
        reader: &'a SourceReader,
        files: &'a AttemptFiles,
    ) -> Self {
        Self {
            bucket,
            reader,
            files,
            objects: RefCell::default(),
        }
    }

    fn run_requests<T>(
        &self,
        requests: impl Iterator<Item = impl Future<Output = Result<T>>>,
    ) -> Result<Vec<T>> {
        let responses = stream::iter(requests).buffered(CONCURRENT_REQUEST_COUNT);
        self.files.block_on(responses.try_collect())
    }

    fn read_listing(
        &self,
        max_count: usize,
        is_selected: fn(&str) -> Result<bool>,
    ) -> Result<Vec<SourceObject>> {
        let reader = self.reader;
        // The selection of files copies their keys again.
        let require_memory = |bytes| reader.require_memory(bytes + bytes / 2);
        let listing = self
            .bucket
            .list_objects(max_count, is_selected, &require_memory);
        self.files.block_on(listing)
    }

    /// Returns the keys of `objects`.
    fn record_objects(&self, objects: &[SourceObject]) -> Vec<String> {
        let entries = objects
            .iter()
            .map(|object| (object.key.clone(), object.clone()));
        self.objects.borrow_mut().extend(entries);
        objects.iter().map(|object| object.key.clone()).collect()
    }

    fn list_committed_objects(&self) -> Result<Vec<SourceObject>> {
        let url = self.bucket.url();
        let mut objects = self.read_listing(MAX_OBJECT_COUNT, is_listed_path)?;
        let is_object = matches!(&objects[..], [object] if object.key == url.key());
        let suffix = if is_object || url.key().is_empty() {
            ""
        } else {
            "/"
        };
        let select_keys = || {
            let mut keys = list_parent_markers(self, &[format!("{}{suffix}", url.key())])?;
            keys.extend(self.record_objects(&objects));
            select_committed_files(self, &Vec::from_iter(keys.iter().map(String::as_str)))
        };
        let keys = select_keys().map_err(|error| error.with_context(url))?;
        if keys.is_empty() && !objects.is_empty() {
            return Err(Error::invalid_input(format!(
                "{url} has no data files that the markers of Databricks show as committed and current"
            )));
        }
        objects.retain(|object| keys.contains(&object.key));
        Ok(objects)
    }

    fn is_directory(&self, key: &str) -> Result<bool> {
        let prefix = format!("{key}/");
        let objects = self.files.block_on(self.bucket.probe_prefix(&prefix, 1))?;
        Ok(!objects.is_empty())
    }

    pub fn list_objects(&self, ignore_extensions: bool) -> Result<Vec<SourceObject>> {
        let url = self.bucket.url();
        let has_extension = |object: &SourceObject| {
            InputFormat::from_path(Path::new(&object.key)) == Some(InputFormat::Parquet)
        };
        let mut objects = self.list_committed_objects()?;
        // Consoles and Hadoop represent a directory by an object of zero bytes, and Spark's
        // directories often end in `.parquet`.
        let directories: BTreeSet<String> = objects
            .iter()
            .flat_map(|object| {
                object
                    .key
                    .match_indices('/')
                    .map(|(end, _)| object.key[..end].into())
            })
            .collect();
        objects.retain(|object| {
            object.size_bytes > 0 || (has_extension(object) && !directories.contains(&object.key))
        });
        // A marker may also have content, or only skipped objects below it. An object that would fail
        // the import is one if the listing of `key/` shows it.
        let has_wrong_name = |object: &SourceObject| !ignore_extensions && !has_extension(object);
        let mut markers = BTreeSet::new();
        for object in &objects {
            let key = &object.key;
            let is_invalid = has_wrong_name(object) || object.size_bytes < MIN_PARQUET_BYTES;
            let may_be_marker = object.size_bytes == 0
                || directories.contains(key)
                || (is_invalid && self.is_directory(key)?);
            if may_be_marker && !self.files.block_on(self.bucket.has_object(key))? {
                markers.insert(key.clone());
            } else if has_wrong_name(object) {
                break;
            }
        }
        objects.retain(|object| !markers.contains(&object.key));
        if objects.is_empty() {
            return Err(Error::invalid_input(format!("{url} has no data files")));
        }
        if objects.len() > 1 && objects[0].key == url.key() {
            return Err(Error::invalid_input(format!(
                "{url} is both an object and a prefix of {}; move or delete the ones that are not the source",
                url.format_object(&objects[1].key)
            )));
        }
        match objects.iter().find(|object| has_wrong_name(object)) {
            Some(object) => Err(Error::invalid_input(format!(
                "{} does not end in .parquet; if it is Parquet, pass --format parquet or set \
                 ignore_extensions",
                url.format_object(&object.key)
            ))),
            None => Ok(objects),
        }
    }

    /// Fails if one of `objects` has changed. Otherwise a data set that was rewritten during the
    /// first listing could be imported partly old and partly new.
    pub fn recheck_objects(&self, objects: &[SourceObject]) -> Result<()> {
        if objects.is_empty() {
            return Ok(());
        }
        // The higher limit leaves room for objects that were added since, which are ignored.
        let is_selected = |path: &str| Ok(is_listed_path(path) == Ok(true));
        let current = self.read_listing(2 * MAX_OBJECT_COUNT, is_selected)?;
        let current = BTreeSet::from_iter(current);
        match objects.iter().find(|object| !current.contains(object)) {
            Some(object) => Err(self.bucket.create_change_error(object)),
            None => Ok(()),
        }
    }
}
