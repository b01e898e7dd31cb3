//! The control messages of a group. They never reach the state machine, and 0.4.0 ignores them.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use prost::Message as _;

/// [`cairn_model::message::Message`] reserves them.
const TAGS: Range<u32> = 90..100;

#[derive(Clone, PartialEq, prost::Message)]
struct Container {
    #[prost(oneof = "GroupMessage", tags = "90, 91, 92, 93, 94")]
    message: Option<GroupMessage>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum GroupMessage {
    /// From a robot: whether it needs the group's present and future keys.
    #[prost(bool, tag = "90")]
    Subscription(bool),
    #[prost(message, tag = "91")]
    Invitation(Invitation),
    /// From a robot: the share of the group's recent datagrams that it has heard.
    #[prost(float, tag = "92")]
    ReceptionShare(f32),
    #[prost(message, tag = "93")]
    Notice(Notice),
    #[prost(message, tag = "94")]
    RepairRequest(RepairRequest),
}

/// Replaces any earlier one.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Invitation {
    #[prost(bytes = "vec", tag = "1")]
    pub secret: Vec<u8>,
    /// `IP:PORT` or `[IPV6]:PORT`.
    #[prost(string, tag = "2")]
    pub address: String,
}

/// All symbols of a transmission that the robot has granted have been sent.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Notice {
    /// The number of its first symbol, which identifies it.
    #[prost(uint64, tag = "1")]
    pub first_number: u64,
    #[prost(uint32, tag = "2")]
    pub content_bytes: u32,
    /// The size of each symbol but the last.
    #[prost(uint32, tag = "3")]
    pub symbol_bytes: u32,
    /// See [`super::content::hash_content`]. Every subscriber could forge a symbol, but not this.
    #[prost(bytes = "bytes", tag = "4")]
    pub hash: Bytes,
}

impl Notice {
    pub fn count_symbols(&self) -> u32 {
        self.content_bytes.div_ceil(self.symbol_bytes)
    }

    /// Returns the bytes of the content that `symbols` cover.
    pub fn to_byte_range(&self, symbols: &Range<u32>) -> Range<usize> {
        let to_offset = |index: u32| (index as usize * self.symbol_bytes as usize).min(self.content_bytes as usize);
        to_offset(symbols.start)..to_offset(symbols.end)
    }
}

/// Answers a [`Notice`]. A request for symbols comes at most once, and only one for an ordinary transfer can follow it.
#[derive(Clone, PartialEq, prost::Message)]
pub struct RepairRequest {
    #[prost(uint64, tag = "1")]
    pub first_number: u64,
    /// The lengths of alternating runs of held and missing symbols. None: the robot needs an ordinary transfer of the range.
    #[prost(uint32, repeated, tag = "2")]
    run_lengths: Vec<u32>,
}

impl RepairRequest {
    /// `missing` has sorted ranges of symbol indexes.
    pub fn new(first_number: u64, missing: &[Range<u32>]) -> Self {
        let mut end = 0;
        let runs =
            missing.iter().map(|range| [range.start - std::mem::replace(&mut end, range.end), range.len() as u32]);
        Self { first_number, run_lengths: runs.flatten().collect() }
    }

    /// Returns the `missing` of [`Self::new`], for a transmission of `symbol_count` symbols.
    pub fn list_missing(&self, symbol_count: u32) -> Result<Vec<Range<u32>>> {
        let (runs, remainder) = self.run_lengths.as_chunks::<2>();
        let total_count: u64 = self.run_lengths.iter().copied().map(u64::from).sum();
        ensure!(
            remainder.is_empty() && runs.iter().all(|run| run[1] > 0) && total_count <= symbol_count.into(),
            "run_lengths are no pairs of held and missing symbols within symbol_count {symbol_count}"
        );
        let mut end = 0;
        let to_range = |&[held_count, missing_count]: &[u32; 2]| {
            end += held_count + missing_count;
            end - missing_count..end
        };
        Ok(runs.iter().map(to_range).collect())
    }
}

/// Returns whether the control message `bytes` concerns a group, without decoding it.
pub fn is_group_message(mut bytes: &[u8]) -> bool {
    prost::encoding::decode_key(&mut bytes).is_ok_and(|(tag, _)| TAGS.contains(&tag))
}

impl GroupMessage {
    pub fn into_bytes(self) -> Bytes {
        Container { message: Some(self) }.encode_to_vec().into()
    }

    /// Returns `None` for a message type of a later release.
    pub fn parse(bytes: Bytes) -> Result<Option<Self>> {
        Ok(Container::decode(bytes)?.message)
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::message::Message;

    use super::*;

    #[test]
    fn state_machine_has_no_message_with_a_tag_of_the_group() {
        for tag in TAGS {
            let mut bytes = Vec::new();
            prost::encoding::bytes::encode(tag, &Vec::<u8>::new(), &mut bytes);
            assert!(is_group_message(&bytes) && Message::parse(bytes.into()).unwrap().is_none());
        }
        assert!(is_group_message(&GroupMessage::Subscription(false).into_bytes()));
        assert!(!is_group_message(&Message::AirTime(0.5).into_bytes()));
    }

    #[test]
    fn repair_request_names_only_symbols_of_its_transmission() {
        let missing = [0..2, 3..4, 9..10];
        assert_eq!(RepairRequest::new(5, &missing).list_missing(10).unwrap(), missing);
        for run_lengths in [vec![9, 2], vec![1], vec![1, 0], vec![u32::MAX, 2]] {
            assert!(RepairRequest { first_number: 5, run_lengths }.list_missing(10).is_err());
        }
    }
}
