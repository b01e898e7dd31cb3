//! The operator's directory: the signing key, the current manifest and plan, and the bundles.
//!
//! The signed records are the only state, so what the operator edits is exactly what nodes decode. This module opens
//! the directory, enrols nodes and keeps the bundles current.

mod changes;
mod plans;
mod pull;
mod staging;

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
use cairn_node::fleet::Keyring;
use cairn_node::fleet::bundle::{CA_FILE, CERTIFICATE_FILE, CONFIG_FILE, KEY_FILE, MANIFEST_FILE, PLAN_FILE};
use cairn_node::fleet::certificates::read_key;
use cairn_node::fleet::files::{link_file, replace_file};
use cairn_node::fleet::manifest::{FleetSettings, Manifest, MemberEntry, has_exact_areas};
use cairn_node::fleet::pages::{FileVersion, PageSet, Section, encode_record_file, read_record_file};
use cairn_node::fleet::root::{encode_root, get_root_key};
use cairn_node::fleet::slices::get_plan_audience;
use cairn_store::Store;
use ed25519_dalek::SigningKey;
use rayon::prelude::*;

pub use self::plans::{PlanDraft, QueuedPlans};
pub use self::pull::{DroppedPlan, PullReport};
use crate::authority::{CertificateAuthority, encode_key, generate_key};

const OPERATOR_KEY_FILE: &str = "operator.key";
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
    keyring: Keyring,
    authority: CertificateAuthority,
    manifest: Manifest,
    manifest_pages: PageSet,
    plan_pages: PageSet,
    /// Two concurrent commands could otherwise give one index to two nodes.
    lock: Option<File>,
}

impl Operator {
    pub fn create(directory: &Path, settings: FleetSettings) -> Result<Self> {
        let manifest = Manifest::new(settings)?;
        ensure!(!Self::exists(directory), "{} already holds a fleet", directory.display());
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        replace_file(&directory.join(OPERATOR_KEY_FILE), encode_key(&generate_key())?.as_bytes())?;
        let mut operator = Self::lock_directory(directory)?;
        replace_file(&directory.join(CA_FILE), operator.authority.certificate_pem.as_bytes())?;
        operator.commit_manifest(manifest, operator.choose_manifest_number())?;
        Ok(operator)
    }

    pub fn exists(directory: &Path) -> bool {
        [OPERATOR_KEY_FILE, MANIFEST_FILE].iter().any(|name| directory.join(name).exists())
    }

    /// Waits while another process has the directory open.
    pub fn open(directory: &Path) -> Result<Self> {
        let mut operator = Self::lock_directory(directory)?;
        operator.manifest_pages = read_record_file(&directory.join(MANIFEST_FILE), &operator.keyring)?;
        operator.plan_pages = read_record_file(&directory.join(PLAN_FILE), &operator.keyring)?;
        operator.manifest = Manifest::decode(&operator.manifest_pages)?;
        operator.move_staged_bundles()?;
        Ok(operator)
    }

    fn lock_directory(directory: &Path) -> Result<Self> {
        let key_path = directory.join(OPERATOR_KEY_FILE);
        ensure!(
            key_path.exists() || !directory.join(MANIFEST_FILE).exists(),
            "{} is missing; restore it from a backup, because no other key can sign for this fleet",
            key_path.display()
        );
        ensure!(key_path.exists(), "{} does not exist; `cairn fleet init` creates it", key_path.display());
        let lock = acquire_lock(&directory.join(LOCK_FILE))?;
        let key = read_key(&key_path)?;
        Ok(Self {
            directory: directory.into(),
            authority: CertificateAuthority::new(&key)?,
            keyring: Keyring::new(key.clone(), key.verifying_key()),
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
        choose_next_number(&self.manifest_pages)
    }

    /// Signs only the pages that differ, so that a revocation does not resend the areas. Changed areas are signed as a whole.
    fn commit_manifest(&mut self, manifest: Manifest, number: u64) -> Result<()> {
        ensure!(!self.manifest_pages.iter().any(Manifest::has_unknown_fields), "the manifest {LATER_RELEASE_MESSAGE}");
        let mut pages = self.manifest_pages.clone();
        let list_bodies =
            |section| self.manifest_pages.iter_section(section, Audience::All).map(Record::body).collect();
        let sign_page = |section: Section, page_index, body: &[u8]| {
            Record::sign(section.get_key(Audience::All, page_index), number, body, &self.keyring)
        };
        for (section, mut bodies) in manifest.encode_sections() {
            let previous: Vec<_> = list_bodies(section);
            // Records are never deleted, so a section that shrinks gets empty pages.
            bodies.resize(bodies.len().max(previous.len()), Vec::new());
            for (body, page_index) in bodies.iter().zip(0..) {
                if previous.get(usize::from(page_index)).is_none_or(|previous| previous != body) {
                    pages.insert(sign_page(section, page_index, body));
                }
            }
        }
        // A station judges areas by the numbers of their pages, so an old backup's must keep theirs.
        if !has_exact_areas(&self.manifest_pages, &manifest) {
            for (body, page_index) in manifest.encode_areas(list_bodies(Section::Areas).len()).iter().zip(0..) {
                pages.insert(sign_page(Section::Areas, page_index, body));
            }
        }
        for (key, body) in manifest.encode_revocations(&self.manifest_pages) {
            pages.insert(Record::sign(key, number, &body, &self.keyring));
        }
        self.sign_root(&mut pages, number);
        // The plan file's version closes the directory to the first release, before the manifest can have later fields.
        self.write_plan_file(&self.plan_pages)?;
        replace_file(&self.directory.join(MANIFEST_FILE), &encode_record_file(FileVersion::One, pages.iter()))?;
        (self.manifest, self.manifest_pages) = (manifest, pages);
        self.update_bundles(|directory, _, _| self.link_shared_file(directory, MANIFEST_FILE))
    }

    /// Adds a root unless `pages` has one that lists them. A manifest that only lacked its root keeps its number.
    fn sign_root(&self, pages: &mut PageSet, next_number: u64) {
        let (body, root) = (encode_root(pages), pages.get(get_root_key()));
        if root.is_none_or(|root| root.body() != body) {
            let number = Some(pages.get_number()).filter(|number| root.is_none_or(|root| root.version < *number));
            pages.insert(Record::sign(get_root_key(), number.unwrap_or(next_number), &body, &self.keyring));
        }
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
        let certificate = self.authority.issue_certificate(node, key)?;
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

/// Numbers follow the Unix time in seconds. A plain counter would repeat after the directory is restored from a backup,
/// and nodes would silently ignore the repeated number.
fn choose_next_number(pages: &PageSet) -> u64 {
    (pages.get_number() + 1).max(std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())
}

/// A name is also the name of a directory.
fn validate_name(name: &str) -> Result<()> {
    let is_forbidden = |character: char| character.is_control() || "/\\".contains(character);
    ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "node name {name:?} is not 1 to {MAX_NAME_BYTES} bytes long");
    ensure!(!name.contains(is_forbidden), "node name {name:?} contains a slash or a control character");
    ensure!(!name.starts_with('.'), "node name {name:?} starts with a dot");
    Ok(())
}
