//! A robot's record of which peer acknowledged which uploads. A lease only postpones retransmission.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::ByteRange;
use cairn_model::record_body::{LeaseRenewal, StoredLease};
use roaring::RoaringBitmap;

use super::Node;
use super::persistence::EntryKey;
use crate::session::Session;

/// A satellite promises no delivery later than this.
pub const MAX_LEASE_CYCLES: i64 = 16;

pub struct Lease {
    /// The robot itself, for observations that a revocation returned to custody.
    pub holder: NodeId,
    pub granted_at: Timestamp,
    pub expires_at: Timestamp,
    /// When the holder planned to meet a station. Not persisted.
    pub delivered_at: Timestamp,
    /// Those still unsaved.
    pub aliases: AliasSet,
}

impl Lease {
    /// Returns whether the lease was granted or renewed while the clock ran ahead.
    fn is_postdated(&self, now: Timestamp, cycle_ms: i64) -> bool {
        self.granted_at > now + cycle_ms || self.expires_at > now + (MAX_LEASE_CYCLES + 2) * cycle_ms
    }

    pub fn is_overdue(&self, now: Timestamp, cycle_ms: i64) -> bool {
        now >= self.expires_at + cycle_ms || self.is_postdated(now, cycle_ms)
    }

    pub fn to_stored(&self) -> StoredLease {
        let (granted_at, expires_at) = (self.granted_at, self.expires_at);
        StoredLease { holder: self.holder.0.into(), granted_at, expires_at, aliases: self.aliases.to_encoded() }
    }

    pub fn from_stored(stored: &StoredLease) -> Self {
        let (granted_at, expires_at) = (stored.granted_at, stored.expires_at);
        Self {
            holder: NodeId(stored.holder as u16),
            granted_at,
            expires_at,
            delivered_at: granted_at,
            aliases: stored.aliases.to_set().unwrap_or_default(),
        }
    }
}

#[derive(Default)]
pub struct Leases {
    pub by_id: BTreeMap<u64, Lease>,
    /// The acknowledged chunks of items that go up in ranges. An item gets its lease with its last range.
    /// On a satellite: the chunks of incomplete payloads that a station has confirmed.
    pub handed_chunks: BTreeMap<Alias, RoaringBitmap>,
    /// Items that a link's end cut short. They go up in ranges next time, so that a slow link makes progress.
    pub interrupted: AliasSet,
    /// When an upload was last seen to be saved.
    pub last_saved_at: Option<Timestamp>,
}

impl Leases {
    pub fn collect_aliases(&self, is_selected: impl Fn(&Lease) -> bool) -> AliasSet {
        let mut aliases = AliasSet::new();
        self.by_id.values().filter(|lease| is_selected(lease)).for_each(|lease| aliases.insert_all(&lease.aliases));
        aliases
    }

    pub fn iter_holders(&self, alias: Alias) -> impl Iterator<Item = NodeId> {
        self.by_id.values().filter(move |lease| lease.aliases.contains(alias)).map(|lease| lease.holder)
    }
}

impl Node {
    /// Notes that the peer durably holds `range` of one of this robot's unsaved observations.
    pub(super) fn record_handover(&mut self, session: &mut Session, alias: Alias, range: &ByteRange) {
        if self.role != Role::Robot || session.peer_role == Role::Robot || !self.holdings.custody.contains(alias) {
            return;
        }
        let Some(whole) = self.holdings.items.get(&alias).map(|item| 0..item.size_bytes) else { return };
        if *range != whole {
            let chunks = self.leases.handed_chunks.entry(alias).or_default();
            chunks.insert_range(get_chunk_indexes(range));
            if !chunks.contains_range(get_chunk_indexes(&whole)) {
                return;
            }
        }
        self.leases.handed_chunks.remove(&alias);
        let lease_id = *session.lease_id.get_or_insert_with(|| self.generate_nonce());
        let duration_ms = i64::from(session.hello.lease_s) * 1000 + self.get_cycle_ms() / 2;
        let lease = self.extend_lease(lease_id, session.peer, duration_ms);
        lease.delivered_at = session.opened_at + i64::from(session.hello.station_delay_s.unwrap_or(0)) * 1000;
        lease.aliases.insert(alias);
        self.air_time.uploaded_bytes += u64::from(whole.end);
    }

