//! One node's `ObjectStore`, which carries requests to the simulated store and back.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::pending;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use parking_lot::Mutex;

use super::{Fault, Object, Operation, Request, Rule, SimulatedStore};
use crate::Node;

/// As on S3.
const KEYS_PER_RESPONSE: usize = 1000;

#[derive(Clone)]
pub(crate) struct StoreClient {
    node: Node,
    /// If set, requests are applied at once and their paths are added here.
    inspected_paths: Option<Arc<Mutex<BTreeSet<String>>>>,
}

impl StoreClient {
    pub fn new(node: Node) -> Self {
        Self {
            node,
            inspected_paths: None,
        }
    }

    pub fn new_inspector(node: Node, paths: Arc<Mutex<BTreeSet<String>>>) -> Self {
        Self {
            node,
            inspected_paths: Some(paths),
        }
    }

    fn get_store(&self) -> SimulatedStore {
        self.node.simulation.object_store().clone()
    }

    /// Runs `apply` in a task that outlives the caller, subject to latency and faults.
    async fn send<T: Send + 'static>(
        &self,
        operation: Operation,
        paths: Vec<String>,
        body: Bytes,
        apply: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        if let Some(inspected_paths) = &self.inspected_paths {
            inspected_paths.lock().extend(paths);
            return apply.await;
        }
        let (node, simulation) = (self.node.clone(), &self.node.simulation);
        if node.is_killed() || !simulation.links().is_store_reachable(node.id()) {
            return pending().await;
        }
        let request = Request {
            node: node.id(),
            operation,
            paths,
            body,
        };
        let is_test_node = node.id() == 0;
        let chosen = (!is_test_node).then(|| simulation.object_store().choose_fault(&request));
        let (fault, rule) = chosen.flatten().unzip();
        let (sender, receiver) = oneshot::channel();
        simulation.spawn_detached(async move {
            if let Some(response) = deliver(&node, &request, fault, rule.flatten(), apply).await {
                _ = sender.send(response);
            }
        });
        match receiver.await {
            Ok(response) => response,
            Err(oneshot::Canceled) => pending().await,
        }
    }

    /// Sends one request for each [`KEYS_PER_RESPONSE`] objects, once the earlier ones are consumed.
    fn stream_objects(
        &self,
        prefix: Option<Path>,
        offset: Option<Path>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let client = self.clone();
        let responses = stream::try_unfold(Some(offset), move |offset| {
            let (client, prefix) = (client.clone(), prefix.clone());
            async move {
                let Some(offset) = offset else {
                    return Result::<_>::Ok(None);
                };
                let objects = client
                    .list_objects(prefix, offset, KEYS_PER_RESPONSE)
                    .await?;
                let last = objects.get(KEYS_PER_RESPONSE - 1);
                let next_offset = last.map(|object| Some(object.location.clone()));
                Ok(Some((stream::iter(objects).map(Ok), next_offset)))
            }
        });
        responses.try_flatten().boxed()
    }

    async fn list_objects(
        self,
        prefix: Option<Path>,
        offset: Option<Path>,
        max_count: usize,
    ) -> Result<Vec<ObjectMeta>> {
        let prefix = match prefix.unwrap_or_default().as_ref() {
            "" => String::new(),
            directory => format!("{directory}/"),
        };
        let (store, paths) = (self.get_store(), vec![prefix.clone()]);
        let apply = async move {
            let offset = offset.as_ref().map(Path::as_ref);
            Ok(store.apply_list(&prefix, offset, max_count).await)
        };
        self.send(Operation::List, paths, Bytes::new(), apply).await
    }

    async fn delete_objects(
        self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> Result<Vec<Path>> {
        let locations: Vec<Path> = locations.try_collect().await?;
        let paths = locations.iter().map(Path::to_string).collect();
        let (store, node) = (self.get_store(), self.node.id());
        let apply = async move {
            for location in &locations {
                store.apply_delete(node, location.as_ref());
            }
            Ok(locations)
        };
        self.send(Operation::Delete, paths, Bytes::new(), apply)
            .await
    }
}

