//! The operator's confirmations of the observations of revoked robots.
//!
//! Whoever has a robot's key chooses the capture times that it signs, so a cutoff cannot separate genuine observations
//! from false ones. Without a confirmation, they [supersede nothing](Retractions::is_unconfirmed), and hide nothing of other robots.

use anyhow::{Result, ensure};
use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Retractions, Role, UnconfirmedSource};
use cairn_model::record::MAX_RECORD_BYTES;
use prost::Message;

use super::{Manifest, MemberEntry};

/// Of the ids that are confirmed at one time.
const MAX_CONFIRMATION_COUNT: usize = 1024;
/// Undone confirmations stay in the page of settings. This leaves room for undoing the others, and for those of whole robots.
const MAX_SETTINGS_BYTES: usize = MAX_RECORD_BYTES / 8 * 7;

#[derive(Clone, PartialEq, Message)]
pub struct ConfirmationEntry {
    #[prost(string, tag = "1")]
    source_name: String,
    /// One observation, or all of the source's if it is empty.
    #[prost(bytes = "bytes", tag = "2")]
    id: Bytes,
    /// If `id` is empty, the entry applies only to the revocation with this number, because a later one may be for a theft.
    #[prost(uint64, tag = "3")]
    revocation_number: u64,
    /// An undone entry stays in the manifest, so that an old backup cannot bring it back.
    #[prost(bool, tag = "4")]
    is_undone: bool,
    #[prost(uint64, tag = "15")]
    change_number: u64,
}

impl ConfirmationEntry {
    fn get_key(&self) -> (&str, &Bytes) {
        (&self.source_name, &self.id)
    }

    fn get_precedence(&self) -> (u64, bool, u64) {
        (self.change_number, self.is_undone, self.revocation_number)
    }
}

/// Adds the new and the later entries of `others` to `entries`, which stay sorted by key. Returns whether there were any.
pub fn merge_confirmations(entries: &mut Vec<ConfirmationEntry>, others: &[ConfirmationEntry]) -> bool {
    let mut is_changed = false;
    for other in others {
        match entries.binary_search_by(|entry| entry.get_key().cmp(&other.get_key())) {
            Ok(index) if other.get_precedence() <= entries[index].get_precedence() => continue,
            Ok(index) => entries[index] = other.clone(),
            Err(index) => entries.insert(index, other.clone()),
        }
        is_changed = true;
    }
    is_changed
}

/// A robot, or a node that has lost its index to `member`, with a cutoff.
pub(super) struct RevokedSource<'a> {
    member: &'a MemberEntry,
    index: NodeId,
    pub name: &'a str,
    pub cutoff: Timestamp,
    pub revocation_number: u64,
}

