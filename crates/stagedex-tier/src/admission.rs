//! Queues jobs by class, shares each class fairly, and refuses what would miss its deadline.
//!
//! A **flow** is the jobs of one table with a similar cost. Waiting flows get equal shares of time,
//! and only a flow whose own queue is too long is refused. So neither expensive queries nor one
//! table's backlog delay the others.

mod permit;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result, SharedEnvironment};

pub use self::permit::Permit;
use self::permit::QueueTime;
use crate::metrics::{TierMetrics, create_labels};
use crate::usage::{ClassLoad, JobTimes, UsageMeter, compute_cost_range, compute_load_weight};

pub(crate) const MAX_CHEAP_CPU_TIME: Duration = Duration::from_millis(20);
pub const COLD_SLOT_COUNT: usize = 128;
/// Each job that waits for the disk without a slot needs a further thread.
pub const MAX_SUSPENDED_JOB_COUNT: usize = 64;
/// A backlog that is younger than this, and drains within it, is never refused.
pub(crate) const MAX_BURST_DURATION: Duration = Duration::from_secs(2);
const MIN_RATE_JOBS_PER_SLOT: usize = 8;

/// The table, and the logarithm of the cost. Planning has no estimate, and so a flow of its own:
/// a query must not wait in its entry node's queue before it waits in those of its shards.
pub(crate) type FlowKey = (Arc<str>, Option<u32>);

pub(crate) fn compute_flow_key(table: &Arc<str>, cost: Cost) -> FlowKey {
    let estimate = Some(cost.cpu_time).filter(|it| !it.is_zero());
    (table.clone(), estimate.map(compute_cost_range))
}

/// What a node tells others of its load, in each response: that of cheap jobs, and of expensive ones.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LoadReport([ClassLoad; 2]);

impl LoadReport {
    /// `cpu_time` is the estimate of a job.
    fn get_class_index(cpu_time: Duration) -> usize {
        usize::from(cpu_time > MAX_CHEAP_CPU_TIME)
    }

    pub fn get_wait(&self, cpu_time: Duration) -> Duration {
        self.0[Self::get_class_index(cpu_time)].wait
    }

    pub fn raise_wait(&mut self, cpu_time: Duration, min_wait: Duration) {
        self.0[Self::get_class_index(cpu_time)].wait = self.get_wait(cpu_time).max(min_wait);
    }

    /// Returns the time from the arrival of a typical job of the class of `cpu_time` to its end.
    /// Cheap jobs count for both classes, since they have priority.
    pub fn predict_latency(&self, cpu_time: Duration) -> Duration {
        let classes = &self.0[..=Self::get_class_index(cpu_time)];
        classes.iter().map(|it| it.job_time + it.wait).sum()
    }

    /// Returns the load to expect when the report has the given `age`. Other nodes keep sending
    /// tasks, so a queue does not simply drain.
    pub fn extrapolate_load(mut self, age: Duration) -> Self {
        for class in &mut self.0 {
            if !class.wait.is_zero() {
                class.wait = class.wait.mul_f64(compute_load_weight(age));
            }
        }
        self
    }
}

/// An estimate of what one job needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    pub cpu_time: Duration,
    /// Equal for jobs that run the same code, so that their `cpu_time` has a similar error.
    pub kind: u8,
    /// The shards that the job searches, if it is a task. They share a fixed cost that `cpu_time` omits.
    #[serde(skip)]
    pub shard_count: u32,
    /// The size of the result, which decides the connection that carries it.
    pub result_bytes: u64,
    /// Whether the job's input takes memory while it waits. Such a job is first in its queue.
    #[serde(skip)]
    pub holds_input: bool,
    /// Whether the job may fail with `NotCached`, or read the store, instead of a congested disk.
    #[serde(skip)]
    pub may_bypass_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// It must fail with `NotCached` rather than wait for the store, and with `Cancelled` once it
    /// has used [`Self::CHEAP_CPU_BUDGET`]. It then runs again in another class.
    Cheap,
    /// It may wait for the store.
    Cold,
    /// It may compute for any time at a low priority, and wait for the store if
    /// [`Permit::may_read_store`] and [`Permit::begin_store_wait`] allow it.
    Expensive,
}

