//! Observes the crash of a worker's process before it ends, so that the leader can tell it from a restart.

use std::ffi::c_int;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::time::Duration;

use stagedex_build::ProcessHealth;
use tokio::sync::watch;

use crate::system;

/// An abort or a failed allocation raises SIGABRT, and a stack overflow SIGSEGV.
const FATAL_SIGNALS: [c_int; 4] = [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL];

/// How long the thread that received a fatal signal waits while other threads send the report.
const REPORT_DURATION: Duration = Duration::from_millis(500);

const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(50);

struct HandlerState {
    /// Wakes the monitor's thread.
    socket: UnixStream,
    previous_actions: Vec<(c_int, libc::sigaction)>,
}

static HANDLER_STATE: OnceLock<HandlerState> = OnceLock::new();

/// Returns the health of this process, which a thread keeps current. A process may call it once.
pub(super) fn start_health_monitor(
    memory_limit_bytes: u64,
) -> io::Result<watch::Sender<ProcessHealth>> {
    // The kernel kills the process before it reaches a `--memory-limit` above the container's limit.
    let max_bytes = memory_limit_bytes.min(system::get_memory_bytes() / 10 * 9);
    let (handler_socket, monitor_socket) = UnixStream::pair()?;
    monitor_socket.set_read_timeout(Some(MEMORY_CHECK_INTERVAL))?;
    let health = watch::Sender::default();
    let sender = health.clone();
    let thread = std::thread::Builder::new().name("health".into());
    thread.spawn(move || monitor_health(monitor_socket, max_bytes, &sender))?;
    install_handlers(handler_socket)?;
    Ok(health)
}

fn monitor_health(mut socket: UnixStream, max_bytes: u64, health: &watch::Sender<ProcessHealth>) {
    while socket.read(&mut [0]).is_err() {
        let current = if system::get_anonymous_memory_bytes() > max_bytes {
            ProcessHealth::OverMemoryLimit
        } else {
            ProcessHealth::Healthy
        };
        health.send_if_modified(|value| std::mem::replace(value, current) != current);
    }
    health.send_replace(ProcessHealth::Aborting);
    // A signal from another process is not repeated when its handler returns.
    std::thread::sleep(REPORT_DURATION * 4);
    std::process::abort();
}

fn install_handlers(socket: UnixStream) -> io::Result<()> {
    // SAFETY: All fields of `sigaction` may be zero.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    let mut previous_actions = Vec::from(FATAL_SIGNALS.map(|signal| (signal, action)));
    action.sa_sigaction = handle_fatal_signal as extern "C" fn(c_int) as usize;
    // After a stack overflow, only the alternate stack has room.
    action.sa_flags = libc::SA_ONSTACK;
    for (signal, previous) in &mut previous_actions {
        // SAFETY: Both pointers are valid, and the handler makes only async-signal-safe calls.
        if unsafe { libc::sigaction(*signal, &raw const action, previous) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    let state = HandlerState {
        socket,
        previous_actions,
    };
    let create_error = |_| io::Error::other("the health monitor is already running");
    HANDLER_STATE.set(state).map_err(create_error)
}

/// Wakes the monitor, waits for its report, and restores the previous handlers. They end the process,
/// because `abort` and a faulting instruction both raise their signal again.
extern "C" fn handle_fatal_signal(_: c_int) {
    let Some(state) = HANDLER_STATE.get() else {
        return;
    };
    // SAFETY: The three functions are async-signal-safe, and all pointers are valid or may be null.
    unsafe {
        libc::write(state.socket.as_raw_fd(), [0u8].as_ptr().cast(), 1);
        libc::poll(
            std::ptr::null_mut(),
            0,
            REPORT_DURATION.as_millis() as c_int,
        );
        for (signal, action) in &state.previous_actions {
            libc::sigaction(*signal, action, std::ptr::null_mut());
        }
    }
}
