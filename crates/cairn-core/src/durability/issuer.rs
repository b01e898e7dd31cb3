//! What a station may sign, and when (invariants I2 and I7).
//!
//! The issuer decides, and its station publishes: the incarnations after [`ReceiptIssuer::start`],
//! [`ReceiptIssuer::revoke_incarnations`] and [`ClaimCheck::MustPublish`], and a receipt for each stream of a round.
//! No round starts before the station has compared state with a peer.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedStream, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::{Incarnations, Receipt};
use prost::Message as _;
use roaring::RoaringBitmap;

use super::ledger::ReceiptLedger;
use crate::contacts::iter_coming_contacts;
use crate::context::Context;
use crate::entropy::Entropy;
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
/// The other stations sign the stream once in this many rounds.
const FULL_ROUND_INTERVAL: u32 = 8;
/// For this many cycles after a station restarts, the fleet looks for receipts that its disk cannot back.
pub const AUDIT_CYCLES: i64 = 16;

/// The result of comparing a record in the station's own name with its disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ClaimCheck {
    Consistent,
    /// The station must publish [`ReceiptIssuer::incarnations`] again.
    MustPublish,
}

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
    /// Since when no valid receipt lists any of `unrecovered`.
    unreceipted_since: Option<Timestamp>,
    /// Whether that has lasted for a cycle.
    is_remainder_lost: bool,
}

impl ReceiptIssuer {
    /// Starts a new incarnation. `previous` and `receipted` are what the station's restored records claim, and `held`
    /// is what its disk has.
    pub fn start(previous: Incarnations, receipted: &AliasSet, held: &AliasSet, entropy: &mut Entropy) -> Self {
        let mut issuer = Self { incarnations: previous, held_at_start: held.clone(), ..Self::default() };
        if receipted.difference(held).is_empty() {
            issuer.outdated_streams.extend(held.difference(receipted).iter_streams().map(|(stream, _)| stream));
            issuer.incarnations.valid.push(entropy.generate_nonce());
        } else {
            issuer.revoke_incarnations(held, entropy);
        }
        issuer
    }

    pub fn incarnations(&self) -> &Incarnations {
        &self.incarnations
    }

    pub fn has_compared(&self) -> bool {
        self.has_compared
    }

    pub fn is_catching_up(&self) -> bool {
        !self.has_compared || !(self.unrecovered.is_empty() || self.is_remainder_lost)
    }

    /// Returns whether the station still fetches superseded receipts in its own name, to check that it can back them.
    pub fn is_auditing_claims(&self, context: &Context) -> bool {
        let has_earlier_incarnation = self.incarnations.valid.len() > 1;
        !self.has_compared || (has_earlier_incarnation && context.is_within_cycles(context.started_at, AUDIT_CYCLES))
    }

    /// Notes that the whole payload of `alias` is verified and synced.
    pub fn add_item(&mut self, alias: Alias) {
        self.outdated_streams.insert(alias.stream);
        self.unrecovered.remove(alias);
    }

    /// Revokes every incarnation so far, and starts another. Receipts are cumulative, so any may list what was lost.
    pub fn revoke_incarnations(&mut self, held: &AliasSet, entropy: &mut Entropy) {
        let Incarnations { valid, revoked } = &mut self.incarnations;
        tracing::debug!(incarnation_count = valid.len(), "revoking incarnations whose receipts the disk may not back");
        revoked.append(valid);
        revoked.sort_unstable();
        revoked.dedup();
        valid.push(entropy.generate_nonce());
        self.outdated_streams.extend(held.iter_streams().map(|(stream, _)| stream));
        self.signing_period_ms = 0;
        self.round_count = 0;
    }

    /// Compares a receipt or incarnations record in this station's name with `held`. `is_newer` says that its version is
    /// above the one that the station had.
    pub fn check_own_claim(
        &mut self,
        record: &Record,
        is_newer: bool,
        held: &AliasSet,
        entropy: &mut Entropy,
    ) -> ClaimCheck {
        let is_receipt = record.key.kind == RecordKind::RECEIPT;
        let unbacked = if is_receipt {
            if is_newer {
                self.outdated_streams.insert(StreamId(record.key.subject));
            }
            Vec::from_iter(self.find_unbacked_incarnation(record, held))
        } else {
            // An incarnation that this disk does not remember signed for another disk.
            let claimed = Incarnations::decode(record.body()).unwrap_or_default();
            let unknown =
                claimed.valid.into_iter().filter(|incarnation| !self.incarnations.valid.contains(incarnation));
            unknown.chain(claimed.revoked).collect()
        };
        if unbacked.iter().any(|incarnation| !self.incarnations.revoked.contains(incarnation)) {
            self.incarnations.revoked.extend(unbacked);
            self.revoke_incarnations(held, entropy);
            return ClaimCheck::MustPublish;
        }
        if is_newer && !is_receipt { ClaimCheck::MustPublish } else { ClaimCheck::Consistent }
    }

