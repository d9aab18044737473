//! HTTP plumbing that all roles share.

mod admission;
mod auth;
mod body;
mod error;
mod extract;
mod listener;
mod metrics;
mod outbound;
mod request_id;
mod server;
mod tls;
mod transfers;

pub(crate) use admission::ReservedRoom;
pub(crate) use auth::Keys;
pub(crate) use body::LimitedBody;
pub(crate) use error::{ApiError, ApiResult};
pub(crate) use extract::{IdempotencyHeader, JsonBody, Path, Query, get_media_type};
pub(crate) use listener::Listener;
pub(crate) use outbound::{create_http_client, describe_error, parse_base_url};
pub(crate) use request_id::get_request_id;
pub(crate) use server::{Monitor, RoleMetric, Server, bind_listener};
pub use tls::Trust;
pub(crate) use tls::{IdentityArgs, TrustArgs};
pub(crate) use transfers::Transfer;
