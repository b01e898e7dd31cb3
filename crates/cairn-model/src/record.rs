//! Signed, versioned control records. Nodes relay them as their original bytes, so releases can mix.

use bytes::{Buf, BufMut, Bytes};
use prost::Message as _;

use crate::alias::{AliasSet, EncodedAliasSet};
use crate::claim::Receipt;
use crate::fleet::NodeId;

pub const SIGNATURE_BYTES: usize = 64;
pub const MAX_RECORD_BYTES: usize = 1 << 20;
/// Distinguishes the signed bytes of a record from anything else that a node's key signs, and versions the layout.
const RECORD_FORMAT: u8 = 0xC1;
const PREFIX_BYTES: usize = 20;

/// Signs as this node, and verifies the signatures of the fleet. The simulator substitutes same-length tags.
pub trait Signer: Send + Sync {
    fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_BYTES];
    /// `author` may be [`NodeId::OPERATOR`]. Returns false for an unknown author.
    fn verify(&self, author: NodeId, message: &[u8], signature: &[u8; SIGNATURE_BYTES]) -> bool;

    /// Returns whether `version` of the operator record of `key` is from before the replacement of the operator's signing key.
    /// [`Self::verify`] then refuses it.
    fn is_void(&self, _key: RecordKey, _version: u64) -> bool {
        false
    }

    /// Returns the other nodes that a second copy of the operator's directory has enrolled with the index `author`.
    fn list_displaced_names(&self, _author: NodeId) -> Vec<String> {
        Vec::new()
    }

    /// Returns the one of [`Self::list_displaced_names`] that has signed `message`.
    fn find_displaced_signer(
        &self,
        _author: NodeId,
        _message: &[u8],
        _signature: &[u8; SIGNATURE_BYTES],
    ) -> Option<String> {
        None
    }
}

/// The upper 16 bits of the `part` of the operator records that list pages, nodes, kinds and retractions, and of those that
/// repeat a revocation or name the operator's signing key.
pub const ROOT_SECTION: u32 = 0;
pub const MEMBERS_SECTION: u32 = 1;
pub const SETTINGS_SECTION: u32 = 2;
pub const RETRACTIONS_SECTION: u32 = 3;
pub const REVOCATIONS_SECTION: u32 = 6;
pub const DELEGATION_SECTION: u32 = 7;

/// The type of a record's body. Lower numbers travel first, but see [`RecordKey::is_membership_page`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordKind(pub u8);

impl RecordKind {
    pub const INCARNATIONS: Self = Self(10);
    pub const DEMAND: Self = Self(20);
    pub const RECEIPT: Self = Self(30);
    pub const ARCHIVE: Self = Self(35);
    /// What a station holds, for the other stations' claims about headers.
    pub const STATION_STATE: Self = Self(37);
    pub const LEASE: Self = Self(40);
    pub const BOOKING: Self = Self(50);
    pub const RELAY_REQUEST: Self = Self(55);
    pub const OPERATOR: Self = Self(60);
    pub const ACTIVITY: Self = Self(70);
    /// A station's intents, as a [`crate::record_body::PayloadRequest`].
    pub const UPLOAD_REQUEST: Self = Self(75);
    pub const HEALTH: Self = Self(80);
    /// A robot's [`crate::field_report::FieldReport`].
    pub const FIELD_REPORT: Self = Self(85);
}

/// The nodes that apply an operator record. Stations and satellites relay all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    All,
    Stations,
    Node(NodeId),
}

/// Names a record. A higher version of a key replaces a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordKey {
    pub kind: RecordKind,
    /// Depends on `kind`; the stream of a receipt, for example.
    pub subject: u64,
    pub author: NodeId,
}

impl RecordKey {
    /// Returns the key of an operator record. The driver defines `part` and the body; lower parts travel first.
    pub fn for_operator(audience: Audience, part: u32) -> Self {
        let audience_code = match audience {
            Audience::All => u16::MAX,
            Audience::Stations => u16::MAX - 1,
            Audience::Node(node) => node.0,
        };
        Self {
            kind: RecordKind::OPERATOR,
            subject: u64::from(part) << 16 | u64::from(audience_code),
            author: NodeId::OPERATOR,
        }
    }

    /// Returns whether this is a page of the manifest that has keys or revocations. Those decide which other records are
    /// authentic and which receipts count, so they travel directly behind the incarnations records.
    pub fn is_membership_page(self) -> bool {
        self.kind == RecordKind::OPERATOR
            && matches!(
                self.split_operator_subject().1 >> 16,
                ROOT_SECTION | MEMBERS_SECTION | REVOCATIONS_SECTION | DELEGATION_SECTION
            )
    }