impl JobClass {
    pub const CHEAP_CPU_BUDGET: Duration = MAX_CHEAP_CPU_TIME.saturating_mul(2);

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Cheap => "cheap",
            Self::Cold => "cold",
            Self::Expensive => "expensive",
        }
    }
}

#[derive(Clone)]
struct Job {
    table: Arc<str>,
    cost: Cost,
    may_read_store: bool,
    arrival_time: Duration,
}

impl Job {
    /// Includes the handover to a thread, so that no job is free.
    fn estimate_time(&self) -> Duration {
        self.cost.cpu_time + Duration::from_micros(50)
    }
}

struct Flow {
    waiters: VecDeque<(Job, oneshot::Sender<Permit>)>,
    /// The flow with the least is served next. A job adds its estimate, and the time used replaces that.
    virtual_time: Duration,
    /// When the queue was last empty, and the number of jobs that have left it since.
    start_time: Duration,
    dequeued_count: u32,
    depth: Gauge,
}

#[derive(Default)]
struct State {
    flows: BTreeMap<FlowKey, Flow>,
    running_counts: BTreeMap<Arc<str>, usize>,
    running_count: usize,
    /// The jobs that wait for the disk or the store. They do not count as running.
    suspended_count: usize,
    virtual_time: Duration,
    meter: UsageMeter,
}

struct Queue {
    class: JobClass,
    slot_count: usize,
    thread_count: usize,
    environment: SharedEnvironment,
    metrics: TierMetrics,
    /// Bounds the jobs of this queue that read the store, since they free their slots meanwhile.
    store_queue: Option<Arc<Queue>>,
    state: Mutex<State>,
}

impl Queue {
    async fn acquire_permit(self: &Arc<Self>, job: Job, deadline: Duration) -> Result<Permit> {
        let receiver = {
            let (mut state, now) = (self.state.lock(), self.environment.now());
            if let Some(permit) = self.try_start_job(&mut state, &job) {
                return Ok(permit);
            }
            let virtual_time = state.virtual_time;
            let flow = state.flows.entry(compute_flow_key(&job.table, job.cost));
            let flow = flow.or_insert_with(|| self.create_flow(&job.table, virtual_time, now));
            let (sender, receiver) = oneshot::channel();
            if job.cost.holds_input {
                flow.waiters.push_front((job, sender));
            } else {
                self.check_deadline(flow, &job.table, now, deadline)?;
                flow.waiters.push_back((job, sender));
            }
            flow.depth.inc();
            receiver
        };
        self.start_waiting_jobs();
        receiver.await.map_err(Error::internal)
    }

    fn create_flow(&self, table: &str, virtual_time: Duration, now: Duration) -> Flow {
        let labels = create_labels(&[("table", table), ("class", self.class.as_str())]);
        Flow {
            waiters: VecDeque::new(),
            virtual_time,
            start_time: now,
            dequeued_count: 0,
            depth: self.metrics.queue_depth.get_or_create(&labels).clone(),
        }
    }

    /// Cold jobs are never refused, because their queue drains at once when a load ends.
    fn check_deadline(
        &self,
        flow: &Flow,
        table: &str,
        now: Duration,
        deadline: Duration,
    ) -> Result<()> {
        let (duration, length) = (now.saturating_sub(flow.start_time), flow.waiters.len());
        let started_count = flow.dequeued_count.saturating_add(self.slot_count as u32);
        let delay = duration / started_count * length as u32;
        // A queue that is merely stalled has no rate yet.
        let min_rate_job_count = MIN_RATE_JOBS_PER_SLOT * self.slot_count;
        let has_rate = flow.dequeued_count as usize >= min_rate_job_count;
        let is_burst = duration < MAX_BURST_DURATION && (delay < MAX_BURST_DURATION || !has_rate);
        // Jobs hold the slots of `store_queue` during an outage, which `delay` mistakes for slow jobs.
        let may_be_stalled =
            self.class == JobClass::Expensive && !has_rate && length < min_rate_job_count;
        if self.class == JobClass::Cold || is_burst || may_be_stalled || now + 2 * delay <= deadline
        {
            return Ok(());
        }
        let class = self.class.as_str();
        let labels = create_labels(&[("table", table), ("class", class), ("cause", "deadline")]);
        self.metrics.refusals.get_or_create(&labels).inc();
        let message = format!(
            "{length} {class} queries of table {table:?} are queued, and would delay this one by \
             {} ms",
            delay.as_millis()
        );
        Err(Error::new(ErrorKind::Overloaded, message))
    }

