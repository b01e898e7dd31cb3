//! One failure at a time, on small fleets of real processes. Tests wait for conditions, never for a fixed time. A pass
//! lasts 0.6 real seconds, so each fleet reserves its cores.

mod answers;
mod claims;
mod clocks;
mod completeness;
#[path = "../common/cores.rs"]
mod cores;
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
