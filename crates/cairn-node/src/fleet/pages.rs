//! Operator records as pages of sections, and their file format.
//!
//! Every page decodes alone. A newer record replaces the older one under the same key, so a node that is cut off
//! halfway through an update holds a mixture of versions, and must be able to start from it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cairn_model::record::{
    Audience, DELEGATION_SECTION, MEMBERS_SECTION, RETRACTIONS_SECTION, REVOCATIONS_SECTION, ROOT_SECTION, Record,
    RecordKey, SETTINGS_SECTION,
};
use prost::Message;

use super::delegation::OperatorKeys;

/// The first line of a record file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileVersion {
    /// Every release reads it, so bundles use it.
    One,
    /// The same layout. It marks an operator's directory whose pages may have fields that the first release would drop
    /// on signing them again, and which that release must therefore not open.
    Two,
}

impl FileVersion {
    fn get_magic(self) -> &'static [u8] {
        match self {
            Self::One => b"cairn records 1\n",
            Self::Two => b"cairn records 2\n",
        }
    }
}

/// The upper 16 bits of a record's `part`; the lower 16 are the page index. Lower sections travel first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Section {
    /// See [`super::root`].
    Root = ROOT_SECTION,
    Members = MEMBERS_SECTION,
    Settings = SETTINGS_SECTION,
    Retractions = RETRACTIONS_SECTION,
    Plan = 4,
    Areas = 5,
    /// A copy of a member's entry as of the last change of its revocation. The page index is the node index. No other
    /// change replaces it, so a revocation reaches every node even if an old backup has replaced its page of members.
    Revocations = REVOCATIONS_SECTION,
    /// See [`super::delegation`].
    Delegation = DELEGATION_SECTION,
}

impl Section {
    /// Returns `None` for a section of a later release.
    pub fn from_key(key: RecordKey) -> Option<Self> {
        [
            Self::Root,
            Self::Members,
            Self::Settings,
            Self::Retractions,
            Self::Plan,
            Self::Areas,
            Self::Revocations,
            Self::Delegation,
        ]
        .into_iter()
        .find(|section| *section as u32 == key.split_operator_subject().1 >> 16)
    }

    pub fn get_key(self, audience: Audience, page_index: u16) -> RecordKey {
        RecordKey::for_operator(audience, (self as u32) << 16 | u32::from(page_index))
    }
}

pub fn get_page_index(key: RecordKey) -> u16 {
    key.split_operator_subject().1 as u16
}

/// Returns whether the body of `page` has more than the fields of `T`.
pub fn has_unknown_fields<T: Message + Default>(page: &Record) -> bool {
    T::decode(page.body()).ok().is_none_or(|message| message.encoded_len() != page.body().len())
}

/// On disk: the line of a [`FileVersion`], this message, and the BLAKE3 hash of both, which exposes truncation between records.
#[derive(Message)]
struct RecordFile {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    records: Vec<Bytes>,
}

/// The newest known version of each page.
#[derive(Clone, Default, PartialEq)]
pub struct PageSet {
    records: BTreeMap<RecordKey, Record>,
}

impl PageSet {
    pub fn is_newer(&self, record: &Record) -> bool {
        self.records.get(&record.key).is_none_or(|held| held.version < record.version)
    }

    pub fn get(&self, key: RecordKey) -> Option<&Record> {
        self.records.get(&key)
    }

    /// Returns the page that `record` replaces.
    pub fn insert(&mut self, record: Record) -> Option<Record> {
        self.records.insert(record.key, record)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        self.records.values()
    }

    pub fn retain_pages(&mut self, is_kept: impl Fn(&Record) -> bool) {
        self.records.retain(|_, record| is_kept(record));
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

    /// Returns a value that rises with each new or newer page.
    pub fn sum_versions(&self) -> u64 {
        self.iter().map(|record| record.version).fold(0, u64::saturating_add)
    }
}

/// Keeps the highest version of each page.
impl FromIterator<Record> for PageSet {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut pages = Self::default();
        for record in records {
            if pages.is_newer(&record) {
                pages.insert(record);
            }
        }
        pages
    }
}

/// Reads a file of [`encode_record_file`], and verifies every signature.
pub fn read_record_file<T: FromIterator<Record>>(path: &Path, keys: &OperatorKeys) -> Result<T> {
    let content = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    decode_record_file(content.into(), keys).with_context(|| path.display().to_string())
}

/// As [`read_record_file`], for a file without which a node can start. Logs an error unless the file is missing.
pub fn read_optional_record_file(path: &Path, keys: &OperatorKeys) -> Vec<Record> {
    if path.try_exists().is_ok_and(|exists| !exists) {
        return Vec::new();
    }
    let result = read_record_file(path, keys);
    result.inspect_err(|error| tracing::error!("starting without some manifest pages: {error:#}")).unwrap_or_default()
}

/// Returns the encoded records of a file of [`encode_record_file`], without verifying them.
pub fn split_record_file(mut content: Bytes) -> Result<Vec<Bytes>> {
    let checksum = content.split_off(content.len().saturating_sub(blake3::OUT_LEN));
    ensure!(blake3::hash(&content) == checksum[..], "checksum mismatch: the file is truncated or corrupt");
    let magic = [FileVersion::One, FileVersion::Two]
        .map(FileVersion::get_magic)
        .into_iter()
        .find(|magic| content.starts_with(magic))
        .context("the file is not a record file of version 1 or 2; a later release of cairn may have written it")?;
    Ok(RecordFile::decode(content.slice(magic.len()..))?.records)
}

/// Verifies every signature. The result may have void pages.
pub fn decode_record_file<T: FromIterator<Record>>(content: Bytes, keys: &OperatorKeys) -> Result<T> {
    let records: Vec<_> = split_record_file(content)?.into_iter().map(Record::parse).collect::<Result<_, _>>()?;
    if let Some(index) = keys.find_unsigned(&records) {
        bail!("record {index} is not signed by this fleet's operator");
    }
    Ok(records.into_iter().collect())
}

pub fn encode_record_file<'a>(version: FileVersion, records: impl Iterator<Item = &'a Record>) -> Vec<u8> {
    let file = RecordFile { records: records.map(|record| record.as_bytes().clone()).collect() };
    let mut content = [version.get_magic(), &file.encode_to_vec()].concat();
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
