//! A node as an operating-system process: logs, the API listener, signals and panics.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, panic, process, thread};

use anyhow::{Context, Result};
use cairn_model::fleet::Role;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::LogFormat;
use crate::fleet::Bundle;
use crate::log_queue::LogQueue;
use crate::{Daemon, api};

const LOG_FILTER_VARIABLE: &str = "CAIRN_LOG";
pub(crate) const API_THREAD_NAME: &str = "cairn-api";
const API_BLOCKING_THREAD_COUNT: usize = 8;
/// A robot returns a larger allocation to the system as soon as it is freed. After repeated large queries that saves
/// 10 MB, and it costs them a tenth of their time: see journal/query-stages.md.
const ROBOT_KEPT_ALLOCATION_KIB: std::ffi::c_long = 512;
/// How long requests in progress may delay a stop.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the queued log lines may delay an exit.
const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// The one line of JSON that a node prints on standard output, once it takes requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadyMessage {
    pub api_url: String,
    pub link_address: SocketAddr,
}

#[derive(Debug, PartialEq)]
enum StopCause {
    Signal,
    StdinClosed,
    RestartRequested,
}

/// Runs the node of `bundle_directory` on the main thread until SIGTERM or SIGINT. If the node needs a restart, the process
/// executes itself again, as it does to rebuild a damaged index.
pub fn run_process(bundle_directory: &Path, exits_on_stdin_close: bool) -> Result<()> {
    // The allocator asks for huge pages, which cost a node megabytes per thread: see journal/daemon.md.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    let bundle = Bundle::load(bundle_directory)?;
    if bundle.assembler.get_fleet().get_role(bundle.id) == Some(Role::Robot) {
        mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, ROBOT_KEPT_ALLOCATION_KIB);
    }
    let log = LogQueue::start_writer(io::stderr())?;
    initialize_logging(bundle.config.log_format, log.clone())?;
    exit_on_panic(log.clone());
    cairn_store::sync_copied_files(bundle_directory, &bundle.config.data_directory);
    // Each connection may wait for the object store, and none of those waits may delay a query.
    let blocking_thread_count = API_BLOCKING_THREAD_COUNT
        + if bundle.config.archive.is_some() { api::MAX_CONNECTION_COUNT as usize } else { 0 };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(blocking_thread_count).thread_name(API_THREAD_NAME).enable_all();
    let cause = builder.build()?.block_on(serve_requests(bundle, exits_on_stdin_close));
    let is_log_written = log.wait_until_written(LOG_FLUSH_TIMEOUT);
    let result = cause.and_then(|cause| if cause == StopCause::RestartRequested { restart_process() } else { Ok(()) });
    if result.is_err() && !is_log_written {
        // The caller would block on printing the error.
        process::exit(1);
    }
    result
}

/// Returns only after a failure.
fn restart_process() -> Result<()> {
    // Once an installation has replaced or removed the executable, its path does not exist, but Linux still has the file.
    let path = env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| PathBuf::from("/proc/self/exe"));
    let mut arguments = env::args_os();
    let error = process::Command::new(&path).arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    Err(error).with_context(|| format!("cannot restart {} to open the store again", path.display()))
}

async fn serve_requests(bundle: Bundle, exits_on_stdin_close: bool) -> Result<StopCause> {
    let config = bundle.config.clone();
    let daemon = Daemon::start(bundle)?;
    let server = api::Server::new(daemon.handle().clone(), &config)?;
    let listen = config.api.listen;
    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot bind api.listen {listen}"))?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);

    let scheme = if config.api.tls.is_some() { "https" } else { "http" };
    let (api_url, link_address) = (format!("{scheme}://{}", listener.local_addr()?), daemon.link_address());
    tracing::info!(node = config.name, api_url, %link_address, "started");
    // A supervisor may have closed standard output, or have stopped reading it.
    let ready_line = serde_json::to_string(&ReadyMessage { api_url, link_address })?;
    let (mark_printed, printed) = oneshot::channel();
    thread::spawn(move || mark_printed.send(writeln!(io::stdout(), "{ready_line}")));
    let _ = tokio::time::timeout(LOG_FLUSH_TIMEOUT, printed).await;

    let (stop_server, server_stopped) = oneshot::channel::<()>();
    let serving = tokio::spawn(server.serve(listener, async { drop(server_stopped.await) }));
    let cause = tokio::select! {
        biased;
        _ = terminate.recv() => StopCause::Signal,
        _ = interrupt.recv() => StopCause::Signal,
        () = wait_for_stdin_close(), if exits_on_stdin_close => StopCause::StdinClosed,
        () = daemon.wait_for_restart_request() => StopCause::RestartRequested,
    };
    if cause == StopCause::RestartRequested {
        // The handlers would discard a signal that arrives before the new program runs.
        for number in [libc::SIGTERM, libc::SIGINT] {
            // SAFETY: the call installs no handler.
            unsafe { libc::signal(number, libc::SIG_DFL) };
        }
    }
    tracing::info!(?cause, "stopping");
    drop(stop_server);
    let _ = tokio::time::timeout(DRAIN_TIMEOUT, serving).await;
    Ok(cause)
}

/// Reads on a detached thread, because a blocked read on one of the runtime's would delay its shutdown for ever.
async fn wait_for_stdin_close() {
    let (sender, receiver) = oneshot::channel();
    thread::spawn(|| sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    let _ = receiver.await;
}

fn initialize_logging(format: LogFormat, log: Arc<LogQueue>) -> Result<()> {
    let filter = env::var(LOG_FILTER_VARIABLE).unwrap_or_else(|_| "info,object_store=warn".into());
    let filter: Targets = filter.parse().with_context(|| format!("{LOG_FILTER_VARIABLE} {filter:?} is invalid"))?;
    let layer = tracing_subscriber::fmt::layer().with_writer(log).with_target(false).log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    Ok(tracing_subscriber::registry().with(layer).with(filter).try_init()?)
}

/// A panic in a request fails that request. Anywhere else it may have broken an invariant, and a restart from the disk
/// is the only safe way to continue.
fn exit_on_panic(log: Arc<LogQueue>) {
    panic::set_hook(Box::new(move |info| {
        let (thread, backtrace) = (thread::current(), Backtrace::capture());
        let frames =
            if backtrace.status() == BacktraceStatus::Captured { backtrace.to_string() } else { String::new() };
        log.push_line(format!("thread '{}' {info}\n{frames}", thread.name().unwrap_or("<unnamed>")).as_bytes());
        // A panic of the main thread outside a request ends the process too.
        log.wait_until_written(LOG_FLUSH_TIMEOUT);
        if !matches!(thread.name(), Some("main" | API_THREAD_NAME)) {
            process::exit(101);
        }
    }));
}