    fn extend_lease(&mut self, lease_id: u64, holder: NodeId, duration_ms: i64) -> &mut Lease {
        self.persistence.write_entry_later(EntryKey::Lease(lease_id));
        let new_lease = Lease {
            holder,
            granted_at: self.now,
            expires_at: self.now,
            delivered_at: self.now,
            aliases: AliasSet::new(),
        };
        let lease = self.leases.by_id.entry(lease_id).or_insert(new_lease);
        lease.expires_at = self.now + duration_ms;
        lease
    }

    /// Moves what `holder` still carries into one new lease.
    pub(super) fn renew_lease(&mut self, holder: NodeId, renewal: &LeaseRenewal) {
        let renewed = renewal.aliases.to_set().unwrap_or_default().intersection(&self.holdings.custody);
        if renewed.is_empty() {
            return;
        }
        let mut granted_at = self.now;
        self.leases.by_id.retain(|lease_id, lease| {
            if lease.holder == holder {
                granted_at = granted_at.min(lease.granted_at);
                lease.aliases.remove_all(&renewed);
                self.persistence.write_entry_later(EntryKey::Lease(*lease_id));
            }
            !lease.aliases.is_empty()
        });
        let (lease_id, expires_at) =
            (self.generate_nonce(), self.now + i64::from(renewal.lease_s) * 1000 + self.get_cycle_ms());
        self.sessions
            .values_mut()
            .for_each(|session| session.queue.remove_unoffered(|transfer| renewed.contains(transfer.item.alias)));
        self.leases
            .by_id
            .insert(lease_id, Lease { holder, granted_at, expires_at, delivered_at: self.now, aliases: renewed });
        self.persistence.write_entry_later(EntryKey::Lease(lease_id));
    }

    /// Ends the leases of saved observations, and lets lapse those that had expired before a now saved upload began.
    /// That proves that the ground segment works, so an outage of all of it causes no retransmission.
    pub(super) fn update_leases(&mut self, returned: &AliasSet) {
        let mut proven_at = None;
        for lease in self.leases.by_id.values_mut() {
            let unsaved = lease.aliases.intersection(&self.holdings.custody);
            if unsaved.len() < lease.aliases.len() {
                proven_at = proven_at.max(Some(lease.granted_at.min(self.now)));
                lease.aliases = unsaved;
            }
        }
        let (now, cycle_ms) = (self.now, self.get_cycle_ms());
        if proven_at.is_some() && self.leases.last_saved_at.replace(now).is_none_or(|time| now - time > 3 * cycle_ms) {
            // After an outage, holders need time to deliver their backlog or renew.
            let overdue = self.leases.by_id.values_mut().filter(|lease| lease.expires_at < now);
            overdue.for_each(|lease| lease.expires_at = now + cycle_ms);
        }
        self.leases.by_id.retain(|lease_id, lease| {
            // What one station has receipted is on its way to a second, which may take the two cycles promised.
            let mut is_receipted = |alias: Alias| {
                self.records.get_evidence(alias.stream, &self.config.fleet).receipted.contains(alias.sequence)
            };
            let has_lapsed = proven_at.is_some_and(|proven_at| {
                let overdue_ms = proven_at - lease.expires_at;
                lease.is_postdated(now, cycle_ms)
                    || overdue_ms > 2 * cycle_ms
                    || (overdue_ms > 0 && !lease.aliases.iter().all(&mut is_receipted))
            });
            self.counters.lapsed_lease_count += u64::from(has_lapsed && !lease.aliases.is_empty());
            let has_ended = has_lapsed || lease.aliases.is_empty();
            if has_ended {
                self.persistence.write_entry_later(EntryKey::Lease(*lease_id));
            }
            !has_ended
        });
        if !returned.is_empty() {
            // The remaining station probably repairs the loss, so wait for its receipts before sending again.
            let lease_id = self.generate_nonce();
            self.extend_lease(lease_id, self.config.id, cycle_ms / 2).aliases.insert_all(returned);
        }
    }
}
