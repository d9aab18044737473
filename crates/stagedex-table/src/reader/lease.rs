//! One query's use of one version.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, ErrorKind, FileRef, Result};
use stagedex_storage::Store;

use super::pins::Pins;
use super::{ReadTarget, StagedBuild, TableReader};
use crate::format::{StoredManifest, map_concurrently};
use crate::{Index, Manifest, ManifestLoader, TransactionClient, VersionRecord};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum FileKind {
    Manifest,
    Data,
    Deletion,
    Index,
}

impl FileKind {
    /// Returns the name in the HTTP API.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Manifest => "manifest",
            Self::Data => "data",
            Self::Deletion => "deletion",
            Self::Index => "index",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct VersionFile {
    pub kind: FileKind,
    /// The key in the bucket.
    pub path: String,
    pub size_bytes: u64,
    /// For a data file with deleted rows, the key of the file that lists them. With `inline_deletions`
    /// that is the manifest, so a reader that knows only bitmaps fails instead of reviving rows.
    pub deletion_path: Option<String>,
    /// The deleted offsets that the manifest holds, and the key of the bitmap of all others.
    pub inline_deletions: Option<(Vec<u32>, Option<String>)>,
}

/// A version whose files exist for at least `pin_ttl` after it was resolved.
#[derive(Clone)]
pub struct VersionLease {
    pins: Arc<Pins>,
    record: VersionRecord,
    stored: Arc<StoredManifest>,
    staleness: Duration,
    /// With the duration of the lease on its files.
    staged_build: Option<(StagedBuild, Duration)>,
}

impl std::fmt::Debug for VersionLease {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut formatter = formatter.debug_tuple("VersionLease");
        formatter.field(&self.record.id).finish()
    }
}

impl VersionLease {
    pub(super) fn new(
        pins: Arc<Pins>,
        record: VersionRecord,
        stored: Arc<StoredManifest>,
        staleness: Duration,
    ) -> Self {
        Self {
            pins,
            record,
            stored,
            staleness,
            staged_build: None,
        }
    }

    pub(super) fn with_staged_build(mut self, build: StagedBuild, duration: Duration) -> Self {
        self.staged_build = Some((build, duration));
        self
    }

    /// Returns the staged build whose files the lease also covers.
    pub fn staged_build(&self) -> Option<&StagedBuild> {
        self.staged_build.as_ref().map(|(build, _)| build)
    }

    /// Pins version `number` of `table` for a caller that has a `loader`, but no [`TableReader`].
    /// The latest manifest is loaded too, from the store unless `loader` has it.
    pub async fn acquire_exact(
        store: Store,
        loader: ManifestLoader,
        leader: TransactionClient,
        table: &str,
        number: u64,
        timeout: Duration,
    ) -> Result<Self> {
        let reader = TableReader {
            loader,
            ..TableReader::new(store)
        };
        reader.set_leader(leader);
        let target = ReadTarget::Exact(number);
        reader.resolve_version(table, target, timeout).await
    }

    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.stored.manifest
    }

    pub fn record(&self) -> &VersionRecord {
        &self.record
    }

    /// Returns how long before the request the version was last known to be the latest. It is zero
    /// for an exact version.
    pub fn staleness(&self) -> Duration {
        self.staleness
    }

    /// Runs `work`, and pins the version if it takes long.
    ///
    /// If the process was paused until the version expired, a missing file is reported as
    /// `Expired`, not as damage. A successful result stands, since files are immutable.
    pub async fn protect<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = tokio::select! {
            biased;
            result = work => result,
            never = self.run_renewals() => match never {},
            never = self.run_build_renewals() => match never {},
        };
        if let Err(error) = &result
            && matches!(error.kind, ErrorKind::DamagedFile { .. })
        {
            self.pins.renew_lease(self.record.id).await?;
            if let Some(build) = self.staged_build() {
                self.pins.pin_build(build.id).await?;
            }
        }
        result
    }

    /// Returns every object that the version needs, once each.
    pub async fn list_files(&self) -> Result<Vec<VersionFile>> {
        let metadata = &self.pins.metadata;
        let objects = self.stored.list_objects().into_iter();
        let result = map_concurrently(objects.map(|id| metadata.describe_object(id))).await;
        // A missing object is damage only if the version is still retained.
        let objects = self.protect(std::future::ready(result)).await?;
        let mut files = BTreeSet::new();
        let create_file = |kind, path, size_bytes| VersionFile {
            kind,
            path,
            size_bytes,
            deletion_path: None,
            inline_deletions: None,
        };
        for (path, size_bytes) in objects {
            files.insert(create_file(FileKind::Manifest, path, size_bytes));
        }
        let Manifest {
            fragments, indexes, ..
        } = &**self.manifest();
        let get_key = |file: &FileRef| metadata.store.get_bucket_key(&file.path);
        let describe = |kind, file: &FileRef| create_file(kind, get_key(file), file.size_bytes);
        let manifest_path = metadata.layout.get_metadata_path(self.record.manifest);
        for fragment in fragments.iter() {
            let mut data = describe(FileKind::Data, &fragment.file);
            if let Some(deletions) = &fragment.deletions {
                files.extend(
                    deletions
                        .file
                        .iter()
                        .map(|it| describe(FileKind::Deletion, it)),
                );
                data.deletion_path = deletions.file.as_ref().map(get_key);
                if !deletions.inline_offsets.is_empty() {
                    let manifest_key = metadata.store.get_bucket_key(&manifest_path);
                    let bitmap_key = data.deletion_path.replace(manifest_key);
                    data.inline_deletions = Some((deletions.inline_offsets.to_vec(), bitmap_key));
                }
            }
            files.insert(data);
        }
        let derived_files = fragments
            .iter()
            .flat_map(|fragment| &fragment.derived_files);
        let index_files = indexes.iter().flat_map(Index::iterate_files);
        for file in index_files.chain(derived_files.map(|derived| &derived.file)) {
            files.insert(describe(FileKind::Index, file));
        }
        Ok(files.into_iter().collect())
    }

    /// Reads the manifest and all its chunks from the store, bypassing the cache.
    pub async fn verify_manifest(&self) -> Result<()> {
        StoredManifest::load(
            &self.pins.metadata,
            self.record.manifest,
            self.record.id,
            None,
        )
        .await?;
        Ok(())
    }

    /// Returns the error of each damaged object of the table's archive of versions and outcomes,
    /// and one for each object that shows that the head is an older copy.
    pub async fn verify_archive(&self) -> Result<Vec<Error>> {
        let mut errors = self.pins.metadata.verify_archive().await?;
        errors.extend(self.pins.metadata.verify_lineage().await?);
        Ok(errors)
    }

    async fn run_build_renewals(&self) -> Infallible {
        let Some((build, duration)) = &self.staged_build else {
            return std::future::pending().await;
        };
        loop {
            self.pins.environment().sleep(*duration / 2).await;
            while let Err(error) = self.pins.pin_build(build.id).await {
                if error.kind == ErrorKind::Expired {
                    return std::future::pending().await;
                }
                self.pins.back_off(Duration::from_secs(1)).await;
            }
        }
    }

    async fn run_renewals(&self) -> Infallible {
        let version = self.record.id;
        loop {
            let delay = self.pins.get_time_until_renewal(version);
            self.pins.environment().sleep(delay).await;
            match self.pins.renew_lease(version).await {
                Ok(()) => {}
                Err(error) if error.kind == ErrorKind::Expired => std::future::pending().await,
                Err(_) => self.pins.back_off(Duration::from_secs(1)).await,
            }
        }
    }
}
