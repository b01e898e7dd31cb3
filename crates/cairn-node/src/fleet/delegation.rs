//! Which key may sign which page: the fleet's root key, and the signing key to which it has delegated.
//!
//! **A signing key signs only what its successor can undo:** plans, retractions, areas and the root page that lists them.
//! Members, revocations, settings and the delegation need the root key. A stolen signing key therefore adds no key that
//! could forge a receipt, and closes no link over which its replacement must travel.
//!
//! **Each delegation starts a *generation* of page versions,** and its key signs only within that one. Whatever version a
//! thief chooses, the next generation's pages replace it by the ordinary rule. A delegable page of an earlier generation is
//! *void*: no node takes it from a link or a client. One that a node already applies stays in force until its successor
//! arrives, so the delegation also lists the earlier keys, which verify what is on disk.

use anyhow::Result;
use bytes::Bytes;
use cairn_model::fleet::NodeId;
use cairn_model::record::{Audience, Record, RecordKey, SIGNATURE_BYTES};
use ed25519_dalek::{Signature, VerifyingKey};
use prost::Message;

use super::pages::{PageSet, Section, has_unknown_fields};

/// The number of versions in a generation. Within one, numbers follow the Unix time in seconds, so this lasts until the year
/// 2286. Numbers stay exact in JSON and in metrics for 900,000 generations.
pub const GENERATION_SPAN: u64 = 10_000_000_000;

/// Tags are frozen; a later release may only add to them.
#[derive(Message)]
struct DelegationPage {
    /// Oldest first. The last is that of the page's own generation.
    #[prost(message, repeated, tag = "1")]
    keys: Vec<SigningKeyEntry>,
}

#[derive(Message)]
struct SigningKeyEntry {
    #[prost(uint64, tag = "1")]
    generation: u64,
    /// An Ed25519 public key.
    #[prost(bytes = "bytes", tag = "2")]
    key: Bytes,
}

/// Returns the generation of a page's version, or of a manifest's or plan's number. It is 0 before the first delegation.
pub fn get_generation(version: u64) -> u64 {
    version / GENERATION_SPAN
}

pub fn get_delegation_key() -> RecordKey {
    Section::Delegation.get_key(Audience::All, 0)
}

/// Returns the generation of the delegation in `pages`, or 0.
pub fn find_generation(pages: &PageSet) -> u64 {
    pages.get(get_delegation_key()).map_or(0, |page| get_generation(page.version))
}

/// Returns whether a signing key may sign the page of `key`.
pub fn is_delegable(key: RecordKey) -> bool {
    matches!(Section::from_key(key), Some(Section::Root | Section::Retractions | Section::Plan | Section::Areas))
}

/// Returns whether a delegation of `generation` makes `version` of the page of `key` void.
pub fn is_void(key: RecordKey, version: u64, generation: u64) -> bool {
    get_generation(version) < generation && is_delegable(key)
}

/// Returns the body of the delegation that follows `previous`, and gives `generation` to `key`.
pub fn encode_delegation(previous: Option<&Record>, generation: u64, key: &VerifyingKey) -> Result<Vec<u8>> {
    let mut page = DelegationPage::decode(previous.map(Record::body).unwrap_or_default())?;
    page.keys.push(SigningKeyEntry { generation, key: Bytes::copy_from_slice(key.as_bytes()) });
    Ok(page.encode_to_vec())
}

/// Returns the public key to which `delegation` gives `generation`.
pub fn find_signing_key(delegation: &Record, generation: u64) -> Option<VerifyingKey> {
    let entries = DelegationPage::decode(delegation.body()).ok()?.keys;
    entries.iter().find(|entry| entry.generation == generation)?.key[..].try_into().ok()
}

pub(super) fn has_unknown_delegation_fields(page: &Record) -> bool {
    has_unknown_fields::<DelegationPage>(page)
}

/// The public keys that verify the operator's pages.
#[derive(Clone)]
pub struct OperatorKeys {
    root_key: VerifyingKey,
    /// The newest one, which `root_key` has signed.
    delegation: Option<Record>,
}

impl OperatorKeys {
    pub fn new(root_key: VerifyingKey) -> Self {
        Self { root_key, delegation: None }
    }

    pub fn get_generation(&self) -> u64 {
        self.delegation.as_ref().map_or(0, |page| get_generation(page.version))
    }

    /// Takes `record` if it is a newer delegation of the root key, and ignores it otherwise.
    pub fn update_delegation(&mut self, record: &Record) {
        if record.key == get_delegation_key()
            && self.delegation.as_ref().is_none_or(|held| record.is_newer_than(held))
            && self.has_signed(record)
        {
            self.delegation = Some(record.clone());
        }
    }

    /// Returns whether `message` is a page that has a valid `signature`, and is not void.
    pub fn verify_current(&self, message: &[u8], signature: &[u8; SIGNATURE_BYTES]) -> bool {
        Record::parse_prefix(message).is_ok_and(|(key, version)| {
            !is_void(key, version, self.get_generation()) && self.verify_signature(key, version, message, signature)
        })
    }

    /// Returns whether the root key, or the signing key of its generation, has signed `record`. It may be void.
    pub fn has_signed(&self, record: &Record) -> bool {
        let (message, signature) = record.split_signature();
        record.key.author == NodeId::OPERATOR && self.verify_signature(record.key, record.version, message, signature)
    }

    /// Returns the index of the first of `records` for which [`Self::has_signed`] holds neither under this delegation, nor under the
    /// newest among them.
    pub fn find_unsigned(&self, records: &[Record]) -> Option<usize> {
        let mut included = Self::new(self.root_key);
        records.iter().for_each(|record| included.update_delegation(record));
        records.iter().position(|record| !self.has_signed(record) && !included.has_signed(record))
    }

    fn verify_signature(&self, key: RecordKey, version: u64, message: &[u8], bytes: &[u8; SIGNATURE_BYTES]) -> bool {
        let delegation = self.delegation.as_ref().filter(|_| is_delegable(key));
        let signing_key = delegation.and_then(|page| find_signing_key(page, get_generation(version)));
        let signature = Signature::from_bytes(bytes);
        signing_key.iter().chain([&self.root_key]).any(|key| key.verify_strict(message, &signature).is_ok())
    }
}
