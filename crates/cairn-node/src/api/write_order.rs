//! Orders the writes that replace a value, so that a request whose client has given up cannot undo that client's next one.
//!
//! The writes of one [`Setting`] run one at a time, in order of arrival. That is not enough, because a node that resumes
//! reads all its connections at once. So a write whose client has closed the connection is refused if it may have been sent
//! before the setting's last write. It is not refused otherwise, because a client that has closed only its sending direction
//! looks the same, and awaits the response.
//!
//! A network or a proxy can deliver a request well before the end of its connection. Only the optional
//! [`WRITE_SEQUENCE_HEADER`] orders those: a write is refused unless its number exceeds that of the setting's earlier writes.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};

use axum::http::{HeaderMap, HeaderValue, StatusCode};
use cairn_client::WRITE_SEQUENCE_HEADER;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedMutexGuard;

use super::problem::{ApiError, ApiResult};

/// Above this, the last writes of the settings that are not locked are forgotten.
const MAX_SETTING_COUNT: usize = 4096;

#[derive(PartialEq, Eq, Hash)]
pub enum Setting {
    Intent(String),
    Position,
    DownloadBudget,
}

struct LastWrite {
    /// Counts the writes of all settings from 1.
    number: u64,
    /// `None` if the write has been forgotten. `number` is then an upper bound.
    writer_id: Option<u64>,
    /// At least the highest [`WRITE_SEQUENCE_HEADER`] of the setting's writes.
    max_sequence: u64,
}

#[derive(Default)]
struct State {
    writer_count: u64,
    write_count: u64,
    /// `write_count` when the listener's queue was last seen empty. Every queued connection is later than these writes.
    write_count_at_empty_queue: u64,
    forgotten_write_count: u64,
    /// The highest [`WRITE_SEQUENCE_HEADER`] of all writes.
    max_sequence: u64,
    forgotten_max_sequence: u64,
    last_writes: HashMap<Setting, Arc<tokio::sync::Mutex<LastWrite>>>,
}

impl State {
    fn check_queue(&mut self, listener: &TcpListener) {
        if !has_event(listener, PollFlags::IN) {
            self.write_count_at_empty_queue = self.write_count;
        }
    }
}

/// Asks the kernel, because the runtime learns of an event only later. An error counts as the event.
fn has_event(socket: &impl AsFd, event: PollFlags) -> bool {
    let poll_socket = || poll(&mut [PollFd::new(socket, event)], Some(&Timespec::default()));
    rustix::io::retry_on_intr(poll_socket) != Ok(0)
}

/// A listener that knows which writes are earlier than each of its connections.
pub struct OrderingListener {
    listener: Arc<TcpListener>,
    state: Arc<Mutex<State>>,
}

impl OrderingListener {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener: Arc::new(listener), state: Arc::default() }
    }

    pub async fn accept_connection(&self) -> io::Result<(Arc<Mutex<TcpStream>>, Writer)> {
        poll_fn(|context| {
            // No write may find the queue empty between the accept and the read of the count.
            let mut state = self.state.lock();
            self.listener.poll_accept(context).map_ok(|(stream, _)| {
                let stream = Arc::new(Mutex::new(stream));
                state.writer_count += 1;
                let writer = Writer {
                    id: state.writer_count,
                    earlier_write_count: state.write_count_at_empty_queue,
                    stream: Arc::downgrade(&stream),
                    listener: Arc::downgrade(&self.listener),
                    state: self.state.clone(),
                    sequence: None,
                };
                state.check_queue(&self.listener);
                (stream, writer)
            })
        })
        .await
    }
}

/// One connection. Each request carries it as an extension.
#[derive(Clone)]
pub struct Writer {
    id: u64,
    /// These writes had begun before the client connected.
    earlier_write_count: u64,
    stream: Weak<Mutex<TcpStream>>,
    listener: Weak<TcpListener>,
    state: Arc<Mutex<State>>,
    /// The request's [`WRITE_SEQUENCE_HEADER`].
    sequence: Option<HeaderValue>,
}

impl Writer {
    /// Returns the writer for one request of this connection.
    pub fn bind_request(&self, headers: &HeaderMap) -> Self {
        Self { sequence: headers.get(WRITE_SEQUENCE_HEADER).cloned(), ..self.clone() }
    }

    fn parse_sequence(&self) -> ApiResult<Option<u64>> {
        let parse_value = |value: &HeaderValue| {
            let text = String::from_utf8_lossy(value.as_bytes());
            text.parse()
                .map_err(|_| ApiError::for_field(WRITE_SEQUENCE_HEADER, text, "expected an integer from 1 to 2^64 - 1"))
        };
        self.sequence.as_ref().map(parse_value).transpose()
    }

