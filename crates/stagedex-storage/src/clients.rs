//! The clients of a store's endpoints, which share one cache of credentials.

use std::sync::Arc;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::azure::{AzureCredential, MicrosoftAzure, MicrosoftAzureBuilder};
use object_store::client::ReqwestConnector;
use object_store::gcp::{GcpCredential, GoogleCloudStorage, GoogleCloudStorageBuilder};
use object_store::list::PaginatedListStore;
use object_store::{ObjectStore, Result, RetryConfig};
use stagedex_core::SharedEnvironment;

use crate::ascii_headers::AsciiHeaderConnector;
use crate::content_md5::ContentMd5Connector;
use crate::credentials::{CredentialCache, Provider};

const MAX_PAGE_RETRY_COUNT: usize = 5;

type Client = Arc<dyn ObjectStore>;

pub(crate) struct Endpoint {
    /// Sends each request once, so that a `Store` knows which attempts may have been applied.
    pub client: Client,
    /// Retries each page by itself, so that a throttled page does not restart a long listing. Only
    /// the providers' clients have pages.
    pub page_client: Option<Arc<dyn PaginatedListStore>>,
    /// Lists a prefix that ends within a segment. Only the providers' clients can.
    pub prefix_client: Option<Arc<dyn PaginatedListStore>>,
}

pub(crate) struct Clients {
    pub endpoints: Vec<Endpoint>,
    /// See [`CredentialCache::record_refusal`].
    pub record_refusal: Box<dyn Fn() + Send + Sync>,
}

impl Clients {
    /// Returns one endpoint for each of `clients`, which manage their own credentials.
    pub fn from_clients(clients: impl IntoIterator<Item = Client>) -> Self {
        let endpoints = clients.into_iter().map(|client| Endpoint {
            page_client: None,
            prefix_client: None,
            client,
        });
        Self {
            endpoints: endpoints.collect(),
            record_refusal: Box::new(|| {}),
        }
    }

    /// Returns one endpoint for each of `builders`, with the credentials of the first.
    pub fn from_builders<B: ClientBuilder>(
        builders: &[B],
        environment: &SharedEnvironment,
    ) -> Result<Self> {
        let first_builder = builders[0].clone();
        let build_provider = move || first_builder.clone().build_provider(limit_retries(0));
        let credentials = Arc::new(CredentialCache::new(build_provider, environment.clone())?);
        let build_endpoint = |builder: &B| {
            let build_client = |retry| builder.clone().build_client(retry, credentials.clone());
            let client = Arc::new(build_client(limit_retries(0))?);
            let page_client = Arc::new(build_client(limit_retries(MAX_PAGE_RETRY_COUNT))?);
            Ok(Endpoint {
                client: client.clone(),
                page_client: builder.accepts_page_offsets().then_some(page_client as _),
                prefix_client: Some(client),
            })
        };
        Ok(Self {
            endpoints: builders.iter().map(build_endpoint).collect::<Result<_>>()?,
            record_refusal: Box::new(move || credentials.record_refusal()),
        })
    }
}

fn limit_retries(max_retries: usize) -> RetryConfig {
    RetryConfig {
        max_retries,
        ..RetryConfig::default()
    }
}

pub(crate) trait ClientBuilder: Clone + Send + Sync + 'static {
    type Credential: Send + Sync;
    type Client: ObjectStore + PaginatedListStore;

    /// Whether the store does not refuse a page's `offset`.
    fn accepts_page_offsets(&self) -> bool {
        true
    }

    /// `object_store` exposes its credential providers only through a client.
    fn build_provider(self, retry: RetryConfig) -> Result<Provider<Self::Credential>>;

    fn build_client(
        self,
        retry: RetryConfig,
        provider: Provider<Self::Credential>,
    ) -> Result<Self::Client>;
}

impl ClientBuilder for AmazonS3Builder {
    type Credential = AwsCredential;
    type Client = AmazonS3;

    fn accepts_page_offsets(&self) -> bool {
        let is_express = self.get_config_value(&AmazonS3ConfigKey::S3Express);
        is_express.is_none_or(|value| value == "false")
    }

    fn build_provider(self, retry: RetryConfig) -> Result<Provider<AwsCredential>> {
        Ok(self.with_retry(retry).build()?.credentials().clone())
    }

    fn build_client(
        self,
        retry: RetryConfig,
        provider: Provider<AwsCredential>,
    ) -> Result<Self::Client> {
        let connector = AsciiHeaderConnector(ReqwestConnector::default());
        let builder = self.with_http_connector(connector).with_retry(retry);
        builder.with_credentials(provider).build()
    }
}

impl ClientBuilder for GoogleCloudStorageBuilder {
    type Credential = GcpCredential;
    type Client = GoogleCloudStorage;

    fn build_provider(self, retry: RetryConfig) -> Result<Provider<GcpCredential>> {
        Ok(self.with_retry(retry).build()?.credentials().clone())
    }

    fn build_client(
        self,
        retry: RetryConfig,
        provider: Provider<GcpCredential>,
    ) -> Result<Self::Client> {
        let connector = AsciiHeaderConnector(ContentMd5Connector::default());
        let builder = self.with_http_connector(connector).with_retry(retry);
        builder.with_credentials(provider).build()
    }
}

impl ClientBuilder for MicrosoftAzureBuilder {
    type Credential = AzureCredential;
    type Client = MicrosoftAzure;

    fn build_provider(self, retry: RetryConfig) -> Result<Provider<AzureCredential>> {
        Ok(self.with_retry(retry).build()?.credentials().clone())
    }

    fn build_client(
        self,
        retry: RetryConfig,
        provider: Provider<AzureCredential>,
    ) -> Result<Self::Client> {
        let azure_credentials = Some(provider.clone());
        let connector = AsciiHeaderConnector(ContentMd5Connector { azure_credentials });
        let builder = self.with_http_connector(connector).with_retry(retry);
        builder.with_credentials(provider).build()
    }
}
