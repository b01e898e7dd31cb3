//! The operator's directory: the signing key, the current manifest and plan, and the bundles.
//!
//! The signed records are the only state, so what the operator edits is exactly what nodes decode.

use std::collections::HashSet;
use std::fs::File;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::fleet::{Area, Fleet, MAX_NODE_COUNT, NodeId, Role};
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record::{Audience, Record};
use cairn_model::value::Kind;
use cairn_node::config::Config;
use cairn_node::fleet::Keyring;
use cairn_node::fleet::bundle::{CA_FILE, CERTIFICATE_FILE, CONFIG_FILE, KEY_FILE, MANIFEST_FILE, PLAN_FILE};
use cairn_node::fleet::certificates::read_key;
use cairn_node::fleet::files::{create_private_file, link_file, replace_file, replace_with};
use cairn_node::fleet::manifest::{FleetSettings, Manifest, MemberEntry, RetractionEntry};
use cairn_node::fleet::pages::{PageSet, Section, encode_record_file};
use cairn_node::fleet::slices::{decode_slice, encode_slice, get_plan_audience};
use cairn_store::Store;
use ed25519_dalek::SigningKey;
use rayon::prelude::*;

use crate::authority::{CertificateAuthority, encode_key, generate_key};

const OPERATOR_KEY_FILE: &str = "operator.key";
const BUNDLES_DIRECTORY: &str = "bundles";
const MAX_NAME_BYTES: usize = 64;

/// A node to add. Its name is `config.name`.
#[derive(Clone, Debug)]
pub struct Enrolment {
    pub role: Role,
    /// Where peers dial it.
    pub address: Option<SocketAddr>,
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
    _lock: File,
}

impl Operator {
    pub fn create(directory: &Path, settings: FleetSettings) -> Result<Self> {
        let manifest = Manifest::new(settings)?;
        let is_fleet = [OPERATOR_KEY_FILE, MANIFEST_FILE].iter().any(|name| directory.join(name).exists());
        ensure!(!is_fleet, "{} already holds a fleet", directory.display());
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        replace_file(&directory.join(OPERATOR_KEY_FILE), encode_key(&generate_key())?.as_bytes())?;
        let mut operator = Self::lock_directory(directory)?;
        replace_file(&directory.join(CA_FILE), operator.authority.certificate_pem.as_bytes())?;
        replace_file(&directory.join(PLAN_FILE), &encode_record_file(operator.plan_pages.iter()))?;
        operator.commit_manifest(manifest)?;
        Ok(operator)
    }

    /// Waits while another process has the directory open.
    pub fn open(directory: &Path) -> Result<Self> {
        let mut operator = Self::lock_directory(directory)?;
        operator.manifest_pages = PageSet::read(&directory.join(MANIFEST_FILE), &operator.keyring)?;
        operator.plan_pages = PageSet::read(&directory.join(PLAN_FILE), &operator.keyring)?;
        operator.manifest = Manifest::decode(&operator.manifest_pages)?;
        Ok(operator)
    }

    fn lock_directory(directory: &Path) -> Result<Self> {
        let key_path = directory.join(OPERATOR_KEY_FILE);
        let lock = File::open(&key_path)
            .with_context(|| format!("cannot open {}, which `cairn fleet init` creates", key_path.display()))?;
        lock.lock()?;
        let key = read_key(&key_path)?;
        Ok(Self {
            directory: directory.into(),
            authority: CertificateAuthority::new(&key)?,
            keyring: Keyring::new(key.clone(), key.verifying_key()),
            manifest: Manifest::default(),
            manifest_pages: PageSet::default(),
            plan_pages: PageSet::default(),
            _lock: lock,
        })
    }

    pub fn get_bundle_directory(&self, name: &str) -> PathBuf {
        self.directory.join(BUNDLES_DIRECTORY).join(name)
    }

    pub fn get_fleet(&self) -> Result<Fleet> {
        self.manifest.to_fleet()
    }

    pub fn get_address(&self, node: NodeId) -> Option<SocketAddr> {
        self.manifest.members.get(node.index())?.address.parse().ok()
    }

