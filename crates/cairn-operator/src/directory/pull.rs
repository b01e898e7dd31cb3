//! The directory's relation to what a station has in force: checking that it descends from that, and catching up.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::record::{Audience, Record};
use cairn_node::fleet::bundle::{MANIFEST_FILE, PLAN_FILE};
use cairn_node::fleet::delegation::{GENERATION_SPAN, find_generation, is_void};
use cairn_node::fleet::files::replace_file;
use cairn_node::fleet::manifest::{Manifest, RetractionTarget};
use cairn_node::fleet::pages::{PageSet, Section, read_record_file};
use cairn_node::fleet::root::get_root_key;
use cairn_node::fleet::slices::{decode_slice, descends_from, get_first_page, is_plan_complete};
use cairn_node::fleet::{HeldPages, abbreviate_list};

use super::Operator;
use super::changes::set_retracted;
use crate::beams::write_beams;
use crate::contacts::write_plan;

/// The manifest from before a pull that has something to warn of, until that pull is complete.
const INTERRUPTED_FILE: &str = ".manifest-before-pull";

#[derive(Debug, Default)]
pub struct PullReport {
    /// What the directory's manifest has gained.
    pub pulled_changes: Vec<String>,
    /// What the directory's manifest has, and the station's lacks.
    pub unpublished_changes: Vec<String>,
    /// The directory's later changes of retractions and areas that have lost to those under a later signing key.
    pub dropped_changes: Vec<String>,
    /// Nodes that this directory enrolled with an index or a name that another node has. Their bundles are invalid.
    pub conflicting_names: Vec<String>,
    /// The directory's previous plan, if the station's plan did not descend from it.
    pub dropped_plan: Option<DroppedPlan>,
}

#[derive(Debug)]
pub struct DroppedPlan {
    pub number: u64,
    /// The file that has its contacts, and the time from which that counts.
    pub path: PathBuf,
    pub start: jiff::Timestamp,
    /// The file that has its beams, if they differ from the station's.
    pub beams_path: Option<PathBuf>,
}

impl Operator {
    /// Returns the pages in `records`, or fails if this fleet's operator has not signed them all.
    pub fn verify_pages(&self, records: Vec<Record>) -> Result<HeldPages> {
        let (directory, is_authentic) =
            (self.directory.display(), self.keys.public_keys.find_unsigned(&records).is_none());
        ensure!(is_authentic, "the node belongs to another fleet than that of {directory}");
        Ok(records.into_iter().collect())
    }

    /// Fails if publishing this directory would undo, or would not replace, anything in `in_force`.
    pub fn check_descent(&self, in_force: &HeldPages) -> Result<()> {
        let records = self.list_records();
        in_force.check_descent(&records)?;
        let in_force = in_force.exclude_void_pages(&records);
        let is_missing = |page: &Record| page.key != get_root_key() && self.manifest_pages.get(page.key).is_none();
        if in_force.collect_applied_pages().iter().any(is_missing) {
            let changes = abbreviate_list(&self.manifest.list_changes(&in_force.to_manifest()?));
            bail!("the manifest lacks pages of the one in force, which differs as follows: {changes}");
        }
        let (number, number_in_force) = (self.get_plan_number(), in_force.get_plan_pages().get_number());
        ensure!(number >= number_in_force, "plan {number_in_force} is in force, and the directory has plan {number}");
        Ok(())
    }

    /// Returns the changes by which this directory's new signing key would replace retractions, areas or a plan of `in_force`,
    /// which [`Self::check_descent`] ignores. They may be a thief's, or those of another copy of the directory.
    pub fn list_discarded_changes(&self, in_force: &HeldPages) -> Result<Vec<String>> {
        if self.get_generation() <= in_force.get_generation() {
            return Ok(Vec::new());
        }
        let (remote, mut replaced) = (in_force.to_manifest()?, self.manifest.clone());
        replaced.merge_manifest(&remote);
        replaced.copy_areas(&remote);
        let mut changes = replaced.list_changes(&self.manifest);
        if let Some((page, remote_page)) =
            get_first_page(&self.plan_pages).zip(get_first_page(in_force.get_plan_pages()))
            && !descends_from(page, remote_page)?
        {
            changes.push(format!("discard plan {}", remote_page.version));
        }
        Ok(changes)
    }

