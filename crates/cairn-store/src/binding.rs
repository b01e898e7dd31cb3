//! `owner.json`, which binds a data directory to its node, fleet and nonce from its first opening on.
//!
//! A bundle ships `store.json`, so copying it again replaces that file. No bundle has this one.

use std::fs;
use std::io;
use std::path::Path;

use cairn_model::fleet::NodeId;
use cairn_model::record::Record;
use serde::{Deserialize, Serialize};

use crate::config::{OwnerFleet, StoreConfig};
use crate::directory::{check_owner, write_file_atomically};
use crate::error::{Result, StoreError, ignore_not_found, ignore_unlisted_file, is_media_error};
use crate::identity::Identity;
use crate::index_view::IndexView;
use crate::record::Records;

pub const BINDING_FILE: &str = "owner.json";
const SAMPLED_RECORD_COUNT: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct Binding {
    node: String,
    role: String,
    /// [`OwnerFleet::hash`], in hexadecimal.
    fleet: String,
    nonce: u64,
    checksum: String,
}

impl Binding {
    pub fn new(identity: &Identity, fleet: &OwnerFleet) -> Self {
        let (node, role, fleet) = (identity.node.clone(), identity.role.clone(), fleet.hash.to_string());
        let binding = Self { node, role, fleet, nonce: identity.nonce, checksum: String::new() };
        Self { checksum: binding.compute_checksum(), ..binding }
    }

    fn compute_checksum(&self) -> String {
        blake3::hash(&Self { checksum: String::new(), ..self.clone() }.encode_file()).to_hex()[..16].into()
    }

    fn encode_file(&self) -> Vec<u8> {
        [serde_json::to_vec(self).expect("every field has a JSON form"), b"\n".into()].concat()
    }

    /// Returns `None` if the file is missing or damaged.
    pub fn read_file(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(BINDING_FILE);
        let bytes = match ignore_unlisted_file(&path, fs::read(&path)) {
            Err(error) if is_media_error(&error) => None,
            result => result?,
        };
        let binding = bytes.and_then(|bytes| serde_json::from_slice::<Self>(&bytes).ok());
        Ok(binding.filter(|binding| binding.checksum == binding.compute_checksum()))
    }

    pub fn has_fleet(&self, hash: &blake3::Hash) -> bool {
        self.fleet == hash.to_string()
    }

    /// Refuses the directory of another node or fleet. Returns the bound identity, or `None` if the file is missing or
    /// damaged; the stored manifest or records then tell the fleet. No connection of this process to the index may be open.
    pub fn read_checked(config: &StoreConfig) -> Result<Option<Identity>> {
        let binding = Self::read_file(&config.directory)?;
        let is_foreign = match (&config.owner_fleet, &binding) {
            (None, _) => false,
            (Some(fleet), Some(binding)) => !binding.has_fleet(&fleet.hash),
            (Some(fleet), None) => match has_foreign_manifest(&config.directory, fleet)? {
                Some(is_foreign) => is_foreign,
                None => has_foreign_records(config, fleet)?,
            },
        };
        if is_foreign {
            let reason = "it belongs to another fleet; mount this node's disk, or give it an empty directory and run \
                          `cairn fleet init-disk`. If it is this node's disk, copy the current manifest.records into \
                          the bundle";
            return Err(StoreError::from_directory(&config.directory, reason));
        }
        let identity = binding.map(|binding| Identity::new(&binding.node, &binding.role, binding.nonce));
        identity.iter().try_for_each(|identity| check_owner(config, identity))?;
        Ok(identity)
    }

    pub fn write_file(&self, directory: &Path) -> io::Result<()> {
        let (path, bytes) = (directory.join(BINDING_FILE), self.encode_file());
        if fs::read(&path).is_ok_and(|stored| stored == bytes) { Ok(()) } else { write_file_atomically(&path, &bytes) }
    }
}

/// Returns whether the operator of `fleet` has signed none of the index's operator records, or `None` if it has none.
fn has_foreign_manifest(directory: &Path, fleet: &OwnerFleet) -> Result<Option<bool>> {
    let entries = match IndexView::open(directory).and_then(|index| index.map(|index| index.read_entries()).transpose())
    {
        // The recovery deals with it.
        Err(error) if error.is_index_damage() => None,
        result => result?,
    };
    let records = entries.into_iter().flatten().filter_map(|(_, value)| Record::parse(value).ok());
    let mut operator_records = records.filter(|record| record.key.author == NodeId::OPERATOR).peekable();
    Ok(operator_records.peek().is_some().then(|| !operator_records.any(|record| record.verify(&*fleet.signer))))
}

/// Returns whether one of the first records has the name or index of a member as its source, and `fleet` has signed none
/// of them. A record of another source may only be newer than the bundle's manifest.
fn has_foreign_records(config: &StoreConfig, fleet: &OwnerFleet) -> Result<bool> {
    let records = Records::open_for_lookup(&config.directory);
    let mut addresses = 0..ignore_not_found(records.segments.find_end_address())?.unwrap_or(0);
    let mut has_known_source = false;
    for _ in 0..SAMPLED_RECORD_COUNT {
        let Some((_, prefix)) = records.scan_prefixes(addresses.clone(), |_, _| true, &mut Vec::new())? else { break };
        if prefix.envelope.verify(&config.fleet, &*fleet.signer).is_ok() {
            return Ok(false);
        }
        has_known_source |= prefix.location.alias.stream.source().index() < config.fleet.nodes.len()
            || config.fleet.nodes.iter().any(|member| member.name == prefix.envelope.header().metadata.source);
        addresses.start = records.get_range(&prefix.location).end;
    }
    Ok(has_known_source)
}
