//! The operator's directory: the keys, the current manifest and plan, and the bundles.
//!
//! The signed records are the only state, so what the operator edits is exactly what nodes decode. This module opens
//! the directory, enrols nodes and keeps the bundles current.

mod changes;
mod keys;
mod plans;
mod pull;
mod staging;
mod succession;

use std::collections::HashSet;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_model::fleet::{Fleet, MAX_NODE_COUNT, NodeId, Role};
use cairn_model::record::{Audience, Record};
use cairn_node::address::LinkAddress;
use cairn_node::config::Config;
use cairn_node::fleet::bundle::{CA_FILE, CERTIFICATE_FILE, CONFIG_FILE, KEY_FILE, MANIFEST_FILE, PLAN_FILE};
use cairn_node::fleet::delegation::{GENERATION_SPAN, find_generation, get_generation, is_void};
use cairn_node::fleet::files::{link_file, replace_file};
use cairn_node::fleet::manifest::{FleetSettings, Manifest, MemberEntry, has_exact_areas};
use cairn_node::fleet::pages::{FileVersion, PageSet, Section, encode_record_file, read_record_file};
use cairn_node::fleet::root::{encode_root, get_root_key};
use cairn_node::fleet::slices::get_plan_audience;
use cairn_store::Store;
use ed25519_dalek::SigningKey;
use rayon::prelude::*;

use self::keys::DirectoryKeys;
pub use self::keys::{ROOT_KEY_FILE, SIGNING_KEY_FILE};
pub use self::plans::{PlanDraft, QueuedPlans};
pub use self::pull::{DroppedPlan, PullReport};
use crate::authority::{encode_key, generate_key};

const LOCK_FILE: &str = ".lock";
const BUNDLES_DIRECTORY: &str = "bundles";
const MAX_NAME_BYTES: usize = 64;
const LATER_RELEASE_MESSAGE: &str = "has fields of a later release of cairn, which this one would drop; upgrade it";

/// A node to add. Its name is `config.name`.
#[derive(Clone, Debug)]
pub struct Enrolment {
    pub role: Role,
    /// Where peers dial it.
    pub address: Option<LinkAddress>,
    pub config: Config,
}

/// Each change is durable, and in the bundles that are still in the directory, when its method returns.
pub struct Operator {
    directory: PathBuf,
    keys: DirectoryKeys,
    manifest: Manifest,
    manifest_pages: PageSet,
    plan_pages: PageSet,
    /// Two concurrent commands could otherwise give one index to two nodes.
    lock: Option<File>,
}

impl Operator {
    pub fn create(directory: &Path, settings: FleetSettings) -> Result<Self> {
        let manifest = Manifest::new(settings)?;
        let mut operator = Self::create_root_key(directory)?;
        operator.commit_manifest(manifest, operator.choose_manifest_number())?;
        Ok(operator)
    }

    /// Returns a directory that has no manifest yet.
    fn create_root_key(directory: &Path) -> Result<Self> {
        ensure!(!Self::exists(directory), "{} already holds a fleet", directory.display());
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        replace_file(&directory.join(ROOT_KEY_FILE), encode_key(&generate_key())?.as_bytes())?;
        let operator = Self::lock_directory(directory)?;
        operator.write_ca_certificate()?;
        Ok(operator)
    }

    fn write_ca_certificate(&self) -> Result<()> {
        replace_file(&self.directory.join(CA_FILE), self.keys.require_authority()?.certificate_pem.as_bytes())
    }

    pub fn exists(directory: &Path) -> bool {
        [ROOT_KEY_FILE, SIGNING_KEY_FILE, MANIFEST_FILE].iter().any(|name| directory.join(name).exists())
    }

    /// Waits while another process has the directory open.
    pub fn open(directory: &Path) -> Result<Self> {
        let mut operator = Self::lock_directory(directory)?;
        operator.manifest_pages = operator.read_pages(MANIFEST_FILE)?;
        operator.plan_pages = operator.read_pages(PLAN_FILE)?;
        operator.manifest = Manifest::decode(&operator.manifest_pages)?;
        operator.move_staged_bundles()?;
        Ok(operator)
    }

    /// Read the manifest first, because its delegation verifies the plan.
    fn read_pages(&mut self, file_name: &str) -> Result<PageSet> {
        let pages: PageSet = read_record_file(&self.directory.join(file_name), &self.keys.public_keys)?;
        pages.iter().for_each(|page| self.keys.public_keys.update_delegation(page));
        Ok(pages)
    }

    fn lock_directory(directory: &Path) -> Result<Self> {
        DirectoryKeys::check_presence(directory)?;
        let lock = acquire_lock(&directory.join(LOCK_FILE))?;
        Ok(Self {
            directory: directory.into(),
            keys: DirectoryKeys::read_files(directory)?,
            manifest: Manifest::default(),
            manifest_pages: PageSet::default(),
            plan_pages: PageSet::default(),
            lock,
        })
    }

    pub fn get_bundle_directory(&self, name: &str) -> PathBuf {
        self.directory.join(BUNDLES_DIRECTORY).join(name)
    }