impl Manifest {
    pub(super) fn iter_revoked_sources(&self) -> impl Iterator<Item = RevokedSource<'_>> {
        self.members.iter().zip(0..).flat_map(|(member, index)| {
            let own = (member.to_member().role == Role::Robot).then_some((
                &member.name,
                member.revoked_from,
                member.revocation_number,
            ));
            let displaced =
                member.displaced.iter().map(|entry| (&entry.name, entry.revoked_from, entry.revocation_number));
            displaced.chain(own).filter_map(move |(name, cutoff, revocation_number)| {
                Some(RevokedSource { member, index: NodeId(index), name, cutoff: cutoff?, revocation_number })
            })
        })
    }

    pub(super) fn iter_undone_confirmations(&self) -> impl Iterator<Item = &ConfirmationEntry> {
        self.settings.confirmations.iter().filter(|entry| entry.is_undone)
    }

    fn find_revocation_number(&self, name: &str) -> Option<u64> {
        self.iter_revoked_sources().filter(|source| source.name == name).map(|source| source.revocation_number).max()
    }

    fn iter_valid_confirmations(&self) -> impl Iterator<Item = &ConfirmationEntry> {
        self.settings.confirmations.iter().filter(|entry| {
            !entry.is_undone
                && (!entry.id.is_empty()
                    || self.find_revocation_number(&entry.source_name) == Some(entry.revocation_number))
        })
    }

    /// Confirms `ids` of the revoked robot `name`, or all its observations if `ids` is empty.
    pub fn confirm_observations(&mut self, name: &str, ids: &[[u8; 32]], change_number: u64) -> Result<()> {
        let Some(revocation_number) = self.find_revocation_number(name) else {
            anyhow::bail!("node {name:?} is not a revoked robot, so its observations need no confirmation");
        };
        let ids = ids.iter().map(|id| Bytes::copy_from_slice(id)).chain(ids.is_empty().then(Bytes::new));
        let build_entry =
            |id| ConfirmationEntry { source_name: name.into(), id, revocation_number, is_undone: false, change_number };
        let mut added: Vec<_> = ids.map(build_entry).collect();
        let valid_keys: Vec<_> = self.iter_valid_confirmations().map(ConfirmationEntry::get_key).collect();
        added.retain(|entry| valid_keys.binary_search(&entry.get_key()).is_err());
        merge_confirmations(&mut self.settings.confirmations, &added);
        // A confirmation of all observations is always possible, and there is at most one for each robot.
        if added.iter().any(|entry| !entry.id.is_empty()) {
            let id_count = self.iter_valid_confirmations().filter(|entry| !entry.id.is_empty()).count();
            ensure!(
                id_count <= MAX_CONFIRMATION_COUNT,
                "{id_count} confirmed ids exceed the limit of {MAX_CONFIRMATION_COUNT}; undo some, or confirm the whole robot and \
                 retract its false observations"
            );
            ensure!(
                self.settings.encoded_len() <= MAX_SETTINGS_BYTES,
                "the manifest has no room for more ids beside its {} undone confirmations",
                self.iter_undone_confirmations().count()
            );
        }
        Ok(())
    }

    /// Undoes the confirmations of `ids` of the robot `name`, or all its confirmations if `ids` is empty.
    pub fn undo_confirmations(&mut self, name: &str, ids: &[[u8; 32]], change_number: u64) -> Result<()> {
        let is_selected = |entry: &&ConfirmationEntry| {
            entry.source_name == name && (ids.is_empty() || ids.iter().any(|id| entry.id == id[..]))
        };
        let undone: Vec<_> = (self.iter_valid_confirmations().filter(is_selected))
            .map(|entry| ConfirmationEntry { is_undone: true, change_number, ..entry.clone() })
            .collect();
        for id in ids {
            let is_confirmed = undone.iter().any(|entry| entry.id == id[..]);
            ensure!(is_confirmed, "observation {} of {name:?} is not confirmed by its id", hex::encode(id));
        }
        ensure!(!undone.is_empty(), "no observation of {name:?} is confirmed");
        merge_confirmations(&mut self.settings.confirmations, &undone);
        Ok(())
    }

    /// Returns a description of each confirmation that is in force.
    pub fn describe_confirmations(&self) -> Vec<String> {
        let describe_entry = |ConfirmationEntry { source_name, id, .. }: &ConfirmationEntry| match id.len() {
            0 => format!("all observations of {source_name:?}"),
            _ => format!("observation {} of {source_name:?}", hex::encode(id)),
        };
        self.iter_valid_confirmations().map(describe_entry).collect()
    }

    /// Returns [`Retractions::unconfirmed_sources`].
    pub(super) fn list_unconfirmed_sources(&self) -> Vec<UnconfirmedSource> {
        let confirmations: Vec<_> = self.iter_valid_confirmations().collect();
        let mut sources = Vec::new();
        for RevokedSource { member, index, name, .. } in self.iter_revoked_sources() {
            let ids = confirmations.iter().filter(|entry| entry.source_name == name).map(|entry| &entry.id);
            if ids.clone().any(Bytes::is_empty) {
                continue;
            }
            // The streams are those that a retraction of all the robot's captures would cover.
            let mut scope = Retractions::default();
            member.add_period(index, name, Timestamp::MIN..Timestamp::MAX, &mut scope);
            let contested_names = scope.contested_periods.into_iter().map(|(_, name, _)| Some(name));
            sources.extend(scope.periods.iter().map(|_| None).chain(contested_names).map(|contested_name| {
                let prefixes = ids.clone().filter_map(|id| id.first_chunk().copied()).map(u64::from_be_bytes);
                UnconfirmedSource { node: index, contested_name, confirmed_id_prefixes: prefixes.collect() }
            }));
        }
        sources
    }
}
