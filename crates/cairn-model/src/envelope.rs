//! A header as nodes store and relay it: with its alias and its origin's signature.
//!
//! Releases before 0.3.0 also wrote an unsigned arrival time, the *stamp*. It is decoded, and changes no result.
//!
//! | Bytes | Field | Values |
//! | --- | --- | --- |
//! | 1 | format | `0xE1` |
//! | 8 | alias stream | the origin's node number in the top 16 bits |
//! | 4 | alias sequence | below 2²⁴ |
//! | 64 | signature | the origin's Ed25519 signature of the 13 bytes above followed by the id |
//! | 1 or 9 | stamp | `0x00`. Releases before 0.3.0 also wrote `0x01` and an arrival time. |
//! | rest | header | its original bytes |
//!
//! Control records sign a different first byte (`0xC1`), so neither signature can pass as the other. A receiver checks
//! that the stream's node is named `source`, that it signed, and that the radius suits the fleet. The stamp is not
//! signed, and is ignored.

use bytes::{Buf, BufMut, Bytes};

use crate::Timestamp;
use crate::alias::{Alias, SEQUENCE_LIMIT, StreamId};
use crate::fleet::Fleet;
use crate::item::Item;
use crate::observation::{FieldError, Header, MAX_HEADER_BYTES, ObservationId, check_format, convert_radius};
use crate::record::{SIGNATURE_BYTES, Signer};
use crate::shape::Rasterizer;

pub const MAX_ENVELOPE_BYTES: usize = get_envelope_bytes(MAX_HEADER_BYTES) + STAMP_BYTES;
/// Also the first signed byte, which differs from that of a [`crate::record::Record`].
const ENVELOPE_FORMAT: u8 = 0xE1;
/// The format and the alias.
const SIGNED_PREFIX_BYTES: usize = 13;
const STAMP_OFFSET: usize = SIGNED_PREFIX_BYTES + SIGNATURE_BYTES;
/// Stands for the signature of a header that arrived in a [`crate::header_codec::Group`].
const NO_SIGNATURE: [u8; SIGNATURE_BYTES] = [0; SIGNATURE_BYTES];
const STAMP_BYTES: usize = size_of::<Timestamp>();

/// Returns the encoded length of an envelope without a stamp.
pub const fn get_envelope_bytes(header_bytes: usize) -> usize {
    STAMP_OFFSET + 1 + header_bytes
}

/// Returns the header's part of an encoded envelope, without checking it.
pub fn find_header_bytes(envelope: &[u8]) -> Option<&[u8]> {
    let stamp_bytes = if *envelope.get(STAMP_OFFSET)? == 1 { STAMP_BYTES } else { 0 };
    envelope.get(get_envelope_bytes(0) + stamp_bytes..)
}

/// The result of [`Envelope::find_retraction_change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetractionChange {
    NowRetracted,
    NoLongerRetracted,
}

fn encode_prefix(alias: Alias) -> [u8; SIGNED_PREFIX_BYTES] {
    let mut prefix = [ENVELOPE_FORMAT; SIGNED_PREFIX_BYTES];
    let mut rest = &mut prefix[1..];
    rest.put_u64(alias.stream.0);
    rest.put_u32(alias.sequence);
    prefix
}

/// A well-formed envelope. One from a peer is trusted only after [`Self::verify`].
#[derive(Clone, Debug, PartialEq)]
pub struct Envelope {
    id: ObservationId,
    alias: Alias,
    signature: [u8; SIGNATURE_BYTES],
    stamped_at: Option<Timestamp>,
    header: Header,
    bytes: Bytes,
}

impl Envelope {
    pub fn sign(header: &Header, alias: Alias, signer: &dyn Signer) -> Result<Self, FieldError> {
        let header_bytes = header.encode()?;
        let signature = signer.sign(&[&encode_prefix(alias)[..], blake3::hash(&header_bytes).as_bytes()].concat());
        Self::assemble(alias, Some(&signature), &header_bytes)
    }

    /// Does not check the signature. An envelope without one never passes [`Self::verify`].
    pub fn assemble(
        alias: Alias,
        signature: Option<&[u8; SIGNATURE_BYTES]>,
        header_bytes: &[u8],
    ) -> Result<Self, FieldError> {
        let signature = signature.unwrap_or(&NO_SIGNATURE);
        Self::parse([&encode_prefix(alias)[..], signature, &[0], header_bytes].concat().into())
    }

