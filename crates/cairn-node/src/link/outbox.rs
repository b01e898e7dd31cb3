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

    /// Appends `message` after its length, four bytes big-endian.
    fn push_message(&mut self, message: Bytes) {
        self.push(Bytes::copy_from_slice(&(message.len() as u32).to_be_bytes()));
        self.push(message);
    }

    /// Moves up to `max_bytes` from the front to `popped`, and returns their number.
    fn pop(&mut self, max_bytes: usize, popped: &mut Vec<Bytes>) -> usize {
        let mut popped_bytes = 0;
        while popped_bytes < max_bytes
            && let Some(front) = self.chunks.front_mut()
        {
            let chunk = front.split_to(front.len().min(max_bytes - popped_bytes));
            if front.is_empty() {
                self.chunks.pop_front();
            }
            popped_bytes += chunk.len();
            popped.push(chunk);
        }
        self.byte_count -= popped_bytes;
        popped_bytes
    }
}

/// The stream bytes of one paced write.
#[derive(Default)]
pub struct Burst {
    pub control: Vec<Bytes>,
    pub payload: Vec<Bytes>,
    pub byte_count: usize,
}

#[derive(Default)]
struct State {
    control: ByteQueue,
    payload: ByteQueue,
    /// Messages that enter `control` one at a time, when it is empty.
    bulk_messages: VecDeque<Bytes>,
    bulk_bytes: usize,
    /// The payload bytes that precede the next bulk message: as many as the last one had.
    payload_credit_bytes: usize,
    air_time_share: Option<f64>,
    /// The number of payload bytes that the reader keeps queued.
    read_ahead_bytes: usize,
}

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    filled: Notify,
    drained: Notify,
    /// Notified for [`cairn_core::driver::Action::TransfersReady`].
    pub transfers_ready: Notify,
}

impl Outbox {
    pub fn new(read_ahead_bytes: usize) -> Self {
        Self { state: Mutex::new(State { read_ahead_bytes, ..State::default() }), ..Self::default() }
    }

    pub fn get_read_ahead_bytes(&self) -> usize {
        self.state.lock().read_ahead_bytes
    }

    /// A larger value wakes the reader at the next [`Self::pop_burst`].
    pub fn set_read_ahead_bytes(&self, read_ahead_bytes: usize) {
        self.state.lock().read_ahead_bytes = read_ahead_bytes;
    }

    /// Returns the control bytes that now wait.
    pub fn push_message(&self, message: Bytes, is_bulk: bool) -> usize {
        let mut state = self.state.lock();
        if is_bulk {
            state.bulk_bytes += message.len();
            state.bulk_messages.push_back(message);
        } else {
            state.control.push_message(message);
        }
        self.filled.notify_one();
        state.control.byte_count + state.bulk_bytes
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
            if queued_bytes <= self.get_read_ahead_bytes() {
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
        state.control.byte_count + state.payload.byte_count == 0 && state.bulk_messages.is_empty()
    }

    /// Removes up to `max_bytes` of the messages that payload may not overtake.
    pub fn pop_urgent_burst(&self, max_bytes: usize) -> Burst {
        let mut burst = Burst::default();
        burst.byte_count = self.state.lock().control.pop(max_bytes, &mut burst.control);
        burst
    }

    /// Removes up to `max_bytes`: urgent messages first, then bulk messages and payload in equal shares.
    pub fn pop_burst(&self, max_bytes: usize) -> Burst {
        let (state, mut burst) = (&mut *self.state.lock(), Burst::default());
        loop {
            burst.byte_count += state.control.pop(max_bytes - burst.byte_count, &mut burst.control);
            let credit_bytes = if state.bulk_messages.is_empty() { usize::MAX } else { state.payload_credit_bytes };
            let payload_bytes = state.payload.pop(credit_bytes.min(max_bytes - burst.byte_count), &mut burst.payload);
            state.payload_credit_bytes = state.payload_credit_bytes.saturating_sub(payload_bytes);
            burst.byte_count += payload_bytes;
            let Some(message) = state.bulk_messages.pop_front_if(|_| burst.byte_count < max_bytes) else { break };
            state.bulk_bytes -= message.len();
            state.payload_credit_bytes = message.len();
            state.control.push_message(message);
        }
        if state.payload.byte_count <= state.read_ahead_bytes {
            self.drained.notify_one();
        }
        burst
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_messages_overtake_bulk_ones_which_alternate_with_payload() {
        let outbox = Outbox::new(0);
        let pop_streams = || {
            let burst = outbox.pop_burst(10);
            [burst.control.concat(), burst.payload.concat()].map(|bytes| String::from_utf8(bytes).unwrap())
        };
        outbox.push_message("AAAAAAAA".into(), true);
        outbox.push_message("BB".into(), true);
        assert_eq!(pop_streams(), ["\0\0\0\x08AAAAAA", ""]);
        outbox.push_payload(["0123456789abcdef".into()]);
        assert_eq!(outbox.push_message("U".into(), false), 9);
        assert_eq!(pop_streams(), ["AA\0\0\0\x01U", "012"]);
        assert_eq!(pop_streams(), ["\0\0\0\x02B", "34567"]);
        assert_eq!(pop_streams(), ["B", "89abcdef"]);
        assert!(outbox.is_empty());
    }
}
