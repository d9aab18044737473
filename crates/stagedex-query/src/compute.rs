//! Threads for blocking work, with admission control and cancellation.
//!
//! A job may block, as on the store, and then holds its thread. It may also await, as on a peer,
//! and then holds none: a thread's heap takes several megabytes, and faulting them in takes longer
//! than dozens of queries. See `journal/query-scheduling.md`.

use std::cell::Cell;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use async_task::Runnable;
use parking_lot::{Condvar, Mutex, MutexGuard};
use stagedex_core::{Error, ErrorKind, Result};

/// A thread without work exits after this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A queue that has been non-empty for less than this holds a burst, as after a brief stall, which
/// the node can still work off.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// No job starts while this many for each slot are suspended, so that a backlog stays in the queue.
/// At a round trip of 3 ms between nodes, 6 left a third of the cores idle.
const SUSPENDED_JOBS_PER_SLOT: usize = 32;
/// Gives a thread about a third of the CPU share of a normal one.
#[cfg(target_os = "linux")]
const LOW_PRIORITY_NICENESS: i32 = 5;

/// Tells blocking work that its result is no longer needed.
#[derive(Clone, Default)]
pub(crate) struct Cancellation(Arc<AtomicBool>);

impl Cancellation {
    pub fn check(&self) -> Result<()> {
        match self.0.load(Relaxed) {
            true => Err(Error::new(ErrorKind::Cancelled, "the query was cancelled")),
            false => Ok(()),
        }
    }
}

struct CancelOnDrop(Cancellation);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.0.store(true, Relaxed);
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct LaneOptions {
    pub name: &'static str,
    /// The number of jobs that compute at once.
    pub slot_count: usize,
    /// Includes the threads of jobs that released their slot.
    pub max_thread_count: usize,
    pub max_queue_length: usize,
    /// New jobs are refused while the oldest job of a lasting backlog has waited longer than this.
    pub max_queue_delay: Duration,
    pub is_low_priority: bool,
}

/// Counts a job as unfinished until its future is dropped.
struct UnfinishedJob(Arc<Lane>);

impl Drop for UnfinishedJob {
    fn drop(&mut self) {
        self.0.state.lock().unfinished_count -= 1;
    }
}

#[derive(Default)]
struct LaneState {
    /// Jobs that have not started.
    queue: VecDeque<(Instant, Runnable)>,
    /// Suspended jobs that can continue. They go first.
    resumed: VecDeque<Runnable>,
    unfinished_count: usize,
    /// When a job was last added to the empty queue.
    backlog_start: Option<Instant>,
    used_slot_count: usize,
    thread_count: usize,
    /// What each thread without work waits on. The last is woken first: its memory is in the CPU's
    /// cache, and the surplus threads of a burst time out.
    idle_threads: Vec<Arc<Condvar>>,
}

impl LaneState {
    /// Whether a thread without work could take a job.
    fn has_ready_job(&self, options: &LaneOptions) -> bool {
        let busy_count = self.thread_count - self.idle_threads.len();
        let suspended_count = self
            .unfinished_count
            .saturating_sub(self.queue.len() + busy_count);
        let may_start = suspended_count < SUSPENDED_JOBS_PER_SLOT * options.slot_count;
        self.used_slot_count < options.slot_count
            && (!self.resumed.is_empty() || may_start && !self.queue.is_empty())
    }
}

/// A queue of jobs and the threads that run them.
pub(crate) struct Lane {
    options: LaneOptions,
    state: Mutex<LaneState>,
}

thread_local! {
    /// The lane in which this thread holds a slot.
    static CURRENT_LANE: Cell<Option<Arc<Lane>>> = const { Cell::new(None) };
    static IS_LOW_PRIORITY: Cell<bool> = const { Cell::new(false) };
}

/// Runs `operation`, which waits for I/O or takes long, while another job uses this job's slot.
/// Cold queries therefore do not delay warm ones.
pub(crate) fn release_slot_during<T>(operation: impl FnOnce() -> T) -> T {
    struct Reacquire(Arc<Lane>);

    impl Drop for Reacquire {
        fn drop(&mut self) {
            self.0.state.lock().used_slot_count += 1;
            CURRENT_LANE.set(Some(self.0.clone()));
        }
    }

    let _reacquire = CURRENT_LANE.take().map(|lane| {
        let mut state = lane.state.lock();
        state.used_slot_count -= 1;
        lane.wake_thread(state);
        Reacquire(lane)
    });
    operation()
}

