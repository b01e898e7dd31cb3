//! Changes to enrolled nodes, retractions and settings. Each records the number of its manifest beside the changed value,
//! and each that could cut off a node or hide its data has an inverse.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::value::Kind;
use cairn_node::address::LinkAddress;
use cairn_node::fleet::manifest::{Manifest, MemberEntry, Retraction, RetractionTarget};
use cairn_node::fleet::root::get_root_key;

use super::{Operator, append_key};

/// Allows for a typing mistake in the correction of another.
const MAX_PREVIOUS_ADDRESS_COUNT: usize = 2;

impl Operator {
    /// Signs the manifest as `change` leaves it. `change` receives the manifest's number.
    fn change_manifest<T>(&mut self, change: impl FnOnce(&mut Manifest, u64) -> Result<T>) -> Result<T> {
        let mut manifest = self.manifest.clone();
        let number = self.choose_manifest_number();
        let result = change(&mut manifest, number)?;
        self.commit_manifest(manifest, number)?;
        Ok(result)
    }

    /// Signs that the nodes and kinds are published, unless none is pending. Call it once a station has accepted
    /// [`Self::check_descent`], and then send it the manifest.
    pub fn mark_published(&mut self) -> Result<()> {
        self.sign_marks(Manifest::mark_published)
    }

    /// As [`Self::mark_published`], for a station that has nothing but this directory's manifest to compare it with.
    pub fn mark_unverified(&mut self) -> Result<()> {
        self.sign_marks(Manifest::mark_unverified)
    }

    /// Also signs the root that a directory of an earlier release lacks. A read-only directory, which has no lock, stays as it is,
    /// and so does one without the root key.
    fn sign_marks(&mut self, mark_entries: fn(&mut Manifest) -> bool) -> Result<()> {
        let mut manifest = self.manifest.clone();
        if self.lock.is_some()
            && self.has_root_key()
            && (mark_entries(&mut manifest) || self.manifest_pages.get(get_root_key()).is_none())
        {
            self.commit_manifest(manifest, self.choose_manifest_number())?;
        }
        Ok(())
    }

    fn change_member<T>(&mut self, name: &str, change: impl FnOnce(&mut MemberEntry, u64) -> Result<T>) -> Result<T> {
        let node = self.manifest.find_node(name)?;
        self.change_manifest(|manifest, number| change(&mut manifest.members[node.index()], number))
    }

    /// Writes a new key and certificate into the bundle directory of `name`. The old key opens no more links, and what
    /// it signed stays valid.
    pub fn replace_key(&mut self, name: &str) -> Result<()> {
        self.keys.require_authority()?;
        let directory = self.get_bundle_directory(name);
        let key = self.change_member(name, |member, number| {
            ensure!(member.revoked_from.is_none(), "node {name:?} is revoked; enrol it under a new name");
            std::fs::create_dir_all(&directory)?;
            member.key_number = number;
            Ok(append_key(member))
        })?;
        self.write_credentials(&directory, self.manifest.find_node(name)?, &key)
    }

    /// Returns to the key that the current one of `name` has replaced. Repeats go further back, and then round to the newest.
    pub fn restore_key(&mut self, name: &str) -> Result<()> {
        self.change_member(name, |member, number| {
            let (mut keys, mut own_keys): (Vec<_>, Vec<_>) =
                member.keys.iter().cloned().partition(|key| member.find_displaced_name(key).is_some());
            ensure!(own_keys.len() > 1, "node {name:?} has no replaced key");
            own_keys.rotate_right(1);
            keys.append(&mut own_keys);
            member.keys = keys;
            member.key_number = number;
            Ok(())
        })
    }

    /// Ends the links of `name`, and retracts its observations from `cutoff` on. Repeating it moves the cutoff.
    pub fn revoke_node(&mut self, name: &str, cutoff: Timestamp) -> Result<()> {
        self.list_source_indexes(name)?;
        self.change_manifest(|manifest, number| {
            manifest.set_cutoff(name, Some(cutoff), number);
            Ok(())
        })
    }

