//! A robot's record of which peer acknowledged which uploads. A lease only postpones retransmission; it never lets the
//! robot delete anything. docs/protocol.md has the timing rules.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::chunk::get_chunk_indexes;
use cairn_model::fleet::NodeId;
use cairn_model::item::{ByteRange, Item};
use cairn_model::message::MAX_LEASE_CYCLES;
use cairn_model::record_body::StoredLease;
use prost::Message as _;
use roaring::RoaringBitmap;

use crate::context::Context;
use crate::durability::ledger::ReceiptLedger;
use crate::entropy::Entropy;
use crate::link::connection::Link;

/// See [`Leases::release_probe`].
const PROBE_CYCLES: i64 = 12;

struct Lease {
    /// The robot itself, for observations that a revocation returned to custody.
    holder: NodeId,
    granted_at: Timestamp,
    expires_at: Timestamp,
    /// Those still unsaved.
    aliases: AliasSet,
}

impl Lease {
    /// Returns whether the lease was granted or renewed while the clock ran ahead.
    fn is_postdated(&self, context: &Context) -> bool {
        self.granted_at > context.now + context.cycle_ms()
            || self.expires_at > context.now + (MAX_LEASE_CYCLES + 2) * context.cycle_ms()
    }
}

#[derive(Default)]
pub struct Leases {
    by_id: BTreeMap<u64, Lease>,
    /// By peer: the lease that collects the acknowledgements of its open link.
    open_ids: BTreeMap<NodeId, u64>,
    /// The leases whose entries must be written.
    changed_ids: Vec<u64>,
    /// The acknowledged chunks of items that go up in ranges. An item gets its lease with its last range.
    acknowledged_chunks: BTreeMap<Alias, RoaringBitmap>,
    /// Items that a link's end cut short. They go up in ranges next time, so that a slow link makes progress.
    interrupted: AliasSet,
    /// When an upload was last seen to be saved.
    last_saved_at: Option<Timestamp>,
    /// The observation of the last [`Self::release_probe`], until it leaves custody.
    probe: Option<Alias>,
}

impl Leases {
    fn collect_aliases(&self, is_selected: impl Fn(&Lease) -> bool) -> AliasSet {
        let mut aliases = AliasSet::new();
        self.by_id.values().filter(|lease| is_selected(lease)).for_each(|lease| aliases.insert_all(&lease.aliases));
        aliases
    }

    pub fn collect_leased(&self) -> AliasSet {
        self.collect_aliases(|_| true)
    }

    /// Returns what has a lease that is not overdue. A lease is overdue a cycle after it expires.
    pub fn collect_covered(&self, context: &Context) -> AliasSet {
        self.collect_aliases(|lease| {
            context.now < lease.expires_at + context.cycle_ms() && !lease.is_postdated(context)
        })
    }

    pub fn iter_holders(&self, alias: Alias) -> impl Iterator<Item = NodeId> {
        self.by_id.values().filter(move |lease| lease.aliases.contains(alias)).map(|lease| lease.holder)
    }

    pub fn get_acknowledged_chunks(&self, alias: Alias) -> Option<&RoaringBitmap> {
        self.acknowledged_chunks.get(&alias)
    }

    /// Forgets the acknowledged chunks of payloads that have left custody.
    pub fn remove_chunks(&mut self, aliases: &AliasSet) {
        self.acknowledged_chunks.retain(|alias, _| !aliases.contains(*alias));
    }

    pub fn was_interrupted(&self, alias: Alias) -> bool {
        self.interrupted.contains(alias)
    }

    /// Returns the ids of the leases that have changed or ended since the last call.
    pub fn drain_changed(&mut self) -> impl Iterator<Item = u64> {
        self.changed_ids.drain(..)
    }

