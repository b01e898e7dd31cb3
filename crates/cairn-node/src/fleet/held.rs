//! The operator's pages that one node holds, and its defence against a manifest that was signed from an old backup.
//!
//! Between nodes, the higher version of a page always wins. A page from an old backup has a higher version and older
//! content. A station refuses such a page at its API ([`HeldPages::check_descent`]), but one can still arrive over a
//! link: in the bundle of a new node, or from a station that was behind. A node therefore keeps each *superseded* page
//! that has something which the current pages lack, and applies the merge of all of them. The operator's next manifest
//! that descends from both makes the superseded page redundant. Until then, nodes relay it ([`HeldPages::list_relayed_pages`]).
//!
//! **The merge depends only on the set of pages that a node has received, and every page that changes it is relayed.** Pages
//! are merged from the highest version down, and one is dropped only if the higher versions have all that it adds.
//!
//! Members, settings and retractions apply as their pages arrive, because a revocation must not wait for the areas. The
//! areas and the number change only once the newest pages form a [complete](find_complete_number) manifest.
//!
//! A [void](super::delegation) page stays in force until the next generation has replaced it, and is never merged into that.

use std::cmp::Reverse;

use anyhow::{Result, bail, ensure};
use cairn_model::record::{Audience, Record};

use super::delegation::{find_generation, get_delegation_key, get_generation, is_void};
use super::manifest::{Manifest, MergedMembers, MissingChanges};
use super::pages::{PageSet, Section};
use super::root::{classify_missing_pages, find_complete_number, get_root_key, list_page_keys};
use super::slices::{self, descends_from, get_first_page};

const MAX_LISTED_ENTRY_COUNT: usize = 5;

#[derive(Clone, Default)]
pub struct HeldPages {
    manifest: PageSet,
    /// The last state of `manifest` that was complete. It is empty if there was none.
    complete: PageSet,
    /// Other versions of pages of `manifest`.
    superseded: Vec<Record>,
    /// The slice that the node applies.
    plan: PageSet,
    /// As of the last [`Self::merge_manifest`].
    area_count: usize,
}

/// Restores the result of [`HeldPages::iter`].
impl FromIterator<Record> for HeldPages {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut pages = Self::default();
        for record in records {
            if record.key == get_root_key() {
                pages.update_complete();
            }
            pages.insert_page(record);
        }
        pages.update_complete();
        pages
    }
}

impl HeldPages {
    /// Takes a page in any order of versions, and returns whether the manifest or the plan may have changed.
    pub fn insert_page(&mut self, record: Record) -> bool {
        let is_plan = Section::from_key(record.key) == Some(Section::Plan);
        // A stolen signing key must not stop the decoding of the members, on which the arrival of its replacement depends.
        if get_generation(record.version) > 0
            && (if is_plan { slices::is_malformed(&record) } else { Manifest::is_malformed(&record) })
        {
            return false;
        }
        // An operator's command inserts the slices of all nodes, and must not scan them after each.
        let may_replace_pages =
            !is_plan || self.is_void(&record) || self.plan.iter().next().is_none_or(|first| record.key <= first.key);
        let pages = if is_plan { &mut self.plan } else { &mut self.manifest };
        let is_newer = pages.get(record.key).is_none_or(|held| record.is_newer_than(held));
        if pages.get(record.key) == Some(&record) || self.superseded.contains(&record) {
            return false;
        }
        let other_version = if is_newer { pages.insert(record) } else { Some(record) };
        let superseded = other_version.filter(|page| page.key.is_mergeable_page());
        let is_changed = is_newer || superseded.is_some();
        self.superseded.extend(superseded);
        if may_replace_pages {
            self.remove_replaced_pages();
        }
        is_changed
    }

    pub fn get_delegation(&self) -> Option<&Record> {
        self.manifest.get(get_delegation_key())
    }

    /// Returns the generation of the newest delegation, or 0.
    pub fn get_generation(&self) -> u64 {
        find_generation(&self.manifest)
    }

    pub fn is_void(&self, page: &Record) -> bool {
        is_void(page.key, page.version, self.get_generation())
    }

