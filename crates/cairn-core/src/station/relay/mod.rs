//! Replication through satellites, to stations that no terrestrial link reaches.
//!
//! `schedule` chooses carriers and the order of loading from the plan. Plans, clocks and carriers can fail, so each
//! satellite also gets redundant copies of items that lack a receipt, and on `request` robots relay them too.

mod link;
mod outage;
pub mod planner;
pub mod request;
mod routes;
mod schedule;
