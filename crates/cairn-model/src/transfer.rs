//! The order of payload transfers on a link.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::fleet::Role;
use crate::storage::{StorageClass, StorageProfile};

/// Why a payload is sent. Lower classes leave first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransferClass {
    /// From a robot to a satellite, for a neighbour under the same satellite. It precedes the uploads only within the
    /// robot's allowance, and the receiver sees it as [`Self::Delivery`].
    Requested,
    /// Towards the first two stations.
    Archive,
    /// Towards the other stations.
    Replication,
    /// Towards a robot that may need it.
    Delivery,
    /// A further copy, in air time that nothing else needs.
    Spare,
}

impl TransferClass {
    /// Returns the number that stands for the class in offers and frames.
    pub const fn to_number(self) -> u8 {
        match self {
            Self::Archive => 0,
            Self::Replication => 1,
            Self::Delivery | Self::Requested => 2,
            Self::Spare => 3,
        }
    }

    pub fn get_storage_class(self, receiver: Role) -> StorageClass {
        StorageProfile::from(receiver).get_storage_class(self)
    }
}

/// When a transfer must leave. Lower values leave first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deadline {
    /// Something already waits for it, such as a client that has named the payload.
    Immediate,
    At(Timestamp),
    /// After all that have a time, and before those without a deadline.
    Undated,
    #[default]
    None,
}

/// The rank of a transfer on its link: by `class`, then by `deadline`, then by `score`. The greatest leaves first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Priority {
    pub class: TransferClass,
    #[serde(default)]
    pub deadline: Deadline,
    /// The expected gain per byte.
    pub score: f32,
}

impl Priority {
    /// Returns a priority without a deadline.
    pub fn new(class: TransferClass, score: f32) -> Self {
        Self { class, deadline: Deadline::None, score }
    }
}

impl Ord for Priority {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (other.class, other.deadline).cmp(&(self.class, self.deadline)).then(self.score.total_cmp(&other.score))
    }
}

impl PartialOrd for Priority {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Priority {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Priority {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn class_outranks_deadline_which_outranks_score() {
        let descending = [
            (TransferClass::Archive, Deadline::None, 0.0),
            (TransferClass::Delivery, Deadline::Immediate, 1.0),
            (TransferClass::Delivery, Deadline::At(5), 2.0),
            (TransferClass::Delivery, Deadline::At(6), 4.0),
            (TransferClass::Delivery, Deadline::At(6), 3.0),
            (TransferClass::Delivery, Deadline::Undated, 5.0),
            (TransferClass::Delivery, Deadline::None, f32::MAX),
        ];
        let priorities = descending.map(|(class, deadline, score)| Priority { class, deadline, score });
        assert!(priorities.is_sorted_by(|left, right| left > right));
    }
}
