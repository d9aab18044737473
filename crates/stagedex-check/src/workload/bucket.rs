//! Direct access to a location in the cluster's S3 store.

use anyhow::{Context, Result};
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use reqwest::Url;

#[derive(Clone)]
pub struct BucketOptions {
    /// The endpoints over which the cluster spreads its keys.
    pub endpoint_urls: Vec<String>,
    /// `s3://BUCKET/PREFIX`.
    pub store_url: String,
    pub access_key_id: String,
    pub secret_access_key: String,
}

pub(super) struct Bucket {
    /// Not empty.
    endpoints: Vec<AmazonS3>,
    url: Url,
}

impl Bucket {
    pub fn open(options: &BucketOptions) -> Result<Self> {
        anyhow::ensure!(
            !options.endpoint_urls.is_empty(),
            "`endpoint_urls` is empty"
        );
        let open_endpoint = |endpoint_url| {
            AmazonS3Builder::new()
                .with_url(&options.store_url)
                .with_endpoint(endpoint_url)
                .with_allow_http(true)
                .with_access_key_id(&options.access_key_id)
                .with_secret_access_key(&options.secret_access_key)
                .build()
        };
        let endpoints = options.endpoint_urls.iter().map(open_endpoint);
        Ok(Self {
            endpoints: endpoints.collect::<Result<_, _>>()?,
            url: Url::parse(&options.store_url).context("invalid `store_url`")?,
        })
    }

    pub fn format_url(&self, relative_path: &str) -> String {
        format!("{}/{relative_path}", self.url)
    }

    /// Returns the keys of the objects of `table` on all endpoints.
    pub async fn list_table_objects(&self, table: &str) -> Result<Vec<String>> {
        let prefix = self.resolve_path(&format!("tables/{table}"));
        let mut paths = Vec::new();
        for endpoint in &self.endpoints {
            let objects: Vec<_> = endpoint
                .list(Some(&prefix))
                .try_collect()
                .await
                .context("cannot list the bucket")?;
            paths.extend(objects.iter().map(|object| object.location.to_string()));
        }
        Ok(paths)
    }

    /// Writes to the first endpoint.
    pub async fn put_object(&self, relative_path: &str, content: Vec<u8>) -> Result<()> {
        let path = self.resolve_path(relative_path);
        self.endpoints[0].put(&path, content.into()).await?;
        Ok(())
    }

    /// `key` is the whole key in the bucket.
    pub async fn read_object(&self, key: &str) -> Result<Vec<u8>> {
        let response = self.find_endpoint(key).await?.get(&key.into()).await?;
        Ok(response.bytes().await?.to_vec())
    }

    pub async fn replace_object(&self, key: &str, content: Vec<u8>) -> Result<()> {
        let endpoint = self.find_endpoint(key).await?;
        endpoint.put(&key.into(), content.into()).await?;
        Ok(())
    }

    async fn find_endpoint(&self, key: &str) -> Result<&AmazonS3> {
        for endpoint in &self.endpoints {
            if endpoint.head(&key.into()).await.is_ok() {
                return Ok(endpoint);
            }
        }
        anyhow::bail!("no endpoint returns the object {key}")
    }

    fn resolve_path(&self, relative_path: &str) -> Path {
        format!("{}/{relative_path}", self.url.path()).into()
    }
}
