//! One QUIC connection, as the node's tasks use it. [`super::packet_loop::PacketLoop`] moves its packets.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use quinn_proto::{ConnectionError, ConnectionHandle, ConnectionStats, Dir, Event, Side, StreamEvent, StreamId};
use tokio::sync::Notify;

use super::profile::LinkProfile;
use super::reassembly::{InputStream, update_window};
use super::receive_window::{ReceiveWindow, RoundTrips};

/// The unidirectional streams of each side, in the order in which it opens them.
#[derive(Clone, Copy)]
pub enum Stream {
    Control,
    Payload,
}

/// The connections that a task has given the packet loop work for.
#[derive(Default)]
pub struct WakeQueue {
    pub handles: Mutex<Vec<ConnectionHandle>>,
    pub notification: Notify,
}

/// Asks the packet loop to visit one connection.
#[derive(Clone)]
pub struct ConnectionWaker {
    handle: ConnectionHandle,
    queue: Arc<WakeQueue>,
}

impl Default for ConnectionWaker {
    /// Returns a waker that no loop observes.
    fn default() -> Self {
        Self { handle: ConnectionHandle(0), queue: Arc::default() }
    }
}

impl ConnectionWaker {
    pub fn wake(&self) {
        self.queue.handles.lock().push(self.handle);
        self.queue.notification.notify_one();
    }
}

pub struct ConnectionState {
    pub quic: quinn_proto::Connection,
    has_handshake_data: bool,
    is_connected: bool,
    error: Option<ConnectionError>,
    /// By [`Stream`].
    inputs: [InputStream; 2],
    window: ReceiveWindow,
}

impl ConnectionState {
    /// Returns the bytes per real second to expect at most.
    pub fn get_peak_receive_rate(&self) -> f64 {
        self.window.get_peak_rate()
    }

    /// See [`ReceiveWindow::share_bytes`]. It applies from the next read.
    pub fn set_window_share(&mut self, share_bytes: Option<f64>) {
        self.window.share_bytes = share_bytes;
    }
}

/// What the packet loop keeps of a connection. Unlike a [`Connection`], it does not keep that open.
pub struct SharedConnection {
    state: Mutex<ConnectionState>,
    waker: ConnectionWaker,
    /// Notified when the handshake advances, and when the connection closes.
    phase_change: Notify,
}

impl SharedConnection {
    pub fn lock(&self) -> MutexGuard<'_, ConnectionState> {
        self.state.lock()
    }

    /// Passes QUIC's events on to the tasks that wait for them.
    pub fn dispatch_events(&self, state: &mut ConnectionState, now: Instant) {
        let mut are_readable = [false; 2];
        while let Some(event) = state.quic.poll() {
            match event {
                Event::Stream(StreamEvent::Readable { id }) => are_readable[id.index().min(1) as usize] = true,
                Event::Stream(StreamEvent::Opened { .. }) => are_readable = [true; 2],
                Event::ConnectionLost { reason } => self.record_error(state, reason),
                Event::HandshakeDataReady | Event::Connected => {
                    state.has_handshake_data = true;
                    state.is_connected |= matches!(event, Event::Connected);
                    self.phase_change.notify_waiters();
                }
                _ => {}
            }
        }
        let ConnectionState { quic, inputs, window, .. } = state;
        for (input, _) in inputs.iter_mut().zip(are_readable).filter(|(_, is_readable)| *is_readable) {
            input.take_chunks(quic, window, now);
            if input.is_read_finished() {
                input.wake_reader();
            }
        }
    }

    /// Has no effect on a closed connection.
    pub fn close(&self, state: &mut ConnectionState, reason: &str) {
        if state.error.is_none() {
            state.quic.close(Instant::now(), 0u32.into(), Bytes::copy_from_slice(reason.as_bytes()));
            self.record_error(state, ConnectionError::LocallyClosed);
            self.waker.wake();
        }
    }

    fn record_error(&self, state: &mut ConnectionState, error: ConnectionError) {
        state.error.get_or_insert(error);
        state.inputs.iter_mut().for_each(InputStream::wake_reader);
        self.phase_change.notify_waiters();
    }
}

struct CloseOnDrop(Arc<SharedConnection>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close(&mut self.0.lock(), "");
    }
}

/// Dropping the last clone closes the connection.
#[derive(Clone)]
pub struct Connection(Arc<CloseOnDrop>);

impl Connection {
    pub fn new(
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        profile: LinkProfile,
        queue: Arc<WakeQueue>,
    ) -> Self {
        let inputs = [0, 1].map(|index| InputStream::new(StreamId::new(!quic.side(), Dir::Uni, index)));
        let window = ReceiveWindow::new(profile, RoundTrips::default(), Instant::now());
        let state =
            ConnectionState { quic, has_handshake_data: false, is_connected: false, error: None, inputs, window };
        let waker = ConnectionWaker { handle, queue };
        let shared = SharedConnection { state: Mutex::new(state), waker, phase_change: Notify::new() };
        Self(Arc::new(CloseOnDrop(Arc::new(shared))))
    }

    pub fn shared(&self) -> &Arc<SharedConnection> {
        &self.0.0
    }

