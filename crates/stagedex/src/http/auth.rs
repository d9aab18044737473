//! Who may call which route.

use std::net::{IpAddr, SocketAddr};

use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method};
use stagedex_core::{Error, ErrorKind, Result};

use crate::secret::{Secret, SecretParser};

/// Each level includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    /// The probes and the static files of `/ui`, which reveal nothing. Load balancers and
    /// browsers send no key for them.
    Public,
    Read,
    Write,
    Cluster,
}

impl Access {
    /// `route` is the matched route's pattern, or `None` if no route matched.
    pub fn get_required(method: &Method, route: Option<&str>) -> Self {
        match route {
            Some("/" | "/healthz" | "/readyz" | "/ui") => Self::Public,
            Some(route) if route.starts_with("/ui/") => Self::Public,
            Some(route) if route.starts_with("/internal/") => Self::Cluster,
            Some(super::server::QUERY_ROUTE) | None => Self::Read,
            _ if method == Method::GET || method == Method::HEAD => Self::Read,
            _ => Self::Write,
        }
    }
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Authentication")]
pub(crate) struct Keys {
    /// The key with full access to the HTTP API
    #[arg(long, value_name = "KEY", value_parser = SecretParser)]
    pub api_key: Option<Secret>,
    /// A key that may only query and read metadata
    #[arg(long, value_name = "KEY", value_parser = SecretParser, requires = "api_key")]
    pub read_api_key: Option<Secret>,
    /// The key that the nodes of the cluster present to each other
    #[arg(long, value_name = "KEY", value_parser = SecretParser)]
    pub cluster_key: Option<Secret>,
}

impl Keys {
    /// The key of the internal routes. It falls back to the API key, because those routes would
    /// otherwise be a way around it.
    pub fn get_internal_key(&self) -> Option<&Secret> {
        self.cluster_key.as_ref().or(self.api_key.as_ref())
    }

    /// Refuses a listener that other machines could use without a key, or on which the read-only
    /// key could write.
    pub fn check_listener(&self, address: SocketAddr) -> Result<()> {
        let mut stronger_keys = self.api_key.iter().chain(&self.cluster_key);
        if let Some(read_key) = &self.read_api_key
            && stronger_keys.any(|key| key.matches(read_key.expose().as_bytes()))
        {
            return Err(Error::invalid_input(
                "--read-api-key must differ from --api-key and --cluster-key",
            ));
        }
        if address.ip().is_loopback() || (self.api_key.is_some() && self.cluster_key.is_some()) {
            return Ok(());
        }
        Err(Error::invalid_input(format!(
            "{address} is not a loopback address, so --api-key and --cluster-key are required"
        )))
    }

    pub fn authorize(&self, required: Access, headers: &HeaderMap, has_tls: bool) -> Result<()> {
        let guarding_key = match required {
            Access::Public => return Ok(()),
            Access::Read | Access::Write => self.api_key.as_ref(),
            Access::Cluster => self.get_internal_key(),
        };
        if guarding_key.is_none() {
            return check_origin(headers, has_tls);
        }
        let unauthorized = |message| Error::new(ErrorKind::Unauthorized, message);
        let token = get_bearer_token(headers)
            .ok_or_else(|| unauthorized("the header \"Authorization: Bearer KEY\" is required"))?;
        let keys = [
            (self.read_api_key.as_ref(), Access::Read),
            (self.api_key.as_ref(), Access::Write),
            (self.get_internal_key(), Access::Cluster),
        ];
        let matches = keys.map(|(key, access)| key?.matches(token).then_some(access));
        match matches.into_iter().flatten().max() {
            None => Err(unauthorized("the key is not valid")),
            Some(granted) if granted >= required => Ok(()),
            Some(_) if required == Access::Cluster => {
                Err(create_refusal("this route requires the cluster key"))
            }
            Some(_) => Err(create_refusal("the key is read-only")),
        }
    }
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let is_bearer = scheme.eq_ignore_ascii_case("bearer");
    is_bearer.then(|| token.trim_start().as_bytes())
}

/// Keeps web pages away from a listener that has no keys. A page reaches loopback either across
/// origins, which its browser declares in `Origin`, or by pointing its own DNS name at loopback,
/// which shows in `Host`.
fn check_origin(headers: &HeaderMap, has_tls: bool) -> Result<()> {
    let host = headers.get(HOST).map(|host| host.as_bytes());
    if host.is_some_and(|host| !is_loopback_host(host)) {
        return Err(create_refusal(
            "without --api-key, the Host header must be localhost or a loopback address",
        ));
    }
    let scheme: &[u8] = if has_tls { b"https://" } else { b"http://" };
    let is_same_origin = |origin: &[u8]| host.is_some() && origin.strip_prefix(scheme) == host;
    match headers.get(ORIGIN) {
        Some(origin) if !is_same_origin(origin.as_bytes()) => Err(create_refusal(
            "without --api-key, requests from another Origin are refused",
        )),
        _ => Ok(()),
    }
}

fn is_loopback_host(header: &[u8]) -> bool {
    Authority::try_from(header).is_ok_and(|authority| {
        let host = authority.host();
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host.eq_ignore_ascii_case("localhost") || address.is_ok_and(|ip| ip.is_loopback())
    })
}

fn create_refusal(message: &str) -> Error {
    Error::new(ErrorKind::Forbidden, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_hosts_are_recognized() {
        for host in ["localhost", "LOCALHOST:7700", "127.0.0.2:1", "[::1]:7700"] {
            assert!(is_loopback_host(host.as_bytes()), "{host}");
        }
        for host in ["", "localhost.example", "127.0.0.1.example:80", "0.0.0.0"] {
            assert!(!is_loopback_host(host.as_bytes()), "{host}");
        }
    }

    #[test]
    fn non_loopback_listener_requires_both_keys() {
        let address = "0.0.0.0:7700".parse().unwrap();
        for (has_api_key, has_cluster_key) in
            [(false, false), (true, false), (false, true), (true, true)]
        {
            let keys = Keys {
                api_key: has_api_key.then(Secret::generate),
                read_api_key: None,
                cluster_key: has_cluster_key.then(Secret::generate),
            };
            let expected = has_api_key && has_cluster_key;
            assert_eq!(keys.check_listener(address).is_ok(), expected);
        }
    }

    #[test]
    fn read_key_must_differ_from_the_other_keys() {
        for (read_key, expected) in [("read", true), ("full", false), ("cluster", false)] {
            let keys = Keys {
                api_key: "full".parse().ok(),
                read_api_key: read_key.parse().ok(),
                cluster_key: "cluster".parse().ok(),
            };
            let result = keys.check_listener("127.0.0.1:7700".parse().unwrap());
            assert_eq!(result.is_ok(), expected, "{read_key}");
        }
    }

    #[test]
    fn api_key_guards_internal_routes_without_a_cluster_key() {
        let keys = Keys {
            api_key: Some(Secret::generate()),
            ..Keys::default()
        };
        let result = keys.authorize(Access::Cluster, &HeaderMap::new(), false);
        assert_eq!(result.unwrap_err().kind, ErrorKind::Unauthorized);
    }
}
