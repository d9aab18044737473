//! The resources of this machine and process.

use std::num::NonZero;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// The number of cores that this process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// The machine's memory, or the lowest limit of this process's control group and its ancestors.
pub fn get_memory_bytes() -> u64 {
    let pid = sysinfo::Pid::from_u32(std::process::id());
    let mut system = sysinfo::System::new().expect("sysinfo supports this operating system");
    system.refresh_memory();
    system.refresh_processes(sysinfo::ProcessesToUpdate::Some(&[pid]), false);
    let limits = system
        .process(pid)
        .and_then(sysinfo::Process::cgroup_limits);
    limits.map_or(system.total_memory(), |limits| limits.total_memory)
}

pub fn get_host_name() -> String {
    let name = rustix::system::uname();
    name.nodename().to_string_lossy().into_owned()
}

/// Raises the soft limit on file descriptors to the hard limit: a leader holds one connection for
/// each worker, and the usual soft limit is 1,024.
pub fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    let current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, ..limit }) {
        tracing::debug!(%error, "cannot raise the file descriptor limit");
    }
}

/// Makes this process use small pages, so that a thread's heap costs only what it touches.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}

/// Returns a token that SIGTERM or SIGINT cancels.
pub fn listen_for_shutdown() -> std::io::Result<CancellationToken> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let token = CancellationToken::new();
    let guard = token.clone().drop_guard();
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        drop(guard);
    });
    Ok(token)
}

/// The user and system time of this process.
pub fn get_cpu_time() -> std::time::Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

/// The peak resident size of this process, or 0 without `/proc`. `getrusage` would include the
/// parent's size at the time of the fork.
pub fn get_peak_memory_bytes() -> u64 {
    read_status_bytes("VmHWM:")
}

/// The resident size of this process without its mapped files, or 0 without `/proc`.
pub fn get_anonymous_memory_bytes() -> u64 {
    read_status_bytes("RssAnon:")
}

fn read_status_bytes(prefix: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let value = status.lines().find_map(|line| line.strip_prefix(prefix));
    let kibibytes = value.and_then(|value| value.split_whitespace().next()?.parse::<u64>().ok());
    kibibytes.unwrap_or_default() * 1024
}

/// The cores on which the calling thread may run.
#[cfg(target_os = "linux")]
pub fn list_cores() -> std::io::Result<Vec<usize>> {
    let set = rustix::thread::sched_getaffinity(None)?;
    let cores = 0..rustix::thread::CpuSet::MAX_CPU;
    Ok(cores.filter(|&core| set.is_set(core)).collect())
}

/// Restricts every thread of process `pid`, and the threads that they start, to `cores`.
#[cfg(target_os = "linux")]
pub fn pin_process(pid: u32, cores: &[usize]) -> std::io::Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    for entry in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread_id = entry?.file_name().to_string_lossy().parse().ok();
        let thread_id = thread_id.and_then(rustix::process::Pid::from_raw);
        match rustix::thread::sched_setaffinity(thread_id, &set) {
            // The thread has exited.
            Err(rustix::io::Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub fn list_cores() -> std::io::Result<Vec<usize>> {
    Err(std::io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub fn pin_process(_pid: u32, _cores: &[usize]) -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}