    /// Parses `bytes` without checking the signature.
    pub fn parse(bytes: Bytes) -> Result<Self, FieldError> {
        let mut rest = &bytes[..];
        check_format("envelope_format", rest.try_get_u8()?, ENVELOPE_FORMAT)?;
        let alias = Alias { stream: StreamId(rest.try_get_u64()?), sequence: rest.try_get_u32()? };
        if alias.sequence >= SEQUENCE_LIMIT {
            return Err(FieldError::new("sequence", alias.sequence, format!("is not below {SEQUENCE_LIMIT}")));
        }
        let mut signature = [0; SIGNATURE_BYTES];
        rest.try_copy_to_slice(&mut signature)?;
        let stamped_at = match rest.try_get_u8()? {
            0 => None,
            1 => Some(rest.try_get_i64()?),
            count => return Err(FieldError::new("stamp_count", count, "is not 0 or 1")),
        };
        let (header, id) = (Header::decode(rest)?, ObservationId(blake3::hash(rest).into()));
        Ok(Self { id, alias, signature, stamped_at, header, bytes })
    }

    /// Checks that the header's source owns the alias and signed it, and that the radius suits the fleet's cells.
    /// A revoked source passes, because its history is kept.
    pub fn verify(&self, fleet: &Fleet, signer: &dyn Signer) -> Result<(), FieldError> {
        let (origin, source) = (self.alias.stream.source(), &self.header.metadata.source);
        let message = [&self.bytes[..SIGNED_PREFIX_BYTES], &self.id.0].concat();
        if fleet.nodes.get(origin.index()).is_none_or(|member| member.name != *source)
            && signer.find_displaced_signer(origin, &message, &self.signature).as_ref() != Some(source)
        {
            return Err(FieldError::new("alias", self.alias, format!("does not belong to source {source:?}")));
        }
        self.check_fields(fleet)?;
        if !signer.verify(origin, &message, &self.signature) {
            return Err(FieldError::new("id", self.id, format!("is not signed by source {source:?}")));
        }
        Ok(())
    }

    /// As [`Self::verify`], without the source and the signature.
    pub fn check_fields(&self, fleet: &Fleet) -> Result<(), FieldError> {
        convert_radius(self.header.metadata.radius_m(), fleet.model.resolution).map(drop)
    }

    /// The envelope must be verified or this node's own, because the cost of the coverage grows with the radius.
    pub fn to_item(&self, fleet: &Fleet) -> Item {
        let metadata = &self.header.metadata;
        let kind = fleet.model.find_kind(&metadata.kind);
        let mut rasterizer = Rasterizer::for_single_footprint(fleet.model.resolution);
        let (footprint, is_distinct) = (metadata.get_footprint(), fleet.model.is_distinct(kind));
        Item {
            alias: self.alias,
            id_prefix: self.id.to_prefix(),
            captured_at: metadata.captured_at,
            kind,
            is_correction: !metadata.supersedes.is_empty(),
            importance: metadata.importance() as f32,
            size_bytes: self.header.size_bytes,
            position: metadata.position,
            cells: footprint.compute_item_cells(is_distinct, &mut rasterizer),
            radius_m: footprint.radius_m as f32,
            outline: footprint.to_scan_outline(is_distinct, &mut rasterizer),
        }
    }

    /// Returns how an upgrade from a release before 0.3.0 changes the observation's retraction, if it does. Those
    /// releases compared retracted periods and revocation cutoffs with the stamp, where it preceded `captured_at`.
    pub fn find_retraction_change(&self, fleet: &Fleet) -> Option<RetractionChange> {
        let captured_at = self.header.metadata.captured_at;
        let stamped_at = self.stamped_at.filter(|stamp| (fleet.created_at..captured_at).contains(stamp))?;
        let is_retracted_at = |time| fleet.retractions.matches_capture(self.id.to_prefix(), self.alias, time);
        match (is_retracted_at(stamped_at), is_retracted_at(captured_at)) {
            (false, true) => Some(RetractionChange::NowRetracted),
            (true, false) => Some(RetractionChange::NoLongerRetracted),
            _ => None,
        }
    }

    pub fn id(&self) -> ObservationId {
        self.id
    }

    pub fn alias(&self) -> Alias {
        self.alias
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn get_header_bytes(&self) -> &[u8] {
        find_header_bytes(&self.bytes).expect("an envelope has a header")
    }

    pub fn get_signature(&self) -> Option<&[u8; SIGNATURE_BYTES]> {
        Some(&self.signature).filter(|signature| **signature != NO_SIGNATURE)
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }
}