    /// Returns the incarnation of the receipt in `record`, unless it is valid and the disk backs the receipt.
    fn find_unbacked_incarnation(&self, record: &Record, held: &AliasSet) -> Option<u64> {
        let receipt = Receipt::decode(record.body()).ok()?;
        let sequences = receipt.sequences.to_bitmap().unwrap_or_default();
        let is_current = self.incarnations.valid.last() == Some(&receipt.incarnation);
        let backing = if is_current { held } else { &self.held_at_start };
        let is_held = backing
            .get_stream(StreamId(record.key.subject))
            .map_or(sequences.is_empty(), |held| sequences.is_subset(held));
        (!is_held || !self.incarnations.valid.contains(&receipt.incarnation)).then_some(receipt.incarnation)
    }

    /// Notes that a peer of `peer_role` has announced its records and sent those in this station's name. That ends the
    /// comparison, unless the station still waits for a link to another station.
    pub fn finish_comparison(&mut self, context: &Context, peer_role: Role, ledger: &ReceiptLedger, held: &AliasSet) {
        let expects_station = iter_coming_contacts(context, context.id(), Role::Station, 0).next().is_some()
            && !has_elapsed(context.now, context.started_at, STATION_PEER_TIMEOUT_MS);
        if peer_role == Role::Station || !expects_station {
            self.has_compared = true;
            self.unrecovered = ledger.collect_receipted(|author| author != context.id()).difference(held);
            tracing::debug!(unrecovered_count = self.unrecovered.len(), "compared state with a peer");
        }
    }

    /// No timeout can tell a lost holder from an unreachable one, so the station waits until the holder revokes its
    /// receipt or the operator revokes the holder. A holder that revokes has a cycle to sign again what it still has.
    pub fn review_recovery(&mut self, context: &Context, ledger: &mut ReceiptLedger) {
        if self.unrecovered.is_empty() || !self.recovery_timer.poll(context.now, RECOVERY_REVIEW_PERIOD_MS) {
            return;
        }
        let mut streams = self.unrecovered.iter_streams();
        let is_receipted =
            streams.any(|(stream, sequences)| !sequences.is_disjoint(&ledger.get_summary(stream).receipted));
        self.unreceipted_since = (!is_receipted).then(|| self.unreceipted_since.unwrap_or(context.now));
        self.is_remainder_lost = self.unreceipted_since.is_some_and(|time| !context.is_within_cycles(time, 1));
    }

    /// Starts a round of signing if one is due, and returns the streams to sign in it. `linked_stations` share the work.
    pub fn start_round(
        &mut self,
        context: &Context,
        linked_stations: impl Iterator<Item = NodeId>,
    ) -> Option<Vec<StreamId>> {
        assert!(self.has_compared, "a station signs nothing before it has compared state with a peer");
        if self.outdated_streams.is_empty() || !self.signing_timer.poll(context.now, self.signing_period_ms) {
            return None;
        }
        let mut signer_count = 1;
        let mut rank = 0;
        for station in linked_stations {
            signer_count += 1;
            rank += u64::from(station < context.id());
        }
        let is_full_round = self.round_count.is_multiple_of(FULL_ROUND_INTERVAL);
        self.round_count += 1;
        let is_due = |stream: &StreamId| {
            is_full_round || (u64::from(stream.source().0) + rank) % signer_count < PROMPT_SIGNER_COUNT
        };
        Some(self.outdated_streams.extract_if(.., is_due).collect())
    }

    /// `sequences` must be verified and synced on the present disk.
    pub fn build_receipt(&self, stream: StreamId, sequences: &RoaringBitmap) -> Receipt {
        let incarnation = *self.incarnations.valid.last().expect("a station starts with an incarnation");
        Receipt { incarnation, sequences: EncodedStream::new(stream, sequences) }
    }

    /// Sets the delay of the next round. Every station sends every receipt to every other, so the delay grows with
    /// `signed_bytes` and with the square of the number of stations.
    pub fn finish_round(&mut self, context: &Context, signed_bytes: usize) {
        let station_count = context.fleet().iter_role(Role::Station).count();
        let usual_ms = ((signed_bytes * station_count.pow(2)) as i64 / 2).min(USUAL_MAX_SIGNING_PERIOD_MS);
        let paced_ms = ((signed_bytes / MAX_SIGNED_BYTES_PER_MS) as i64).min(context.cycle_ms() / MIN_ROUNDS_PER_CYCLE);
        self.signing_period_ms = usual_ms.max(paced_ms);
    }
}
