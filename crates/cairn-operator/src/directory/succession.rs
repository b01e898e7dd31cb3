//! A new fleet that succeeds one whose root key is lost or has leaked.
//!
//! An observation's signature covers its origin's node index and name. The successor therefore lists every node under the same
//! index and name, with its earlier public keys as replaced ones: they open no link, and what they have signed stays valid.
//! The previous root key signs nothing that the successor accepts.

use std::path::Path;

use anyhow::{Result, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_node::fleet::HeldPages;
use cairn_node::fleet::bundle::{CA_FILE, MANIFEST_FILE, PLAN_FILE};
use cairn_node::fleet::certificates::read_public_key;
use cairn_node::fleet::delegation::OperatorKeys;
use cairn_node::fleet::manifest::{Manifest, MemberEntry};
use cairn_node::fleet::pages::read_record_file;

use super::{LATER_RELEASE_MESSAGE, Operator, PlanDraft, append_key, choose_next_number};

/// Numbers above this are inexact in JSON. Only a thief's manifest has one.
const MAX_NUMBER: u64 = 1 << 52;

impl Operator {
    /// Creates a fleet with a new root key, and with the manifest and the plan of `previous_directory`, which needs no private
    /// key. Each unrevoked node gets a bundle with a new key, and without a configuration or a data directory. No node
    /// claims completeness before [`Self::finish_import`].
    pub fn create_successor(directory: &Path, previous_directory: &Path) -> Result<Self> {
        let mut keys = OperatorKeys::new(read_public_key(&previous_directory.join(CA_FILE))?);
        let pages: HeldPages = read_record_file(&previous_directory.join(MANIFEST_FILE), &keys)?;
        pages.iter().for_each(|page| keys.update_delegation(page));
        let plan = PlanDraft::from_pages(&read_record_file(&previous_directory.join(PLAN_FILE), &keys)?)?;
        ensure!(!pages.iter().any(Manifest::has_unknown_fields), "the manifest {LATER_RELEASE_MESSAGE}");
        // The entries keep their change numbers, which every later change must exceed.
        let number = choose_next_number(pages.get_manifest_pages().get_number());
        ensure!(number <= MAX_NUMBER, "manifest number {number} exceeds {MAX_NUMBER}; use a copy from before the leak");

        let mut manifest = pages.to_manifest()?;
        manifest.start_import(number);
        let mut operator = Self::create_root_key(directory)?;
        for (member, index) in manifest.members.iter_mut().zip(0..).filter(|(member, _)| member.revoked_from.is_none())
        {
            super::validate_name(&member.name)?;
            let bundle_directory = operator.get_bundle_directory(&member.name);
            std::fs::create_dir_all(&bundle_directory)?;
            member.key_number = number;
            operator.write_credentials(&bundle_directory, NodeId(index), &append_key(member))?;
        }
        operator.commit_manifest(manifest, number)?;
        operator.sign_plan(plan)?;
        Ok(operator)
    }

    /// Makes valid what the robots `names` have signed under the `previous` manifest, which is later than the one that this fleet
    /// has succeeded. A robot that this fleet lacks gets its old index, if that is free, and a bundle like the others.
    pub fn adopt_robots(&mut self, previous: &Manifest, names: &[String]) -> Result<()> {
        self.keys.require_authority()?;
        let (mut manifest, number, mut new_keys) = (self.manifest.clone(), self.choose_manifest_number(), Vec::new());
        let mut nodes = names.iter().map(|name| previous.find_node(name)).collect::<Result<Vec<_>>>()?;
        nodes.sort_unstable();
        for node in nodes {
            let entry = &previous.members[node.index()];
            super::validate_name(&entry.name)?;
            ensure!(
                entry.to_member().role == Role::Robot,
                "node {:?} is not a robot, so it has no observations",
                entry.name
            );
            let mut adopted = MemberEntry::new(entry.name.clone(), Role::Robot, entry.address.clone());
            (adopted.keys, adopted.revoked_from) = (entry.keys.clone(), entry.revoked_from);
            adopted.revocation_number = if entry.revoked_from.is_some() { number } else { 0 };
            let is_name_free =
                manifest.members.iter().all(|member| member.name.to_lowercase() != entry.name.to_lowercase());
            while manifest.members.len() <= node.index() {
                let index = manifest.members.len();
                let mut member = if index == node.index() && is_name_free {
                    adopted.clone()
                } else {
                    build_placeholder(index, number)
                };
                let key = append_key(&mut member);
                new_keys.extend(member.revoked_from.is_none().then(|| (node, entry.name.clone(), key)));
                manifest.members.push(member);
            }
            manifest.members[node.index()].displace_node(adopted);
        }
        // No certificate exists before the manifest has reserved its node index.
        self.commit_manifest(manifest, number)?;
        for (node, name, key) in new_keys {
            let bundle_directory = self.get_bundle_directory(&name);
            std::fs::create_dir_all(&bundle_directory)?;
            self.write_credentials(&bundle_directory, node, &key)?;
            self.write_slice(&bundle_directory, node, Role::Robot)?;
            self.link_shared_file(&bundle_directory, MANIFEST_FILE)?;
        }
        Ok(())
    }
}

/// Returns a revoked node that only occupies `index`. A satellite is the source of no observation.
fn build_placeholder(index: usize, change_number: u64) -> MemberEntry {
    let mut member = MemberEntry::new(format!("unused (index {index})"), Role::Satellite, String::new());
    (member.revoked_from, member.revocation_number) = (Some(Timestamp::MAX), change_number);
    member
}
