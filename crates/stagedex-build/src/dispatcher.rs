//! Runs the [`Scheduler`]: gives it the time, carries out its effects, and feeds it messages.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stagedex_core::SharedEnvironment;
use stagedex_storage::Store;
use tokio::sync::{Notify, mpsc};

use crate::scheduler::{BuildKey, Effect, NewBuild, Scheduler, WorkerId};
use crate::{BuildTimeline, ConnectionToWorker, CoordinatorOptions, LeaderMessage, WorkerMessage};

struct State {
    scheduler: Scheduler,
    senders: BTreeMap<WorkerId, mpsc::UnboundedSender<LeaderMessage>>,
    build_signals: BTreeMap<BuildKey, Arc<Notify>>,
}

pub(crate) struct Dispatcher {
    environment: SharedEnvironment,
    lease_timeout: Duration,
    state: Mutex<State>,
    /// Interrupts the long interval between ticks of a scheduler without builds.
    build_added: Notify,
}

impl Dispatcher {
    pub fn new(store: &Store, epoch: u64, options: &CoordinatorOptions) -> Self {
        let (environment, lease_timeout) =
            (store.environment().clone(), options.settings.lease_timeout);
        let select_endpoint = (store.count_endpoints() > 1).then(|| {
            let store = store.clone();
            Box::new(move |path: &str| store.select_endpoint(path)) as _
        });
        let state = State {
            scheduler: Scheduler::new(epoch, lease_timeout, environment.now())
                .with_endpoints(select_endpoint)
                .with_import_planner(options.import_planner.clone()),
            senders: BTreeMap::new(),
            build_signals: BTreeMap::new(),
        };
        Self {
            environment,
            lease_timeout,
            state: Mutex::new(state),
            build_added: Notify::new(),
        }
    }

    /// Calls `event` with the scheduler and the current time, and carries out the effects.
    pub fn update<T>(&self, event: impl FnOnce(&mut Scheduler, Duration) -> T) -> T {
        self.update_state(|state, now| event(&mut state.scheduler, now))
    }

    pub fn inspect<T>(&self, view: impl FnOnce(&Scheduler) -> T) -> T {
        view(&self.state.lock().scheduler)
    }

    fn update_state<T>(&self, event: impl FnOnce(&mut State, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let output = event(&mut state, self.environment.now());
        for effect in state.scheduler.take_effects() {
            match effect {
                Effect::Send(worker, message) => {
                    // If the connection is closed, its receiver reports that.
                    let _ = state
                        .senders
                        .get(&worker)
                        .map(|sender| sender.send(message));
                }
                Effect::Disconnect(worker) => drop(state.senders.remove(&worker)),
                Effect::WakeBuild(key) => {
                    if let Some(signal) = state.build_signals.get(&key) {
                        signal.notify_waiters();
                    }
                }
            }
        }
        output
    }

    pub fn add_build(&self, build: NewBuild) -> BuildKey {
        self.update_state(|state, now| {
            let key = state.scheduler.add_build(now, build);
            self.build_added.notify_one();
            state.build_signals.insert(key, Arc::default());
            key
        })
    }

    pub fn remove_build(&self, key: BuildKey) -> Option<BuildTimeline> {
        self.update_state(|state, now| {
            state.build_signals.remove(&key);
            state.scheduler.remove_build(now, key)
        })
    }

    /// Calls `poll` after each change of the build until it returns a value.
    pub async fn wait_until<T>(
        &self,
        key: BuildKey,
        mut poll: impl FnMut(&mut Scheduler) -> Option<T>,
    ) -> T {
        let signal = self.state.lock().build_signals.get(&key).cloned();
        let signal = signal.unwrap_or_default();
        loop {
            // It receives every `notify_waiters` from its creation on.
            let changed = signal.notified();
            if let Some(output) = self.update(|scheduler, _| poll(scheduler)) {
                return output;
            }
            changed.await;
        }
    }

    pub async fn run_ticks(&self) -> Infallible {
        loop {
            let interval = self.inspect(Scheduler::get_tick_interval);
            let build_added = pin!(self.build_added.notified());
            self.environment.timeout(interval, build_added).await;
            self.update(Scheduler::handle_tick);
        }
    }

    /// Serves a worker until its connection closes.
    pub async fn serve_worker(&self, connection: ConnectionToWorker) {
        let ConnectionToWorker {
            sender,
            mut receiver,
        } = connection;
        let registration = self
            .environment
            .timeout(self.lease_timeout, receiver.recv());
        let Some(Some(WorkerMessage::Register(description))) = registration.await else {
            return;
        };
        let id = self.update_state(|state, now| {
            let id = state.scheduler.connect_worker(now, description);
            state.senders.insert(id, sender);
            id
        });
        while let Some(message) = receiver.recv().await {
            self.update(|scheduler, now| scheduler.handle_message(now, id, message));
        }
        self.update_state(|state, now| {
            state.senders.remove(&id);
            state.scheduler.disconnect_worker(now, id);
        });
    }

    /// Closes the connections of all workers.
    pub fn close_connections(&self) {
        self.state.lock().senders.clear();
    }
}
