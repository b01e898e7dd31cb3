//! The emulator's measure of its own errors.

use serde::{Deserialize, Serialize};

/// A packet is late if it reaches its receiver this many real milliseconds after the link model's arrival time.
pub const MAX_LAG_MS: f64 = 100.0;
pub const MAX_LATE_SHARE: f64 = 0.01;
pub const MAX_UNPLANNED_DROP_SHARE: f64 = 0.005;

/// How far the packets that were forwarded departed from the link model. Lag is in real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fidelity {
    pub packet_count: u64,
    pub late_packet_count: u64,
    /// Drops that the link model did not order: a full socket buffer or a failed send.
    pub unplanned_drop_count: u64,
    /// Packets that found a link's queue full. The link model orders these drops.
    pub overflow_packet_count: u64,
    pub mean_lag_ms: f64,
    pub max_lag_ms: f64,
}

impl Fidelity {
    pub(super) fn record_packet(&mut self, lag_ms: f64) {
        let late_packet_count = u64::from(lag_ms > MAX_LAG_MS);
        *self +=
            Self { packet_count: 1, late_packet_count, mean_lag_ms: lag_ms, max_lag_ms: lag_ms, ..Self::default() };
    }

    /// Returns why a run with this fidelity is invalid, if it is.
    pub fn find_violation(&self) -> Option<String> {
        let checks = [
            ("late_packet_count", self.late_packet_count, MAX_LATE_SHARE),
            ("unplanned_drop_count", self.unplanned_drop_count, MAX_UNPLANNED_DROP_SHARE),
        ];
        let packet_count = self.packet_count;
        let (name, count, share) = checks.into_iter().find(|check| check.1 as f64 > check.2 * packet_count as f64)?;
        Some(format!("the emulator's {name} {count} exceeds {}% of packet_count {packet_count}", share * 100.0))
    }
}

impl std::ops::AddAssign for Fidelity {
    fn add_assign(&mut self, other: Self) {
        self.packet_count += other.packet_count;
        self.late_packet_count += other.late_packet_count;
        self.unplanned_drop_count += other.unplanned_drop_count;
        self.overflow_packet_count += other.overflow_packet_count;
        let other_share = other.packet_count as f64 / self.packet_count.max(1) as f64;
        self.mean_lag_ms += (other.mean_lag_ms - self.mean_lag_ms) * other_share;
        self.max_lag_ms = self.max_lag_ms.max(other.max_lag_ms);
    }
}
