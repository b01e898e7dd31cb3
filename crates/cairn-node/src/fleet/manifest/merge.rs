//! Merging of manifests that two copies of the operator's directory have signed.
//!
//! Members, keys, kinds and retractions are never removed, and every value that can change carries the number of its
//! last change. The merge of two manifests therefore has every entry of either, each with its later value. A manifest
//! *descends* from another if merging the other into it changes nothing. Areas are replaced as a whole, and not merged.

use std::cmp::Reverse;
use std::collections::HashMap;

use anyhow::Result;
use cairn_model::record::Record;
use prost::Message;

use super::confirmations::merge_confirmations;
use super::{
    KindEntry, ListPage, MEMBERS_PER_PAGE, Manifest, MemberEntry, Publication, Retraction, RetractionEntry,
    SettingsPage,
};
use crate::fleet::pages::{Section, get_page_index};

/// Which of two different values wins if the first release has signed both, so that neither has a change number: that
/// of the manifest being merged into, or the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Precedence {
    Own,
    Other,
}

impl Precedence {
    /// Each argument is a change number and a value. Equal numbers select the greater value, so that all nodes agree.
    fn selects_other<T: Ord>(self, own: (u64, T), other: (u64, T)) -> bool {
        let is_unnumbered = own.0 == 0 && other.0 == 0;
        own.1 != other.1 && if is_unnumbered { self == Self::Other } else { other > own }
    }
}

/// An index that a manifest and a superseded page give to different nodes or kinds, with the states of both entries.
struct IndexClash {
    index: u32,
    own: Publication,
    other: Publication,
}

impl IndexClash {
    fn is_contested(&self) -> bool {
        !self.other.is_relayed_beside(self.own)
    }
}

impl Manifest {
    /// Adds the entries and the later values of `in_force`, which also wins where the change numbers do not decide.
    pub fn merge_manifest(&mut self, in_force: &Self) {
        self.merge_members(0, in_force.members.clone(), Precedence::Other);
        self.settings.merge_settings(in_force.settings.clone(), Precedence::Other);
        self.merge_retractions(in_force.retractions.iter().cloned(), Precedence::Other);
    }

    /// Adds the entries and the later values of a superseded `page`, and returns whether there were any. Pages of members
    /// must be merged in the order of their indexes. Where both have given one node index to different nodes, a page of
    /// members wins, unless its node [yields](Publication::yields_to).
    pub fn merge_page(&mut self, page: &Record) -> Result<bool> {
        let precedence = Precedence::Own;
        Ok(match Section::from_key(page.key) {
            Some(Section::Members) => {
                let first_index = usize::from(get_page_index(page.key)) * MEMBERS_PER_PAGE;
                self.merge_members(first_index, ListPage::decode(page.body())?.entries, precedence)
            }
            Some(Section::Settings) => self.settings.merge_settings(SettingsPage::decode(page.body())?, precedence),
            Some(Section::Retractions) => {
                let entries = ListPage::decode(page.body())?.entries;
                self.merge_retractions(entries.into_iter().map(RetractionEntry::into_retraction), precedence)
            }
            Some(Section::Revocations) => {
                let (index, entry) = (usize::from(get_page_index(page.key)), MemberEntry::decode(page.body())?);
                match self.members.get_mut(index).filter(|member| member.name != entry.name) {
                    // Such a page reaches every node even if it never was in force, so it takes no index from its owner.
                    Some(member) => member.displace_node(entry),
                    None => self.merge_members(index, vec![entry], precedence),
                }
            }
            _ => false,
        })
    }

    /// Returns the indexes that `page`, if it is a page of members, gives to other nodes than this manifest does, and whose
    /// [`Publication`] does not tell which is in service.
    pub fn list_contested_indexes(&self, page: &Record) -> Vec<u32> {
        let is_members_page = Section::from_key(page.key) == Some(Section::Members);
        let clashes = self.list_clashes(page).into_iter();
        clashes.filter(|clash| is_members_page && clash.is_contested()).map(|clash| clash.index).collect()
    }

    /// Returns whether `page` has a node or kind that [yields](Publication::yields_to) its index to one of this manifest.
    pub fn has_yielding_entry(&self, page: &Record) -> bool {
        self.list_clashes(page).iter().any(|clash| clash.other.yields_to(clash.own))
    }

