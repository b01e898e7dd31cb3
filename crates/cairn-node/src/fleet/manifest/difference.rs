//! What distinguishes two manifests, in words for the operator.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use cairn_model::Timestamp;

use super::{KindEntry, Manifest, MemberEntry, RetractionTarget};

impl Manifest {
    /// Returns one line for each change that leads from this manifest to `next`.
    pub fn list_changes(&self, next: &Self) -> Vec<String> {
        let mut changes = Vec::new();
        for index in 0..self.members.len().max(next.members.len()) {
            list_member_changes(self.members.get(index), next.members.get(index), &mut changes);
        }
        self.list_setting_changes(next, &mut changes);
        self.list_retraction_changes(next, &mut changes);
        self.list_confirmation_changes(next, &mut changes);
        self.list_area_changes(next, &mut changes);
        changes
    }

    /// Returns those of [`Self::list_changes`] that decide whether a stored observation counts: robots' revocations, retractions
    /// and confirmations.
    pub fn list_trust_changes(&self, next: &Self) -> Vec<String> {
        let [cutoffs, next_cutoffs] = [self, next].map(|manifest| {
            BTreeMap::from_iter(manifest.iter_revoked_sources().map(|source| (source.name, source.cutoff)))
        });
        let names = BTreeSet::from_iter(cutoffs.keys().chain(next_cutoffs.keys())).into_iter();
        let mut changes =
            Vec::from_iter(names.filter_map(|name| {
                describe_revocation(name, cutoffs.get(name).copied(), next_cutoffs.get(name).copied())
            }));
        self.list_retraction_changes(next, &mut changes);
        self.list_confirmation_changes(next, &mut changes);
        changes
    }

    /// Returns the observation's id, or the source's name and the period.
    pub fn describe_retraction(&self, target: &RetractionTarget) -> String {
        if !target.id.is_empty() {
            return format!("observation {}", hex::encode(&target.id));
        }
        let names = match (&*target.source_name, self.list_period_sources(target)) {
            ("", names) if names.is_empty() => vec!["an unknown node"],
            ("", names) => names,
            (name, _) => vec![name],
        };
        let source = Vec::from_iter(names.iter().map(|name| format!("{name:?}"))).join(" or ");
        format!("the captures of {source} from {} to {}", format_time(target.start_at), format_time(target.end_at))
    }

    fn list_setting_changes(&self, next: &Self, changes: &mut Vec<String>) {
        let (header_format, next_header_format) = (self.get_header_format(), next.get_header_format());
        if header_format != next_header_format {
            changes.push(format!("change the newest header format from {header_format} to {next_header_format}"));
        }
        let (count, next_count) = (self.get_max_unheard_stations(), next.get_max_unheard_stations());
        if count != next_count {
            changes.push(format!("change max_unheard_stations from {count} to {next_count}"));
        }
        if self.is_import_unfinished() != next.is_import_unfinished() {
            let verb = if next.is_import_unfinished() { "await" } else { "finish" };
            changes.push(format!("{verb} the import of the previous fleet"));
        }
        for entry in &next.settings.kinds {
            let (name, values) = (&entry.name, describe_kind(entry));
            match self.settings.kinds.iter().find(|previous| previous.name == *name) {
                None => changes.push(format!("add kind {name:?} with {values}")),
                Some(previous) if previous.has_same_values(entry) => {}
                Some(previous) => {
                    changes.push(format!("change kind {name:?} from {} to {values}", describe_kind(previous)));
                }
            }
        }
        for KindEntry { name, .. } in &self.settings.kinds {
            if next.settings.kinds.iter().all(|entry| entry.name != *name) {
                changes.push(format!("remove kind {name:?}"));
            }
        }
    }

    fn list_retraction_changes(&self, next: &Self, changes: &mut Vec<String>) {
        for (verb, including, excluding) in [("retract", next, self), ("undo the retraction of", self, next)] {
            let excluded: HashSet<_> = excluding.iter_retracted().collect();
            let targets = including.iter_retracted().filter(|target| !excluded.contains(target));
            changes.extend(targets.map(|target| format!("{verb} {}", including.describe_retraction(target))));
        }
    }