    /// Jobs that may take long leave a quarter of the slots to other tables.
    fn has_table_slot(&self, state: &State, table: &str) -> bool {
        let running_count = state.running_counts.get(table).copied().unwrap_or(0);
        self.class == JobClass::Cheap || running_count < self.slot_count * 3 / 4
    }

    fn can_start(&self, state: &State, job: &Job) -> bool {
        state.running_count < self.slot_count && self.has_table_slot(state, &job.table)
    }

    fn find_next_flow(&self, state: &State) -> Option<FlowKey> {
        let flows = state.flows.iter();
        let flows = flows.filter(|((table, _), _)| self.has_table_slot(state, table));
        let (key, _) = flows.min_by_key(|(_, flow)| flow.virtual_time)?;
        Some(key.clone())
    }

    fn try_start_job(self: &Arc<Self>, state: &mut State, job: &Job) -> Option<Permit> {
        let is_next = self.find_next_flow(state).is_none() && self.can_start(state, job);
        is_next.then(|| self.start_job(state, job.clone()))
    }

    fn start_job(self: &Arc<Self>, state: &mut State, job: Job) -> Permit {
        let start = self.update_running_count(state, &job, 1);
        Permit::new(self.clone(), job, start)
    }

    /// Takes or frees a slot for `job`, and returns the current time.
    fn update_running_count(&self, state: &mut State, job: &Job, change: isize) -> QueueTime {
        let (time, meter) = (self.environment.now(), &mut state.meter);
        state.running_count = state.running_count.saturating_add_signed(change);
        meter.set_running_count(state.running_count, self.thread_count, time);
        let count = state.running_counts.entry(job.table.clone()).or_default();
        *count = count.saturating_add_signed(change);
        if *count == 0 {
            state.running_counts.remove(&job.table);
        }
        let service_time = meter.service_time;
        QueueTime { time, service_time }
    }

    fn suspend_job(self: &Arc<Self>, job: &Job, is_store_wait: bool) -> Option<QueueTime> {
        let mut state = self.state.lock();
        if !is_store_wait && state.suspended_count >= MAX_SUSPENDED_JOB_COUNT {
            return None;
        }
        state.suspended_count += 1;
        let start = self.update_running_count(&mut state, job, -1);
        if !state.flows.is_empty() {
            drop(state);
            self.start_waiting_jobs();
        }
        Some(start)
    }

    fn resume_job(&self, job: &Job) -> QueueTime {
        let mut state = self.state.lock();
        state.suspended_count -= 1;
        self.update_running_count(&mut state, job, 1)
    }

    /// `wait_time` is the time for which the job was suspended. It makes the node slow, but not busy.
    fn release_job(self: &Arc<Self>, job: &Job, start_service_time: Duration, wait_time: Duration) {
        let mut state = self.state.lock();
        let end = self.update_running_count(&mut state, job, -1);
        let (time, meter) = (end.service_time - start_service_time, &mut state.meter);
        meter.record_job(wait_time, end.time);
        let (job_times, estimate) = (&mut meter.job_times, job.estimate_time());
        job_times.record_job(&job.table, job.cost, time + wait_time, estimate);
        // The jobs of the other queues mostly wait for the store.
        if self.class == JobClass::Cheap || self.store_queue.is_some() {
            meter.thread_usage.record_job(&job.table, time);
        }
        let min_virtual_time = state.virtual_time;
        if let Some(flow) = state.flows.get_mut(&compute_flow_key(&job.table, job.cost)) {
            let virtual_time = (flow.virtual_time + time).saturating_sub(estimate);
            flow.virtual_time = virtual_time.max(min_virtual_time);
        }
        if !state.flows.is_empty() {
            drop(state);
            self.start_waiting_jobs();
        }
    }

