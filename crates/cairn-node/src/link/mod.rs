//! QUIC links between nodes: one connection per pass. docs/transport.md describes the protocol.
//!
//! Each side opens two unidirectional streams. The first carries control messages; the second carries
//! payload frames in the order in which the state machine released them.

mod ack_hold;
mod beacon;
mod beam;
mod beam_poller;
mod buffer_pool;
mod burst_writer;
mod congestion;
mod connection;
mod dial_log;
mod directory;
mod discovery;
mod endpoint;
mod inbox;
mod manager;
mod manifest_request;
mod multicast;
mod outbox;
mod pacer;
mod packet_loop;
mod page_purge;
mod profile;
mod rate;
mod reassembly;
mod receive_window;
mod receiver;
mod resolver;
mod sender;
mod socket;
mod store_queue;
mod tick;
mod tls;

use std::sync::Arc;
use std::time::Duration;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;
use connection::Connection;
use endpoint::PathKind;
pub(crate) use manager::{LinkManager, LinkSettings};
use multicast::GroupInput;
pub(crate) use multicast::GroupSender;
pub(crate) use outbox::BeamJob;
use outbox::Outbox;
use parking_lot::Mutex;
use profile::{BeamSide, LinkProfile};
use quinn_proto::ConnectionError;
pub(crate) use socket::bind_sockets;
use store_queue::StoreQueue;
pub(crate) use tls::TlsConfigs;
use tokio::sync::{Notify, Semaphore, mpsc, watch};

use crate::handle::NodeHandle;

/// One of these two bytes precedes every chunk of a transfer but the first.
const CHUNK_FOLLOWS: u8 = 1;
/// The sender could not read the rest of the range. The next frame follows.
const TRANSFER_ABORTED: u8 = 0;
const MAX_REASON_LENGTH: usize = 200;
/// In real time, because an accelerated clock does not make a busy peer confirm a handshake sooner.
const MIN_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// On a link that is slower than published, the confirmation waits behind up to this many full packets. The air time of
/// one is about what the round trip exceeds the published one by.
const HANDSHAKE_PACKET_COUNT: u32 = 24;

/// An established, authenticated connection.
pub(crate) struct Link {
    pub peer: NodeId,
    pub outbox: Outbox,
    /// Notified for [`cairn_core::driver::Action::TransfersReady`]. The links on a beam share it.
    pub transfers_ready: Arc<Notify>,
    connection: Connection,
    opened_at: tokio::time::Instant,
    /// The pair's contact that was nearest in time when the link opened.
    contact: Option<Contact>,
    path_kind: PathKind,
    /// Follows the contacts while the link is open. quinn keeps the timers of the first.
    profile: Mutex<LinkProfile>,
    /// Each incoming transfer subscribes until its result has been reported. Successive links to one peer share it.
    receptions: watch::Sender<()>,
    /// All links share it. See [`receiver::MAX_QUEUED_WRITE_COUNT`].
    write_queue: Arc<Semaphore>,
    store_queue: Arc<StoreQueue>,
    /// The aliases whose incoming transfers are not stored.
    discarded: watch::Sender<AliasSet>,
    /// To [`multicast::serve_link`].
    group_inputs: mpsc::Sender<GroupInput>,
}

impl Link {
    fn get_profile(&self) -> LinkProfile {
        *self.profile.lock()
    }

    /// Returns whether this node sends on a beam. That never changes while the link is open.
    pub fn is_on_beam(&self) -> bool {
        self.get_profile().is_on_own_beam()
    }

    /// Returns the wire bytes per real second of the beam on which this node sends.
    pub fn get_beam_rate(&self) -> Option<f64> {
        if let BeamSide::Own(rate) = self.get_profile().beam_side { Some(rate) } else { None }
    }

    /// Returns whether a payload is being transferred, in either direction.
    fn is_transferring(&self) -> bool {
        self.outbox.has_payload() || !self.receptions.is_closed()
    }

    pub fn close(&self, reason: &str) {
        self.connection.close(reason);
    }

    /// Returns the start of the reason that the peer gave, if it has closed the connection with one.
    pub fn get_peer_close_reason(&self) -> Option<String> {
        let reason = match self.connection.close_reason()? {
            ConnectionError::ApplicationClosed(close) => close.reason,
            ConnectionError::ConnectionClosed(close) => close.reason,
            _ => return None,
        };
        (!reason.is_empty()).then(|| String::from_utf8_lossy(&reason).chars().take(MAX_REASON_LENGTH).collect())
    }

    pub fn discard_transfers(&self, aliases: &AliasSet) {
        self.discarded.send_modify(|discarded| discarded.insert_all(aliases));
    }

    pub fn accept_transfers(&self) {
        self.discarded.send_replace(AliasSet::new());
    }

    async fn wait_until_discarded(&self, alias: Alias) {
        let _ = self.discarded.subscribe().wait_for(|discarded| discarded.contains(alias)).await;
    }

    /// Completes if the peer does not confirm a dialer's handshake in time. quinn repeats a lost last flight with the
    /// back-off of the dial's earlier packets, which after a late answer exceeds the idle timeout.
    async fn wait_for_stalled_handshake(&self) -> anyhow::Error {
        let (profile, rtt) = (self.get_profile(), self.connection.rtt());
        let queue_delay = HANDSHAKE_PACKET_COUNT * rtt.saturating_sub(profile.estimate_rtt());
        let timeout = profile.get_dial_timeout().max(3 * rtt).max(queue_delay).max(MIN_CONFIRMATION_TIMEOUT);
        tokio::time::sleep(timeout).await;
        let frames = self.connection.stats().frame_rx;
        if self.connection.side().is_server() || frames.handshake_done > 0 || frames.stream > 0 {
            return std::future::pending().await;
        }
        anyhow::anyhow!("the peer did not confirm the handshake within {timeout:?}")
    }

    /// Carries traffic until the connection closes or fails, and returns the link.
    async fn carry_traffic(self: Arc<Self>, handle: NodeHandle) -> Arc<Self> {
        let peer_name = handle.get_snapshot().fleet.nodes.get(self.peer.index()).map(|member| member.name.clone());
        tracing::info!(peer = peer_name, address = %self.connection.remote_address(), "link opened");
        let send = async {
            let Err(error) = tokio::select! {
                result = sender::read_transfers(&self, &handle) => result,
                error = self.wait_for_stalled_handshake() => Err(error),
                error = self.connection.wait_until_closed() => Err(error.into()),
            };
            self.close(&error.to_string());
        };
        // The receiver is never cancelled, because it stores the verified prefix of an interrupted transfer.
        tokio::join!(send, receiver::receive_streams(&self, &handle));

        let link = self.clone();
        handle.reporter.submit_command(move |driver| {
            if driver.is_current(&link) {
                driver.close_link(link.peer, "");
            }
        });
        let stats = self.connection.stats();
        tracing::info!(
            peer = peer_name,
            reason = self.connection.close_reason().map(|reason| reason.to_string()),
            sent_bytes = stats.udp_tx.bytes,
            received_bytes = stats.udp_rx.bytes,
            sent_packet_count = stats.path.sent_packets,
            lost_packet_count = stats.path.lost_packets,
            mtu_bytes = stats.path.current_mtu + self.get_profile().header_bytes,
            rtt_ms = stats.path.rtt.as_millis() as u64,
            "link closed"
        );
        self
    }
}
