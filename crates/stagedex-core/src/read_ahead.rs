//! Overlaps the reads of a task with its computation.

use std::collections::VecDeque;
use std::panic::resume_unwind;
use std::thread::{self, ScopedJoinHandle};

use crate::memory::inherit_account;
use crate::{FileSource, Result};

/// The windows that are read while one is used. They are mostly on different servers.
pub const READ_AHEAD_WINDOW_COUNT: usize = 2;

/// Passes each of `windows`, in order, to `visit`, with the result of `read`, which reads from `files`.
/// Meanwhile other threads read the next `read_ahead_count` windows.
pub fn visit_with_read_ahead<W: Copy + Send, T: Send>(
    files: &dyn FileSource,
    mut windows: impl Iterator<Item = W>,
    read_ahead_count: usize,
    read: impl Fn(W) -> Result<T> + Sync,
    mut visit: impl FnMut(W, T) -> Result<()>,
) -> Result<()> {
    let (Some(first_window), read) = (windows.next(), &read) else {
        return Ok(());
    };
    thread::scope(|scope| {
        let start_read = |window| (window, scope.spawn(inherit_account(move || read(window))));
        let mut reads = windows.map(start_read);
        let mut started = VecDeque::from_iter(reads.by_ref().take(read_ahead_count));
        visit(first_window, read(first_window)?)?;
        loop {
            started.extend(reads.next());
            let Some((window, read)) = started.pop_front() else {
                return Ok(());
            };
            visit(window, join_read(files, read)?)?;
        }
    })
}

fn join_read<T>(files: &dyn FileSource, read: ScopedJoinHandle<'_, Result<T>>) -> Result<T> {
    let (mut read, mut outcome) = (Some(read), None);
    files.wait_for_prefetch(&mut || outcome = read.take().map(ScopedJoinHandle::join))?;
    let outcome = outcome.expect("wait_for_prefetch calls wait once");
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;
    use crate::{Error, MemoryFiles};

    #[test]
    fn first_windows_are_read_together_and_later_ones_only_after_a_visit() {
        for count in 0..3 {
            let (barrier, read_count) = (Barrier::new(1 + count), AtomicUsize::new(0));
            let read = |window: usize| {
                read_count.fetch_add(1, Ordering::SeqCst);
                if window <= count {
                    barrier.wait();
                }
                Ok(10 * window)
            };
            let mut contents = Vec::new();
            let visit = |window, content| {
                assert!(read_count.load(Ordering::SeqCst) <= window + 1 + count);
                contents.push(content);
                Ok(())
            };
            visit_with_read_ahead(&MemoryFiles::default(), 0..6, count, read, visit).unwrap();
            assert_eq!(contents, [0, 10, 20, 30, 40, 50]);
        }
    }

    #[test]
    fn failed_read_ends_the_visits() {
        let read = |window| match window {
            2 => Err(Error::unavailable("the read failed")),
            _ => Ok(()),
        };
        let mut visit_count = 0;
        let result = visit_with_read_ahead(&MemoryFiles::default(), 0..6, 2, read, |_, ()| {
            visit_count += 1;
            Ok(())
        });
        assert!(result.is_err_and(|error| error.is_retryable()));
        assert_eq!(visit_count, 2);
    }
}