    fn start_waiting_jobs(self: &Arc<Self>) {
        // A permit that its waiter no longer wants is dropped here, outside the lock.
        while let Some((permit, sender)) = self.dequeue_job() {
            drop(sender.send(permit));
        }
    }

    fn dequeue_job(self: &Arc<Self>) -> Option<(Permit, oneshot::Sender<Permit>)> {
        let state = &mut *self.state.lock();
        loop {
            let key = self.find_next_flow(state)?;
            let (job, sender) = state.flows[&key].waiters.front()?;
            let is_cancelled = sender.is_canceled();
            if !is_cancelled && !self.can_start(state, job) {
                return None;
            }
            let flow = state.flows.get_mut(&key)?;
            let (job, sender) = flow.waiters.pop_front()?;
            flow.depth.dec();
            if !is_cancelled {
                state.virtual_time = flow.virtual_time;
                flow.virtual_time += job.estimate_time();
                flow.dequeued_count = flow.dequeued_count.saturating_add(1);
            }
            if flow.waiters.is_empty() {
                state.flows.remove(&key);
            }
            if !is_cancelled {
                return Some((self.start_job(state, job), sender));
            }
        }
    }
}

/// The queues of one node, which issue [`Permit`]s.
pub struct Admission {
    job_count: AtomicU64,
    failed_count: AtomicU64,
    cheap: Arc<Queue>,
    cold: Arc<Queue>,
    expensive: Arc<Queue>,
}

impl Admission {
    pub fn new(
        environment: &SharedEnvironment,
        metrics: &TierMetrics,
        thread_count: usize,
    ) -> Self {
        let create_queue = |class, slot_count, store_queue| {
            Arc::new(Queue {
                class,
                slot_count,
                thread_count,
                environment: environment.clone(),
                metrics: metrics.clone(),
                store_queue,
                state: Mutex::default(),
            })
        };
        // With a second job for each thread, a thread need not wait for the next to be admitted.
        let slot_count = 2 * thread_count;
        let store_queue = create_queue(JobClass::Expensive, slot_count.max(4), None);
        Self {
            job_count: AtomicU64::new(0),
            failed_count: AtomicU64::new(0),
            cheap: create_queue(JobClass::Cheap, slot_count, None),
            cold: create_queue(JobClass::Cold, COLD_SLOT_COUNT, None),
            expensive: create_queue(JobClass::Expensive, slot_count.max(4), Some(store_queue)),
        }
    }

    /// Returns the mean numbers of threads that cheap and expensive jobs used in the last second or
    /// so. Cold jobs mostly wait for the store.
    fn measure_thread_counts(&self) -> [f64; 2] {
        let now = self.cheap.environment.now();
        [&self.cheap, &self.expensive].map(|it| it.state.lock().meter.measure_thread_count(now))
    }

    /// Returns the share of the threads that jobs used in the last second or so.
    pub fn measure_utilization(&self) -> f64 {
        let busy_count: f64 = self.measure_thread_counts().iter().sum();
        (busy_count / self.cheap.thread_count as f64).min(1.0)
    }

    /// Returns the mean number of threads that jobs of `table`, or of all tables, used in the last few
    /// seconds.
    pub(crate) fn measure_busy_threads(&self, table: Option<&str>) -> f64 {
        let now = self.cheap.environment.now();
        let measure = |queue: &Queue| {
            let usage = &mut queue.state.lock().meter.thread_usage;
            usage.measure_thread_count(table, now)
        };
        (measure(&self.cheap) + measure(&self.expensive)).min(self.cheap.thread_count as f64)
    }

