//! When a station signs receipts, and for which streams (invariant I2).
//!
//! Receipts are signed in rounds. A round is written to the disk before any of its receipts is published, so that the
//! next start can state the last round that the disk backs. Its states are `Idle`, `Signed` and `Committing`.
//!
//! A round follows every few seconds in a small fleet, and every 2 minutes in a large one.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{EncodedStream, StreamId};
use cairn_model::record::{MAX_RECORD_BYTES, Record};
use cairn_model::sequence_set::SequenceSet;
use prost::Message as _;

use crate::timer::{Timer, has_elapsed};

const USUAL_MAX_SIGNING_PERIOD_MS: i64 = 120_000;
/// After a long outage, receipts have thousands of runs. A round of them then takes longer, to keep to this rate.
const MAX_SIGNED_BYTES_PER_MS: usize = 1;
const MIN_ROUNDS_PER_CYCLE: i64 = 8;
/// Of the stations that are linked to each other, this many sign a stream in every round: enough to prove it redundant.
const PROMPT_SIGNER_COUNT: u64 = 3;
/// The others sign it once in this many rounds.
const FULL_ROUND_INTERVAL: u32 = 8;
/// The pause after a loss, in which further losses cost nothing. It doubles with each loss that follows within a cycle.
const FIRST_LOSS_PAUSE_MS: i64 = 1000;
/// Leaves room for the rest of the record.
const MAX_SEQUENCES_BYTES: usize = MAX_RECORD_BYTES - 256;

/// This station's position among those that it has links to.
#[derive(Clone, Copy)]
pub struct SignerRank {
    pub index: u64,
    pub signer_count: u64,
}

#[derive(Default)]
enum Round {
    #[default]
    Idle,
    /// The receipts wait for a transaction.
    Signed(Vec<Record>),
    Committing(Vec<Record>),
}

#[derive(Default)]
pub struct ReceiptIssuer {
    /// Streams whose receipt differs from what is held.
    outdated_streams: BTreeSet<StreamId>,
    /// Streams that are signed without waiting for the period.
    expedited_streams: BTreeSet<StreamId>,
    round: Round,
    timer: Timer,
    period_ms: i64,
    /// Rounds since the start or the latest loss.
    round_count: u32,
    /// The time of the latest loss that ended an incarnation, and the pause that followed it.
    loss_pause: Option<(Timestamp, i64)>,
}

impl ReceiptIssuer {
    pub fn mark_outdated(&mut self, stream: StreamId) {
        self.outdated_streams.insert(stream);
    }

    pub fn expedite_streams(&mut self, streams: BTreeSet<StreamId>) {
        self.expedited_streams.extend(streams);
    }

    pub fn is_outdated(&self, stream: StreamId) -> bool {
        self.outdated_streams.contains(&stream)
    }

    /// Returns whether a stream for which `is_live` is true waits for a signature, or a round for its transaction.
    pub fn has_outstanding(&self, is_live: impl Fn(StreamId) -> bool) -> bool {
        !matches!(self.round, Round::Idle) || self.outdated_streams.iter().any(|stream| is_live(*stream))
    }

    /// Returns whether a signed receipt of `stream` waits for its transaction.
    pub fn is_unpublished(&self, stream: StreamId) -> bool {
        let (Round::Signed(receipts) | Round::Committing(receipts)) = &self.round else { return false };
        receipts.binary_search_by_key(&stream.0, |receipt| receipt.key.subject).is_ok()
    }

    /// Drops the unpublished round after a loss, and schedules `streams` after a pause.
    pub fn restart_signing(&mut self, streams: impl Iterator<Item = StreamId>, now: Timestamp, cycle_ms: i64) {
        let previous = self.loss_pause.filter(|(time, _)| !has_elapsed(now, *time, cycle_ms));
        let pause_ms =
            previous.map_or(FIRST_LOSS_PAUSE_MS, |(_, pause_ms)| 2 * pause_ms).min(cycle_ms / MIN_ROUNDS_PER_CYCLE);
        self.loss_pause = Some((now, pause_ms));
        self.outdated_streams.extend(streams);
        if let Round::Signed(receipts) | Round::Committing(receipts) = std::mem::take(&mut self.round) {
            self.outdated_streams.extend(receipts.iter().map(|receipt| StreamId(receipt.key.subject)));
        }
        self.timer = Timer::started_at(now);
        self.period_ms = pause_ms;
        self.round_count = 0;
    }

