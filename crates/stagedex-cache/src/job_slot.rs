//! Tells a job's scheduler when the job waits, so that other jobs can use its slot meanwhile.

use stagedex_core::Result;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitCause {
    Disk,
    Store,
}

/// Several threads of the job may wait at once.
pub trait JobSlot: Send + Sync {
    /// An error fails the read, and is not followed by [`Self::end_wait`].
    fn begin_wait(&self, cause: WaitCause) -> Result<()>;

    fn end_wait(&self);

    /// Whether the content of a congested disk counts as not cached.
    fn may_bypass_disk(&self) -> bool;
}

pub(crate) struct WaitGuard<'a>(Option<&'a dyn JobSlot>);

impl<'a> WaitGuard<'a> {
    pub fn new(slot: Option<&'a dyn JobSlot>, cause: WaitCause) -> Result<Self> {
        slot.map(|it| it.begin_wait(cause)).transpose()?;
        Ok(Self(slot))
    }
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.inspect(|slot| slot.end_wait());
    }
}