    pub fn undo_revocation(&mut self, name: &str) -> Result<()> {
        self.list_source_indexes(name)?;
        self.change_manifest(|manifest, number| {
            ensure!(manifest.set_cutoff(name, None, number), "node {name:?} is not revoked");
            Ok(())
        })
    }

    /// Lets `ids` of the revoked robot `name`, or all its observations if `ids` is empty, supersede others, and hide those of other
    /// robots. The latter ends when the revocation or its cutoff changes.
    pub fn confirm_observations(&mut self, name: &str, ids: &[[u8; 32]]) -> Result<()> {
        self.list_source_indexes(name)?;
        self.change_manifest(|manifest, number| manifest.confirm_observations(name, ids, number))
    }

    /// Undoes the confirmations of `ids`, or all those of the robot `name` if `ids` is empty.
    pub fn undo_confirmations(&mut self, name: &str, ids: &[[u8; 32]]) -> Result<()> {
        self.list_source_indexes(name)?;
        self.change_manifest(|manifest, number| manifest.undo_confirmations(name, ids, number))
    }

    /// Returns at least one index. There are several if a node that has lost its index was enrolled again.
    fn list_source_indexes(&self, name: &str) -> Result<Vec<NodeId>> {
        let indexes = self.manifest.list_source_indexes(name);
        ensure!(!indexes.is_empty(), "node {name:?} is not in the manifest");
        Ok(indexes)
    }

    pub fn set_address(&mut self, name: &str, address: LinkAddress) -> Result<()> {
        self.change_member(name, |member, number| {
            let previous = std::mem::replace(&mut member.address, address.to_string());
            let history = &mut member.previous_addresses;
            history.push(previous);
            history.retain(|text| !text.is_empty() && *text != member.address);
            history.drain(..history.len().saturating_sub(MAX_PREVIOUS_ADDRESS_COUNT));
            member.address_number = number;
            Ok(())
        })
    }

    pub fn retract_ids(&mut self, ids: &[[u8; 32]]) -> Result<()> {
        self.change_manifest(|manifest, number| {
            set_retracted(manifest, ids.iter().map(build_id_target), true, number);
            Ok(())
        })
    }

    /// Replaces the ambiguous periods inside `period` that may belong to `source`.
    pub fn retract_period(&mut self, source: &str, period: Range<Timestamp>) -> Result<()> {
        let targets = self.build_period_targets(source, period.clone())?;
        self.change_manifest(|manifest, number| {
            let is_replaced = |target: &&RetractionTarget| {
                let sources = manifest.list_period_sources(target);
                sources.len() > 1
                    && sources.contains(&source)
                    && period.start <= target.start_at
                    && target.end_at <= period.end
            };
            let replaced: Vec<_> = manifest.iter_retracted().filter(is_replaced).cloned().collect();
            set_retracted(manifest, replaced, false, number);
            set_retracted(manifest, targets, true, number);
            Ok(())
        })
    }

    /// Fails unless each of `ids` is retracted by its id.
    pub fn undo_id_retractions(&mut self, ids: &[[u8; 32]]) -> Result<()> {
        self.change_manifest(|manifest, number| {
            for target in ids.iter().map(build_id_target) {
                let is_retracted = manifest.iter_retracted().any(|retracted| *retracted == target);
                ensure!(is_retracted, "{} is not retracted by its id", manifest.describe_retraction(&target));
            }
            set_retracted(manifest, ids.iter().map(build_id_target), false, number);
            Ok(())
        })
    }

