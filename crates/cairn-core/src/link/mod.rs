//! The state of the open links. Nothing here outlives its link, so a node keeps no history per peer.
//!
//! A payload moves in three steps on every link: the sender *offers* it, the receiver's reply *grants* it space, and the
//! driver polls and sends it. [`connection::Link`] joins the sending side ([`scheduler::LinkScheduler`]), the receiving
//! side and the exchange of records. [`table::LinkTable`] holds all links, and [`beam::BeamScheduler`] decides between
//! those that share a carrier.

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
mod tests;
