//! Accepts HTTP/1.1 connections, with TLS if it is configured.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::http::{Request, StatusCode};
use futures_util::TryFutureExt;
use futures_util::future::BoxFuture;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use rustix::process::Resource::Nofile;
use rustix::process::{Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::connections::ConnectionTable;
use super::metering::{MeteredStream, MeteredTlsStream, meter_response};
use super::tls::ApiCertificate;
use super::write_order::{OrderingListener, Writer};
use crate::NodeHandle;
use crate::config::Config;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also closes idle connections. It exceeds the 90 s for which common clients pool them, so that the client closes first.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Per connection and direction. It also bounds a request's head. A put in progress holds about four such buffers.
const MAX_BUFFER_BYTES: usize = 128 << 10;
pub(crate) const MAX_CONNECTION_COUNT: u64 = 512;
const MIN_CONNECTION_COUNT: u64 = 8;
/// For the store, the links, the runtimes and the archive's connections.
const RESERVED_DESCRIPTOR_COUNT: u64 = 160;
/// Its socket, and the temporary file of a chunked put.
const DESCRIPTORS_PER_CONNECTION: u64 = 2;
/// The limits of [`ConnectionTable`].
const MEMORY_LIMIT_BYTES: u64 = 64 << 20;
const TEMPORARY_FILE_LIMIT_BYTES: u64 = 256 << 20;
/// While every connection makes progress, a new one waits this long for the next attempt to make room.
const ROOM_RETRY_DELAY: Duration = Duration::from_millis(50);
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub struct Server {
    router: Router,
    background_task: BoxFuture<'static, ()>,
    tls: Option<TlsAcceptor>,
    table: Arc<ConnectionTable>,
    max_connection_count: usize,
}

/// Raises the process's soft limit on file descriptors to its hard limit, and returns the connections that fit in it.
fn compute_max_connection_count() -> usize {
    let _ = setrlimit(Nofile, Rlimit { current: getrlimit(Nofile).maximum, ..getrlimit(Nofile) });
    let descriptor_count = getrlimit(Nofile).current.unwrap_or(u64::MAX).saturating_sub(RESERVED_DESCRIPTOR_COUNT);
    (descriptor_count / DESCRIPTORS_PER_CONNECTION).clamp(MIN_CONNECTION_COUNT, MAX_CONNECTION_COUNT) as usize
}

impl Server {
    pub fn new(node: NodeHandle, config: &Config) -> Result<Self> {
        let temporary_file_bytes = TEMPORARY_FILE_LIMIT_BYTES.max(2 * u64::from(config.max_payload_bytes));
        let certificate = config.api.tls.as_ref().map(ApiCertificate::load).transpose()?;
        let expires_at = certificate.as_ref().and_then(|certificate| certificate.expires_at);
        let (router, background_task) = super::build_router(node, config, expires_at);
        Ok(Self {
            router,
            background_task,
            tls: certificate.map(|certificate| certificate.acceptor),
            table: ConnectionTable::new(MEMORY_LIMIT_BYTES, temporary_file_bytes),
            max_connection_count: compute_max_connection_count(),
        })
    }

    /// Serves until `shutdown` completes, and then gives requests in progress [`SHUTDOWN_TIMEOUT`] to finish.
    pub async fn serve(self, listener: TcpListener, shutdown: impl Future<Output = ()>) {
        let (graceful, mut tasks, mut shutdown) = (GracefulShutdown::new(), JoinSet::new(), pin!(shutdown));
        let mut stall_checks = tokio::time::interval(STALL_CHECK_INTERVAL);
        stall_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let background_task = tokio::spawn(self.background_task);
        let (listener, mut waiting_stream) = (OrderingListener::new(listener), None);
        loop {
            if let Some((stream, writer)) = waiting_stream.take_if(|_| tasks.len() < self.max_connection_count) {
                let (router, tls, watcher) = (self.router.clone(), self.tls.clone(), graceful.watcher());
                let connection = self.table.add_connection();
                tasks.spawn(async move {
                    let stream = MeteredStream { stream, connection: connection.clone() };
                    tokio::select! {
                        biased;
                        () = connection.wait_until_closing() => tracing::debug!("closed an idle or slow API connection"),
                        result = serve_connection(stream, writer, router, tls, watcher) => tracing::trace!(?result, "an API connection ended"),
                    }
                });
            } else if waiting_stream.is_some() {
                self.table.make_room(self.max_connection_count);
            }
            tokio::select! {
                () = &mut shutdown => break,
                Some(_) = tasks.join_next() => {}
                _ = stall_checks.tick(), if !tasks.is_empty() => self.table.close_stalled(),
                () = tokio::time::sleep(ROOM_RETRY_DELAY), if waiting_stream.is_some() => {}
                result = listener.accept_connection(), if waiting_stream.is_none() => match result {
                    Ok(accepted) => waiting_stream = Some(accepted),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an API connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
        drop(listener);
        let _ = timeout(SHUTDOWN_TIMEOUT, graceful.shutdown()).await;
        tasks.shutdown().await;
        background_task.abort();
        let _ = background_task.await;
    }
}

async fn serve_connection(
    stream: MeteredStream,
    writer: Writer,
    router: Router,
    tls: Option<TlsAcceptor>,
    watcher: Watcher,
) -> Result<()> {
    stream.stream.lock().set_nodelay(true)?;
    let connection = stream.connection.clone();
    let stream = match tls {
        Some(acceptor) => Either::Left(MeteredTlsStream(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??)),
        None => Either::Right(stream),
    };
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        let (connection, request_guard) = (connection.clone(), connection.begin_request());
        request.extensions_mut().insert(connection.clone());
        let writer = writer.bind_request(request.headers());
        request.extensions_mut().insert(writer);
        router.call(request).map_ok(move |response| {
            if response.status() != StatusCode::UNAUTHORIZED {
                connection.mark_accepted();
            }
            meter_response(response, &connection, request_guard)
        })
    });
    let serving = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .half_close(true)
        .serve_connection(TokioIo::new(stream), service);
    Ok(watcher.watch(serving).await?)
}
