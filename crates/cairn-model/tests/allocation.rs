//! The memory that decoding the costliest messages takes. It has its own binary, because it replaces the allocator.

use cairn_model::alias::{EncodedAliasSet, EncodedStream};
use cairn_model::message::MAX_MESSAGE_BYTES;
use cairn_model::message::{Digest, Message, Offer, RecordList};
use peak_alloc::PeakAlloc;
use prost::Message as _;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// As stated in docs/protocol.md.
const MAX_DECODING_BYTES: usize = 96 << 20;

fn repeat_stream(runs: Vec<u32>) -> Message {
    let mut bytes = Vec::new();
    runs.into_iter().for_each(|word| prost::encoding::encode_varint(word.into(), &mut bytes));
    let stream = EncodedStream { stream: 1, runs: bytes.into() };
    let stream_count = ((MAX_MESSAGE_BYTES - 8) / (stream.encoded_len() + 3)) as u64;
    let streams = (1..stream_count).map(|id| EncodedStream { stream: id, ..stream.clone() });
    Message::Missing(EncodedAliasSet { streams: streams.collect() })
}

#[test]
fn decoding_stays_within_the_stated_limit() {
    let entry_count = MAX_MESSAGE_BYTES / 2 - 8;
    let messages = [
        Message::Offer(Offer { entries: vec![Default::default(); entry_count], ..Offer::default() }),
        Message::Announce(RecordList { entries: vec![Default::default(); entry_count], is_last: false }),
        Message::Digest(Digest { item_hashes: vec![0; entry_count / 4], ..Default::default() }),
        Message::Missing(EncodedAliasSet { streams: vec![Default::default(); entry_count] }),
        repeat_stream(vec![0]),
        // Every sequence number; one in each block of 65,536; and 5,000 in each block.
        repeat_stream(vec![1, 1 << 24]),
        repeat_stream(vec![65_535 << 1; 255]),
        repeat_stream([60_536 << 1 | 1, 5000].repeat(255)),
    ];
    for (index, bytes) in messages.map(Message::into_bytes).into_iter().enumerate() {
        let initial_bytes = ALLOCATOR.current_usage();
        ALLOCATOR.reset_peak_usage();
        if let Some(Message::Missing(aliases)) = Message::parse(bytes.clone()).unwrap() {
            drop(aliases.to_set());
        }
        let peak_bytes = ALLOCATOR.peak_usage() - initial_bytes;
        println!("message {index}: {} bytes, peak_bytes {peak_bytes}", bytes.len());
        assert!(peak_bytes <= MAX_DECODING_BYTES, "message {index} took {peak_bytes} bytes");
    }
}