/// Runs two operations that mostly wait for I/O, the second on a thread of its own.
pub(crate) fn run_concurrently<A, B: Send>(
    first: impl FnOnce() -> A,
    second: impl FnOnce() -> B + Send,
) -> Result<(A, B)> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, second);
        let thread = thread.map_err(|error| Error::new(ErrorKind::Overloaded, error))?;
        let (first, second) = (first(), release_slot_during(|| thread.join()));
        Ok((first, second.unwrap_or_else(|panic| resume_unwind(panic))))
    })
}

/// Makes the kernel prefer other threads to the calling one.
pub(crate) fn lower_thread_priority() {
    IS_LOW_PRIORITY.set(true);
    // Only Linux has a priority for each thread. A refusal costs only latency.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(None, LOW_PRIORITY_NICENESS);
}

pub(crate) fn is_low_priority_thread() -> bool {
    IS_LOW_PRIORITY.get()
}

impl Lane {
    pub fn new(options: LaneOptions) -> Arc<Self> {
        Arc::new(Self {
            options,
            state: Mutex::default(),
        })
    }

    /// Runs `job`, or fails at once with [`ErrorKind::Overloaded`]. Dropping the future cancels
    /// the job.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Cancellation) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_async(|cancellation| async move { job(&cancellation) })
            .await
    }

    /// Like [`Self::run`], for a job that awaits. It is polled outside the async runtime.
    pub async fn run_async<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        create_job: impl FnOnce(Cancellation) -> F,
    ) -> Result<T> {
        let guard = CancelOnDrop(Cancellation::default());
        let job = create_job(guard.0.clone());
        self.state.lock().unfinished_count += 1;
        let (unfinished, lane) = (UnfinishedJob(self.clone()), self.clone());
        let job = async move {
            let _unfinished = unfinished;
            job.await
        };
        let (runnable, task) = async_task::spawn(job, move |runnable| lane.resume(runnable));
        self.submit(runnable)?;
        let result = task.fallible().await;
        result.unwrap_or_else(|| Err(Error::internal("the query panicked; see the node's log")))
    }

    /// Runs `job` without waiting for it, unless the lane is overloaded.
    pub fn spawn(self: &Arc<Self>, job: impl FnOnce() + Send + 'static) {
        let (runnable, task) = async_task::spawn(async move { job() }, drop);
        task.detach();
        drop(self.submit(runnable));
    }

    /// Returns the number of jobs that compute or are ready to.
    pub fn count_busy_jobs(&self) -> usize {
        let state = self.state.lock();
        state.used_slot_count + state.resumed.len() + state.queue.len()
    }

    fn resume(self: &Arc<Self>, job: Runnable) {
        let mut state = self.state.lock();
        state.resumed.push_back(job);
        self.wake_thread(state);
    }

    fn submit(self: &Arc<Self>, job: Runnable) -> Result<()> {
        let (now, options) = (Instant::now(), &self.options);
        let mut state = self.state.lock();
        let length = state.queue.len();
        let delay = (state.queue.front()).map_or(Duration::ZERO, |(time, _)| now - *time);
        if length == 0 {
            state.backlog_start = Some(now);
        }
        // A short queue is no overload, however long its jobs take.
        let is_overloaded = length >= 4 * options.slot_count.max(16)
            && delay > options.max_queue_delay
            && (state.backlog_start).is_some_and(|start| now - start > BURST_DURATION);
        if length >= options.max_queue_length || is_overloaded {
            // Dropping `job` takes the lock.
            drop(state);
            let (name, delay_ms) = (options.name, delay.as_millis());
            let message = format!("the {name} queue holds {length} jobs, waiting {delay_ms} ms");
            return Err(Error::new(ErrorKind::Overloaded, message));
        }
        state.queue.push_back((now, job));
        self.wake_thread(state);
        Ok(())
    }

    fn wake_thread(self: &Arc<Self>, mut state: MutexGuard<'_, LaneState>) {
        if !state.has_ready_job(&self.options) {
            return;
        }
        if let Some(job_ready) = state.idle_threads.pop() {
            drop(state);
            job_ready.notify_one();
            return;
        }
        if state.thread_count >= self.options.max_thread_count {
            return;
        }
        state.thread_count += 1;
        drop(state);
        let lane = self.clone();
        let builder = std::thread::Builder::new().name(self.options.name.into());
        if let Err(error) = builder.spawn(move || lane.run_jobs()) {
            tracing::error!(%error, "cannot start a query thread");
            self.state.lock().thread_count -= 1;
        }
    }

    fn run_jobs(self: Arc<Self>) {
        if self.options.is_low_priority {
            lower_thread_priority();
        }
        CURRENT_LANE.set(Some(self.clone()));
        let job_ready = Arc::new(Condvar::new());
        let (mut state, mut is_expired) = (self.state.lock(), false);
        loop {
            if state.has_ready_job(&self.options)
                && let Some(job) =
                    (state.resumed.pop_front()).or_else(|| Some(state.queue.pop_front()?.1))
            {
                state.used_slot_count += 1;
                // A panic closes the job's task, which fails its query alone.
                let run = || drop(catch_unwind(AssertUnwindSafe(|| job.run())));
                MutexGuard::unlocked(&mut state, run);
                state.used_slot_count -= 1;
                is_expired = false;
            } else if is_expired {
                state.thread_count -= 1;
                return;
            } else {
                state.idle_threads.push(job_ready.clone());
                is_expired = job_ready.wait_for(&mut state, IDLE_TIMEOUT).timed_out();
                if is_expired {
                    (state.idle_threads).retain(|other| !Arc::ptr_eq(other, &job_ready));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::{FutureExt, poll};

    use super::*;

    fn create_lane() -> Arc<Lane> {
        Lane::new(LaneOptions {
            name: "test",
            slot_count: 1,
            max_thread_count: 2,
            max_queue_length: 1,
            max_queue_delay: Duration::MAX,
            is_low_priority: false,
        })
    }

    #[tokio::test]
    async fn full_queue_is_refused_and_dropped_job_stops() {
        let lane = create_lane();
        let (started, has_started) = mpsc::channel();
        let mut endless_job = Box::pin(lane.run(move |cancellation| -> Result<()> {
            started.send(()).unwrap();
            loop {
                cancellation.check()?;
                std::thread::yield_now();
            }
        }));
        assert!(poll!(&mut endless_job).is_pending());
        has_started.recv().unwrap();
        let mut queued_job = Box::pin(lane.run(|_| Ok(2)));
        assert!(poll!(&mut queued_job).is_pending());
        let error = lane.run(|_| Ok(3)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded);
        drop(endless_job);
        assert_eq!(queued_job.await, Ok(2));
    }

    #[tokio::test]
    async fn burst_is_queued_and_lasting_backlog_is_refused() {
        let lane = Lane::new(LaneOptions {
            slot_count: 0,
            max_queue_length: usize::MAX,
            max_queue_delay: Duration::ZERO,
            ..create_lane().options
        });
        let submit = || lane.submit(async_task::spawn(async {}, drop).0);
        assert!((0..100).all(|_| submit().is_ok()));
        lane.state.lock().backlog_start = Instant::now().checked_sub(2 * BURST_DURATION);
        let error = submit().unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded);
    }

    #[tokio::test]
    async fn waiting_job_does_not_delay_others() {
        let lane = create_lane();
        let ((started, has_started), (sender, receiver)) = (mpsc::channel(), mpsc::channel());
        let mut waiting_job = Box::pin(lane.run(move |_| {
            started.send(()).unwrap();
            Ok(release_slot_during(|| receiver.recv().unwrap()))
        }));
        assert!(poll!(&mut waiting_job).is_pending());
        has_started.recv().unwrap();
        let send = move |_: &Cancellation| sender.send(7).map_err(Error::internal);
        lane.run(send).await.unwrap();
        assert_eq!(waiting_job.await, Ok(7));
    }

    #[tokio::test]
    async fn suspended_jobs_hold_no_thread_and_bound_the_started_jobs() {
        let lane = Lane::new(LaneOptions {
            max_queue_length: usize::MAX,
            max_thread_count: 1,
            ..create_lane().options
        });
        let (started, has_started) = mpsc::channel();
        let (release, is_released) = futures::channel::oneshot::channel::<()>();
        let is_released = is_released.shared();
        let jobs = (0..2 * SUSPENDED_JOBS_PER_SLOT).map(|index| {
            let (started, is_released) = (started.clone(), is_released.clone());
            lane.run_async(move |_| async move {
                started.send(()).unwrap();
                is_released.await.map(|()| index).map_err(Error::internal)
            })
        });
        let mut jobs = Box::pin(futures::future::try_join_all(jobs));
        assert!(poll!(&mut jobs).is_pending());
        has_started
            .iter()
            .take(SUSPENDED_JOBS_PER_SLOT)
            .for_each(drop);
        while lane.state.lock().idle_threads.is_empty() {
            std::thread::yield_now();
        }
        assert!(lane.state.lock().queue.len() >= SUSPENDED_JOBS_PER_SLOT - 1);
        release.send(()).unwrap();
        assert_eq!(
            jobs.await,
            Ok(Vec::from_iter(0..2 * SUSPENDED_JOBS_PER_SLOT))
        );
    }

    #[tokio::test]
    async fn panic_fails_only_its_job() {
        let lane = create_lane();
        let error = lane.run::<()>(|_| panic!("test")).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Internal);
        assert_eq!(lane.run(|_| Ok(1)).await, Ok(1));
    }
}
