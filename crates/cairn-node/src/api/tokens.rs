//! The node's API tokens, which follow `node.toml` without a restart.
//!
//! A request that arrives [`RELOAD_INTERVAL`] or more after the last check reads the file first, so an idle node does no
//! work. An invalid file leaves the previous tokens in force, and is reported in the log and the status.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use tokio::sync::Mutex;

use crate::config::{Config, Scope, Token};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// How long a slow disk may delay a request. The reload then finishes in the background.
const RELOAD_TIMEOUT: Duration = Duration::from_millis(100);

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
            // A syntax error quotes its line, which may hold a secret, after the message's first line.
            Err(error) => {
                Self { holders: self.holders.clone(), problem: format!("{error:#}").lines().next().map(String::from) }
            }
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
    checked_at: Mutex<Instant>,
    /// Held by the reload in progress, so that a hung disk takes one thread at most.
    reloading: Arc<Mutex<()>>,
}

impl Tokens {
    pub fn new(config: &Config) -> Self {
        Self {
            current: Arc::new(ArcSwap::from_pointee(TokenSet::new(&config.api.tokens))),
            path: config.path.clone(),
            checked_at: Mutex::new(Instant::now()),
            reloading: Arc::default(),
        }
    }

    pub async fn find_holder(&self, secret: &str) -> Option<Holder> {
        self.reload_if_due().await;
        let hash = blake3::hash(secret.as_bytes());
        self.current.load().holders.iter().find(|(expected, _)| *expected == hash).map(|(_, holder)| holder.clone())
    }

    /// Returns a warning for the status while the file is invalid. Any token may read that, so it quotes nothing.
    pub fn get_warning(&self) -> Option<String> {
        let is_invalid = self.current.load().problem.is_some();
        is_invalid.then(|| {
            "node.toml is invalid, so the previous tokens stay in force and a restart would fail; see the log".into()
        })
    }

    async fn reload_if_due(&self) {
        let Some(path) = &self.path else { return };
        // Concurrent requests wait here, so that none passes with a token that the file no longer has.
        let mut checked_at = self.checked_at.lock().await;
        if checked_at.elapsed() < RELOAD_INTERVAL {
            return;
        }
        *checked_at = Instant::now();
        let Ok(permit) = self.reloading.clone().try_lock_owned() else { return };
        let (current, path) = (self.current.clone(), path.clone());
        let reload = tokio::task::spawn_blocking(move || {
            current.store(Arc::new(current.load().read_successor(&path)));
            drop(permit);
        });
        let _ = tokio::time::timeout(RELOAD_TIMEOUT, reload).await;
    }
}