    fn list_clashes(&self, page: &Record) -> Vec<IndexClash> {
        match Section::from_key(page.key) {
            Some(Section::Members) => {
                let entries: Vec<MemberEntry> = ListPage::decode(page.body()).unwrap_or_default().entries;
                let members =
                    self.members.iter().zip(0..).skip(usize::from(get_page_index(page.key)) * MEMBERS_PER_PAGE);
                let pairs = members.zip(&entries).filter(|((own, _), other)| own.is_other_node(other));
                pairs
                    .map(|((own, index), other)| IndexClash {
                        index,
                        own: own.publication(),
                        other: other.publication(),
                    })
                    .collect()
            }
            Some(Section::Settings) => {
                let entries = SettingsPage::decode(page.body()).unwrap_or_default().kinds;
                let pairs = self
                    .settings
                    .kinds
                    .iter()
                    .zip(0..)
                    .zip(&entries)
                    .filter(|((own, _), other)| own.name != other.name);
                pairs
                    .map(|((own, index), other)| IndexClash {
                        index,
                        own: own.publication(),
                        other: other.publication(),
                    })
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns whether `page` contests the index of a node or kind, as in [`Self::list_contested_indexes`], or retracts a
    /// period that names its source only by one of `contested_indexes`.
    pub fn has_index_clash(&self, page: &Record, contested_indexes: &[u32]) -> bool {
        match Section::from_key(page.key) {
            Some(Section::Retractions) => ListPage::<RetractionEntry>::decode(page.body()).is_ok_and(|list| {
                let mut periods = list.entries.iter().filter(|entry| entry.start_at < entry.end_at);
                periods.any(|entry| entry.source_name.is_empty() && contested_indexes.contains(&entry.source))
            }),
            _ => self.list_clashes(page).iter().any(IndexClash::is_contested),
        }
    }

    fn merge_members(&mut self, first_index: usize, entries: Vec<MemberEntry>, precedence: Precedence) -> bool {
        if first_index > self.members.len() {
            // An earlier page is still to arrive. Until it does, this one may have members that the manifest lacks.
            return true;
        }
        let mut is_changed = false;
        for (entry, index) in entries.into_iter().zip(first_index..) {
            if let Some(member) = self.members.get_mut(index) {
                is_changed |= member.merge_entry(entry, precedence);
            } else {
                self.members.push(entry);
                is_changed = true;
            }
        }
        is_changed
    }

    fn merge_retractions(&mut self, others: impl Iterator<Item = Retraction>, precedence: Precedence) -> bool {
        let indexes: HashMap<_, _> = self.retractions.iter().map(|own| own.target.clone()).zip(0_usize..).collect();
        let mut is_changed = false;
        for other in others {
            match indexes.get(&other.target).map(|index| &mut self.retractions[*index]) {
                None => self.retractions.push(other),
                Some(own)
                    if precedence
                        .selects_other((own.change_number, own.is_undone), (other.change_number, other.is_undone)) =>
                {
                    *own = other;
                }
                Some(own) => {
                    if precedence == Precedence::Other && own.is_undone == other.is_undone {
                        own.change_number = own.change_number.max(other.change_number);
                    }
                    continue;
                }
            }
            is_changed = true;
        }
        is_changed
    }
}

impl SettingsPage {
    fn merge_settings(&mut self, other: Self, precedence: Precedence) -> bool {
        let mut is_changed = other.header_format > self.header_format;
        self.header_format = self.header_format.max(other.header_format);
        // Equal numbers select the lower count, which is the stricter one.
        let rank = |page: &Self| (page.max_unheard_number, Reverse(page.max_unheard_stations));
        if rank(&other) > rank(self) {
            (self.max_unheard_stations, self.max_unheard_number) =
                (other.max_unheard_stations, other.max_unheard_number);
            is_changed = true;
        }
        is_changed |= merge_confirmations(&mut self.confirmations, &other.confirmations);
        let mut lacks_kind = false;
        for entry in &other.kinds {
            let mut own = self.kinds.iter_mut().find(|own| own.name == entry.name);
            if let Some(own) = &mut own {
                let publication = own.publication().merge_state(entry.publication());
                is_changed |= publication != own.publication();
                own.set_publication(publication);
            }
            match own {
                None => {
                    self.kinds.push(entry.clone());
                    lacks_kind = true;
                }
                Some(own)
                    if !own.has_same_values(entry)
                        && precedence.selects_other(
                            (own.change_number, own.encode_to_vec()),
                            (
                                entry.change_number,
                                KindEntry { publication: own.publication, ..entry.clone() }.encode_to_vec(),
                            ),
                        ) =>
                {
                    *own = KindEntry { publication: own.publication, ..entry.clone() };
                    is_changed = true;
                }
                Some(own) if precedence == Precedence::Other && own.has_same_values(entry) => {
                    own.change_number = own.change_number.max(entry.change_number);
                }
                Some(_) => {}
            }
        }
        if lacks_kind || precedence == Precedence::Other {
            // A kind's index is its `KindId`, so the kinds that were in force keep their indexes.
            self.kinds.sort_by_key(|own| other.kinds.iter().take_while(|entry| entry.name != own.name).count());
        }
        // The sort is stable. A pending kind yields its index to any other.
        self.kinds.sort_by_key(|kind| kind.publication() == Publication::Pending);
        is_changed || lacks_kind
    }
}

impl MemberEntry {
    fn is_other_node(&self, other: &Self) -> bool {
        self.name != other.name || !other.keys.iter().any(|key| self.keys.contains(key))
    }

    /// Makes the keys of `loser` replaced keys of this node: they open no link, and what they signed stays valid. Returns
    /// whether that is a change.
    fn displace_node(&mut self, loser: Self) -> bool {
        let previous = self.clone();
        self.add_displaced(&loser);
        self.add_replaced_keys(loser.keys);
        *self != previous
    }

    fn merge_entry(&mut self, other: Self, precedence: Precedence) -> bool {
        let previous = self.clone();
        let has_all_keys = other.keys.iter().all(|key| self.keys.contains(key));
        if self.is_other_node(&other) {
            // Two nodes were enrolled with this index. A manifest that has the other's keys has already won.
            let keeps_index = has_all_keys || other.publication().yields_to(self.publication());
            let loser = if keeps_index { other } else { std::mem::replace(self, other) };
            self.displace_node(loser);
            return *self != previous;
        }
        self.add_displaced(&other);
        self.set_publication(self.publication().merge_state(other.publication()));
        if precedence == Precedence::Other {
            self.merge_change_numbers(&other);
        }
        let is_key_later = if self.key_number == 0 && other.key_number == 0 {
            // The first release only appends keys, so the longer list is the later one.
            !has_all_keys
        } else {
            precedence.selects_other((self.key_number, self.keys.last()), (other.key_number, other.keys.last()))
        };
        let mut replaced_keys = other.keys;
        if is_key_later {
            std::mem::swap(&mut self.keys, &mut replaced_keys);
            self.key_number = other.key_number;
        }
        self.add_replaced_keys(replaced_keys);
        if precedence.selects_other((self.address_number, &self.address), (other.address_number, &other.address)) {
            self.address = other.address;
            self.previous_addresses = other.previous_addresses;
            self.address_number = other.address_number;
        }
        let is_revocation_later = match (self.revoked_from, other.revoked_from) {
            // The first release cannot undo a revocation, so with equal numbers the revocation is the later value.
            (None, Some(_)) => other.revocation_number >= self.revocation_number,
            (Some(_), None) => other.revocation_number > self.revocation_number,
            (own, others) => precedence.selects_other((self.revocation_number, own), (other.revocation_number, others)),
        };
        if is_revocation_later {
            self.revoked_from = other.revoked_from;
            self.revocation_number = other.revocation_number;
        }
        let is_changed = *self != previous;
        if self.revoked_from.is_none() && other.revoked_from.is_none() {
            // A backup from before a revocation must not hide its undo, whose number a station has to confirm.
            self.revocation_number = self.revocation_number.max(other.revocation_number);
        }
        is_changed
    }

    /// Takes the numbers of the changes by which `other` has returned to this entry's values.
    fn merge_change_numbers(&mut self, other: &Self) {
        for (is_equal, number, other_number) in [
            (self.keys.last() == other.keys.last(), &mut self.key_number, other.key_number),
            (self.address == other.address, &mut self.address_number, other.address_number),
            (self.revoked_from == other.revoked_from, &mut self.revocation_number, other.revocation_number),
        ] {
            if is_equal {
                *number = other_number.max(*number);
            }
        }
    }

    fn add_replaced_keys(&mut self, mut keys: Vec<bytes::Bytes>) {
        keys.retain(|key| !self.keys.contains(key));
        self.keys.splice(..0, keys);
    }
}
