//! A station's signed claims about what it holds: receipts, incarnations and its archive summary.
//!
//! A station signs receipts in numbered *rounds*, under an *incarnation*: a random number that is new at every start and
//! every detected loss. Its latest [`Incarnations`] record, by [`Ancestry`], decides which of its receipts count.
//!
//! The first release reads only `valid` and `revoked`, and counts every receipt of a valid incarnation. Later releases
//! read `history`, which is more exact. Stations write both, because a fleet mixes releases.

mod ancestry;

use std::collections::BTreeSet;

pub use self::ancestry::Ancestry;
use crate::alias::{EncodedAliasSet, EncodedStream, StreamId};
use crate::completeness::PendingHeaders;
use crate::fleet::{Fleet, NodeId};
use crate::sequence_set::SequenceSet;

/// Everything of one stream that a station has verified and synced. The subject is the stream.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Receipt {
    #[prost(fixed64, tag = "1")]
    pub incarnation: u64,
    #[prost(message, required, tag = "2")]
    pub sequences: EncodedStream,
    /// Counts from 1 within the incarnation, and is synced before the receipt leaves the station. The first release
    /// writes 0.
    #[prost(uint32, tag = "3")]
    pub round: u32,
}

impl Receipt {
    pub fn get_signing_round(&self) -> SigningRound {
        SigningRound { incarnation: self.incarnation, round: self.round }
    }
}

/// A point in the history of one station's disk.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct SigningRound {
    #[prost(fixed64, tag = "1")]
    pub incarnation: u64,
    #[prost(uint32, tag = "2")]
    pub round: u32,
}

/// The record that a station publishes at every start and every detected loss.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Incarnations {
    /// The latest incarnations since the latest loss. The last is the current one.
    #[prost(fixed64, repeated, tag = "1")]
    pub valid: Vec<u64>,
    /// The latest incarnations before that loss.
    #[prost(fixed64, repeated, tag = "2")]
    pub revoked: Vec<u64>,
    /// `None` from a station of the first release.
    #[prost(message, optional, tag = "3")]
    pub history: Option<DiskHistory>,
}

/// What a station's present disk has signed under earlier incarnations, and has lost of that.
#[derive(Clone, PartialEq, prost::Message)]
pub struct DiskHistory {
    /// The latest incarnations that signed a receipt, oldest first.
    #[prost(message, repeated, tag = "1")]
    pub earlier: Vec<EarlierIncarnation>,
    /// Payloads that the station has lost and not yet recovered. No receipt of `earlier` counts for them.
    #[prost(message, required, tag = "2")]
    pub lost: EncodedAliasSet,
    /// Random, and new whenever the station learns of a loss that `lost` does not list: a wipe, a rollback, or more
    /// corruption than fits.
    #[prost(fixed64, tag = "3")]
    pub loss_id: u64,
    /// Empty from a release before 0.3.0.
    #[prost(message, required, tag = "4")]
    pub ancestry: Ancestry,
    /// The station has been catching up since `loss_id` last changed.
    #[prost(bool, tag = "5")]
    pub is_recovering: bool,
    /// One of [`crate::fleet::Fleet::later_stations`] may sign receipts, as this disk or an earlier one has found.
    #[prost(bool, tag = "6")]
    pub is_admitted: bool,
    /// The station's entry in [`crate::fleet::Retractions::readmission_numbers`] at its latest admission, or 0. `None` from a release
    /// up to 0.3.0.
    #[prost(uint64, optional, tag = "15")]
    pub readmission_number: Option<u64>,
    /// The station is recovering from a loss or knows of a recent revocation, and does not hear from another unrevoked station.
    /// That one may have lost its disk too. `None` from a release up to 0.5.0.
    #[prost(bool, optional, tag = "7")]
    pub has_unheard_station: Option<bool>,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct EarlierIncarnation {
    #[prost(fixed64, tag = "1")]
    pub incarnation: u64,
    /// The highest round on the present disk. A receipt of a higher round was signed before a rollback, and is void.
    #[prost(uint32, tag = "2")]
    pub last_round: u32,
    /// None of its receipts counts, for good.
    #[prost(bool, tag = "3")]
    pub is_revoked: bool,
}

impl Incarnations {
    pub fn get_current(&self) -> Option<u64> {
        self.valid.last().copied()
    }

    /// Returns whether the station signed this record before its admission under the readmission `number`. Its disk may have been
    /// replaced while it was revoked, so none of its receipts counts on such a record.
    pub fn precedes_readmission(&self, number: u64) -> bool {
        self.history.as_ref().and_then(|history| history.readmission_number).is_some_and(|known| known < number)
    }

    /// Returns whether the station is catching up after a wipe, a rollback or an unnamed loss, and not merely new.
    /// A wiped station has revoked nothing: its record differs from a new station's only by naming the earlier disk.
    pub fn is_recovering_from_loss(&self) -> bool {
        self.is_recovering() && !self.is_first_disk()
    }

    /// See [`DiskHistory::is_recovering`].
    pub fn is_recovering(&self) -> bool {
        self.history.as_ref().is_some_and(|history| history.is_recovering)
    }

