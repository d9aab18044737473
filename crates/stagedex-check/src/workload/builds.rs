//! Back-to-back builds, and others that race them and are sometimes aborted.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Workload;
use crate::history::{ALL_INDEXES, Build, BuildState, Reply, Request};

const MAX_MAIN_DELAY_MS: u64 = 600;
const MAX_RACING_DELAY_MS: u64 = 3000;
const MAX_ABORT_DELAY_MS: u64 = 300;

pub(super) fn create_full_build_request() -> Request {
    Request::StartBuild(ALL_INDEXES.to_vec())
}

impl Workload {
    pub(super) async fn run_main_builder(self: Arc<Self>) {
        let start = create_full_build_request();
        let mut request = start.clone();
        while self.is_running() {
            request = match self.run_build(&request, false).await {
                Some(build) if build.state != BuildState::Committed => {
                    Request::RetryBuild(build.build_id)
                }
                _ => start.clone(),
            };
            self.sleep_up_to(MAX_MAIN_DELAY_MS).await;
        }
    }

    /// The listings of files that follow show whether it erased every deleted row.
    pub(super) async fn run_purge(&self) {
        self.run_build(&Request::StartPurge, false).await;
    }

    pub(super) async fn run_racing_builder(self: Arc<Self>) {
        let mut random = self.create_random();
        while self.is_running() {
            let index_count = random.random_range(1..=ALL_INDEXES.len());
            let names = ALL_INDEXES.choose_multiple(&mut random, index_count);
            let request = Request::StartBuild(names.copied().collect());
            self.run_build(&request, random.random()).await;
            self.sleep_up_to(MAX_RACING_DELAY_MS).await;
        }
    }

    /// Returns the build once it is staged or final, or `None` if that is not before the deadline.
    pub(super) async fn run_build(&self, request: &Request, should_abort: bool) -> Option<Build> {
        let Reply::Build(Build { build_id, .. }) = self.send_with_new_key(request).await else {
            return None;
        };
        if should_abort {
            self.sleep_up_to(MAX_ABORT_DELAY_MS).await;
            let request = Request::AbortBuild(build_id.clone());
            self.send_until_definite(&request, None).await;
        }
        self.wait_for_build(build_id).await
    }

    pub(super) async fn wait_for_build(&self, build_id: String) -> Option<Build> {
        let request = Request::GetBuild(build_id);
        while !self.is_past_deadline() {
            match self.send_until_definite(&request, None).await {
                Reply::Build(build) if build.state == BuildState::Running => {}
                Reply::Build(build) => {
                    self.ended_builds.lock().push(build.build_id.clone());
                    return Some(build);
                }
                _ => break,
            }
        }
        None
    }

    /// Reads every build again, to show an outcome that a later leader has changed or lost.
    pub(super) async fn read_ended_builds(&self) {
        let build_ids = self.ended_builds.lock().clone();
        for build_id in build_ids {
            let request = Request::GetBuild(build_id);
            self.send_until_definite(&request, None).await;
        }
    }
}
