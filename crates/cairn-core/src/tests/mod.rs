//! Unit and property tests. The simulator's tests cover whole fleets.

mod backlog;
mod combined_faults;
mod custody;
mod derived_state;
mod encodings;
mod eviction;
mod field_reports;
#[path = "../../tests/formats/fixtures.rs"]
mod fixtures;
pub mod harness;
mod manifest_order;
mod open_bugs;
mod peer_input;
mod placement;
mod planner;
mod prediction;
mod protocol;
mod recovery;
mod relay;
mod reports;
mod routes;
mod services;
mod status;
mod structures;
