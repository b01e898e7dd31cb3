//! Tests of the simulator, on the real state machine and small in-memory scenarios.

mod backpressure;
mod beams;
mod caveats;
mod claims;
mod contract;
mod cut_station;
mod durability;
mod faults;
mod fixture;
mod ground_networks;
mod idle_senders;
mod links;
mod losses;
mod open_failures;
mod planner;
mod recall_floor;
mod relay;
mod runs;
mod search;
mod search_claims;
mod store;
mod work;
