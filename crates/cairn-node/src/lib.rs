//! The Cairn daemon: QUIC links, store and HTTP API around the core.

pub mod address;
pub mod api;
pub mod config;
pub mod emulation;
pub mod event_log;
pub mod fleet;

mod archive;
mod area_intents;
mod capacity;
mod catch_up;
mod clock;
mod daemon;
mod driver;
mod first_contacts;
mod handle;
mod headers;
mod index_rebuild;
mod link;
mod log_queue;
mod missed_passes;
mod pins;
mod process;
mod put;
mod run_sealing;
mod scrub;
mod supersession;

pub use archive::ArchiveConfig;
pub use daemon::Daemon;
pub use handle::{NodeError, NodeHandle, Pass, Refusal, Snapshot};
pub use process::{ReadyMessage, run_process};
pub use put::PutOutcome;
