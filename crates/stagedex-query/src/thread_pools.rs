//! The threads of the engine. All but those of cheap queries have a low priority.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use stagedex_core::thread_priority::{lower_thread_priority, record_foreground_job};
use stagedex_core::timing::{get_thread_cpu_time, measure_thread};
use stagedex_core::{Cancellation, Error, ErrorKind, Result, memory};
use stagedex_tier::{
    COLD_SLOT_COUNT, JobClass, MAX_RUNNING_LOAD_COUNT, MAX_SUSPENDED_JOB_COUNT, Permit,
};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::load_cores::LoadCores;
use crate::store_files::READ_CANCELLATION;

/// For the background jobs that need no permit, such as the checks of attached files.
const SPARE_THREAD_COUNT: usize = 32;
/// A new thread must fault its heap in again, which delays its first jobs.
const FOREGROUND_IDLE_TIMEOUT: Duration = Duration::from_hours(1);
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A load that uses less of a core than this is waiting.
const MAX_POLLING_CPU_SHARE: f64 = 0.01;

/// A Tokio runtime that may be dropped on an async thread.
pub(crate) struct ThreadPool {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl ThreadPool {
    fn new(builder: &mut Builder) -> Result<Self> {
        let runtime = builder.build().map_err(Error::internal)?;
        Ok(Self {
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
        })
    }

    /// Returns async threads of low priority.
    pub fn for_network(thread_count: usize) -> Result<Self> {
        Self::new(
            Builder::new_multi_thread()
                .thread_name("store-read")
                .worker_threads(thread_count)
                .on_thread_start(lower_thread_priority)
                .enable_all(),
        )
    }

    /// A job that follows another at once finds that one's thread still busy, so only
    /// `max_thread_count` keeps a stream of short jobs from starting a thread each.
    fn for_background(name: &str, max_thread_count: usize) -> Result<Self> {
        Self::new(
            Builder::new_current_thread()
                .thread_name(name)
                .max_blocking_threads(max_thread_count),
        )
    }
}

impl Drop for ThreadPool {
    /// The default would wait for running jobs.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

pub(crate) struct ThreadPools {
    pub load_cores: Arc<LoadCores>,
    /// See [`meter_cpu_time`].
    pub load_cpu_time: Arc<Mutex<Duration>>,
    foreground: ThreadPool,
    background: ThreadPool,
    loads: ThreadPool,
}

impl ThreadPools {
    pub fn new(thread_count: usize, has_disk: bool) -> Result<Self> {
        let suspended_count = if has_disk { MAX_SUSPENDED_JOB_COUNT } else { 0 };
        // A job that gets the slot of a suspended one must not wait for that one's thread.
        let foreground_thread_count = (1 + usize::from(has_disk)) * thread_count + suspended_count;
        Ok(Self {
            load_cores: Arc::new(LoadCores::new()),
            load_cpu_time: Arc::default(),
            foreground: ThreadPool::new(
                Builder::new_current_thread()
                    .thread_name("query")
                    .max_blocking_threads(foreground_thread_count)
                    .thread_keep_alive(FOREGROUND_IDLE_TIMEOUT),
            )?,
            background: ThreadPool::for_background(
                "query-slow",
                COLD_SLOT_COUNT + 4 * thread_count + suspended_count + SPARE_THREAD_COUNT,
            )?,
            loads: ThreadPool::for_background("load", MAX_RUNNING_LOAD_COUNT)?,
        })
    }

    /// Runs `work` as `permit`'s class requires. Dropping the future cancels it.
    pub fn run_job<T: Send + 'static>(
        &self,
        permit: impl Into<Arc<Permit>>,
        work: impl FnOnce(&Cancellation) -> Result<T> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        let permit = permit.into();
        let (pool, priority) = match permit.class() {
            JobClass::Cheap => (&self.foreground, Priority::Foreground),
            JobClass::Cold | JobClass::Expensive => (&self.background, Priority::Background),
        };
        spawn_job(pool, priority, move |cancellation| {
            let (result, times) = measure_thread(|| work(cancellation));
            permit.record_thread_times(times);
            result
        })
    }

