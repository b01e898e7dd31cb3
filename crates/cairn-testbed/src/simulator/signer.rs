//! Tags that have the length of signatures and none of their cost.

use std::hash::BuildHasher;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::record::{Record, SIGNATURE_BYTES, Signer};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

/// Detects a wrong author or altered bytes. It has no key, so it offers no protection against forgery.
pub struct TagSigner {
    node: NodeId,
    receipts: Mutex<Vec<AliasSet>>,
}

impl TagSigner {
    pub fn new(node: NodeId) -> Self {
        Self { node, receipts: Mutex::default() }
    }

    /// Returns the content of each receipt signed since the last call.
    pub fn take_receipts(&self) -> Vec<AliasSet> {
        std::mem::take(&mut self.receipts.lock())
    }
}

impl Signer for TagSigner {
    fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_BYTES] {
        let tag = compute_tag(self.node, message);
        let record = Record::parse([message, &tag].concat().into()).ok();
        self.receipts.lock().extend(record.and_then(|record| record.decode_receipted_aliases()));
        tag
    }

    fn verify(&self, author: NodeId, message: &[u8], signature: &[u8; SIGNATURE_BYTES]) -> bool {
        compute_tag(author, message) == *signature
    }
}

fn compute_tag(author: NodeId, message: &[u8]) -> [u8; SIGNATURE_BYTES] {
    let mut tag = [0; SIGNATURE_BYTES];
    tag[..8].copy_from_slice(&FxBuildHasher.hash_one((author, message)).to_be_bytes());
    tag
}