    fn list_confirmation_changes(&self, next: &Self, changes: &mut Vec<String>) {
        let [own, next] = [self, next].map(|manifest| BTreeSet::from_iter(manifest.describe_confirmations()));
        changes.extend(next.difference(&own).map(|target| format!("confirm {target}")));
        changes.extend(own.difference(&next).map(|target| format!("undo the confirmation of {target}")));
    }

    /// Returns the targets of the retractions that are not undone.
    pub fn iter_retracted(&self) -> impl Iterator<Item = &RetractionTarget> {
        self.retractions.iter().filter(|retraction| !retraction.is_undone).map(|retraction| &retraction.target)
    }

    fn list_area_changes(&self, next: &Self, changes: &mut Vec<String>) {
        let mut remaining: HashMap<_, _> = self.areas.iter().map(|area| (&area.name, area)).collect();
        for area in &next.areas {
            match remaining.remove(&area.name) {
                None => changes.push(format!("add area {:?}", area.name)),
                Some(previous) if previous != area => {
                    changes.push(format!("change the polygon of area {:?}", area.name))
                }
                Some(_) => {}
            }
        }
        let removed = self.areas.iter().filter(|area| remaining.contains_key(&area.name));
        changes.extend(removed.map(|area| format!("remove area {:?}", area.name)));
    }
}

fn list_member_changes(previous: Option<&MemberEntry>, next: Option<&MemberEntry>, changes: &mut Vec<String>) {
    let is_same_node = previous.zip(next).is_some_and(|(previous, next)| previous.name == next.name);
    if let Some(previous) = previous.filter(|_| !is_same_node) {
        changes.push(format!("remove node {:?}", previous.name));
    }
    let Some(next @ MemberEntry { name, address, .. }) = next else { return };
    let previous = previous.filter(|_| is_same_node);
    match previous {
        None => changes.push(format!("add {} {name:?}", format!("{:?}", next.to_member().role).to_lowercase())),
        Some(previous) => {
            if previous.keys.last() != next.keys.last() {
                changes.push(format!("replace the key of {name:?}"));
            } else if previous.keys.len() != next.keys.len() {
                changes.push(format!("change the replaced keys of {name:?}"));
            }
            for entry in &next.displaced {
                let is_listed = |key| previous.find_displaced_name(key).is_some();
                if !entry.keys.iter().all(is_listed) {
                    changes
                        .push(format!("keep the observations of {:?} valid under the index of {name:?}", entry.name));
                }
                let earlier = previous.displaced.iter().find(|earlier| earlier.name == entry.name);
                changes.extend(describe_revocation(
                    &entry.name,
                    earlier.and_then(|it| it.revoked_from),
                    entry.revoked_from,
                ));
            }
            if previous.address != *address {
                changes.push(format!("change the address of {name:?} from {:?} to {address:?}", previous.address));
            }
        }
    }
    changes.extend(describe_revocation(name, previous.and_then(|previous| previous.revoked_from), next.revoked_from));
}

/// Returns `None` if the two cutoffs are equal.
fn describe_revocation(name: &str, previous: Option<Timestamp>, next: Option<Timestamp>) -> Option<String> {
    (previous != next).then(|| match next {
        Some(cutoff) => format!("revoke {name:?} with cutoff {}", format_time(cutoff)),
        None => format!("undo the revocation of {name:?}"),
    })
}

fn describe_kind(entry: &KindEntry) -> String {
    let kind = entry.clone().into_kind();
    let max_history = kind.max_history_s.map_or("unlimited".into(), |value| value.to_string());
    format!(
        "weight {}, half_life_s {}, distinct {}, max_age_s {}, max_history_s {max_history}",
        kind.weight, kind.half_life_s, kind.is_distinct, kind.max_age_s
    )
}

/// Returns RFC 3339, with a fraction of a second only if there is one.
pub fn format_time(time: Timestamp) -> String {
    jiff::Timestamp::from_millisecond(time).map_or_else(|_| format!("{time} ms"), |time| time.to_string())
}