    /// Merges the records that a station has in force into `directory`, which needs only the root key, or the signing key and
    /// the CA's certificate. Unpublished changes of the manifest are kept. Void pages count on neither side.
    pub fn pull_records(directory: &Path, records: Vec<Record>) -> Result<(Self, PullReport)> {
        let mut operator = Self::lock_directory(directory)?;
        let in_force = operator.verify_pages(records)?;
        if directory.join(MANIFEST_FILE).exists() {
            operator.manifest_pages = operator.read_pages(MANIFEST_FILE)?;
        } else if let Some(delegation) = in_force.get_delegation() {
            // It verifies a plan whose manifest is lost.
            operator.keys.public_keys.update_delegation(delegation);
        }
        if directory.join(PLAN_FILE).exists() {
            operator.plan_pages = operator.read_pages(PLAN_FILE)?;
        }
        let local_pages = operator.list_manifest_records();
        if operator.get_generation() == in_force.get_generation() {
            in_force.check_generation(&local_pages)?;
        }
        ensure!(
            operator.get_generation() > in_force.get_generation()
                || !in_force.iter().any(|page| in_force.is_void(page)),
            "the station is still receiving the pages of a new signing key; try again"
        );
        let in_force = in_force.exclude_void_pages(&local_pages);
        ensure!(
            is_plan_complete(in_force.get_plan_pages(), Audience::Stations)?,
            "the station is still receiving a plan; try again"
        );
        if operator.has_root_key() {
            operator.write_ca_certificate()?;
        }
        let has_manifest = operator.get_manifest_number() > 0;
        ensure!(
            has_manifest || in_force.get_manifest_number() > 0,
            "the station is still receiving a manifest; try again, or pull from another station"
        );
        let local = if has_manifest { Manifest::decode(&operator.manifest_pages)? } else { in_force.to_manifest()? };
        let interrupted_path = directory.join(INTERRUPTED_FILE);
        let original_pages = if interrupted_path.exists() {
            read_record_file(&interrupted_path, &operator.keys.public_keys)?
        } else {
            operator.manifest_pages.clone()
        };
        let original = if has_manifest { Manifest::decode(&original_pages)? } else { local.clone() };
        let mut report = operator.pull_manifest(&local, (&original, &original_pages), &in_force)?;
        operator.pull_plan(&original, in_force.get_plan_pages(), &mut report)?;
        if interrupted_path.exists() {
            std::fs::remove_file(interrupted_path)?;
        }
        Ok((operator, report))
    }

    /// Signs the void pages of areas again, with the lowest number of the present generation. They are no change, so they must
    /// lose to the areas of any station.
    fn renew_void_areas(&mut self) -> Result<()> {
        let generation = self.get_generation();
        let pages = self.manifest_pages.iter_section(Section::Areas, Audience::All);
        for page in Vec::from_iter(pages.filter(|page| is_void(page.key, page.version, generation)).cloned()) {
            let renewed =
                self.keys.sign_page(page.key, generation * GENERATION_SPAN, &page.body(), &self.manifest_pages)?;
            self.manifest_pages.insert(renewed);
        }
        Ok(())
    }

