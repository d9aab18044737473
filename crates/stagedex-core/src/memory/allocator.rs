//! Counts the allocated bytes of the process, and of the job on each thread.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use super::MemoryAccount;

/// A thread updates the shared counters when its own has changed by this much.
pub(super) const BATCH_BYTES: u64 = 64 << 10;

static ALLOCATED_BYTES: AtomicI64 = AtomicI64::new(0);

struct ThreadCounter {
    unpublished_bytes: Cell<i64>,
    /// It is 0 while no [`ExitGuard`] would publish the remainder.
    batch_bytes: Cell<u64>,
    has_grown: Cell<bool>,
    account: Cell<*const MemoryAccount>,
}

struct ExitGuard;

thread_local! {
    // It has no destructor, so an access needs no check of its state.
    static COUNTER: ThreadCounter = const {
        ThreadCounter {
            unpublished_bytes: Cell::new(0),
            batch_bytes: Cell::new(0),
            has_grown: Cell::new(false),
            account: Cell::new(std::ptr::null()),
        }
    };
    static EXIT_GUARD: ExitGuard = const { ExitGuard };
}

impl Drop for ExitGuard {
    fn drop(&mut self) {
        COUNTER.with(|counter| {
            counter.batch_bytes.set(0);
            ALLOCATED_BYTES.fetch_add(counter.unpublished_bytes.take(), Relaxed);
        });
    }
}

#[inline(always)]
fn count_bytes(change_bytes: i64) {
    COUNTER.with(|counter| {
        let unpublished_bytes = counter.unpublished_bytes.get().wrapping_add(change_bytes);
        counter.unpublished_bytes.set(unpublished_bytes);
        if unpublished_bytes.unsigned_abs() >= counter.batch_bytes.get() {
            publish_bytes(counter);
        }
    });
}

#[cold]
fn publish_bytes(counter: &ThreadCounter) {
    if counter.batch_bytes.replace(BATCH_BYTES) == 0 && EXIT_GUARD.try_with(|_| ()).is_err() {
        counter.batch_bytes.set(0);
    }
    let change_bytes = counter.unpublished_bytes.take();
    ALLOCATED_BYTES.fetch_add(change_bytes, Relaxed);
    if change_bytes > 0 {
        counter.has_grown.set(true);
    }
    with_account(|account| account.add_bytes(change_bytes));
}

pub(super) fn get_allocated_bytes() -> i64 {
    ALLOCATED_BYTES.load(Relaxed)
}

/// Returns whether the thread has published growth since the last call.
#[inline]
pub(super) fn take_growth_flag() -> bool {
    COUNTER.with(|counter| counter.has_grown.take())
}

pub(super) fn with_account<T>(visit: impl FnOnce(&MemoryAccount) -> T) -> Option<T> {
    let account = COUNTER.with(|counter| counter.account.get());
    // SAFETY: The pointer is set only while `run_with_account` borrows the account, further up the
    // stack of this thread.
    unsafe { account.as_ref() }.map(visit)
}

pub(super) fn run_with_account<T>(account: Option<&MemoryAccount>, work: impl FnOnce() -> T) -> T {
    struct RestoreGuard(*const MemoryAccount);

    impl Drop for RestoreGuard {
        fn drop(&mut self) {
            COUNTER.with(|counter| counter.account.set(self.0));
        }
    }

    let account = account.map_or(std::ptr::null(), std::ptr::from_ref);
    let _guard = RestoreGuard(COUNTER.with(|counter| counter.account.replace(account)));
    work()
}

/// The global allocator of a process with a memory limit. Without it, a pool sees only reservations.
pub struct CountingAllocator<A>(pub A);

#[inline(always)]
fn count_allocation(pointer: *mut u8, change_bytes: i64) -> *mut u8 {
    if !pointer.is_null() {
        count_bytes(change_bytes);
    }
    pointer
}

// SAFETY: Each method passes its arguments to the same method of `A`, and counting never unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller meets the same contract.
        count_allocation(unsafe { self.0.alloc(layout) }, layout.size() as i64)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller meets the same contract.
        count_allocation(unsafe { self.0.alloc_zeroed(layout) }, layout.size() as i64)
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller meets the same contract.
        let pointer = unsafe { self.0.realloc(pointer, layout, new_size) };
        count_allocation(pointer, new_size as i64 - layout.size() as i64)
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller meets the same contract.
        unsafe { self.0.dealloc(pointer, layout) };
        count_bytes(-(layout.size() as i64));
    }
}

/// Counts memory that bypasses the allocator, such as an anonymous mapping, until it is dropped.
pub struct ExternalAllocation(i64);

impl ExternalAllocation {
    pub fn new(size_bytes: u64) -> Self {
        count_bytes(size_bytes as i64);
        Self(size_bytes as i64)
    }
}

impl Drop for ExternalAllocation {
    fn drop(&mut self) {
        count_bytes(-self.0);
    }
}
