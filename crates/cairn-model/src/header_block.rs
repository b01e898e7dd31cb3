//! The index of a table of headers. Its unit is the *block* of 64 consecutive aliases, which is about 24 minutes of one
//! robot's captures. Each set of a block's members is one `u64`, as in [`AliasWord`].

use smallvec::SmallVec;

use crate::Timestamp;
use crate::alias::{Alias, StreamId};
use crate::envelope::Envelope;
use crate::fleet::Fleet;
use crate::gap::{Bounds, Gap};
use crate::grid::{Coverage, Resolution};
use crate::header_codec::{Summary, SummaryEncoder};
use crate::header_message::{AliasWord, WORD_BITS};
use crate::value::{KindId, KindSet};
use crate::zone::Zone;

/// The store has a header's bytes in its row, in the spatial index and in its group. Their keys take this much more.
const ROW_OVERHEAD_BYTES: u64 = 128;
/// A table lists a correction under this kind while the manifest lacks its own, because it supersedes others all the same.
pub const FALLBACK_KIND: KindId = KindId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockKey {
    pub stream: StreamId,
    pub index: u32,
}

impl BlockKey {
    pub fn from_alias(alias: Alias) -> Self {
        Self { stream: alias.stream, index: alias.sequence / WORD_BITS }
    }

    pub fn from_word(word: AliasWord) -> Self {
        Self { stream: StreamId(word.stream), index: word.index }
    }

    pub fn to_word(self, bits: u64) -> AliasWord {
        AliasWord { stream: self.stream.0, index: self.index, bits }
    }

    /// Uses the lowest six bits of `offset`.
    pub fn to_alias(self, offset: u8) -> Alias {
        Alias { stream: self.stream, sequence: self.index * WORD_BITS + u32::from(offset) % WORD_BITS }
    }
}

/// What the index needs to know of one header or summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderEntry {
    pub alias: Alias,
    pub zone: Zone,
    pub kind: KindId,
    pub captured_at: Timestamp,
    /// See [`Bounds::from_footprint`].
    pub bounds: Bounds,
    pub is_correction: bool,
    /// The table has only a [`Summary`] of the observation.
    pub is_summary: bool,
    /// The size of the envelope or the summary.
    pub encoded_bytes: u16,
}

impl HeaderEntry {
    /// Returns `None` for a kind that the manifest lacks, unless it is a correction: that has [`FALLBACK_KIND`].
    pub fn from_envelope(envelope: &Envelope, fleet: &Fleet) -> Option<Self> {
        let (metadata, resolution) = (&envelope.header().metadata, fleet.model.resolution);
        let find_zone = if metadata.supersedes.is_empty() { Zone::for_header } else { Zone::for_correction };
        Some(Self {
            alias: envelope.alias(),
            zone: find_zone(metadata.position, metadata.radius_m(), resolution),
            kind: fleet
                .model
                .find_kind(&metadata.kind)
                .or((!metadata.supersedes.is_empty()).then_some(FALLBACK_KIND))?,
            captured_at: metadata.captured_at,
            bounds: Bounds::from_footprint(metadata.position, metadata.radius_m(), resolution),
            is_correction: !metadata.supersedes.is_empty(),
            is_summary: false,
            encoded_bytes: envelope.as_bytes().len() as u16,
        })
    }

    /// `touched_cells` is the result of [`Summary::compute_touched_cells`].
    pub fn from_summary(summary: &Summary, touched_cells: &Coverage, resolution: Resolution) -> Self {
        let footprint = summary.get_footprint();
        Self {
            alias: summary.alias,
            zone: Zone::for_cells(touched_cells, resolution),
            kind: summary.kind,
            captured_at: summary.captured_at,
            bounds: Bounds::from_footprint(footprint.position, footprint.radius_m, resolution),
            is_correction: false,
            is_summary: true,
            encoded_bytes: SummaryEncoder::default().append_summary(summary) as u16,
        }
    }
}

