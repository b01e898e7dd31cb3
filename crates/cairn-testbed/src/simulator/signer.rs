//! Tags that have the length of signatures and none of their cost.

use std::hash::BuildHasher;

use cairn_core::fleet::NodeId;
use cairn_core::record::{SIGNATURE_BYTES, Signer};
use rustc_hash::FxBuildHasher;

/// Detects a wrong author or altered bytes. It has no key, so it offers no protection against forgery.
pub struct TagSigner(pub NodeId);

impl Signer for TagSigner {
    fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_BYTES] {
        let mut tag = [0; SIGNATURE_BYTES];
        tag[..8].copy_from_slice(&FxBuildHasher.hash_one((self.0, message)).to_be_bytes());
        tag
    }

    fn verify(&self, author: NodeId, message: &[u8], signature: &[u8; SIGNATURE_BYTES]) -> bool {
        Self(author).sign(message) == *signature
    }
}
