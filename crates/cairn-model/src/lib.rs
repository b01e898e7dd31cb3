//! Cairn's data model: ids, headers, records, messages, the grid, geometry, the value rule and query ranking.
//!
//! Everything here is a value type or a pure function. The crate holds no node state and performs no I/O.

pub mod alias;
pub mod chunk;
pub mod claim;
pub mod clock;
pub mod completeness;
pub mod envelope;
pub mod executor;
pub mod field_report;
pub mod fix;
pub mod fleet;
pub mod footprint;
pub mod frame;
pub mod gap;
pub mod geometry;
pub mod grid;
pub mod header_block;
pub mod header_codec;
pub mod header_message;
pub mod header_storage;
pub mod item;
pub mod item_run;
pub mod known_coverage;
pub mod message;
pub mod observation;
pub mod plan;
pub mod prefetch;
pub mod priority_queue;
pub mod query_area;
pub mod ranking;
pub mod record;
pub mod record_body;
pub mod route;
pub mod sequence_set;
pub mod shape;
pub mod station_losses;
pub mod storage;
pub mod transfer;
pub mod value;
pub mod zone;

/// Milliseconds since the Unix epoch, on a wall clock that may be wrong and may step in either direction.
pub type Timestamp = i64;