    /// `original` is the directory's manifest, or what that was before an interrupted pull.
    fn pull_manifest(
        &mut self,
        local: &Manifest,
        (original, original_pages): (&Manifest, &PageSet),
        in_force: &HeldPages,
    ) -> Result<PullReport> {
        let remote_pages = &in_force.collect_applied_pages();
        let remote = in_force.to_manifest()?;
        let mut merged = local.clone();
        let is_later =
            |generation| remote_pages.get(get_root_key()).is_some() && in_force.get_generation() > generation;
        if is_later(self.get_generation()) {
            // A directory that has had a signing key may have pulled a thief's retractions.
            if self.get_generation() > 0 {
                merged.retractions.clone_from(&remote.retractions);
            }
            merged.copy_areas(&remote);
            self.manifest_pages.retain_pages(|page| !in_force.is_void(page));
        }
        merged.merge_manifest(&remote);
        if has_later_areas(remote_pages, &self.manifest_pages) {
            merged.copy_areas(&remote);
        }
        let mut dropped_changes = Vec::new();
        if is_later(find_generation(original_pages)) {
            let [own_time_s, time_s] =
                [original_pages, remote_pages].map(|pages| get_area_number(pages).map(get_time_s));
            dropped_changes = list_dropped_changes(original, &merged, own_time_s > time_s);
        }
        // The station's numbers can be ahead of this directory's and of the clock.
        let change_number = self.choose_manifest_number().max(remote_pages.get_number() + 1);
        revoke_repeated_names(&mut merged, change_number);
        let is_conflicting = |index: &usize| {
            let member = &original.members[*index];
            let is_same_key =
                remote.members.get(*index).is_none_or(|other| other.keys.iter().any(|key| member.keys.contains(key)));
            // A published node keeps its index against a pending one.
            let is_kept = merged.members[*index].keys.last() == member.keys.last();
            !(is_same_key || is_kept) || merged.members[*index].name != member.name
        };
        let conflicting = (0..original.members.len()).filter(is_conflicting);
        let conflicting_names = Vec::from_iter(conflicting.map(|index| original.members[index].name.clone()));
        let interrupted_path = self.directory.join(INTERRUPTED_FILE);
        let has_warnings = !conflicting_names.is_empty() || !dropped_changes.is_empty();
        if has_warnings && !interrupted_path.exists() {
            replace_file(&interrupted_path, &std::fs::read(self.directory.join(MANIFEST_FILE))?)?;
        }
        name_contested_periods(&mut merged, local, change_number);
        let unpublished_changes = remote.list_changes(&merged);
        if unpublished_changes.is_empty() {
            // The station's order of entries keeps its pages. An undo that it has missed changes no value, and must stay.
            let undone = std::mem::replace(&mut merged, remote.clone());
            merged.merge_manifest(&undone);
        }
        let report = PullReport {
            pulled_changes: local.list_changes(&merged),
            unpublished_changes,
            dropped_changes,
            conflicting_names,
            dropped_plan: None,
        };
        // With equal versions, the first page of a key is kept. Nodes may hold either of two different areas with one number,
        // so the station's are then signed again. The next root must also follow one whose pages the station lacks.
        let local_areas = self.manifest_pages.iter_section(Section::Areas, Audience::All);
        let pages = local_areas.chain(in_force.get_manifest_pages().get(get_root_key())).chain(remote_pages.iter());
        self.manifest_pages = pages.chain(self.manifest_pages.iter()).cloned().collect();
        self.renew_void_areas()?;
        self.commit_manifest(merged, self.choose_manifest_number())?;
        Ok(report)
    }

    fn pull_plan(&mut self, local: &Manifest, remote_pages: &PageSet, report: &mut PullReport) -> Result<()> {
        let Some(remote_page) = get_first_page(remote_pages) else { return Ok(()) };
        let plan = decode_slice(remote_pages, Audience::Stations)?;
        if let Some(local_page) = get_first_page(&self.plan_pages) {
            // After a conflict, the node indexes in an unpublished plan can mean other nodes.
            let is_valid = report.conflicting_names.is_empty() || local_page == remote_page;
            if is_valid && descends_from(local_page, remote_page)? {
                return Ok(());
            }
            if !descends_from(remote_page, local_page)? {
                let number = local_page.version;
                let path = self.directory.join(format!("unpublished-plan-{number}.csv"));
                let dropped = self.decode_plan()?;
                let get_name = |node: NodeId| {
                    local
                        .members
                        .get(node.index())
                        .unwrap_or_else(|| &self.manifest.members[node.index()])
                        .name
                        .as_str()
                };
                let start = write_plan(&path, dropped.contacts(), get_name)?;
                File::open(&path)?.sync_all()?;
                let beams_path = (dropped.beams() != plan.beams())
                    .then(|| self.directory.join(format!("unpublished-beams-{number}.csv")));
                if let Some(beams_path) = &beams_path {
                    write_beams(beams_path, dropped.beams(), get_name)?;
                    File::open(beams_path)?.sync_all()?;
                }
                report.dropped_plan = Some(DroppedPlan { number, path, start, beams_path });
            }
        }
        let station_pages = remote_pages.iter().filter(|page| page.version == remote_page.version);
        self.commit_plan(station_pages.cloned().collect(), &plan)
    }
}