    /// Notes that the peer of `link` durably holds `range` of the unsaved `item`. Returns whether that completes it.
    pub fn record_acknowledgement(
        &mut self,
        context: &Context,
        entropy: &mut Entropy,
        link: &Link,
        item: &Item,
        range: &ByteRange,
    ) -> bool {
        if !self.record_range(item, range) {
            return false;
        }
        let lease_id = *self.open_ids.entry(link.peer()).or_insert_with(|| entropy.generate_nonce());
        let duration_ms = i64::from(link.peer_state().hello.lease_s) * 1000 + context.cycle_ms() / 2;
        self.extend_lease(lease_id, link.peer(), context.now, duration_ms).aliases.insert(item.alias);
        true
    }

    /// Notes that some peer durably holds `range` of `item`. Returns whether all of it has now been acknowledged.
    pub fn record_range(&mut self, item: &Item, range: &ByteRange) -> bool {
        let whole = 0..item.size_bytes;
        if *range != whole {
            let chunks = self.acknowledged_chunks.entry(item.alias).or_default();
            chunks.insert_range(get_chunk_indexes(range));
            if !chunks.contains_range(get_chunk_indexes(&whole)) {
                return false;
            }
        }
        self.acknowledged_chunks.remove(&item.alias);
        true
    }

    fn extend_lease(&mut self, lease_id: u64, holder: NodeId, now: Timestamp, duration_ms: i64) -> &mut Lease {
        self.changed_ids.push(lease_id);
        let new_lease = Lease { holder, granted_at: now, expires_at: now, aliases: AliasSet::new() };
        let lease = self.by_id.entry(lease_id).or_insert(new_lease);
        lease.expires_at = now + duration_ms;
        lease
    }

    /// Makes the next acknowledgement from `peer` start a new lease.
    pub fn seal_lease(&mut self, peer: NodeId) {
        self.open_ids.remove(&peer);
    }

    /// Notes what the closed `link` took of `custody` without acknowledging it.
    pub fn finish_link(&mut self, link: &Link, custody: &AliasSet) {
        self.seal_lease(link.peer());
        let mut unacknowledged = link.holdings().clone();
        unacknowledged.insert_all(&self.interrupted);
        unacknowledged.remove_all(&self.collect_aliases(|lease| lease.holder == link.peer()));
        self.interrupted = unacknowledged.intersection(custody);
    }

    /// Moves `renewed`, which `holder` still carries, into one new lease.
    pub fn renew_lease(
        &mut self,
        context: &Context,
        entropy: &mut Entropy,
        holder: NodeId,
        renewed: AliasSet,
        lease_s: u32,
    ) {
        let mut granted_at = context.now;
        self.by_id.retain(|lease_id, lease| {
            if lease.holder == holder {
                granted_at = granted_at.min(lease.granted_at);
                lease.aliases.remove_all(&renewed);
                self.changed_ids.push(*lease_id);
            }
            !lease.aliases.is_empty()
        });
        let duration_ms = i64::from(lease_s) * 1000 + context.cycle_ms();
        let lease = self.extend_lease(entropy.generate_nonce(), holder, context.now, duration_ms);
        lease.granted_at = granted_at;
        lease.aliases = renewed;
    }

    /// Postpones the upload of what a revocation has `returned` to custody: the remaining station probably repairs the loss.
    pub fn postpone_uploads(&mut self, context: &Context, entropy: &mut Entropy, returned: &AliasSet) {
        let lease = self.extend_lease(entropy.generate_nonce(), context.id(), context.now, context.cycle_ms() / 2);
        lease.aliases.insert_all(returned);
    }

    /// Ends the postponement of what no valid receipt lists: no station remains that could repair the loss.
    pub fn resume_unreceipted(&mut self, context: &Context, ledger: &mut ReceiptLedger) {
        for (lease_id, lease) in self.by_id.iter_mut().filter(|(_, lease)| lease.holder == context.id()) {
            let mut receipted = AliasSet::new();
            for (stream, sequences) in lease.aliases.iter_streams() {
                receipted.insert_stream(stream, sequences & &ledger.get_summary(stream).receipted);
            }
            self.changed_ids.extend((receipted.len() < lease.aliases.len()).then_some(*lease_id));
            lease.aliases = receipted;
        }
    }