    pub fn get_fleet(&self) -> Result<Fleet> {
        self.manifest.to_fleet()
    }

    pub fn get_address(&self, node: NodeId) -> Option<LinkAddress> {
        self.manifest.members.get(node.index())?.address.parse().ok()
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn get_manifest_number(&self) -> u64 {
        self.manifest_pages.get_number()
    }

    pub fn get_plan_number(&self) -> u64 {
        self.plan_pages.get_number()
    }

    /// Returns every current page of the manifest, then of the plan. Nodes relay only those that a peer lacks.
    pub fn list_records(&self) -> Vec<Record> {
        self.manifest_pages.iter().chain(self.plan_pages.iter()).cloned().collect()
    }

    pub fn list_manifest_records(&self) -> Vec<Record> {
        self.manifest_pages.iter().cloned().collect()
    }

    pub fn list_plan_records(&self) -> Vec<Record> {
        self.plan_pages.iter().cloned().collect()
    }

    /// Appends the nodes in order and writes their bundles. An invalid enrolment adds none of them.
    ///
    /// A data directory inside the bundle is initialised. Any other is a path on the node's own machine, and needs
    /// [`cairn_node::fleet::initialize_data_directory`] there.
    pub fn add_nodes(&mut self, enrolments: Vec<Enrolment>) -> Result<()> {
        self.keys.require_authority()?;
        let mut manifest = self.manifest.clone();
        let nodes = manifest.members.len()..manifest.members.len() + enrolments.len();
        ensure!(nodes.end <= MAX_NODE_COUNT, "{} nodes exceed the limit of {MAX_NODE_COUNT}", nodes.end);
        // Bundles get copied to file systems that ignore letter case.
        let mut names: HashSet<_> = manifest.members.iter().map(|member| member.name.to_lowercase()).collect();
        for Enrolment { role, address, config: Config { name, .. } } in &enrolments {
            validate_name(name)?;
            ensure!(names.insert(name.to_lowercase()), "node name {name:?} is already in use (letter case is ignored)");
            let directory = self.get_bundle_directory(name);
            ensure!(!directory.exists(), "bundle directory {} already exists", directory.display());
            let address = address.as_ref().map(LinkAddress::to_string).unwrap_or_default();
            manifest.members.push(MemberEntry::new(name.clone(), *role, address));
        }
        manifest.mark_later_stations(nodes.start, self.choose_manifest_number());

        // No certificate leaves the staging directory before the manifest has reserved its node index.
        let staging = self.create_staging_directory()?;
        let new_members = manifest.members[nodes.clone()].par_iter_mut().zip(nodes).zip(&enrolments);
        let result = new_members.try_for_each(|((member, index), Enrolment { role, config, .. })| {
            let (node, directory) = (NodeId(index as u16), staging.join(&config.name));
            std::fs::create_dir(&directory)?;
            replace_file(&directory.join(CONFIG_FILE), config.to_toml()?.as_bytes())?;
            self.write_credentials(&directory, node, &append_key(member))?;
            self.write_slice(&directory, node, *role)?;
            let is_inside = config.data_directory.is_relative() && !config.data_directory.starts_with("..");
            if is_inside {
                Store::initialize(&directory.join(&config.data_directory), &config.name, *role)?;
            }
            anyhow::Ok(())
        });
        if result.is_err() {
            return result.and(self.move_staged_bundles());
        }
        File::open(staging)?.sync_all()?;
        std::fs::create_dir_all(self.directory.join(BUNDLES_DIRECTORY))?;
        self.commit_manifest(manifest, self.choose_manifest_number())?;
        self.move_staged_bundles()
    }

    /// Returns the number that the next manifest gets.
    fn choose_manifest_number(&self) -> u64 {
        choose_next_number(self.get_manifest_number())
    }

    /// Signs only the pages that differ, so that a revocation does not resend the areas. Changed areas are signed as a whole.
    /// A void page counts as different.
    fn commit_manifest(&mut self, manifest: Manifest, number: u64) -> Result<()> {
        ensure!(!self.manifest_pages.iter().any(Manifest::has_unknown_fields), "the manifest {LATER_RELEASE_MESSAGE}");
        let mut pages = self.manifest_pages.clone();
        let generation = find_generation(&pages);
        pages.retain_pages(|page| !is_void(page.key, page.version, generation));
        let count_pages = |section| self.manifest_pages.iter_section(section, Audience::All).count();
        let sign_page = |key, body: &[u8]| self.keys.sign_page(key, number, body, &self.manifest_pages);
        for (section, mut bodies) in manifest.encode_sections() {
            // Records are never deleted, so a section that shrinks gets empty pages.
            bodies.resize(bodies.len().max(count_pages(section)), Vec::new());
            for (body, page_index) in bodies.iter().zip(0..) {
                let key = section.get_key(Audience::All, page_index);
                if pages.get(key).is_none_or(|previous| previous.body() != body) {
                    pages.insert(sign_page(key, body)?);
                }
            }
        }
        // A station judges areas by the numbers of their pages, so an old backup's must keep theirs.
        if !has_exact_areas(&pages, &manifest) {
            for (body, page_index) in manifest.encode_areas(count_pages(Section::Areas)).iter().zip(0..) {
                pages.insert(sign_page(Section::Areas.get_key(Audience::All, page_index), body)?);
            }
        }
        for (key, body) in manifest.encode_revocations(&self.manifest_pages) {
            pages.insert(sign_page(key, &body)?);
        }
        self.sign_root(&mut pages, &manifest, number)?;
        // The plan file's version closes the directory to the first release, before the manifest can have later fields.
        self.write_plan_file(&self.plan_pages)?;
        replace_file(&self.directory.join(MANIFEST_FILE), &encode_record_file(FileVersion::One, pages.iter()))?;
        pages.iter().for_each(|page| self.keys.public_keys.update_delegation(page));
        (self.manifest, self.manifest_pages) = (manifest, pages);
        self.update_bundles(|directory, _, _| self.link_shared_file(directory, MANIFEST_FILE))
    }

    /// Adds a root unless `pages` has one that lists them. A manifest that only lacked its root keeps its number.
    fn sign_root(&self, pages: &mut PageSet, manifest: &Manifest, next_number: u64) -> Result<()> {
        if let Some(body) = encode_root(pages, manifest, &self.manifest_pages) {
            let root = pages.get(get_root_key());
            let number = Some(pages.get_number()).filter(|number| root.is_none_or(|root| root.version < *number));
            pages.insert(self.keys.sign_page(get_root_key(), number.unwrap_or(next_number), &body, pages)?);
        }
        Ok(())
    }

    /// Bundles have their own slices, so no node reads this file.
    fn write_plan_file(&self, pages: &PageSet) -> Result<()> {
        replace_file(&self.directory.join(PLAN_FILE), &encode_record_file(FileVersion::Two, pages.iter()))
    }

    fn iter_members(&self) -> impl Iterator<Item = (NodeId, Role, &str)> {
        let members = self.manifest.members.iter().zip(0..);
        members.map(|(member, index)| (NodeId(index), member.to_member().role, member.name.as_str()))
    }

    /// Calls `update` for each bundle that has not been moved away.
    fn update_bundles(&self, update: impl Fn(&Path, NodeId, Role) -> Result<()> + Sync) -> Result<()> {
        self.iter_members().collect::<Vec<_>>().into_par_iter().try_for_each(|(node, role, name)| {
            let directory = self.get_bundle_directory(name);
            if directory.exists() { update(&directory, node, role) } else { Ok(()) }
        })
    }

    fn link_shared_file(&self, bundle_directory: &Path, file_name: &str) -> Result<()> {
        link_file(&self.directory.join(file_name), &bundle_directory.join(file_name))
    }

    fn write_credentials(&self, bundle_directory: &Path, node: NodeId, key: &SigningKey) -> Result<()> {
        replace_file(&bundle_directory.join(KEY_FILE), encode_key(key)?.as_bytes())?;
        let certificate = self.keys.require_authority()?.issue_certificate(node, key)?;
        replace_file(&bundle_directory.join(CERTIFICATE_FILE), certificate.as_bytes())?;
        self.link_shared_file(bundle_directory, CA_FILE)
    }

    fn write_slice(&self, bundle_directory: &Path, node: NodeId, role: Role) -> Result<()> {
        let slice = self.plan_pages.iter_section(Section::Plan, get_plan_audience(node, role));
        replace_file(&bundle_directory.join(PLAN_FILE), &encode_record_file(FileVersion::One, slice))
    }
}

/// Opens `path` for writing, which an exclusive lock needs on NFS. A read-only directory cannot change, and gets no lock.
fn acquire_lock(path: &Path) -> Result<Option<File>> {
    let file = match File::options().write(true).create(true).truncate(false).open(path) {
        Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => return Ok(None),
        result => result.with_context(|| format!("cannot open {}", path.display()))?,
    };
    file.lock().with_context(|| format!("cannot lock {}", path.display()))?;
    Ok(Some(file))
}

fn append_key(member: &mut MemberEntry) -> SigningKey {
    let key = generate_key();
    member.keys.push(Bytes::copy_from_slice(key.verifying_key().as_bytes()));
    key
}

/// Within the generation of `previous`, numbers follow the Unix time in seconds. A plain counter would repeat after the
/// directory is restored from a backup, and nodes would silently ignore the repeated number.
fn choose_next_number(previous: u64) -> u64 {
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    previous.saturating_add(1).max((get_generation(previous) * GENERATION_SPAN).saturating_add(now_s))
}

/// A name is also the name of a directory.
fn validate_name(name: &str) -> Result<()> {
    let is_forbidden = |character: char| character.is_control() || "/\\".contains(character);
    ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "node name {name:?} is not 1 to {MAX_NAME_BYTES} bytes long");
    ensure!(!name.contains(is_forbidden), "node name {name:?} contains a slash or a control character");
    ensure!(!name.starts_with('.'), "node name {name:?} starts with a dot");
    Ok(())
}
