//! The Cairn node as a synchronous state machine: events and time in, actions out.
//!
//! The daemon and the simulator both drive [`Node`]; [`driver`] states their contract. This crate uses no sockets,
//! files, clocks, threads or unseeded randomness, and payload bytes never enter it.

pub mod config;
pub mod driver;
pub mod inspection;
pub mod status;

mod holdings;
mod link_budget;
mod node;
mod planner;
mod record_table;
mod send_queue;
mod session;
mod session_table;
mod timer;
mod tuning;

#[cfg(test)]
extern crate self as cairn_core;
#[cfg(test)]
mod tests;

pub use node::Node;