    /// Returns the streams to sign if a round is due. Streams for which `is_live` is false stay outdated.
    pub fn take_due_streams(
        &mut self,
        now: Timestamp,
        rank: SignerRank,
        is_live: impl Fn(StreamId) -> bool,
    ) -> Vec<StreamId> {
        if self.outdated_streams.is_empty() || !matches!(self.round, Round::Idle) {
            return Vec::new();
        }
        if !self.timer.poll(now, self.period_ms) {
            // Nothing shortens the pause after a loss.
            let mut streams = Vec::from_iter(std::mem::take(&mut self.expedited_streams));
            streams.retain(|stream| self.round_count > 0 && is_live(*stream) && self.outdated_streams.remove(stream));
            return streams;
        }
        let is_full_round = self.round_count.is_multiple_of(FULL_ROUND_INTERVAL);
        self.round_count += 1;
        self.period_ms = 0;
        let is_prompt =
            |stream: StreamId| (u64::from(stream.source().0) + rank.index) % rank.signer_count < PROMPT_SIGNER_COUNT;
        self.outdated_streams
            .extract_if(.., |stream| (is_full_round || is_prompt(*stream)) && is_live(*stream))
            .collect()
    }

    /// Takes the signed `receipts` of the streams from [`Self::take_due_streams`], in the same order.
    pub fn finish_signing(&mut self, receipts: Vec<Record>, station_count: usize, cycle_ms: i64) {
        // Every station sends every receipt to every other, so the period grows with that traffic.
        let signed_bytes: usize = receipts.iter().map(|receipt| receipt.as_bytes().len()).sum();
        let usual_ms = ((signed_bytes * station_count.pow(2)) as i64 / 2).min(USUAL_MAX_SIGNING_PERIOD_MS);
        let paced_ms = ((signed_bytes / MAX_SIGNED_BYTES_PER_MS) as i64).min(cycle_ms / MIN_ROUNDS_PER_CYCLE);
        self.period_ms = self.period_ms.max(usual_ms).max(paced_ms);
        self.round = Round::Signed(receipts);
    }

    /// Returns the receipts that the transaction now starting must write.
    pub fn start_commit(&mut self) -> &[Record] {
        if let Round::Signed(receipts) = &mut self.round {
            self.round = Round::Committing(std::mem::take(receipts));
        }
        if let Round::Committing(receipts) = &self.round { receipts } else { &[] }
    }

    /// Returns the receipts that may now be published. After a failure, the next transaction writes them again.
    pub fn finish_commit(&mut self, is_durable: bool) -> Vec<Record> {
        let Round::Committing(receipts) = &mut self.round else { return Vec::new() };
        if !is_durable {
            return Vec::new();
        }
        let receipts = std::mem::take(receipts);
        self.round = Round::Idle;
        receipts
    }
}

/// Encodes as many of `sequences` as fit in a receipt. A receipt that lists less than is held is safe.
///
/// A stream of up to 2^20 observations always fits. In a longer one with over 500,000 gaps, the lowest sequences are
/// left out until the gaps are filled, so that new observations are still saved.
pub fn encode_sequences(stream: StreamId, sequences: &SequenceSet) -> EncodedStream {
    let mut encoded = EncodedStream::new(stream, sequences);
    let mut first_rank = 0;
    while encoded.encoded_len() > MAX_SEQUENCES_BYTES {
        first_rank += (sequences.len() - first_rank).div_ceil(8);
        encoded = EncodedStream::new(stream, &(sequences - sequences.select_lowest(first_rank)));
    }
    encoded
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipt_of_a_stream_with_a_million_gaps_fits_and_lists_the_latest_sequences() {
        let sequences: SequenceSet = (0..2_400_000).step_by(2).collect();
        let encoded = encode_sequences(StreamId(1), &sequences);
        let listed = encoded.to_bitmap().unwrap();
        assert!(encoded.encoded_len() <= MAX_SEQUENCES_BYTES && listed.len() > 900_000);
        assert!(listed.is_subset(&sequences) && listed.max() == sequences.max());
    }

    #[test]
    fn pause_after_repeated_losses_doubles_and_still_leaves_eight_rounds_a_cycle() {
        const CYCLE_MS: i64 = 64_000;
        let mut issuer = ReceiptIssuer::default();
        let mut now = 0;
        let mut pauses_s = Vec::new();
        for _ in 0..6 {
            let lost_at = now;
            issuer.restart_signing([StreamId(1)].into_iter(), now, CYCLE_MS);
            while issuer.take_due_streams(now, SignerRank { index: 0, signer_count: 1 }, |_| true).is_empty() {
                now += 1000;
            }
            pauses_s.push((now - lost_at) / 1000);
        }
        assert_eq!(pauses_s, [1, 2, 4, 8, 8, 8]);
    }
}
