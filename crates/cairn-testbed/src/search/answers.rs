//! Compares answers with the disks, by true capture times and with none of the product's ranking code.
//!
//! An answer lists nothing that is not on the robot's disk and nothing retracted, and has the best observation of each
//! kind and cell, apart from those that an unreadable payload displaces or that the robot's clock puts in the future.
//! After the faults, each robot declares an area and enters it at the end of the run. If its downlink was idle for four
//! cycles by then, it must have what the archive has of that area.

use std::collections::BTreeMap;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::{Cell, compute_coverage};
use cairn_model::value::KindId;
use roaring::{MultiOps, RoaringBitmap};

use super::Finding;
use super::fleet::AMPLE_STORAGE_BYTES;
use super::permanent::is_disabled;
use crate::run::Answer;
use crate::scenario::{Fault, FaultKind, Scenario, Visit};
use crate::simulator::Simulation;

/// An answer's best value of a cell may be this share of the best on the disk, which allows for rounding.
const MIN_LISTED_SHARE: f64 = 0.99;
/// An observation is worth delivering if the robot's best of one of its cells has less than this share of its value.
const MIN_DELIVERED_SHARE: f64 = 0.5;
/// The same needs this share of the value of a fresh observation of importance 1.
const MIN_VALUE_SHARE: f64 = 0.1;
/// A larger observation may need more passes, or more of a small satellite, than a trial has left.
const MAX_DELIVERED_BYTES: u32 = 2_200_000;
/// An intent is starved if its robot got no payload for this long, although the stations had one for it.
const STARVATION_CYCLES: f64 = 4.0;

pub fn list_wrong_answers(scenario: &Scenario, simulation: &Simulation) -> Vec<Finding> {
    let mut findings = Vec::new();
    for (visit_index, intact, unreadable) in simulation.nodes.iter().flat_map(|summary| &summary.intact_at_entries) {
        let visit = &scenario.visits[*visit_index as usize];
        let Some(answer) = simulation.run.find_answer(*visit_index as usize) else { continue };
        let entry = Entry { scenario, visit, answer, unreadable, time_s: visit.entry_s.unwrap_or_default() };
        if entry.has_fault(visit.robot, entry.time_s, |kind| kind == FaultKind::OldManifest) {
            continue;
        }
        let mut add_finding = |rule, observation: Option<u32>| {
            let describe =
                |index| format!("visit {visit_index} of {}: observation {index}", scenario.get_name(visit.robot));
            findings.extend(observation.map(|index| Finding { rule, example: describe(index) }));
        };
        add_finding("answer lists what is not on the disk", entry.iter_listed().find(|index| !intact.contains(*index)));
        let is_retracted = |index: &u32| entry.is_retracted(*index);
        add_finding("answer lists a retracted observation", entry.iter_listed().find(is_retracted));
        // A capture that the robot's clock puts in the future ranks lower on purpose.
        let clock_s = entry.compute_earliest_clock_s();
        let is_past = |index: &u32| scenario.observations[*index as usize].time_s <= clock_s;
        let better = entry.find_better(&intact.iter().filter(is_past).collect(), MIN_LISTED_SHARE);
        add_finding("answer omits a better observation on the disk", better);
        add_finding("intent starved while the archive could serve it", entry.find_starved(simulation));
    }
    findings
}

struct Entry<'a> {
    scenario: &'a Scenario,
    visit: &'a Visit,
    answer: &'a Answer,
    /// A client whose fetch fails asks again, and only that answer has what these payloads have displaced.
    unreadable: &'a RoaringBitmap,
    time_s: f64,
}

