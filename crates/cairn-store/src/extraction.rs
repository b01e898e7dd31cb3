//! Reading the observations out of another node's data directory. It needs no index or identity, and writes nothing.

use std::path::Path;

use bytes::Bytes;
use cairn_model::envelope::Envelope;
use cairn_model::storage::StorageClass;

use crate::error::Result;
use crate::payload_store::PayloadStore;
use crate::record::Records;
use crate::segments::SEGMENT_DIRECTORY;

/// One record of the segments. The caller checks its signature.
pub struct ExtractedRecord {
    pub envelope: Envelope,
    /// The whole payload, which matches the envelope; `None` if it is incomplete, damaged or unreadable.
    pub payload: Option<Bytes>,
}

/// Yields the whole records of a data directory, and those in custody that are not whole, in order of address.
pub struct Extraction {
    records: Records,
    next_address: u64,
    end_address: u64,
}

impl Extraction {
    pub fn is_data_directory(directory: &Path) -> bool {
        directory.join(SEGMENT_DIRECTORY).is_dir()
    }

    pub fn open(directory: &Path) -> Result<Self> {
        let records = Records::open_for_lookup(directory);
        Ok(Self { next_address: 0, end_address: records.segments.find_end_address()?, records })
    }

    pub fn read_record(&mut self) -> Result<Option<ExtractedRecord>> {
        while let Some((_, prefix)) =
            self.records.scan_prefixes(self.next_address..self.end_address, |nonce| nonce != 0)?
        {
            let (location, header) = (prefix.location, prefix.envelope.header());
            let payload = match self.records.read_bytes(location.get_payload_address(0)..location.get_end_address()) {
                Err(error) if error.is_unreadable_record() => None,
                result => Some(result?).filter(|payload| blake3::hash(payload) == header.payload_hash),
            };
            // An incomplete record may be a stale one, inside which a newer record starts.
            self.next_address = match payload {
                Some(_) => self.records.get_range(&location).end,
                None => location.address + self.records.alignment_bytes,
            };
            if payload.is_some() || prefix.class == StorageClass::Custody {
                return Ok(Some(ExtractedRecord { envelope: prefix.envelope, payload }));
            }
        }
        Ok(None)
    }
}
