//! Refreshes credentials outside of requests, and replaces those that the store refuses.
//!
//! `object_store` refreshes a token inside a request, fails that request if the refresh fails, and
//! keeps a token until it is about to expire, whatever the store answers.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use object_store::{CredentialProvider, Error, Result};
use parking_lot::Mutex;
use stagedex_core::SharedEnvironment;

use crate::error_text::describe_error;

/// `object_store` returns a cached token only if it stays valid for at least this long.
const MIN_TOKEN_LIFETIME: Duration = Duration::from_mins(4);
/// A refresh sends a request only if the provider's token is about to expire.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(30);
/// The number of refused requests after which the provider is replaced.
const MAX_REFUSAL_COUNT: u32 = 3;
/// Limits the load on the token service while a policy denies every token.
const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

pub(crate) struct CredentialCache<T>(Arc<Shared<T>>);

struct Shared<T> {
    create_provider: Box<dyn Fn() -> Result<Provider<T>> + Send + Sync>,
    environment: SharedEnvironment,
    state: Mutex<State<T>>,
}

struct State<T> {
    provider: Provider<T>,
    /// The last result of `provider`, and the time until which it is assumed to be valid.
    credential: Option<(Arc<T>, Duration)>,
    next_refresh_time: Duration,
    next_replacement_time: Duration,
    refusal_count: u32,
}

impl<T: Send + Sync + 'static> CredentialCache<T> {
    pub fn new(
        create_provider: impl Fn() -> Result<Provider<T>> + Send + Sync + 'static,
        environment: SharedEnvironment,
    ) -> Result<Self> {
        let state = State {
            provider: create_provider()?,
            credential: None,
            next_refresh_time: Duration::ZERO,
            next_replacement_time: Duration::ZERO,
            refusal_count: 0,
        };
        Ok(Self(Arc::new(Shared {
            create_provider: Box::new(create_provider),
            environment,
            state: Mutex::new(state),
        })))
    }

    /// After repeated refusals, creates a provider that reads the credential files again and has no
    /// cached token. The current one stays in use until the new one has returned a credential.
    pub fn record_refusal(&self) {
        let (now, mut state) = (self.0.environment.now(), self.0.state.lock());
        state.refusal_count += 1;
        if state.refusal_count < MAX_REFUSAL_COUNT || now < state.next_replacement_time {
            return;
        }
        (state.refusal_count, state.next_replacement_time) = (0, now + MIN_REPLACEMENT_INTERVAL);
        drop(state);
        let shared = self.0.clone();
        self.spawn_refresh(async move {
            let provider = (shared.create_provider)()?;
            provider.get_credential().await?;
            shared.state.lock().provider = provider;
            shared.fetch_credential().await
        });
    }

    fn spawn_refresh(&self, refresh: impl Future<Output = Result<Arc<T>>> + Send + 'static) {
        let shared = self.0.clone();
        let task = async move {
            match shared.environment.timeout(REFRESH_TIMEOUT, refresh).await {
                Some(Ok(_)) => {}
                Some(Err(error)) => {
                    let error = describe_error(&error);
                    tracing::warn!(%error, "cannot refresh the store credentials");
                }
                None => tracing::warn!("the refresh of the store credentials timed out"),
            }
            shared.state.lock().next_refresh_time = shared.environment.now() + REFRESH_INTERVAL;
        };
        self.0.environment.spawn(task.boxed());
    }
}

