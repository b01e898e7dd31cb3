//! Turns host names into IP addresses, without ever making the caller wait.
//!
//! A robot's name server is reachable only during a pass, if at all. So the last answer stays valid until a new one
//! replaces it, also across a restart, and each lookup has its own thread, where a timeout delays neither another name nor the store.
//!
//! While it is offline, a router may answer every name with its own address. So the address that last gave a link stays in
//! use until another one does, and a failed dial makes a new lookup due.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::address::LinkAddress;
use crate::fleet::files::replace_file;

const FILE_NAME: &str = "addresses.json";
const LINKED_FILE_NAME: &str = "linked-addresses.json";
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_LOOKUP_COUNT: usize = 128;
/// Each address of a peer is sent beacons, and dialed in turn.
const MAX_ADDRESS_COUNT: usize = 4;

type LookUp = fn(&str, u16) -> io::Result<Vec<SocketAddr>>;

#[derive(Default)]
struct Entry {
    addresses: Vec<SocketAddr>,
    /// The last one that gave a link. `addresses` may no longer have it.
    linked_address: Option<SocketAddr>,
    finished_at: Option<Instant>,
    due_at: Option<Instant>,
    is_running: bool,
    has_failed: bool,
}

/// Some addresses for each name.
struct AddressFile {
    path: PathBuf,
    saved: HashMap<LinkAddress, BTreeSet<SocketAddr>>,
}

impl AddressFile {
    /// An unreadable file counts as empty.
    fn load(path: PathBuf) -> Self {
        let saved = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default();
        Self { path, saved }
    }

    /// After a failure, the next answer for `address` tries again.
    fn save_answer(&mut self, address: &LinkAddress, answer: BTreeSet<SocketAddr>) {
        if self.saved.get(address) == Some(&answer) {
            return;
        }
        let mut answers = self.saved.clone();
        answers.insert(address.clone(), answer);
        match replace_file(&self.path, &serde_json::to_vec(&answers).expect("addresses are valid JSON")) {
            Ok(()) => self.saved = answers,
            Err(error) => tracing::warn!(%address, "cannot save the answer for a host name: {error:#}"),
        }
    }
}

#[derive(Clone)]
pub struct Resolver {
    entries: Arc<Mutex<HashMap<LinkAddress, Entry>>>,
    changed: Arc<Notify>,
    look_up: LookUp,
    /// Has its own lock, so that no caller waits for the disk.
    file: Arc<Mutex<AddressFile>>,
    linked_file: Arc<Mutex<AddressFile>>,
}

