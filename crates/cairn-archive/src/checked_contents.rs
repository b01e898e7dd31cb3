//! The altered packs whose intact records a check has already offered to the store, so that a listing skips them.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};

use blake3::Hash;
use parking_lot::Mutex;

#[derive(Default)]
pub struct CheckedContents {
    /// The hash of the bytes that the check has read, by the pack's name.
    content_hashes: Mutex<HashMap<Hash, Hash>>,
    has_new_loss: AtomicBool,
}

impl CheckedContents {
    pub fn is_new(&self, pack_hash: &Hash, content_hash: &Hash) -> bool {
        self.content_hashes.lock().get(pack_hash) != Some(content_hash)
    }

    pub fn insert_content(&self, pack_hash: Hash, content_hash: Hash) {
        self.content_hashes.lock().insert(pack_hash, content_hash);
    }

    /// Any altered pack may have an intact record of what another has just lost.
    pub fn record_loss(&self) {
        self.content_hashes.lock().clear();
        self.has_new_loss.store(true, Ordering::Relaxed);
    }

    /// Returns whether a loss was recorded since the last call.
    pub fn take_new_loss(&self) -> bool {
        self.has_new_loss.swap(false, Ordering::Relaxed)
    }
}
