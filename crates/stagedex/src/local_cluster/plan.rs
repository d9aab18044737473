//! Turns a cluster's options into the command line and environment of each process.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::Command;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

use super::data_directory::DataDirectory;
use super::{ClusterOptions, ProcessInfo, Role};
use crate::{Secret, system};

/// The workers together get this fraction of the memory, and the query nodes' caches the second.
const WORKER_MEMORY_FRACTION: f64 = 0.5;
const CACHE_MEMORY_FRACTION: f64 = 0.25;
const MIN_WORKER_MEMORY_BYTES: u64 = 512 << 20;
/// A request to the file store costs far less than one to a cloud store.
const FILE_STORE_MIN_READ_BYTES: u64 = 128 << 10;
/// A query then gets nine tenths of a core that it shares with a task.
const WORKER_NICENESS: &str = "10";
const NICENESS_VARIABLE: &str = "STAGEDEX_NICENESS";

pub(super) struct ProcessPlan {
    pub info: ProcessInfo,
    pub command: Command,
}

pub(super) struct ClusterPlan {
    pub url: String,
    pub store_url: String,
    pub store_environment: Vec<(String, String)>,
    /// In the order of starting.
    pub processes: Vec<ProcessPlan>,
    pub ports: PortReservations,
}

/// Sockets that are bound but not listening. Linux lets a child listen on the same port, and gives
/// the port to no one else, even while that child is being restarted.
#[derive(Default)]
pub(super) struct PortReservations(Vec<TcpSocket>);

impl PortReservations {
    /// Reserves `port` on loopback, or a free port if `port` is 0.
    fn reserve_port(&mut self, port: u16) -> Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket
            .bind((Ipv4Addr::LOCALHOST, port).into())
            .with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
        let address = socket.local_addr()?;
        if cfg!(target_os = "linux") {
            self.0.push(socket);
        }
        Ok(address)
    }
}

pub(super) fn plan_cluster(
    options: &ClusterOptions,
    directory: &DataDirectory,
) -> Result<ClusterPlan> {
    let mut ports = PortReservations::default();
    let main_address = ports.reserve_port(options.port)?;
    let main_role = match options.query_node_count {
        0 => Role::Coordinator,
        _ => Role::QueryNode,
    };
    let has_file_store = options.store_url.is_none();
    let store_count = usize::from(has_file_store) * options.file_store_count.max(1);
    let store_addresses = (0..store_count).map(|_| ports.reserve_port(0));
    let store_addresses = store_addresses.collect::<Result<Vec<_>>>()?;
    let store_url = options.store_url.as_deref().unwrap_or("s3://stagedex/data");
    let store_environment = if has_file_store {
        create_store_environment(directory, store_addresses[0])?
    } else {
        Vec::new()
    };
    let keys = create_key_environment(options);

    let mut processes = Vec::new();
    for (role, count) in [
        (Role::Store, store_count),
        (Role::Coordinator, options.coordinator_count),
        (Role::QueryNode, options.query_node_count),
        (Role::Worker, options.worker_count),
    ] {
        for index in 0..count {
            let mut command = Command::new(&options.executable);
            command.arg(role.as_str());
            if role == Role::Store {
                let name = match index {
                    0 => "store".to_owned(),
                    _ => format!("store-{index}"),
                };
                command.arg("--data-dir").arg(directory.path.join(name));
            } else {
                command.args(["--store", store_url]);
                let endpoints = store_addresses.iter().filter(|_| store_count > 1);
                command
                    .args(endpoints.map(|address| format!("--store-endpoints=http://{address}")));
            }
            let address = match role {
                Role::Worker => None,
                Role::Store => Some(store_addresses[index]),
                _ if role == main_role && index == 0 => Some(main_address),
                _ => Some(ports.reserve_port(0)?),
            };
            if let Some(address) = address {
                command.arg(format!("--listen={address}"));
            }
            let metrics_address = match (role, address) {
                (Role::Coordinator | Role::QueryNode, Some(address)) => address,
                _ => {
                    let address = ports.reserve_port(0)?;
                    command.arg(format!("--metrics-listen={address}"));
                    address
                }
            };
            command.args(get_resource_flags(role, index, count));
            if has_file_store && role == Role::Coordinator {
                command.arg(format!("--min-read-size={FILE_STORE_MIN_READ_BYTES}"));
            }
            command.args(options.flags.get(&role).into_iter().flatten());

            // One advertised URL cannot be right for several processes.
            command.env_remove("STAGEDEX_ADVERTISE");
            // It is the limit of the workers, which get a flag. A query node would read it too.
            command.env_remove("STAGEDEX_MEMORY_LIMIT");
            if role == Role::Worker && std::env::var_os(NICENESS_VARIABLE).is_none() {
                command.env(NICENESS_VARIABLE, WORKER_NICENESS);
            }
            // The cluster's URLs are plain HTTP on loopback.
            for name in ["CERTIFICATE", "KEY", "CA"] {
                command.env_remove(format!("STAGEDEX_TLS_{name}"));
            }
            if has_file_store {
                remove_cloud_variables(&mut command);
            }
            command.envs(store_environment.iter().cloned());
            for (name, key) in &keys {
                // An inherited key would lock out the cluster's own clients.
                match key {
                    Some(key) => command.env(name, key.expose()),
                    None => command.env_remove(name),
                };
            }
            command.envs(options.environment.iter().cloned());

            let log_name = format!("{}-{index}.log", role.as_str());
            let info = ProcessInfo {
                role,
                index,
                pid: None,
                url: address.map(|address| format!("http://{address}")),
                metrics_url: format!("http://{metrics_address}"),
                log_path: directory.path.join("logs").join(log_name),
                start_count: 0,
            };
            for hook in &options.command_hooks {
                hook(&info, &mut command);
            }
            processes.push(ProcessPlan { info, command });
        }
    }
    Ok(ClusterPlan {
        url: format!("http://{main_address}"),
        store_url: store_url.to_owned(),
        store_environment,
        processes,
        ports,
    })
}

