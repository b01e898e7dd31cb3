//! One validator per promise, and one for the consistency of a run's files.
//!
//! Times from different processes are compared with a *tolerance* of 1 s, or a quarter of `--speed` if that is more.

mod beams;
mod capacity;
mod consistency;
mod deadline;
mod first_payload_deadline;
mod header_trace;
mod never_blocked;
mod never_lost;
mod replication_deadline;
mod residual;
mod saved;
mod verdict;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use cairn_model::fleet::{NodeId, Role};
use rayon::prelude::*;

pub use first_payload_deadline::FIRST_PAYLOAD_LIMIT_S;
pub use never_blocked::OMITTED_HAZARD_RULE;
pub use never_lost::{FINAL_LOSS_RULE, OVERDUE_LOSS_RULE, ROUTED_LOSS_RULE};
pub use replication_deadline::REPLICATION_DEADLINE_RULE;
pub use residual::RESIDUAL_DEADLINE_RULE;
pub(crate) use verdict::MAX_ROUTED_VIOLATION_COUNT;
pub use verdict::{Promise, Verdict, Verdicts, Violations};

use self::deadline::Deadlines;
use crate::run::{Evidence, Mismatch, Run, StoredCopy, Time, find_rows};
use crate::scenario::{Availability, Fault, Scenario};

pub fn check_run(scenario: &Scenario, run: &Run) -> Verdicts {
    validate_input(&Input::new(scenario, run))
}

/// As [`check_run`], for random scenarios. Deadlines that ignore capacity apply only over the nodes and pairs that could
/// carry everything captured, and promise 4 only where the link can carry a handshake.
pub fn check_run_within_capacity(scenario: &Scenario, run: &Run) -> Verdicts {
    validate_input(&Input { excuses_overload: true, ..Input::new(scenario, run) })
}

fn validate_input(input: &Input<'_>) -> Verdicts {
    let mut promises: BTreeMap<_, _> =
        Promise::ALL.into_par_iter().map(|promise| (promise, input.validate_promise(promise))).collect();
    // A missed deadline of an observation that ends without a copy is a loss.
    for rule in [OVERDUE_LOSS_RULE, ROUTED_LOSS_RULE] {
        let losses = promises.entry(Promise::TwoCycles).or_default().violations.remove_entry(rule);
        promises.entry(Promise::NeverLost).or_default().violations.extend(losses);
    }
    Verdicts { promises, consistency: consistency::validate_run(input) }
}

/// What every validator reads.
struct Input<'a> {
    scenario: &'a Scenario,
    run: &'a Run,
    /// Empty if the run has none.
    evidence: &'a Evidence,
    availability: Availability<'a>,
    deadlines: Deadlines,
    /// Over the contacts among stations and satellites only.
    relay_deadlines: Deadlines,
    tolerance_s: f64,
    excuses_overload: bool,
}

impl<'a> Input<'a> {
    fn new(scenario: &'a Scenario, run: &'a Run) -> Self {
        static NO_EVIDENCE: LazyLock<Evidence> = LazyLock::new(Evidence::default);
        let evidence = run.evidence.as_ref().unwrap_or(&NO_EVIDENCE);
        let availability = Availability::new(scenario, &evidence.downtime);
        let deadlines = Deadlines::new(scenario, &availability);
        let relay_deadlines = deadlines.restrict_routes(|contact| {
            ![contact.node_a, contact.node_b].map(|node| scenario.get_role(node)).contains(&Role::Robot)
        });
        Self {
            scenario,
            run,
            evidence,
            availability,
            deadlines,
            relay_deadlines,
            tolerance_s: run.settings.get_tolerance_s(),
            excuses_overload: false,
        }
    }

    fn validate_promise(&self, promise: Promise) -> Verdict {
        match promise {
            Promise::Saved => saved::validate_run(self),
            Promise::NeverLost => never_lost::validate_run(self),
            Promise::NeverBlocked => never_blocked::validate_run(self),
            Promise::TwentySeconds => first_payload_deadline::validate_run(self),
            Promise::TwoCycles => replication_deadline::validate_run(self),
        }
    }

    /// Returns an empty verdict. `needs_evidence` describes what cannot be checked on a run without [`Evidence`].
    fn create_verdict(&self, needs_evidence: &str) -> Verdict {
        let unchecked = self.run.evidence.is_none().then(|| needs_evidence.to_owned());
        Verdict { unchecked: unchecked.into_iter().collect(), ..Verdict::default() }
    }

    /// Returns the missed deadline, counted from `from`, that `find_missed` finds in `deadlines`, unless overload excuses it.
    fn excuse_overload(
        &self,
        deadlines: &Deadlines,
        from: Time,
        find_missed: impl Fn(&Deadlines) -> Option<Time>,
    ) -> Option<Time> {
        let deadline = find_missed(deadlines)?;
        if !self.excuses_overload {
            return Some(deadline);
        }
        let load = capacity::Load::new(self, from, deadline);
        find_missed(&deadlines.restrict_routes(|contact| load.fits_contact(contact)))
    }

    fn find_copies(&self, observation: u32) -> &[StoredCopy] {
        find_rows(&self.evidence.copies, observation, |copy| copy.observation)
    }

    /// Returns the faults that can account for the loss of `copy`.
    fn iter_loss_causes(&self, copy: &StoredCopy) -> impl Iterator<Item = &Fault> {
        self.availability.get_faults(copy.node).iter().copied().filter(|fault| {
            fault.can_destroy(copy.stored.to_seconds(), self.tolerance_s)
                && fault.start_s <= copy.removed.to_seconds() + self.tolerance_s
        })
    }

    fn describe_copy(&self, copy: &StoredCopy) -> String {
        let (name, stored_s, removed_s) =
            (self.scenario.get_name(copy.node), copy.stored.to_seconds(), copy.removed.to_seconds());
        format!("observation {} at {name}: stored_s {stored_s}, removed_s {removed_s}", copy.observation)
    }

    fn describe_mismatch(&self, mismatch: &Mismatch) -> String {
        let subject = mismatch.observation.map_or("an id".to_owned(), |index| format!("observation {index}"));
        format!("{subject} from {} at time_s {:.3}", self.scenario.get_name(mismatch.node), mismatch.time_s)
    }

    fn describe_link(&self, contact: u32, sender: NodeId) -> String {
        let receiver = self.scenario.contacts[contact as usize].get_peer(sender);
        format!("contact {contact} from {} to {}", self.scenario.get_name(sender), self.scenario.get_name(receiver))
    }
}
