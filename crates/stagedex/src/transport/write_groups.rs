//! Small writes on their way to the leader, which commits them in groups.

use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::routing::post;
use parking_lot::Mutex;
use stagedex_build::Coordinator;
use stagedex_core::{Error, Result, codec};
use stagedex_writer::{GroupClient, GroupOwner, GroupReply, SmallWrite, Writer};

use super::LeaderClient;
use super::heartbeat::send_heartbeats;
use super::node_client::{encode_result, read_message};
use crate::http::ApiResult;

const WRITE_PATH: &str = internal_path!("write");

struct WriteService {
    coordinator: Coordinator,
    writer: Writer,
    owner: Mutex<Option<GroupOwner>>,
}

impl WriteService {
    /// Returns the owner of the current term.
    fn get_owner(&self) -> Result<GroupOwner> {
        let mut owner = self.owner.lock();
        let leader = self
            .coordinator
            .get_table_leader()
            .inspect_err(|_| *owner = None)?;
        owner.take_if(|owner| owner.leader_id() != leader.id());
        Ok(owner
            .get_or_insert_with(|| GroupOwner::new(&self.writer, leader))
            .clone())
    }
}

pub(crate) fn create_write_routes(coordinator: Coordinator, writer: Writer) -> Router {
    let service = WriteService {
        coordinator,
        writer,
        owner: Mutex::default(),
    };
    Router::new()
        .route(WRITE_PATH, post(answer_write))
        .with_state(Arc::new(service))
}

async fn answer_write(State(service): State<Arc<WriteService>>, body: Body) -> ApiResult<Body> {
    let write = codec::decode(&read_message(body).await?).map_err(Error::invalid_input)?;
    let submit = async move {
        Ok(codec::encode(
            &service.get_owner()?.submit_write(write).await?,
        ))
    };
    Ok(send_heartbeats(async { encode_result(submit.await) }).await)
}

#[async_trait]
impl GroupClient for LeaderClient {
    async fn submit_write(&self, write: SmallWrite) -> Result<GroupReply> {
        self.send_message(WRITE_PATH, codec::encode(&write)).await
    }
}
