//! The writes of one group, and the replies to those that have left it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use stagedex_table::{ExcludedWrites, GroupedWrite};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::decoding::{Action, DecodedWrite, MAX_GROUP_BYTES};
use crate::small_write::GroupOutcome;

const MAX_GROUP_WRITE_COUNT: usize = 2048;

/// The result of evaluating one write of a group.
#[derive(Clone, Copy)]
pub(super) enum Decision {
    /// With the `row_count` of its response.
    Applied(u32),
    Declined,
    /// The group is full, so the write joins the next one.
    Deferred,
}

pub(super) struct Member {
    pub identity: GroupedWrite,
    pub write: Arc<DecodedWrite>,
    pub sender: oneshot::Sender<GroupOutcome>,
    pub _memory: [OwnedSemaphorePermit; 2],
}

#[derive(Default)]
pub(super) struct Group {
    /// In the order of `sequence`.
    pub members: Vec<Member>,
    pub deferred: Vec<Member>,
    replies: Vec<(Member, GroupOutcome)>,
}

impl Group {
    /// Adds the oldest writes of `queue` until the group is full. It defers one that repeats a key.
    pub fn take_members(&mut self, queue: &mut VecDeque<Member>) {
        queue.retain(|member| !member.sender.is_closed());
        let mut key_hashes =
            BTreeSet::from_iter(self.members.iter().map(|it| it.identity.key_hash));
        let mut size_bytes: u64 = self.members.iter().map(|it| it.write.size_bytes).sum();
        while size_bytes < MAX_GROUP_BYTES
            && self.members.len() < MAX_GROUP_WRITE_COUNT
            && let Some(member) = queue.pop_front()
        {
            if key_hashes.insert(member.identity.key_hash) {
                size_bytes += member.write.size_bytes;
                self.members.push(member);
            } else {
                self.deferred.push(member);
            }
        }
        self.members
            .sort_by_key(|it| !matches!(it.write.action, Action::DeleteMatches(_)));
    }

    pub fn list_identities(&self) -> Vec<GroupedWrite> {
        self.members.iter().map(|member| member.identity).collect()
    }

    pub fn list_writes(&self) -> Vec<Arc<DecodedWrite>> {
        self.members.iter().map(|it| it.write.clone()).collect()
    }

    /// Removes each member for whose index `find_reply` returns a reply.
    pub fn remove_members(
        &mut self,
        mut find_reply: impl FnMut(usize, &Member) -> Option<GroupOutcome>,
    ) {
        for (index, member) in std::mem::take(&mut self.members).into_iter().enumerate() {
            match find_reply(index, &member) {
                Some(reply) => self.replies.push((member, reply)),
                None => self.members.push(member),
            }
        }
    }

    /// Moves the later half of the members to the next group.
    pub fn defer_half(&mut self) {
        let kept_count = self.members.len().div_ceil(2);
        self.deferred.splice(..0, self.members.drain(kept_count..));
    }

    pub fn remove_excluded(&mut self, mut excluded: ExcludedWrites) {
        self.remove_members(|index, _| Some(excluded.remove(&index)?.into()));
    }

    /// `decisions` has an entry for each member. Only the applied ones remain.
    pub fn apply_decisions(&mut self, decisions: Vec<Decision>) {
        for (mut member, decision) in std::mem::take(&mut self.members).into_iter().zip(decisions) {
            match decision {
                Decision::Applied(row_count) => {
                    member.identity.row_count = row_count;
                    self.members.push(member);
                }
                Decision::Declined => self.replies.push((member, GroupOutcome::Declined)),
                Decision::Deferred => self.deferred.push(member),
            }
        }
    }

    /// Returns their number.
    pub fn send_replies(&mut self) -> usize {
        let reply_count = self.replies.len();
        for (member, reply) in self.replies.drain(..) {
            // The sender may have given up.
            member.sender.send(reply).ok();
        }
        reply_count
    }
}