/// Equal numbers do not show equal areas, because two copies can sign one number, and a station may hold only some
/// pages of a manifest without a root.
fn has_later_areas(remote_pages: &PageSet, local_pages: &PageSet) -> bool {
    let is_new = |page: &Record| local_pages.get(page.key).is_none_or(|own| own != page && own.version <= page.version);
    get_area_number(remote_pages) >= get_area_number(local_pages)
        && remote_pages.iter_section(Section::Areas, Audience::All).any(is_new)
}

/// Returns the changes of `local` that `merged` lacks although, by the clocks, it has no later ones. Only a warning may rest on that,
/// because numbers can run ahead of the clock.
fn list_dropped_changes(local: &Manifest, merged: &Manifest, has_later_areas: bool) -> Vec<String> {
    let times_s: HashMap<_, _> =
        merged.retractions.iter().map(|entry| (&entry.target, get_time_s(entry.change_number))).collect();
    let mut restored = merged.clone();
    for is_undone in [false, true] {
        let later = local.retractions.iter().filter(|own| {
            own.is_undone == is_undone && times_s.get(&own.target) < Some(&get_time_s(own.change_number))
        });
        set_retracted(&mut restored, later.map(|entry| entry.target.clone()), !is_undone, 0);
    }
    if has_later_areas {
        restored.copy_areas(local);
    }
    merged.list_changes(&restored)
}

/// Returns the Unix time that `number` follows within its generation.
fn get_time_s(number: u64) -> u64 {
    number % GENERATION_SPAN
}

fn get_area_number(pages: &PageSet) -> Option<u64> {
    pages.iter_section(Section::Areas, Audience::All).map(|page| page.version).max()
}

/// Two copies of the directory can have enrolled one name with different indexes. The later index is then retired.
fn revoke_repeated_names(manifest: &mut Manifest, change_number: u64) {
    let mut names = HashSet::new();
    for (index, member) in manifest.members.iter_mut().enumerate() {
        if !names.insert(member.name.to_lowercase()) {
            member.set_name(format!("{} (index {index})", member.name));
            member.revoked_from = Some(Timestamp::MAX);
            member.revocation_number = change_number;
        }
    }
}

/// Adds the source's name to each period of `merged` that a release up to 0.3.0 has retracted for an index that is now contested,
/// if `local` or `merged` shows that source. Without it, the period is ambiguous, or release 0.4.0 applies it to the wrong node.
fn name_contested_periods(merged: &mut Manifest, local: &Manifest, change_number: u64) {
    let unnamed = merged.iter_retracted().filter(|target| target.id.is_empty() && target.source_name.is_empty());
    for target in Vec::from_iter(unnamed.cloned()) {
        let merged_sources = merged.list_period_sources(&target);
        let is_local = local.iter_retracted().any(|own| *own == target);
        let sources = if is_local { local.list_period_sources(&target) } else { merged_sources.clone() };
        let [name] = sources[..] else { continue };
        let named = RetractionTarget { source_name: name.into(), ..target.clone() };
        if merged_sources != merged.list_period_sources(&named) || merged.is_source_displaced(&named) {
            set_retracted(merged, [target], false, change_number);
            set_retracted(merged, [named], true, change_number);
        }
    }
}
