//! What a root says about the parts of its manifest that decide which hazards an answer lists.
//!
//! The root travels first, and its pages may be on one robot between passes. **A node that lacks a page makes and states no claim if
//! that page can add a hazard, and goes on otherwise.** It compares the root's rules with those that it applies, so the result depends
//! neither on how many manifests it has missed, nor on which copy of the operator's directory has signed them.
//!
//! | Section | Can add a hazard | Cannot |
//! | --- | --- | --- |
//! | Members | A new station; any change of a robot's revocation | Other nodes, keys, addresses |
//! | Settings | A kind that is new or becomes distinct, a longer `max_history_s`, a lower `max_unheard_stations`, an undone confirmation | The reverse changes; weights, half-lives, header formats |
//! | Retractions | An undo; the retraction of a correction | The retraction of anything else, if the root lists it |
//! | Areas | A redrawn area, or a removed one, which may have returned redrawn | A new area |

use std::cmp::Reverse;

use cairn_model::fleet::{Retractions, Role};
use cairn_model::value::Kind;
use prost::Message;

use super::{KindEntry, Manifest, RetractionTarget};
use crate::fleet::pages::Section;

/// About 600 bytes. A node that lacks an earlier retraction cannot tell it from an undo.
const MAX_LISTED_RETRACTION_COUNT: usize = 16;
const MAX_AREA_DIGEST_COUNT: usize = 8;

/// Tags and digests are frozen.
#[derive(Clone, PartialEq, Message)]
pub struct HazardRules {
    /// Revoked ones included.
    #[prost(uint32, tag = "1")]
    station_count: u32,
    #[prost(fixed64, tag = "2")]
    revocation_digest: u64,
    #[prost(message, repeated, tag = "3")]
    distinct_kinds: Vec<KindHistory>,
    #[prost(uint32, tag = "4")]
    max_unheard_stations: u32,
    #[prost(fixed64, tag = "5")]
    undone_confirmation_digest: u64,
    /// The latest retractions that are in force.
    #[prost(message, repeated, tag = "6")]
    listed_retractions: Vec<RetractionTarget>,
    /// Of the other retractions that are in force.
    #[prost(fixed64, tag = "7")]
    retraction_digest: u64,
    /// Of the present areas, and then of earlier sets to which those only add.
    #[prost(fixed64, repeated, tag = "8")]
    area_digests: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
struct KindHistory {
    #[prost(fixed64, tag = "1")]
    name_digest: u64,
    #[prost(double, optional, tag = "2")]
    max_history_s: Option<f64>,
}

impl KindHistory {
    fn includes(&self, other: &Self) -> bool {
        let [own_s, other_s] = [self, other].map(|kind| kind.max_history_s.unwrap_or(f64::INFINITY));
        self.name_digest == other.name_digest && own_s >= other_s
    }
}

/// What the pages that a node lacks mean for its answers.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum MissingChanges {
    /// They add no hazard, or there are none.
    #[default]
    Harmless,
    /// They add one only if these retractions cover a correction.
    Retractions(Retractions),
    MayAddHazard,
}

/// Returns a hash of `entries` that ignores their order.
fn compute_digest(entries: impl IntoIterator<Item = impl AsRef<[u8]>>) -> u64 {
    let hash_entry = |entry: &[u8]| *blake3::hash(entry).as_bytes().first_chunk().expect("a hash has 32 bytes");
    entries.into_iter().map(|entry| u64::from_be_bytes(hash_entry(entry.as_ref()))).fold(0, u64::wrapping_add)
}

impl Manifest {
    /// `previous` has the rules of the root before this one, and the manifest that it listed.
    pub(in crate::fleet) fn build_hazard_rules(&self, previous: Option<(HazardRules, Self)>) -> HazardRules {
        let mut latest = Vec::from_iter(self.retractions.iter().filter(|retraction| !retraction.is_undone));
        latest.sort_by_key(|retraction| Reverse(retraction.change_number));
        let listed = latest.iter().take(MAX_LISTED_RETRACTION_COUNT).map(|retraction| retraction.target.clone());
        let mut rules = self.compute_hazard_rules(listed.collect());
        if let Some((HazardRules { area_digests, .. }, manifest)) = previous
            && area_digests.first() == Some(&manifest.compute_area_digest())
            && self.includes_areas(&manifest)
        {
            rules.area_digests.extend(area_digests);
            rules.area_digests.dedup();
            rules.area_digests.truncate(MAX_AREA_DIGEST_COUNT);
        }
        rules
    }

    fn compute_area_digest(&self) -> u64 {
        compute_digest(self.areas.iter().map(Message::encode_to_vec))
    }

    fn compute_hazard_rules(&self, listed_retractions: Vec<RetractionTarget>) -> HazardRules {
        let revocations = self.iter_revoked_sources().map(|source| {
            [&source.cutoff.to_be_bytes(), &source.revocation_number.to_be_bytes(), source.name.as_bytes()].concat()
        });
        let kinds = self.settings.kinds.iter().cloned().map(KindEntry::into_kind).filter(|kind| kind.is_distinct);
        let to_history =
            |Kind { name, max_history_s, .. }| KindHistory { name_digest: compute_digest([name]), max_history_s };
        let unlisted = self.iter_retracted().filter(|target| !listed_retractions.contains(target));
        HazardRules {
            station_count: self.members.iter().filter(|member| member.to_member().role == Role::Station).count() as u32,
            revocation_digest: compute_digest(revocations),
            distinct_kinds: kinds.map(to_history).collect(),
            max_unheard_stations: self.get_max_unheard_stations() as u32,
            undone_confirmation_digest: compute_digest(self.iter_undone_confirmations().map(Message::encode_to_vec)),
            retraction_digest: compute_digest(unlisted.map(Message::encode_to_vec)),
            area_digests: vec![self.compute_area_digest()],
            listed_retractions,
        }
    }

    /// Compares this manifest, which a node applies, with the `rules` of a root of whose `sections` it lacks pages.
    pub(in crate::fleet) fn classify_missing_changes(
        &self,
        rules: &HazardRules,
        sections: &[Section],
    ) -> MissingChanges {
        let own = self.compute_hazard_rules(rules.listed_retractions.clone());
        let may_add_hazard = |section: &Section| match section {
            Section::Members | Section::Revocations => {
                rules.station_count > own.station_count || rules.revocation_digest != own.revocation_digest
            }
            Section::Settings => {
                !rules.distinct_kinds.iter().all(|kind| own.distinct_kinds.iter().any(|other| other.includes(kind)))
                    || rules.max_unheard_stations < own.max_unheard_stations
                    || rules.undone_confirmation_digest != own.undone_confirmation_digest
            }
            Section::Retractions => rules.retraction_digest != own.retraction_digest,
            Section::Areas => !self.areas.is_empty() && !rules.area_digests.contains(&own.area_digests[0]),
            Section::Root | Section::Plan | Section::Delegation => false,
        };
        if sections.iter().any(may_add_hazard) {
            return MissingChanges::MayAddHazard;
        }
        let is_missing = |target: &&RetractionTarget| {
            sections.contains(&Section::Retractions) && !self.iter_retracted().any(|own| own == *target)
        };
        match self.resolve_retractions(rules.listed_retractions.iter().filter(is_missing)) {
            Ok(retractions) if retractions == Retractions::default() => MissingChanges::Harmless,
            Ok(retractions) if retractions.unconfirmed_sources.is_empty() => MissingChanges::Retractions(retractions),
            _ => MissingChanges::MayAddHazard,
        }
    }
}