    /// Returns whether the station knows of no earlier disk of its own, and of no loss.
    pub fn is_first_disk(&self) -> bool {
        self.revoked.is_empty() && self.history.as_ref().is_some_and(|it| it.ancestry.is_first_start(it.loss_id))
    }

    /// Returns whether `station`, whose record this is, may sign receipts in `fleet`. A readmission needs an admission of its
    /// own. A station that has signed under release 0.5.0 has had its first.
    pub fn is_admitted(&self, station: NodeId, fleet: &Fleet) -> bool {
        let has_admission = self.history.as_ref().is_some_and(|it| it.is_admitted || !it.earlier.is_empty());
        (has_admission || !fleet.later_stations.contains_key(&station))
            && !fleet.retractions.readmission_numbers.get(&station).is_some_and(|it| self.precedes_readmission(*it))
    }

    /// Keeps void what `previous`, an older record of the same station, had revoked. A rolled-back disk may not know.
    pub fn inherit_revocations(&mut self, previous: &Self) {
        let mut inherited: BTreeSet<_> = self.valid.iter().copied().collect();
        inherited = previous.revoked.iter().copied().filter(|incarnation| inherited.contains(incarnation)).collect();
        let previous_earlier = previous.history.iter().flat_map(|history| &history.earlier);
        for earlier in self.history.iter_mut().flat_map(|history| &mut history.earlier) {
            earlier.is_revoked |= inherited.contains(&earlier.incarnation)
                || previous_earlier.clone().any(|it| it.incarnation == earlier.incarnation && it.is_revoked);
        }
        self.revoked.extend(inherited);
    }

    /// Returns the sequences of `stream` for which `receipt` counts, or `None` if it is void or malformed.
    pub fn count_receipt(&self, stream: StreamId, receipt: &Receipt) -> Option<SequenceSet> {
        let Some(history) = self.history.as_ref().filter(|_| self.get_current() != Some(receipt.incarnation)) else {
            let is_valid = self.valid.contains(&receipt.incarnation) && !self.revoked.contains(&receipt.incarnation);
            return receipt.sequences.to_bitmap().ok().filter(|_| is_valid);
        };
        let earlier = history.earlier.iter().find(|earlier| earlier.incarnation == receipt.incarnation)?;
        if earlier.is_revoked || receipt.round > earlier.last_round {
            return None;
        }
        let mut sequences = receipt.sequences.to_bitmap().ok()?;
        for lost in history.lost.streams.iter().filter(|lost| lost.stream == stream.0) {
            sequences -= lost.to_bitmap().ok()?;
        }
        Some(sequences)
    }

    /// Returns a key that orders the rounds which the station's present disk has passed through, revoked or not.
    /// Returns `None` for a round of another disk, of a state that a rollback undid, or too old to be listed.
    pub fn locate_round(&self, round: SigningRound) -> Option<(usize, u32)> {
        let earlier = &self.history.as_ref()?.earlier;
        if self.get_current() == Some(round.incarnation) {
            return Some((earlier.len(), round.round));
        }
        let index = earlier.iter().position(|earlier| earlier.incarnation == round.incarnation)?;
        (round.round <= earlier[index].last_round).then_some((index, round.round))
    }
}

/// What a station tells the other stations about the part of the archive that its live receipts do not describe.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ArchiveSummary {
    /// The number of observations in its retired streams.
    #[prost(uint64, tag = "1")]
    pub retired_item_count: u64,
    /// One for each other station whose incarnations record it has.
    #[prost(message, repeated, tag = "2")]
    pub peers: Vec<PeerSummary>,
    /// The author has lost data and has not compared state with the others since, so it may not know of everything.
    #[prost(bool, tag = "3")]
    pub is_uncompared: bool,
    /// The author holds at least this many observations. A reader that knows of fewer still lacks some of its receipts.
    #[prost(uint64, tag = "4")]
    pub min_item_count: u64,
    /// The author's earlier receipts may be void, and it has yet to sign what it holds, or to index its packs. Release
    /// 0.3.0 leaves out this field and the following ones.
    #[prost(bool, tag = "5")]
    pub is_signing_anew: bool,
    /// The author holds payloads that no receipt of it lists, because it could not read them or had not verified them.
    #[prost(bool, tag = "6")]
    pub has_unsigned_items: bool,
    /// The stations that have receipted all of those, on the disks that `peers` names.
    #[prost(uint32, repeated, tag = "7")]
    pub unsigned_holders: Vec<u32>,
    /// The author cannot read payloads that its incarnations record does not name, of any stream.
    #[prost(bool, tag = "8")]
    pub has_unnamed_outage: bool,
    /// The old or deleted headers whose payloads the author lacks. A reader without them claims no history for their zones.
    #[prost(message, repeated, tag = "20")]
    pub pending_headers: Vec<PendingHeaders>,
}

/// What the author of an [`ArchiveSummary`] knows of another station.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct PeerSummary {
    #[prost(uint32, tag = "1")]
    pub station: u32,
    /// The current incarnation in the newest record that the author has of that station.
    #[prost(fixed64, tag = "2")]
    pub incarnation: u64,
    /// By this round, that station held every stream that the author has retired. `None` while the author restores
    /// those streams to it, and before its first receipt.
    #[prost(message, optional, tag = "3")]
    pub complete_round: Option<SigningRound>,
}
