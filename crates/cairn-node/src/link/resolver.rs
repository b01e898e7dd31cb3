//! Turns host names into IP addresses, without ever making the caller wait.
//!
//! A robot's name server is reachable only during a pass, if at all. So the last answer stays valid until a new one
//! replaces it, and each lookup has its own thread, where a timeout delays neither another name nor the store.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::address::LinkAddress;

const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_LOOKUP_COUNT: usize = 128;
/// Each address of a peer is sent beacons, and dialed in turn.
const MAX_ADDRESS_COUNT: usize = 4;

type LookUp = fn(&str, u16) -> io::Result<Vec<SocketAddr>>;

#[derive(Default)]
struct Entry {
    addresses: Vec<SocketAddr>,
    due_at: Option<Instant>,
    is_running: bool,
    has_failed: bool,
}

#[derive(Clone)]
pub struct Resolver {
    entries: Arc<Mutex<HashMap<LinkAddress, Entry>>>,
    changed: Arc<Notify>,
    look_up: LookUp,
}

impl Default for Resolver {
    fn default() -> Self {
        let look_up: LookUp = |name, port| Ok((name, port).to_socket_addrs()?.collect());
        Self { entries: Arc::default(), changed: Arc::default(), look_up }
    }
}

impl Resolver {
    /// Returns what is known of `address` now, and starts a lookup if one is due.
    pub fn resolve_address(&self, address: &LinkAddress) -> Vec<SocketAddr> {
        let (name, port) = match address {
            LinkAddress::Ip(address) => return vec![*address],
            LinkAddress::Host { name, port } => (name.clone(), *port),
        };
        let mut entries = self.entries.lock();
        let running_count = entries.values().filter(|entry| entry.is_running).count();
        let entry = entries.entry(address.clone()).or_default();
        if !entry.is_running && entry.due_at <= Some(Instant::now()) && running_count < MAX_LOOKUP_COUNT {
            let resolver = self.clone();
            let address = address.clone();
            let look_up = move || resolver.record_result(&address, (resolver.look_up)(&name, port));
            entry.is_running = std::thread::Builder::new().name("cairn-resolver".into()).spawn(look_up).is_ok();
        }
        entry.addresses.clone()
    }

    /// Completes when a name has new addresses.
    pub async fn wait_for_change(&self) {
        self.changed.notified().await;
    }

    fn record_result(&self, address: &LinkAddress, result: io::Result<Vec<SocketAddr>>) {
        let mut entries = self.entries.lock();
        let entry = entries.entry(address.clone()).or_default();
        entry.is_running = false;
        let had_failed = std::mem::replace(&mut entry.has_failed, result.is_err());
        entry.due_at = Some(Instant::now() + if result.is_ok() { REFRESH_INTERVAL } else { RETRY_INTERVAL });
        match result {
            Ok(mut addresses) => {
                addresses.truncate(MAX_ADDRESS_COUNT);
                if addresses != entry.addresses {
                    entry.addresses = addresses;
                    self.changed.notify_one();
                }
            }
            Err(error) if !had_failed => tracing::warn!(%address, %error, "cannot resolve a peer's host name"),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn last_answer_survives_a_failed_lookup() {
        let resolver = Resolver { look_up: |_, port| Ok(vec![([127, 0, 0, 1], port).into()]), ..Resolver::default() };
        let address = "north.test:7701".parse().unwrap();
        assert_eq!(resolver.resolve_address(&address), []);
        resolver.wait_for_change().await;
        resolver.record_result(&address, Err(io::ErrorKind::TimedOut.into()));
        assert_eq!(resolver.resolve_address(&address), [([127, 0, 0, 1], 7701).into()]);
    }
}
