//! The state of the open links. Nothing here outlives its link, so a node keeps no history per peer.
//!
//! A payload moves in three steps on every link: the sender *offers* it, the receiver's reply *grants* it space, and the
//! driver polls and sends it. [`connection::Link`] joins the parts of one link, and [`table::LinkTable`] holds them all.

pub mod budget;
pub mod connection;
pub mod exchange;
pub mod outbox;
pub mod queue;
pub mod receiver;
pub mod table;