impl<T> Shared<T> {
    async fn fetch_credential(self: Arc<Self>) -> Result<Arc<T>> {
        let (start_time, provider) = (self.environment.now(), self.state.lock().provider.clone());
        let credential = provider.get_credential().await?;
        let mut state = self.state.lock();
        if Arc::ptr_eq(&state.provider, &provider) {
            state.credential = Some((credential.clone(), start_time + MIN_TOKEN_LIFETIME));
        }
        Ok(credential)
    }
}

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for CredentialCache<T> {
    type Credential = T;

    async fn get_credential(&self) -> Result<Arc<T>> {
        let now = self.0.environment.now();
        let (credential, is_refresh_due) = {
            let mut state = self.0.state.lock();
            let credential = state.credential.clone().filter(|(_, expiry)| now < *expiry);
            let is_refresh_due = now >= state.next_refresh_time && credential.is_some();
            if is_refresh_due {
                state.next_refresh_time = now + REFRESH_TIMEOUT;
            }
            (credential, is_refresh_due)
        };
        if is_refresh_due {
            self.spawn_refresh(self.0.clone().fetch_credential());
        }
        match credential {
            Some((credential, _)) => Ok(credential),
            None => (self.0.clone().fetch_credential().await).map_err(|error| Error::Generic {
                store: "credentials",
                source: Box::new(TokenServiceError(error)),
            }),
        }
    }
}

/// Marks the failure of a request for a token, after which the store's request was not sent.
#[derive(Debug)]
pub(crate) struct TokenServiceError(Error);

impl std::fmt::Display for TokenServiceError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for TokenServiceError {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        Some(&self.0)
    }
}

impl<T> std::fmt::Debug for CredentialCache<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("CredentialCache")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use object_store::StaticCredentialProvider;
    use stagedex_simulation::Simulation;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Response {
        Token(u32),
        Error,
        Pending,
    }

    #[derive(Debug)]
    struct MockProvider(Mutex<Response>);

    #[async_trait]
    impl CredentialProvider for MockProvider {
        type Credential = u32;

        async fn get_credential(&self) -> Result<Arc<u32>> {
            let response = *self.0.lock();
            match response {
                Response::Token(token) => Ok(token.into()),
                Response::Pending => std::future::pending().await,
                Response::Error => Err(object_store::Error::Generic {
                    store: "mock",
                    source: "unavailable".into(),
                }),
            }
        }
    }

    #[test]
    fn token_is_used_without_waiting_for_its_lifetime_while_refreshes_fail() {
        for fault in [Response::Error, Response::Pending] {
            let simulation = Simulation::new(1);
            let provider = Arc::new(MockProvider(Response::Token(1).into()));
            let shared_provider: Provider<u32> = provider.clone();
            let create_provider = move || Ok(shared_provider.clone());
            let cache = CredentialCache::new(create_provider, simulation.environment()).unwrap();
            assert_eq!(*simulation.block_on(cache.get_credential()).unwrap(), 1);
            *provider.0.lock() = fault;
            while simulation.now() < MIN_TOKEN_LIFETIME {
                assert_eq!(*cache.get_credential().now_or_never().unwrap().unwrap(), 1);
                simulation.run_for(REFRESH_INTERVAL);
            }
            *provider.0.lock() = Response::Error;
            assert!(simulation.block_on(cache.get_credential()).is_err());
            *provider.0.lock() = Response::Token(2);
            assert_eq!(*simulation.block_on(cache.get_credential()).unwrap(), 2);
        }
    }

    #[test]
    fn refusals_replace_the_provider_once_in_each_interval() {
        let (simulation, provider_count) = (Simulation::new(1), AtomicU32::new(0));
        let create_provider = move || {
            let token = provider_count.fetch_add(1, Ordering::Relaxed);
            Ok(Arc::new(StaticCredentialProvider::new(token)) as Provider<u32>)
        };
        let cache = CredentialCache::new(create_provider, simulation.environment()).unwrap();
        for (refusal_count, expected_token) in [(2, 0), (1, 1), (1000, 2), (0, 2)] {
            (0..refusal_count).for_each(|_| cache.record_refusal());
            simulation.run_for(MIN_REPLACEMENT_INTERVAL);
            assert_eq!(
                *simulation.block_on(cache.get_credential()).unwrap(),
                expected_token
            );
        }
    }
}
