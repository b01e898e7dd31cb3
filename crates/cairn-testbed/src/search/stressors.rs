//! The rarer and larger events of a trial: what operators do, and failures beyond single faults.

use cairn_model::fleet::Role;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::faults::{Site, choose_duration_s, choose_role, choose_site};
use super::permanent::{add_permanent_fault, can_spare_node};
use crate::scenario::{ContactRow, Fault, FaultKind, Notice, Scenario, Visit};

const MAX_STRESSOR_COUNT: usize = 3;
const HOUR_S: f64 = 3600.0;
const YEAR_S: f64 = 365.0 * 24.0 * HOUR_S;
/// Every temporary fault has ended this many cycles after the last one started.
const SETTLING_CYCLES: f64 = 3.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Stressor {
    /// One node restarts 100 to 400 times
    Restarts,
    /// A large part of a store, or all of it, is corrupt
    MassCorruption,
    /// A node restarts without some of its payloads
    LostFiles,
    /// Every read fails for a time
    ReadErrors,
    /// A file system fills before the quota
    FullDisk,
    /// Clocks are wrong by hours or years
    WrongClocks,
    /// Nodes get plans that are shifted, expired or far in the future
    PlanChanges,
    /// Kinds and areas are added, observations retracted, and a node revoked
    ManifestChanges,
    /// Robots declare and withdraw many intents
    IntentChanges,
    /// Stations lose data during another fault: a wrong clock, corruption, a full disk, or another station's loss
    CombinedFaults,
    /// The clocks of all nodes of one role are wrong by the same amount
    SharedClocks,
    /// A satellite or station stays full, unreadable, dead or without a downlink until the end
    PermanentFaults,
    /// A robot or satellite restarts after each of its contacts until the end
    RestartsBetweenPasses,
    /// A pair of nodes is linked throughout the run, beside their other contacts
    LastingLinks,
    /// Robots share their satellites' downlinks: in a quarter of the trials, or in all if this is the only stressor
    Beams,
    /// Up to 12 stations in separate regions, whose partitions hide deaths, wipes, enrolments and revocations: in two trials
    /// of five, or in all if this is the only stressor
    Claims,
}

impl Stressor {
    /// Returns whether a trial has this stressor, which changes its fleet: always if it is the only one of `stressors`,
    /// and otherwise with `probability`.
    pub(super) fn is_drawn(self, stressors: &[Self], probability: f64, random: &mut impl Rng) -> bool {
        stressors.contains(&self) && random.random_bool(if stressors.len() == 1 { 1.0 } else { probability })
    }
}

/// Adds up to [`MAX_STRESSOR_COUNT`] of `stressors`, which start before `until_s`.
pub fn add_stressors(scenario: &mut Scenario, stressors: &[Stressor], until_s: f64, random: &mut impl Rng) {
    if stressors.is_empty() {
        return;
    }
    // These are part of the fleet, which already has them.
    let stressors =
        Vec::from_iter(stressors.iter().copied().filter(|it| ![Stressor::Beams, Stressor::Claims].contains(it)));
    let stressor_count = random.random_range(0..=MAX_STRESSOR_COUNT);
    let selected: Vec<_> = stressors.sample(random, stressor_count).copied().collect();
    let mut injector = Injector { scenario, until_s, random };
    for stressor in selected {
        match stressor {
            Stressor::Restarts => injector.add_restarts(),
            Stressor::MassCorruption => {
                injector.add_faults(3, |random| FaultKind::Corrupt { payload_count: random.random_range(20..=400) })
            }
            Stressor::LostFiles => injector.add_faults(4, |random| FaultKind::LostFiles {
                payload_count: random.random_range(0.0..8.0_f64).exp2() as u32,
            }),
            Stressor::ReadErrors => injector.add_faults(6, |_| FaultKind::ReadError),
            Stressor::FullDisk => injector.add_faults(6, |random| FaultKind::DiskFull {
                free_bytes: random.random_range(10.0..24.0_f64).exp2() as u64,
            }),
            Stressor::WrongClocks => injector.add_faults(6, |random| FaultKind::ClockSkew {
                offset_s: choose_offset_s(&[48.0 * HOUR_S, 50.0 * YEAR_S], random),
            }),
            Stressor::PlanChanges => injector.add_faults(8, |random| FaultKind::PlanShift {
                offset_s: choose_offset_s(&[120.0, HOUR_S, 50.0 * YEAR_S], random),
            }),
            Stressor::ManifestChanges => injector.add_manifest_changes(),
            Stressor::IntentChanges => injector.add_intents(),
            Stressor::CombinedFaults => injector.add_combined_faults(),
            Stressor::SharedClocks => injector.add_shared_clock_error(),
            Stressor::PermanentFaults => {
                for _ in 0..2 {
                    add_permanent_fault(injector.scenario, until_s, injector.random);
                }
            }
            Stressor::RestartsBetweenPasses => injector.add_restarts_between_passes(),
            Stressor::LastingLinks => injector.add_lasting_link(),
            Stressor::Beams | Stressor::Claims => {}
        }
    }
    injector.add_final_visits();
    scenario.faults.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
}

