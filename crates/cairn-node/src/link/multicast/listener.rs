//! A robot's side of one satellite's group: it subscribes, measures its reception, and buffers the symbols.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use cairn_core::beam::REPAIR_DELAY_MS;
use cairn_model::frame::Frame;
use tokio::net::UdpSocket;
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::assembly::{Assembler, Outcome};
use super::content::parse_content;
use super::datagram::{Datagram, GroupKey};
use super::message::{GroupMessage, Invitation, Notice};
use super::meter::ReceptionMeter;
use super::window::Window;
use super::{GroupInput, GroupNetwork, receive_input, send_message};
use crate::handle::NodeHandle;
use crate::link::Link;
use crate::link::profile::PACKET_BYTES;
use crate::link::receiver::store_ranges;

/// 12 MB: the longest transmission, and what a beam of 25 Mbit/s sends while its notice is delayed by 2 s.
const MAX_SYMBOL_COUNT: usize = 8192;
const MAX_PROBE_COUNT: usize = 256;
/// A flood of datagrams delays the link's other work by at most this many.
const MAX_BATCH_COUNT: usize = 512;
const PERIOD_MS: u64 = 1000;
/// The first report follows two rounds of probes.
const FIRST_PERIOD_MS: u64 = 450;

/// A transmission that is whole, and has the hash of its notice.
pub struct ReceivedRange {
    pub frame: Frame,
    pub payload: Vec<u8>,
    /// The number of its first symbol.
    pub transmission: u64,
    /// See [`Outcome::Whole`].
    pub permit: OwnedSemaphorePermit,
}

/// What a robot has while it is in the group.
struct Membership {
    address: SocketAddr,
    socket: UdpSocket,
    key: GroupKey,
    symbols: Window<Bytes>,
    probes: Window<()>,
    meter: ReceptionMeter,
    report_at: Instant,
    /// What was last logged.
    is_hearing: Option<bool>,
}

impl Membership {
    fn receive_datagrams(&mut self) {
        // Anything longer is truncated, and fails its tag.
        let mut buffer = [0; PACKET_BYTES as usize];
        for _ in 0..MAX_BATCH_COUNT {
            let Ok(length) = self.socket.try_recv(&mut buffer) else { return };
            let (sent_count, is_new) = match self.key.open_datagram(&mut buffer[..length]) {
                Some(Datagram::Symbol { number, symbol }) => {
                    (self.symbols.record_sent(number..number + 1), self.symbols.insert_value(number, symbol))
                }
                Some(Datagram::Probe { number, symbol_count }) => {
                    self.meter.record_sent(self.symbols.record_sent(symbol_count..symbol_count));
                    (self.probes.record_sent(number..number + 1), self.probes.insert_value(number, ()))
                }
                None => continue,
            };
            self.meter.record_sent(sent_count);
            if is_new {
                self.meter.record_heard();
            }
        }
    }
}

struct Listener<'a> {
    link: &'a Link,
    network: &'a GroupNetwork,
    is_subscribed: bool,
    /// Set after a failure that would repeat, for the rest of the link.
    has_failed: bool,
    membership: Option<Membership>,
    assembler: Assembler,
    received: mpsc::UnboundedSender<ReceivedRange>,
}

/// Returns once `link` has closed, and its whole transmissions are stored.
pub async fn listen_to_group(
    link: &Link,
    handle: &NodeHandle,
    network: &GroupNetwork,
    inputs: mpsc::Receiver<GroupInput>,
) -> Result<()> {
    if network.find_route(link.connection.remote_address()).is_none() {
        return Ok(());
    }
    let ((received, ranges), (eligibility, changes)) = (mpsc::unbounded_channel(), watch::channel(false));
    let listener = Listener {
        link,
        network,
        is_subscribed: false,
        has_failed: false,
        membership: None,
        assembler: Assembler::default(),
        received,
    };
    let listen = async {
        tokio::select! {
            result = listener.handle_inputs(inputs, changes) => result,
            () = poll_eligibility(link, handle, eligibility) => Ok(()),
        }
    };
    tokio::join!(listen, store_ranges(link, handle, ranges)).0
}

/// A robot with a download budget does not even join the group, which would bring all of it across its metered link. A
/// half-duplex robot hears nothing while it sends. Returns when the node stops.
async fn poll_eligibility(link: &Link, handle: &NodeHandle, eligibility: watch::Sender<bool>) {
    while let Ok(budget) = handle.get_download_budget().await {
        let is_unlimited = budget.is_some_and(|budget| budget.bytes_per_day.is_none());
        eligibility.send_replace(is_unlimited && !link.get_profile().is_half_duplex);
        sleep(get_period(link, PERIOD_MS)).await;
    }
}

/// On an accelerated clock, a period still has several rounds of probes.
fn get_period(link: &Link, period_ms: u64) -> Duration {
    link.get_profile().scale_duration(period_ms, period_ms / 4)
}

