//! Read-only access to the objects that an import loads, each pinned by its ETag.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::TryFutureExt;
use http::StatusCode;
use object_store::list::{PaginatedListOptions, PaginatedListResult};
use object_store::{GetOptions, ObjectMeta, RetryError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result, SharedEnvironment};
use twox_hash::XxHash3_64;

use crate::confirmation::{confirm_result, select_majority};
use crate::error_text::find_cause;
use crate::listing::KEYS_PER_REQUEST;
use crate::options::is_true;
use crate::retry::{Failure, LARGE_REQUEST_TIMEOUT, SMALL_REQUEST_TIMEOUT};
use crate::{SourceUrl, Store, StoreOptions};

/// The number of reads of one range of a source among which two must agree.
const MAX_READ_COUNT: usize = 4;

/// The memory of a listed object without its strings, in a vector that doubles.
const LISTED_OBJECT_BYTES: usize = 2 * size_of::<SourceObject>();

/// One version of an object.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SourceObject {
    pub key: String,
    pub size_bytes: u64,
    /// Without quotes, which some stores omit in listings.
    pub e_tag: String,
}

impl From<&ObjectMeta> for SourceObject {
    fn from(metadata: &ObjectMeta) -> Self {
        let e_tag = metadata.e_tag.as_deref().unwrap_or_default();
        Self {
            key: metadata.location.to_string(),
            size_bytes: metadata.size,
            e_tag: e_tag.trim_matches('"').into(),
        }
    }
}

/// Receives the total bytes that a listing is about to take, as its objects arrive. An error ends it.
type RequireMemory<'a> = &'a (dyn Fn(u64) -> Result<()> + Sync);

/// Charges the objects of a listing, and of those that confirm it, before they are collected.
struct ListingMemory<'a> {
    require_memory: RequireMemory<'a>,
    /// The used and the reserved bytes, or the first refusal.
    state: Mutex<Result<(u64, u64)>>,
}

impl<'a> ListingMemory<'a> {
    fn new(require_memory: RequireMemory<'a>) -> Self {
        Self {
            require_memory,
            state: Mutex::new(Ok((0, 0))),
        }
    }

    /// Returns `None` from the first refusal on.
    fn charge_object(&self, metadata: &ObjectMeta) -> Option<SourceObject> {
        let (object, mut state) = (SourceObject::from(metadata), self.state.lock());
        let (used_bytes, reserved_bytes) = state.as_mut().ok()?;
        *used_bytes += (LISTED_OBJECT_BYTES + object.key.len() + object.e_tag.len()) as u64;
        if used_bytes > reserved_bytes {
            // A refusal may restart the task, so the steps grow.
            *reserved_bytes = *used_bytes + *used_bytes / 4;
            if let Err(error) = (self.require_memory)(*reserved_bytes) {
                *state = Err(error);
            }
        }
        state.is_ok().then_some(object)
    }

    fn check_refusal(&self) -> Result<()> {
        self.state.lock().clone().map(drop)
    }
}

/// Opens other buckets with the credentials and the endpoint of the cluster's own store.
pub struct SourceBuckets {
    options: StoreOptions,
    environment: SharedEnvironment,
    /// By `SCHEME://BUCKET`, so that tasks share connections. `--import-prefixes` bounds its size.
    stores: Mutex<BTreeMap<String, Store>>,
}

impl SourceBuckets {
    pub fn new(options: StoreOptions, environment: SharedEnvironment) -> Self {
        Self {
            options,
            environment,
            stores: Mutex::default(),
        }
    }

    /// It sends no request.
    pub fn open_bucket(&self, url: &SourceUrl) -> Result<SourceBucket> {
        let mut stores = self.stores.lock();
        if !stores.contains_key(&url.bucket) {
            let store = self.create_store(url);
            let store = store.map_err(|error| error.with_context(format!("cannot open {url}")))?;
            stores.insert(url.bucket.clone(), store);
        }
        Ok(SourceBucket {
            store: stores[&url.bucket].clone(),
            url: url.clone(),
        })
    }

    fn create_store(&self, url: &SourceUrl) -> Result<Store> {
        let mut options = self.options.clone();
        let is_s3 = url.bucket.starts_with("s3:");
        let is_endpoint = |(name, value): (&String, &String)| {
            name.starts_with("AWS_ENDPOINT") && !name.ends_with("STS") && !value.is_empty()
        };
        let has_endpoint_variable = options.variables.iter().any(is_endpoint);
        // A source is not spread over `--store-endpoints`.
        options
            .endpoints
            .truncate((is_s3 && !has_endpoint_variable).into());
        let is_virtual_hosted = options.variables.get("AWS_VIRTUAL_HOSTED_STYLE_REQUEST");
        if is_s3
            && (has_endpoint_variable || !options.endpoints.is_empty())
            && is_virtual_hosted.is_some_and(|value| is_true(value))
            && options.url.parse::<SourceUrl>()?.bucket != url.bucket
        {
            return Err(Error::invalid_input(
                "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, the endpoint reaches only the bucket of --store",
            ));
        }
        options.url.clone_from(&url.bucket);
        let (clients, prefix) = options.build_clients(&self.environment)?;
        Ok(Store::from_clients(
            None,
            clients,
            prefix,
            self.environment.clone(),
        ))
    }
}

