//! Where this node is and has been, from reported positions and from its captures.

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::grid::Position;
use cairn_model::record_body::StoredPosition;
use prost::Message as _;

use crate::planner::prediction::Predictor;

#[derive(Default)]
pub struct Location {
    predictor: Predictor,
}

impl Location {
    pub fn predictor(&self) -> &Predictor {
        &self.predictor
    }

    pub fn get_position(&self) -> Option<Position> {
        self.predictor.get_latest_position().map(|(_, position)| position)
    }

    pub fn record_position(&mut self, fleet: &Fleet, time: Timestamp, position: Position) {
        self.predictor.record_position(fleet, time, position);
    }

    pub fn encode_entry(&self) -> Option<Vec<u8>> {
        let (reported_at, position) = self.predictor.get_latest_position()?;
        Some(StoredPosition { reported_at, position }.encode_to_vec())
    }

    /// Restores the stored position, unless a restored capture is newer.
    pub fn restore_entry(&mut self, fleet: &Fleet, value: &[u8]) {
        if let Ok(stored) = StoredPosition::decode(value)
            && self.predictor.get_latest_position().is_none_or(|(time, _)| time <= stored.reported_at)
        {
            self.record_position(fleet, stored.reported_at, stored.position);
        }
    }
}