/// Returns a whole number of seconds of either sign, up to one of `limits_s`.
pub fn choose_offset_s(limits_s: &[f64], random: &mut impl Rng) -> f64 {
    let limit_s = limits_s[random.random_range(0..limits_s.len())];
    random.random_range(-limit_s..limit_s).round()
}

struct Injector<'a, R> {
    scenario: &'a mut Scenario,
    until_s: f64,
    random: &'a mut R,
}

impl<R: Rng> Injector<'_, R> {
    /// Adds from one to `max_count` temporary faults on any nodes.
    fn add_faults(&mut self, max_count: usize, generate_kind: impl Fn(&mut R) -> FaultKind) {
        for _ in 0..self.random.random_range(1..=max_count) {
            let (role, kind) = (choose_role(self.random), generate_kind(self.random));
            let fault = self.generate_fault(role, kind);
            self.scenario.faults.push(fault);
        }
    }

    fn generate_fault(&mut self, role: Role, kind: FaultKind) -> Fault {
        let Site { node, start_s, .. } = choose_site(self.scenario, role, self.until_s, self.random);
        Fault { start_s, end_s: Some(start_s + choose_duration_s(self.scenario, self.random)), node, kind }
    }

    fn add_combined_faults(&mut self) {
        for _ in 0..self.random.random_range(1..=3) {
            let age_s = choose_duration_s(self.scenario, self.random).ceil();
            let payload_count = self.random.random_range(1..=40);
            let losses = [FaultKind::Wipe, FaultKind::Rollback { age_s }, FaultKind::LostFiles { payload_count }];
            let kind = losses[self.random.random_range(0..losses.len())];
            let loss = self.generate_fault(Role::Station, kind);
            let skew = FaultKind::ClockSkew { offset_s: choose_offset_s(&[2.0 * HOUR_S, 50.0 * YEAR_S], self.random) };
            // The second fault lasts through the station's restart, and ends as early as any other fault.
            let latest_end_s = self.until_s + 3.0 * self.scenario.settings.cycle_s;
            let during = Fault { end_s: loss.end_s.map(|end_s| latest_end_s.min(end_s + age_s)), ..loss };
            let before = Fault { start_s: (loss.start_s - age_s).max(0.0), end_s: Some(loss.start_s + 0.1), ..loss };
            let second_faults = match self.random.random_range(0..6) {
                0 | 1 => vec![Fault { kind: skew, ..during }],
                // The restart signs a record under the wrong clock.
                2 => vec![
                    Fault { kind: skew, ..before },
                    Fault { kind: FaultKind::Kill, end_s: Some(before.start_s + 0.1), ..before },
                ],
                3 => vec![Fault { kind: FaultKind::Corrupt { payload_count }, ..before }],
                4 => vec![Fault { kind: FaultKind::DiskFull { free_bytes: 0 }, ..during }],
                _ => vec![Fault {
                    node: choose_site(self.scenario, Role::Station, self.until_s, self.random).node,
                    ..loss
                }],
            };
            self.scenario.faults.extend(second_faults.into_iter().chain([loss]));
        }
    }

    fn add_shared_clock_error(&mut self) {
        let offset_s = choose_offset_s(&[HOUR_S, 48.0 * HOUR_S, 50.0 * YEAR_S], self.random);
        let role = choose_role(self.random);
        let fault = self.generate_fault(role, FaultKind::ClockSkew { offset_s });
        let faults: Vec<_> = self.scenario.iter_role(role).map(|node| Fault { node, ..fault }).collect();
        self.scenario.faults.extend(faults);
    }

    fn add_restarts(&mut self) {
        let Site { node, .. } = choose_site(self.scenario, choose_role(self.random), self.until_s, self.random);
        for _ in 0..self.random.random_range(100..=400) {
            let start_s = self.random.random_range(0.0..self.until_s);
            let end_s = Some(start_s + self.random.random_range(0.1..3.0));
            self.scenario.faults.push(Fault { start_s, end_s, node, kind: FaultKind::Kill });
        }
    }

    fn add_restarts_between_passes(&mut self) {
        let role = if self.random.random_bool(0.5) { Role::Robot } else { Role::Satellite };
        let Site { node, .. } = choose_site(self.scenario, role, self.until_s, self.random);
        let Scenario { contacts, faults, settings, .. } = &mut *self.scenario;
        let starts_s = contacts.iter().filter(|contact| contact.has_node(node)).map(|contact| contact.end_s + 1.0);
        // The node runs at the final entry.
        let starts_s = starts_s.filter(|start_s| start_s + 10.0 < settings.duration_s);
        faults.extend(starts_s.map(|start_s| Fault {
            start_s,
            end_s: Some(start_s + 1.0),
            node,
            kind: FaultKind::Kill,
        }));
    }

    fn add_lasting_link(&mut self) {
        let Site { node, peer, .. } = choose_site(self.scenario, choose_role(self.random), self.until_s, self.random);
        let Scenario { contacts, settings, .. } = &mut *self.scenario;
        let passes: Vec<_> = contacts.extract_if(.., |row| row.has_node(node) && row.has_node(peer)).collect();
        contacts.insert(0, ContactRow { start_s: 0.0, end_s: settings.duration_s, ..passes[0] });
    }

    fn add_manifest_changes(&mut self) {
        // A manifest only gains kinds and areas, so a node has the old one from its start.
        for node in self.scenario.iter_nodes() {
            let end_s = Some(self.random.random_range(0.0..self.until_s));
            if self.random.random_bool(0.5) {
                self.scenario.faults.push(Fault { start_s: 0.0, end_s, node, kind: FaultKind::OldManifest });
            }
        }
        for _ in 0..self.random.random_range(0..=3) {
            let kind = FaultKind::Retract { age_s: self.random.random_range(0.0..self.until_s).ceil() };
            let mut fault = self.generate_fault(Role::Robot, kind);
            fault.end_s = fault.end_s.filter(|_| self.random.random_bool(0.5));
            self.scenario.faults.push(fault);
        }
        let role = choose_role(self.random);
        let revocation = Fault { end_s: None, ..self.generate_fault(role, FaultKind::Revoke) };
        if self.random.random_bool(0.5) && can_spare_node(self.scenario, revocation.node) {
            self.scenario.faults.push(revocation);
        }
    }

    fn add_intents(&mut self) {
        let robots: Vec<_> = self.scenario.iter_role(Role::Robot).collect();
        for _ in 0..self.random.random_range(10..=80) {
            let Site { node: robot, start_s, .. } = choose_site(self.scenario, Role::Robot, self.until_s, self.random);
            let expected_s = start_s + choose_duration_s(self.scenario, self.random);
            self.scenario.visits.push(Visit {
                robot: if self.random.random_bool(0.5) { robots[0] } else { robot },
                area: self.random.random_range(0..self.scenario.areas.len()),
                notice: Some(Notice { declared_s: start_s, expected_s, probability: None }),
                entry_s: self.random.random_bool(0.3).then_some(expected_s),
            });
        }
    }

    /// Each robot declares an area after the faults have ended, and enters it at the end of the run. Its answer shows
    /// whether any fault has left a node unable to deliver.
    fn add_final_visits(&mut self) {
        let settings = &self.scenario.settings;
        let declared_s = self.until_s + SETTLING_CYCLES * settings.cycle_s;
        let entry_s = settings.duration_s - 1.0;
        for robot in self.scenario.iter_role(Role::Robot).collect::<Vec<_>>() {
            let area = self.random.random_range(0..self.scenario.areas.len());
            let notice = Some(Notice { declared_s, expected_s: entry_s, probability: None });
            self.scenario.visits.push(Visit { robot, area, notice, entry_s: Some(entry_s) });
        }
    }
}
