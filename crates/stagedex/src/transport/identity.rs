//! Ensures that a request between nodes reaches only a process that uses the sender's store.
//!
//! A URL does not show that: another cluster may take over an address, and a copy of a store holds
//! the addresses of the original's nodes. Nor does any stored id, which a copy has too. So a sender
//! writes a new object, a **challenge**, and trusts the process that can read it. Each request then
//! names the random instance id of that process, and every other process refuses it.
//! See `journal/bugs/l2-address-is-not-a-cluster.md`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use stagedex_core::{Error, Result, codec};
use stagedex_storage::Store;

use super::node_client::{encode_result, read_message};
use crate::http::{ApiResult, LimitedBody};

pub(super) const INSTANCE_HEADER: &str = "stagedex-instance";
/// Returns the instance id.
pub(super) const INSTANCE_PATH: &str = internal_path!("instance");
/// Takes the id of a challenge, and returns whether the node's store has it.
pub(super) const CHALLENGE_PATH: &str = internal_path!("challenge");

const CHALLENGE_DIRECTORY: &str = "cluster/challenges";
/// Requests share a challenge for this long. Later ones do not depend on one that stalled or failed.
const CHALLENGE_INTERVAL: Duration = Duration::from_secs(1);
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(30);
/// It allows a slow store further attempts, whose timeouts are longer.
const STORE_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// An older challenge belongs to a process that died, or could not delete it.
const ABANDONED_AGE: Duration = Duration::from_mins(10);

fn get_challenge_path(challenge_id: u64) -> String {
    format!("{CHALLENGE_DIRECTORY}/{challenge_id:016x}")
}

/// Adds the routes of this module to `routes`, which then refuse requests for another instance.
pub(crate) fn protect_routes(routes: Router, store: &Store) -> Router {
    let instance_id = store.environment().generate_random();
    let store = store.with_retry_timeout(STORE_RETRY_TIMEOUT);
    let get_instance_id = async move || codec::encode(&instance_id);
    routes
        .route(CHALLENGE_PATH, post(answer_challenge).with_state(store))
        .route_layer(from_fn_with_state(instance_id, check_recipient))
        .route(INSTANCE_PATH, post(get_instance_id))
}

async fn check_recipient(State(instance_id): State<u64>, request: Request, next: Next) -> Response {
    let header = request.headers().get(INSTANCE_HEADER);
    if header.and_then(|value| value.to_str().ok()?.parse().ok()) == Some(instance_id) {
        return next.run(request).await;
    }
    LimitedBody::discard(request.into_body());
    StatusCode::MISDIRECTED_REQUEST.into_response()
}

async fn answer_challenge(State(store): State<Store>, body: Body) -> ApiResult<Bytes> {
    let challenge_id = codec::decode(&read_message(body).await?).map_err(Error::invalid_input)?;
    let record = store.read_payload(&get_challenge_path(challenge_id)).await;
    let result = record.map(|record| codec::encode(&record.is_some()));
    Ok(encode_result(result))
}

/// Deletes each challenge that outlasts [`ABANDONED_AGE`], and never returns.
pub(crate) async fn delete_abandoned_challenges(store: Store) {
    loop {
        if let Err(error) = delete_challenges_after(&store, tokio::time::sleep(ABANDONED_AGE)).await
        {
            tracing::debug!(%error, "cannot delete the abandoned challenges");
        }
    }
}

/// Deletes the challenges that exist now, once `delay` has ended.
async fn delete_challenges_after(store: &Store, delay: impl Future<Output = ()>) -> Result<()> {
    let objects = store.list(CHALLENGE_DIRECTORY).await;
    delay.await;
    let paths = Vec::from_iter(objects?.into_iter().map(|object| object.path));
    store.delete(&paths).await
}

struct Challenge {
    instance_id: u64,
    start_time: Instant,
    result: Shared<BoxFuture<'static, Result<bool>>>,
}