/// The objects at or below one URL. Its errors are not retryable: requests were already retried,
/// and unlike the cluster's own store, a source may be unreachable for good.
#[derive(Clone)]
pub struct SourceBucket {
    store: Store,
    url: SourceUrl,
}

impl SourceBucket {
    pub fn url(&self) -> &SourceUrl {
        &self.url
    }

    /// Returns the objects at and below the URL, in the order of a directory walk.
    /// `is_selected` receives the part of each key that follows the URL.
    pub async fn list_objects(
        &self,
        max_count: usize,
        is_selected: fn(&str) -> Result<bool>,
        require_memory: RequireMemory<'_>,
    ) -> Result<Vec<SourceObject>> {
        let memory = ListingMemory::new(require_memory);
        let read_listing = || self.read_listing(max_count, is_selected, &memory);
        let mut objects = confirm_listing(read_listing).await?;
        objects.sort_by(|left, right| left.key.split('/').cmp(right.key.split('/')));
        Ok(objects)
    }

    async fn read_listing(
        &self,
        max_count: usize,
        is_selected: fn(&str) -> Result<bool>,
        memory: &ListingMemory<'_>,
    ) -> Result<Vec<SourceObject>> {
        let (url, prefix) = (&self.url, self.url.key.as_str());
        let select = |metadata: &ObjectMeta| {
            let is_selected = is_selected(metadata.location.as_ref().strip_prefix(prefix)?);
            is_selected
                .map(|is_selected| is_selected.then(|| memory.charge_object(metadata))?)
                .transpose()
        };
        let listing = self
            .store
            .select_objects(0, prefix, max_count, &select)
            .await;
        memory.check_refusal()?;
        let objects: Result<Vec<_>> = listing.map_err(Error::internal).and_then(Result::from_iter);
        let mut objects = objects.map_err(|error| error.with_context(url))?;
        if objects.len() > max_count {
            let message = format!("{url} has more than {max_count} objects");
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        if !prefix.is_empty() {
            match self.find_object(prefix).await {
                Ok(object) => objects.extend(object),
                // A policy may allow only the keys below the prefix.
                Err(Failure::Permanent(_)) if !objects.is_empty() => {}
                Err(failure) => return Err(self.create_read_error(prefix, &failure)),
            }
        }
        Ok(objects)
    }

    /// Returns the objects below the URL whose keys follow `offset`, in order.
    pub async fn list_objects_after(
        &self,
        offset: &str,
        max_count: usize,
        require_memory: RequireMemory<'_>,
    ) -> Result<Vec<SourceObject>> {
        let (url, memory) = (&self.url, ListingMemory::new(require_memory));
        let mut objects = confirm_listing(|| async {
            let select = |metadata: &ObjectMeta| memory.charge_object(metadata);
            let listing =
                self.store
                    .select_objects_after(0, &url.key, Some(offset), max_count, &select);
            let objects = listing.await;
            memory.check_refusal()?;
            objects.map_err(|error| Error::internal(error).with_context(url))
        })
        .await?;
        if objects.len() > max_count {
            return Err(Error::invalid_input(format!(
                "{url} has more than {max_count} objects"
            )));
        }
        objects.sort();
        Ok(objects)
    }

    /// Returns the object at the URL itself.
    pub async fn get_object(&self) -> Result<Option<SourceObject>> {
        self.find_confirmed_object(&self.url.key).await
    }

    /// Whether an object has exactly this key. A listing shows the marker `key/` as `key` too.
    pub async fn has_object(&self, key: &str) -> Result<bool> {
        Ok(self.find_confirmed_object(key).await?.is_some())
    }

    /// An absent or empty object takes two responses, because no read of it would reveal their damage.
    async fn find_confirmed_object(&self, key: &str) -> Result<Option<SourceObject>> {
        let find_object = || async {
            let object = self.find_object(key).await;
            object.map_err(|failure| self.create_read_error(key, &failure))
        };
        confirm_result(find_object, |result| {
            matches!(result, Ok(None | Some(SourceObject { size_bytes: 0, .. })))
        })
        .await
    }

    /// Returns up to `max_count` objects whose keys start with `prefix`, which may end within a
    /// segment. There are none if the store denies the listing, as a policy may outside the URL.
    /// Any other failure is an error.
    pub async fn probe_prefix(&self, prefix: &str, max_count: usize) -> Result<Vec<SourceObject>> {
        confirm_listing(|| async {
            let (mut objects, mut page_token) = (Vec::new(), None);
            while objects.len() < max_count {
                let options = PaginatedListOptions {
                    max_keys: Some(KEYS_PER_REQUEST.min(max_count - objects.len())),
                    page_token,
                    ..PaginatedListOptions::default()
                };
                let Some(page) = self.list_page(prefix, &options).await? else {
                    break;
                };
                objects.extend(page.result.objects.iter().map(SourceObject::from));
                page_token = page.page_token;
                if page_token.is_none() {
                    break;
                }
            }
            Ok(objects)
        })
        .await
    }

    /// Returns `None` if the store denies the first page.
    async fn list_page(
        &self,
        prefix: &str,
        options: &PaginatedListOptions,
    ) -> Result<Option<PaginatedListResult>> {
        let client = self.store.shared.endpoints[0].prefix_client.as_ref();
        let client = client.expect("a source has the client of a provider");
        let is_denied = AtomicBool::new(false);
        let attempt = |timeout| {
            self.store.counters.list_count.add(1);
            let request = client.list_paginated(Some(prefix), options.clone());
            let request = request.inspect_err(|error| {
                let status = find_cause(error).and_then(RetryError::status);
                is_denied.store(status == Some(StatusCode::FORBIDDEN), Relaxed);
            });
            self.store.await_response(timeout, request)
        };
        match self.store.retry(LARGE_REQUEST_TIMEOUT, attempt).await {
            Ok(page) => Ok(Some(page)),
            Err(Failure::Permanent(_))
                if is_denied.load(Relaxed) && options.page_token.is_none() =>
            {
                Ok(None)
            }
            Err(failure) => {
                let prefix = self.url.format_object(prefix);
                Err(Error::internal(format!("cannot list {prefix}: {failure}")))
            }
        }
    }

    /// Fails if the object is no longer the version that was listed.
    ///
    /// A range has no checksum, so it is read until two responses agree.
    pub async fn read_range(&self, object: &SourceObject, range: Range<u64>) -> Result<Bytes> {
        if object.e_tag.is_empty() {
            let name = self.url.format_object(&object.key);
            return Err(Error::internal(format!(
                "the store lists no ETag for {name}"
            )));
        }
        let mut hashes = Vec::new();
        while hashes.len() < MAX_READ_COUNT {
            let content = self.download_range(object, range.clone()).await?;
            let hash = content.as_deref().map(XxHash3_64::oneshot);
            if hashes.contains(&hash) {
                return content.ok_or_else(|| self.create_change_error(object));
            }
            hashes.push(hash);
        }
        let cause = format!("{MAX_READ_COUNT} reads of bytes {range:?} all differ");
        Err(self.create_read_error(&object.key, &Failure::Transient(cause)))
    }

    /// Returns `None` if the response is not of the version `object`.
    async fn download_range(
        &self,
        object: &SourceObject,
        range: Range<u64>,
    ) -> Result<Option<Bytes>> {
        let options = GetOptions::new()
            .with_range(Some(range))
            .with_if_match(Some(format!("\"{}\"", object.e_tag)));
        let location = self.store.locate(&object.key)?;
        match self
            .store
            .download(&location, &options, LARGE_REQUEST_TIMEOUT, None)
            .await
        {
            // The comparison covers a store that ignores `If-Match`.
            Ok((metadata, body)) if SourceObject::from(&metadata) == *object => {
                Ok(Some(body.into_bytes()))
            }
            Ok(_)
            | Err(Failure::NotFound | Failure::ConditionFailed | Failure::RangeNotSatisfiable) => {
                Ok(None)
            }
            Err(failure) => Err(self.create_read_error(&object.key, &failure)),
        }
    }

    pub fn create_change_error(&self, object: &SourceObject) -> Error {
        let name = self.url.format_object(&object.key);
        Error::conflict(format!("{name} was replaced or deleted during the import"))
    }

    fn create_read_error(&self, key: &str, failure: &Failure) -> Error {
        Error::internal(format!(
            "cannot read {}: {failure}",
            self.url.format_object(key)
        ))
    }

    async fn find_object(&self, key: &str) -> Result<Option<SourceObject>, Failure> {
        let location = self.store.locate(key);
        let location = location.map_err(|error| Failure::Permanent(error.message))?;
        let options = GetOptions::new().with_head(true);
        let attempt = |timeout| self.store.send_get(&location, options.clone(), timeout);
        match self.store.retry(SMALL_REQUEST_TIMEOUT, attempt).await {
            Ok(response) => Ok(Some(SourceObject::from(&response.meta))),
            Err(Failure::NotFound) => Ok(None),
            Err(failure) => Err(failure),
        }
    }
}

/// A listing has no checksum, so it is repeated, and a third one settles any difference.
async fn confirm_listing<Listing: Future<Output = Result<Vec<SourceObject>>>>(
    read_listing: impl Fn() -> Listing,
) -> Result<Vec<SourceObject>> {
    let (mut objects, second) = (read_listing().await?, read_listing().await?);
    if objects != second {
        let listings = [objects, second, read_listing().await?];
        objects = select_majority(listings, |object| object.key.clone());
    }
    Ok(objects)
}
