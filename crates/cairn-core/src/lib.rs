//! The Cairn node as a synchronous state machine: events and time in, actions out.
//!
//! The daemon and the simulator both drive [`Node`]; [`driver`] states their contract. This crate uses no sockets,
//! files, clocks, threads or unseeded randomness, and payload bytes never enter it.

pub mod alias;
pub mod chunk;
pub mod config;
pub mod driver;
pub mod envelope;
pub mod fleet;
pub mod frame;
pub mod geometry;
pub mod grid;
pub mod inspection;
pub mod item;
pub mod message;
pub mod observation;
pub mod plan;
pub mod ranking;
pub mod record;
pub mod status;
pub mod storage;
pub mod value;

mod holdings;
mod link_budget;
mod node;
mod planner;
mod priority_queue;
pub mod record_body;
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

/// Milliseconds since the Unix epoch, on a wall clock that may be wrong and may step in either direction.
pub type Timestamp = i64;
