//! How one direction of a link divides the bytes that it really sends. The daemon and the simulator both apply this rule.
//!
//! *Urgent* messages, such as offers and replies, leave first. *Bulk* messages (forecasts, records, inventories and
//! headers) and *payloads* then get half of the bytes each, and either takes what the other does not need. The rule uses
//! no rate, so it holds on a link that is far slower than published.
//!
//! The daemon makes one exception: once a robot's first upload has started, the rest of its first demand goes ahead,
//! because the first download may depend on it.

/// A number of bytes for each of the three lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LaneBytes {
    pub urgent: f64,
    pub bulk: f64,
    pub payload: f64,
}

/// In each method, `self` is what waits to be sent.
impl LaneBytes {
    /// Returns what each lane sends of the link's next `link_bytes`.
    pub fn divide_bytes(self, link_bytes: f64) -> Self {
        let urgent = self.urgent.min(link_bytes);
        let shared_bytes = link_bytes - urgent;
        let bulk = self.bulk.min((shared_bytes / 2.0).max(shared_bytes - self.payload));
        Self { urgent, bulk, payload: self.payload.min(shared_bytes - bulk) }
    }

    /// Returns the bytes that the link sends until the first `bulk_bytes` of the bulk lane have left.
    pub fn compute_bytes_until_bulk(self, bulk_bytes: f64) -> f64 {
        self.urgent + bulk_bytes + bulk_bytes.min(self.payload)
    }

    /// Returns the bytes that the link sends until the first `payload_bytes` of the payload lane have left.
    pub fn compute_bytes_until_payload(self, payload_bytes: f64) -> f64 {
        self.urgent + payload_bytes + payload_bytes.min(self.bulk)
    }

    pub fn sum_bytes(self) -> f64 {
        self.urgent + self.bulk + self.payload
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_bytes_leave_first_and_the_other_lanes_share_the_rest() {
        let waiting = LaneBytes { urgent: 10.0, bulk: 100.0, payload: 20.0 };
        let cases =
            [(6.0, [6.0, 0.0, 0.0]), (30.0, [10.0; 3]), (90.0, [10.0, 60.0, 20.0]), (500.0, [10.0, 100.0, 20.0])];
        for (link_bytes, [urgent, bulk, payload]) in cases {
            assert_eq!(waiting.divide_bytes(link_bytes), LaneBytes { urgent, bulk, payload });
        }
    }

    #[test]
    fn completion_of_a_lane_agrees_with_the_division() {
        for (bulk, payload) in [(100.0, 20.0), (20.0, 100.0)] {
            let waiting = LaneBytes { urgent: 10.0, bulk, payload };
            for share in [0.125, 0.5, 1.0] {
                assert_eq!(waiting.divide_bytes(waiting.compute_bytes_until_bulk(share * bulk)).bulk, share * bulk);
                let link_bytes = waiting.compute_bytes_until_payload(share * payload);
                assert_eq!(waiting.divide_bytes(link_bytes).payload, share * payload);
            }
        }
    }
}
