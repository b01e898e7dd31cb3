//! The compact encoding of a batch of headers.
//!
//! A batch is a list of blocks. In a block, the headers of one kind and one zone form a *part* of delta-coded rows. The
//! origin signs the hashes of several parts at once, as a *group*. A relay sends the parts that its peer needs, and
//! the hash of each other part, so the peer can still verify the signature.
//!
//! In a row, numbers are varints, and Δ is the zigzag-coded difference from the previous row. A header's row has:
//!
//! 1. One byte: the offset in the block, plus `0x40` for a new tail and `0x80` for a signature.
//! 2. Δ `captured_at`, Δ `lat` and Δ `lon`.
//! 3. The radius and the importance, each as `value / 1000ⁿ << 2 | n`; `size_bytes`; the payload hash.
//! 4. For a new *tail*, which is the format byte and then everything from `media_type` on: the length that it shares
//!    with the previous tail, and the rest after its length.
//! 5. Outside a group: the envelope's signature.
//!
//! A summary's row has:
//!
//! 1. One byte each for the offset, −24 log₂ `importance` and 8 log₂ `size_bytes`.
//! 2. The first two bytes of the id, and Δ capture time in seconds.
//! 3. Per tile: `cell count << 2`, plus 2 if another tile follows and 1 if Δ tile does. Then the gaps between up to 43
//!    cells, or a mask of 43 bytes, or nothing for all 343.
//!
//! Two fields of their own have bytes 2 to 7 of each id, and each footprint: Δ of twice
//! `lat` plus 1 for an outline, Δ `lon`, the radius as above, and any outline as in a header.
//!
//! In a **group**, the origin signs `0xB1`, the stream, the block's index and each part's BLAKE3 hash, which covers the
//! kind's name and the rows. A correction of a kind that the manifest lacks travels as its envelope.

mod footprint_rows;
mod header_rows;
mod summary_rows;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::encoding::{decode_varint, encode_varint};

use self::header_rows::HeaderDecoder;
pub use self::header_rows::HeaderEncoder;
pub use self::summary_rows::{SUMMARY_TIME_STEP_MS, Summary, SummaryDecoder, SummaryEncoder};
use crate::alias::{SEQUENCE_LIMIT, StreamId};
use crate::envelope::Envelope;
use crate::fleet::Fleet;
use crate::header_block::{BlockKey, HeaderBlock, HeaderEntry};
use crate::header_message::{AliasWord, WORD_BITS};
use crate::observation::FieldError;
use crate::record::{SIGNATURE_BYTES, Signer};
use crate::value::KindId;

/// From this [`Fleet::header_format`] on, origins sign groups. A node of release 0.2.0 cannot verify one.
pub const GROUPED_HEADER_FORMAT: u8 = 3;
/// The first signed byte of a group, which differs from those of an envelope and a record.
const GROUP_FORMAT: u8 = 0xB1;

/// What the framing adds to the rows: for a block, a group with its signature, a part, and a part that is left out.
pub const BLOCK_FRAME_BYTES: usize = 14;
pub const GROUP_FRAME_BYTES: usize = 5 + SIGNATURE_BYTES;
pub const PART_FRAME_BYTES: usize = 7;
pub const OMITTED_PART_BYTES: usize = 4 + blake3::OUT_LEN;

