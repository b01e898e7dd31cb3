//! Operator records as pages of sections, and their file format.
//!
//! Every page decodes alone. A newer record replaces the older one under the same key, so a node that is cut off
//! halfway through an update holds a mixture of versions, and must be able to start from it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_model::record::{Audience, Record, RecordKey, Signer};
use prost::Message;

const FILE_MAGIC: &[u8] = b"cairn records 1\n";

/// The upper 16 bits of a record's `part`; the lower 16 are the page index. Lower sections travel first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    Members = 1,
    Settings = 2,
    Retractions = 3,
    Plan = 4,
    Areas = 5,
}

impl Section {
    /// Returns `None` for a section of a later release.
    pub fn from_key(key: RecordKey) -> Option<Self> {
        [Self::Members, Self::Settings, Self::Retractions, Self::Plan, Self::Areas]
            .into_iter()
            .find(|section| *section as u32 == key.split_operator_subject().1 >> 16)
    }

    pub fn get_key(self, audience: Audience, page_index: u16) -> RecordKey {
        RecordKey::for_operator(audience, (self as u32) << 16 | u32::from(page_index))
    }
}

/// On disk: [`FILE_MAGIC`], this message, and the BLAKE3 hash of both, which exposes truncation between records.
#[derive(Message)]
struct RecordFile {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    records: Vec<Bytes>,
}

/// The newest known version of each page.
#[derive(Clone, Default)]
pub struct PageSet {
    records: BTreeMap<RecordKey, Record>,
}

impl PageSet {
    pub fn is_newer(&self, record: &Record) -> bool {
        self.records.get(&record.key).is_none_or(|held| held.version < record.version)
    }

    pub fn insert(&mut self, record: Record) {
        self.records.insert(record.key, record);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        self.records.values()
    }

    /// Returns the pages of a section from index 0 up to the first that is missing.
    pub fn iter_section(&self, section: Section, audience: Audience) -> impl Iterator<Item = &Record> {
        (0..=u16::MAX).map_while(move |page_index| self.records.get(&section.get_key(audience, page_index)))
    }

    /// Returns the version and content of each page of [`Self::iter_section`].
    pub fn decode_section<T: Message + Default>(&self, section: Section, audience: Audience) -> Result<Vec<(u64, T)>> {
        let pages = self.iter_section(section, audience).map(|record| Ok((record.version, T::decode(record.body())?)));
        pages.collect::<Result<_>>().with_context(|| format!("a page of section {section:?} is malformed"))
    }

    /// Returns the highest version, or 0 if the set is empty.
    pub fn get_number(&self) -> u64 {
        self.iter().map(|record| record.version).max().unwrap_or(0)
    }

    /// Reads a file of [`encode_record_file`], and verifies every signature.
    pub fn read(path: &Path, signer: &dyn Signer) -> Result<Self> {
        let content = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::decode(content.into(), signer).with_context(|| path.display().to_string())
    }

    fn decode(mut content: Bytes, signer: &dyn Signer) -> Result<Self> {
        let checksum = content.split_off(content.len().saturating_sub(blake3::OUT_LEN));
        ensure!(blake3::hash(&content) == checksum[..], "checksum mismatch: the file is truncated or corrupt");
        ensure!(content.starts_with(FILE_MAGIC), "the file is not a record file of version 1");
        let mut pages = Self::default();
        for (index, bytes) in RecordFile::decode(content.slice(FILE_MAGIC.len()..))?.records.into_iter().enumerate() {
            let record = Record::parse(bytes)?;
            ensure!(record.verify(signer), "record {index} is not signed by this fleet's operator");
            pages.insert(record);
        }
        Ok(pages)
    }
}

pub fn encode_record_file<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<u8> {
    let file = RecordFile { records: records.map(|record| record.as_bytes().clone()).collect() };
    let mut content = [FILE_MAGIC, &file.encode_to_vec()].concat();
    content.extend(blake3::hash(&content).as_bytes());
    content
}

/// Splits `items` into runs, each of which ends with the item that brings its size to `limit_bytes`.
pub fn split_by_size<T>(
    items: &[T],
    limit_bytes: usize,
    get_size_bytes: impl Fn(&T) -> usize,
) -> impl Iterator<Item = &[T]> {
    let mut run_bytes = 0;
    items.split_inclusive(move |item| {
        run_bytes = if run_bytes >= limit_bytes { 0 } else { run_bytes } + get_size_bytes(item);
        run_bytes >= limit_bytes
    })
}
