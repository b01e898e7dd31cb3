//! A station's receipts and incarnations (invariants I2 and I7).

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedStream, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::{Incarnations, Receipt};
use prost::Message as _;
use roaring::RoaringBitmap;

use super::Node;
use crate::timer::{Timer, has_elapsed};

/// After a start, a station with a planned terrestrial link waits this long for it before it compares with other peers.
const STATION_PEER_TIMEOUT_MS: i64 = 120_000;
const RECOVERY_REVIEW_PERIOD_MS: i64 = 60_000;
const USUAL_MAX_SIGNING_PERIOD_MS: i64 = 120_000;
/// After a long outage, receipts have thousands of runs. A round of them then takes longer, to keep to this rate.
const MAX_SIGNED_BYTES_PER_MS: usize = 1;
const MIN_ROUNDS_PER_CYCLE: i64 = 8;
/// Of the stations that are linked to each other, this many sign a stream in every round: enough to prove it redundant.
const PROMPT_SIGNER_COUNT: u64 = 3;
/// The others sign it once in this many rounds.
const FULL_ROUND_INTERVAL: u32 = 8;
/// For this long after a station restarts, the fleet looks for receipts that its disk cannot back.
pub const AUDIT_CYCLES: i64 = 16;

#[derive(Default)]
pub struct ReceiptIssuer {
    incarnations: Incarnations,
    has_compared: bool,
    /// What backs the receipts of earlier processes. Items recovered since must not hide that the disk lost them.
    held_at_start: AliasSet,
    /// Streams whose receipt differs from what is held.
    outdated_streams: BTreeSet<StreamId>,
    signing_timer: Timer,
    signing_period_ms: i64,
    /// Rounds of signing in this incarnation.
    round_count: u32,
    /// What other stations had receipted at the comparison, and this one still lacks.
    unrecovered: AliasSet,
    recovery_timer: Timer,
    /// Since when no valid receipt lists any of `unrecovered`, and whether that has lasted for a cycle.
    unreceipted_since: Option<Timestamp>,
    is_remainder_lost: bool,
}

impl ReceiptIssuer {
    pub fn add_item(&mut self, alias: Alias) {
        self.outdated_streams.insert(alias.stream);
        self.unrecovered.remove(alias);
    }
}

impl Node {
    /// The constant-time form of [`crate::status::Status::is_catching_up`].
    pub fn is_catching_up(&self) -> bool {
        self.role == Role::Station
            && !(self.receipts.has_compared
                && (self.receipts.unrecovered.is_empty() || self.receipts.is_remainder_lost))
    }

    /// Returns whether this station still fetches superseded receipts in its own name, to check that it can back them.
    pub(super) fn is_auditing_claims(&self) -> bool {
        let has_earlier_incarnation = self.receipts.incarnations.valid.len() > 1;
        !self.receipts.has_compared
            || (has_earlier_incarnation && !has_elapsed(self.now, self.started_at, AUDIT_CYCLES * self.get_cycle_ms()))
    }

    /// Starts a new incarnation, and checks the restored receipts against the restored payloads.
    pub(super) fn start_incarnation(&mut self) {
        self.receipts.incarnations =
            self.records.decode_singleton(RecordKind::INCARNATIONS, self.config.id).unwrap_or_default();
        self.receipts.held_at_start = self.holdings.held.clone();
        let receipted = self.records.collect_receipted(|author| author == self.config.id);
        if !receipted.difference(&self.holdings.held).is_empty() {
            return self.revoke_incarnations();
        }
        self.receipts
            .outdated_streams
            .extend(self.holdings.held.difference(&receipted).iter_streams().map(|(stream, _)| stream));
        self.add_incarnation();
    }

    fn add_incarnation(&mut self) {
        let incarnation = self.generate_nonce();
        self.receipts.incarnations.valid.push(incarnation);
        self.publish_incarnations();
    }

    fn publish_incarnations(&mut self) {
        self.publish_record(RecordKind::INCARNATIONS, 0, &self.receipts.incarnations.encode_to_vec());
    }

    /// Revokes every incarnation so far. Receipts are cumulative, so any of them may list what was lost.
    pub(super) fn revoke_incarnations(&mut self) {
        let Incarnations { valid, revoked } = &mut self.receipts.incarnations;
        revoked.append(valid);
        revoked.sort_unstable();
        revoked.dedup();
        self.receipts.outdated_streams.extend(self.holdings.held.iter_streams().map(|(stream, _)| stream));
        (self.receipts.signing_period_ms, self.receipts.round_count) = (0, 0);
        self.add_incarnation();
    }

