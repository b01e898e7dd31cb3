//! The warnings in a node's status that point to a mistake in the manifest or the plan.

use cairn_model::Timestamp;
use cairn_model::fleet::{ClaimBlocker, NodeId, Role};

use super::convert::get_node_name;
use crate::fleet::manifest::format_time;
use crate::{Refusal, Snapshot};

const PLAN_WARNING_HOURS: i64 = 48;

pub fn list_operator_warnings(snapshot: &Snapshot, node: NodeId, now: Timestamp) -> Vec<String> {
    let fleet = &snapshot.fleet;
    let mut warnings = Vec::from_iter(find_plan_warning(snapshot, node, now));
    if let Some(Refusal { peer, refused_at, reason }) = &snapshot.last_refusal {
        let (peer, time) = (get_node_name(fleet, *peer), format_time(*refused_at));
        warnings.push(format!("{peer:?} refused a link at {time}: {reason}"));
    }
    warnings.extend(snapshot.unlisted_peers.iter().map(|peer| {
        format!("a peer has node index {}, which the manifest lacks; run `cairn fleet publish` here", peer.0)
    }));
    if !snapshot.operator_pages.get_superseded_pages().is_empty() {
        warnings.push(
            "the newest manifest was signed from an old backup, so this node also applies the changes that it lacks; run \
             `cairn fleet pull` and `cairn fleet publish`"
                .into(),
        );
    }
    if let Some(number) = snapshot.operator_pages.find_partial_number() {
        warnings.push(format!(
            "only some pages of manifest {number} have arrived; if that lasts, run `cairn fleet pull` and `cairn fleet publish`"
        ));
    }
    if let ignored_count @ 1.. = snapshot.operator_pages.get_area_count().saturating_sub(fleet.areas.len()) {
        warnings.push(format!(
            "{ignored_count} area(s) of the manifest exceed the limits on size or overlap, and cannot be named; replace them with \
             `cairn fleet update --areas`"
        ));
    }
    warnings.extend(fleet.claim_blocker.map(|blocker| {
        match blocker {
            ClaimBlocker::MissingPages => {
                "checks fail until the rest of the manifest arrives, because it may add hazards; if \
                                       that lasts, run `cairn fleet publish`"
                    .into()
            }
            ClaimBlocker::UnfinishedImport => {
                "checks fail until the previous fleet's observations are imported; run `cairn \
                                           import`, and then `cairn fleet finish-import`"
                    .into()
            }
        }
    }));
    warnings.extend(fleet.retractions.ambiguous_periods.iter().map(|(source, period)| {
        format!(
            "the period from {} to {} is not retracted, because it may belong to {:?} or to another node with that index; run \
             `cairn fleet pull`, repeat its `cairn fleet retract --source`, and publish",
            format_time(period.start),
            format_time(period.end),
            get_node_name(fleet, *source)
        )
    }));
    let is_station = fleet.get_role(node) == Some(Role::Station);
    let contested = fleet.retractions.contested_periods.iter();
    let owned = contested.filter(|(source, name, _)| fleet.nodes[source.index()].name == *name);
    let periods = fleet.retractions.periods.iter().map(|(source, period)| (source, period));
    for (source, period) in periods.chain(owned.map(|(source, _, period)| (source, period))) {
        if period.contains(&now) && fleet.get_role(*source).is_some() && (is_station || *source == node) {
            let (source, end) = (get_node_name(fleet, *source), format_time(period.end));
            warnings.push(format!("everything that {source:?} captures until {end} is retracted"));
        }
    }
    warnings
}

fn find_plan_warning(snapshot: &Snapshot, node: NodeId, now: Timestamp) -> Option<String> {
    let expires_at = snapshot.plan.find_coverage_end(&snapshot.fleet, node, now).unwrap_or(now).max(now);
    if expires_at - now >= PLAN_WARNING_HOURS * 3_600_000 {
        return None;
    }
    let later_contact =
        snapshot.plan.iter_contacts(node, now, Timestamp::MAX).find(|contact| contact.start_at > expires_at);
    let ending = format!("the contact plan ends within {PLAN_WARNING_HOURS} hours");
    Some(match (expires_at > now, later_contact.map(|contact| format_time(contact.start_at))) {
        (true, Some(time)) => format!("{ending}, and resumes only at {time}"),
        (true, None) => ending,
        (false, Some(time)) => format!("the contact plan has no contact for this node until {time}"),
        (false, None) => "the contact plan has no further contact for this node".into(),
    })
}
