//! The launcher, on real processes.

mod hosts;
mod lifecycle;
mod runs;

/// These tests run fleets against the wall clock, so on a small machine they must not compete with each other.
static MACHINE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_cairn");
