//! Starts and stops the threads of one node: the store's, the driver's and the links'.
//!
//! The links have their own runtime, so that neither their packets nor their disk access can delay a query.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use arc_swap::ArcSwap;
use bytes::Bytes;
use cairn_core::Node;
use cairn_core::config::{BudgetConfig, NodeConfig};
use cairn_core::driver::Event;
use cairn_model::fleet::Role;
use cairn_model::storage::StorageClass;
use cairn_store::{Notice, OwnerFleet, StoreConfig};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, Semaphore, oneshot, watch};

use crate::archive::{ArchiveContext, OpenedStore, open_store};
use crate::capacity::{ARCHIVE_POLL_PERIOD, POLL_PERIOD, ReportedCapacity, poll_capacity};
use crate::catch_up::sample_catch_up;
use crate::clock::Clock;
use crate::driver::Driver;
use crate::event_log::{EventLog, NodeEvent};
use crate::first_contacts::FirstContacts;
use crate::fleet::pages::decode_record_file;
use crate::fleet::{Assembler, Bundle, Keyring};
use crate::handle::{NodeHandle, Reporter, Snapshot};
use crate::index_rebuild::IndexRebuild;
use crate::link::{LinkManager, LinkSettings, TlsConfigs, bind_sockets};
use crate::put::MAX_READ_AHEAD_PUT_COUNT;
use crate::run_sealing::seal_runs_continuously;
use crate::scrub::{retry_reads_periodically, scrub_periodically};
use crate::supersession::poll_supersession;

/// How many of the links' tasks may run before the packet loop does again. A round wakes up to a few for each link. With
/// tokio's default of 61, an overloaded loop would receive more than they store, and find nothing to send.
const MAX_POLLS_PER_ROUND: u32 = 4096;

/// A node without its HTTP API. Dropping it closes its links and stops its threads. The data directory is unlocked
/// once every [`NodeHandle`] is dropped too.
pub struct Daemon {
    handle: NodeHandle,
    link_address: SocketAddr,
    restart_request: Arc<Notify>,
    stop_links: Arc<Notify>,
    threads: Vec<JoinHandle<()>>,
    archive_worker: Option<Box<dyn Send + Sync>>,
    index_rebuild: Option<IndexRebuild>,
}

