//! Admits whole queries where they enter, so that a refusal wastes no shard's work.
//! See `journal/query-admission.md`.
//!
//! A flow has no limit until its tasks queue on the shards. Its concurrency limit then follows that
//! wait, which moves the backlog to this queue.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result, SharedEnvironment};

use crate::admission::{FlowKey, MAX_BURST_DURATION, MAX_CHEAP_CPU_TIME};
use crate::metrics::{GaugeGuard, TierMetrics, create_labels};

/// Under lasting overload, an admitted query has waited for at most this long.
const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// A few clients that each wait for their answer are not an overload, however slow their queries.
const MIN_OVERLOAD_QUERIES_PER_THREAD: usize = 64;
/// Closed-loop clients replace each refused query, so only a pause of the refusals shows whether the
/// backlog would still grow.
const OVERLOAD_RECHECK_INTERVAL: Duration = Duration::from_secs(15);
/// Keeps the threads busy while queries are between their steps.
const MIN_LIMIT_PER_THREAD: usize = 6;

/// The right to run one query.
pub(crate) struct QueryPermit {
    limiter: Arc<QueryLimiter>,
    key: FlowKey,
    /// The longest wait of one of the query's tasks for a thread.
    task_wait: Mutex<Option<Duration>>,
}

impl QueryPermit {
    pub fn record_task_wait(&self, duration: Duration) {
        let mut longest = self.task_wait.lock();
        *longest = Some(duration).max(*longest);
    }
}

impl Drop for QueryPermit {
    fn drop(&mut self) {
        let task_wait = *self.task_wait.get_mut();
        self.limiter.update_flow(&self.key, |flow| {
            flow.running_count -= 1;
            let Some(task_wait) = task_wait else {
                return;
            };
            if flow.limit.is_none() && task_wait > MAX_CHEAP_CPU_TIME {
                flow.limit = Some(flow.running_count.max(self.limiter.get_min_limit()));
                let control = self.limiter.clone().control_limit(self.key.clone());
                self.limiter.environment.spawn(Box::pin(control));
            }
            if flow.limit.is_some() {
                flow.task_waits.push(task_wait);
            }
        });
    }
}

struct Waiter {
    arrival_time: Duration,
    deadline: Duration,
    sender: oneshot::Sender<Result<QueryPermit>>,
    _depth: GaugeGuard,
}

impl Waiter {
    fn is_late(&self, now: Duration) -> bool {
        now > self.arrival_time + OVERLOAD_QUEUE_DELAY
    }
}

/// A large number of concurrent queries. It is an overload only if it keeps growing.
#[derive(Default)]
struct Backlog {
    start_time: Duration,
    /// The most queries in the first half of [`MAX_BURST_DURATION`].
    initial_query_count: usize,
    is_overload: bool,
    refusal_time: Option<Duration>,
}

impl Backlog {
    fn record_query_count(&mut self, query_count: usize, now: Duration) {
        if self.is_overload && now >= self.start_time + OVERLOAD_RECHECK_INTERVAL {
            *self = Self {
                start_time: now,
                refusal_time: Some(now),
                ..Self::default()
            };
        }
        if now < self.start_time + MAX_BURST_DURATION / 2 {
            self.initial_query_count = self.initial_query_count.max(query_count);
        } else if now >= self.start_time + MAX_BURST_DURATION {
            self.is_overload |= 8 * query_count > 9 * self.initial_query_count;
        }
    }

    fn prefers_new_queries(&self, now: Duration) -> bool {
        self.is_overload || now < self.start_time + MAX_BURST_DURATION
    }
}

#[derive(Default)]
struct Flow {
    limit: Option<usize>,
    running_count: usize,
    /// The oldest first.
    waiters: VecDeque<Waiter>,
    /// Of the queries that have ended since the last change of `limit`.
    task_waits: Vec<Duration>,
    backlog: Option<Backlog>,
}

impl Flow {
    fn update_backlog(&mut self, max_query_count: usize, now: Duration) {
        let query_count = self.running_count + self.waiters.len();
        if let Some(backlog) = &mut self.backlog {
            backlog.record_query_count(query_count, now);
        }
        if self.waiters.is_empty() || query_count <= max_query_count {
            let is_refusing = |it: &Backlog| it.is_overload && !self.waiters.is_empty();
            let is_old = |time| now > time + MAX_BURST_DURATION;
            self.backlog
                .take_if(|it| !is_refusing(it) && it.refusal_time.is_none_or(is_old));
        } else {
            self.backlog.get_or_insert(Backlog {
                start_time: now,
                initial_query_count: query_count,
                ..Backlog::default()
            });
        }
    }

    /// Returns the next query that leaves the queue, with the cause if it is refused.
    fn dequeue_waiter(&mut self, now: Duration) -> Option<(Waiter, Option<&'static str>)> {
        let oldest = self.waiters.front()?;
        let wait = now - oldest.arrival_time;
        let cause = if let Some(backlog) = &mut self.backlog
            && backlog.is_overload
            && oldest.is_late(now)
        {
            backlog.refusal_time = Some(now);
            "overload"
        } else if wait > MAX_BURST_DURATION && now + wait > oldest.deadline {
            "deadline"
        } else if self.limit.is_some_and(|limit| self.running_count >= limit) {
            return None;
        } else {
            let backlog = self.backlog.as_ref();
            let prefers_new = backlog.is_some_and(|it| it.prefers_new_queries(now));
            let late_count = self
                .waiters
                .partition_point(|it| prefers_new && it.is_late(now));
            let index = late_count.min(self.waiters.len() - 1);
            return Some((self.waiters.remove(index)?, None));
        };
        Some((self.waiters.pop_front()?, Some(cause)))
    }