/// Returns what `header_count` headers, with `encoded_bytes` in all, count against the quota of headers.
pub fn get_header_allocated_bytes(header_count: u64, encoded_bytes: u64) -> u64 {
    3 * encoded_bytes + ROW_OVERHEAD_BYTES * header_count
}

/// The headers and summaries that a table has of one block.
#[derive(Clone, Debug, PartialEq)]
pub struct HeaderBlock {
    /// The members of which the table has only a summary.
    pub summary_bits: u64,
    /// The members of each kind, by [`KindId`].
    pub kind_bits: SmallVec<[u64; 3]>,
    /// The members in each zone. Only a correction can be in several.
    pub zone_bits: SmallVec<[(Zone, u64); 1]>,
    /// The range of the members' capture times.
    pub earliest_at: Timestamp,
    pub latest_at: Timestamp,
    /// Contains each [`HeaderEntry::bounds`]. It is the world in a block that release 0.4.0 has stored.
    pub bounds: Bounds,
    /// The corrections. In a block that release 0.4.0 has stored, all bits are set.
    pub correction_bits: u64,
    /// The sum of [`HeaderEntry::encoded_bytes`].
    pub encoded_bytes: u32,
}

impl Default for HeaderBlock {
    fn default() -> Self {
        Self {
            summary_bits: 0,
            kind_bits: SmallVec::new(),
            zone_bits: SmallVec::new(),
            earliest_at: Timestamp::MAX,
            latest_at: Timestamp::MIN,
            bounds: Bounds::EMPTY,
            correction_bits: 0,
            encoded_bytes: 0,
        }
    }
}

impl HeaderBlock {
    /// Returns whether `entry` is new. A header replaces a summary of the same alias.
    pub fn insert_entry(&mut self, entry: &HeaderEntry) -> bool {
        let bit = AliasWord::from_alias(entry.alias).bits;
        if self.get_member_bits() & bit != 0 {
            if entry.is_summary || self.summary_bits & bit == 0 {
                return false;
            }
            self.zone_bits.iter_mut().for_each(|(_, bits)| *bits &= !bit);
        }
        self.summary_bits = if entry.is_summary { self.summary_bits | bit } else { self.summary_bits & !bit };
        self.set_kind(bit, entry.kind);
        self.add_to_zone(bit, entry.zone);
        self.earliest_at = self.earliest_at.min(entry.captured_at);
        self.latest_at = self.latest_at.max(entry.captured_at);
        self.bounds = self.bounds.union(entry.bounds);
        self.correction_bits |= if entry.is_correction { bit } else { 0 };
        self.encoded_bytes += u32::from(entry.encoded_bytes);
        true
    }

    /// Removes the headers `bits`, whose envelopes take `encoded_bytes`. The times and the bounds stay.
    pub fn remove_headers(&mut self, bits: u64, encoded_bytes: u32) {
        self.kind_bits.iter_mut().for_each(|kind_bits| *kind_bits &= !bits);
        self.zone_bits.iter_mut().for_each(|(_, zone_bits)| *zone_bits &= !bits);
        self.encoded_bytes = self.encoded_bytes.saturating_sub(encoded_bytes);
    }

    fn select_corrections(&self, bits: u64, resolution: Resolution) -> u64 {
        match bits & self.correction_bits {
            0 => 0,
            candidate_bits => candidate_bits & self.select_possible_corrections(resolution),
        }
    }

    /// Returns the ground whose answers depend on the members `bits`. For a correction, that is all that has one of its zones.
    pub fn compute_bounds(&self, bits: u64, resolution: Resolution) -> Bounds {
        let (bounds, zoned_bits) = match self.select_corrections(bits, resolution) {
            _ if self.bounds == Bounds::WORLD => (Bounds::EMPTY, bits),
            0 => return self.bounds,
            correction_bits => (self.bounds, correction_bits),
        };
        let zones = self.zone_bits.iter().filter(|(_, zone_bits)| zone_bits & zoned_bits != 0);
        zones.map(|(zone, _)| zone.compute_bounds()).fold(bounds, Bounds::union)
    }