impl Daemon {
    /// Returns once the store has recovered and the node takes requests.
    pub fn start(bundle: Bundle) -> Result<Self> {
        let Bundle { config, id, credentials, keyring, mut assembler, received_manifest, mut manifest_records } =
            bundle;
        let fleet = assembler.get_fleet();
        let role = fleet.nodes[id.index()].role;
        let fleet_hash = blake3::hash(&credentials.ca_certificate);
        let tls = TlsConfigs::new(credentials).context("the bundle's key or certificates are invalid")?;
        let clock = Arc::new(Clock::new(config.emulation.as_ref())?);
        let event_log = match &config.event_log {
            Some(path) => EventLog::open(path, config.is_event_log_synced)
                .with_context(|| format!("cannot open event_log {}", path.display()))?,
            None => EventLog::default(),
        };
        let (commands, command_receiver) = mpsc::channel();
        let reporter = Reporter { commands, clock: clock.clone(), event_log: Arc::new(event_log) };

        let snapshot = Arc::new(ArcSwap::from_pointee(build_snapshot(&assembler)));
        let restart_request = Arc::new(Notify::new());
        let mut store_config = StoreConfig::new(&config.data_directory, id, fleet, config.storage_bytes);
        store_config.owner_fleet = Some(OwnerFleet { hash: fleet_hash, signer: keyring.clone() });
        store_config.listener = Arc::new(build_store_listener(reporter.clone(), restart_request.clone()));
        let commits = watch::Sender::new(());
        let commit_sender = commits.clone();
        store_config.commit_listener = Arc::new(move || commit_sender.send_replace(()));
        let restart_sender = restart_request.clone();
        let archive_context = ArchiveContext {
            fleet_hash,
            snapshot: snapshot.clone(),
            request_restart: Arc::new(move || restart_sender.notify_one()),
            publish_manifest: Box::new(build_manifest_publisher(reporter.clone(), keyring.clone())),
        };
        let OpenedStore { store, restored, archive, archive_worker, index_rebuild, archived_manifest } =
            open_store(&config, &store_config, &mut assembler, archive_context)?;
        manifest_records.extend(archived_manifest);
        // The state machine decides as it starts, so it must never see the older manifest of the bundle.
        let (fleet, plan) = (assembler.get_fleet(), assembler.get_plan());
        snapshot.store(Arc::new(build_snapshot(&assembler)));
        let listen = config.link.listen;
        let sockets = bind_sockets(listen).with_context(|| format!("cannot bind link.listen {listen}"))?;
        let link_address = sockets[0].local_addr()?;
        reporter.log_events([NodeEvent::Started]);

        let payload_scale = config.emulation.as_ref().map_or(1.0, |emulation| emulation.payload_scale);
        let mut tuning = config.tuning;
        tuning.typical_size_bytes *= payload_scale;
        let node_config = NodeConfig {
            id,
            fleet,
            plan,
            signer: keyring.clone(),
            policy: config.policy,
            tuning,
            storage_bytes: config.storage_bytes,
            download_budget: BudgetConfig {
                bytes_per_day: config.download_bytes_per_day,
                day_starts_at: config.download_day_starts_at.map_or(0, jiff::Timestamp::as_millisecond),
            },
            seed: rand::random(),
            speed: clock.speed(),
            payload_scale,
        };
        let node = Node::new(node_config, restored, clock.now());
        let read_ahead_permits = Arc::new(Semaphore::new(MAX_READ_AHEAD_PUT_COUNT));
        let handle = NodeHandle {
            id,
            reporter,
            snapshot,
            store,
            keyring,
            pins: Arc::default(),
            commits,
            archive,
            catch_up_history: Arc::default(),
            reported_capacity: Arc::new(ReportedCapacity::new(&store_config)),
            uploads: Arc::default(),
            read_ahead_permits,
        };
        handle.update_damage();
        handle.update_repeat_count();
        let superseded = handle.update_supersession(None);
        handle.update_capacity();
        // The state machine learns which pages the bundle and the archive have, so that no peer resends them.
        let build_event = |request| Event::OperatorRecordsPublished { request, records: manifest_records };
        handle.reporter.submit_command(|driver| driver.start_request(build_event, oneshot::channel().0));

        let runtime = build_link_runtime(role, archive_worker.is_some())?;
        let workers = runtime.handle().clone();
        let links = {
            let _context = runtime.enter();
            let (discovery, multicast_address) = (config.link.discovery, config.link.multicast_address);
            let planned_contacts_only = config.link.planned_contacts_only;
            let settings = LinkSettings {
                sockets,
                tls,
                discovery,
                multicast_address,
                planned_contacts_only,
                emulation: config.emulation,
            };
            LinkManager::new(handle.clone(), settings)?
        };
        let first_contacts = (role == Role::Station).then(|| FirstContacts::load(&config.data_directory));
        let driver = Driver::new(node, handle.clone(), assembler, received_manifest, first_contacts, workers.clone());
        let stop_links = Arc::new(Notify::new());
        let mut daemon = Self {
            handle,
            link_address,
            restart_request,
            stop_links: stop_links.clone(),
            threads: Vec::new(),
            archive_worker,
            index_rebuild,
        };
        workers.spawn(async move { clock.follow_file().await });
        let poll_period = if daemon.archive_worker.is_some() { ARCHIVE_POLL_PERIOD } else { POLL_PERIOD };
        workers.spawn(poll_supersession(daemon.handle.clone(), superseded));
        workers.spawn(poll_capacity(daemon.handle.clone(), poll_period));
        if role == Role::Station {
            workers.spawn(sample_catch_up(daemon.handle.clone()));
            workers.spawn(seal_runs_continuously(daemon.handle.clone()));
        }
        workers.spawn(retry_reads_periodically(daemon.handle.clone()));
        workers.spawn(scrub_periodically(daemon.handle.clone(), config.data_directory.clone(), config.storage_bytes));
        daemon.spawn_thread("cairn-driver", move || driver.run_commands(&command_receiver))?;
        daemon.spawn_thread("cairn-socket", move || runtime.block_on(links.run_until(stop_links.notified())))?;
        Ok(daemon)
    }

    fn spawn_thread(&mut self, name: &str, run: impl FnOnce() + Send + 'static) -> Result<()> {
        self.threads.push(thread::Builder::new().name(name.into()).spawn(run)?);
        Ok(())
    }

