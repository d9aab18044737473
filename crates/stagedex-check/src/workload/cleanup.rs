//! Observes the idle or dropped table until its old versions and orphans are gone, or overdue.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::Workload;
use super::bucket::Bucket;
use super::builds::create_full_build_request;
use crate::check::ExpectedObjects;
use crate::history::{Consistency, Event, Exchange, Query, Reply, Request, Time};
use crate::rows::Filter;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Workload {
    pub(super) async fn observe_cleanup(&self) -> Result<()> {
        let Some(bucket) = self.open_bucket()? else {
            return Ok(());
        };
        let (mut idle_version, mut idle_start) = (0, 0);
        loop {
            let versions = self.send_until_definite(&Request::ListVersions, None).await;
            let files = self.send_until_definite(&Request::ListFiles, None).await;
            let (Reply::Versions(versions), Reply::Files(files)) = (versions, files) else {
                return Ok(());
            };
            // `auto_index` may still commit, which supersedes one more version.
            if idle_version != self.latest_version.load(Relaxed) {
                (idle_version, idle_start) =
                    (self.latest_version.load(Relaxed), self.recorder.get_time());
            }
            let is_overdue = self.is_cleanup_overdue(idle_start);
            let has_garbage = self
                .has_garbage(&bucket, &ExpectedObjects::new(&files))
                .await?;
            if (versions.len() == 1 && !has_garbage) || is_overdue {
                // Cleanup must have left the latest version whole.
                self.send_until_definite(&Request::Verify, None).await;
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Drops the table under a running build, reads it from each node, and observes its cleanup.
    pub(super) async fn drop_table(&self) -> Result<()> {
        let files = self.send_until_definite(&Request::ListFiles, None).await;
        self.send_with_new_key(&create_full_build_request()).await;
        self.send_with_new_key(&Request::DropTable).await;
        let query = Request::Query(Query {
            filter: Some(Filter::All),
            limit: 1,
            consistency: Consistency::Strong,
            ..Query::default()
        });
        let reads = self.options.nodes.iter().flat_map(|node| {
            [query.clone(), Request::GetTable].map(|request| self.send_read(node, request))
        });
        futures::future::join_all(reads).await;
        let (Some(bucket), Reply::Files(files)) = (self.open_bucket()?, files) else {
            return Ok(());
        };
        let mut expected = ExpectedObjects::new(&files);
        expected.apply_drop();
        let idle_start = self.recorder.get_time();
        loop {
            let is_overdue = self.is_cleanup_overdue(idle_start);
            if !self.has_garbage(&bucket, &expected).await? || is_overdue {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn open_bucket(&self) -> Result<Option<Bucket>> {
        self.options.bucket.as_ref().map(Bucket::open).transpose()
    }

    fn is_cleanup_overdue(&self, idle_start: Time) -> bool {
        let timers = self.options.timers;
        let limit_ms = timers.get_expiry_limit_ms() + timers.get_orphan_limit_ms();
        self.recorder.get_time() > idle_start + limit_ms
    }

    /// Lists the table's objects, and records the listing.
    async fn has_garbage(&self, bucket: &Bucket, expected: &ExpectedObjects) -> Result<bool> {
        let start = self.recorder.get_time();
        let paths = bucket.list_table_objects(&self.options.table).await?;
        let has_garbage = !expected.list_garbage(&paths).is_empty();
        self.recorder.record_event(&Event::Exchange(Exchange {
            node: bucket.format_url(""),
            start,
            end: self.recorder.get_time(),
            idempotency_key: None,
            request: Request::ListObjects,
            reply: Reply::Objects(paths),
            reset: None,
        }));
        Ok(has_garbage)
    }
}
