//! Replication through satellites, to stations that no terrestrial link reaches.
//!
//! `schedule` chooses carriers and the order of loading from the plan. Plans, clocks and carriers can fail, so the oldest
//! items that still lack a receipt also spread to every satellite in spare air time, and on `request` to robots.

mod link;
pub mod planner;
pub mod request;
mod routes;
mod schedule;