    /// Returns what answers lack without the members `bits`. A correction can mark an observation of any kind.
    pub fn compute_gap(&self, bits: u64, resolution: Resolution) -> Gap {
        let kinds =
            if self.select_corrections(bits, resolution) == 0 { self.collect_kinds(bits) } else { KindSet::ALL };
        Gap::new(self.compute_bounds(bits, resolution), kinds, self.latest_at)
    }

    /// Lists the members in `bits` in `zone` too. Returns whether any was not yet listed there.
    pub fn add_to_zone(&mut self, bits: u64, zone: Zone) -> bool {
        match self.zone_bits.iter_mut().find(|(other, _)| *other == zone) {
            Some((_, zone_bits)) => std::mem::replace(zone_bits, *zone_bits | bits) & bits != bits,
            None => {
                self.zone_bits.push((zone, bits));
                true
            }
        }
    }

    /// Returns the members that are in several zones.
    pub fn select_shared_bits(&self) -> u64 {
        self.zone_bits.iter().fold((0, 0), |(all, shared), (_, bits)| (all | bits, shared | all & bits)).1
    }

    /// Returns the corrections that are in [`Zone::GLOBAL`] beside their own zones: those of distant scans.
    pub fn select_global_bits(&self) -> u64 {
        let global = self.zone_bits.iter().find(|(zone, _)| *zone == Zone::GLOBAL);
        global.map_or(0, |(_, bits)| bits & self.select_shared_bits())
    }

    /// Returns the corrections, and the other headers whose footprints are too wide for a fine zone.
    pub fn select_possible_corrections(&self, resolution: Resolution) -> u64 {
        let zones = self.zone_bits.iter().filter(|(zone, _)| zone.can_have_corrections(resolution));
        zones.fold(0, |all, (_, bits)| all | bits) & !self.summary_bits
    }

    /// Lists the members in `bits` under `kind`, and under no other.
    pub fn set_kind(&mut self, bits: u64, kind: KindId) {
        self.kind_bits.iter_mut().for_each(|kind_bits| *kind_bits &= !bits);
        let kind_index = usize::from(kind.0);
        if self.kind_bits.len() <= kind_index {
            self.kind_bits.resize(kind_index + 1, 0);
        }
        self.kind_bits[kind_index] |= bits;
    }

    /// Returns the members with a header or a summary.
    pub fn get_member_bits(&self) -> u64 {
        self.kind_bits.iter().fold(0, |members, bits| members | bits)
    }

    /// Returns the members with a whole header.
    pub fn get_header_bits(&self) -> u64 {
        self.get_member_bits() & !self.summary_bits
    }

    /// Returns the members, except the summaries of kinds that have become distinct.
    pub fn get_sufficient_bits(&self, distinct_kinds: KindSet) -> u64 {
        self.get_member_bits() & !(self.summary_bits & self.select_kind_bits(distinct_kinds))
    }

    pub fn iter_kinds(&self) -> impl Iterator<Item = (KindId, u64)> {
        (0..).map(KindId).zip(self.kind_bits.iter().copied()).filter(|(_, bits)| *bits != 0)
    }

    /// Returns the members whose kind is in `kinds`.
    pub fn select_kind_bits(&self, kinds: KindSet) -> u64 {
        self.iter_kinds().filter(|(kind, _)| kinds.contains(Some(*kind))).fold(0, |selected, (_, bits)| selected | bits)
    }

    /// Returns the kinds of the members in `bits`.
    pub fn collect_kinds(&self, bits: u64) -> KindSet {
        self.iter_kinds().filter(|(_, kind_bits)| kind_bits & bits != 0).map(|(kind, _)| kind).collect()
    }

    /// The block's own rows count as two more headers.
    pub fn get_allocated_bytes(&self) -> u64 {
        get_header_allocated_bytes(u64::from(self.get_header_bits().count_ones()) + 2, self.encoded_bytes.into())
    }
}
