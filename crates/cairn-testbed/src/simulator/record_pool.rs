//! One copy of each large record message, however many nodes have received it.
//!
//! A node keeps a record as a slice of the message that brought it. After an outage, sixty satellites each keep 20 MB of
//! receipts. The pool only replaces a message with an equal one, so it affects no result.

use std::hash::BuildHasher;

use bytes::Bytes;
use cairn_model::message::Message;
use cairn_model::record::SIGNATURE_BYTES;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

const MIN_POOLED_BYTES: usize = 512;
const SHARD_COUNT: usize = 64;

#[derive(Default)]
struct Shard {
    /// By a hash of the record's signature.
    messages: FxHashMap<u64, Bytes>,
    /// The length at which the messages that no node keeps are removed.
    max_length: usize,
}

pub struct RecordPool {
    /// The first byte of each record message.
    record_tag: u8,
    shards: [Mutex<Shard>; SHARD_COUNT],
}

impl RecordPool {
    pub fn new() -> Self {
        let record_tag = Message::Record(Bytes::new()).into_bytes()[0];
        Self { record_tag, shards: std::array::from_fn(|_| Mutex::default()) }
    }

    /// Returns bytes that equal `message`.
    pub fn intern_message(&self, message: Bytes) -> Bytes {
        if message.len() < MIN_POOLED_BYTES || message[0] != self.record_tag {
            return message;
        }
        let key = FxBuildHasher.hash_one(&message[message.len() - SIGNATURE_BYTES..]);
        let mut shard = self.shards[(key >> 32) as usize % SHARD_COUNT].lock();
        if shard.messages.len() >= shard.max_length {
            shard.messages.retain(|_, pooled| !pooled.is_unique());
            shard.max_length = 4 + shard.messages.len() * 9 / 8;
        }
        let pooled = shard.messages.entry(key).or_insert_with(|| message.clone());
        if *pooled == message { pooled.clone() } else { message }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_messages_share_their_bytes() {
        let create_message = |first: u8| Message::Record([&[first][..], &[7; 1000]].concat().into()).into_bytes();
        let pool = RecordPool::new();
        let [first, equal, other] = [1, 1, 2].map(|first| pool.intern_message(create_message(first)));
        assert_eq!(first.as_ptr(), equal.as_ptr());
        assert_eq!([first, other], [1, 2].map(create_message));
    }
}