    /// Returns the numbers of jobs that have ended, and of those that have failed.
    pub(crate) fn count_jobs(&self) -> [u64; 2] {
        [&self.job_count, &self.failed_count].map(|count| count.load(Relaxed))
    }

    /// Returns the times of the jobs that have ended since the last call, without the cold ones.
    pub(crate) fn take_job_times(&self) -> JobTimes {
        let take_times = |queue: &Queue| std::mem::take(&mut queue.state.lock().meter.job_times);
        // Expensive jobs run only on the threads that cheap ones leave, which is no sign of slowness.
        let [cheap_count, expensive_count] = self.measure_thread_counts();
        let share = (self.cheap.thread_count as f64 - cheap_count) / expensive_count.max(1.0);
        let mut job_times = take_times(&self.cheap);
        job_times.add_times(take_times(&self.expensive), share.clamp(0.0, 1.0));
        job_times
    }

    pub(crate) fn report_load(&self) -> LoadReport {
        LoadReport([&self.cheap, &self.expensive].map(|queue| {
            let mut state = queue.state.lock();
            let waiting_count: usize = state.flows.values().map(|flow| flow.waiters.len()).sum();
            let job_count = state.running_count + waiting_count + 1;
            let excess_share = job_count as f64 / queue.thread_count as f64 - 1.0;
            let now = queue.environment.now();
            state.meter.measure_load(excess_share, now)
        }))
    }

    /// Runs a job in the class that fits `cost`, and again in another if that was too optimistic.
    /// Unless `may_read_store`, the job runs from the cache, and fails with `NotCached` on a miss.
    pub async fn run_job<T, F: Future<Output = Result<T>>>(
        &self,
        table: &Arc<str>,
        cost: Cost,
        deadline: Duration,
        may_read_store: impl FnOnce() -> bool,
        run: impl Fn(Permit) -> F,
    ) -> Result<T> {
        let mut job = Job {
            table: table.clone(),
            cost,
            may_read_store: false,
            arrival_time: self.cheap.environment.now(),
        };
        let mut queue = &self.expensive;
        if cost.cpu_time <= MAX_CHEAP_CPU_TIME {
            let permit = self.cheap.acquire_permit(job.clone(), deadline).await?;
            match run(permit).await {
                Err(error) if error.kind == ErrorKind::NotCached => queue = &self.cold,
                Err(error) if error.kind == ErrorKind::Cancelled => {
                    job.cost.cpu_time = 2 * JobClass::CHEAP_CPU_BUDGET;
                }
                result => return self.record_result(result),
            }
        }
        job.may_read_store = may_read_store();
        if !job.may_read_store && queue.class == JobClass::Cold {
            let message = "the node is loading the shard, or cannot reach the store";
            return Err(Error::new(ErrorKind::NotCached, message));
        }
        let labels = create_labels(&[("table", table), ("class", queue.class.as_str())]);
        queue.metrics.slow_jobs.get_or_create(&labels).inc();
        let result = run(queue.acquire_permit(job.clone(), deadline).await?).await;
        let is_declined = matches!(&result, Err(error) if error.kind == ErrorKind::NotCached);
        let store_queue = queue.store_queue.as_ref();
        let Some(store_queue) = store_queue.filter(|_| is_declined && job.may_read_store) else {
            return self.record_result(result);
        };
        let store_permit = store_queue.acquire_permit(job.clone(), deadline).await?;
        let permit = queue.acquire_permit(job, deadline).await?;
        *permit.store_permit.lock() = Some(Box::new(store_permit));
        self.record_result(run(permit).await)
    }

    fn record_result<T>(&self, result: Result<T>) -> Result<T> {
        self.job_count.fetch_add(1, Relaxed);
        if let Err(error) = &result
            && matches!(error.kind, ErrorKind::Internal | ErrorKind::Unavailable)
        {
            self.failed_count.fetch_add(1, Relaxed);
        }
        result
    }
}
