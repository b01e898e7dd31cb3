//! Scenarios, simulator, link emulator, cluster launcher and promise checker for Cairn.
pub mod check;
pub mod cluster;
pub mod compare;
pub mod emulator;
pub mod generate;
pub mod run;
pub mod scenario;
pub mod search;
pub mod simulator;
pub mod workload;
