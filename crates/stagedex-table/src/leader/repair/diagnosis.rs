//! Finds the damage of a table's head and archive, and the newest known content of the head.

use std::sync::Arc;

use stagedex_core::{Error, Result};

use crate::Head;
use crate::format::{
    Archive, Checkpoint, MetadataStore, StoredHead, Watermark, is_damage, read_listed_head,
};
use crate::leader::TableHandle;

/// How [`Diagnosis::base`] relates to the table's last head.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BaseKind {
    /// It is that head.
    Current,
    /// It may be older, but no sweep has used a newer head.
    Checkpoint,
    /// A sweep may have used a newer head, whose checkpoint is damaged and had `current_serial`.
    Outdated { current_serial: u64 },
    /// It is empty, because the table has no checkpoint.
    Empty,
}

pub(super) struct Diagnosis {
    /// Has the version of the stored object, which may be damaged, and so the condition of the repair.
    pub base: StoredHead,
    pub base_kind: BaseKind,
    /// Whether that version may recur, as that of a missing object or of unknown content may.
    pub needs_placeholder: bool,
    pub head_error: Option<Error>,
    /// The whole archive of `base`, from the store or from the leader's memory.
    pub archive: Option<Arc<Archive>>,
    pub archive_error: Option<Error>,
    /// The highest sequence number of `base`, of all checkpoints and of `watermark`.
    pub max_sequence: u64,
    /// Read only if `base` is not current.
    pub watermark: Option<Watermark>,
}

impl Diagnosis {
    pub fn list_errors(&self) -> Vec<String> {
        let errors = self.head_error.iter().chain(&self.archive_error);
        errors.map(|error| error.message.clone()).collect()
    }
}

/// Returns the error of a damaged object as the inner one.
fn separate_damage<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error) if !is_damage(&error) => Err(error),
        result => Ok(result),
    }
}

pub(super) async fn diagnose_table(table: &TableHandle) -> Result<Diagnosis> {
    let metadata = &table.metadata;
    let (store, path) = (&metadata.store, metadata.layout.get_head_path());
    // It is read before the content, so that the repair cannot replace a later, intact head.
    let mut version = store.read_object_version(&path).await?;
    // Other unreadable objects fail the repair, which would otherwise discard their versions and keys.
    let head_metadata = MetadataStore {
        store: store.with_unreadable_records_as_damage(),
        ..metadata.clone()
    };
    let stored = separate_damage(head_metadata.read_head_or_placeholder(None).await)?;
    let snapshot = table.last_snapshot.borrow().clone();
    let (mut head, mut base_kind) = match &snapshot {
        Some(it) if it.stored.version == version => (it.stored.head.clone(), BaseKind::Current),
        Some(it) => (it.stored.head.clone(), BaseKind::Checkpoint),
        None => (Arc::new(Head::new(&metadata.table)), BaseKind::Empty),
    };
    let mut has_placeholder = false;
    let head_error = match stored {
        Ok(stored) if !stored.head.is_unwritten() => {
            (head, version, base_kind) = (stored.head, stored.version, BaseKind::Current);
            None
        }
        Ok(stored) => {
            has_placeholder = version.is_some() && stored.version == version;
            Some(Error::damaged_file(&path, "it does not exist"))
        }
        Err(error) => Some(error),
    };
    let (mut max_sequence, mut watermark) = (head.sequence, None);
    if base_kind != BaseKind::Current {
        if store.updates_missing_keys() {
            watermark = metadata.read_watermark().await?.watermark;
        }
        let objects = store
            .list_confirmed(&metadata.layout.get_checkpoint_prefix())
            .await?;
        let mut damaged = None;
        for checkpoint in Checkpoint::parse_listing(objects).into_iter().rev() {
            if checkpoint.sequence <= head.sequence {
                break;
            }
            match separate_damage(read_listed_head(store, &checkpoint.object.path).await)? {
                Ok(Some(copy)) => (head, base_kind) = (Arc::new(copy), BaseKind::Checkpoint),
                Ok(None) => {}
                Err(_) => damaged = damaged.or(Some(checkpoint)),
            }
        }
        max_sequence = head.sequence;
        if let Some(Checkpoint {
            sequence,
            current_serial,
            ..
        }) = damaged
            && sequence > head.sequence
        {
            (max_sequence, base_kind) = (sequence, BaseKind::Outdated { current_serial });
        }
    }
    table.context.observe_head(&head)?;
    let (archive, archive_error) =
        match separate_damage(Archive::default().reload(metadata, &head).await)? {
            Ok(archive) => (Some(Arc::new(archive)), None),
            Err(error) => {
                let cached = snapshot.filter(|it| it.stored.head.archive == head.archive);
                let is_whole = |it: &Arc<Archive>| {
                    it.check_version_chunks().is_ok() && it.outcome_error.is_none()
                };
                (cached.map(|it| it.archive).filter(is_whole), Some(error))
            }
        };
    Ok(Diagnosis {
        base: StoredHead {
            head,
            version,
            legacy_payload: None,
        },
        base_kind,
        needs_placeholder: base_kind != BaseKind::Current && !has_placeholder,
        head_error,
        archive,
        archive_error,
        max_sequence: max_sequence.max(watermark.map_or(0, |it| it.sequence)),
        watermark,
    })
}
