//! Direct access to a cluster's objects, past the proxies.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt};
use stagedex::local_cluster::LocalCluster;

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    /// Flips one bit in every 1,000 bytes, so that any ranged read meets one.
    FlipBits,
    Truncate,
    Delete,
}

pub struct Bucket(AmazonS3);

impl Bucket {
    pub fn open(cluster: &LocalCluster) -> Self {
        let variables: BTreeMap<_, _> = cluster.get_store_environment().iter().cloned().collect();
        let builder = AmazonS3Builder::new()
            .with_url(cluster.get_store_url())
            .with_endpoint(&variables["AWS_ENDPOINT_URL"])
            .with_allow_http(true)
            .with_access_key_id(&variables["AWS_ACCESS_KEY_ID"])
            .with_secret_access_key(&variables["AWS_SECRET_ACCESS_KEY"]);
        Self(builder.build().unwrap())
    }

    /// Returns the keys of the tables' objects that contain `pattern`.
    pub async fn list_keys(&self, pattern: &str) -> BTreeSet<String> {
        let mut keys = self.list_prefix("data/tables").await;
        keys.retain(|key| key.contains(pattern));
        keys
    }

    pub async fn list_prefix(&self, prefix: &str) -> BTreeSet<String> {
        let objects = self.0.list(Some(&prefix.into()));
        let keys = objects.map_ok(|object| object.location.to_string());
        keys.try_collect().await.unwrap()
    }

    /// Skips the objects that are deleted between the listing and their copy.
    pub async fn copy_prefix(&self, source: &str, destination: &str) {
        for key in self.list_prefix(source).await {
            let new_key = key.replacen(source, destination, 1);
            match self.0.copy(&key.as_str().into(), &new_key.into()).await {
                Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => panic!("the copy of {key} failed: {error}"),
            }
        }
    }

    pub async fn has_key(&self, key: &str) -> bool {
        match self.0.head(&key.into()).await {
            Ok(_) => true,
            Err(object_store::Error::NotFound { .. }) => false,
            Err(error) => panic!("HEAD of {key} failed: {error}"),
        }
    }

    pub async fn read_object(&self, key: &str) -> Bytes {
        let object = self.0.get(&key.into()).await.unwrap();
        object.bytes().await.unwrap()
    }

    pub async fn write_object(&self, key: &str, content: Bytes) {
        self.0.put(&key.into(), content.into()).await.unwrap();
    }

    pub async fn delete_object(&self, key: &str) {
        self.0.delete(&key.into()).await.unwrap();
    }

    /// Returns the intact content.
    pub async fn damage_object(&self, key: &str, damage: Damage) -> Bytes {
        let content = self.read_object(key).await;
        match damage {
            Damage::FlipBits => self.write_object(key, flip_bits(&content).into()).await,
            Damage::Truncate => {
                let first_half = content.slice(..content.len() / 2);
                self.write_object(key, first_half).await;
            }
            Damage::Delete => self.delete_object(key).await,
        }
        content
    }
}

pub fn flip_bits(content: &[u8]) -> Vec<u8> {
    let mut content = content.to_vec();
    content
        .iter_mut()
        .rev()
        .step_by(1000)
        .for_each(|byte| *byte ^= 1);
    content
}
