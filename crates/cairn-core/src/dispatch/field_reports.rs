//! Keeps a robot's [`crate::field_log`] current, and publishes its reports. Other roles record nothing.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::field_report::{EntryReport, PassReport, to_seconds};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Region;
use cairn_model::record::RecordKind;
use prost::Message as _;

use crate::field_log::summarize_unsaved;
use crate::persistence::EntryKey;
use crate::role::RoleHandler;
use crate::services::Services;
use crate::status::ClockComparison;

fn get_corrected_time(services: &Services) -> Timestamp {
    ClockComparison::correct_time(services.clock.get_comparison(), services.context.now)
}

/// Returns the pass of a robot's link to `peer`, unless that is another robot.
pub fn record_link(services: &mut Services, peer: NodeId) -> Option<&mut PassReport> {
    let is_pass = services.context.role == Role::Robot && services.context.fleet().get_role(peer)? != Role::Robot;
    is_pass.then(|| {
        let now = get_corrected_time(services);
        services.field_log.record_link(&services.context, now, peer)
    })
}

pub fn close_link(services: &mut Services, peer: NodeId) {
    if record_link(services, peer).is_some() {
        services.persistence.write_entry_later(EntryKey::FieldLog);
    }
}

fn update_passes(services: &mut Services) {
    services.links.list_peers().into_iter().for_each(|peer| _ = record_link(services, peer));
    let now = get_corrected_time(services);
    if services.field_log.record_missed_passes(&services.context, now) {
        services.persistence.write_entry_later(EntryKey::FieldLog);
    }
}

/// Returns when the oldest intent for some cell of `region` was declared.
pub fn find_declaration_time(services: &Services, role: &dyn RoleHandler, region: &Region) -> Option<Timestamp> {
    let intents = role.list_intents(services.context.now).into_iter();
    intents.filter(|intent| intent.region.overlaps(region)).map(|intent| intent.declared_at).min()
}

/// See [`crate::driver::Event::GroundEntered`].
pub fn record_entry(services: &mut Services, role: &dyn RoleHandler, entry: EntryReport, region: &Region) {
    if services.context.role == Role::Robot {
        update_passes(services);
        let declared_at = find_declaration_time(services, role, region);
        let notice_s = declared_at.map(|time| to_seconds(services.context.now.saturating_sub(time)));
        services.field_log.record_entry(EntryReport { notice_s, ..entry });
        services.persistence.write_entry(EntryKey::FieldLog);
    }
}

/// Records the passes so far. Publishes a report if one is due, and the robot has a link to a satellite or station.
pub fn update_report(services: &mut Services) {
    if services.context.role != Role::Robot {
        return;
    }
    update_passes(services);
    let now = get_corrected_time(services);
    let Services { context, links, inventory, records, field_log, .. } = services;
    let uplinks = links.iter().filter(|link| link.peer_role() != Role::Robot);
    let pass_bytes = uplinks.map(|link| link.budget().get_contact_bytes()).min();
    let Some(pass_bytes) = pass_bytes.filter(|_| field_log.poll_report(context.now)) else { return };
    let own = inventory.iter_items(inventory.custody()).filter(|item| item.alias.stream.source() == context.id());
    let confirmed_at = records.get_activity(context.id()).demand_issued_at;
    let report = field_log.build_report(now, confirmed_at, summarize_unsaved(own.map(Arc::as_ref)), pass_bytes);
    // After a crash during this pass, it must not count as missed.
    services.persistence.write_entry_later(EntryKey::FieldLog);
    services.publish_record(RecordKind::FIELD_REPORT, 0, &report.encode_to_vec());
}
