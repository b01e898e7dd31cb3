//! A node's own key, and the keys and addresses of its peers.

use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_model::fleet::NodeId;
use cairn_model::record::{Record, RecordKey, RecordKind, SIGNATURE_BYTES, Signer};
use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use parking_lot::RwLock;
use rustls_pki_types::CertificateDer;

use super::certificates::{extract_node, extract_public_key};
use super::delegation::{OperatorKeys, get_delegation_key, is_void};
use super::manifest::MemberEntry;
use crate::address::LinkAddress;

/// The real [`Signer`]. Its [`super::Assembler`] updates it when the manifest changes.
pub struct Keyring {
    own_key: SigningKey,
    operator_keys: RwLock<OperatorKeys>,
    peers: RwLock<Vec<Peer>>,
}

struct Peer {
    entry: MemberEntry,
    /// Newest first. Decompressed on first use, because a robot hears from few of the fleet's nodes.
    keys: OnceLock<Box<[VerifyingKey]>>,
}

impl Peer {
    fn get_keys(&self) -> &[VerifyingKey] {
        self.keys.get_or_init(|| self.entry.keys.iter().rev().filter_map(|key| key[..].try_into().ok()).collect())
    }
}

impl Keyring {
    pub fn new(own_key: SigningKey, root_key: VerifyingKey) -> Self {
        Self { own_key, operator_keys: OperatorKeys::new(root_key).into(), peers: RwLock::default() }
    }

    pub fn get_operator_keys(&self) -> OperatorKeys {
        self.operator_keys.read().clone()
    }

    /// See [`OperatorKeys::update_delegation`].
    pub fn update_delegation<'a>(&self, records: impl IntoIterator<Item = &'a Record>) {
        for record in records.into_iter().filter(|record| record.key == get_delegation_key()) {
            self.operator_keys.write().update_delegation(record);
        }
    }

    pub(super) fn set_members(&self, members: Vec<MemberEntry>) {
        *self.peers.write() = members.into_iter().map(|entry| Peer { entry, keys: OnceLock::new() }).collect();
    }

    /// Returns the link address of `node`. A node without one dials, and is never dialed.
    pub fn get_address(&self, node: NodeId) -> Option<LinkAddress> {
        self.peers.read().get(node.index())?.entry.address.parse().ok()
    }

    /// Returns the addresses that `node` had before its current one.
    pub fn list_previous_addresses(&self, node: NodeId) -> Vec<LinkAddress> {
        let peers = self.peers.read();
        let texts = peers.get(node.index()).into_iter().flat_map(|peer| &peer.entry.previous_addresses);
        texts.filter_map(|text| text.parse().ok()).collect()
    }

    /// Returns whether a node with `name` shares its index with a node of another name.
    pub fn is_index_shared(&self, name: &str) -> bool {
        let has_source = |member: &MemberEntry| {
            member.displaced.iter().any(|displaced| displaced.name == name || member.name == name)
        };
        self.peers.read().iter().any(|peer| has_source(&peer.entry))
    }

    /// Returns whether `certificate` has the current key of `node` in the manifest.
    pub fn is_current_key(&self, node: NodeId, certificate: &CertificateDer<'_>) -> bool {
        let listed_key = self.peers.read().get(node.index()).and_then(|peer| peer.entry.keys.last().cloned());
        extract_public_key(certificate)
            .is_ok_and(|key| listed_key.is_some_and(|listed| listed[..] == key.as_bytes()[..]))
    }

    /// Returns the node that `certificate` names, if it may have a link. The caller has verified the chain to the CA.
    ///
    /// A key that the manifest lacks is accepted: the CA certified it, so it is from a manifest that is still to arrive.
    pub fn authenticate_peer(&self, certificate: &CertificateDer<'_>) -> Result<NodeId> {
        let peers = self.peers.read();
        authenticate_member(certificate, |node| Some(&peers.get(node.index())?.entry))
    }
}

/// As [`Keyring::authenticate_peer`], under the manifest whose entries `find_member` returns.
pub fn authenticate_member<'a>(
    certificate: &CertificateDer<'_>,
    find_member: impl FnOnce(NodeId) -> Option<&'a MemberEntry>,
) -> Result<NodeId> {
    let (node, key) = (extract_node(certificate)?, extract_public_key(certificate)?);
    let MemberEntry { name, keys, revoked_from, .. } =
        find_member(node).with_context(|| format!("node index {} is not in the manifest", node.0))?;
    ensure!(revoked_from.is_none(), "node {name:?} is revoked");
    let is_replaced = keys.iter().rev().skip(1).any(|replaced| replaced[..] == key.as_bytes()[..]);
    ensure!(!is_replaced, "node {name:?} presented a replaced key");
    Ok(node)
}

impl Signer for Keyring {
    fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_BYTES] {
        ed25519_dalek::Signer::sign(&self.own_key, message).to_bytes()
    }

    /// Replaced keys and the keys of revoked nodes still verify, so that their history stays replicable.
    fn verify(&self, author: NodeId, message: &[u8], signature: &[u8; SIGNATURE_BYTES]) -> bool {
        let is_valid = |key: &VerifyingKey| key.verify_strict(message, &Signature::from_bytes(signature)).is_ok();
        if author == NodeId::OPERATOR {
            return self.get_operator_keys().verify_current(message, signature);
        }
        self.peers.read().get(author.index()).is_some_and(|peer| peer.get_keys().iter().any(is_valid))
    }

    fn is_void(&self, key: RecordKey, version: u64) -> bool {
        key.kind == RecordKind::OPERATOR && is_void(key, version, self.operator_keys.read().get_generation())
    }

    fn list_displaced_names(&self, author: NodeId) -> Vec<String> {
        let peers = self.peers.read();
        let entries = peers.get(author.index()).into_iter().flat_map(|peer| &peer.entry.displaced);
        entries.map(|entry| entry.name.clone()).collect()
    }

    fn find_displaced_signer(
        &self,
        author: NodeId,
        message: &[u8],
        signature: &[u8; SIGNATURE_BYTES],
    ) -> Option<String> {
        let signature = Signature::from_bytes(signature);
        let is_valid = |key: &Bytes| {
            VerifyingKey::try_from(&key[..]).is_ok_and(|key| key.verify_strict(message, &signature).is_ok())
        };
        let peers = self.peers.read();
        let mut entries = peers.get(author.index())?.entry.displaced.iter();
        entries.find(|entry| entry.keys.iter().any(is_valid)).map(|entry| entry.name.clone())
    }
}