    pub fn handle(&self) -> ConnectionHandle {
        self.shared().waker.handle
    }

    pub fn get_waker(&self) -> ConnectionWaker {
        self.shared().waker.clone()
    }

    /// Runs `inspect` under the connection's lock.
    pub fn inspect_quic<T>(&self, inspect: impl FnOnce(&quinn_proto::Connection) -> T) -> T {
        inspect(&self.shared().lock().quic)
    }

    pub fn side(&self) -> Side {
        self.inspect_quic(|quic| quic.side())
    }

    pub fn remote_address(&self) -> SocketAddr {
        self.inspect_quic(|quic| quic.remote_address())
    }

    pub fn rtt(&self) -> Duration {
        self.inspect_quic(|quic| quic.rtt())
    }

    pub fn stats(&self) -> ConnectionStats {
        self.inspect_quic(|quic| quic.stats())
    }

    pub fn close_reason(&self) -> Option<ConnectionError> {
        self.shared().lock().error.clone()
    }

    /// Has no effect on a closed connection.
    pub fn close(&self, reason: &str) {
        self.shared().close(&mut self.shared().lock(), reason);
    }

    async fn wait_for_phase(&self, is_reached: impl Fn(&ConnectionState) -> bool) -> Result<(), ConnectionError> {
        loop {
            let mut change = pin!(self.shared().phase_change.notified());
            change.as_mut().enable();
            match &*self.shared().lock() {
                state if is_reached(state) => return Ok(()),
                ConnectionState { error: Some(error), .. } => return Err(error.clone()),
                _ => {}
            }
            change.await;
        }
    }

    /// Returns once the peer's first flight has arrived.
    pub async fn wait_for_handshake_data(&self) -> Result<(), ConnectionError> {
        self.wait_for_phase(|state| state.has_handshake_data).await
    }

    pub async fn finish_handshake(self) -> Result<Self, ConnectionError> {
        self.wait_for_phase(|state| state.is_connected).await.map(|()| self)
    }

    pub async fn wait_until_closed(&self) -> ConnectionError {
        self.wait_for_phase(|_| false).await.expect_err("only an error ends the wait")
    }

    /// Sizes the receive window by the `profile` of the authenticated peer.
    pub fn restart_window(&self, profile: LinkProfile) {
        let ConnectionState { quic, window, .. } = &mut *self.shared().lock();
        *window = ReceiveWindow::new(profile, RoundTrips::from_connection(quic), Instant::now());
        update_window(quic, window);
        self.shared().waker.wake();
    }

    /// See [`ConnectionState::get_peak_receive_rate`].
    pub fn get_peak_receive_rate(&self) -> f64 {
        self.shared().lock().get_peak_receive_rate()
    }

    /// Sends `bytes` as the whole content of the control stream, which stays open. It is not paced, so the connection must
    /// not be a link.
    pub fn send_request(&self, bytes: &[u8]) -> anyhow::Result<()> {
        let quic = &mut self.shared().lock().quic;
        let id = open_stream(quic)?;
        let written_bytes = quic.send_stream(id).write(bytes)?;
        anyhow::ensure!(written_bytes == bytes.len(), "the peer's window is below {} bytes", bytes.len());
        self.shared().waker.wake();
        Ok(())
    }

    /// Returns once the next `byte_count` bytes of `stream` have arrived, and leaves them unread. The packet loop wakes
    /// the task once, and not for each packet. A stream has one reader.
    pub async fn wait_for_bytes(&self, stream: Stream, byte_count: usize) -> io::Result<()> {
        poll_fn(|context| {
            let ConnectionState { quic, inputs, window, error, .. } = &mut *self.shared().lock();
            let input = &mut inputs[stream as usize];
            input.start_read(byte_count);
            if input.take_chunks(quic, window, Instant::now()) {
                self.shared().waker.wake();
            }
            match (input.poll_read(context), error) {
                (Poll::Pending, Some(error)) => Poll::Ready(Err(error.clone().into())),
                (result, _) => result,
            }
        })
        .await
    }

    /// Returns the next `byte_count` bytes of `stream` without copying them. Cancelling it loses none.
    pub async fn read_pieces(&self, stream: Stream, byte_count: usize) -> io::Result<Vec<Bytes>> {
        self.wait_for_bytes(stream, byte_count).await?;
        Ok(self.shared().lock().inputs[stream as usize].finish_read())
    }

    pub async fn read_bytes(&self, stream: Stream, byte_count: usize) -> io::Result<Vec<u8>> {
        Ok(self.read_pieces(stream, byte_count).await?.concat())
    }

    pub async fn read_array<const N: usize>(&self, stream: Stream) -> io::Result<[u8; N]> {
        Ok(self.read_bytes(stream, N).await?.try_into().expect("a read returns byte_count bytes"))
    }
}

/// Opens this side's next [`Stream`].
pub fn open_stream(quic: &mut quinn_proto::Connection) -> anyhow::Result<StreamId> {
    quic.streams().open(Dir::Uni).ok_or_else(|| anyhow::anyhow!("the peer allows no further unidirectional stream"))
}
