//! The state of the open links. Nothing here outlives its link, so a node keeps no history per peer.
//!
//! A payload moves in three steps on every link: the sender *offers* it, the receiver's reply *grants* it space, and the
//! driver polls and sends it. [`connection::Link`] joins the sending side ([`scheduler::LinkScheduler`]), the receiving
//! side and the exchange of records. [`table::LinkTable`] holds all links, and [`beam::BeamScheduler`] decides between
//! those that share a carrier.
//!
//! Offers run about 3 s ahead of sending. A declined payload is offered again within 8 s. `Unstored` asks for another
//! offer of a payload that the receiver failed to store, or evicted although a station needs it. While a station fails
//! to store what another sends, it grants one of those payloads a minute. A payload that exceeds an eighth of the
//! contact's volume goes in **ranges** of 64 KiB chunks, which may take different satellites and are assembled at the
//! stations.
//!
//! So that little is offered in vain, the two ends first summarize what they hold. A robot sends its demand, starting
//! with 1 KB of its most important targets. A satellite sends a station its `Inventory` of aliases, at about 2 bytes
//! per scattered item or 2 to 5 per run. It repeats that every half cycle, and each replaces the last. Two stations
//! compare a `Digest` of 64 buckets, and then list the buckets that differ. On a slow link, `Stored` lists what has
//! arrived since.

pub mod beam;
pub mod budget;
pub mod candidate;
pub mod connection;
pub mod exchange;
mod multicast;
pub mod plan_timer;
pub mod queue;
pub mod receiver;
mod resends;
pub mod scheduler;
pub mod table;

#[cfg(test)]
mod lasting_tests;
#[cfg(test)]
pub(crate) mod tests;
