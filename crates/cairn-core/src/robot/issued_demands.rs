//! Which of a robot's recent demands had each of its intents.
//!
//! A station confirms a demand by its `issued_at`. The clock may step, so that value only identifies the demand: an
//! earlier demand can have a later time than an intent's `declared_at`.

use std::collections::BTreeMap;

use cairn_model::Timestamp;

use crate::driver::Intent;

/// A confirmation of an older demand counts as none.
const MAX_DEMAND_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct Declaration {
    #[prost(int64, tag = "1")]
    declared_at: Timestamp,
    /// The first of [`IssuedDemands::issued_at`] that had the intent.
    #[prost(uint32, tag = "2")]
    first_index: u32,
}

/// The value of [`crate::persistence::EntryKey::IssuedDemands`]. An outdated value only confirms less.
#[derive(Clone, PartialEq, prost::Message)]
pub struct IssuedDemands {
    /// In the order of their publication.
    #[prost(int64, repeated, tag = "1")]
    issued_at: Vec<Timestamp>,
    /// The intents of the latest demand, by name.
    #[prost(btree_map = "string, message", tag = "2")]
    declarations: BTreeMap<String, Declaration>,
}

impl IssuedDemands {
    /// Notes a demand with `intents`, and keeps the one of `confirmed_at` whatever its age. Returns whether `self` changed.
    pub fn record_demand<'a>(
        &mut self,
        issued_at: Timestamp,
        intents: impl Iterator<Item = &'a Intent>,
        confirmed_at: Option<Timestamp>,
    ) -> bool {
        let first_index = self.issued_at.len() as u32;
        let to_entry = |intent: &Intent| {
            let new = Declaration { declared_at: intent.declared_at, first_index };
            (intent.name.clone(), self.find_declaration(intent).unwrap_or(new))
        };
        self.declarations = intents.map(to_entry).collect();
        if self.declarations.is_empty() {
            return !std::mem::take(&mut self.issued_at).is_empty();
        }
        self.issued_at.push(issued_at);
        if self.issued_at.len() > MAX_DEMAND_COUNT {
            let index = u32::from(Some(self.issued_at[0]) == confirmed_at);
            self.issued_at.remove(index as usize);
            self.declarations.values_mut().for_each(|it| it.first_index -= u32::from(it.first_index > index));
        }
        true
    }

    /// Returns the `issued_at` of the demands that had this declaration of `intent`.
    pub fn list_issue_times(&self, intent: &Intent) -> Vec<Timestamp> {
        let first_index = self.find_declaration(intent).map_or(usize::MAX, |it| it.first_index as usize);
        self.issued_at.iter().copied().skip(first_index).collect()
    }

    fn find_declaration(&self, intent: &Intent) -> Option<Declaration> {
        self.declarations.get(&intent.name).copied().filter(|it| it.declared_at == intent.declared_at)
    }
}