    /// Returns the median of `task_waits`, which is how long the change takes to show.
    fn adjust_limit(&mut self, min_limit: usize) -> Duration {
        let mut waits = std::mem::take(&mut self.task_waits);
        waits.sort_unstable();
        // Queries that wait for the store give no sample, and must not hold back the others.
        let wait = waits.get(waits.len() / 2).copied().unwrap_or_default();
        let limit = self.limit.unwrap_or(min_limit);
        if wait > MAX_CHEAP_CPU_TIME {
            let factor = 0.5 + 0.5 * MAX_CHEAP_CPU_TIME.div_duration_f64(wait);
            let count = limit.min(self.running_count) as f64 * factor;
            self.limit = Some(min_limit.max(count as usize));
        } else if !self.waiters.is_empty() {
            self.limit = Some(limit + limit.div_ceil(8));
        } else if self.backlog.is_none() && 2 * self.running_count < limit {
            self.limit = None;
        }
        wait
    }
}

pub(crate) struct QueryLimiter {
    environment: SharedEnvironment,
    metrics: TierMetrics,
    thread_count: usize,
    flows: Mutex<BTreeMap<FlowKey, Flow>>,
}

impl QueryLimiter {
    pub fn new(
        environment: &SharedEnvironment,
        metrics: &TierMetrics,
        thread_count: usize,
    ) -> Self {
        Self {
            environment: environment.clone(),
            metrics: metrics.clone(),
            thread_count,
            flows: Mutex::default(),
        }
    }

    pub async fn acquire_permit(
        self: &Arc<Self>,
        key: FlowKey,
        deadline: Duration,
    ) -> Result<QueryPermit> {
        let receiver = self.update_flow(&key, |flow| {
            if flow.limit.is_none() {
                flow.running_count += 1;
                return None;
            }
            let (sender, receiver) = oneshot::channel();
            let labels = create_labels(&[("table", &key.0), ("class", "entry")]);
            flow.waiters.push_back(Waiter {
                arrival_time: self.environment.now(),
                deadline,
                sender,
                _depth: GaugeGuard::new(self.metrics.queue_depth.get_or_create_owned(&labels)),
            });
            Some(receiver)
        });
        match receiver {
            Some(receiver) => receiver.await.map_err(Error::internal)?,
            None => Ok(self.create_permit(key)),
        }
    }

    fn get_min_limit(&self) -> usize {
        MIN_LIMIT_PER_THREAD * self.thread_count
    }

    fn create_permit(self: &Arc<Self>, key: FlowKey) -> QueryPermit {
        QueryPermit {
            limiter: self.clone(),
            key,
            task_wait: Mutex::default(),
        }
    }

    /// Calls `update`, and then admits or refuses the queries that are due.
    fn update_flow<T>(self: &Arc<Self>, key: &FlowKey, update: impl FnOnce(&mut Flow) -> T) -> T {
        let mut flows = self.flows.lock();
        let flow = flows.entry(key.clone()).or_default();
        let (output, now, mut dequeued) = (update(flow), self.environment.now(), Vec::new());
        while let Some((waiter, cause)) = flow.dequeue_waiter(now) {
            if !waiter.sender.is_canceled() {
                flow.running_count += usize::from(cause.is_none());
                dequeued.push((waiter, cause));
            }
        }
        flow.update_backlog(MIN_OVERLOAD_QUERIES_PER_THREAD * self.thread_count, now);
        if flow.limit.is_none() && flow.running_count == 0 {
            flows.remove(key);
        }
        // A permit whose query has just ended is dropped below, which takes the lock.
        drop(flows);
        for (waiter, cause) in dequeued {
            drop(waiter.sender.send(match cause {
                None => Ok(self.create_permit(key.clone())),
                Some(cause) => Err(self.refuse_query(&key.0, cause, now - waiter.arrival_time)),
            }));
        }
        output
    }

    fn refuse_query(&self, table: &str, cause: &str, wait: Duration) -> Error {
        let labels = create_labels(&[("table", table), ("class", "entry"), ("cause", cause)]);
        self.metrics.refusals.get_or_create(&labels).inc();
        let message = format!(
            "the query tier is overloaded by queries of table {table:?}; this one was queued for {} ms, and did not start",
            wait.as_millis()
        );
        Error::new(ErrorKind::Overloaded, message)
    }

    /// Runs while the flow has a limit.
    async fn control_limit(self: Arc<Self>, key: FlowKey) {
        let mut adjustment_time = Duration::ZERO;
        loop {
            self.environment.sleep(OVERLOAD_QUEUE_DELAY).await;
            let now = self.environment.now();
            let has_limit = self.update_flow(&key, |flow| {
                if now >= adjustment_time {
                    adjustment_time = now
                        + flow
                            .adjust_limit(self.get_min_limit())
                            .min(MAX_BURST_DURATION);
                }
                flow.limit.is_some()
            });
            if !has_limit {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use stagedex_simulation::Simulation;

    use super::*;

    #[test]
    fn queries_that_never_end_do_not_hold_back_later_ones() {
        let simulation = Simulation::new(0);
        let limiter = Arc::new(QueryLimiter::new(
            &simulation.environment(),
            &TierMetrics::default(),
            1,
        ));
        let acquire_permit = || limiter.acquire_permit(("table".into(), Some(0)), Duration::MAX);
        simulation.block_on(async {
            acquire_permit()
                .await
                .unwrap()
                .record_task_wait(2 * MAX_CHEAP_CPU_TIME);
            let start_time = simulation.now();
            let _permits = try_join_all((0..100).map(|_| acquire_permit()))
                .await
                .unwrap();
            let duration = simulation.now() - start_time;
            assert!(
                (OVERLOAD_QUEUE_DELAY..MAX_BURST_DURATION).contains(&duration),
                "{duration:?}"
            );
        });
    }
}
