//! The Cairn node as a synchronous state machine: events and time in, actions out.
//!
//! The daemon and the simulator both drive [`Node`]; [`driver`] states their contract. This crate uses no sockets,
//! files, clocks, threads or unseeded randomness, and payload bytes never enter it.
//!
//! The modules form four layers, and each imports only from its own layer and those below:
//!
//! 1. `node` and `dispatch` route each event through the services and to the node's role. They hold no other state.
//! 2. `robot`, `satellite` and `station` implement `role::RoleHandler`, and own what only that role has.
//! 3. The services, listed in `services`, own the state that all roles have. A service has private fields, returns what
//!    it has changed, and never calls a role.
//! 4. `planner`, `contacts` and `timer` compute from their arguments.
//!
//! `tests/structure.rs` fails on an import cycle. ARCHITECTURE.md follows one observation through the modules.

pub mod beam;
pub mod config;
pub mod driver;
pub mod inspection;
pub mod lanes;
pub mod pins;
pub mod progress;
pub mod status;

mod admission;
mod clock;
mod concurrent_runs;
mod contacts;
mod context;
mod delivery;
mod dispatch;
mod durability;
mod entropy;
mod field_log;
mod forwarding;
mod gossip;
mod headers;
mod intents;
mod inventory;
mod item_set;
mod link;
mod location;
mod node;
mod persistence;
mod planner;
mod records;
mod relay_offers;
mod relay_order;
mod release_tracker;
mod robot;
mod robot_relay;
mod role;
mod satellite;
mod services;
mod staging;
mod station;
mod timer;
mod tuning;

#[cfg(test)]
extern crate self as cairn_core;
#[cfg(test)]
mod tests;

pub use node::Node;