#[derive(Clone, PartialEq, prost::Message)]
pub struct CompactBatch {
    #[prost(message, repeated, tag = "1")]
    pub blocks: Vec<CompactBlock>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct CompactBlock {
    #[prost(fixed64, tag = "1")]
    stream: u64,
    #[prost(uint32, tag = "2")]
    index: u32,
    #[prost(message, repeated, tag = "3")]
    pub groups: Vec<Group>,
    /// Parts whose rows each have the signature of their envelope.
    #[prost(message, repeated, tag = "4")]
    pub signed_parts: Vec<Part>,
    /// Parts whose rows are summaries.
    #[prost(message, repeated, tag = "5")]
    pub summary_parts: Vec<Part>,
    /// See [`crate::header_block::HeaderBlock::select_global_bits`].
    #[prost(fixed64, tag = "6")]
    pub global_bits: u64,
    /// The corrections whose kinds the sender's manifest lacks, which no part can name.
    #[prost(bytes = "bytes", repeated, tag = "7")]
    pub envelopes: Vec<Bytes>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Group {
    #[prost(message, repeated, tag = "1")]
    parts: Vec<Part>,
    #[prost(bytes = "bytes", tag = "2")]
    signature: Bytes,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Part {
    #[prost(uint32, tag = "1")]
    kind: u32,
    #[prost(bytes = "bytes", tag = "2")]
    rows: Bytes,
    /// Replaces the other fields in a part of a group that the sender has left out.
    #[prost(bytes = "bytes", tag = "3")]
    hash: Bytes,
    /// In a part of summaries: six bytes for each row.
    #[prost(bytes = "bytes", tag = "4")]
    id_suffixes: Bytes,
    /// In a part of summaries: a footprint for each row.
    #[prost(bytes = "bytes", tag = "5")]
    footprints: Bytes,
}

impl CompactBlock {
    pub fn new(key: BlockKey) -> Self {
        Self { stream: key.stream.0, index: key.index, ..Self::default() }
    }

    pub fn get_key(&self) -> Result<BlockKey, FieldError> {
        let limit = SEQUENCE_LIMIT / WORD_BITS;
        if self.index >= limit {
            return Err(FieldError::new("block_index", self.index, format!("is not below {limit}")));
        }
        Ok(BlockKey { stream: StreamId(self.stream), index: self.index })
    }
}

impl Part {
    /// Returns one part for each kind and zone. Headers of kinds that the manifest lacks are left out.
    fn from_envelopes(envelopes: &[&Envelope], includes_signatures: bool, fleet: &Fleet) -> Vec<Self> {
        let mut encoders: BTreeMap<_, HeaderEncoder> = BTreeMap::new();
        for envelope in envelopes {
            if fleet.model.find_kind(&envelope.header().metadata.kind).is_some()
                && let Some(entry) = HeaderEntry::from_envelope(envelope, fleet)
            {
                let encoder = encoders.entry((entry.kind, entry.zone)).or_default();
                let signature = envelope.get_signature().filter(|_| includes_signatures);
                encoder.append_header(entry.alias, envelope.get_header_bytes(), signature);
            }
        }
        encoders.into_iter().map(|((kind, _), encoder)| Self::new(kind, encoder.into_rows())).collect()
    }

    /// Returns the value of [`CompactBlock::signed_parts`]. Each of `envelopes` has its own signature.
    pub fn from_signed_envelopes(envelopes: &[&Envelope], fleet: &Fleet) -> Vec<Self> {
        Self::from_envelopes(envelopes, true, fleet)
    }

    /// Returns the value of [`CompactBlock::summary_parts`].
    pub fn from_summaries<'a>(summaries: impl IntoIterator<Item = &'a Summary>) -> Vec<Self> {
        let mut encoders: BTreeMap<_, SummaryEncoder> = BTreeMap::new();
        for summary in summaries {
            encoders.entry(summary.kind).or_default().append_summary(summary);
        }
        encoders.into_iter().map(|(kind, encoder)| encoder.into_part(kind)).collect()
    }

    fn new(kind: KindId, rows: Vec<u8>) -> Self {
        Self { kind: kind.0.into(), rows: rows.into(), ..Self::default() }
    }

    fn find_kind_name<'a>(&self, fleet: &'a Fleet) -> Result<&'a str, FieldError> {
        let kind = fleet.model.kinds.get(self.kind as usize);
        kind.map(|kind| &*kind.name).ok_or_else(|| FieldError::new("kind_index", self.kind, "is not in the manifest"))
    }

    /// Returns the headers, unverified. Their source is `displaced_name`, or else the owner of the stream's node index.
    fn decode_envelopes(
        &self,
        key: BlockKey,
        displaced_name: Option<&str>,
        fleet: &Fleet,
    ) -> Result<Vec<Envelope>, FieldError> {
        let origin = key.stream.source();
        let source = displaced_name.or(fleet.nodes.get(origin.index()).map(|member| &*member.name));
        let source = source.ok_or_else(|| FieldError::new("source_index", origin.0, "is not in the manifest"))?;
        let (mut decoder, mut envelopes) = (HeaderDecoder::new(&self.rows), Vec::new());
        while let Some(row) = decoder.read_row()? {
            let header_bytes = row.to_header_bytes(source, self.find_kind_name(fleet)?);
            envelopes.push(Envelope::assemble(key.to_alias(row.offset), row.signature.as_ref(), &header_bytes)?);
        }
        Ok(envelopes)
    }

    /// Returns the verified headers of one of [`CompactBlock::signed_parts`].
    pub fn verify_headers(
        &self,
        key: BlockKey,
        fleet: &Fleet,
        signer: &dyn Signer,
    ) -> Result<Vec<Envelope>, FieldError> {
        let verify_source = |displaced_name: Option<&str>| {
            let envelopes = self.decode_envelopes(key, displaced_name, fleet)?;
            envelopes.iter().try_for_each(|envelope| envelope.verify(fleet, signer))?;
            Ok(envelopes)
        };
        verify_source(None).or_else(|error| {
            let names = signer.list_displaced_names(key.stream.source());
            names.iter().find_map(|name| verify_source(Some(name)).ok()).ok_or(error)
        })
    }

    /// Returns whether this part of summaries has passed through release 0.3.0, and so cannot be decoded.
    pub fn lacks_footprints(&self) -> bool {
        self.footprints.is_empty() || self.id_suffixes.is_empty()
    }

    /// Returns the rows of one of [`CompactBlock::summary_parts`].
    pub fn decode_summaries(&self, key: BlockKey, fleet: &Fleet) -> Result<SummaryDecoder<'_>, FieldError> {
        self.find_kind_name(fleet)?;
        Ok(SummaryDecoder::new(self, key, fleet.model.resolution))
    }

    /// The hash covers the kind's name, so a node whose manifest numbers the kinds differently rejects the group.
    fn compute_hash(&self, fleet: &Fleet) -> Result<[u8; blake3::OUT_LEN], FieldError> {
        if self.rows.is_empty() {
            return self.hash[..].try_into().map_err(|_| FieldError::new("hash_bytes", self.hash.len(), "is not 32"));
        }
        let name = self.find_kind_name(fleet)?;
        Ok(blake3::Hasher::new()
            .update(&[name.len() as u8])
            .update(name.as_bytes())
            .update(&self.rows)
            .finalize()
            .into())
    }
}

