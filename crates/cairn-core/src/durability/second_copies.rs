//! The order of last copies on simultaneous links: none gets a second carrier while another has none.
//!
//! Each link queues every last copy, because any link may close or be refused. Before a link sends, its grants for those
//! that another carrier has meanwhile move behind the other last copies, and they move back if that carrier fails.

use cairn_model::Timestamp;
use cairn_model::alias::Alias;
use cairn_model::item::Item;
use cairn_model::transfer::{Deadline, Priority, TransferClass};

use crate::driver::Transfer;
use crate::link::connection::Link;

/// Returns a function that gives the present rank of a transfer on `link`.
///
/// `find_priority` gives the rank of a last copy without a carrier, whose score is positive and whose deadline is at most
/// `last_deadline`, and `None` for any other item. A copy has a carrier if `is_leased` holds, or if the peer of one of
/// `other_links` holds it or is being sent it.
pub fn create_ranker<'a, Links, FindPriority, IsLeased>(
    link: &Link,
    other_links: Links,
    last_deadline: Deadline,
    find_priority: FindPriority,
    is_leased: IsLeased,
) -> impl Fn(&Transfer) -> Priority + use<'a, Links, FindPriority, IsLeased>
where
    Links: Iterator<Item = &'a Link> + Clone,
    FindPriority: Fn(&Item) -> Option<Priority>,
    IsLeased: Fn(Alias) -> bool,
{
    let second_priority = Priority { class: TransferClass::Archive, deadline: last_deadline, score: 0.0 };
    let started = link.queue().last_started();
    move |Transfer { item, priority, .. }| {
        let first_priority = (*priority >= second_priority).then(|| find_priority(item)).flatten();
        let Some(first_priority) = first_priority else { return *priority };
        // If both links have sent some of its ranges, neither waits for the other.
        let is_sending = |other: &Link| other.queue().last_started() == Some(item.alias) && started != Some(item.alias);
        let is_carrier = |other: &Link| other.scheduler().is_likely_held(item.alias) || is_sending(other);
        if other_links.clone().any(is_carrier) || is_leased(item.alias) {
            second_priority
        } else if *priority == second_priority {
            first_priority
        } else {
            *priority
        }
    }
}

/// Applies a ranker of [`create_ranker`] to the grants of `link`, and with `includes_unoffered` to its whole queue.
pub fn apply_ranker(link: &mut Link, now: Timestamp, rank: impl Fn(&Transfer) -> Priority, includes_unoffered: bool) {
    // Before the first payload, lowering one window of grants per round trip would take too long (promise 4).
    if includes_unoffered || (!link.scheduler().has_sent_payload() && link.queue().has_grants()) {
        link.scheduler_mut().rerank(now, |transfer| Some(rank(transfer)));
    }
    link.scheduler_mut().rerank_grants(now, rank);
}
