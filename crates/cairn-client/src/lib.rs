//! Typed client of the Cairn HTTP API. The server uses the same request and response types.
//!
//! `examples/robot.rs` shows a capture loop and the check before entering an area.

mod client;
mod error;
mod limits;
mod time;
mod transport;
mod write_sequence;
mod types {
    pub mod budget;
    pub mod entries;
    pub mod intent;
    pub mod missing;
    pub mod observation;
    pub mod properties;
    pub mod query;
    pub mod status;
}

pub use client::{Client, ClientOptions};
pub use error::{Error, Problem};
pub use jiff::Timestamp;
pub use limits::{AnswerLimits, Shortfall, ShortfallReason, Shortfalls};
pub use time::parse_end_time;
pub use types::budget::*;
pub use types::entries::*;
pub use types::intent::*;
pub use types::missing::*;
pub use types::observation::*;
pub use types::properties::Properties;
pub use types::query::*;
pub use types::status::*;
pub use write_sequence::WRITE_SEQUENCE_HEADER;
