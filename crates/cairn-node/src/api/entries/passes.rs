//! The passes that robots have reported, and those of which a station should have heard and has not.

use std::collections::BTreeMap;

use cairn_client::{PassBytes, ReportedPass, RobotPasses};
use cairn_core::status::HEALTH_PERIOD_MS;
use cairn_model::Timestamp;
use cairn_model::field_report::{PassReport, to_seconds};
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::plan::{Contact, ContactPlan};

use super::monitor::FleetLog;
use crate::api::convert::{convert_time, get_node_name};

/// With one pass in ten failing, one pass in a thousand completes such a run. deploy/alerts.yml has the same number.
const WARNING_PASS_COUNT: usize = 3;
const NAMED_ROBOT_COUNT: usize = 10;

/// By robot: the planned passes in which it would have signed a newer report of health than this station has, and whose peer
/// has reported since. That peer would have brought the robot's report too, so neither a dead satellite nor a failed pass
/// over a station counts.
pub type UnreportedPasses = BTreeMap<NodeId, usize>;

/// `find_report_time` returns the time of a node's last report of health.
pub fn count_unreported_passes(
    fleet: &Fleet,
    plan: &ContactPlan,
    find_report_time: impl Fn(NodeId) -> Option<Timestamp>,
    now: Timestamp,
) -> UnreportedPasses {
    let count_passes = |robot| {
        let due_at = find_report_time(robot)?.saturating_add(HEALTH_PERIOD_MS);
        let is_unreported = |contact: &&Contact| {
            let peer = contact.get_peer(robot);
            contact.start_at >= due_at
                && fleet.get_role(peer).is_some_and(|role| role != Role::Robot)
                && find_report_time(peer) > Some(contact.end_at)
        };
        Some((robot, plan.iter_contacts(robot, due_at, now).filter(is_unreported).count()))
    };
    fleet.iter_role(Role::Robot).filter_map(count_passes).collect()
}

/// Returns the warning of a station's status.
pub fn describe_silent_robots(fleet: &Fleet, unreported: &UnreportedPasses) -> Option<String> {
    let silent = unreported.iter().filter(|(_, count)| **count >= WARNING_PASS_COUNT);
    let mut names = Vec::from_iter(silent.map(|(robot, _)| get_node_name(fleet, *robot)));
    let other_count = names.split_off(names.len().min(NAMED_ROBOT_COUNT)).len();
    let others = if other_count > 0 { format!(" and {other_count} more") } else { String::new() };
    (!names.is_empty()).then(|| {
        format!(
            "no report of {}{others} for {WARNING_PASS_COUNT} or more planned passes; see `cairn passes`",
            names.join(", ")
        )
    })
}

pub fn sum_bytes(parts: impl Iterator<Item = PassBytes>) -> PassBytes {
    parts.fold(PassBytes::default(), |sum, part| PassBytes {
        planned_up_bytes: sum.planned_up_bytes.saturating_add(part.planned_up_bytes),
        planned_down_bytes: sum.planned_down_bytes.saturating_add(part.planned_down_bytes),
        uploaded_bytes: sum.uploaded_bytes.saturating_add(part.uploaded_bytes),
        downloaded_bytes: sum.downloaded_bytes.saturating_add(part.downloaded_bytes),
    })
}

/// Returns the part of `pass` until `reported_at`, so that the real bytes of an open one compare with what was planned so far.
fn clip_pass(pass: &PassReport, reported_at: Timestamp) -> PassReport {
    let duration_s = pass.duration_s.min(to_seconds(reported_at.saturating_sub(pass.start_at)));
    let share = if duration_s == pass.duration_s { 1.0 } else { f64::from(duration_s) / f64::from(pass.duration_s) };
    let [planned_up_bytes, planned_down_bytes] =
        [pass.planned_up_bytes, pass.planned_down_bytes].map(|bytes| Some((share * bytes? as f64) as u64));
    PassReport { duration_s, planned_up_bytes, planned_down_bytes, ..*pass }
}

fn convert_bytes(pass: &PassReport) -> PassBytes {
    PassBytes {
        planned_up_bytes: pass.planned_up_bytes.unwrap_or(0),
        planned_down_bytes: pass.planned_down_bytes.unwrap_or(0),
        uploaded_bytes: pass.uploaded_bytes,
        downloaded_bytes: pass.downloaded_bytes,
    }
}

pub fn summarize_passes(
    fleet: &Fleet,
    log: &FleetLog,
    unreported: &UnreportedPasses,
    robot: NodeId,
    lists_passes: bool,
) -> RobotPasses {
    let report = log.reports.get(&robot).map(|(_, report)| report);
    let passes = Vec::from_iter(
        report.iter().flat_map(|report| report.passes.iter().map(|pass| clip_pass(pass, report.reported_at))),
    );
    let convert_pass = |pass: &PassReport| ReportedPass {
        peer: get_node_name(fleet, NodeId(pass.peer as u16)),
        start_at: convert_time(pass.start_at),
        end_at: convert_time(pass.get_end()),
        planned: pass.planned_up_bytes.is_some(),
        missed: pass.is_missed,
        bytes: convert_bytes(pass),
    };
    RobotPasses {
        robot: get_node_name(fleet, robot),
        reported_at: report.map(|report| convert_time(report.reported_at)),
        pass_count: passes.len(),
        missed_count: passes.iter().filter(|pass| pass.is_missed).count(),
        unreported_count: unreported.get(&robot).copied().unwrap_or(0),
        bytes: sum_bytes(passes.iter().map(convert_bytes)),
        passes: passes.iter().rev().filter(|_| lists_passes).map(convert_pass).collect(),
    }
}
