//! The launcher, on real processes.

mod beam;
#[path = "../common/cores.rs"]
mod cores;
mod crowd;
mod hosts;
mod lifecycle;
mod long_history;
mod runs;

const CORES_PER_FLEET: usize = 4;
const EXECUTABLE: &str = env!("CARGO_BIN_EXE_cairn");
