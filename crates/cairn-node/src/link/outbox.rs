//! What waits to be sent on one link. The driver and the payload reader fill it, and the paced writer drains it.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A queue of stream bytes.
#[derive(Default)]
struct ByteQueue {
    chunks: VecDeque<Bytes>,
    byte_count: usize,
}

impl ByteQueue {
    fn push(&mut self, chunk: Bytes) {
        self.byte_count += chunk.len();
        self.chunks.push_back(chunk);
    }

    /// Removes up to `budget_bytes` from the front, and subtracts them from the budget.
    fn pop(&mut self, budget_bytes: &mut usize) -> Vec<Bytes> {
        let mut popped = Vec::new();
        while *budget_bytes > 0
            && let Some(front) = self.chunks.front_mut()
        {
            let chunk = front.split_to(front.len().min(*budget_bytes));
            if front.is_empty() {
                self.chunks.pop_front();
            }
            *budget_bytes -= chunk.len();
            self.byte_count -= chunk.len();
            popped.push(chunk);
        }
        popped
    }
}

/// The stream bytes of one paced write.
pub struct Burst {
    pub control: Vec<Bytes>,
    pub payload: Vec<Bytes>,
    pub byte_count: usize,
}

#[derive(Default)]
struct State {
    control: ByteQueue,
    payload: ByteQueue,
    air_time_share: Option<f64>,
}

#[derive(Default)]
pub struct Outbox {
    /// The number of payload bytes that the reader keeps queued.
    pub read_ahead_bytes: usize,
    state: Mutex<State>,
    filled: Notify,
    drained: Notify,
    /// Notified for [`cairn_core::driver::Action::TransfersReady`].
    pub transfers_ready: Notify,
}

impl Outbox {
    pub fn new(read_ahead_bytes: usize) -> Self {
        Self { read_ahead_bytes, ..Self::default() }
    }

    /// Queues `message` after its length, four bytes big-endian. Returns the control bytes that now wait.
    pub fn push_message(&self, message: Bytes) -> usize {
        let mut state = self.state.lock();
        state.control.push(Bytes::copy_from_slice(&(message.len() as u32).to_be_bytes()));
        state.control.push(message);
        self.filled.notify_one();
        state.control.byte_count
    }

    pub fn push_payload(&self, chunks: impl IntoIterator<Item = Bytes>) {
        let mut state = self.state.lock();
        chunks.into_iter().for_each(|chunk| state.payload.push(chunk));
        self.filled.notify_one();
    }

    pub fn set_air_time_share(&self, share: f64) {
        self.state.lock().air_time_share = Some(share);
    }

    pub fn get_air_time_share(&self) -> f64 {
        self.state.lock().air_time_share.unwrap_or(0.5)
    }

    /// Waits until the queued payload bytes are within the read-ahead, and returns their number.
    pub async fn wait_for_space(&self) -> usize {
        loop {
            let queued_bytes = self.state.lock().payload.byte_count;
            if queued_bytes <= self.read_ahead_bytes {
                return queued_bytes;
            }
            self.drained.notified().await;
        }
    }

    pub async fn wait_for_data(&self) {
        while self.is_empty() {
            self.filled.notified().await;
        }
    }

    fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.control.byte_count + state.payload.byte_count == 0
    }

    /// Removes up to `max_bytes`, control first.
    pub fn pop_burst(&self, max_bytes: usize) -> Burst {
        let mut state = self.state.lock();
        let mut budget_bytes = max_bytes;
        let (control, payload) = (state.control.pop(&mut budget_bytes), state.payload.pop(&mut budget_bytes));
        if state.payload.byte_count <= self.read_ahead_bytes {
            self.drained.notify_one();
        }
        Burst { control, payload, byte_count: max_bytes - budget_bytes }
    }
}