    /// Compares a receipt or incarnations record in this station's name with its present disk.
    pub(super) fn check_own_claim(&mut self, record: &Record, is_newer: bool) {
        let own = &mut self.receipts.incarnations;
        let unbacked: Vec<u64> = if record.key.kind == RecordKind::INCARNATIONS {
            // An incarnation that this disk does not remember signed for another disk.
            let claimed = Incarnations::decode(record.body()).unwrap_or_default();
            claimed
                .valid
                .into_iter()
                .filter(|incarnation| !own.valid.contains(incarnation))
                .chain(claimed.revoked)
                .collect()
        } else {
            let (stream, Ok(receipt)) = (StreamId(record.key.subject), Receipt::decode(record.body())) else { return };
            let sequences = receipt.sequences.to_bitmap().unwrap_or_default();
            let is_current = own.valid.last() == Some(&receipt.incarnation);
            let backing = if is_current { &self.holdings.held } else { &self.receipts.held_at_start };
            let is_held = backing.get_stream(stream).map_or(sequences.is_empty(), |held| sequences.is_subset(held));
            if is_newer {
                self.receipts.outdated_streams.insert(stream);
            }
            if is_held && own.valid.contains(&receipt.incarnation) { Vec::new() } else { vec![receipt.incarnation] }
        };
        if unbacked.iter().any(|incarnation| !own.revoked.contains(incarnation)) {
            own.revoked.extend(unbacked);
            self.revoke_incarnations();
        } else if is_newer && record.key.kind == RecordKind::INCARNATIONS {
            self.publish_incarnations();
        }
    }

    /// Ends the comparison of state once `peer` has announced its records and sent this station's own.
    pub(super) fn check_comparison(&mut self, peer: NodeId) {
        if self.role != Role::Station || self.receipts.has_compared {
            return;
        }
        let Some(session) =
            self.sessions.get(&peer).filter(|session| session.has_announcement && session.awaited_records.is_empty())
        else {
            return;
        };
        let expects_station = self.iter_coming_contacts(self.config.id, Role::Station, 0).next().is_some()
            && !has_elapsed(self.now, self.started_at, STATION_PEER_TIMEOUT_MS);
        if session.peer_role == Role::Station || !expects_station {
            self.receipts.has_compared = true;
            let is_other_station = |author| author != self.config.id && self.config.fleet.get_role(author).is_some();
            self.receipts.unrecovered =
                self.records.collect_receipted(is_other_station).difference(&self.holdings.held);
        }
    }

    /// No timeout can tell a lost holder from an unreachable one, so the station waits until the holder revokes its
    /// receipt or the operator revokes the holder. A holder that revokes has a cycle to sign again what it still has.
    fn review_recovery(&mut self) {
        let (issuer, fleet) = (&mut self.receipts, &self.config.fleet);
        let mut streams = issuer.unrecovered.iter_streams();
        let is_receipted = streams
            .any(|(stream, sequences)| !sequences.is_disjoint(&self.records.get_evidence(stream, fleet).receipted));
        issuer.unreceipted_since = (!is_receipted).then(|| issuer.unreceipted_since.unwrap_or(self.now));
        issuer.is_remainder_lost =
            issuer.unreceipted_since.is_some_and(|time| has_elapsed(self.now, time, fleet.cycle_ms));
    }

    /// Signs what is held of each changed stream. Holdings grow only on `Stored`, so all of it is verified and synced.
    pub(super) fn issue_receipts(&mut self) {
        if !self.receipts.has_compared {
            return self.sessions.list_peers().into_iter().for_each(|peer| self.check_comparison(peer));
        }
        if !self.receipts.unrecovered.is_empty()
            && self.receipts.recovery_timer.poll(self.now, RECOVERY_REVIEW_PERIOD_MS)
        {
            self.review_recovery();
        }
        if self.receipts.outdated_streams.is_empty()
            || !self.receipts.signing_timer.poll(self.now, self.receipts.signing_period_ms)
        {
            return;
        }
        let streams = self.take_due_streams();
        // Every station sends every receipt to every other, so the period grows with that traffic.
        let station_count = self.config.fleet.iter_role(Role::Station).count();
        let mut signed_bytes = 0;
        for stream in streams {
            self.holdings.held.compact_stream(stream);
            if let Some(sequences) = self.holdings.held.get_stream(stream).cloned() {
                signed_bytes += self.publish_receipt(stream, &sequences);
            }
        }
        let usual_ms = ((signed_bytes * station_count.pow(2)) as i64 / 2).min(USUAL_MAX_SIGNING_PERIOD_MS);
        let paced_ms =
            ((signed_bytes / MAX_SIGNED_BYTES_PER_MS) as i64).min(self.get_cycle_ms() / MIN_ROUNDS_PER_CYCLE);
        self.receipts.signing_period_ms = usual_ms.max(paced_ms);
    }

    /// Starts a round of signing, and returns the outdated streams that this station signs in it.
    fn take_due_streams(&mut self) -> Vec<StreamId> {
        let signer_count = self.sessions.iter_peers(Role::Station).count() as u64 + 1;
        let rank = self.sessions.iter_peers(Role::Station).filter(|peer| *peer < self.config.id).count() as u64;
        let is_full_round = self.receipts.round_count.is_multiple_of(FULL_ROUND_INTERVAL);
        self.receipts.round_count += 1;
        let is_due = |stream: &StreamId| {
            is_full_round || (u64::from(stream.source().0) + rank) % signer_count < PROMPT_SIGNER_COUNT
        };
        self.receipts.outdated_streams.extract_if(.., is_due).collect()
    }

    /// Returns the size of the signed record.
    pub(super) fn publish_receipt(&mut self, stream: StreamId, sequences: &RoaringBitmap) -> usize {
        let incarnation = *self.receipts.incarnations.valid.last().expect("a station starts with an incarnation");
        let receipt = Receipt { incarnation, sequences: EncodedStream::new(stream, sequences) };
        self.publish_record(RecordKind::RECEIPT, stream.0, &receipt.encode_to_vec())
            .map_or(0, |record| record.as_bytes().len())
    }
}