    /// Removes `period` from the retracted periods of `source`. What they cover outside it stays retracted.
    pub fn undo_period_retraction(&mut self, source: &str, period: Range<Timestamp>) -> Result<()> {
        let targets = self.build_period_targets(source, period)?;
        let undone = &targets[0];
        self.change_manifest(|manifest, number| {
            let overlaps = |target: &&RetractionTarget| {
                let is_same_source = |own: &RetractionTarget| {
                    own.source == target.source
                        && manifest.list_period_sources(target).contains(&manifest.list_period_sources(own)[0])
                };
                target.id.is_empty()
                    && targets.iter().any(is_same_source)
                    && target.start_at < undone.end_at
                    && undone.start_at < target.end_at
            };
            let overlapping: Vec<_> = manifest.iter_retracted().filter(overlaps).cloned().collect();
            ensure!(!overlapping.is_empty(), "no retracted period overlaps {}", manifest.describe_retraction(undone));
            let mut remainders = Vec::new();
            for target in &overlapping {
                remainders.push(RetractionTarget { end_at: undone.start_at, ..target.clone() });
                remainders.push(RetractionTarget { start_at: undone.end_at, ..target.clone() });
            }
            remainders.retain(|target| target.start_at < target.end_at);
            set_retracted(manifest, overlapping, false, number);
            set_retracted(manifest, remainders, true, number);
            Ok(())
        })
    }

    /// Returns at least one target.
    fn build_period_targets(&self, source: &str, period: Range<Timestamp>) -> Result<Vec<RetractionTarget>> {
        ensure!(!period.is_empty(), "the period does not end after it starts");
        let mut indexes = self.list_source_indexes(source)?;
        indexes.retain(|node| {
            let owner = self.manifest.members[node.index()].to_member();
            owner.name != source || owner.role == Role::Robot
        });
        ensure!(!indexes.is_empty(), "node {source:?} is not a robot, so it is the source of no observation");
        let (start_at, end_at) = (period.start, period.end);
        let build_target = |node: NodeId| RetractionTarget {
            id: Bytes::new(),
            source: node.0.into(),
            source_name: source.into(),
            start_at,
            end_at,
        };
        Ok(indexes.into_iter().map(build_target).collect())
    }

    /// Allows puts to use the header formats up to `header_format`.
    pub fn enable_header_format(&mut self, header_format: u8) -> Result<()> {
        self.change_manifest(|manifest, _| {
            manifest.enable_header_format(header_format);
            Ok(())
        })
    }

    /// Signs that the stations have the observations of the previous fleet, which lets them claim completeness.
    pub fn finish_import(&mut self) -> Result<()> {
        self.change_manifest(|manifest, number| {
            manifest.finish_import(number);
            Ok(())
        })
    }

    /// Fails unless `count` is 1, or less than the number of unrevoked stations.
    pub fn set_max_unheard_stations(&mut self, count: usize) -> Result<()> {
        self.change_manifest(|manifest, number| manifest.set_max_unheard_stations(count, number))
    }

    /// Adds or changes `kinds`, and replaces all areas if `areas` is given.
    pub fn update_settings(&mut self, kinds: &[Kind], areas: Option<&[Area]>) -> Result<()> {
        self.change_manifest(|manifest, number| {
            manifest.update_kinds(kinds, number)?;
            areas.map_or(Ok(()), |areas| manifest.set_areas(areas))
        })
    }
}

fn build_id_target(id: &[u8; 32]) -> RetractionTarget {
    RetractionTarget { id: Bytes::copy_from_slice(id), ..RetractionTarget::default() }
}

pub(super) fn set_retracted(
    manifest: &mut Manifest,
    targets: impl IntoIterator<Item = RetractionTarget>,
    is_retracted: bool,
    change_number: u64,
) {
    let retractions = &mut manifest.retractions;
    let mut indexes: HashMap<_, _> = retractions.iter().map(|retraction| retraction.target.clone()).zip(0..).collect();
    for target in targets {
        let index = *indexes.entry(target.clone()).or_insert(retractions.len());
        let retraction = Retraction { target, is_undone: !is_retracted, change_number };
        match retractions.get_mut(index) {
            None => retractions.push(retraction),
            Some(existing) if existing.is_undone != retraction.is_undone => *existing = retraction,
            Some(_) => {}
        }
    }
}