    /// Removes each void page that has a successor, or that the present generation's root or plan does not have.
    fn remove_replaced_pages(&mut self) {
        let generation = self.get_generation();
        if generation == 0 {
            return;
        }
        let is_current = |page: &Record| !is_void(page.key, page.version, generation);
        if !self.manifest.iter().all(is_current)
            && let Some(keys) =
                self.manifest.get(get_root_key()).filter(|root| is_current(root)).and_then(list_page_keys)
        {
            self.manifest.retain_pages(|page| is_current(page) || keys.contains(&page.key));
        }
        let has_void_successor = |page: &Record| self.manifest.get(page.key).is_some_and(|held| !is_current(held));
        self.superseded.retain(|page| is_current(page) || has_void_successor(page));
        if self.plan.iter().next().is_some_and(is_current) {
            self.plan.retain_pages(is_current);
        }
    }

    /// Returns the generation that is in force once `records` have arrived.
    fn find_next_generation(&self, records: &[Record]) -> u64 {
        let delegations = records.iter().filter(|record| record.key == get_delegation_key());
        delegations.map(|page| get_generation(page.version)).fold(self.get_generation(), u64::max)
    }

    /// Returns the pages that are not void once `records` have arrived.
    pub fn exclude_void_pages(&self, records: &[Record]) -> Self {
        let generation = self.find_next_generation(records);
        let is_current = |page: &Record| !is_void(page.key, page.version, generation);
        let mut pages = self.clone();
        for set in [&mut pages.manifest, &mut pages.complete, &mut pages.plan] {
            set.retain_pages(is_current);
        }
        pages.superseded.retain(is_current);
        pages
    }

    /// Fails if `records` have void pages, or give the generation in force to another key.
    pub fn check_generation(&self, records: &[Record]) -> Result<()> {
        let generation = self.get_generation();
        let is_rival = |page: &Record| {
            page.key == get_delegation_key()
                && get_generation(page.version) == generation
                && self.get_delegation() != Some(page)
        };
        ensure!(
            !records.iter().any(is_rival),
            "generation {generation} already has another signing key; run `cairn fleet delegate` again to replace that one"
        );
        let generation = self.find_next_generation(records);
        if let Some(page) = records.iter().find(|page| is_void(page.key, page.version, generation)) {
            bail!(
                "number {} is from before the signing key of generation {generation}, which has replaced its key",
                page.version
            );
        }
        Ok(())
    }

    fn update_complete(&mut self) {
        if find_complete_number(&self.manifest).is_some() {
            self.complete = self.manifest.clone();
        }
    }

    /// Takes `saved` as the last complete manifest, unless there is a later one. Returns false, and changes nothing, while
    /// `saved` has a page that is newer than the held one.
    pub(super) fn restore_complete(&mut self, saved: &PageSet) -> bool {
        let is_held = saved.iter().all(|page| !self.manifest.is_newer(page) || self.is_void(page));
        if is_held && find_complete_number(saved) >= Some(self.get_manifest_number().max(1)) {
            self.complete = saved.clone();
        }
        is_held
    }

    /// Returns the number of the last complete manifest, or 0.
    pub fn get_manifest_number(&self) -> u64 {
        find_complete_number(&self.complete).unwrap_or(0)
    }

    /// Returns the highest version of any page, if the newest pages form no complete manifest.
    pub fn find_partial_number(&self) -> Option<u64> {
        find_complete_number(&self.manifest).is_none().then(|| self.manifest.get_number())
    }

    /// `manifest` is the result of [`Self::merge_manifest`]. A void page may be a thief's, so its successor can add any hazard.
    pub fn classify_missing_pages(&self, manifest: &Manifest) -> MissingChanges {
        if self.manifest.get(get_root_key()).is_some_and(|root| self.is_void(root)) {
            return MissingChanges::MayAddHazard;
        }
        classify_missing_pages(&self.manifest, manifest)
    }

    /// Returns the newest version of each page.
    pub fn get_manifest_pages(&self) -> &PageSet {
        &self.manifest
    }

    pub(super) fn get_complete_pages(&self) -> &PageSet {
        &self.complete
    }

    /// Returns the root and the areas of the last complete manifest, and the newest version of each other page.
    pub fn collect_applied_pages(&self) -> PageSet {
        let newest = self.manifest.iter().filter(|page| page.key.is_mergeable_page() && page.key != get_root_key());
        newest.chain(self.complete.iter()).cloned().collect()
    }

