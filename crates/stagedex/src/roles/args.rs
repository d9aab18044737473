//! Flags that several roles share.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use bytesize::ByteSize;
use stagedex_core::SystemEnvironment;
use stagedex_storage::{SourceUrl, Store, StoreOptions};
use stagedex_table::Settings;
use tokio_util::sync::CancellationToken;

use super::retry_during_outage;
use crate::http::{
    IdentityArgs, Keys, Listener, Monitor, Server, Trust, TrustArgs, bind_listener, parse_base_url,
};
use crate::system;
use crate::transport::NodeClient;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Store")]
pub(super) struct StoreArgs {
    /// s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX
    #[arg(long, value_name = "URL")]
    store: String,
    #[command(flatten)]
    access: StoreAccessArgs,
}

#[derive(Debug, clap::Args)]
pub(super) struct StoreAccessArgs {
    /// S3 endpoints over which keys are spread; every node must list them in the same order
    #[arg(long, value_name = "URLS", value_delimiter = ',', requires = "store")]
    store_endpoints: Vec<String>,
    /// Ask the cloud's instance-metadata service for credentials
    #[arg(long, requires = "store")]
    instance_credentials: bool,
}

impl StoreArgs {
    pub fn to_options(&self) -> StoreOptions {
        StoreOptions {
            endpoints: self.access.store_endpoints.clone(),
            instance_credentials: self.access.instance_credentials,
            ..StoreOptions::from_env(&self.store)
        }
    }

    /// Waits until the store answers.
    pub async fn open_store(&self) -> Result<Store> {
        let options = self.to_options();
        let open = || Store::open(&options, Arc::new(SystemEnvironment));
        Ok(retry_during_outage(open).await?)
    }
}

impl StoreAccessArgs {
    pub fn to_flags(&self) -> Vec<String> {
        let endpoints = self.store_endpoints.join(",");
        let endpoints = (!endpoints.is_empty()).then(|| format!("--store-endpoints={endpoints}"));
        let credentials = self
            .instance_credentials
            .then(|| "--instance-credentials".to_owned());
        endpoints.into_iter().chain(credentials).collect()
    }
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Timers")]
pub(super) struct SettingsArgs {
    /// A task or leader lease that is not renewed for this long is lost
    #[arg(long, value_name = "DURATION", default_value_t = Settings::default().lease_timeout.into())]
    lease_timeout: humantime::Duration,
    /// A version stays readable for at least this long after a query used it
    #[arg(long, value_name = "DURATION", default_value_t = Settings::default().pin_ttl.into())]
    pin_ttl: humantime::Duration,
    /// The time between cleanup passes
    #[arg(long, value_name = "DURATION", default_value_t = Settings::default().cleanup_interval.into())]
    cleanup_interval: humantime::Duration,
    /// An append whose writer is inactive for this long is aborted
    #[arg(long, value_name = "DURATION", default_value_t = Settings::default().orphan_timeout.into())]
    orphan_timeout: humantime::Duration,
    /// A superseded version expires after this long, unless it is pinned
    #[arg(long, value_name = "DURATION", default_value_t = Settings::default().version_retention.into())]
    version_retention: humantime::Duration,
    /// A commit waits at most this long for the query nodes to load what it publishes
    #[arg(long, value_name = "DURATION", default_value_t = Settings::default().max_publish_wait.into())]
    max_publish_wait: humantime::Duration,
}

impl SettingsArgs {
    pub fn to_settings(&self) -> Result<Settings> {
        let settings = Settings {
            lease_timeout: Duration::from(self.lease_timeout),
            pin_ttl: self.pin_ttl.into(),
            cleanup_interval: self.cleanup_interval.into(),
            orphan_timeout: self.orphan_timeout.into(),
            version_retention: self.version_retention.into(),
            max_publish_wait: self.max_publish_wait.into(),
        };
        settings.validate()?;
        Ok(settings)
    }

