//! The record of a table's last acknowledged commit, on a store that updates missing keys.
//!
//! No condition keeps a delayed swap from replacing a lost head on such a store, so only a second
//! object can show that a head is an older copy:
//!
//! ```text
//! leader   swap the head | advance the watermark | acknowledge
//! reader   read the head and the watermark | if the head is behind, read it again | refuse it
//! ```

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};
use stagedex_storage::{ObjectVersion, WriteOutcome};

use super::{MetadataStore, is_damage};
use crate::{Head, VersionRecord};

/// Only an earlier leader competes for the record.
const MAX_ATTEMPT_COUNT: usize = 8;

/// The fields of a head that a commit or a drop has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub sequence: u64,
    pub next_serial: u64,
    pub latest: Option<VersionRecord>,
}

impl Watermark {
    /// Whether `head` can be this watermark's head or a successor of it.
    pub fn admits_head(&self, head: &Head) -> bool {
        let is_other_commit = |record: &VersionRecord| {
            (self.latest).is_some_and(|it| it.id.serial() == record.id.serial() && it != *record)
        };
        head.sequence >= self.sequence
            && (head.next_serial, head.latest.is_none())
                >= (self.next_serial, self.latest.is_none())
            && !head.recent_versions.iter().any(is_other_commit)
    }
}

/// The watermark that a leader last read or wrote, with the condition for replacing it.
#[derive(Default)]
pub(crate) struct StoredWatermark {
    /// `None` if it is missing or damaged.
    pub watermark: Option<Watermark>,
    version: Option<ObjectVersion>,
}

impl MetadataStore {
    pub fn get_watermark_path(&self) -> String {
        format!("{}/watermark", self.layout.get_checkpoint_prefix())
    }

    pub async fn read_watermark(&self) -> Result<StoredWatermark> {
        let path = self.get_watermark_path();
        match self.store.read_confirmed_payload(&path).await {
            Ok(None) => Ok(StoredWatermark::default()),
            Ok(Some(record)) => Ok(StoredWatermark {
                watermark: Some(record.value.decode()?),
                version: Some(record.version),
            }),
            Err(error) if is_damage(&error) => Ok(StoredWatermark {
                watermark: None,
                version: self.store.read_object_version(&path).await?,
            }),
            Err(error) => Err(error),
        }
    }

    /// Returns once the watermark has the last commit of `head`, which must have been stored.
    /// `known` is the result of the previous call.
    pub async fn advance_watermark(&self, head: &Head, known: &mut StoredWatermark) -> Result<()> {
        let path = self.get_watermark_path();
        let next = Watermark {
            sequence: head.sequence,
            next_serial: head.next_serial,
            latest: head.latest,
        };
        for _ in 0..MAX_ATTEMPT_COUNT {
            match known.watermark {
                Some(it) if (it.next_serial, it.latest) == (next.next_serial, next.latest) => {
                    return Ok(());
                }
                Some(it) if !it.admits_head(head) => {
                    // A later leader may have advanced it, and then the head is intact.
                    self.read_head(None).await?;
                    *known = StoredWatermark::default();
                    break;
                }
                _ => {}
            }
            let outcome = match &known.version {
                Some(version) => self.store.update_record(&path, &next, version).await?,
                None => self.store.create_record(&path, &next).await?,
            };
            *known = match outcome {
                WriteOutcome::Applied(version) => StoredWatermark {
                    watermark: Some(next),
                    version: Some(version),
                },
                WriteOutcome::Refused | WriteOutcome::Unknown(_) => self.read_watermark().await?,
            };
        }
        Err(Error::unavailable(format!(
            "the watermark of table {:?} was not advanced",
            self.table
        )))
    }

    pub(super) fn create_watermark_error(&self) -> Error {
        let cause = format!(
            "it is an older copy, since {} has a commit that it lacks; run `stagedex table repair`",
            self.store.get_bucket_key(&self.get_watermark_path())
        );
        Error::damaged_file(&self.layout.get_head_path(), cause)
    }
}
