//! What a station's full table has deleted.
//!
//! **A header that a peer has offered to a station is in its table, is archived, or is a gap.** A station therefore
//! declines no header for lack of space: it stores each one, and a deletion [lists](super::pending) those whose payloads
//! it lacks. Its requests name the deleted aliases as known, so that each arrives once per start, and not at each request.

use std::borrow::Cow;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::header_block::BlockKey;

use super::index::HeaderIndex;
use super::rules::HeaderRules;
use crate::timer::Timer;

/// An alias stays for one to two retentions. After that, peers offer it only if it is a gap.
#[derive(Default)]
pub struct TrimmedAliases {
    aliases: AliasSet,
    /// Those of `aliases` that the next rotation removes.
    expiring: AliasSet,
    rotation_timer: Timer,
}

impl TrimmedAliases {
    pub fn aliases(&self) -> &AliasSet {
        &self.aliases
    }

    /// Adds the members of the blocks `keys`, which are about to leave `index`.
    pub fn insert_blocks(&mut self, index: &HeaderIndex, keys: &[BlockKey]) {
        for key in keys {
            let bits = index.known().get_word(key.stream, key.index) | self.aliases.get_word(key.stream, key.index);
            self.aliases.set_word(key.stream, key.index, bits);
        }
    }

    pub fn expire_aliases(&mut self, rules: &HeaderRules, now: Timestamp) {
        if self.rotation_timer.poll(now, now - rules.get_retention_start(now)) {
            self.aliases.remove_all(&self.expiring);
            self.expiring = self.aliases.clone();
        }
    }

    /// Lets the next requests fetch the deleted headers again.
    pub fn clear(&mut self) {
        (self.aliases, self.expiring) = Default::default();
    }

    /// Returns the aliases that a table with `index` does not request.
    pub fn collect_unneeded<'a>(&self, index: &'a HeaderIndex) -> Cow<'a, AliasSet> {
        let mut unneeded = Cow::Borrowed(index.known());
        if !self.aliases.is_empty() {
            unneeded.to_mut().insert_all(&self.aliases);
        }
        unneeded
    }
}
