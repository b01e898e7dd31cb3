//! A robot's side of one satellite's group: it measures its reception, buffers symbols and assembles its transmissions.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use cairn_core::beam::REPAIR_DELAY_MS;
use cairn_model::frame::Frame;
use tokio::net::UdpSocket;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::content::{MAX_CONTENT_BYTES, hash_content, parse_content};
use super::datagram::{Datagram, GroupKey};
use super::message::{GroupMessage, Invitation, Notice, RepairRequest};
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
/// What the transmissions that wait for a repair or for the disk may take. Further ones come as ordinary transfers.
const MAX_ASSEMBLY_BYTES: usize = 32 << 20;
/// What the smallest of them counts against that limit.
const MIN_ASSEMBLY_BYTES: u32 = 4 << 10;
/// Every IP path carries more, so this only bounds the symbols of a notice.
const MIN_SYMBOL_BYTES: u32 = 1024;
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
    /// Its part of [`MAX_ASSEMBLY_BYTES`].
    pub permit: OwnedSemaphorePermit,
}

/// A transmission for this robot.
struct Assembly {
    notice: Notice,
    content: Vec<u8>,
    /// Indexes of symbols, sorted.
    missing: Vec<Range<u32>>,
    permit: OwnedSemaphorePermit,
}

impl Assembly {
    /// Copies those of the missing symbols that `symbols` has.
    fn take_symbols(&mut self, symbols: &Window<Bytes>) {
        for index in std::mem::take(&mut self.missing).into_iter().flatten() {
            let target = &mut self.content[self.notice.to_byte_range(&(index..index + 1))];
            match (symbols.get_value(self.notice.first_number + u64::from(index)), self.missing.last_mut()) {
                (Some(symbol), _) if symbol.len() == target.len() => target.copy_from_slice(symbol),
                (_, Some(last)) if last.end == index => last.end += 1,
                _ => self.missing.push(index..index + 1),
            }
        }
    }

    fn count_missing_bytes(&self) -> usize {
        self.missing.iter().map(|symbols| self.notice.to_byte_range(symbols).len()).sum()
    }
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
    /// Those whose late symbols may still arrive, each with the time of its request for a repair.
    noticed: VecDeque<(Instant, Assembly)>,
    /// Those that wait for a repair, by first number.
    requested: HashMap<u64, Assembly>,
    assembly_limit: Arc<Semaphore>,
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
        noticed: VecDeque::new(),
        requested: HashMap::new(),
        assembly_limit: Arc::new(Semaphore::new(MAX_ASSEMBLY_BYTES)),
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
            let times = [self.noticed.front().map(|(time, _)| *time), self.membership.as_ref().map(|it| it.report_at)];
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
            match input {
                Some(GroupInput::Message(bytes)) => match GroupMessage::parse(bytes)? {
                    Some(GroupMessage::Invitation(invitation)) => self.accept_invitation(&invitation)?,
                    Some(GroupMessage::Notice(notice)) => self.start_assembly(notice)?,
                    _ => {}
                },
                Some(GroupInput::Repair { first_number, symbols }) => self.apply_repair(first_number, symbols)?,
                None => {}
            }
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
                self.membership = Some(Membership { address, socket, key, symbols, probes, meter, report_at });
            }
            Err(error) => {
                tracing::warn!(peer = self.link.peer.0, %address, %error, "cannot join the multicast group");
                self.has_failed = true;
            }
        }
        Ok(())
    }

    fn start_assembly(&mut self, notice: Notice) -> Result<()> {
        let Notice { first_number, content_bytes, symbol_bytes, .. } = notice;
        ensure!(
            content_bytes <= MAX_CONTENT_BYTES && symbol_bytes >= MIN_SYMBOL_BYTES && first_number < 1 << 63,
            "a notice has content_bytes {content_bytes}, symbol_bytes {symbol_bytes} and first_number {first_number}"
        );
        let permit = self.assembly_limit.clone().try_acquire_many_owned(content_bytes.max(MIN_ASSEMBLY_BYTES));
        let (Some(membership), Ok(permit)) = (&mut self.membership, permit) else {
            self.request_repair(first_number, &[]);
            return Ok(());
        };
        let (content, symbol_count) = (vec![0; content_bytes as usize], notice.count_symbols());
        let added_count = membership.symbols.record_sent(first_number..first_number + u64::from(symbol_count));
        membership.meter.record_sent(added_count);
        let missing = Vec::from_iter(std::iter::once(0..symbol_count));
        let mut assembly = Assembly { notice, content, missing, permit };
        assembly.take_symbols(&membership.symbols);
        if assembly.missing.is_empty() {
            return self.finish_assembly(assembly);
        }
        let delay = self.link.get_profile().scale_duration(REPAIR_DELAY_MS, 2);
        self.noticed.push_back((Instant::now() + delay, assembly));
        Ok(())
    }

    fn handle_timers(&mut self) -> Result<()> {
        let now = Instant::now();
        while let Some((_, mut assembly)) = self.noticed.pop_front_if(|(time, _)| *time <= now) {
            self.membership.iter().for_each(|membership| assembly.take_symbols(&membership.symbols));
            let first_number = assembly.notice.first_number;
            match assembly.count_missing_bytes() {
                0 => self.finish_assembly(assembly)?,
                // An ordinary transfer takes no memory, and keeps its prefix if the pass ends.
                byte_count if byte_count == assembly.content.len() => self.request_repair(first_number, &[]),
                _ => {
                    self.request_repair(first_number, &assembly.missing);
                    self.requested.insert(first_number, assembly);
                }
            }
        }
        if let Some(membership) = self.membership.as_mut().filter(|membership| membership.report_at <= now) {
            membership.report_at = now + get_period(self.link, PERIOD_MS);
            if let Some(share) = membership.meter.finish_period() {
                send_message(self.link, GroupMessage::ReceptionShare(share));
            }
        }
        Ok(())
    }

    fn request_repair(&self, first_number: u64, missing: &[Range<u32>]) {
        send_message(self.link, GroupMessage::RepairRequest(RepairRequest::new(first_number, missing)));
    }

    fn apply_repair(&mut self, first_number: u64, mut symbols: Bytes) -> Result<()> {
        let assembly = self.requested.remove(&first_number);
        let mut assembly =
            assembly.with_context(|| format!("no repair of first_number {first_number} was requested"))?;
        if symbols.is_empty() {
            // The satellite offers the range again.
            return Ok(());
        }
        let missing_bytes = assembly.count_missing_bytes();
        ensure!(symbols.len() == missing_bytes, "repair length {} differs from {missing_bytes}", symbols.len());
        for range in &assembly.missing {
            symbols.copy_to_slice(&mut assembly.content[assembly.notice.to_byte_range(range)]);
        }
        self.finish_assembly(assembly)
    }

    fn finish_assembly(&mut self, Assembly { notice, content, permit, .. }: Assembly) -> Result<()> {
        if hash_content(&content) != notice.hash {
            tracing::warn!(peer = self.link.peer.0, "leaving the multicast group, in which a member forges datagrams");
            self.has_failed = true;
            self.request_repair(notice.first_number, &[]);
            return Ok(());
        }
        let (frame, payload) = parse_content(content)?;
        // The receiver outlives this sender.
        let _ = self.received.send(ReceivedRange { frame, payload, transmission: notice.first_number, permit });
        Ok(())
    }
}
