//! Reads and writes of a table's head and of its immutable metadata objects.

use std::sync::Arc;
use std::time::Duration;
use std::vec::IntoIter;

use futures::future::try_join;
use futures::stream::{Buffered, Iter, TryCollect};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stagedex_core::{Error, ErrorKind, FORMAT_VERSION, Result, SharedEnvironment};
use stagedex_storage::{ObjectVersion, Payload, RecordChange, Store, WriteOutcome};

use super::value_ranges::check_head;
use super::{format_1, list_expected_head_paths, read_expected_head};
use crate::layout::HEAD_PREFIX;
use crate::{Head, ObjectId, TableLayout, get_head_name};

const MAX_CONCURRENT_REQUESTS: usize = 64;

/// Runs a bounded number of `futures` at a time, and returns their outputs in order.
pub(crate) fn map_concurrently<T, F: Future<Output = Result<T>>>(
    futures: impl IntoIterator<Item = F>,
) -> TryCollect<Buffered<Iter<IntoIter<F>>>, Vec<T>> {
    let futures: Vec<F> = futures.into_iter().collect();
    (stream::iter(futures).buffered(MAX_CONCURRENT_REQUESTS)).try_collect()
}

/// A path may have no object.
pub(crate) async fn list_head_paths(store: &Store) -> Result<Vec<String>> {
    let objects = store.list_confirmed(HEAD_PREFIX).await?;
    Ok(objects.into_iter().map(|object| object.path).collect())
}

/// Returns `None` if there is no head at `path`.
pub(crate) async fn read_listed_head(store: &Store, path: &str) -> Result<Option<Head>> {
    let Some(record) = store.read_confirmed_payload(path).await? else {
        return Ok(None);
    };
    let head = decode_head(path, &record.value)?;
    head.check_repair_placeholder(path)?;
    Ok(Some(head).filter(|head| !head.is_unwritten()))
}

fn decode_head(path: &str, payload: &Payload) -> Result<Head> {
    let head = payload.decode_versioned::<format_1::Head, Head>();
    let head = head.map_err(|error| error.with_context(path))?;
    check_head(&head).map_err(|cause| Error::damaged_file(path, cause))?;
    Ok(head)
}

/// Returns the name of every table that is not dropped, in order. One whose head is damaged or lost has its
/// [`get_head_name`] and the error.
pub(crate) async fn list_table_names(store: &Store) -> Result<Vec<(String, Option<Error>)>> {
    let paths = list_expected_head_paths(store).await?;
    let reads = paths.iter().map(|path| async {
        match read_expected_head(store, path).await {
            Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => {
                Ok(Some((get_head_name(path).into(), Some(error))))
            }
            result => {
                let existing = result?.filter(|head| head.latest.is_some());
                Ok(existing.map(|head| (head.name, None)))
            }
        }
    });
    let mut tables = Vec::from_iter(map_concurrently(reads).await?.into_iter().flatten());
    tables.sort_by(|left, right| left.0.cmp(&right.0));
    Ok(tables)
}

/// See [`crate::TableReader::list_head_names`].
pub(crate) async fn list_head_names(store: &Store, timeout: Duration) -> Result<Vec<String>> {
    let paths = list_head_paths(store).await?;
    let reads = paths.iter().map(|path| async move {
        let name = get_head_name(path);
        if TableLayout::new(name).get_head_path() == *path {
            return Ok(Some(name.into()));
        }
        let read = store
            .environment()
            .timeout(timeout, read_listed_head(store, path));
        Ok(read.await.and_then(|head| Some(head.ok()??.name)))
    });
    Ok(map_concurrently(reads)
        .await?
        .into_iter()
        .flatten()
        .collect())
}

/// The content of an immutable metadata object.
pub(crate) trait MetadataObject: DeserializeOwned {
    /// The type that format 1 stored.
    type Format1: DeserializeOwned + Into<Self>;
}

pub(crate) fn decode_object<T: MetadataObject>(payload: Payload) -> Result<T> {
    format_1::unwrap_object(payload)?.decode_versioned::<T::Format1, T>()
}

/// A head, with the condition for replacing it.
#[derive(Clone, Debug)]
pub(crate) struct StoredHead {
    pub head: Arc<Head>,
    /// `None` if the key has neither a head nor a [`super::Placeholder`].
    pub version: Option<ObjectVersion>,
    /// The encoded head, if it has an earlier format.
    pub legacy_payload: Option<Payload>,
}

