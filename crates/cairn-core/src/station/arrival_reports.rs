//! Reports of new payloads between stations whose terrestrial link is slow.
//!
//! Satellites and other stations deliver most of such a link's backlog, and holdings are compared only every half cycle.
//! Without the reports, the link idles while its peer declines thousands of offers, and it gives priority to first
//! copies of items that are already saved. See journal/relay.md.

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::message::Message;

use super::replication::collect_missing;
use crate::context::Context;
use crate::link::connection::{Link, MAX_STREAM_COUNT};
use crate::link::table::LinkTable;
use crate::timer::Timer;

/// Shorter than the offer window of 3 s, so that few offers are outdated.
const REPORT_PERIOD_MS: i64 = 2000;

/// Returns whether the station at the other end of `link` treats it as slow, and so omits `own_id` from its neighbours.
fn needs_reports(link: &Link, own_id: NodeId) -> bool {
    link.is_backbone() && !link.peer_state().neighbors.contains(&own_id)
}

#[derive(Default)]
pub struct ArrivalReporter {
    unreported: Vec<Alias>,
    timer: Timer,
}

impl ArrivalReporter {
    pub fn record_arrival(&mut self, context: &Context, links: &LinkTable, alias: Alias) {
        if links.iter().any(|link| needs_reports(link, context.id())) {
            self.unreported.push(alias);
        }
    }

    pub fn handle_tick(&mut self, context: &Context, links: &mut LinkTable) {
        if self.unreported.is_empty() || !self.timer.poll(context.now, REPORT_PERIOD_MS) {
            return;
        }
        let report = Message::Stored(AliasSet::from_iter(self.unreported.drain(..)).to_encoded()).into_bytes();
        // Bulk messages keep their order, so no report overtakes an older inventory, which would replace it.
        for link in links.iter_mut().filter(|link| needs_reports(link, context.id())) {
            link.send_bulk(report.clone());
        }
    }
}

/// Notes that the peer of a slow `link` holds `aliases`, and with `bucket`, nothing else of that bucket of streams.
pub fn record_archived(link: &mut Link, aliases: &AliasSet, bucket: Option<u32>) {
    let Some(archived) = link.scheduler_mut().archived_mut() else { return };
    if let Some(bucket) = bucket {
        archived.remove_all(&collect_missing(archived, bucket, aliases));
    }
    archived.insert_all(aliases);
    if archived.count_streams() > MAX_STREAM_COUNT {
        *archived = AliasSet::new();
    }
}

/// Returns whether some station at the other end of a slow link has reported `alias`.
pub fn is_archived_elsewhere(links: &LinkTable, alias: Alias) -> bool {
    links.iter().filter_map(|link| link.scheduler().archived()).any(|archived| archived.contains(alias))
}
