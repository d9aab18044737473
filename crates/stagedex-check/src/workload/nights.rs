//! Rebuilds and replacements that are staged, queried, and then published or aborted.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rand::Rng;

use super::Workload;
use super::bucket::Bucket;
use super::builds::create_full_build_request;
use crate::history::{BuildState, Consistency, Query, Reply, Request};

const SOURCE_ROW_COUNT: u64 = 300;
const STAGED_QUERY_COUNT: usize = 8;
const MAX_STEP_DELAY_MS: u64 = 150;

impl Workload {
    pub(super) async fn run_nights(self: Arc<Self>, bucket: Bucket) {
        self.run_build(&create_full_build_request(), false).await;
        for night in (0..).take_while(|_| self.is_running()) {
            // Writes refuse a replacement, so most have none.
            let (is_replacement, has_writes) = (night % 2 == 1, night % 2 == 0 || night % 8 == 7);
            let mut request = Request::StageBuild;
            if is_replacement {
                let rows = self.allocate_rows(SOURCE_ROW_COUNT);
                let Ok(source) = self.upload_source(&bucket, &rows).await else {
                    continue;
                };
                let Reply::Table(table) = self.send_until_definite(&Request::GetTable, None).await
                else {
                    continue;
                };
                let is_staged = night % 6 != 3;
                request = Request::StartReplacement {
                    source,
                    rows,
                    is_staged,
                    since_version: table.version,
                };
            }
            let is_done = AtomicBool::new(!has_writes);
            let run_night = async {
                self.run_night(&request, night % 5 == 4).await;
                is_done.store(true, Relaxed);
            };
            tokio::join!(run_night, self.write_until(&is_done));
        }
    }

    async fn write_until(&self, is_done: &AtomicBool) {
        let mut random = self.create_random();
        while !is_done.load(Relaxed) {
            if let Some(write) = self.generate_write(&mut random).await {
                self.send_with_new_key(&Request::Write(write)).await;
            }
            self.sleep_up_to(MAX_STEP_DELAY_MS).await;
        }
    }

    async fn run_night(&self, request: &Request, should_abort: bool) {
        let build = self.run_build(request, false).await;
        let Some(build) = build.filter(|it| it.state == BuildState::Staged) else {
            return;
        };
        let (build_id, mut random) = (build.build_id, self.create_random());
        let mut query_build = async || {
            self.sleep_up_to(MAX_STEP_DELAY_MS).await;
            let query = Query {
                staged_build: Some(build_id.clone()),
                consistency: Consistency::Strong,
                ..self.generate_query(&mut random)
            };
            self.send_read(self.choose_node(), Request::Query(query))
                .await;
        };
        for _ in 0..STAGED_QUERY_COUNT {
            query_build().await;
        }
        let decide = async |request: Request, is_sent: bool| {
            if is_sent {
                self.sleep_up_to(MAX_STEP_DELAY_MS).await;
                self.send_until_definite(&request, None).await;
            }
        };
        let should_publish = !should_abort || self.create_random().random();
        tokio::join!(
            decide(Request::PublishBuild(build_id.clone()), should_publish),
            decide(Request::AbortBuild(build_id.clone()), should_abort),
            query_build(),
        );
        query_build().await;
        self.wait_for_build(build_id).await;
    }
}
