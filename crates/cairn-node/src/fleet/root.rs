//! The root of a manifest: the signed list of its pages, whose version is the manifest's number.
//!
//! **A node reports number N only if it holds each page that root N lists, or a later version of it.** A manifest that a
//! release up to 0.4.0 has signed has no root, so its number is the highest version of its pages.

use cairn_model::record::{Audience, Record, RecordKey};
use prost::Message;

use super::manifest::has_whole_areas;
use super::pages::{PageSet, Section, has_unknown_fields};

/// Tags are frozen; a later release may only add to them.
#[derive(Message)]
struct Root {
    #[prost(message, repeated, tag = "1")]
    pages: Vec<PageEntry>,
}

#[derive(Message)]
struct PageEntry {
    #[prost(uint32, tag = "1")]
    part: u32,
    #[prost(uint64, tag = "2")]
    version: u64,
    /// See [`Record::get_fingerprint`].
    #[prost(fixed32, tag = "3")]
    fingerprint: u32,
}

pub fn get_root_key() -> RecordKey {
    Section::Root.get_key(Audience::All, 0)
}

/// Returns the body of the root that lists the other `pages`.
pub fn encode_root(pages: &PageSet) -> Vec<u8> {
    let entries = pages.iter().filter(|page| page.key != get_root_key()).map(|page| PageEntry {
        part: page.key.split_operator_subject().1,
        version: page.version,
        fingerprint: page.get_fingerprint(),
    });
    Root { pages: entries.collect() }.encode_to_vec()
}

pub(super) fn has_unknown_root_fields(root: &Record) -> bool {
    has_unknown_fields::<Root>(root)
}

/// Returns the keys of the pages that `root` lists, or `None` if it is malformed.
pub(super) fn list_page_keys(root: &Record) -> Option<Vec<RecordKey>> {
    let entries = Root::decode(root.body()).ok()?.pages;
    Some(entries.iter().map(|entry| RecordKey::for_operator(Audience::All, entry.part)).collect())
}

/// Returns the keys of the pages that the root in `pages` lists, and that `pages` lacks or has in an earlier version. A
/// malformed root counts as missing itself.
pub fn list_missing_pages(pages: &PageSet) -> Vec<RecordKey> {
    let Some(root) = pages.get(get_root_key()) else { return Vec::new() };
    let Ok(Root { pages: entries }) = Root::decode(root.body()) else { return vec![root.key] };
    let find_missing = |entry: PageEntry| {
        let key = RecordKey::for_operator(Audience::All, entry.part);
        let held = pages.get(key).map(|page| (page.version, page.get_fingerprint()));
        (held < Some((entry.version, entry.fingerprint))).then_some(key)
    };
    entries.into_iter().filter_map(find_missing).collect()
}

/// Returns the number of the manifest in `pages`, or `None` unless they have all of it.
pub fn find_complete_number(pages: &PageSet) -> Option<u64> {
    let number = pages.get(get_root_key()).map_or_else(|| pages.get_number(), |root| root.version);
    (list_missing_pages(pages).is_empty() && has_whole_areas(pages)).then_some(number)
}
