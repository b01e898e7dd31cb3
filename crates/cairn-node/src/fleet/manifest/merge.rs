//! Merging of manifests that two copies of the operator's directory have signed.
//!
//! Members, keys, kinds and retractions are never removed, and every value that can change carries the number of its
//! last change. The merge of two manifests therefore has every entry of either, each with its later value. A manifest
//! *descends* from another if merging the other into it changes nothing. Areas are replaced as a whole, and not merged.
//!
//! A page of the manifest that is signed from an old backup has the highest version, and lacks changes. A node that has
//! a lower version with such changes sends it unrequested on every link, ahead of its announcement, and the receiver
//! merges it. That costs about 9 KB per page and link until the operator has pulled and published.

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
pub(super) enum Precedence {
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

/// By node index: the entries that [`Manifest::merge_page`] has merged, as their pages have them.
///
/// A clash makes the merge of members depend on its inputs' order, and an entry that adds nothing today could tip a clash that
/// appears later. So an entry is left out if one earlier entry has all that it adds, which no further page can change.
#[derive(Default)]
pub struct MergedMembers(HashMap<usize, Vec<MemberEntry>>);

impl MergedMembers {
    /// Returns false, and does not insert `entry`, if an earlier one includes it. `first` is that of the current pages.
    fn insert_entry(&mut self, index: usize, first: Option<&MemberEntry>, entry: &MemberEntry) -> bool {
        let earlier = self.0.entry(index).or_insert_with(|| first.into_iter().cloned().collect());
        let is_new = earlier.iter().all(|other| other.clone().merge_entry(entry.clone(), Precedence::Own));
        earlier.extend(is_new.then(|| entry.clone()));
        is_new
    }
}

impl Manifest {
    /// Adds the entries and the later values of `in_force`, which also wins where the change numbers do not decide.
    pub fn merge_manifest(&mut self, in_force: &Self) {
        for (index, entry) in in_force.members.iter().cloned().enumerate() {
            self.merge_member(index, entry, Precedence::Other);
        }
        self.settings.merge_settings(in_force.settings.clone(), Precedence::Other);
        self.merge_retractions(in_force.retractions.iter().cloned(), Precedence::Other);
    }

    /// Adds the entries and the later values of a superseded `page`, and returns whether there were any. Pages of members
    /// must be merged in the order of their indexes. Where both have given one node index to different nodes, a page of
    /// members wins, unless its node [yields](MemberEntry::yields_to).
    pub(in crate::fleet) fn merge_page(&mut self, page: &Record, merged: &mut MergedMembers) -> Result<bool> {
        let precedence = Precedence::Own;
        Ok(match Section::from_key(page.key) {
            Some(Section::Members) => {
                let first_index = usize::from(get_page_index(page.key)) * MEMBERS_PER_PAGE;
                self.merge_members(first_index, ListPage::decode(page.body())?.entries, true, merged)
            }
            Some(Section::Settings) => self.settings.merge_settings(SettingsPage::decode(page.body())?, precedence),
            Some(Section::Retractions) => {
                let entries = ListPage::decode(page.body())?.entries;
                self.merge_retractions(entries.into_iter().map(RetractionEntry::into_retraction), precedence)
            }
            Some(Section::Revocations) => {
                // Such a page reaches every node even if it never was in force, so it takes no index from another name.
                self.merge_members(
                    get_page_index(page.key).into(),
                    vec![MemberEntry::decode(page.body())?],
                    false,
                    merged,
                )
            }
            _ => false,
        })
    }

    fn merge_members(
        &mut self,
        first_index: usize,
        entries: Vec<MemberEntry>,
        may_take_index: bool,
        merged: &mut MergedMembers,
    ) -> bool {
        if first_index > self.members.len() {
            // An earlier page is still to arrive. Until it does, this one may have members that the manifest lacks.
            return true;
        }
        let mut is_needed = false;
        for (entry, index) in entries.into_iter().zip(first_index..) {
            if merged.insert_entry(index, self.members.get(index), &entry) {
                is_needed = true;
                match self.members.get_mut(index).filter(|member| !may_take_index && member.name != entry.name) {
                    Some(member) => member.displace_node(entry),
                    None => self.merge_member(index, entry, Precedence::Own),
                }
            }
        }
        is_needed
    }

    /// `index` is at most the number of members.
    fn merge_member(&mut self, index: usize, entry: MemberEntry, precedence: Precedence) {
        match self.members.get_mut(index) {
            Some(member) => _ = member.merge_entry(entry, precedence),
            None => self.members.push(entry),
        }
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
                Some(own) if own.change_number < other.change_number => own.change_number = other.change_number,
                Some(_) => continue,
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
        is_changed |= other.succession_number > self.succession_number || other.import_number > self.import_number;
        self.succession_number = self.succession_number.max(other.succession_number);
        self.import_number = self.import_number.max(other.import_number);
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
                Some(own) if own.change_number < entry.change_number => {
                    own.change_number = entry.change_number;
                    is_changed = true;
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

    /// Makes the keys of `loser` replaced keys of this node: they open no link, and what they signed stays valid.
    pub fn displace_node(&mut self, loser: Self) {
        self.add_displaced(&loser);
        self.add_replaced_keys(loser.keys);
    }

    fn merge_entry(&mut self, other: Self, precedence: Precedence) -> bool {
        let previous = self.clone();
        if self.is_other_node(&other) {
            // Two nodes were enrolled with this index. A manifest that has the other's keys has already won.
            let keeps_index = self.has_all_keys(&other) || other.yields_to(self);
            let loser = if keeps_index { other } else { std::mem::replace(self, other) };
            self.displace_node(loser);
            return *self != previous;
        }
        self.add_displaced(&other);
        self.merge_values(other, precedence);
        *self != previous
    }

    fn has_all_keys(&self, other: &Self) -> bool {
        other.keys.iter().all(|key| self.keys.contains(key))
    }

    /// Takes the later values of `other`, which is an entry of the same node.
    pub(super) fn merge_values(&mut self, other: Self, precedence: Precedence) {
        self.set_publication(self.publication().merge_state(other.publication()));
        self.is_republished |= other.is_republished;
        self.enrolment_number = self.enrolment_number.min(other.enrolment_number);
        self.merge_change_numbers(&other);
        let is_key_later = if self.key_number == 0 && other.key_number == 0 {
            // The first release only appends keys, so the longer list is the later one.
            !self.has_all_keys(&other)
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
    }

    /// Takes the numbers of the changes by which `other` has returned to this entry's values. Without them, a page with the
    /// value in between would win.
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
