//! The root of a manifest: the signed list of its pages, whose version is the manifest's number.
//!
//! **A node reports number N only if it holds each page that root N lists, or a later version of it.** A manifest that a
//! release up to 0.4.0 has signed has no root, so its number is the highest version of its pages.

use cairn_model::record::{Audience, Record, RecordKey};
use prost::Message;

use super::manifest::{HazardRules, Manifest, MissingChanges, has_whole_areas};
use super::pages::{PageSet, Section, has_unknown_fields};

/// Tags are frozen; a later release may only add to them.
#[derive(Message)]
struct Root {
    #[prost(message, repeated, tag = "1")]
    pages: Vec<PageEntry>,
    /// Release 0.5.0 leaves it out.
    #[prost(message, optional, tag = "2")]
    hazard_rules: Option<HazardRules>,
}

#[derive(PartialEq, Message)]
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

/// Returns the body of the root that lists the other `pages`, which are those of `manifest` and replace `previous_pages`. Returns
/// `None` if the root in `pages` lists them.
pub fn encode_root(pages: &PageSet, manifest: &Manifest, previous_pages: &PageSet) -> Option<Vec<u8>> {
    let entries = pages.iter().filter(|page| page.key != get_root_key()).map(|page| PageEntry {
        part: page.key.split_operator_subject().1,
        version: page.version,
        fingerprint: page.get_fingerprint(),
    });
    let entries = Vec::from_iter(entries);
    if decode_root(pages).is_some_and(|root| root.pages == entries) {
        return None;
    }
    let previous = decode_root(previous_pages)
        .zip(Manifest::decode(previous_pages).ok())
        .map(|(root, manifest)| (root.hazard_rules.unwrap_or_else(|| manifest.build_hazard_rules(None)), manifest));
    Some(Root { pages: entries, hazard_rules: Some(manifest.build_hazard_rules(previous)) }.encode_to_vec())
}

fn decode_root(pages: &PageSet) -> Option<Root> {
    Root::decode(pages.get(get_root_key())?.body()).ok()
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
    let Ok(Root { pages: entries, .. }) = Root::decode(root.body()) else { return vec![root.key] };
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

/// Returns what the pages that `pages` lacks could change in the answers of a node that applies `manifest`.
pub(super) fn classify_missing_pages(pages: &PageSet, manifest: &Manifest) -> MissingChanges {
    if find_complete_number(pages).is_some() {
        return MissingChanges::Harmless;
    }
    let sections: Option<Vec<_>> = list_missing_pages(pages).into_iter().map(Section::from_key).collect();
    let Some((rules, mut sections)) = decode_root(pages).and_then(|root| root.hazard_rules).zip(sections) else {
        return MissingChanges::MayAddHazard;
    };
    // Until the manifest is complete, the node applies the previous areas, even if it has all pages of the new ones.
    sections.push(Section::Areas);
    manifest.classify_missing_changes(&rules, &sections)
}
