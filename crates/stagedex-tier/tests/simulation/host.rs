//! A virtual machine whose hypervisor takes its cores away in bursts, and the network between such machines.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stagedex_core::timing::{TimePart, TimeParts};
use stagedex_core::{Error, Result};
use stagedex_simulation::SimulationHandle;
use stagedex_tier::Transport;
use tokio::sync::Semaphore;

use crate::cluster::{QueryNode, SimulatedTransport};

pub const CORE_COUNT: usize = 8;
/// Threads that share a core take turns after this time.
const TIME_SLICE: Duration = Duration::from_millis(2);
const MEAN_STALL: Duration = Duration::from_millis(4);
/// Of one message on one machine: in its single network thread, and then on any core.
const MESSAGE_CPU_TIMES: [Duration; 2] = [Duration::from_micros(100); 2];
const NETWORK_DELAY: Duration = Duration::from_micros(400);

pub struct Host {
    simulation: SimulationHandle,
    /// The share of a running core's time that the hypervisor takes. The other tenants also use the
    /// caches, so a search needs this much more CPU time.
    pub stolen_share: Mutex<f64>,
    core_count: usize,
    cores: Semaphore,
    network_thread: Semaphore,
    /// Threads that are running or wait for a core.
    runnable_count: Mutex<usize>,
    pub busy_time: Mutex<Duration>,
}

pub fn draw_exponential(simulation: &SimulationHandle, mean: Duration) -> Duration {
    mean.mul_f64(-simulation.draw_range(1e-9..1.0_f64).ln())
}

impl Host {
    pub fn new(simulation: SimulationHandle, occupied_core_count: usize) -> Self {
        let core_count = CORE_COUNT - occupied_core_count;
        Self {
            simulation,
            stolen_share: Mutex::default(),
            core_count,
            cores: Semaphore::new(core_count),
            network_thread: Semaphore::new(1),
            runnable_count: Mutex::default(),
            busy_time: Mutex::default(),
        }
    }

    /// Returns the mean time of a search of `cpu_time` that starts now, with its two messages.
    pub fn predict_latency(&self, cpu_time: Duration) -> Duration {
        let stolen_share = *self.stolen_share.lock();
        let sharing = ((*self.runnable_count.lock() + 1) as f64 / self.core_count as f64).max(1.0);
        cpu_time.mul_f64(sharing * (1.0 + stolen_share) / (1.0 - stolen_share))
            + 3 * MEAN_STALL.mul_f64(stolen_share)
    }

    /// Makes [`Self::predict_latency`] count one more thread.
    pub fn reserve_thread(&self) -> Reservation<'_> {
        *self.runnable_count.lock() += 1;
        Reservation(self)
    }

    /// Returns the stalls of a core during `cpu_time`.
    fn draw_stalls(&self, cpu_time: Duration) -> Duration {
        let share = *self.stolen_share.lock();
        let probability = cpu_time.div_duration_f64(MEAN_STALL) * share / (1.0 - share);
        self.draw_stall(probability.min(1.0))
    }

    fn draw_stall(&self, probability: f64) -> Duration {
        if self.simulation.draw_bool(probability) {
            draw_exponential(&self.simulation, MEAN_STALL)
        } else {
            Duration::ZERO
        }
    }

    /// Wakes a thread, whose core may be in a stall, and lets it compute.
    async fn run_thread(&self, cpu_time: Duration) {
        let _reservation = self.reserve_thread();
        let stolen_share = *self.stolen_share.lock();
        let (mut remaining_time, mut wake_delay) = (cpu_time, self.draw_stall(stolen_share));
        while !remaining_time.is_zero() {
            let _core = self.cores.acquire().await;
            let slice = remaining_time.min(TIME_SLICE);
            remaining_time -= slice;
            *self.busy_time.lock() += slice;
            let duration = std::mem::take(&mut wake_delay) + slice + self.draw_stalls(slice);
            self.simulation.sleep(duration).await;
        }
    }

    pub async fn run_search(&self, cpu_time: Duration) -> TimeParts {
        let cpu_time = cpu_time.mul_f64(1.0 + *self.stolen_share.lock());
        let (start_time, mut times) = (self.simulation.now(), TimeParts::default());
        self.run_thread(cpu_time).await;
        times.add_time(TimePart::Compute, cpu_time);
        times.add_remainder(TimePart::Descheduled, self.simulation.now() - start_time);
        times
    }

    /// The threads of messages preempt searches, so they wait only for the network thread and for stalls.
    async fn process_message(&self) {
        let [serial_time, parallel_time] = MESSAGE_CPU_TIMES;
        let stolen_share = *self.stolen_share.lock();
        let thread = self.network_thread.acquire().await;
        let duration = serial_time + self.draw_stalls(serial_time);
        self.simulation.sleep(duration).await;
        drop(thread);
        *self.busy_time.lock() += serial_time + parallel_time;
        let duration = parallel_time + self.draw_stall(stolen_share);
        self.simulation.sleep(duration).await;
    }

    pub async fn send_message(&self, receiver: &Self) {
        self.process_message().await;
        self.simulation.sleep(NETWORK_DELAY).await;
        receiver.process_message().await;
    }
}

pub struct Reservation<'a>(&'a Host);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        *self.0.runnable_count.lock() -= 1;
    }
}

/// Between nodes that have a [`Host`], it keeps its connections open and cancels dropped requests.
pub struct HostTransport {
    pub own_index: usize,
    pub nodes: std::sync::Weak<Mutex<BTreeMap<usize, QueryNode>>>,
    pub fallback: SimulatedTransport,
}

impl HostTransport {
    fn find_hosts(&self, url: &str) -> Option<(Arc<Host>, Arc<Host>, QueryNode)> {
        let nodes = self.nodes.upgrade()?;
        let nodes = nodes.lock();
        let sender = nodes.get(&self.own_index)?.backend.host.get()?;
        let node = nodes.get(&url.strip_prefix("query-")?.parse().ok()?)?;
        Some((
            sender.clone(),
            node.backend.host.get()?.clone(),
            node.clone(),
        ))
    }
}

#[async_trait]
impl Transport for HostTransport {
    async fn send_request(&self, url: &str, request: Bytes, is_large: bool) -> Result<Bytes> {
        let Some((sender, receiver, QueryNode { node, tier, .. })) = self.find_hosts(url) else {
            return self.fallback.send_request(url, request, is_large).await;
        };
        let (interest, cancellation) = futures::channel::oneshot::channel::<()>();
        let exchange = node.spawn(async move {
            sender.send_message(&receiver).await;
            let cancellation = cancellation.then(|_| sender.send_message(&receiver));
            let response = tokio::select! {
                biased;
                response = tier.handle_request(&request) => response,
                () = cancellation => return None,
            };
            receiver.send_message(&sender).await;
            Some(response)
        });
        let response = exchange.await.flatten();
        drop(interest);
        response.ok_or_else(|| Error::unavailable(format!("{url} closed the connection")))
    }
}
