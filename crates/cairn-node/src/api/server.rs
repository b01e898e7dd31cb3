//! Accepts HTTP/1.1 connections, with TLS if it is configured.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::NodeHandle;
use crate::config::{Config, TlsFiles};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also closes idle connections. It exceeds the 90 s for which common clients pool them, so that the client closes first.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Per connection and direction. It also bounds a request's head. A put in progress holds about four such buffers.
const MAX_BUFFER_BYTES: usize = 128 << 10;

pub struct Server {
    router: Router,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub fn new(node: NodeHandle, config: &Config) -> Result<Self> {
        let tls = config.api.tls.as_ref().map(load_tls_acceptor).transpose()?;
        Ok(Self { router: super::build_router(node, config), tls })
    }

    /// Serves until `shutdown` completes, and then gives requests in progress [`SHUTDOWN_TIMEOUT`] to finish.
    pub async fn serve(self, listener: TcpListener, shutdown: impl Future<Output = ()>) {
        let (graceful, mut connections, mut shutdown) = (GracefulShutdown::new(), JoinSet::new(), pin!(shutdown));
        loop {
            tokio::select! {
                () = &mut shutdown => break,
                Some(result) = connections.join_next() => tracing::trace!(?result, "an API connection ended"),
                result = listener.accept() => match result {
                    Ok((stream, _)) => {
                        let (router, tls) = (self.router.clone(), self.tls.clone());
                        connections.spawn(serve_connection(stream, router, tls, graceful.watcher()));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an API connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
        drop(listener);
        let _ = timeout(SHUTDOWN_TIMEOUT, graceful.shutdown()).await;
        connections.shutdown().await;
    }
}

async fn serve_connection(stream: TcpStream, router: Router, tls: Option<TlsAcceptor>, watcher: Watcher) -> Result<()> {
    stream.set_nodelay(true)?;
    let stream = match tls {
        Some(acceptor) => Either::Left(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??),
        None => Either::Right(stream),
    };
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .half_close(true)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    Ok(watcher.watch(connection).await?)
}

fn load_tls_acceptor(TlsFiles { certificate, key }: &TlsFiles) -> Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read api.tls.certificate {}", certificate.display()))?;
    let key =
        PrivateKeyDer::from_pem_file(key).with_context(|| format!("cannot read api.tls.key {}", key.display()))?;
    #[allow(deprecated, reason = "the project uses ring, which lacks post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("api.tls.certificate and api.tls.key are not a valid pair")?;
    Ok(Arc::new(config).into())
}
