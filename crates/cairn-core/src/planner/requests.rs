//! Payloads that a node asks for whatever they add to its others: those that its intents name, and the distinct ones of
//! the areas that it has declared or is in, and the scans that add ground to its declared areas.
//!
//! A forecast says how good the best observation of each cell is, so it cannot ask for a second thaw hole in a cell.
//! A [`cairn_model::record_body::PayloadRequest`] lists the robot's distinct payloads by alias, so a sender can offer exactly the others.
//! The same holds for a scan that others beat in its cells without covering its ground.

mod payloads;
mod scans;

pub use self::payloads::{RequestedItem, RequestedPayloads};
pub use self::scans::ScanRanking;
