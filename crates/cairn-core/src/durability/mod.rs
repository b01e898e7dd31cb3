//! Receipts and incarnations: what is saved, and what a station may sign (invariants I2, I3, I7 and I8).
//!
//! A *receipt* lists everything of one stream that a station has verified and synced. It names the station's
//! *incarnation*, a random number that is new at every start and every detected loss. Revoking an incarnation voids its
//! receipts. An observation is *saved* while two stations have valid receipts for it.

pub mod issuer;
pub mod ledger;
