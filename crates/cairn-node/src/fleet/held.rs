//! The operator's pages that one node holds, and its defence against a manifest that was signed from an old backup.
//!
//! Between nodes, the higher version of a page always wins. A page from an old backup has a higher version and older
//! content. A station refuses such a page at its API ([`HeldPages::check_descent`]), but one can still arrive over a
//! link: in the bundle of a new node, or from a station that was behind. A node therefore keeps each *superseded* page
//! that has something which the current pages lack, and applies the merge of all of them. The operator's next manifest
//! that descends from both makes the superseded page redundant. Until then, nodes relay it ([`HeldPages::list_relayed_pages`]).
//! Releases up to 0.3.0 do not, and learn only the revocations of a page that they missed, from [`Section::Revocations`].

use std::cmp::Reverse;

use anyhow::{Result, bail, ensure};
use cairn_model::record::{Audience, Record};

use super::manifest::Manifest;
use super::pages::{PageSet, Section};
use super::slices::{descends_from, get_first_page};

const MAX_LISTED_ENTRY_COUNT: usize = 5;

#[derive(Clone, Default)]
pub struct HeldPages {
    manifest: PageSet,
    /// Other versions of pages of `manifest`.
    superseded: Vec<Record>,
    /// The slice that the node applies.
    plan: PageSet,
}

impl FromIterator<Record> for HeldPages {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut pages = Self::default();
        for record in records {
            pages.insert_page(record);
        }
        pages
    }
}

impl HeldPages {
    /// Takes a page in any order of versions, and returns whether the manifest or the plan may have changed.
    pub fn insert_page(&mut self, record: Record) -> bool {
        let is_plan = Section::from_key(record.key) == Some(Section::Plan);
        let pages = if is_plan { &mut self.plan } else { &mut self.manifest };
        let is_newer = pages.get(record.key).is_none_or(|held| record.is_newer_than(held));
        if pages.get(record.key) == Some(&record) || self.superseded.contains(&record) {
            return false;
        }
        let other_version = if is_newer { pages.insert(record) } else { Some(record) };
        match other_version.filter(|page| page.key.is_mergeable_page()) {
            Some(page) => {
                self.superseded.push(page);
                true
            }
            None => is_newer,
        }
    }

    pub fn get_manifest_pages(&self) -> &PageSet {
        &self.manifest
    }

    pub fn get_plan_pages(&self) -> &PageSet {
        &self.plan
    }

    /// After [`Self::merge_manifest`], these are the superseded pages and the revocations that have something which
    /// the current manifest lacks. There are none unless that was signed from an old backup.
    pub fn get_superseded_pages(&self) -> &[Record] {
        &self.superseded
    }

    /// Returns the superseded pages that this node sends to its peers. That leaves out those which would take an index from
    /// its node or kind in the current pages without being known as published: they may never have been in force.
    ///
    /// A page with an entry that yields its index follows its current version, which makes release 0.3.0 ignore it. That release
    /// would otherwise keep both, and let the lower version win.
    pub fn list_relayed_pages(&self) -> Vec<Record> {
        let is_lower_version = |page: &&Record| self.manifest.get(page.key) != Some(page);
        let mut pages: Vec<_> = self.superseded.iter().filter(is_lower_version).cloned().collect();
        if !pages.is_empty()
            && let Ok(current) = Manifest::decode(&self.manifest)
        {
            let contested_indexes: Vec<_> =
                pages.iter().flat_map(|page| current.list_contested_indexes(page)).collect();
            pages.retain(|page| !current.has_index_clash(page, &contested_indexes));
            let yielding = pages.iter().filter(|page| current.has_yielding_entry(page));
            let winners: PageSet = yielding.filter_map(|page| self.manifest.get(page.key)).cloned().collect();
            pages.splice(..0, winners.iter().cloned());
        }
        pages
    }

    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        self.manifest.iter().chain(&self.superseded).chain(self.plan.iter())
    }

    /// Returns the current and the superseded pages of all sections but the areas and the plan.
    pub fn iter_mergeable(&self) -> impl Iterator<Item = &Record> {
        self.iter().filter(|page| page.key.is_mergeable_page())
    }

    /// Returns the manifest in force, and drops the superseded pages that add nothing to it.
    pub fn merge_manifest(&mut self) -> Result<Manifest> {
        let mut manifest = Manifest::decode(&self.manifest)?;
        let is_revocation = |page: &Record| Section::from_key(page.key) == Some(Section::Revocations);
        let mut pages: Vec<_> =
            self.manifest.iter().filter(|page| is_revocation(page)).chain(&self.superseded).collect();
        if !self.superseded.is_empty() {
            // A current page of members can follow one that only a superseded version fills.
            pages.extend(self.manifest.iter_section(Section::Members, Audience::All));
        }
        pages.sort_by_key(|page| (page.key, Reverse((page.version, page.get_fingerprint()))));
        let mut needed = Vec::new();
        for page in pages {
            // A malformed page adds nothing, and must not stop its replacement from taking effect.
            let is_needed = manifest.merge_page(page).unwrap_or(false);
            if is_needed && (is_revocation(page) || self.manifest.get(page.key) != Some(page)) && !needed.contains(page)
            {
                needed.push(page.clone());
            }
        }
        self.superseded = needed;
        Ok(manifest)
    }

    /// Returns the manifest in force.
    pub fn to_manifest(&self) -> Result<Manifest> {
        self.clone().merge_manifest()
    }

    /// Refuses `records` if they would not take effect, or would undo a change that is in force. They may be any subset of
    /// a manifest and a plan.
    pub fn check_descent(&self, records: &[Record]) -> Result<()> {
        let mut next = self.clone();
        for record in records {
            next.insert_page(record.clone());
        }
        if records.iter().any(|record| record.key.is_mergeable_page()) {
            let offered: PageSet = records.iter().cloned().collect();
            let pages = self.manifest.iter().filter(|page| offered.get(page.key).is_none()).chain(offered.iter());
            let manifest = Manifest::decode(&pages.cloned().collect())?;
            let lost_changes = manifest.list_changes(&next.merge_manifest()?);
            ensure!(
                lost_changes.is_empty(),
                "the manifest does not descend from the one in force, and lacks these changes: {}",
                abbreviate_list(&lost_changes)
            );
        }
        for record in records {
            if let Some(held) = self.manifest.get(record.key).or(self.plan.get(record.key))
                && held.version >= record.version
                && held != record
            {
                let document = if Section::from_key(held.key) == Some(Section::Plan) { "plan" } else { "manifest" };
                bail!(
                    "{document} {} is in force, and has replaced a page of {document} {}",
                    held.version,
                    record.version
                );
            }
        }
        if let (Some(held), Some(offered)) = (get_first_page(&self.plan), get_first_page(&next.plan)) {
            let (number, held_number) = (offered.version, held.version);
            ensure!(
                descends_from(offered, held)?,
                "plan {number} does not descend from plan {held_number}, which is in force"
            );
        }
        Ok(())
    }
}

/// Joins the first few of `entries`, and counts the others.
pub fn abbreviate_list(entries: &[String]) -> String {
    match entries.split_at_checked(MAX_LISTED_ENTRY_COUNT) {
        Some((listed, others @ [_, ..])) => format!("{}; and {} more", listed.join("; "), others.len()),
        _ => entries.join("; "),
    }
}
