//! Status, health and explanations.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::record::RecordKind;
use cairn_model::storage::StorageClass;
use prost::Message as _;

use super::Node;
use crate::planner::index::iter_tiles;
use crate::planner::score::{compute_archive_term, compute_own_value, to_score};
use crate::status::{CustodyState, Explanation, Health, Status};

const HEALTH_PERIOD_MS: i64 = 600_000;

impl Node {
    /// Returns the payloads whose eviction is decided but not yet durable. No pin can keep them.
    pub fn list_pending_deletions(&self) -> AliasSet {
        self.holdings.deleting.keys().copied().collect()
    }

    pub fn get_status(&mut self) -> Status {
        let holdings = &self.holdings;
        let custody_bytes =
            if self.role == Role::Station { holdings.held_bytes } else { holdings.backlog.footprint_bytes };
        Status {
            is_catching_up: self.is_catching_up(),
            is_full: self.reception.is_full,
            item_count: holdings.held.len(),
            capacity_bytes: holdings.capacity_bytes,
            custody_bytes,
            cache_bytes: holdings.held_bytes.saturating_sub(custody_bytes),
            partial_bytes: holdings.get_incomplete_bytes(),
            position: self.intents.predictor.track.latest.map(|(_, position)| position),
            open_links: self.sessions.list_peers(),
            last_contact_at: if self.sessions.is_empty() { self.last_contact_at } else { Some(self.now) },
            lost: (self.custody.lost.difference(&holdings.held).iter())
                .map(|alias| (alias, self.custody.lost_id_prefixes.get(&alias).copied()))
                .collect(),
            counters: self.counters.clone(),
            backlog_count: holdings.backlog.item_count,
            backlog_bytes: holdings.backlog.payload_bytes,
            oldest_unsaved_at: holdings.iter_items(&holdings.custody).map(|item| item.effective_at).min(),
        }
    }

    pub(super) fn publish_health(&mut self) {
        if !self.health_timer.poll(self.now, HEALTH_PERIOD_MS) {
            return;
        }
        let holdings = &self.holdings;
        let health = Health {
            reported_at: self.now,
            item_count: holdings.held.len(),
            backlog_count: holdings.backlog.item_count,
            backlog_bytes: holdings.backlog.payload_bytes,
            used_bytes: holdings.get_used_bytes(),
            capacity_bytes: holdings.capacity_bytes,
            position: self.intents.predictor.track.latest.map(|(_, position)| position),
            lost_count: self.custody.lost.difference(&holdings.held).len(),
            plan_expires_at: self.config.plan.get_expiry(self.config.id),
        };
        self.publish_record(RecordKind::HEALTH, 0, &health.encode_to_vec());
    }

    pub fn list_fleet_health(&self) -> Vec<(NodeId, Health)> {
        self.records
            .iter_kind(RecordKind::HEALTH)
            .filter_map(|record| Some((record.key.author, Health::decode(record.body()).ok()?)))
            .collect()
    }

    pub fn get_custody_state(&mut self, alias: Alias) -> CustodyState {
        let evidence = self.records.get_evidence(alias.stream, &self.config.fleet);
        if evidence.saved.contains(alias.sequence) {
            CustodyState::Saved
        } else if alias.stream.source() != self.config.id
            || evidence.receipted.contains(alias.sequence)
            || self.leases.iter_holders(alias).any(|holder| holder != self.config.id)
        {
            CustodyState::InTransit
        } else {
            CustodyState::Local
        }
    }

    pub fn explain_item(&mut self, now: Timestamp, item: &Arc<Item>) -> Explanation {
        self.now = now;
        let (alias, state) = (item.alias, self.get_custody_state(item.alias));
        let class = if self.role == Role::Station { StorageClass::Custody } else { self.holdings.get_class(alias) };
        let storage_class = self.holdings.held.contains(alias).then_some(class);
        let is_upload = self.role == Role::Robot && storage_class == Some(StorageClass::Custody);
        let gains = if is_upload {
            self.compute_upload_gains(&AliasSet::from_iter([alias]))
        } else {
            self.compute_retention_gains(iter_tiles(item))
        };
        let expected_gain = gains.get(&alias).copied().unwrap_or(0.0);
        let archive_term =
            if state == CustodyState::Saved { 0.0 } else { compute_archive_term(&self.config, item, now) };
        let booked =
            self.bookings.iter_carriers().filter(|(_, aliases)| aliases.contains(alias)).map(|(carrier, _)| carrier);
        let carriers: BTreeSet<_> =
            self.leases.iter_holders(alias).chain(booked).filter(|node| *node != self.config.id).collect();
        let receipts = self.records.list_receipts(alias.stream, &self.config.fleet);
        Explanation {
            state,
            storage_class,
            receipted_by: receipts
                .into_iter()
                .filter(|(_, sequences)| sequences.contains(alias.sequence))
                .map(|(station, _)| station)
                .collect(),
            carried_by: carriers.into_iter().collect(),
            own_value: compute_own_value(&self.config, item, now).into(),
            expected_gain: expected_gain.into(),
            archive_term: archive_term.into(),
            score: to_score(expected_gain + archive_term, item.size_bytes).into(),
            reason: self.describe_progress(item, state, expected_gain),
        }
    }

    fn describe_progress(&self, item: &Item, state: CustodyState, expected_gain: f32) -> String {
        let alias = item.alias;
        if let Some(session) = self.sessions.values().find(|session| session.queue.collect_aliases().contains(alias)) {
            return format!(
                "queued by class and score on the open link to {}",
                self.config.fleet.nodes[session.peer.index()].name
            );
        }
        match state {
            _ if !self.holdings.held.contains(alias) => "not sent: this node does not hold it",
            CustodyState::Local => "waits for a pass with air time left after the observations of higher score",
            _ if self.carrier.undelivered.contains(alias) => "waits for the next contact with a station",
            CustodyState::InTransit if self.holdings.custody.contains(alias) => {
                "sent; kept in custody until two stations' receipts arrive"
            }
            _ if self.config.fleet.retractions.contains(item) => "not sent to robots: the operator has retracted it",
            _ if expected_gain > 0.0 => {
                "sent to a robot when its demand covers it and the pass has space at this score"
            }
            _ => "not sent to robots: it adds no value to the other observations held here",
        }
        .into()
    }
}
