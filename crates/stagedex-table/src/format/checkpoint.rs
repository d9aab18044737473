//! Immutable copies of the head, written before a sweep and before the reply to a drop.
//!
//! A checkpoint is written after its head, so its timestamp is a safe start for the retention of the
//! versions that this head had superseded. The newest one is also the start of a repair.

use stagedex_core::Result;
use stagedex_storage::{ObjectInfo, Payload};

use super::{MetadataStore, is_damage, read_listed_head};
use crate::Head;
use crate::identifiers::parse_number_pair;

pub(crate) struct Checkpoint {
    pub sequence: u64,
    /// See [`crate::Observation::current_serial`].
    pub current_serial: u64,
    pub object: ObjectInfo,
}

impl Checkpoint {
    /// Returns the checkpoints among `objects`, in order of sequence number.
    pub fn parse_listing(objects: Vec<ObjectInfo>) -> Vec<Self> {
        let parse_object = |object: ObjectInfo| {
            let (sequence, remainder) = object.path.rsplit_once('/')?.1.split_once('-')?;
            Some(Self {
                sequence: sequence.parse().ok()?,
                current_serial: parse_number_pair(remainder)?.0,
                object,
            })
        };
        let mut checkpoints = Vec::from_iter(objects.into_iter().filter_map(parse_object));
        checkpoints.sort_by_key(|it| (it.sequence, it.object.modified_time));
        checkpoints
    }
}

impl MetadataStore {
    pub async fn list_checkpoints(&self) -> Result<Vec<Checkpoint>> {
        let objects = self
            .store
            .list(&self.layout.get_checkpoint_prefix())
            .await?;
        Ok(Checkpoint::parse_listing(objects))
    }

    /// Whether the name has had a head that an operator has not discarded: it has objects, or its
    /// newest checkpoint is that of a drop, whose objects have been swept.
    pub async fn has_history(&self) -> Result<bool> {
        if self.store.has_objects(&self.layout.get_prefix()).await? {
            return Ok(true);
        }
        for checkpoint in self.list_checkpoints().await?.iter().rev() {
            match read_listed_head(&self.store, &checkpoint.object.path).await {
                Ok(Some(head)) => return Ok(head.latest.is_none()),
                Err(error) if !is_damage(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(false)
    }

    /// `head` must have been stored.
    pub async fn write_checkpoint(&self, head: &Head) -> Result<()> {
        let path = format!(
            "{}/{}-{}-{:016x}",
            self.layout.get_checkpoint_prefix(),
            head.sequence,
            head.create_observation().current_serial,
            self.store.environment().generate_random()
        );
        self.store
            .put_verified_payload(&path, Payload::encode(head))
            .await
    }
}

/// Returns the paths of those `checkpoints` that are obsolete once `head` has one. `head` must have
/// been read after their listing. The first one of each version stays while it times a retention.
pub(crate) fn list_obsolete_checkpoints<'a>(
    checkpoints: &'a [Checkpoint],
    head: &Head,
) -> Vec<&'a str> {
    let incarnation = head.get_incarnation().unwrap_or(head.next_serial);
    let min_serial = head.expiry_serial.max(incarnation + 1);
    let groups = checkpoints.chunk_by(|left, right| left.current_serial == right.current_serial);
    let obsolete = groups.flat_map(|group| {
        let is_timer = group[0].current_serial >= min_serial && group[0].sequence < head.sequence;
        &group[usize::from(is_timer)..]
    });
    let obsolete = obsolete.filter(|checkpoint| checkpoint.sequence != head.sequence);
    obsolete
        .map(|checkpoint| checkpoint.object.path.as_str())
        .collect()
}
