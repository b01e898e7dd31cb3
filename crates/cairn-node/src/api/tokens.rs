//! The node's API tokens, which follow `node.toml` without a restart.
//!
//! A request that arrives [`RELOAD_INTERVAL`] or more after the last check reads the file first, so an idle node does no
//! work. An invalid file leaves the previous tokens in force, and is reported in the log and the status.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use axum::http::StatusCode;
use tokio::sync::{Mutex, oneshot};

use super::problem::{ApiError, ApiResult};
use crate::config::{Config, Scope, Token};
use crate::process::API_THREAD_NAME;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// How long a slow disk may delay a request. The request is then refused, because its token may have been removed.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(5);

/// Who has sent a request.
#[derive(Clone, PartialEq)]
pub struct Holder {
    pub name: Arc<str>,
    pub scope: Scope,
}

struct TokenSet {
    /// By the hash of the secret, because `blake3::Hash` compares in constant time and hides a secret's length.
    holders: Vec<(blake3::Hash, Holder)>,
    /// Why the file's tokens are not in force.
    problem: Option<String>,
}

impl TokenSet {
    fn new(tokens: &[Token]) -> Self {
        let holders = tokens.iter().zip(1..).map(|(token, number)| {
            let name = token.name.clone().unwrap_or_else(|| format!("entry {number}"));
            (blake3::hash(token.secret.as_bytes()), Holder { name: name.into(), scope: token.scope })
        });
        Self { holders: holders.collect(), problem: None }
    }

    fn read_successor(&self, path: &Path) -> Self {
        let successor = match Config::load(path) {
            Ok(config) => Self::new(&config.api.tokens),
            Err(error) => Self { holders: self.holders.clone(), problem: Some(format!("{error:#}")) },
        };
        if let Some(problem) = successor.problem.as_ref().filter(|_| successor.problem != self.problem) {
            tracing::error!(problem, "keeping the previous API tokens");
        } else if successor.holders != self.holders {
            let names: Vec<_> = successor.holders.iter().map(|(_, holder)| &*holder.name).collect();
            tracing::info!(?names, "reloaded the API tokens");
        }
        successor
    }
}

pub struct Tokens {
    current: Arc<ArcSwap<TokenSet>>,
    path: Option<PathBuf>,
    /// When the last finished reload began. The one in progress holds the lock, so a hung disk takes one thread at most.
    checked_at: Arc<Mutex<Instant>>,
}

impl Tokens {
    pub fn new(config: &Config) -> Self {
        Self {
            current: Arc::new(ArcSwap::from_pointee(TokenSet::new(&config.api.tokens))),
            path: config.path.clone(),
            checked_at: Arc::new(Mutex::new(Instant::now())),
        }
    }

    pub async fn find_holder(&self, secret: &str) -> ApiResult<Option<Holder>> {
        if !matches!(tokio::time::timeout(RELOAD_TIMEOUT, self.reload_if_due()).await, Ok(Ok(()))) {
            let detail = format!("the node could not read api.tokens from node.toml within {RELOAD_TIMEOUT:?}");
            return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, detail));
        }
        let hash = blake3::hash(secret.as_bytes());
        Ok(self.current.load().holders.iter().find(|(expected, _)| *expected == hash).map(|(_, holder)| holder.clone()))
    }

    /// Returns a warning for the status while the file is invalid. Any token may read that, so it quotes nothing.
    pub fn get_warning(&self) -> Option<String> {
        let is_invalid = self.current.load().problem.is_some();
        is_invalid.then(|| {
            "node.toml is invalid, so the previous tokens stay in force and a restart would fail; see the log".into()
        })
    }

    async fn reload_if_due(&self) -> anyhow::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let arrived_at = Instant::now();
        // Concurrent requests wait here, so that none passes with a token that the file no longer has.
        let mut checked_at = self.checked_at.clone().lock_owned().await;
        if arrived_at.duration_since(*checked_at) < RELOAD_INTERVAL {
            return Ok(());
        }
        let (current, path, (sender, reloaded)) = (self.current.clone(), path.clone(), oneshot::channel());
        // The runtime's blocking threads may all be busy with the store.
        thread::Builder::new().name(API_THREAD_NAME.into()).spawn(move || {
            let started_at = Instant::now();
            current.store(Arc::new(current.load().read_successor(&path)));
            *checked_at = started_at;
            sender.send(())
        })?;
        Ok(reloaded.await?)
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;

    /// Opening a FIFO blocks as a hung disk does, until something writes to it.
    #[tokio::test]
    async fn no_token_passes_while_the_file_is_being_read() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let config = Config { path: Some(path.clone()), ..Config::new("robot", 1 << 20) };
        let (tokens, secret) = (Tokens::new(&config), &config.api.tokens[0].secret);
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let result = tokens.find_holder(secret).await;
        let edited = Config::new("robot", 1 << 20).to_toml().unwrap();
        // The reload that the next request starts reads a plain file.
        let fifo_path = path.with_extension("fifo");
        std::fs::rename(&path, &fifo_path).unwrap();
        std::fs::write(&path, &edited).unwrap();
        std::fs::write(&fifo_path, &edited).unwrap();
        assert!(result.is_err());
        assert!(matches!(tokens.find_holder(secret).await, Ok(None)));
    }
}
