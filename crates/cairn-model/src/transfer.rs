//! The classes that order payload transfers on a link.

use serde::{Deserialize, Serialize};

use crate::fleet::Role;
use crate::storage::{StorageClass, StorageProfile};

/// Why a payload is sent. Lower classes leave first; within a class, higher scores do.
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
    pub fn to_number(self) -> u8 {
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
