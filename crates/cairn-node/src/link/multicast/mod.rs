//! Sends a delivery once to all robots on a beam that have granted it. journal/multicast.md has the reasons.
//!
//! 1. A robot without a download budget **subscribes** on its link, and gets the group's address and key.
//! 2. It reports the share of the group's datagrams that it hears. With a share above zero it is a **member**. Small
//!    **probes** keep that measurement going while the group is idle.
//! 3. The satellite sends a **transmission**, which is a frame and its range, as consecutively numbered **symbols**. Every
//!    subscriber buffers the latest symbols, whoever they are for.
//! 4. After the last symbol, each receiver gets a **notice** on its link, with the numbers and a hash of the content.
//! 5. A receiver that lacks symbols requests them, and gets a **repair** on its link's payload stream. It then verifies and
//!    stores the range as any other transfer.
//!
//! Only the symbols and probes bypass the links, so whatever happens to them costs only time.

mod assembly;
mod content;
mod datagram;
mod listener;
mod message;
mod meter;
mod network;
mod sender;
mod window;

use std::sync::Arc;

use bytes::Bytes;
pub use content::{REPAIR_FORMAT, Repair, read_repair};
pub use listener::ReceivedRange;
use message::GroupMessage;
pub use message::is_group_message;
pub use network::GroupNetwork;
pub use sender::GroupSender;
use tokio::sync::mpsc;

use super::Link;
use super::profile::BeamSide;
use crate::handle::NodeHandle;

/// Further inputs wait in their QUIC streams.
pub const MAX_QUEUED_INPUT_COUNT: usize = 8;

/// What a link receives about the group of its beam.
pub enum GroupInput {
    /// A control message for which [`is_group_message`] holds.
    Message(Bytes),
    /// The requested symbols of the transmission that starts at `first_number`, or none if the sender cannot read them.
    Repair { first_number: u64, symbols: Bytes },
}

/// Runs this node's part of the protocol on `link`, until that closes. A link without a beam ignores its `inputs`.
pub async fn serve_link(
    link: Arc<Link>,
    handle: NodeHandle,
    group: Arc<GroupSender>,
    inputs: mpsc::Receiver<GroupInput>,
) {
    let result = match link.get_profile().beam_side {
        BeamSide::Own(_) => group.serve_robot(&link, inputs).await,
        BeamSide::Peer => listener::listen_to_group(&link, &handle, group.network(), inputs).await,
        BeamSide::Neither => Ok(()),
    };
    if let Err(error) = result {
        tracing::warn!(peer = link.peer.0, %error, "closing the link after an invalid multicast message");
        link.close(&error.to_string());
    }
}

/// Returns `None` once `link` has closed.
async fn receive_input(link: &Link, inputs: &mut mpsc::Receiver<GroupInput>) -> Option<GroupInput> {
    tokio::select! {
        biased;
        input = inputs.recv() => input,
        _ = link.connection.wait_until_closed() => None,
    }
}

fn send_message(link: &Link, message: GroupMessage) {
    if let Err(error) = link.outbox.push_message(message.into_bytes(), false) {
        link.close(&error.to_string());
    }
}