    /// Dropping the future cancels `work`.
    pub fn run_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Cancellation) -> Result<T> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        spawn_job(&self.background, Priority::Background, work)
    }

    /// Like [`Self::run_in_background`], on the cores that queries can spare.
    pub fn run_load<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Cancellation) -> Result<T> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        let (load_cores, cpu_time) = (self.load_cores.clone(), self.load_cpu_time.clone());
        spawn_job(&self.loads, Priority::Background, move |cancellation| {
            load_cores.restrict_thread();
            READ_CANCELLATION.set(Some(cancellation.clone()));
            work(&meter_cpu_time(cancellation.clone(), cpu_time))
        })
    }
}

/// Makes the checks of `cancellation` add the calling thread's CPU time to `total`, without the
/// intervals in which the thread only polled for a read or a lock.
fn meter_cpu_time(cancellation: Cancellation, total: Arc<Mutex<Duration>>) -> Cancellation {
    let thread_id = std::thread::current().id();
    let last_sample = Mutex::new((Instant::now(), get_thread_cpu_time()));
    Cancellation::new(move || {
        let (time, cpu_time) = &mut *last_sample.lock();
        let elapsed = time.elapsed();
        if elapsed >= CPU_SAMPLE_INTERVAL && std::thread::current().id() == thread_id {
            let used_time = get_thread_cpu_time().saturating_sub(*cpu_time);
            (*time, *cpu_time) = (*time + elapsed, *cpu_time + used_time);
            if used_time >= elapsed.mul_f64(MAX_POLLING_CPU_SHARE) {
                *total.lock() += used_time;
            }
        }
        cancellation.check()
    })
}

#[derive(Clone, Copy, PartialEq)]
enum Priority {
    /// The job is cancelled once it has used [`JobClass::CHEAP_CPU_BUDGET`].
    Foreground,
    /// The thread keeps the lowest priority of its jobs until it exits, after 10 s without one.
    Background,
}

fn spawn_job<T: Send + 'static>(
    pool: &ThreadPool,
    priority: Priority,
    work: impl FnOnce(&Cancellation) -> Result<T> + Send + 'static,
) -> BoxFuture<'static, Result<T>> {
    let interest = Arc::new(());
    let weak_interest = Arc::downgrade(&interest);
    let job = pool.handle.spawn_blocking(memory::inherit_account(move || {
        let cpu_budget = match priority {
            Priority::Foreground => JobClass::CHEAP_CPU_BUDGET,
            Priority::Background => {
                lower_thread_priority();
                Duration::MAX
            }
        };
        let (start_time, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
        let cancellation = Cancellation::new(move || {
            // The wall clock is cheaper to read, but also counts the time without a core.
            let is_over_budget = start_time.elapsed() > cpu_budget
                && get_thread_cpu_time().saturating_sub(start_cpu_time) > cpu_budget;
            if is_over_budget || weak_interest.strong_count() == 0 {
                return Err(Error::new(ErrorKind::Cancelled, "the job was cancelled"));
            }
            Ok(())
        });
        cancellation.check()?;
        let result = work(&cancellation);
        if priority == Priority::Foreground {
            record_foreground_job(get_thread_cpu_time().saturating_sub(start_cpu_time));
        }
        result
    }));
    Box::pin(async move {
        let _interest = interest;
        job.await.map_err(Error::internal)?
    })
}

