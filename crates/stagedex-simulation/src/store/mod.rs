//! The simulated object store: its objects, its observers and its faults.

mod client;
mod endpoints;
mod faults;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, PutMode};
use parking_lot::Mutex;
use rand::Rng;
use serde::de::DeserializeOwned;
use stagedex_storage::decode_record;
use twox_hash::XxHash3_64;

pub(crate) use self::client::StoreClient;
use self::endpoints::Uplink;
pub use self::endpoints::get_endpoint_index;
pub use self::faults::{Fault, Operation, Request, Rule, StoreFaults};
use crate::NodeId;
use crate::executor::Executor;
use crate::simulation::UNIX_START_TIME;

/// A write or delete that the store has just applied.
#[derive(Clone, Debug)]
pub struct StoreEvent {
    pub node: NodeId,
    pub path: String,
    /// `None` if the object was created.
    pub previous_body: Option<Bytes>,
    /// `None` if the object was deleted.
    pub body: Option<Bytes>,
}

type Observer = Box<dyn FnMut(&StoreEvent) + Send>;

#[derive(Clone)]
struct Object {
    body: Bytes,
    metadata: ObjectMeta,
}

struct State {
    objects: BTreeMap<String, Object>,
    faults: StoreFaults,
    is_available: bool,
    clock_offset: Duration,
    accepts_update_of_missing_key: bool,
    rules: Vec<Rule>,
    /// By the index of the endpoint.
    uplinks: BTreeMap<usize, Uplink>,
}

/// The store's side of the simulation. Its methods act at once and bypass faults and observers.
#[derive(Clone)]
pub struct SimulatedStore {
    executor: Arc<Executor>,
    state: Arc<Mutex<State>>,
    observers: Arc<Mutex<Vec<Observer>>>,
}

impl SimulatedStore {
    pub(crate) fn new(executor: Arc<Executor>) -> Self {
        let state = State {
            objects: BTreeMap::new(),
            faults: StoreFaults::default(),
            is_available: true,
            clock_offset: Duration::ZERO,
            accepts_update_of_missing_key: false,
            rules: Vec::new(),
            uplinks: BTreeMap::new(),
        };
        Self {
            executor,
            state: Arc::new(Mutex::new(state)),
            observers: Arc::default(),
        }
    }

    pub fn set_faults(&self, faults: StoreFaults) {
        self.state.lock().faults = faults;
    }

    /// While the store is unavailable, every request fails without being applied.
    pub fn set_available(&self, is_available: bool) {
        self.executor
            .log(format_args!("the store is available: {is_available}"));
        self.state.lock().is_available = is_available;
    }

    /// Sets how far the clock that stamps objects is ahead. A smaller `offset` steps it backward.
    pub fn set_clock_offset(&self, offset: Duration) {
        self.executor
            .log(format_args!("the store's clock is {offset:?} ahead"));
        self.state.lock().clock_offset = offset;
    }

    /// Makes `If-Match` on a missing key succeed, as it does on MinIO.
    pub fn set_accepts_update_of_missing_key(&self, accepts: bool) {
        self.state.lock().accepts_update_of_missing_key = accepts;
    }

    /// Applies `fault` to the next request for which `predicate` holds, at the instant that it is
    /// sent. `Store` retries after a failure or a timeout of some seconds, and the retry passes.
    pub fn add_rule(
        &self,
        fault: Fault,
        predicate: impl Fn(&Request) -> bool + Send + Sync + 'static,
    ) -> Rule {
        self.insert_rule(Rule::new(fault, 1, Box::new(predicate)))
    }

    /// Like [`Self::add_rule`], for every matching request until the rule is released or disabled.
    pub fn add_persistent_rule(
        &self,
        fault: Fault,
        predicate: impl Fn(&Request) -> bool + Send + Sync + 'static,
    ) -> Rule {
        self.insert_rule(Rule::new(fault, usize::MAX, Box::new(predicate)))
    }

    /// Calls `observer` after each applied write and each delete of an existing object. It may
    /// read the store, add rules, and kill or pause nodes.
    pub fn add_observer(&self, observer: impl FnMut(&StoreEvent) + Send + 'static) {
        self.observers.lock().push(Box::new(observer));
    }

    /// Returns the stored bytes at `path`.
    pub fn get_object(&self, path: &str) -> Option<Bytes> {
        Some(self.state.lock().objects.get(path)?.body.clone())
    }

    /// Returns the value of the record at `path`.
    ///
    /// # Panics
    /// If the object is not a valid record of type `T`.
    pub fn get_record<T: DeserializeOwned>(&self, path: &str) -> Option<T> {
        Some(decode_record(path, &self.get_object(path)?).expect("the object is a valid record"))
    }

    /// Returns the paths that start with `prefix`, in order.
    pub fn list_paths(&self, prefix: &str) -> Vec<String> {
        let objects = self.list_page(prefix, None, usize::MAX).into_iter();
        objects.map(|object| object.location.into()).collect()
    }

    /// Flips one random bit of the object at `path`. Returns whether there was one to flip.
    pub fn corrupt_object(&self, path: &str) -> bool {
        let mut state = self.state.lock();
        let object = state.objects.get_mut(path);
        let Some(object) = object.filter(|object| !object.body.is_empty()) else {
            return false;
        };
        self.executor.log(format_args!("{path} is corrupted"));
        let mut body = object.body.to_vec();
        let bit = self
            .executor
            .with_random(|random| random.random_range(0..body.len() * 8));
        body[bit / 8] ^= 1 << (bit % 8);
        object.body = body.into();
        true
    }

