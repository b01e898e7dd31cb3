//! The random faults of every trial: the eight kinds that a cluster can play too.

use cairn_model::fleet::{NodeId, Role};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};

use crate::scenario::{Fault, FaultKind, Scenario};

const MAX_FAULT_COUNT: usize = 30;

/// Returns faults that start before `until_s`. Each ends within three cycles, except that a clock may stay wrong.
pub fn generate_faults(scenario: &Scenario, until_s: f64, random: &mut impl Rng) -> Vec<Fault> {
    // Leaving kinds out lets the others occur often enough to interact.
    let kind_count = random.random_range(1..=8);
    let kind_indexes = rand::seq::index::sample(random, 8, kind_count).into_vec();
    (0..random.random_range(1..=MAX_FAULT_COUNT))
        .map(|index| generate_fault(scenario, kind_indexes[index % kind_count], until_s, random))
        .collect()
}

/// Where and when a fault strikes.
pub struct Site {
    pub node: NodeId,
    /// A node that `node` meets.
    pub peer: NodeId,
    pub start_s: f64,
}

/// Chooses a node of `role`, and a time before `until_s` that is usually within one of its contacts.
pub fn choose_site(scenario: &Scenario, role: Role, until_s: f64, random: &mut impl Rng) -> Site {
    let node = scenario.iter_role(role).choose(random).expect("a trial has nodes of every role");
    let contacts = scenario.contacts.iter().filter(|contact| contact.has_node(node) && contact.start_s < until_s);
    let contact = contacts.choose(random).expect("every node has a contact in every cycle");
    // Most state changes early in a contact.
    let start_s = match random.random_range(0..3) {
        0 => contact.start_s + random.random_range(0.0..4.0),
        1 => random.random_range(contact.start_s..contact.end_s.min(until_s)),
        _ => random.random_range(0.0..until_s),
    };
    Site { node, peer: contact.get_peer(node), start_s }
}

pub fn choose_role(random: &mut impl Rng) -> Role {
    [Role::Robot, Role::Satellite, Role::Station][random.random_range(0..3)]
}

/// Returns a duration from 0.4 s to three cycles.
pub fn choose_duration_s(scenario: &Scenario, random: &mut impl Rng) -> f64 {
    let cycle_s = scenario.settings.cycle_s;
    [4.0, 100.0, cycle_s, 3.0 * cycle_s][random.random_range(0..4)] * random.random_range(0.1..1.0)
}

fn generate_fault(scenario: &Scenario, kind_index: usize, until_s: f64, random: &mut impl Rng) -> Fault {
    let Site { node, peer, start_s } = choose_site(scenario, choose_role(random), until_s, random);
    let duration_s = choose_duration_s(scenario, random);
    let magnitude_s = choose_duration_s(scenario, random).ceil();
    let peer = random.random_bool(0.5).then_some(peer);
    let kind = match kind_index {
        0 => FaultKind::Kill,
        1 => FaultKind::Pause,
        2 => FaultKind::Wipe,
        3 => FaultKind::Rollback { age_s: magnitude_s },
        4 => FaultKind::LinkDown { peer },
        5 => FaultKind::LinkSlow { peer, rate_factor: random.random_range(0.1..0.6) },
        6 => {
            let offsets_s = [magnitude_s, -magnitude_s, 600.0, -600.0, 3e7, scenario.settings.to_seconds(0)];
            FaultKind::ClockSkew { offset_s: *offsets_s.choose(random).expect("the array is not empty") }
        }
        _ => FaultKind::Corrupt { payload_count: random.random_range(1..=8) },
    };
    let is_permanent = matches!(kind, FaultKind::ClockSkew { .. }) && random.random_bool(0.1);
    Fault { start_s, end_s: (!is_permanent).then_some(start_s + duration_s), node, kind }
}
