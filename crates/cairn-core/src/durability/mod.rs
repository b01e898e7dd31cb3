//! What is saved, and what a station may sign (invariants I2, I3, I7, I8 and I10).
//!
//! A *receipt* lists everything of one stream that a station has verified and synced. [`cairn_model::claim`] defines
//! when one is valid. An observation is *saved* while two stations have valid receipts for it.
//!
//! Every node has a [`ledger`]. Robots and satellites also have [`last_copies`] and its [`loss_tracker`], and stations an [`archive`], which owns
//! the other modules here.

pub mod archive;
pub mod completeness;
pub mod exposed_copies;
pub mod incarnations;
pub mod issuer;
pub mod last_copies;
pub mod ledger;
pub mod loss_tracker;
mod missing;
mod restoration;
pub mod retirement;
pub mod second_copies;
