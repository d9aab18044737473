//! Listings, metadata and the store's clock.

mod pages;
mod range;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta};
use stagedex_core::{Error, Result};

use self::range::ListingRange;
use crate::retry::{Failure, LARGE_REQUEST_TIMEOUT, SMALL_REQUEST_TIMEOUT};
use crate::store::{Location, RESERVED_DIRECTORY};
use crate::{ObjectVersion, Store};

/// The size of a listing's page and of a bulk delete on S3.
pub(crate) const KEYS_PER_REQUEST: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    pub path: String,
    pub size_bytes: u64,
    /// Unix time on the store's clock, which may be rounded down to a second.
    pub modified_time: Duration,
}

/// The ETags of the objects in a range of paths.
pub struct VersionListing {
    etags: BTreeMap<String, String>,
    is_ordered: bool,
}

impl VersionListing {
    /// Returns the paths at which to split the range, so that each part takes one request, with room
    /// to grow. A store that lists in no order would send all pages for each part, so it gets none.
    pub fn list_split_paths(&self) -> Vec<String> {
        if !self.is_ordered || self.etags.len() <= KEYS_PER_REQUEST * 95 / 100 {
            return Vec::new();
        }
        let part_count = self.etags.len().div_ceil(KEYS_PER_REQUEST * 85 / 100);
        let part_length = self.etags.len().div_ceil(part_count);
        let last_paths = self.etags.keys().skip(part_length - 1).step_by(part_length);
        last_paths.take(part_count - 1).cloned().collect()
    }

    /// Whether the object at `path` had `version` at some time during the listing.
    pub fn has_version(&self, path: &str, version: &ObjectVersion) -> bool {
        // Azure quotes an ETag in a header, but not in a listing.
        let etags = self.etags.get(path).zip(version.etag.as_ref());
        etags.is_some_and(|(listed, known)| listed.trim_matches('"') == known.trim_matches('"'))
    }
}

pub(crate) fn get_modified_time(metadata: &ObjectMeta) -> Duration {
    Duration::from_millis(metadata.last_modified.timestamp_millis().max(0) as u64)
}

fn is_reserved(path: &str) -> bool {
    path.split('/').next() == Some(RESERVED_DIRECTORY)
}

impl Store {
    /// Returns every object below `directory` (all objects for `""`), ordered by path.
    ///
    /// A listing is not a snapshot: it may or may not show what changes while it runs.
    pub async fn list(&self, directory: &str) -> Result<Vec<ObjectInfo>> {
        self.list_selected(directory, &[], &|path| !is_reserved(path))
            .await
    }

    /// Lists the versions of the objects below `directory` whose paths follow `offset`, up to and
    /// including `last_path`, and that reads look for on the endpoint `endpoint_index`. One request
    /// replaces the conditional reads of up to 1,000 records.
    pub async fn list_versions(
        &self,
        directory: &str,
        endpoint_index: usize,
        offset: Option<&str>,
        last_path: Option<&str>,
    ) -> Result<VersionListing> {
        let select = |metadata: &ObjectMeta| {
            let path = self.strip_prefix(&metadata.location);
            let etag = metadata.e_tag.clone().filter(|etag| !etag.is_empty())?;
            (self.select_endpoint(path) == endpoint_index).then(|| (path.to_owned(), etag))
        };
        let range = ListingRange {
            endpoint_index,
            offset,
            last_path,
        };
        let etags = self
            .select_range(directory, range, usize::MAX, &select)
            .await?;
        Ok(VersionListing {
            is_ordered: etags.is_sorted(),
            etags: etags.into_iter().collect(),
        })
    }

    /// Returns the name of each directory directly below `directory`, in order.
    pub async fn list_directories(&self, directory: &str) -> Result<BTreeSet<String>> {
        let key = &self.parse_key(directory)?;
        let listings = self.shared.endpoints.iter().map(|endpoint| async move {
            let attempt = |timeout| async move {
                let (mut pages, mut paths) = (endpoint.list_directory_pages(key), Vec::new());
                self.counters.list_count.add(1);
                while let Some(page) = self.await_response(timeout, pages.try_next()).await? {
                    paths.extend(page);
                }
                Ok(paths)
            };
            let listing = self.retry(LARGE_REQUEST_TIMEOUT, attempt).await;
            listing.map_err(|failure| failure.into_error("list", directory))
        });
        let paths = try_join_all(listings).await?.into_iter().flatten();
        Ok(paths
            .filter_map(|path| path.filename().map(String::from))
            .collect())
    }

