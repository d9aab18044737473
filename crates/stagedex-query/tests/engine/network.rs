//! An in-process transport between engines, with faults.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stagedex_core::{Error, Result};
use stagedex_query::QueryEngine;
use stagedex_tier::Transport;

#[derive(Clone, Copy)]
pub enum Fault {
    /// Connections are refused.
    Killed,
    /// Requests get no answer.
    Paused,
    /// Answers arrive after the sender has begun to suspect the node.
    Slow,
}

#[derive(Default)]
pub struct Network {
    pub engines: Mutex<BTreeMap<String, QueryEngine>>,
    pub faults: Mutex<BTreeMap<String, Fault>>,
}

#[async_trait]
impl Transport for Network {
    async fn send_request(&self, url: &str, request: Bytes, _: bool) -> Result<Bytes> {
        let fault = self.faults.lock().get(url).copied();
        let refuse = || Error::unavailable("connection refused");
        match fault {
            Some(Fault::Killed) => return Err(refuse()),
            Some(Fault::Paused) => std::future::pending().await,
            Some(Fault::Slow) => tokio::time::sleep(Duration::from_millis(45)).await,
            None => {}
        }
        let engine = self.engines.lock().get(url).cloned().ok_or_else(refuse)?;
        Ok(engine.handle_peer_request(&request).await)
    }

    async fn is_address_vacant(&self, url: &str) -> bool {
        !self.engines.lock().contains_key(url)
    }
}