    /// Replaces the bytes of the object at `path`, which must exist, and returns the previous ones.
    pub fn replace_object(&self, path: &str, body: Bytes) -> Bytes {
        let mut state = self.state.lock();
        let object = state.objects.get_mut(path).expect("the object exists");
        object.metadata.size = body.len() as u64;
        std::mem::replace(&mut object.body, body)
    }

    /// Loses the object at `path`. Returns whether there was one.
    pub fn remove_object(&self, path: &str) -> bool {
        self.executor.log(format_args!("{path} is lost"));
        self.state.lock().objects.remove(path).is_some()
    }

    /// Drops rules and observers, whose closures may own the simulation.
    pub(crate) fn clear_hooks(&self) {
        let rules = std::mem::take(&mut self.state.lock().rules);
        let observers = std::mem::take(&mut *self.observers.lock());
        drop((rules, observers));
    }

    fn insert_rule(&self, rule: Rule) -> Rule {
        let rules = &mut self.state.lock().rules;
        rules.retain(Rule::is_enabled);
        rules.push(rule.clone());
        rule
    }

    /// Returns the fault that `request` suffers, and the rule that chose it.
    fn choose_fault(&self, request: &Request) -> Option<(Fault, Option<Rule>)> {
        // Predicates may use the store, so they run without its lock.
        let rules = self.state.lock().rules.clone();
        if let Some(rule) = rules.into_iter().find(|rule| rule.try_match(request)) {
            return Some((rule.fault(), Some(rule)));
        }
        let state = self.state.lock();
        if !state.is_available {
            return Some((Fault::Fail, None));
        }
        Some((state.faults.draw_fault(&self.executor)?, None))
    }

    fn draw_latency(&self) -> Duration {
        self.executor
            .draw_duration(&self.state.lock().faults.latency)
    }

    fn apply_put(
        &self,
        node: NodeId,
        location: Path,
        body: Bytes,
        mode: &PutMode,
    ) -> object_store::Result<ObjectMeta> {
        let path = location.to_string();
        let mut state = self.state.lock();
        let source = || "the condition failed".into();
        match (mode, state.objects.get(&path)) {
            (PutMode::Overwrite, _) | (PutMode::Create, None) => {}
            (PutMode::Update(_), None) if state.accepts_update_of_missing_key => {}
            (PutMode::Update(expected), Some(object))
                if expected.e_tag == object.metadata.e_tag => {}
            (PutMode::Update(_), _) => {
                return Err(Error::Precondition {
                    path,
                    source: source(),
                });
            }
            (PutMode::Create, _) => {
                return Err(Error::AlreadyExists {
                    path,
                    source: source(),
                });
            }
        }
        // As on S3, the ETag depends only on the content and timestamps are whole seconds.
        let hash = XxHash3_64::oneshot(&body);
        let unix_time = UNIX_START_TIME + self.executor.now() + state.clock_offset;
        let unix_time = Duration::from_secs(unix_time.as_secs());
        let metadata = ObjectMeta {
            location,
            last_modified: (SystemTime::UNIX_EPOCH + unix_time).into(),
            size: body.len() as u64,
            e_tag: Some(format!("\"{hash:x}\"")),
            version: None,
        };
        let object = Object {
            body: body.clone(),
            metadata: metadata.clone(),
        };
        let previous = state.objects.insert(path.clone(), object);
        drop(state);
        self.executor
            .add_to_trace(hash ^ XxHash3_64::oneshot(path.as_bytes()));
        self.notify_observers(&StoreEvent {
            node,
            path,
            previous_body: previous.map(|object| object.body),
            body: Some(body),
        });
        Ok(metadata)
    }

    fn apply_delete(&self, node: NodeId, path: &str) {
        let removed = self.state.lock().objects.remove(path);
        if let Some(object) = removed {
            self.notify_observers(&StoreEvent {
                node,
                path: path.into(),
                previous_body: Some(object.body),
                body: None,
            });
        }
    }

    fn notify_observers(&self, event: &StoreEvent) {
        for observer in self.observers.lock().iter_mut() {
            observer(event);
        }
    }

    fn list_page(&self, prefix: &str, after: Option<&str>, page_size: usize) -> Vec<ObjectMeta> {
        let after = after.filter(|after| *after >= prefix);
        let start = after.map_or(Bound::Included(prefix), Bound::Excluded);
        let state = self.state.lock();
        (state.objects.range::<str, _>((start, Bound::Unbounded)))
            .take_while(|(path, _)| path.starts_with(prefix))
            .take(page_size)
            .map(|(_, object)| object.metadata.clone())
            .collect()
    }

    /// Lists at most `max_count` objects after `offset` page by page, with a delay between pages during
    /// which objects may change.
    async fn apply_list(
        &self,
        prefix: &str,
        offset: Option<&str>,
        max_count: usize,
    ) -> Vec<ObjectMeta> {
        let mut objects: Vec<ObjectMeta> = Vec::new();
        let mut page_size = self.state.lock().faults.list_page_size.max(1);
        loop {
            let after = objects.last().map(|object| object.location.as_ref());
            let page_length = page_size.min(max_count - objects.len());
            let page = self.list_page(prefix, after.or(offset), page_length);
            let is_last = page.len() < page_length || objects.len() + page.len() == max_count;
            objects.extend(page);
            if is_last {
                if objects != self.list_page(prefix, offset, max_count) {
                    self.executor.add_mark("listing is not a snapshot");
                }
                return objects;
            }
            // Growth keeps a long listing with small pages within the client's timeout.
            page_size = page_size.saturating_mul(2);
            self.executor.sleep(self.draw_latency()).await;
        }
    }
}