impl StoredHead {
    /// Wraps a head that has not been written.
    pub fn new(head: Head) -> Self {
        Self {
            head: Arc::new(head),
            version: None,
            legacy_payload: None,
        }
    }
}

/// The objects that must be written before the head with sequence number `sequence`.
pub(crate) struct NewObjects {
    sequence: u64,
    environment: SharedEnvironment,
    objects: Vec<(ObjectId, Payload)>,
}

impl NewObjects {
    pub fn new(sequence: u64, environment: SharedEnvironment) -> Self {
        Self {
            sequence,
            environment,
            objects: Vec::new(),
        }
    }

    pub fn get_unix_time(&self) -> Duration {
        self.environment.get_unix_time()
    }

    pub fn generate_id(&self) -> ObjectId {
        ObjectId {
            sequence: self.sequence,
            nonce: self.environment.generate_random(),
        }
    }

    pub fn insert<T: Serialize + ?Sized>(&mut self, id: ObjectId, value: &T) {
        self.objects.push((id, Payload::encode(value)));
    }

    pub fn add<T: Serialize + ?Sized>(&mut self, value: &T) -> ObjectId {
        let id = self.generate_id();
        self.insert(id, value);
        id
    }
}

/// The store, narrowed to the metadata of one table.
#[derive(Clone)]
pub(crate) struct MetadataStore {
    pub store: Store,
    pub table: Arc<str>,
    pub layout: TableLayout,
}

impl MetadataStore {
    pub fn new(store: Store, table: &str) -> Self {
        Self {
            store,
            table: table.into(),
            layout: TableLayout::new(table),
        }
    }

    /// Reads the head. Nothing is transferred if it is still `previous`, and it fails if it is older.
    pub async fn read_head(&self, previous: Option<&StoredHead>) -> Result<StoredHead> {
        let previous = previous.filter(|previous| !previous.head.is_unwritten());
        let stored = self.read_head_or_placeholder(previous).await?;
        let path = self.layout.get_head_path();
        stored.head.check_repair_placeholder(&path)?;
        match previous.map(|previous| previous.head.sequence) {
            Some(_) if stored.head.is_unwritten() => Err(create_missing_error(&path)),
            Some(sequence) if stored.head.sequence < sequence => {
                let evidence = format!("this node has seen sequence number {sequence}");
                Err(self.create_older_head_error(&evidence))
            }
            _ => Ok(stored),
        }
    }

    /// Fails if `stored` is unwritten. Call it for a table that is known to have had a head.
    pub fn require_head(&self, stored: &StoredHead) -> Result<()> {
        if stored.head.is_unwritten() {
            return Err(create_missing_error(&self.layout.get_head_path()));
        }
        Ok(())
    }

    /// Fails if the head lacks the commit of the table's [`super::Watermark`].
    pub async fn read_head_or_placeholder(
        &self,
        previous: Option<&StoredHead>,
    ) -> Result<StoredHead> {
        // The boxes keep the futures of all readers within the compiler's limit on depth.
        let read_watermark = || self.read_watermark().boxed();
        let (stored, known) = if previous.is_some_and(|it| it.head.has_watermark) {
            try_join(self.read_stored_head(previous).boxed(), read_watermark()).await?
        } else {
            let stored = self.read_stored_head(previous).boxed().await?;
            if !stored.head.has_watermark {
                return Ok(stored);
            }
            (stored, read_watermark().await?)
        };
        let is_admitted = |stored: &StoredHead| {
            stored.head.is_unwritten()
                || known
                    .watermark
                    .is_none_or(|it| it.admits_head(&stored.head))
        };
        if is_admitted(&stored) {
            return Ok(stored);
        }
        // A commit may have followed the first read.
        let stored = self.read_stored_head(Some(&stored)).boxed().await?;
        if !is_admitted(&stored) {
            return Err(self.create_watermark_error());
        }
        Ok(stored)
    }