impl Entry<'_> {
    fn iter_listed(&self) -> impl Iterator<Item = u32> {
        self.answer.observations.iter().copied()
    }

    fn has_fault(&self, node: NodeId, time_s: f64, is_selected: impl Fn(FaultKind) -> bool) -> bool {
        // A put is stored a moment after its capture.
        let period_s = time_s..time_s + 1.0;
        self.scenario
            .faults
            .iter()
            .any(|fault| fault.node == node && is_selected(fault.kind) && fault.overlaps_period(&period_s))
    }

    /// Returns what the robot's clock read at the query, without the faults that put it ahead.
    fn compute_earliest_clock_s(&self) -> f64 {
        let is_active =
            |fault: &&Fault| fault.node == self.visit.robot && fault.overlaps_period(&(self.time_s..self.time_s));
        let offsets_s = self.scenario.faults.iter().filter(is_active).map(|fault| match fault.kind {
            FaultKind::ClockSkew { offset_s } => offset_s.min(0.0),
            _ => 0.0,
        });
        self.time_s + offsets_s.sum::<f64>()
    }

    fn is_retracted(&self, index: u32) -> bool {
        self.scenario.is_retracted(&self.scenario.observations[index as usize], self.time_s)
    }

    /// Returns the value of the observation at `index`, as a share of its kind's weight.
    fn compute_value_share(&self, index: u32) -> f64 {
        let observation = &self.scenario.observations[index as usize];
        let kind = &self.scenario.settings.model.kinds[usize::from(observation.kind.0)];
        kind.compute_value(observation.importance.into(), self.time_s - observation.time_s) / kind.weight
    }

    /// Returns the kind of the observation at `index` with each cell of the area that it covers.
    fn list_slots(&self, index: u32) -> Vec<(KindId, Cell)> {
        let (observation, region) =
            (&self.scenario.observations[index as usize], self.scenario.areas[self.visit.area].get_region());
        let resolution = self.scenario.settings.model.resolution;
        let cells = compute_coverage(observation.position, observation.radius_m.into(), resolution);
        cells.iter().filter(|cell| region.contains(*cell)).map(|cell| (observation.kind, cell)).collect()
    }

    /// Returns one of `candidates` that covers a cell in which the answer has less than `min_share` of its value.
    fn find_better(&self, candidates: &RoaringBitmap, min_share: f64) -> Option<u32> {
        let mut best_shares = BTreeMap::new();
        for index in self.iter_listed().chain(self.unreadable) {
            for slot in self.list_slots(index) {
                let best_share = best_shares.entry(slot).or_insert(0.0);
                *best_share = self.compute_value_share(index).max(*best_share);
            }
        }
        candidates.iter().filter(|index| !self.is_retracted(*index)).find(|index| {
            let required_share = min_share * self.compute_value_share(*index);
            self.list_slots(*index).iter().any(|slot| best_shares.get(slot).is_none_or(|share| *share < required_share))
        })
    }

    /// Returns an archived observation that the answer lacks, although the intent was declared in good time, no fault
    /// was active, and the robot had room and an idle downlink.
    fn find_starved(&self, simulation: &Simulation) -> Option<u32> {
        let (scenario, robot) = (self.scenario, self.visit.robot);
        let idle_s = self.time_s - STARVATION_CYCLES * scenario.settings.cycle_s..self.time_s;
        let settled_s = idle_s.start - STARVATION_CYCLES * scenario.settings.cycle_s;
        let is_harmless =
            |fault: &Fault| fault.end_s.is_none() && (is_disabled(scenario, fault.node) || fault.is_fleet_wide());
        let has_download = simulation.run.links.iter().any(|link| {
            let contact = &scenario.contacts[link.contact as usize];
            link.sender != robot
                && contact.has_node(robot)
                && contact.end_s > idle_s.start
                && link.new_payload_bytes > 0
        });
        if self.visit.notice?.declared_s > settled_s
            || has_download
            || scenario.nodes[robot.index()].storage_bytes < AMPLE_STORAGE_BYTES
            || scenario.faults.iter().any(|fault| fault.get_period().end > settled_s && !is_harmless(fault))
        {
            return None;
        }
        let stations = scenario.iter_role(Role::Station).map(|station| &simulation.nodes[station.index()]);
        let archived =
            stations.filter(|summary| summary.status.is_some()).map(|summary| &summary.intact).intersection();
        let deliverable = archived.iter().filter(|index| {
            let observation = &scenario.observations[*index as usize];
            simulation.run.outcomes[*index as usize].saved.to_seconds() < settled_s
                && observation.size_bytes <= MAX_DELIVERED_BYTES
                && self.compute_value_share(*index) > MIN_VALUE_SHARE
        });
        self.find_better(&deliverable.collect(), MIN_DELIVERED_SHARE)
    }
}
