//! Replication through robots, whose routes can be many cycles faster than those of satellites alone.
//!
//! Robots have no plan but their own and little spare air time, so they relay only while the fleet's backlog is small.
//! Stations then publish a *relay request* that lists what all of them hold, and every link of a robot carries spare
//! copies of anything else.

use cairn_model::alias::AliasSet;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::Message;
use cairn_model::record::RecordKind;
use cairn_model::record_body::RelayRequest;
use prost::Message as _;
use rustc_hash::FxHashMap;

use crate::admission::eviction::get_surplus_bytes;
use crate::context::Context;
use crate::forwarding::MAX_SPARE_COUNT;
use crate::inventory::Inventory;
use crate::link::connection::Link;
use crate::records::table::RecordTable;
use crate::timer::Timer;

const REQUEST_LIFETIME_CYCLES: i64 = 8;
const REVIEW_PERIOD_MS: i64 = 5000;

#[derive(Default)]
struct LinkState {
    timer: Timer,
    /// The requested payloads that the peer has said it holds.
    peer_copies: Option<AliasSet>,
    has_listed_copies: bool,
}

#[derive(Default)]
pub struct RobotRelay {
    links: FxHashMap<NodeId, LinkState>,
}

/// Returns the members of `held` that some station with a current request does not know to be at every station.
/// Returns `None` without such a request.
fn collect_requested(context: &Context, records: &RecordTable, held: &AliasSet) -> Option<AliasSet> {
    let mut requested = None;
    for record in records.iter_kind(RecordKind::RELAY_REQUEST) {
        if records
            .get(record.key)
            .is_some_and(|received| context.is_within_cycles(received.received_at, REQUEST_LIFETIME_CYCLES))
            && let Some(replicated) = RelayRequest::decode(record.body()).unwrap_or_default().replicated
        {
            let unreplicated = held.difference(&replicated.to_set().unwrap_or_default());
            requested.get_or_insert_with(AliasSet::new).insert_all(&unreplicated);
        }
    }
    requested
}

impl RobotRelay {
    pub fn set_peer_copies(&mut self, peer: NodeId, aliases: AliasSet) {
        self.links.entry(peer).or_default().peer_copies = Some(aliases);
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
    }

    /// Tells the peer of `link` which requested payloads this node holds, and returns those to send it.
    pub fn poll_spare_copies(
        &mut self,
        context: &Context,
        records: &RecordTable,
        inventory: &Inventory,
        link: &mut Link,
    ) -> Option<AliasSet> {
        if context.role != Role::Robot && link.peer_role() != Role::Robot {
            return None;
        }
        let state = self.links.entry(link.peer()).or_default();
        if !state.timer.poll(context.now, REVIEW_PERIOD_MS) {
            return None;
        }
        let mut unsent =
            collect_requested(context, records, inventory.held()).filter(|aliases| aliases.len() <= MAX_SPARE_COUNT)?;
        let has_space = context.role != Role::Robot || get_surplus_bytes(inventory) > 0;
        if has_space && !std::mem::replace(&mut state.has_listed_copies, true) {
            link.send_bulk(Message::Relaying(unsent.to_encoded()).into_bytes());
        }
        for excluded in [state.peer_copies.as_ref()?, &link.peer_state().holdings, &link.queue().collect_aliases()] {
            unsent.remove_all(excluded);
        }
        Some(unsent)
    }
}