    /// Waits until the earlier writes of `setting` have ended.
    pub async fn lock_setting(&self, setting: Setting) -> ApiResult<SettingLock<'_>> {
        let sequence = self.parse_sequence()?;
        let last_write = {
            let mut state = self.state.lock();
            if state.last_writes.len() >= MAX_SETTING_COUNT {
                state.last_writes.retain(|_, last_write| Arc::strong_count(last_write) > 1);
                (state.forgotten_write_count, state.forgotten_max_sequence) = (state.write_count, state.max_sequence);
            }
            let forgotten = LastWrite {
                number: state.forgotten_write_count,
                writer_id: None,
                max_sequence: state.forgotten_max_sequence,
            };
            state.last_writes.entry(setting).or_insert_with(|| Arc::new(forgotten.into())).clone()
        };
        let last_write = last_write.lock_owned().await;
        // Abandoned writes must not queue up ahead of one that a client awaits. The map and this guard hold two references.
        self.check_conflict(Arc::strong_count(OwnedMutexGuard::mutex(&last_write)) > 2)?;
        let max_sequence = last_write.max_sequence;
        if let Some(sequence) = sequence.filter(|sequence| *sequence <= max_sequence) {
            let detail = format!(
                "{WRITE_SEQUENCE_HEADER} {sequence} does not exceed {max_sequence}, that of another write; repeat the request with a higher one"
            );
            let error = ApiError::new(StatusCode::CONFLICT, detail);
            return Err(error.with_field(WRITE_SEQUENCE_HEADER, Some(max_sequence.to_string())));
        }
        Ok(SettingLock { writer: self, last_write, max_sequence: sequence.unwrap_or(max_sequence) })
    }

    fn check_conflict(&self, has_other_write: bool) -> ApiResult<()> {
        if has_other_write && self.stream.upgrade().is_none_or(|stream| has_event(&*stream.lock(), PollFlags::RDHUP)) {
            let detail = "the client has closed the connection or its sending direction, and another write of this \
                          resource may be later; repeat the request, and keep the connection open until the response";
            return Err(ApiError::new(StatusCode::CONFLICT, detail));
        }
        Ok(())
    }
}

pub struct SettingLock<'a> {
    writer: &'a Writer,
    last_write: OwnedMutexGuard<LastWrite>,
    /// [`LastWrite::max_sequence`] after this write.
    max_sequence: u64,
}

impl SettingLock<'_> {
    /// Runs `write`, unless its client may have given up on it before the setting's last write.
    pub async fn commit_write<T, E: Into<ApiError>>(
        mut self,
        write: impl Future<Output = Result<T, E>>,
    ) -> ApiResult<T> {
        let (writer, LastWrite { number, writer_id, .. }) = (self.writer, &*self.last_write);
        writer.check_conflict(*number > writer.earlier_write_count && *writer_id != Some(writer.id))?;
        // A write that fails counts too: after status 404 for a DELETE, the client relies on the intent's absence.
        {
            let mut state = writer.state.lock();
            state.write_count += 1;
            state.max_sequence = state.max_sequence.max(self.max_sequence);
            *self.last_write =
                LastWrite { number: state.write_count, writer_id: Some(writer.id), max_sequence: self.max_sequence };
            if let Some(listener) = writer.listener.upgrade() {
                state.check_queue(&listener);
            }
        }
        write.await.map_err(Into::into)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    async fn create_listener() -> OrderingListener {
        OrderingListener::new(TcpListener::bind("127.0.0.1:0").await.unwrap())
    }

    /// Returns once the connection is in the listener's queue.
    async fn connect_client(listener: &OrderingListener) -> TcpStream {
        let client = TcpStream::connect(listener.listener.local_addr().unwrap()).await.unwrap();
        poll(&mut [PollFd::new(&*listener.listener, PollFlags::IN)], None).unwrap();
        client
    }

    /// Returns the writer of the next connection, as if its client had closed it.
    async fn accept_closed(listener: &OrderingListener) -> Writer {
        listener.accept_connection().await.unwrap().1
    }

    async fn try_write(writer: &Writer, setting: Setting) -> bool {
        async { writer.lock_setting(setting).await?.commit_write(async { ApiResult::Ok(()) }).await }.await.is_ok()
    }

    #[tokio::test]
    async fn closed_connection_that_was_queued_during_a_write_cannot_replace_it() {
        let listener = create_listener().await;
        let _client = connect_client(&listener).await;
        let (_stream, pooled) = listener.accept_connection().await.unwrap();
        connect_client(&listener).await;
        assert!(try_write(&pooled, Setting::Position).await);
        let abandoned = accept_closed(&listener).await;
        assert!(!try_write(&abandoned, Setting::Position).await);
        assert!(try_write(&abandoned, Setting::DownloadBudget).await);

        connect_client(&listener).await;
        let later = accept_closed(&listener).await;
        assert!(try_write(&later, Setting::Position).await && try_write(&later, Setting::Position).await);
        assert!(try_write(&pooled, Setting::Position).await);
        for index in 0..2 * MAX_SETTING_COUNT {
            assert!(try_write(&pooled, Setting::Intent(index.to_string())).await);
        }
        assert!(listener.state.lock().last_writes.len() <= MAX_SETTING_COUNT);
        assert!(!try_write(&later, Setting::Position).await);
    }

    #[tokio::test]
    async fn write_waits_for_a_running_one_and_not_for_queued_abandoned_ones() {
        let listener = create_listener().await;
        let _client = connect_client(&listener).await;
        let (_stream, open) = listener.accept_connection().await.unwrap();
        connect_client(&listener).await;
        let closed = accept_closed(&listener).await;
        let running = open.lock_setting(Setting::Position).await.ok().unwrap();
        let mut queued = [&closed, &open].map(|writer| Box::pin(writer.lock_setting(Setting::Position)));
        assert!(queued.iter_mut().all(|lock| lock.now_or_never().is_none()));
        drop(running);
        let [abandoned, awaited] = queued;
        assert!(abandoned.await.is_err() && awaited.await.is_ok());
    }
}