/// Returns the share of the machine for process `index` of `count` in `role`.
fn get_resource_flags(role: Role, index: usize, count: usize) -> Vec<String> {
    let core_count = system::get_core_count();
    let thread_count = (core_count / count + usize::from(index < core_count % count)).max(1);
    let divide_memory =
        |fraction: f64| (system::get_memory_bytes() as f64 * fraction) as u64 / count as u64;
    let memory_flag = match role {
        Role::Store | Role::Coordinator => return Vec::new(),
        Role::Worker => {
            let limit = divide_memory(WORKER_MEMORY_FRACTION).max(MIN_WORKER_MEMORY_BYTES);
            format!("--memory-limit={limit}")
        }
        Role::QueryNode => format!("--cache-size={}", divide_memory(CACHE_MEMORY_FRACTION)),
    };
    vec![format!("--threads={thread_count}"), memory_flag]
}

fn create_store_environment(
    directory: &DataDirectory,
    address: SocketAddr,
) -> Result<Vec<(String, String)>> {
    let credentials = directory.load_credentials()?;
    let variables = [
        ("AWS_ENDPOINT_URL", format!("http://{address}")),
        ("AWS_REGION", "us-east-1".to_owned()),
        ("AWS_ACCESS_KEY_ID", credentials.access_key_id),
        ("AWS_SECRET_ACCESS_KEY", credentials.secret_access_key),
        ("AWS_ALLOW_HTTP", "true".to_owned()),
        ("NO_PROXY", "127.0.0.1".to_owned()),
    ];
    Ok(variables.map(|(name, value)| (name.into(), value)).into())
}

/// Keys travel in the environment, because every user can read a command line.
fn create_key_environment(options: &ClusterOptions) -> [(&'static str, Option<Secret>); 3] {
    let generate_key = || options.api_key.as_ref().map(|_| Secret::generate());
    let cluster_key = options.cluster_key.clone().or_else(generate_key);
    [
        ("STAGEDEX_API_KEY", options.api_key.clone()),
        ("STAGEDEX_READ_API_KEY", options.read_api_key.clone()),
        ("STAGEDEX_CLUSTER_KEY", cluster_key),
    ]
}

/// Keeps the user's own cloud configuration, such as a session token or another endpoint, from
/// mixing with that of the file store.
fn remove_cloud_variables(command: &mut Command) {
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(b"AWS_") {
            command.env_remove(name);
        }
    }
    command.env_remove("STAGEDEX_STORE_ENDPOINTS");
}
