//! A new fleet that succeeds one whose root key is lost or has leaked.
//!
//! An observation's signature covers its origin's node index and name. The successor therefore lists every node under the same
//! index and name, with its earlier public keys as replaced ones: they open no link, and what they have signed stays valid.
//! The previous root key signs nothing that the successor accepts.

use std::path::Path;

use anyhow::{Result, ensure};
use cairn_model::fleet::NodeId;
use cairn_node::fleet::HeldPages;
use cairn_node::fleet::bundle::{CA_FILE, MANIFEST_FILE, PLAN_FILE};
use cairn_node::fleet::certificates::read_public_key;
use cairn_node::fleet::delegation::OperatorKeys;
use cairn_node::fleet::manifest::Manifest;
use cairn_node::fleet::pages::read_record_file;

use super::{LATER_RELEASE_MESSAGE, Operator, PlanDraft, append_key, choose_next_number};

/// Numbers above this are inexact in JSON. Only a thief's manifest has one.
const MAX_NUMBER: u64 = 1 << 52;

impl Operator {
    /// Creates a fleet with a new root key, and with the manifest and the plan of `previous_directory`, which needs no private
    /// key. Each unrevoked node gets a bundle with a new key, and without a configuration or a data directory.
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
}