impl Resolver {
    /// Starts with the answers that were saved in `data_directory`, or with none if that file is unreadable.
    pub fn load(data_directory: &Path) -> Self {
        let [file, linked_file] =
            [FILE_NAME, LINKED_FILE_NAME].map(|name| AddressFile::load(data_directory.join(name)));
        let mut entries = HashMap::<_, Entry>::new();
        for (address, answer) in &file.saved {
            entries.entry(address.clone()).or_default().addresses.extend(answer);
        }
        for (address, linked) in &linked_file.saved {
            entries.entry(address.clone()).or_default().linked_address = linked.first().copied();
        }
        Self {
            entries: Arc::new(Mutex::new(entries)),
            changed: Arc::default(),
            look_up: |name, port| Ok((name, port).to_socket_addrs()?.collect()),
            file: Arc::new(Mutex::new(file)),
            linked_file: Arc::new(Mutex::new(linked_file)),
        }
    }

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
        let superseded = entry.linked_address.filter(|linked| !entry.addresses.contains(linked));
        entry.addresses.iter().copied().chain(superseded).collect()
    }

    /// Notes a link with the peer named `address`, which is at `remote_address`.
    pub fn record_link(&self, address: &LinkAddress, remote_address: SocketAddr) {
        let mut entries = self.entries.lock();
        let Some(entry) = entries.get_mut(address).filter(|entry| entry.addresses.contains(&remote_address)) else {
            return;
        };
        if entry.linked_address.replace(remote_address) != Some(remote_address) {
            let (resolver, address) = (self.clone(), address.clone());
            tokio::task::spawn_blocking(move || resolver.save_linked_address(&address));
        }
    }

    /// Reads the address under the file's lock, so that the newest is saved last.
    fn save_linked_address(&self, address: &LinkAddress) {
        let mut file = self.linked_file.lock();
        let linked_address = self.entries.lock()[address].linked_address;
        file.save_answer(address, linked_address.into_iter().collect());
    }

    /// Makes the next lookup of `address` due as after a failed one.
    pub fn record_failed_dial(&self, address: &LinkAddress) {
        if let Some(entry) = self.entries.lock().get_mut(address) {
            entry.due_at = entry.finished_at.map(|finished_at| finished_at + RETRY_INTERVAL);
        }
    }

    /// Completes when a name has new addresses.
    pub async fn wait_for_change(&self) {
        self.changed.notified().await;
    }

    fn record_result(&self, address: &LinkAddress, result: io::Result<Vec<SocketAddr>>) {
        let answer = result.as_ref().ok().map(|addresses| addresses.iter().take(MAX_ADDRESS_COUNT).copied().collect());
        self.update_entry(address, result);
        if let Some(answer) = answer {
            self.file.lock().save_answer(address, answer);
        }
    }

    fn update_entry(&self, address: &LinkAddress, result: io::Result<Vec<SocketAddr>>) {
        let mut entries = self.entries.lock();
        let entry = entries.entry(address.clone()).or_default();
        (entry.is_running, entry.finished_at) = (false, Some(Instant::now()));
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
        let directory = tempfile::tempdir().unwrap();
        let look_up: LookUp = |_, port| Ok(vec![([127, 0, 0, 1], port).into()]);
        let resolver = Resolver { look_up, ..Resolver::load(directory.path()) };
        let address = "north.test:7701".parse().unwrap();
        assert_eq!(resolver.resolve_address(&address), []);
        resolver.wait_for_change().await;
        resolver.record_result(&address, Err(io::ErrorKind::TimedOut.into()));
        assert_eq!(resolver.resolve_address(&address), [([127, 0, 0, 1], 7701).into()]);
    }

    #[tokio::test]
    async fn linked_address_stays_until_another_gives_a_link() {
        let directory = tempfile::tempdir().unwrap();
        let resolver =
            Resolver { look_up: |_, _| Err(io::ErrorKind::TimedOut.into()), ..Resolver::load(directory.path()) };
        let name = "north.test:7701".parse().unwrap();
        let [first, second, unlisted] = [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 7701)));
        resolver.record_result(&name, Ok(vec![first]));
        resolver.record_link(&name, first);
        resolver.record_result(&name, Ok(vec![second]));
        resolver.record_link(&name, unlisted);
        assert_eq!(resolver.resolve_address(&name), [second, first]);
        resolver.record_link(&name, second);
        assert_eq!(resolver.resolve_address(&name), [second]);
    }

    #[test]
    fn last_answer_of_each_name_survives_restarts_without_a_name_server() {
        let directory = tempfile::tempdir().unwrap();
        let restart =
            || Resolver { look_up: |_, _| Err(io::ErrorKind::TimedOut.into()), ..Resolver::load(directory.path()) };
        let names = ["north.test:7701", "south.test:7701"].map(|text| text.parse().unwrap());
        let build_answer = |host| vec![SocketAddr::from(([127, 0, 0, host], 7701))];
        for (name, host) in [(&names[0], 1), (&names[1], 2), (&names[0], 3)] {
            let resolver = restart();
            resolver.record_result(name, Ok(build_answer(host)));
            resolver.record_result(name, Err(io::ErrorKind::TimedOut.into()));
        }
        assert_eq!(names.map(|name| restart().resolve_address(&name)), [3, 2].map(build_answer));
    }
}