/// Returns the response, or `None` if the sender will get none.
async fn deliver<T>(
    node: &Node,
    request: &Request,
    fault: Option<Fault>,
    rule: Option<Rule>,
    apply: impl Future<Output = Result<T>>,
) -> Option<Result<T>> {
    let simulation = &node.simulation;
    let (store, executor) = (simulation.object_store(), simulation.executor());
    let is_after_apply = matches!(
        fault,
        Some(Fault::ApplyThenFail | Fault::DropResponse | Fault::HoldResponse)
    );
    let log = |outcome: &str| {
        let (name, operation, paths) = (node.name(), request.operation, &request.paths);
        executor.log(format_args!(
            "{name} {operation:?} {paths:?}: {outcome}, fault {fault:?}"
        ));
    };
    if let Some(rule) = rule.as_ref().filter(|_| !is_after_apply) {
        rule.intercept(request).await;
    }
    if let Some(Fault::Delay(delay)) = fault {
        executor.sleep(delay).await;
    }
    executor.sleep(store.draw_latency()).await;
    let mut response = match fault {
        Some(Fault::DropRequest | Fault::Fail) => Err(create_error("503 Slow Down")),
        _ => apply.await,
    };
    log(if response.is_ok() {
        "applied"
    } else {
        "not applied"
    });
    if let Some(rule) = rule.as_ref().filter(|_| is_after_apply) {
        rule.intercept(request).await;
    }
    let is_applied_write = response.is_ok() && !request.body.is_empty();
    match fault {
        Some(Fault::Fail) => executor.add_mark("request throttled"),
        Some(Fault::DropRequest) => executor.add_mark("request lost"),
        Some(Fault::ApplyThenFail | Fault::DropResponse) if is_applied_write => {
            executor.add_mark("write applied but not acknowledged");
        }
        _ => {}
    }
    if is_applied_write && node.is_killed() {
        executor.add_mark("write applied after its sender died");
    }
    match fault {
        Some(Fault::DropRequest | Fault::DropResponse) => return None,
        Some(Fault::ApplyThenFail) => response = Err(create_error("500 Internal Error")),
        _ => {}
    }
    executor.sleep(store.draw_latency()).await;
    simulation
        .links()
        .is_store_reachable(node.id())
        .then_some(response)
}

fn create_error(cause: impl fmt::Display) -> Error {
    Error::Generic {
        store: "simulated",
        source: cause.to_string().into(),
    }
}

fn create_unsupported_error(operation: &str) -> Error {
    Error::NotImplemented {
        operation: operation.into(),
        implementer: "the simulated store".into(),
    }
}

fn flatten_response<T: Send + 'static>(
    response: impl Future<Output = Result<Vec<T>>> + Send + 'static,
) -> BoxStream<'static, Result<T>> {
    let items = response.map_ok(|items| stream::iter(items).map(Ok));
    items.try_flatten_stream().boxed()
}

#[async_trait]
impl ObjectStore for StoreClient {
    async fn put_opts(
        &self,
        location: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let operation = match options.mode {
            PutMode::Overwrite => Operation::Put,
            PutMode::Create => Operation::Create,
            PutMode::Update(_) => Operation::Update,
        };
        let body = Bytes::from(payload);
        let (store, node) = (self.get_store(), self.node.id());
        let (key, content) = (location.clone(), body.clone());
        let apply = async move { store.apply_put(node, key, content, &options.mode) };
        let paths = vec![location.to_string()];
        Ok(PutResult {
            e_tag: self.send(operation, paths, body, apply).await?.e_tag,
            version: None,
            extensions: Default::default(),
        })
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let (store, path) = (self.get_store(), location.to_string());
        let paths = vec![path.clone()];
        let apply = async move {
            let object = store.state.lock().objects.get(&path).cloned();
            object.ok_or_else(|| Error::NotFound {
                path,
                source: "no such key".into(),
            })
        };
        let Object { body, metadata } = self
            .send(Operation::Get, paths, Bytes::new(), apply)
            .await?;
        options.check_preconditions(&metadata)?;
        let range = match options.range {
            Some(range) => range.as_range(metadata.size).map_err(create_error)?,
            None => 0..metadata.size,
        };
        let body = body.slice(range.start as usize..range.end as usize);
        let chunks = self.get_store().stream_body(location.as_ref(), body);
        Ok(GetResult {
            payload: GetResultPayload::Stream(chunks.map(Ok).boxed()),
            meta: metadata,
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        flatten_response(self.clone().delete_objects(locations))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.stream_objects(prefix.cloned(), None)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.stream_objects(prefix.cloned(), Some(offset.clone()))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let depth = prefix.map_or(0, |prefix| prefix.parts().count()) + 1;
        let (objects, nested): (Vec<_>, Vec<_>) = self
            .clone()
            .list_objects(prefix.cloned(), None, usize::MAX)
            .await?
            .into_iter()
            .partition(|object| object.location.parts().count() == depth);
        let directories: BTreeSet<Path> = nested
            .iter()
            .map(|object| object.location.parts().take(depth).collect())
            .collect();
        Ok(ListResult {
            common_prefixes: directories.into_iter().collect(),
            objects,
            extensions: Default::default(),
        })
    }

    async fn put_multipart_opts(
        &self,
        _location: &Path,
        _options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(create_unsupported_error("multipart upload"))
    }

    async fn copy_opts(&self, _from: &Path, _to: &Path, _options: CopyOptions) -> Result<()> {
        Err(create_unsupported_error("copy"))
    }
}

impl fmt::Display for StoreClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the simulated store of {}", self.node.name())
    }
}

impl fmt::Debug for StoreClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
