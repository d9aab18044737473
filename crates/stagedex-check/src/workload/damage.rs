//! Damages one committed file at a time, and repairs it.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::bucket::Bucket;
use super::{RETRY_DELAY, Workload};
use crate::history::{Event, Fault, Reply, Request};

const MAX_DAMAGE_TIME_MS: u64 = 6000;
const MAX_INTACT_TIME_MS: u64 = 3000;

impl Workload {
    pub(super) async fn run_damager(self: Arc<Self>, bucket: Bucket) {
        let mut random = self.create_random();
        let Reply::Files(files) = self.send_until_definite(&Request::ListFiles, None).await else {
            return;
        };
        while let Some(file) = files
            .files
            .choose(&mut random)
            .filter(|_| self.is_running())
        {
            let path = &file.path;
            let content = self.repeat_until_success(|| bucket.read_object(path)).await;
            let mut damaged_content = content.clone();
            // Many bytes, because a query reads only some ranges of a file.
            let first_index = random.random_range(0..content.len());
            for byte in damaged_content.iter_mut().skip(first_index).step_by(97) {
                *byte ^= 1;
            }
            let start = self.recorder.get_time();
            let damage = || bucket.replace_object(path, damaged_content.clone());
            self.repeat_until_success(damage).await;
            let request = Request::VerifyDamage(path.clone());
            self.send_until_definite(&request, None).await;
            self.sleep_up_to(MAX_DAMAGE_TIME_MS).await;
            let repair = || bucket.replace_object(path, content.clone());
            self.repeat_until_success(repair).await;
            self.recorder.record_event(&Event::Fault(Fault {
                description: "damage".to_owned(),
                start,
                end: self.recorder.get_time(),
                damaged_path: Some(path.clone()),
                ..Fault::default()
            }));
            self.sleep_up_to(MAX_INTACT_TIME_MS).await;
        }
    }

    /// # Panics
    ///
    /// If the store still fails at the deadline.
    async fn repeat_until_success<T, F>(&self, call_store: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T>>,
    {
        loop {
            match call_store().await {
                Ok(value) => return value,
                Err(error) => assert!(!self.is_past_deadline(), "{error:?}"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
