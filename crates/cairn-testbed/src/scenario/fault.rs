//! One row of `faults.csv`, and what it can do to its node.
//!
//! Only the simulator plays these rows of `faults.csv`:
//!
//! | `fault` | `value` | Effect on `node` |
//! | --- | --- | --- |
//! | `lost_files` | A count | Killed, and restarted without that many of its payloads |
//! | `read_error` | | Every read of a payload or an index row fails; nothing is damaged |
//! | `disk_full` | Bytes | Its file system has only this much space beyond what its store uses at `start_s` |
//! | `plan_shift` | Seconds | Its plan has every contact `value` later than it really is |
//! | `old_manifest` | | Its manifest lacks the last kind and the second half of the areas |
//! | `retract` | Seconds | Every node's manifest retracts what this robot captured from `start_s - value` to `start_s` |
//! | `revoke` | | Killed, and revoked in every node's manifest |
//! | `unenrolled` | | This station neither runs nor is in any manifest until `end_s`. `start_s` is 0, and such stations end `nodes.csv` in the order of their `end_s`. |
//! | `late_manifest` | | Its manifest keeps the stations that it had at `start_s`, so it has no link to one that is enrolled later |

use std::ops::Range;

use cairn_model::fleet::NodeId;

use super::ContactRow;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    pub start_s: f64,
    /// `None` if the fault is permanent.
    pub end_s: Option<f64>,
    pub node: NodeId,
    pub kind: FaultKind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    Kill,
    Pause,
    Wipe,
    /// The node restarts with its data as it was `age_s` before the fault's start.
    Rollback {
        age_s: f64,
    },
    LinkDown {
        peer: Option<NodeId>,
    },
    LinkSlow {
        peer: Option<NodeId>,
        rate_factor: f64,
    },
    ClockSkew {
        offset_s: f64,
    },
    Corrupt {
        payload_count: u32,
    },
    /// As [`Self::Kill`], and the node restarts without this many of its whole payloads.
    LostFiles {
        payload_count: u32,
    },
    /// Every read of a payload or an index row fails, and nothing is damaged.
    ReadError,
    /// The file system has `free_bytes` beyond what the store uses at the fault's start, whatever its quota is.
    DiskFull {
        free_bytes: u64,
    },
    /// The node's plan puts every contact `offset_s` later than it really is.
    PlanShift {
        offset_s: f64,
    },
    /// The node's manifest lacks the last kind and the second half of the areas.
    OldManifest,
    /// Every manifest retracts what the robot captured in the `age_s` before the fault's start.
    Retract {
        age_s: f64,
    },
    /// As [`Self::Kill`], and every manifest revokes the node.
    Revoke,
    /// The station does not run, and no manifest has it.
    Unenrolled,
    /// The node's manifest lacks the enrolments and revocations of stations since the fault's start.
    LateManifest,
}

impl Fault {
    /// The end is infinite for a permanent fault.
    pub fn get_period(&self) -> Range<f64> {
        self.start_s..self.end_s.unwrap_or(f64::INFINITY)
    }

    /// Returns whether the node's process does not run during the fault.
    pub fn stops_node(&self) -> bool {
        use FaultKind::*;
        matches!(self.kind, Kill | Pause | Wipe | Rollback { .. } | LostFiles { .. } | Revoke | Unenrolled)
    }

    /// Returns whether the fault erases every write within its reach, and not a random sample of them.
    pub fn erases_writes(&self) -> bool {
        matches!(self.kind, FaultKind::Wipe | FaultKind::Rollback { .. })
    }

    /// Returns the number of payloads that a `corrupt` or `lost_files` fault destroys at most, and zero for others.
    pub fn get_damaged_count(&self) -> u32 {
        match self.kind {
            FaultKind::Corrupt { payload_count } | FaultKind::LostFiles { payload_count } => payload_count,
            _ => 0,
        }
    }

    /// Returns whether the fault changes the manifest of every node.
    pub fn is_fleet_wide(&self) -> bool {
        matches!(self.kind, FaultKind::Retract { .. } | FaultKind::Revoke | FaultKind::Unenrolled)
    }

    /// Returns whether a cluster of real processes cannot play the fault.
    pub fn needs_simulator(&self) -> bool {
        use FaultKind::*;
        self.is_fleet_wide()
            || matches!(
                self.kind,
                LostFiles { .. } | ReadError | DiskFull { .. } | PlanShift { .. } | OldManifest | LateManifest
            )
    }

    /// Returns whether the fault is active at any time in `period_s`.
    pub fn overlaps_period(&self, period_s: &Range<f64>) -> bool {
        self.start_s <= period_s.end && period_s.start < self.get_period().end
    }

    /// Returns whether the fault can destroy a payload that its node stored at `stored_s`, plus or minus `tolerance_s`.
    pub fn can_destroy(&self, stored_s: f64, tolerance_s: f64) -> bool {
        let max_age_s = match self.kind {
            FaultKind::Wipe | FaultKind::Corrupt { .. } | FaultKind::LostFiles { .. } => f64::INFINITY,
            FaultKind::Rollback { age_s } => age_s,
            _ => return false,
        };
        (-tolerance_s..=max_age_s + tolerance_s).contains(&(self.start_s - stored_s))
    }

    /// Returns how far the fault puts its node's clock ahead: 0 unless it is a `clock_skew`.
    pub fn get_clock_offset_s(&self) -> f64 {
        if let FaultKind::ClockSkew { offset_s } = self.kind { offset_s } else { 0.0 }
    }

    pub fn is_clock_skew(&self) -> bool {
        matches!(self.kind, FaultKind::ClockSkew { .. })
    }

    /// Returns the factor that a link fault applies to the rates of `contact` during its period: 0 for `link_down`.
    pub fn get_rate_factor(&self, contact: &ContactRow) -> Option<f64> {
        let (peer, rate_factor) = match self.kind {
            FaultKind::LinkDown { peer } => (peer, 0.0),
            FaultKind::LinkSlow { peer, rate_factor } => (peer, rate_factor),
            _ => return None,
        };
        (contact.has_node(self.node) && peer.is_none_or(|peer| contact.has_node(peer))).then_some(rate_factor)
    }
}
