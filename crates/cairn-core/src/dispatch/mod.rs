//! The steps that all roles share when an event arrives. Each function updates the services, and then reports the change
//! to the role. Nothing here has state.

pub mod beam;
pub mod clock;
pub mod field_reports;
pub mod fleet;
pub mod headers;
pub mod links;
pub mod offers;
pub mod storage;
pub mod supersession;
pub mod views;