#[cfg(test)]
mod tests {
    use stagedex_core::{SharedEnvironment, SystemEnvironment};
    use stagedex_tier::{Admission, Cost, TierMetrics};
    use tokio::sync::Notify;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);
    /// Exceeds the slots of both classes, so leaked permits would block a job.
    const JOB_COUNT: usize = 8;
    /// Of an [`Executor`], which has one thread.
    const CHEAP_SLOT_COUNT: i32 = 2;
    /// Of a cheap and of an expensive job.
    const CPU_TIMES: [Duration; 2] = [Duration::ZERO, Duration::from_secs(1)];

    struct Executor {
        admission: Admission,
        pools: ThreadPools,
        cost: Cost,
    }

    impl Executor {
        fn new(cpu_time: Duration) -> Self {
            let environment: SharedEnvironment = Arc::new(SystemEnvironment);
            Self {
                admission: Admission::new(&environment, &TierMetrics::default(), 1),
                pools: ThreadPools::new(1, false).unwrap(),
                cost: Cost {
                    cpu_time,
                    ..Cost::default()
                },
            }
        }

        async fn run_job(
            &self,
            work: impl FnOnce(&Cancellation) -> Result<()> + Clone + Send + 'static,
        ) -> Result<()> {
            let table = "table".into();
            let run = |permit| self.pools.run_job(permit, work.clone());
            let job = self
                .admission
                .run_job(&table, self.cost, Duration::MAX, || true, run);
            let result = tokio::time::timeout(TIMEOUT, job).await;
            result.expect("the job did not end within TIMEOUT")
        }
    }

    #[tokio::test]
    async fn panic_fails_only_its_job_and_releases_its_permit() {
        for executor in CPU_TIMES.map(Executor::new) {
            for _ in 0..JOB_COUNT {
                let result = executor.run_job(|_| panic!("injected panic")).await;
                assert_eq!(result.unwrap_err().kind, ErrorKind::Internal);
                assert_eq!(executor.run_job(|_| Ok(())).await, Ok(()));
            }
        }
    }

    #[tokio::test]
    async fn running_load_reports_its_cpu_time_only_while_it_computes() {
        let pools = ThreadPools::new(1, false).unwrap();
        let total = pools.load_cpu_time.clone();
        let load = pools.run_load(move |cancellation| {
            std::thread::sleep(4 * CPU_SAMPLE_INTERVAL);
            cancellation.check()?;
            assert_eq!(*total.lock(), Duration::ZERO);
            while total.lock().is_zero() {
                cancellation.check()?;
            }
            Ok(())
        });
        assert_eq!(tokio::time::timeout(TIMEOUT, load).await, Ok(Ok(())));
    }

    /// A slot starts one more task before the merge of its last result is queued.
    #[tokio::test]
    async fn results_do_not_accumulate_behind_queued_tasks() {
        assert_eq!(count_pending_results(1).await, 2);
        assert!(count_pending_results(CHEAP_SLOT_COUNT).await <= 2 * CHEAP_SLOT_COUNT);
    }

    /// Returns the most results that wait for their merge at once.
    async fn count_pending_results(free_slot_count: i32) -> i32 {
        let (executor, table) = (Executor::new(Duration::ZERO), "table".into());
        let mut held_permits = Vec::new();
        for _ in free_slot_count..CHEAP_SLOT_COUNT {
            let (cost, get_permit) = (Cost::default(), async |permit| Ok(permit));
            let job = executor
                .admission
                .run_job(&table, cost, Duration::MAX, || true, get_permit);
            held_permits.push(job.await.unwrap());
        }
        let max_result_count = std::cell::Cell::new(0);
        let result_count = std::cell::Cell::new(0);
        let run_step = async |holds_input| {
            let cost = Cost {
                holds_input,
                ..Cost::default()
            };
            let run = async |_permit| {
                tokio::task::yield_now().await;
                result_count.set(result_count.get() + if holds_input { -1 } else { 1 });
                max_result_count.set(max_result_count.get().max(result_count.get()));
                Ok(())
            };
            let job = executor
                .admission
                .run_job(&table, cost, Duration::MAX, || true, run);
            job.await.unwrap();
        };
        let run_query = async |_| {
            run_step(false).await;
            run_step(true).await;
        };
        futures::future::join_all((0..JOB_COUNT).map(run_query)).await;
        max_result_count.get()
    }

    #[tokio::test]
    async fn dropped_job_stops_and_releases_its_permit() {
        for executor in CPU_TIMES.map(Executor::new) {
            for _ in 0..JOB_COUNT {
                let (started, dropped) = (
                    Arc::new(Notify::new()),
                    Arc::new(std::sync::Barrier::new(2)),
                );
                let (sender, receiver) = std::sync::mpsc::channel();
                let work = {
                    let (started, dropped) = (started.clone(), dropped.clone());
                    move |cancellation: &Cancellation| {
                        started.notify_one();
                        dropped.wait();
                        sender.send(cancellation.check()).map_err(Error::internal)
                    }
                };
                tokio::select! {
                    result = executor.run_job(work) => panic!("the job ended with {result:?}"),
                    () = started.notified() => {}
                }
                dropped.wait();
                let result = receiver.recv_timeout(TIMEOUT).unwrap();
                assert_eq!(result.unwrap_err().kind, ErrorKind::Cancelled);
            }
        }
    }
}
