//! The bytes of a pack: a magic number and a salt, then whole records without padding.
//! docs/object-storage.md has the layout.

use bytes::Bytes;
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::envelope::Envelope;
use cairn_model::storage::StorageClass;

use crate::payload_store::{LoadedBytes, PayloadStore};
use crate::record::{Location, RecordHead, RecordPrefix};

const PACK_MAGIC: [u8; 8] = *b"CAIRNPK1";
/// Takes the place of the store's nonce, which must stay secret.
const RECORD_MAGIC: [u8; 8] = *b"CAIRNREC";
const PACK_HEADER_BYTES: usize = PACK_MAGIC.len() + size_of::<Salt>();

/// Gives a pack that replaces a damaged one another name, even if it has the same records.
pub type Salt = [u8; 16];

/// One record of a pack.
#[derive(Clone, Debug, PartialEq)]
pub struct PackEntry {
    pub envelope: Envelope,
    pub record_offset: u32,
}

impl PackEntry {
    pub(crate) fn get_location(&self) -> Location {
        Location::new(&self.envelope, self.record_offset.into())
    }

    /// The payload is the `size_bytes` of the pack from this offset, unmodified.
    pub fn get_payload_offset(&self) -> u64 {
        self.get_location().get_payload_address(0)
    }
}

pub fn begin_pack(salt: &Salt, record_bytes: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(PACK_HEADER_BYTES + record_bytes);
    bytes.extend(PACK_MAGIC);
    bytes.extend(salt);
    bytes
}

/// The caller then appends the payload.
pub fn append_head(pack: &mut Vec<u8>, head: RecordHead) -> PackEntry {
    let location = Location { address: pack.len() as u64, ..head.location };
    let head = RecordHead { location, class: StorageClass::Custody, ..head };
    pack.extend(head.encode(u64::from_be_bytes(RECORD_MAGIC)));
    PackEntry { envelope: head.envelope, record_offset: location.address as u32 }
}

/// Returns whether `entries`, in this order, are all the records of a pack of `size_bytes`.
pub fn fills_pack(entries: &[PackEntry], size_bytes: u64) -> bool {
    let add_record = |offset, entry: &PackEntry| {
        (offset == u64::from(entry.record_offset)).then(|| entry.get_location().get_end_address())
    };
    entries.iter().try_fold(PACK_HEADER_BYTES as u64, add_record) == Some(size_bytes)
}

#[derive(Debug, Default)]
pub struct PackScan {
    /// The records whose payloads match their ids. Their signatures are not checked.
    pub entries: Vec<PackEntry>,
    /// The number of bytes that belong to no such record, apart from an intact header of the pack.
    pub damaged_bytes: usize,
}

/// Verifies every record of a pack. After a damaged one, it continues with the next that it can find.
pub fn scan_pack(pack: &Bytes) -> PackScan {
    let loaded = LoadedBytes { start_address: 0, bytes: pack.clone() };
    let mut offset = if pack.starts_with(&PACK_MAGIC) { PACK_HEADER_BYTES } else { 0 };
    let mut scan = PackScan::default();
    while offset < pack.len().min(u32::MAX as usize) {
        let rest = &pack[offset..];
        let prefix = rest.starts_with(&RECORD_MAGIC).then(|| RecordPrefix::parse(offset as u64, rest)).flatten();
        let head = prefix.and_then(|RecordPrefix { location, .. }| {
            loaded.verify_record(&location, get_chunk_indexes(&(0..location.size_bytes))).ok()
        });
        if let Some(head) = head {
            scan.entries.push(PackEntry { envelope: head.envelope, record_offset: offset as u32 });
            offset = head.location.get_end_address() as usize;
        } else {
            scan.damaged_bytes += 1;
            offset += 1;
        }
    }
    scan
}
