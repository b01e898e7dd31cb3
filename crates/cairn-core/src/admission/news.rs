//! The wait of an eviction for the news of a loss that a peer has announced.
//!
//! An announcement has only a record's version, so the node cannot tell a station's restart from the loss of its disk until
//! the record arrives, a round trip later. Any eviction meanwhile could take a last copy.

use cairn_model::fleet::{NodeId, Role};

use crate::link::connection::Link;
use crate::services::Services;
use crate::timer::has_elapsed;

/// The wait of an offer for a higher version on its own link. That link cannot bring the payload sooner than the record, so
/// this only bounds the wait for a record that the peer has dropped since its announcement.
const SENDER_TIMEOUT_MS: i64 = 60_000;
/// The wait of any other eviction for a higher version. It leaves half of the 20 s of promise 4 to another link.
const NODE_TIMEOUT_MS: i64 = 10_000;
/// The wait of an offer for any other record on its own link. That is news only if its author's clock was slow.
const LOWER_VERSION_TIMEOUT_MS: i64 = 5000;

/// Returns whether an eviction must wait for a record that can void receipts. `sender` is the peer whose offer needs it.
pub fn awaits_news(Services { context, records, links, .. }: &Services, sender: Option<NodeId>) -> bool {
    let is_awaited = |link: &Link| {
        let Some(requested_at) = link.exchange().get_prerequisite_request_time() else { return false };
        let has_higher_version =
            link.exchange().iter_prerequisites().any(|(key, version)| records.get_version(key) < Some(version));
        let timeout_ms = match (sender == Some(link.peer()), has_higher_version) {
            (true, true) => SENDER_TIMEOUT_MS,
            (false, true) => NODE_TIMEOUT_MS,
            (true, false) => LOWER_VERSION_TIMEOUT_MS,
            (false, false) => return false,
        };
        !has_elapsed(context.now, requested_at, timeout_ms)
    };
    context.role != Role::Station && links.iter().any(is_awaited)
}