impl Listener<'_> {
    async fn handle_inputs(
        mut self,
        mut inputs: mpsc::Receiver<GroupInput>,
        mut eligibility: watch::Receiver<bool>,
    ) -> Result<()> {
        loop {
            let times = [self.assembler.get_due_time(), self.membership.as_ref().map(|it| it.report_at)];
            let due_at = times.into_iter().flatten().min();
            let input = tokio::select! {
                input = receive_input(self.link, &mut inputs) => match input {
                    None => return Ok(()),
                    input => input,
                },
                Some(_) = async { Some(self.membership.as_ref()?.socket.readable().await) } => None,
                () = sleep_until(due_at.unwrap_or_else(Instant::now)), if due_at.is_some() => None,
                Ok(()) = eligibility.changed() => None,
            };
            // The symbols that have preceded a notice must not count as missing.
            self.membership.iter_mut().for_each(Membership::receive_datagrams);
            let outcome = match input {
                Some(GroupInput::Message(bytes)) => match GroupMessage::parse(bytes)? {
                    Some(GroupMessage::Invitation(invitation)) => self.accept_invitation(&invitation).map(|()| None)?,
                    Some(GroupMessage::Notice(notice)) => self.handle_notice(notice)?,
                    _ => None,
                },
                Some(GroupInput::Repair { first_number, symbols }) => {
                    self.assembler.handle_repair(first_number, symbols)?
                }
                None => None,
            };
            outcome.into_iter().try_for_each(|outcome| self.apply_outcome(outcome))?;
            self.handle_timers()?;
            self.update_subscription(*eligibility.borrow());
            // Waiting for readiness does not yield by itself, and all links share this thread.
            tokio::task::coop::consume_budget().await;
        }
    }

    fn update_subscription(&mut self, is_eligible: bool) {
        let is_subscribed = is_eligible && !self.has_failed;
        if std::mem::replace(&mut self.is_subscribed, is_subscribed) != is_subscribed {
            self.membership = None;
            send_message(self.link, GroupMessage::Subscription(is_subscribed));
        }
    }

    fn accept_invitation(&mut self, Invitation { secret, address }: &Invitation) -> Result<()> {
        let key = GroupKey::new(secret[..].try_into().context("the secret of an invitation has a wrong length")?);
        let address = address.parse().context("the address of an invitation is not IP:PORT")?;
        if let Some(membership) = self.membership.as_mut().filter(|membership| membership.address == address) {
            membership.key = key;
            return Ok(());
        }
        if !self.is_subscribed {
            return Ok(());
        }
        if self.membership.take().is_some() {
            send_message(self.link, GroupMessage::ReceptionShare(0.0));
        }
        match self.network.open_receiver(address, self.link.connection.remote_address()) {
            Ok(socket) => {
                let (symbols, probes) = (Window::new(MAX_SYMBOL_COUNT), Window::new(MAX_PROBE_COUNT));
                let (meter, report_at) = (Default::default(), Instant::now() + get_period(self.link, FIRST_PERIOD_MS));
                self.membership =
                    Some(Membership { address, socket, key, symbols, probes, meter, report_at, is_hearing: None });
            }
            Err(error) => {
                tracing::warn!(peer = self.link.peer.0, %address, %error, "cannot join the multicast group");
                self.has_failed = true;
            }
        }
        Ok(())
    }

    fn handle_notice(&mut self, notice: Notice) -> Result<Option<Outcome>> {
        let repair_at = Instant::now() + self.link.get_profile().scale_duration(REPAIR_DELAY_MS, 2);
        let symbols = self.membership.as_ref().map(|membership| &membership.symbols);
        let outcome = self.assembler.handle_notice(notice.clone(), symbols, repair_at)?;
        if let Some(Membership { symbols, meter, .. }) = &mut self.membership {
            let end_number = notice.first_number + u64::from(notice.count_symbols());
            meter.record_sent(symbols.record_sent(notice.first_number..end_number));
        }
        Ok(outcome)
    }

    fn handle_timers(&mut self) -> Result<()> {
        let now = Instant::now();
        while let Some(outcome) = self.assembler.poll_timeout(now, self.membership.as_ref().map(|it| &it.symbols)) {
            self.apply_outcome(outcome)?;
        }
        let Some(membership) = self.membership.as_mut().filter(|membership| membership.report_at <= now) else {
            return Ok(());
        };
        membership.report_at = now + get_period(self.link, PERIOD_MS);
        if let Some(share) = membership.meter.finish_period() {
            send_message(self.link, GroupMessage::ReceptionShare(share));
        }
        let (peer, address) = (self.link.peer.0, membership.address);
        match (membership.meter.is_hearing(), membership.is_hearing) {
            (Some(true), None | Some(false)) => tracing::info!(peer, %address, "hearing the multicast group"),
            (Some(false), None | Some(true)) => {
                tracing::info!(peer, %address, "hearing nothing of the multicast group")
            }
            _ => {}
        }
        membership.is_hearing = membership.meter.is_hearing();
        Ok(())
    }

    fn apply_outcome(&mut self, outcome: Outcome) -> Result<()> {
        match outcome {
            Outcome::Whole { first_number, content, permit } => {
                let (frame, payload) = parse_content(content)?;
                // This fails only while the node stops.
                let _ = self.received.send(ReceivedRange { frame, payload, transmission: first_number, permit });
            }
            Outcome::Incomplete(request) => send_message(self.link, GroupMessage::RepairRequest(request)),
            Outcome::Forged(request) => {
                if !std::mem::replace(&mut self.has_failed, true) {
                    tracing::warn!(
                        peer = self.link.peer.0,
                        "leaving a multicast group in which a member forges symbols"
                    );
                }
                send_message(self.link, GroupMessage::RepairRequest(request));
            }
        }
        Ok(())
    }
}