    /// Returns [`Self::collect_applied_pages`], and then the superseded pages.
    pub fn list_applied_records(&self) -> Vec<Record> {
        self.collect_applied_pages().iter().chain(&self.superseded).cloned().collect()
    }

    /// Returns the number of areas in the last result of [`Self::merge_manifest`], including those beyond the limits.
    pub fn get_area_count(&self) -> usize {
        self.area_count
    }

    pub fn get_plan_pages(&self) -> &PageSet {
        &self.plan
    }

    /// After [`Self::merge_manifest`], these are the superseded pages and the revocations that have something which
    /// the current manifest lacks. There are none unless that was signed from an old backup.
    pub fn get_superseded_pages(&self) -> &[Record] {
        &self.superseded
    }

    /// Returns the superseded pages that the exchange of the highest versions does not spread.
    pub fn list_relayed_pages(&self) -> Vec<Record> {
        self.superseded.iter().filter(|page| self.manifest.get(page.key) != Some(page)).cloned().collect()
    }

    /// Returns every page. Those of the last complete manifest come first.
    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        let later = self.manifest.iter().chain(&self.superseded);
        let later = later.filter(|page| self.complete.get(page.key) != Some(page));
        self.complete.iter().chain(later).chain(self.plan.iter())
    }

    /// Returns the current and the superseded pages of all sections but the areas and the plan.
    pub fn iter_mergeable(&self) -> impl Iterator<Item = &Record> {
        self.manifest.iter().chain(&self.superseded).filter(|page| page.key.is_mergeable_page())
    }

    /// Returns the manifest in force, and drops the superseded pages that add nothing to it.
    pub fn merge_manifest(&mut self) -> Result<Manifest> {
        self.update_complete();
        let mut manifest = Manifest::decode(&self.collect_applied_pages())?;
        let is_revocation = |page: &Record| Section::from_key(page.key) == Some(Section::Revocations);
        let mut pages: Vec<_> =
            self.manifest.iter().filter(|page| is_revocation(page)).chain(&self.superseded).collect();
        if !self.superseded.is_empty() {
            // A current page of members can follow one that only a superseded version fills.
            pages.extend(self.manifest.iter_section(Section::Members, Audience::All));
        }
        pages.sort_by_key(|page| (page.key, Reverse((page.version, page.get_fingerprint()))));
        let (mut needed, mut merged_members) = (Vec::new(), MergedMembers::default());
        for page in pages {
            // A malformed page adds nothing, and must not stop its replacement from taking effect.
            let is_needed = manifest.merge_page(page, &mut merged_members).unwrap_or(false);
            if is_needed && (is_revocation(page) || self.manifest.get(page.key) != Some(page)) && !needed.contains(page)
            {
                needed.push(page.clone());
            }
        }
        (self.superseded, self.area_count) = (needed, manifest.count_areas());
        Ok(manifest)
    }

    /// Returns the manifest in force.
    pub fn to_manifest(&self) -> Result<Manifest> {
        self.clone().merge_manifest()
    }

    /// Refuses `records` if they would not take effect, or would undo a change that is in force. They may be any subset of
    /// a manifest and a plan. The changes of void pages do not count.
    pub fn check_descent(&self, records: &[Record]) -> Result<()> {
        self.check_generation(records)?;
        self.exclude_void_pages(records).check_changes(records)
    }

    fn check_changes(&self, records: &[Record]) -> Result<()> {
        let mut next = self.clone();
        for record in records {
            next.insert_page(record.clone());
        }
        if records.iter().any(|record| record.key.is_mergeable_page()) {
            let offered: PageSet = records.iter().cloned().collect();
            let pages = self.manifest.iter().filter(|page| offered.get(page.key).is_none()).chain(offered.iter());
            let (pages, merged): (PageSet, _) = (pages.cloned().collect(), next.merge_manifest()?);
            let mut manifest = Manifest::decode(&pages)?;
            if find_complete_number(&pages).is_none() || next.find_partial_number().is_some() {
                manifest.copy_areas(&merged);
            }
            let lost_changes = manifest.list_changes(&merged);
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
                ensure!(
                    document == "plan" || self.complete.get(held.key) == Some(held),
                    "the node has only some pages of manifest {}, which replaces a page of manifest {}; if the others \
                     do not arrive, pull and sign the areas again",
                    held.version,
                    record.version
                );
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
