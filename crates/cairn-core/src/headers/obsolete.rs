//! Headers that are older than their kind's `max_history_s`. No robot gets or keeps them, unless they are corrections.
//!
//! **A claim never depends on `max_history_s`.** Whoever leaves such a header out states a [`Gap`] of its kind and capture
//! time, and only an answer compares that with the manifest. So the nodes need not agree on the setting.

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::gap::{Bounds, Gap};
use cairn_model::grid::Resolution;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::AliasWord;
use cairn_model::value::KindSet;

use super::claims::Omissions;

/// Returns the members of `block` that are no later than their kind's entry in `obsolete_until`, and surely no corrections.
pub fn select_obsolete_bits(block: &HeaderBlock, obsolete_until: &[Timestamp], resolution: Resolution) -> u64 {
    let kinds =
        block.iter_kinds().filter(|(kind, _)| Some(&block.latest_at) <= obsolete_until.get(usize::from(kind.0)));
    match kinds.fold(0, |all, (_, bits)| all | bits) {
        0 => 0,
        bits => bits & !block.select_possible_corrections(resolution),
    }
}

/// Returns the gaps that obsolete headers up to `until` leave.
pub fn iter_obsolete_gaps(until: &Omissions) -> impl Iterator<Item = Gap> {
    until.to_encoded().into_iter().map(|entry| Gap::new(Bounds::WORLD, KindSet(1 << entry.kind), entry.since))
}

/// The obsolete aliases in the blocks of one table. Requests list them as known: the notes between a valley's thaw holes
/// would otherwise cost 24 bytes per block in each request.
#[derive(Default)]
pub struct ObsoleteAliases {
    aliases: AliasSet,
    /// Covers `aliases`, and on a station all that its copies of history have left out.
    until: Omissions,
}

impl ObsoleteAliases {
    pub fn aliases(&self) -> &AliasSet {
        &self.aliases
    }

    pub fn until(&self) -> &Omissions {
        &self.until
    }

    pub fn raise_until(&mut self, until: &Omissions) {
        self.until.insert_all(until);
    }

    /// [`Self::until`] must cover `word`.
    pub fn insert_word(&mut self, word: AliasWord) {
        let key = BlockKey::from_word(word);
        self.aliases.set_word(key.stream, key.index, self.aliases.get_word(key.stream, key.index) | word.bits);
    }

    pub fn remove_block(&mut self, key: BlockKey) {
        self.aliases.set_word(key.stream, key.index, 0);
    }
}

/// The obsolete headers that one write deletes.
#[derive(Default)]
pub struct Pruning {
    pub words: Vec<AliasWord>,
    /// Covers `words`.
    pub until: Omissions,
}
