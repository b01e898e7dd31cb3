//! A scenario: a fleet, its contact schedule, its workload and its faults. `docs/scenarios.md` defines the files.
//!
//! Fields that end in `_s` are seconds from [`Settings::start_at`]. Contacts, observations and visits are identified by
//! their index, and a [`NodeId`] is an index into [`Scenario::nodes`].

mod availability;
mod fault;
mod membership;
mod read;
mod saving_bound;
mod settings;
mod write;

use cairn_model::fleet::{Area, Fleet, Member, NodeId, Retractions, Role};
use cairn_model::grid::Position;
use cairn_model::plan::{Beam, Beams, ContactPlan};
use cairn_model::value::KindId;
use cairn_operator::contacts::add_seconds;

pub use availability::Availability;
pub use cairn_operator::contacts::ContactRow;
pub use cairn_operator::nodes::NodeRow;
pub use fault::{Fault, FaultKind};
pub use saving_bound::{SavingBound, get_tail_count};
pub use settings::Settings;

/// About 46 days. Histories store times as 32-bit milliseconds.
pub const MAX_DURATION_S: f64 = cairn_operator::orbit::MAX_DURATION_S;
/// Histories store an observation's index in 28 bits.
pub const MAX_OBSERVATION_COUNT: usize = 1 << 28;

const OBSERVATION_COLUMNS: [&str; 8] =
    ["time_s", "robot", "kind", "lat", "lon", "radius_m", "importance", "size_bytes"];
const VISIT_COLUMNS: [&str; 6] = ["robot", "area", "declared_s", "expected_s", "entry_s", "probability?"];
const FAULT_COLUMNS: [&str; 6] = ["start_s", "end_s", "fault", "node", "peer", "value"];

#[derive(Clone, Debug)]
pub struct Scenario {
    pub settings: Settings,
    pub nodes: Vec<NodeRow>,
    /// Sorted by `start_s`.
    pub contacts: Vec<ContactRow>,
    pub beams: Beams,
    /// Sorted by `time_s`.
    pub observations: Vec<Observation>,
    pub areas: Vec<Area>,
    pub visits: Vec<Visit>,
    pub faults: Vec<Fault>,
}

/// One capture, in 32 bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Observation {
    pub time_s: f64,
    pub robot: NodeId,
    pub kind: KindId,
    pub position: Position,
    pub radius_m: f32,
    pub importance: f32,
    pub size_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Visit {
    pub robot: NodeId,
    /// An index into [`Scenario::areas`].
    pub area: usize,
    /// `None` for an entry without notice.
    pub notice: Option<Notice>,
    /// `None` for an abandoned plan, whose intent is withdrawn at `expected_s`.
    pub entry_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Notice {
    pub declared_s: f64,
    pub expected_s: f64,
    /// Passed on with the intent.
    pub probability: Option<f64>,
}

impl Scenario {
    pub fn get_name(&self, node: NodeId) -> &str {
        &self.nodes[node.index()].name
    }

    /// Returns whether a `retract` fault that is active at `time_s` covers `observation`.
    pub fn is_retracted(&self, observation: &Observation, time_s: f64) -> bool {
        let covers_capture = |fault: &Fault| match fault.kind {
            FaultKind::Retract { age_s } => (fault.start_s - age_s..fault.start_s).contains(&observation.time_s),
            _ => false,
        };
        let mut faults = self.faults.iter().filter(|fault| fault.get_period().contains(&time_s));
        faults.any(|fault| fault.node == observation.robot && covers_capture(fault))
    }

    pub fn get_role(&self, node: NodeId) -> Role {
        self.nodes[node.index()].role
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u16).map(NodeId)
    }

    pub fn iter_role(&self, role: Role) -> impl Iterator<Item = NodeId> + '_ {
        self.iter_nodes().filter(move |node| self.get_role(*node) == role)
    }

    /// Returns what nodes are told in advance. The fleet counts as created at the scenario's start.
    pub fn to_fleet(&self) -> Fleet {
        let to_member = |node: &NodeRow| Member { name: node.name.clone(), role: node.role, is_revoked: false };
        Fleet {
            created_at: self.settings.start_at,
            cycle_ms: add_seconds(0, self.settings.cycle_s),
            nodes: self.nodes.iter().map(to_member).collect(),
            model: self.settings.model.clone(),
            areas: self.areas.iter().cloned().collect(),
            retractions: Retractions::default(),
            header_format: cairn_model::header_codec::GROUPED_HEADER_FORMAT,
            max_unheard_stations: self.settings.max_unheard_stations,
            later_stations: self
                .iter_role(Role::Station)
                .filter(|node| self.find_enrolment_s(*node) > 0.0)
                .map(|node| (node, self.settings.max_unheard_stations))
                .collect(),
            manifest_number: 0,
            claim_blocker: None,
        }
    }

    /// Returns the plan that nodes are given: the contacts with `is_published`, and the beams.
    pub fn to_published_plan(&self) -> ContactPlan {
        let published = self.contacts.iter().filter(|contact| contact.is_published);
        let contacts = published.map(|contact| contact.to_contact(self.settings.start_at));
        ContactPlan::new(contacts.collect()).with_beams(self.beams.clone())
    }

    /// Returns the beam that carries what `sender` sends to `receiver`, if one does.
    pub fn find_beam(&self, sender: NodeId, receiver: NodeId) -> Option<Beam> {
        self.beams.get(&sender).copied().filter(|_| self.get_role(receiver) == Role::Robot)
    }

    /// Returns the most that `sender` can average over `contact`: the contact's rate, or that of a slower beam.
    pub fn get_peak_rate_bps(&self, contact: &ContactRow, sender: NodeId) -> u64 {
        let beam_bps = self.find_beam(sender, contact.get_peer(sender)).map_or(u64::MAX, |beam| beam.down_bps);
        contact.get_rate_bps(sender).min(beam_bps)
    }

    /// Returns every contact, published or not, at the same index as in [`Self::contacts`].
    pub fn to_contact_plan(&self) -> ContactPlan {
        ContactPlan::new(self.contacts.iter().map(|contact| contact.to_contact(self.settings.start_at)).collect())
    }
}
