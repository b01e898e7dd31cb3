//! Each node's last report, as this node has it.

use std::collections::BTreeMap;
use std::time::Instant;

use cairn_client::{FleetNode, Health, HealthDetails};
use cairn_core::status::{self, ClockDisagreement, ReceivedHealth};
use cairn_model::Timestamp;
use cairn_model::clock::{CLOCK_TOLERANCE_MS, is_in_future};
use cairn_model::fleet::NodeId;

use super::Context;
use super::convert::{convert_position, convert_role, convert_time};
use crate::NodeError;

/// The first reading of each node's last report. It keeps the report ageing after this node's clock has stepped back, when
/// no peer may be in reach to reveal that.
#[derive(Default)]
pub struct ReportAges(BTreeMap<NodeId, AgeReading>);

struct AgeReading {
    /// By the author's clock. It identifies the report.
    signed_at: Timestamp,
    read_at: Instant,
    age_ms: i64,
}

impl ReportAges {
    /// Returns `reading.age_ms`, unless that is less than the time for which the report has been here. `speed` is the clock's.
    fn update_age_ms(&mut self, node: NodeId, reading: AgeReading, speed: f64) -> i64 {
        let age_ms = reading.age_ms;
        let Some(first) = self.0.get(&node).filter(|first| first.signed_at == reading.signed_at) else {
            self.0.insert(node, reading);
            return age_ms;
        };
        let elapsed_ms = (reading.read_at.duration_since(first.read_at).as_secs_f64() * speed * 1e3) as i64;
        if age_ms < elapsed_ms - CLOCK_TOLERANCE_MS { first.age_ms.max(0).saturating_add(elapsed_ms) } else { age_ms }
    }
}

/// Returns the members of the manifest, by node index. This node's own entry is current, because its own record is as old
/// as its last link.
pub async fn list_fleet_nodes(context: &Context) -> Result<Vec<FleetNode>, NodeError> {
    let handle = &context.node;
    let read_reports = handle.reporter.call_driver(|driver| {
        driver.update_driver_report();
        (driver.node.build_health(), driver.node.list_fleet_health())
    });
    let (mut own_health, mut reports) = read_reports.await?;
    let known_errors: BTreeMap<_, _> = (reports.iter().map(|report| (report.node, &report.health)))
        .chain([(handle.id(), &own_health)])
        .map(|(node, health)| (u32::from(node.0), health.driver_report.and_then(|report| report.clock_error_ms)))
        .collect();
    for health in reports.iter_mut().map(|report| &mut report.health).chain([&mut own_health]) {
        resolve_disagreement(health, &known_errors);
    }
    let fleet = &handle.get_snapshot().fleet;
    let nodes = fleet.nodes.iter().map(|member| FleetNode {
        name: member.name.clone(),
        role: convert_role(member.role),
        revoked: member.is_revoked,
        health: None,
    });
    let mut nodes: Vec<_> = nodes.collect();
    // If this node's own stored report is from after its start, the clock has gone back, and no link has opened since.
    let is_clock_set_back = reports
        .iter()
        .any(|report| report.node == handle.id() && is_in_future(report.health.reported_at, report.received_at));
    let mut ages = context.report_ages.lock();
    let (read_at, now) = (Instant::now(), handle.now());
    for ReceivedHealth { node, health, received_at } in reports {
        // A wrong clock must neither hide a silent node nor make a working one look silent.
        let offset_ms = get_clock_error_ms(&own_health).saturating_sub(get_clock_error_ms(&health));
        let reported_at = health.reported_at.saturating_add(offset_ms);
        // Its age is unknown: `received_at` is only the time of the start.
        if is_clock_set_back && is_in_future(reported_at, received_at) {
            continue;
        }
        let reported_at = reported_at.min(received_at);
        let reading = AgeReading { signed_at: health.reported_at, read_at, age_ms: now.saturating_sub(reported_at) };
        let reported_at = now.saturating_sub(ages.update_age_ms(node, reading, handle.reporter.clock.speed()));
        if let Some(node) = nodes.get_mut(node.index()) {
            node.health = Some(convert_health(&health, reported_at));
        }
    }
    nodes[handle.id().index()].health = Some(convert_health(&own_health, now));
    Ok(nodes)
}

