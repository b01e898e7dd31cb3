//! The daemon's part in the exchange of headers. Both functions read the index, so they run on a blocking thread.

use cairn_core::driver::Event;
use cairn_model::header_message::{AliasWord, HeaderMessage};
use cairn_model::header_storage::HeaderWrite;

use crate::emulation::get_real_time_us;
use crate::event_log::NodeEvent;
use crate::handle::NodeHandle;
use crate::link::Link;

/// Performs [`cairn_core::driver::Action::SendHeaders`]. The state machine issues one at a time on each link.
pub(crate) fn send_headers(handle: &NodeHandle, link: &Link, aliases: &[AliasWord], message: HeaderMessage) {
    // After a failure, the batch is marked as partial, and the receiver requests its headers again.
    let content = handle.store.read_header_batch(aliases);
    let content = content.inspect_err(|error| tracing::error!(%error, "cannot read headers from the index"));
    link.outbox.push_headers(message.with_content(content.unwrap_or_default()).into_bytes());
}

/// Performs [`cairn_core::driver::Action::WriteHeaders`].
pub(crate) fn write_headers(handle: &NodeHandle, id: u32, write: HeaderWrite) {
    let reporter = handle.reporter.clone();
    let arrived_real_us = get_real_time_us();
    let sender = match &write {
        HeaderWrite::Receive { sender, .. } => Some(*sender),
        _ => None,
    };
    handle.store.write_headers(write, handle.id(), &*handle.keyring, move |result| {
        let result = result.inspect_err(|error| tracing::warn!(%error, "cannot write headers to the index")).ok();
        if let (Some(peer), Some(written)) = (sender, &result) {
            let aliases = written.headers.iter().flat_map(|word| word.iter());
            let aliases = aliases.map(|alias| (alias.stream.0, alias.sequence)).collect();
            reporter.log_events([NodeEvent::HeadersStored { peer, arrived_real_us, aliases }]);
        }
        reporter.report_event(Event::HeadersWritten { id, result });
    });
}