    /// Returns whether this is a page of the manifest whose versions a node merges, if the highest lacks a change.
    pub fn is_mergeable_page(self) -> bool {
        self.is_membership_page()
            || (self.kind == RecordKind::OPERATOR
                && matches!(self.split_operator_subject().1 >> 16, SETTINGS_SECTION | RETRACTIONS_SECTION))
    }

    /// The inverse of [`Self::for_operator`].
    pub fn split_operator_subject(self) -> (Audience, u32) {
        let audience = match self.subject as u16 {
            u16::MAX => Audience::All,
            0xFFFE => Audience::Stations,
            node => Audience::Node(NodeId(node)),
        };
        (audience, (self.subject >> 16) as u32)
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RecordError {
    #[error("record length {0} is outside {min} to {MAX_RECORD_BYTES} bytes", min = PREFIX_BYTES + SIGNATURE_BYTES)]
    InvalidLength(usize),
    #[error("record format {0:#04x} is not the supported {RECORD_FORMAT:#04x}")]
    UnknownFormat(u8),
}

/// Layout, big-endian: format (1), kind (1), author (2), subject (8), version (8), body, signature of all that (64).
#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    pub key: RecordKey,
    pub version: u64,
    bytes: Bytes,
}

impl Record {
    pub fn sign(key: RecordKey, version: u64, body: &[u8], signer: &dyn Signer) -> Self {
        let mut bytes = Vec::with_capacity(PREFIX_BYTES + body.len() + SIGNATURE_BYTES);
        bytes.put_slice(&[RECORD_FORMAT, key.kind.0]);
        bytes.put_u16(key.author.0);
        bytes.put_u64(key.subject);
        bytes.put_u64(version);
        bytes.put_slice(body);
        bytes.extend(signer.sign(&bytes));
        Self { key, version, bytes: bytes.into() }
    }

    /// Parses `bytes` without checking the signature.
    pub fn parse(bytes: Bytes) -> Result<Self, RecordError> {
        if !(PREFIX_BYTES + SIGNATURE_BYTES..=MAX_RECORD_BYTES).contains(&bytes.len()) {
            return Err(RecordError::InvalidLength(bytes.len()));
        }
        let (key, version) = Self::parse_prefix(&bytes)?;
        Ok(Self { key, version, bytes })
    }

    /// Returns the key and the version at the start of a record's `bytes`.
    pub fn parse_prefix(bytes: &[u8]) -> Result<(RecordKey, u64), RecordError> {
        let mut prefix = bytes.get(..PREFIX_BYTES).ok_or(RecordError::InvalidLength(bytes.len()))?;
        let format = prefix.get_u8();
        if format != RECORD_FORMAT {
            return Err(RecordError::UnknownFormat(format));
        }
        let (kind, author) = (RecordKind(prefix.get_u8()), NodeId(prefix.get_u16()));
        Ok((RecordKey { kind, author, subject: prefix.get_u64() }, prefix.get_u64()))
    }

    /// Returns the signed bytes and their signature.
    pub fn split_signature(&self) -> (&[u8], &[u8; SIGNATURE_BYTES]) {
        self.bytes.split_last_chunk().expect("a record ends with its signature")
    }

    pub fn verify(&self, signer: &dyn Signer) -> bool {
        let (message, signature) = self.split_signature();
        signer.verify(self.key.author, message, signature)
    }

    /// Returns the number that orders mergeable pages of one key and version, which two copies of the operator's directory
    /// can sign. It is 0 for any other record.
    pub fn get_fingerprint(&self) -> u32 {
        if self.key.is_mergeable_page() {
            (&self.bytes[self.bytes.len() - SIGNATURE_BYTES..]).get_u32().max(1)
        } else {
            0
        }
    }

    /// Returns whether this record follows `other`, which has the same key.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.version, self.get_fingerprint()) > (other.version, other.get_fingerprint())
    }

    pub fn body(&self) -> Bytes {
        self.bytes.slice(PREFIX_BYTES..self.bytes.len() - SIGNATURE_BYTES)
    }

    /// Returns what a receipt lists, revoked or not, and `None` for any other record.
    pub fn decode_receipted_aliases(&self) -> Option<AliasSet> {
        let receipt = (self.key.kind == RecordKind::RECEIPT).then(|| Receipt::decode(self.body()))?.ok()?;
        EncodedAliasSet { streams: vec![receipt.sequences] }.to_set().ok()
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }
}