    /// Ends the leases of what has left `custody`, and lets lapse those that had expired before a now saved upload began.
    /// That proves that the ground segment works, so an outage of all of it causes no retransmission. Returns how many
    /// leases have lapsed.
    pub fn review_leases(&mut self, context: &Context, custody: &AliasSet, ledger: &mut ReceiptLedger) -> u64 {
        let now = context.now;
        let cycle_ms = context.cycle_ms();
        let mut proven_at = None;
        for lease in self.by_id.values_mut() {
            let unsaved = lease.aliases.intersection(custody);
            if unsaved.len() < lease.aliases.len() {
                proven_at = proven_at.max(Some(lease.granted_at.min(now)));
                lease.aliases = unsaved;
            }
        }
        // An idle robot gets no second proof, so the leases must lapse at this one.
        let is_probe_saved = self.probe.take_if(|alias| !custody.contains(*alias)).is_some();
        if proven_at.is_some()
            && self.last_saved_at.replace(now).is_none_or(|time| now - time > 3 * cycle_ms)
            && !is_probe_saved
        {
            // After an outage, holders need time to deliver their backlog or renew.
            let overdue = self.by_id.values_mut().filter(|lease| lease.expires_at < now);
            overdue.for_each(|lease| lease.expires_at = now + cycle_ms);
        }
        let mut lapsed_count = 0;
        self.by_id.retain(|lease_id, lease| {
            let has_lapsed = proven_at.is_some_and(|proven_at| {
                let overdue_ms = proven_at - lease.expires_at;
                // What one station has receipted is on its way to a second, which may take the two cycles promised.
                lease.is_postdated(context)
                    || overdue_ms > 2 * cycle_ms
                    || (overdue_ms > 0 && !lease.aliases.iter().all(|alias| ledger.is_receipted(alias)))
            });
            if has_lapsed && !lease.aliases.is_empty() {
                tracing::debug!(holder = lease.holder.0, item_count = lease.aliases.len(), "a lease has lapsed");
                lapsed_count += 1;
            }
            let has_ended = has_lapsed || lease.aliases.is_empty();
            if has_ended {
                self.changed_ids.push(*lease_id);
            }
            !has_ended
        });
        lapsed_count
    }

    /// Makes one observation a first transmission again, if all of `custody` has leases that expired [`PROBE_CYCLES`] ago.
    ///
    /// A robot that has stopped capturing has no later upload to prove that the ground segment works, and full caches
    /// may refuse its spare copies for ever. During an outage, this costs one upload in that time.
    pub fn release_probe(&mut self, context: &Context, custody: &AliasSet) {
        let is_recent = |lease: &Lease| context.is_within_cycles(lease.expires_at, PROBE_CYCLES);
        if !self.by_id.values().any(is_recent)
            && custody.difference(&self.collect_leased()).is_empty()
            && let Some(alias) = custody.iter().next()
        {
            self.by_id.values_mut().for_each(|lease| _ = lease.aliases.remove(alias));
            self.probe = Some(alias);
        }
    }

    pub fn encode_entry(&self, lease_id: u64) -> Option<Vec<u8>> {
        let &Lease { holder, granted_at, expires_at, ref aliases } = self.by_id.get(&lease_id)?;
        Some(
            StoredLease { holder: holder.0.into(), granted_at, expires_at, aliases: aliases.to_encoded() }
                .encode_to_vec(),
        )
    }

    pub fn restore_entry(&mut self, lease_id: u64, value: &[u8], custody: &AliasSet) {
        if let Ok(StoredLease { holder, granted_at, expires_at, aliases }) = StoredLease::decode(value) {
            let aliases = aliases.to_set().unwrap_or_default().intersection(custody);
            self.by_id.insert(lease_id, Lease { holder: NodeId(holder as u16), granted_at, expires_at, aliases });
        }
    }
}