#[derive(Default)]
struct Address {
    verified_instance_id: Option<u64>,
    latest_challenge: Option<Challenge>,
}

/// The processes that have shown that they use this node's store, by URL.
#[derive(Clone)]
pub(super) struct InstanceVerifier {
    store: Store,
    addresses: Arc<Mutex<HashMap<String, Address>>>,
}

impl InstanceVerifier {
    pub fn new(store: &Store) -> Self {
        Self {
            store: store.with_retry_timeout(STORE_RETRY_TIMEOUT),
            addresses: Arc::default(),
        }
    }

    /// Returns the process at `url` that was verified last. It may have exited since.
    pub fn find_instance(&self, url: &str) -> Option<u64> {
        self.addresses.lock().get(url)?.verified_instance_id
    }

    /// Returns whether the process `instance_id` at `url` uses this node's store. `send_challenge`
    /// sends its argument to [`CHALLENGE_PATH`] of that process.
    ///
    /// The challenge outlives the call, so it also completes if the store is slower than the
    /// timeout of every caller.
    pub async fn verify_instance(
        &self,
        url: &str,
        instance_id: u64,
        send_challenge: impl FnOnce(Bytes) -> BoxFuture<'static, Result<Bytes>>,
    ) -> Result<bool> {
        let result = {
            let mut addresses = self.addresses.lock();
            let address = addresses.entry(url.into()).or_default();
            if address.verified_instance_id == Some(instance_id) {
                return Ok(true);
            }
            address.latest_challenge.take_if(|challenge| {
                challenge.instance_id != instance_id
                    || challenge.start_time.elapsed() >= CHALLENGE_INTERVAL
            });
            let challenge = address.latest_challenge.get_or_insert_with(|| {
                let challenge_id = self.store.environment().generate_random();
                let response = send_challenge(codec::encode(&challenge_id));
                let (verifier, url) = (self.clone(), url.to_owned());
                let task =
                    tokio::spawn(verifier.run_challenge(url, instance_id, challenge_id, response));
                let result = task.map(|result| result.map_err(Error::unavailable)?);
                Challenge {
                    instance_id,
                    start_time: Instant::now(),
                    result: result.boxed().shared(),
                }
            });
            challenge.result.clone()
        };
        result.await
    }

    /// `response` sends its request when it is first polled.
    async fn run_challenge(
        self,
        url: String,
        instance_id: u64,
        challenge_id: u64,
        response: BoxFuture<'static, Result<Bytes>>,
    ) -> Result<bool> {
        let (store, path) = (self.store, get_challenge_path(challenge_id));
        let exchange = async {
            store.put_record(&path, &()).await?;
            codec::decode::<bool>(&response.await?)
        };
        let result = tokio::time::timeout(CHALLENGE_TIMEOUT, exchange).await;
        tokio::spawn(async move { store.delete(&[path]).await });
        let result = result.unwrap_or_else(|elapsed| Err(Error::unavailable(elapsed)));
        // Whatever the cause, the request was not sent, and another node may be able to answer it.
        let is_same_store = result.map_err(|error| {
            Error::unavailable(format!("cannot verify that {url} uses this store: {error}"))
        })?;
        if is_same_store {
            let mut addresses = self.addresses.lock();
            addresses.entry(url).or_default().verified_instance_id = Some(instance_id);
        }
        Ok(is_same_store)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_an_old_challenge_is_deleted() {
        let store = Store::new_in_memory();
        let write_challenge = async |id| store.put_record(&get_challenge_path(id), &()).await;
        write_challenge(1).await.unwrap();
        let delay = async { write_challenge(2).await.unwrap() };
        delete_challenges_after(&store, delay).await.unwrap();
        let objects = store.list(CHALLENGE_DIRECTORY).await.unwrap();
        let paths = Vec::from_iter(objects.into_iter().map(|object| object.path));
        assert_eq!(paths, [get_challenge_path(2)]);
    }
}