    pub fn handle(&self) -> &NodeHandle {
        &self.handle
    }

    pub fn link_address(&self) -> SocketAddr {
        self.link_address
    }

    /// Completes if only a restart lets the node go on: its index is damaged or rebuilt, or has gained packs.
    pub async fn wait_for_restart_request(&self) {
        self.restart_request.notified().await;
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        // This also ends the reads of packs for which the links wait.
        self.archive_worker = None;
        self.index_rebuild = None;
        self.stop_links.notify_one();
        self.handle.reporter.submit_command(|driver| driver.is_stopping = true);
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a thread's panic.
            let _ = thread.join();
        }
    }
}

/// Returns the snapshot of a node that has not started yet.
fn build_snapshot(assembler: &Assembler) -> Snapshot {
    Snapshot {
        fleet: assembler.get_fleet(),
        plan: assembler.get_plan(),
        manifest_number: assembler.get_manifest_number(),
        plan_number: assembler.get_plan_number(),
        operator_pages: assembler.get_pages(),
        is_catching_up: true,
        header_gaps: Arc::default(),
        claim_bounds: None,
        clock_comparison: None,
        latest_fix: None,
        pending_deletions: Arc::default(),
        recent_passes: Vec::new(),
        last_refusal: None,
        unlisted_peers: Vec::new(),
        last_closed_at: None,
    }
}

fn build_manifest_publisher(reporter: Reporter, keyring: Arc<Keyring>) -> impl Fn(Bytes) {
    move |bytes| match decode_record_file(bytes, &keyring.get_operator_keys()) {
        Ok(records) => reporter.submit_command(|driver| {
            driver.start_request(|request| Event::OperatorRecordsPublished { request, records }, oneshot::channel().0)
        }),
        Err(error) => tracing::error!("ignoring an archived manifest: {error:#}"),
    }
}

fn build_store_listener(reporter: Reporter, restart_request: Arc<Notify>) -> impl Fn(Notice) {
    move |notice| match notice {
        Notice::Corrupted { alias, size_bytes } => {
            tracing::error!(%alias, size_bytes, "removed a corrupt or unreadable payload");
            reporter.log_events([NodeEvent::Quarantined { alias }]);
            reporter.report_event(Event::Corrupted { alias, size_bytes });
        }
        Notice::VerificationChanged { aliases, is_verified } => {
            reporter.report_event(Event::VerificationChanged { aliases, is_verified });
        }
        Notice::Restored { item, class } => {
            tracing::info!(alias = %item.alias, "the disk can read a payload again");
            let range = 0..item.size_bytes;
            reporter.report_event(Event::Stored { item, range, is_complete: true, class, sender: None });
        }
        Notice::Recovered(item) => {
            tracing::info!(alias = %item.alias, "recovered a payload from a pack");
            let (range, class) = (0..item.size_bytes, StorageClass::Custody);
            reporter.report_event(Event::Stored { item, range, is_complete: true, class, sender: None });
        }
        Notice::ReadabilityChanged(unreadable) => reporter.report_event(Event::ReadabilityChanged(unreadable)),
        Notice::UnindexedPacksChanged { has_unindexed_packs } => {
            reporter.report_event(Event::UnindexedPacksChanged { has_unindexed_packs });
        }
        Notice::IndexDamaged => restart_request.notify_one(),
    }
}

/// Returns the runtime whose one thread runs all links, and whose blocking threads access the store for them.
fn build_link_runtime(role: Role, has_archive: bool) -> io::Result<Runtime> {
    let blocking_thread_count = match role {
        // Each link may wait for the object store, and none of those waits may delay a reception.
        _ if has_archive => 512,
        Role::Robot => 2,
        _ => 6,
    };
    Builder::new_current_thread()
        .max_blocking_threads(blocking_thread_count)
        .event_interval(MAX_POLLS_PER_ROUND)
        .thread_name("cairn-link")
        .enable_all()
        .build()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_of_all_links_run_between_two_rounds_of_an_overloaded_packet_loop() {
        build_link_runtime(Role::Satellite, false).unwrap().block_on(async {
            let tasks = Vec::from_iter((0..2000).map(|_| tokio::spawn(async {})));
            tokio::task::yield_now().await;
            assert_eq!(tasks.iter().filter(|task| task.is_finished()).count(), tasks.len());
        });
    }
}
