//! Cooperative cancellation of blocking work.

use std::sync::Arc;

use crate::Result;

/// Tells a job whether to continue. The default never cancels it.
#[derive(Clone, Default)]
pub struct Cancellation(Option<Arc<dyn Fn() -> Result<()> + Send + Sync>>);

impl Cancellation {
    /// `check` returns the error with which the job must end, if any. It is called often.
    pub fn new(check: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(check)))
    }

    /// Fails if the job must stop, also for lack of memory.
    #[inline]
    pub fn check(&self) -> Result<()> {
        crate::memory::check_growth()?;
        self.0.as_ref().map_or(Ok(()), |check| check())
    }
}
