//! A set of items that finds each by its alias.

use std::borrow::Borrow;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use cairn_model::alias::Alias;
use cairn_model::item::Item;
use rustc_hash::FxHashSet;

/// Compares and hashes as the item's alias.
struct Entry(Arc<Item>);

impl Borrow<Alias> for Entry {
    fn borrow(&self) -> &Alias {
        &self.0.alias
    }
}

impl Hash for Entry {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.alias.hash(state);
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.0.alias == other.0.alias
    }
}

impl Eq for Entry {}

/// A slot takes 9 bytes, where that of a map from aliases takes 25.
#[derive(Default)]
pub struct ItemSet(FxHashSet<Entry>);

impl ItemSet {
    pub fn get(&self, alias: &Alias) -> Option<&Arc<Item>> {
        self.0.get(alias).map(|entry| &entry.0)
    }

    /// Replaces any item of the same alias.
    pub fn insert(&mut self, item: Arc<Item>) {
        self.0.replace(Entry(item));
    }

    pub fn remove(&mut self, alias: &Alias) {
        self.0.remove(alias);
    }

    /// Returns the items in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Item>> {
        self.0.iter().map(|entry| &entry.0)
    }
}