    pub fn list_contacts(&self) -> Result<Vec<Contact>> {
        decode_slice(&self.plan_pages, Audience::Stations)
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
            let address = address.map(|address| address.to_string()).unwrap_or_default();
            manifest.members.push(MemberEntry::new(name.clone(), *role, address));
        }

        // No certificate leaves the staging directory before the manifest has reserved its node index.
        let staging = tempfile::tempdir_in(&self.directory)?;
        let new_members = manifest.members[nodes.clone()].par_iter_mut().zip(nodes).zip(&enrolments);
        new_members.try_for_each(|((member, index), Enrolment { role, config, .. })| {
            let (node, directory) = (NodeId(index as u16), staging.path().join(&config.name));
            std::fs::create_dir(&directory)?;
            create_private_file(&directory.join(CONFIG_FILE), config.to_toml()?.as_bytes())?;
            self.write_credentials(&directory, node, &append_key(member))?;
            self.write_slice(&directory, node, *role)?;
            let is_inside = config.data_directory.is_relative() && !config.data_directory.starts_with("..");
            if is_inside {
                Store::initialize(&directory.join(&config.data_directory), &config.name, *role)?;
            }
            anyhow::Ok(())
        })?;
        std::fs::create_dir_all(self.directory.join(BUNDLES_DIRECTORY))?;
        self.commit_manifest(manifest)?;
        enrolments.iter().try_for_each(|Enrolment { config, .. }| {
            let directory = staging.path().join(&config.name);
            self.link_shared_file(&directory, MANIFEST_FILE)?;
            Ok(std::fs::rename(directory, self.get_bundle_directory(&config.name))?)
        })
    }

    /// Writes a new key and certificate into the bundle directory of `name`. The old key opens no more links, and what
    /// it signed stays valid.
    pub fn replace_key(&mut self, name: &str) -> Result<()> {
        let (mut manifest, node) = (self.manifest.clone(), self.manifest.find_node(name)?);
        let member = &mut manifest.members[node.index()];
        ensure!(member.revoked_from.is_none(), "node {name:?} is revoked; enrol it under a new name");
        let key = append_key(member);
        let directory = self.get_bundle_directory(name);
        std::fs::create_dir_all(&directory)?;
        self.commit_manifest(manifest)?;
        self.write_credentials(&directory, node, &key)
    }

    /// Ends the links of `name` for good, and retracts its observations from `cutoff` on. Repeating it moves the cutoff.
    pub fn revoke_node(&mut self, name: &str, cutoff: Timestamp) -> Result<()> {
        let mut manifest = self.manifest.clone();
        manifest.members[self.manifest.find_node(name)?.index()].revoked_from = Some(cutoff);
        self.commit_manifest(manifest)
    }

    pub fn set_address(&mut self, name: &str, address: SocketAddr) -> Result<()> {
        let mut manifest = self.manifest.clone();
        manifest.members[self.manifest.find_node(name)?.index()].address = address.to_string();
        self.commit_manifest(manifest)
    }

    pub fn retract_ids(&mut self, ids: &[[u8; 32]]) -> Result<()> {
        let entries = ids.iter().map(|id| RetractionEntry { id: Bytes::copy_from_slice(id), ..Default::default() });
        self.append_retractions(entries)
    }

    pub fn retract_period(&mut self, source: &str, period: Range<Timestamp>) -> Result<()> {
        ensure!(!period.is_empty(), "the retracted period does not end after it starts");
        let source = self.manifest.find_node(source)?.0.into();
        self.append_retractions([RetractionEntry {
            id: Bytes::new(),
            source,
            start_at: period.start,
            end_at: period.end,
        }])
    }

    fn append_retractions(&mut self, entries: impl IntoIterator<Item = RetractionEntry>) -> Result<()> {
        let mut manifest = self.manifest.clone();
        let mut known: HashSet<_> = manifest.retractions.iter().cloned().collect();
        manifest.retractions.extend(entries.into_iter().filter(|entry| known.insert(entry.clone())));
        self.commit_manifest(manifest)
    }

    /// Adds or changes `kinds`, and replaces all areas if `areas` is given.
    pub fn update_settings(&mut self, kinds: &[Kind], areas: Option<&[Area]>) -> Result<()> {
        let mut manifest = self.manifest.clone();
        manifest.merge_kinds(kinds)?;
        if let Some(areas) = areas {
            manifest.set_areas(areas)?;
        }
        self.commit_manifest(manifest)
    }

    /// Replaces the plan from `start_at` on, or from the first of `contacts` if that is earlier. The previous plan's
    /// contacts between `now` and then are kept, so that publishing next week's plan does not cancel this week's.
    pub fn replace_plan_from(&mut self, start_at: Timestamp, contacts: &[Contact], now: Timestamp) -> Result<()> {
        let boundary = contacts.iter().map(|contact| contact.start_at).fold(start_at, Timestamp::min);
        let previous = self
            .list_contacts()?
            .into_iter()
            .map(|contact| Contact { end_at: contact.end_at.min(boundary), ..contact });
        let kept = previous.filter(|contact| contact.end_at > contact.start_at.max(now));
        self.set_plan(&kept.chain(contacts.iter().copied()).collect::<Vec<_>>())
    }

    /// Replaces the plan. Stations get all of it, and every other node its own contacts.
    pub fn set_plan(&mut self, contacts: &[Contact]) -> Result<()> {
        for contact in contacts {
            let is_enrolled = contact.node_a.max(contact.node_b).index() < self.manifest.members.len();
            ensure!(is_enrolled, "{contact:?} names a node that is not in the manifest");
        }
        let (plan, number) = (ContactPlan::new(contacts.to_vec()), choose_next_number(&self.plan_pages));
        let mut slices = vec![(Audience::Stations, encode_slice(plan.contacts().iter()))];
        for (node, role, _) in self.iter_members() {
            if role != Role::Station {
                let contacts = plan.iter_contacts(node, Timestamp::MIN, Timestamp::MAX);
                slices.push((Audience::Node(node), encode_slice(contacts)));
            }
        }
        let mut pages = PageSet::default();
        for (audience, bodies) in slices {
            for (body, page_index) in bodies.iter().zip(0..) {
                pages.insert(Record::sign(Section::Plan.get_key(audience, page_index), number, body, &self.keyring));
            }
        }
        replace_file(&self.directory.join(PLAN_FILE), &encode_record_file(pages.iter()))?;
        self.plan_pages = pages;
        self.update_bundles(|directory, node, role| self.write_slice(directory, node, role))
    }

    /// Signs only the pages that differ, so that a revocation does not resend the areas.
    fn commit_manifest(&mut self, manifest: Manifest) -> Result<()> {
        let (mut pages, number) = (self.manifest_pages.clone(), choose_next_number(&self.manifest_pages));
        for (section, mut bodies) in manifest.encode_sections() {
            let previous: Vec<_> = self.manifest_pages.iter_section(section, Audience::All).map(Record::body).collect();
            // Records are never deleted, so a section that shrinks gets empty pages.
            bodies.resize(bodies.len().max(previous.len()), Vec::new());
            for (body, page_index) in bodies.iter().zip(0..) {
                if previous.get(usize::from(page_index)).is_none_or(|previous| previous != body) {
                    pages.insert(Record::sign(section.get_key(Audience::All, page_index), number, body, &self.keyring));
                }
            }
        }
        replace_file(&self.directory.join(MANIFEST_FILE), &encode_record_file(pages.iter()))?;
        (self.manifest, self.manifest_pages) = (manifest, pages);
        self.update_bundles(|directory, _, _| self.link_shared_file(directory, MANIFEST_FILE))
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
        write_bundle_file(&bundle_directory.join(KEY_FILE), encode_key(key)?.as_bytes())?;
        let certificate = self.authority.issue_certificate(node, key)?;
        write_bundle_file(&bundle_directory.join(CERTIFICATE_FILE), certificate.as_bytes())?;
        self.link_shared_file(bundle_directory, CA_FILE)
    }

    fn write_slice(&self, bundle_directory: &Path, node: NodeId, role: Role) -> Result<()> {
        let slice = self.plan_pages.iter_section(Section::Plan, get_plan_audience(node, role));
        write_bundle_file(&bundle_directory.join(PLAN_FILE), &encode_record_file(slice))
    }
}

/// Does not sync: a bundle is copied to its node before it is used, and can be issued again.
fn write_bundle_file(path: &Path, content: &[u8]) -> Result<()> {
    replace_with(path, |temporary| create_private_file(temporary, content))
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
