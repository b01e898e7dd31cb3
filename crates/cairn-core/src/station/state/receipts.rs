//! A station of release 0.4.0 publishes no states. Its receipts take their place, because they list all that it has saved.
//!
//! Receipts have no period, so their time comes from elsewhere. Records leave a station in order: whatever it had signed
//! arrives before its health record, and before its reply to a request.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::clock::is_in_future;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::{RecordKey, RecordKind};
use prost::Message as _;

use crate::durability::archive::{Archive, HeaderLoss, HeardSet};
use crate::gossip::{ClaimAudit, repeat_requests};
use crate::services::Services;
use crate::station::horizons::{Horizon, WaitingState};
use crate::status::Health;

/// Returns the stations of 0.4.0, each with its newest health record.
pub fn iter_stateless_stations(services: &Services) -> impl Iterator<Item = (NodeId, Health)> {
    services.context.fleet().iter_role(Role::Station).filter_map(|station| {
        let health = Health::decode(services.records.get_singleton(RecordKind::HEALTH, station)?.record.body()).ok()?;
        (!health.publishes_states && station != services.context.id()).then_some((station, health))
    })
}

#[derive(Default)]
struct Progress {
    /// When this station last requested a record of the linked station.
    requested_at: Option<Timestamp>,
    /// The time of the latest state that its receipts have stood for.
    state_at: Timestamp,
}

#[derive(Default)]
pub struct ReceiptStates(BTreeMap<NodeId, Progress>);

impl ReceiptStates {
    /// Returns whether a station of 0.4.0 is heard only by its health records.
    pub fn has_unlinked_station(&self) -> bool {
        self.0.values().any(|progress| progress.requested_at.is_none())
    }

    /// Returns the stations of 0.4.0 whose receipts are now known to be complete through a later time, with that time.
    pub fn poll_times(&mut self, services: &mut Services) -> Vec<(NodeId, Timestamp)> {
        let (now, stations) = (services.context.now, Vec::from_iter(iter_stateless_stations(services)));
        self.0.retain(|station, _| stations.iter().any(|(stateless, _)| stateless == station));
        // On a new link, a health record can overtake the receipts that the peer has only announced.
        let is_settled =
            services.links.iter().all(|link| link.peer_role() == Role::Robot || link.exchange().is_complete());
        let mut times = Vec::new();
        for (station, health) in stations {
            let progress = self.0.entry(station).or_default();
            let lead_ms = health.driver_report.and_then(|report| report.clock_error_ms).unwrap_or(0).max(0);
            let reported_at = health.reported_at.saturating_sub(lead_ms);
            let mut state_at = (is_settled && !is_in_future(reported_at, now)).then_some(reported_at.min(now));
            match services.links.get_mut(station) {
                Some(link) if link.exchange().is_complete() => {
                    let requested_at = progress.requested_at.replace(now);
                    state_at = state_at.max(requested_at);
                    let key = RecordKey { kind: RecordKind::ARCHIVE, subject: 0, author: station };
                    repeat_requests(link, vec![key], ClaimAudit { awaits_claims: true, ..ClaimAudit::default() });
                }
                Some(_) => {}
                None => progress.requested_at = None,
            }
            if let Some(state_at) = state_at.filter(|state_at| *state_at > progress.state_at) {
                progress.state_at = state_at;
                times.push((station, state_at));
            }
        }
        times
    }
}

/// Returns the state that the receipts of `station` stand for, unless they leave out payloads that it holds.
pub fn build_state(archive: &Archive, services: &Services, station: NodeId, horizon: Horizon) -> Option<WaitingState> {
    let Services { context, records, ledger, .. } = services;
    let (summary, history) =
        (records.get_archive_summary(station)?, ledger.get_incarnations(station)?.history.as_ref()?);
    let may_lack_retired = summary.retired_item_count > 0 && archive.may_lack_retired(context, &summary.peers);
    if summary.is_signing_anew || summary.has_unsigned_items || summary.has_unnamed_outage || may_lack_retired {
        return None;
    }
    let loss = if history.is_recovering { HeaderLoss::All } else { HeaderLoss::None };
    let mut recent = ledger.collect_receipted(|author| author == station);
    recent.insert_all(&history.lost.to_set().ok()?);
    let heard_set = HeardSet {
        station: station.0.into(),
        version: horizon.state_at as u64,
        heard_stations: context.fleet().iter_role(Role::Station).map(|other| other.0.into()).collect(),
    };
    Some(WaitingState { recent, ..WaitingState::new(horizon, loss, heard_set) })
}
