//! The operator's commands, on real processes.

mod admission;
mod areas;
mod backups;
mod beams;
mod billed_links;
mod choice;
mod copied_keys;
#[path = "../common/cores.rs"]
mod cores;
mod exports;
mod files;
mod footprints;
mod imports;
mod mistakes;
mod restarts;
mod rollouts;
mod routes;
mod season;
mod signing_keys;
mod succession;
mod tokens;
mod workspace;