/// Derives the clock error of a node that disagrees with its only peer from that peer's, which `known_errors` has by
/// node index. A robot that restarts between passes never has a second peer.
fn resolve_disagreement(health: &mut status::Health, known_errors: &BTreeMap<u32, Option<i64>>) {
    if let Some(report) = &mut health.driver_report
        && let Some(ClockDisagreement { peer_index, difference_ms }) = report.clock_disagreement
        && let Some(Some(peer_error_ms)) = known_errors.get(&peer_index)
    {
        let error_ms = difference_ms.saturating_add(*peer_error_ms);
        let is_within_tolerance = (-CLOCK_TOLERANCE_MS..=CLOCK_TOLERANCE_MS).contains(&error_ms);
        report.clock_error_ms = Some(if is_within_tolerance { 0 } else { error_ms });
    }
}

fn get_clock_error_ms(health: &status::Health) -> i64 {
    health.driver_report.and_then(|report| report.clock_error_ms).unwrap_or(0)
}

fn convert_health(health: &status::Health, reported_at: Timestamp) -> Health {
    let details = health.driver_report.map(|report| HealthDetails {
        free_bytes: health.capacity_bytes.saturating_sub(health.used_bytes.saturating_sub(health.cache_bytes)),
        nominal_capacity_bytes: report.nominal_capacity_bytes,
        manifest_number: report.manifest_number,
        manifest_version_sum: report.manifest_version_sum,
        plan_number: report.plan_number,
        run_id: report.run_id,
        missed_pass_count: report.missed_pass_count,
        released_count: report.releases.map(|releases| releases.count),
        released_at: report
            .releases
            .and_then(|releases| releases.last_at)
            .map(|last_at| convert_time(reported_at.saturating_sub(health.reported_at.saturating_sub(last_at).max(0)))),
        clock_error_s: report.clock_error_ms.map(|error_ms| error_ms as f64 / 1000.0),
    });
    Health {
        reported_at: convert_time(reported_at),
        observation_count: health
            .item_count
            .saturating_sub(health.driver_report.map_or(0, |report| report.repeat_count)),
        backlog_count: health.backlog_count,
        backlog_bytes: health.backlog_bytes,
        used_bytes: health.used_bytes,
        capacity_bytes: health.capacity_bytes,
        position: health.position.map(convert_position),
        lost_count: health.lost_count,
        plan_expires_at: health.plan_expires_at.map(convert_time),
        header_format: health.header_format,
        details,
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::status::DriverReport;

    use super::*;

    #[test]
    fn a_report_ages_across_a_step_back_of_the_clock_and_follows_a_correction() {
        const HOUR_MS: i64 = 3_600_000;
        let (mut ages, started_at) = (ReportAges::default(), Instant::now());
        // The report's identity, the hours that have passed, and its age in hours by the clock.
        let readings = [(1, 0, 1), (1, 1, 2), (1, 2, -21), (1, 30, 7), (2, 30, 24), (2, 31, 1)];
        let ages_h = readings.map(|(signed_at, elapsed_h, age_h)| {
            let read_at = started_at + std::time::Duration::from_hours(elapsed_h);
            ages.update_age_ms(NodeId(0), AgeReading { signed_at, read_at, age_ms: age_h * HOUR_MS }, 1.0) / HOUR_MS
        });
        assert_eq!(ages_h, [1, 2, 3, 31, 24, 1]);
    }

    #[test]
    fn a_disagreement_is_blamed_on_the_clock_that_the_peer_does_not_account_for() {
        for (peer_error_ms, expected_ms) in [(Some(0), Some(-3_600_000)), (Some(3_600_500), Some(0)), (None, None)] {
            let clock_disagreement = Some(ClockDisagreement { peer_index: 7, difference_ms: -3_600_000 });
            let driver_report = Some(DriverReport { clock_disagreement, ..DriverReport::default() });
            let mut health = status::Health { driver_report, ..status::Health::default() };
            resolve_disagreement(&mut health, &[(7, peer_error_ms)].into());
            assert_eq!(health.driver_report.unwrap().clock_error_ms, expected_ms);
        }
    }
}