    /// Whether [`Self::list`] would return any object.
    pub async fn has_objects(&self, directory: &str) -> Result<bool> {
        let select = |metadata: &ObjectMeta| {
            (!is_reserved(self.strip_prefix(&metadata.location))).then_some(())
        };
        let endpoint_indexes = 0..self.shared.endpoints.len();
        let listings =
            endpoint_indexes.map(|index| self.select_objects(index, directory, 0, &select));
        let listings = try_join_all(listings).await?;
        Ok(listings.iter().any(|objects| !objects.is_empty()))
    }

    /// Returns the size and timestamp of the object at `path`, or `None` if there is none.
    pub async fn get_object_info(&self, path: &str) -> Result<Option<ObjectInfo>> {
        self.get_object_info_at(&self.locate(path)?).await
    }

    /// Returns a lower bound of the time on the clock that stamps the object at `path`, for
    /// comparison with its `modified_time`. It costs a write and a read.
    pub async fn get_store_time(&self, path: &str) -> Result<Duration> {
        self.read_clock(self.select_endpoint(path)).await
    }

    pub(crate) async fn read_clock(&self, endpoint_index: usize) -> Result<Duration> {
        let path = format!("{RESERVED_DIRECTORY}/clock");
        let location = self.locate_on(endpoint_index, &path)?;
        self.touch_object(&location, "clock".into()).await?;
        let object = self.get_object_info_at(&location).await?;
        let object = object.ok_or_else(|| Error::unavailable(format!("the store lost {path}")))?;
        Ok(object.modified_time)
    }

    pub(crate) async fn list_on(
        &self,
        endpoint_index: usize,
        directory: &str,
    ) -> Result<Vec<ObjectInfo>> {
        let describe = |metadata: &ObjectMeta| Some(self.describe_object(metadata));
        self.select_objects(endpoint_index, directory, usize::MAX, &describe)
            .await
    }

    /// Lists what `select` keeps, and stops early once that is more than `max_count` objects.
    pub(crate) async fn select_objects<T>(
        &self,
        endpoint_index: usize,
        directory: &str,
        max_count: usize,
        select: &(dyn Fn(&ObjectMeta) -> Option<T> + Sync),
    ) -> Result<Vec<T>> {
        self.select_objects_after(endpoint_index, directory, None, max_count, select)
            .await
    }

    /// Like [`Self::select_objects`], for the paths that follow `offset`.
    pub(crate) async fn select_objects_after<T>(
        &self,
        endpoint_index: usize,
        directory: &str,
        offset: Option<&str>,
        max_count: usize,
        select: &(dyn Fn(&ObjectMeta) -> Option<T> + Sync),
    ) -> Result<Vec<T>> {
        let range = ListingRange {
            endpoint_index,
            offset,
            last_path: None,
        };
        self.select_range(directory, range, max_count, select).await
    }

    async fn get_object_info_at(&self, location: &Location<'_>) -> Result<Option<ObjectInfo>> {
        let metadata = self.read_object_metadata(location).await?;
        Ok(metadata.map(|metadata| self.describe_object(&metadata)))
    }

    pub(crate) async fn read_object_metadata(
        &self,
        location: &Location<'_>,
    ) -> Result<Option<ObjectMeta>> {
        let attempt = |timeout| self.send_get(location, GetOptions::new().with_head(true), timeout);
        match self.retry(SMALL_REQUEST_TIMEOUT, attempt).await {
            Ok(response) => Ok(Some(response.meta)),
            Err(Failure::NotFound) => Ok(None),
            Err(failure) => Err(failure.into_error("read", location.path)),
        }
    }

    fn describe_object(&self, metadata: &ObjectMeta) -> ObjectInfo {
        ObjectInfo {
            path: self.strip_prefix(&metadata.location).into(),
            size_bytes: metadata.size,
            modified_time: get_modified_time(metadata),
        }
    }

    pub(crate) fn strip_prefix<'a>(&self, key: &'a Path) -> &'a str {
        let key: &str = key.as_ref();
        key.strip_prefix(&self.shared.prefix).unwrap_or(key)
    }
}