    async fn read_stored_head(&self, previous: Option<&StoredHead>) -> Result<StoredHead> {
        let path = self.layout.get_head_path();
        let record = match previous.and_then(|head| Some((head, head.version.as_ref()?))) {
            None => self.store.read_confirmed_payload(&path).await?,
            Some((head, version)) => {
                match self.store.read_payload_if_changed(&path, version).await? {
                    RecordChange::Unchanged => return Ok(head.clone()),
                    RecordChange::Changed(record) => Some(record),
                    RecordChange::Missing => None,
                }
            }
        };
        let Some(record) = record else {
            return Ok(StoredHead::new(Head::new(&self.table)));
        };
        Ok(StoredHead {
            head: Arc::new(decode_head(&path, &record.value)?),
            version: Some(record.version),
            legacy_payload: (record.value.format_version < FORMAT_VERSION).then_some(record.value),
        })
    }

    /// Reads the head and passes it to `read`, which may follow its references without a pin.
    ///
    /// An object can be swept as soon as a later head stops referring to it, so a missing object
    /// counts as damage only if the head has not changed.
    pub async fn read_with_head<T, F: Future<Output = Result<T>>>(
        &self,
        previous: Option<&StoredHead>,
        read: impl Fn(StoredHead) -> F,
    ) -> Result<T> {
        let mut stored = self.read_head(previous).await?;
        loop {
            match read(stored.clone()).await {
                Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => {
                    let current = self.read_head(Some(&stored)).await?;
                    if current.head.sequence == stored.head.sequence {
                        return Err(error);
                    }
                    stored = current;
                }
                result => return result,
            }
        }
    }

    /// Returns the [`Head::legacy_swap_time`] of the successor of `stored`. The timestamp may be that of
    /// a later head, which only delays expiry.
    pub async fn read_legacy_swap_time(
        &self,
        stored: &StoredHead,
    ) -> Result<Option<(u64, Duration)>> {
        if stored.legacy_payload.is_none() {
            return Ok(stored.head.legacy_swap_time);
        }
        let (path, serial) = (
            self.layout.get_head_path(),
            stored.head.create_observation().current_serial,
        );
        Ok((self.store.read_modified_time(&path).await?).map(|time| (serial, time)))
    }

    /// `previous` must be a head or a [`super::Placeholder`], whose version never recurs.
    pub async fn swap_head(&self, previous: &StoredHead, next: &Head) -> Result<WriteOutcome> {
        let path = self.layout.get_head_path();
        let version = previous.version.as_ref();
        let version = version.ok_or_else(|| create_missing_error(&path))?;
        self.store.update_record(&path, next, version).await
    }

    /// Like [`Self::swap_head`], for a `next` that only adds pins. The head keeps its format,
    /// because nodes of an earlier release use it until a leader of this one converts it.
    pub async fn swap_pins(&self, previous: &StoredHead, next: &Head) -> Result<WriteOutcome> {
        let (Some(payload), Some(version)) = (&previous.legacy_payload, &previous.version) else {
            return self.swap_head(previous, next).await;
        };
        let path = self.layout.get_head_path();
        let payload = match payload.format_version {
            1 => format_1::replace_pins(&payload.bytes, next)?,
            format_version => Payload {
                format_version,
                ..Payload::encode(next)
            },
        };
        self.store.update_payload(&path, payload, version).await
    }

    pub async fn read_object<T: MetadataObject>(&self, id: ObjectId) -> Result<T> {
        let path = self.layout.get_metadata_path(id);
        let record = self.store.read_confirmed_payload(&path).await?;
        let record = record.ok_or_else(|| create_missing_error(&path))?;
        decode_object(record.value).map_err(|error| Error::damaged_file(&path, error))
    }

    pub fn create_damage_error(&self, id: ObjectId, cause: String) -> Error {
        Error::damaged_file(&self.layout.get_metadata_path(id), cause)
    }

    /// Returns the key in the bucket and the size of the object `id`.
    pub async fn describe_object(&self, id: ObjectId) -> Result<(String, u64)> {
        let path = self.layout.get_metadata_path(id);
        let info = self.store.get_object_info(&path).await?;
        let info = info.ok_or_else(|| create_missing_error(&path))?;
        Ok((self.store.get_bucket_key(&path), info.size_bytes))
    }

    pub async fn write_objects(&self, objects: NewObjects) -> Result<()> {
        let writes = objects.objects.into_iter().map(|(id, content)| async move {
            let path = self.layout.get_metadata_path(id);
            self.store.put_verified_payload(&path, content).await
        });
        map_concurrently(writes).await.map(drop)
    }
}

fn create_missing_error(path: &str) -> Error {
    Error::damaged_file(path, "it does not exist")
}
