//! Promise 3: a running node answers every query at once, with the true capture time and source of each item.
//!
//! - Every entry of a running robot has an answer, within 5 s of real time.
//! - Each listed observation has its true capture time and source, and the robot had stored its whole payload.
//! - Each `complete_through` is true: the answer lists every observation of the area and kind, captured after
//!   `complete_since`, whose header or payload the named station held then. The time may be ahead only by a lead that
//!   the station's clock has had, and that the answering robot's still has, or whose correction a satellite or robot
//!   could have missed. The guarantee is stricter, but the checker does not know a claim's path.
//! - Each claim covers the hazards that were saved before its `complete_through`, with the exceptions in `run/saved_hazards.rs`.

use super::{Input, Verdict};
use crate::run::MismatchKind;

pub const OMITTED_HAZARD_RULE: &str = "claim omits a saved hazard";
/// In real time. It separates a query that waited for a link from one that was slow on a busy machine.
const MAX_QUERY_LATENCY_MS: f64 = 5000.0;

pub(super) fn validate_run(input: &Input<'_>) -> Verdict {
    let mut verdict = input.create_verdict("the capture times and sources in answers (no mismatches.csv)");
    for (index, visit) in input.scenario.visits.iter().enumerate() {
        let Some(entry_s) = visit.entry_s.filter(|time_s| *time_s < input.scenario.settings.duration_s) else {
            continue;
        };
        let describe_entry =
            || format!("visit {index} of {} at entry_s {entry_s}", input.scenario.get_name(visit.robot));
        verdict.checked_count += 1;
        let Some(answer) = input.run.find_answer(index) else {
            let is_running = input.availability.is_running(visit.robot, entry_s, input.tolerance_s);
            verdict.reject_if(is_running, "entry without an answer", describe_entry);
            continue;
        };
        let latency_ms = answer.latency_ms.unwrap_or(0.0);
        // A pause that begins while the query is in progress is not the node's delay.
        let half_latency_s = latency_ms / 2000.0 * input.run.settings.speed;
        let is_blocked = latency_ms > MAX_QUERY_LATENCY_MS
            && input.availability.is_running(visit.robot, entry_s + half_latency_s, half_latency_s);
        verdict.reject_if(is_blocked, "answer after 5 s", || format!("{}: latency_ms {latency_ms}", describe_entry()));
    }
    for mismatch in &input.evidence.mismatches {
        let rule = match mismatch.kind {
            MismatchKind::Payload => continue,
            MismatchKind::CaptureTime => "answer with a wrong capture time",
            MismatchKind::Source => "answer with a wrong source",
            MismatchKind::UnknownId => "answer with an id that no client put",
            MismatchKind::NotStored => "answer with an observation that the robot had not stored",
            MismatchKind::FalseCompleteness => "answer with a false complete_through",
            MismatchKind::OmittedHazard => OMITTED_HAZARD_RULE,
        };
        verdict.reject_if(true, rule, || input.describe_mismatch(mismatch));
    }
    verdict
}
