//! The optional members of an answer: what the node knows of and lacks, and where.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Footprint;

/// An optional member of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Include {
    /// The known scans that are not on board.
    Missing,
    /// The newest known captures of each cell.
    Cells,
}

/// An observation of a kind that is not distinct, of which the node has only a summary. Its origin has not signed that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MissingScan {
    /// The first 16 digits of the observation's id. An intent's `ids` accepts it.
    pub id: String,
    pub source: String,
    /// Rounded up to a second.
    pub captured_at: Timestamp,
    pub kind: String,
    pub lat: f64,
    pub lon: f64,
    /// The radius of the observed disc or, with a `footprint`, of a disc that contains it.
    pub radius_m: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub footprint: Option<Footprint>,
    /// The full width of a LineString `footprint`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub width_m: Option<f64>,
    /// To within 1.5%.
    pub importance: f64,
    /// To within 4.5%.
    pub size_bytes: u64,
    /// It is of a revoked robot, and the operator has not confirmed it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unconfirmed: bool,
    /// `captured_at` is more than two minutes ahead of the node's clock.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub captured_in_future: bool,
}

/// One of the cells that `cell_count` counts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CellCaptures {
    /// The H3 index, in hexadecimal.
    pub cell: String,
    /// Of the cell's centre.
    pub lat: f64,
    pub lon: f64,
    /// By kind. It lacks the kinds of which no known observation covers the cell. Those that are superseded, unconfirmed or
    /// dated in the future do not count.
    pub newest: BTreeMap<String, NewestCapture>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct NewestCapture {
    /// Of the newest known observation, on board or not.
    pub captured_at: Timestamp,
    /// If its payload is not on board: the first 16 digits of its id, which an intent's `ids` accepts.
    pub missing_id: Option<String>,
    /// The capture time of the newest payload on board.
    pub on_board_captured_at: Option<Timestamp>,
}
