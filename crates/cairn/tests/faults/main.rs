//! One failure at a time, on small fleets of real processes. Tests wait for conditions, never for a fixed time, so a
//! slow machine only makes them longer.

mod answers;
mod claims;
mod clocks;
mod completeness;
mod disks;
mod entries;
mod eviction;
mod fleet;
mod forgery;
mod ground;
mod headers;
mod links;
mod rebuilds;
mod reports;
mod robots;
mod satellites;
mod scans;
mod stations;