    pub fn to_flags(&self) -> Vec<String> {
        vec![
            format!("--lease-timeout={}", self.lease_timeout),
            format!("--pin-ttl={}", self.pin_ttl),
            format!("--cleanup-interval={}", self.cleanup_interval),
            format!("--orphan-timeout={}", self.orphan_timeout),
            format!("--version-retention={}", self.version_retention),
            format!("--max-publish-wait={}", self.max_publish_wait),
        ]
    }
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Import")]
pub(super) struct ImportArgs {
    /// Locations, such as s3://BUCKET/PREFIX, at or below which clients may import [default: none]
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    pub import_prefixes: Vec<SourceUrl>,
}

impl ImportArgs {
    pub fn to_flags(&self) -> impl Iterator<Item = String> {
        let prefixes = self.import_prefixes.iter();
        prefixes.map(|prefix| format!("--import-prefixes={prefix}"))
    }
}

/// The flags of a node that serves the HTTP API.
#[derive(Debug, clap::Args)]
pub(super) struct ApiArgs {
    /// The URL at which other nodes reach this one [default: from --listen]
    #[arg(long, value_name = "URL", value_parser = parse_node_url)]
    advertise: Option<String>,
    /// The largest request body of rows
    #[arg(long, value_name = "SIZE", default_value = "4GiB")]
    pub max_body_size: ByteSize,
    /// A query that takes at least this long is logged with its profile
    #[arg(long, value_name = "DURATION", default_value = "1s")]
    pub slow_query_time: humantime::Duration,
    #[command(flatten)]
    pub keys: Keys,
    #[command(flatten)]
    identity: IdentityArgs,
    #[command(flatten)]
    trust: TrustArgs,
}

impl ApiArgs {
    pub fn load_trust(&self) -> Result<Trust> {
        let authority_path = self.trust.tls_ca.as_deref();
        Ok(Trust::load(authority_path, self.identity.is_enabled())?)
    }

    pub fn create_node_client(&self, store: &Store, trust: &Trust) -> Result<NodeClient> {
        let cluster_key = self.keys.get_internal_key().cloned();
        Ok(NodeClient::new(store, cluster_key, trust)?)
    }

    /// Returns the listener and the URL to advertise.
    pub fn bind_listener(&self, address: SocketAddr) -> Result<(Listener, String)> {
        let has_tls = self.identity.is_enabled();
        ensure!(
            has_tls || self.trust.tls_ca.is_none(),
            "--tls-ca on this role requires --tls-certificate"
        );
        bind_advertised_listener(address, self.advertise.as_deref(), &self.identity)
    }
}

/// Returns the listener and its URL, which is `advertise` or else follows from `address`.
fn bind_advertised_listener(
    address: SocketAddr,
    advertise: Option<&str>,
    identity: &IdentityArgs,
) -> Result<(Listener, String)> {
    let scheme = if identity.is_enabled() {
        "https:"
    } else {
        "http:"
    };
    let acceptor = identity.create_acceptor()?;
    let socket = bind_listener(address)?;
    let address = socket.local_addr()?;
    let url = match advertise {
        Some(url) => url.to_owned(),
        None if address.ip().is_unspecified() => {
            format!("{scheme}//{}:{}", system::get_host_name(), address.port())
        }
        None => format!("{scheme}//{address}"),
    };
    ensure!(
        url.starts_with(scheme),
        "--advertise is {url}; it must start with https:// if and only if --tls-certificate is set"
    );
    tracing::info!(%address, url, "listening");
    Ok((Listener { socket, acceptor }, url))
}

/// The flags of a process that serves no API of its own over HTTP.
#[derive(Debug, clap::Args)]
pub(super) struct MonitoringArgs {
    /// Serve /healthz, /readyz, /metrics and /metrics.json at this address
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    pub keys: Keys,
    #[command(flatten)]
    pub identity: IdentityArgs,
}

impl MonitoringArgs {
    pub fn check_listener(&self) -> Result<()> {
        let check = |address| self.keys.check_listener(address);
        Ok(self.metrics_listen.map_or(Ok(()), check)?)
    }

    /// Serves the monitoring routes in the background, if they were requested.
    pub fn start_server(
        &self,
        monitor: Arc<dyn Monitor>,
        shutdown: &CancellationToken,
    ) -> Result<()> {
        if let Some(address) = self.metrics_listen {
            let server = Server::new(self.keys.clone(), monitor);
            let listener = Listener {
                socket: bind_listener(address)?,
                acceptor: self.identity.create_acceptor()?,
            };
            tokio::spawn(server.serve(listener, Router::new(), shutdown.clone()));
        }
        Ok(())
    }
}

pub(super) fn parse_address(text: &str) -> Result<SocketAddr> {
    let addresses = text.to_socket_addrs()?;
    // `localhost` may list `::1` first, while the clients' default is `127.0.0.1`.
    let address = addresses.min_by_key(SocketAddr::is_ipv6);
    address.context("the host has no address")
}

/// Adds the brackets to `SCHEME://IPV6_ADDRESS:PORT`. A template such as `http://$(POD_IP):7700`
/// cannot, because it does not know the address family.
fn bracket_ipv6_host(url: &str) -> Option<String> {
    let (scheme, authority) = url.split_once("://")?;
    let (host, port) = authority.rsplit_once(':')?;
    let address: std::net::Ipv6Addr = host.parse().ok()?;
    Some(format!("{scheme}://[{address}]:{port}"))
}

pub(super) fn parse_node_url(text: &str) -> Result<String> {
    let url = parse_base_url(bracket_ipv6_host(text).as_deref().unwrap_or(text))?;
    Ok(url.as_str().trim_end_matches('/').to_owned())
}