impl Group {
    /// Signs `envelopes`, which are the signer's own and all in the block `key`.
    pub fn sign(key: BlockKey, envelopes: &[&Envelope], fleet: &Fleet, signer: &dyn Signer) -> Self {
        let group = Self { parts: Part::from_envelopes(envelopes, false, fleet), signature: Bytes::new() };
        let message = group.build_signed_message(key, fleet).expect("each part has rows of a known kind");
        Self { signature: signer.sign(&message).to_vec().into(), ..group }
    }

    fn build_signed_message(&self, key: BlockKey, fleet: &Fleet) -> Result<Vec<u8>, FieldError> {
        let mut message = [&[GROUP_FORMAT][..], &key.stream.0.to_be_bytes(), &key.index.to_be_bytes()].concat();
        for part in &self.parts {
            message.extend(part.compute_hash(fleet)?);
        }
        Ok(message)
    }

    /// Checks the origin's signature, and returns the headers of the parts that are present.
    pub fn verify_headers(
        &self,
        key: BlockKey,
        fleet: &Fleet,
        signer: &dyn Signer,
    ) -> Result<Vec<Envelope>, FieldError> {
        if self.parts.len() > WORD_BITS as usize {
            return Err(FieldError::new("part_count", self.parts.len(), format!("exceeds {WORD_BITS}")));
        }
        let message = self.build_signed_message(key, fleet)?;
        let (origin, signature) = (key.stream.source(), self.signature.as_array());
        let Some(signature) = signature.filter(|signature| signer.verify(origin, &message, signature)) else {
            return Err(FieldError::new("group", key.to_alias(0), "is not signed by its source"));
        };
        let displaced_name = signer.find_displaced_signer(origin, &message, signature);
        let mut envelopes = Vec::new();
        for part in self.parts.iter().filter(|part| !part.rows.is_empty()) {
            envelopes.append(&mut part.decode_envelopes(key, displaced_name.as_deref(), fleet)?);
        }
        envelopes.iter().try_for_each(|envelope| envelope.check_fields(fleet))?;
        Ok(envelopes)
    }

    /// Gives each part the kind under which `block` lists its members. Release 0.3.0 kept the indexes with which a group
    /// arrived when the kinds were renumbered. The signature covers only their names.
    pub fn set_kinds(&mut self, block: &HeaderBlock) -> Result<(), FieldError> {
        for part in &mut self.parts {
            let part_bits = HeaderDecoder::new(&part.rows).collect_bits()?;
            if let Some((kind, _)) = block.iter_kinds().find(|(_, kind_bits)| kind_bits & part_bits != 0) {
                part.kind = kind.0.into();
            }
        }
        Ok(())
    }

    /// Replaces each part that has no member of `word` by its hash. Returns the members of the other parts.
    pub fn retain_parts(&mut self, word: AliasWord, fleet: &Fleet) -> Result<u64, FieldError> {
        let mut retained_bits = 0;
        for part in &mut self.parts {
            let part_bits = HeaderDecoder::new(&part.rows).collect_bits()?;
            if part_bits & word.bits == 0 {
                *part = Part { hash: part.compute_hash(fleet)?.to_vec().into(), ..Part::default() };
            } else {
                retained_bits |= part_bits;
            }
        }
        Ok(retained_bits)
    }
}

/// Appends the difference between `value` and `previous`, and replaces `previous`.
fn append_delta(rows: &mut Vec<u8>, previous: &mut i64, value: i64) {
    let delta = value.wrapping_sub(std::mem::replace(previous, value));
    encode_varint((delta << 1 ^ delta >> 63).cast_unsigned(), rows);
}

/// The inverse of [`append_delta`].
fn read_delta(rows: &mut &[u8], previous: &mut i64) -> Result<i64, FieldError> {
    let code = read_number(rows)?;
    *previous = previous.wrapping_add((code >> 1).cast_signed() ^ -(code & 1).cast_signed());
    Ok(*previous)
}

fn read_number(rows: &mut &[u8]) -> Result<u64, FieldError> {
    decode_varint(rows).map_err(|_| FieldError::new("remaining_bytes", rows.len(), "do not start with a varint"))
}

/// Adds the lowest six bits of `first_byte` to `bits`, and returns them. A repeated offset is an error, which limits a
/// part to 64 rows.
fn insert_offset(bits: &mut u64, first_byte: u8) -> Result<u8, FieldError> {
    let offset = first_byte % WORD_BITS as u8;
    if std::mem::replace(bits, *bits | 1 << offset) >> offset & 1 == 1 {
        return Err(FieldError::new("row_offset", offset, "is repeated"));
    }
    Ok(offset)
}
