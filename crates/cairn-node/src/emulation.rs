//! Settings with which a test cluster runs a node on an accelerated clock behind a link emulator.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use cairn_model::Timestamp;
use serde::{Deserialize, Serialize};

/// The `[emulation]` section of a node's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulationConfig {
    /// Scenario seconds per real second. The node multiplies the plan's rates, and divides its delays, by this.
    pub speed: f64,
    /// The factor by which the launcher has already multiplied payload sizes, the plan's rates and the quota.
    pub payload_scale: f64,
    /// The absolute path of a [`ClockSetting`]. It must exist at the start, and is read again every 100 ms.
    pub clock_file: PathBuf,
    /// Replaces the manifest's addresses, by node name. It lists this node too, unless that has no address.
    pub peers: BTreeMap<String, SocketAddr>,
}

/// Returns the address of the multicast socket of the node whose links use `link_address`. The emulator takes what a satellite
/// sends from there to its own public address for a datagram to its group, and delivers it to this address of each robot.
pub fn to_group_address(link_address: SocketAddr) -> SocketAddr {
    (Ipv4Addr::new(127, 0, 0, 3), link_address.port()).into()
}

/// Maps real time to a node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockSetting {
    pub scenario_start: Timestamp,
    /// The real time, in microseconds since the Unix epoch, at which the scenario starts. Until then, and while it is
    /// `None`, scenario time stays at `scenario_start`.
    pub real_start_us: Option<i64>,
    /// The error of the node's clock, in scenario milliseconds.
    pub offset_ms: i64,
}

impl ClockSetting {
    pub fn read(path: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(path)?)?)
    }

    /// Replaces the file at `path` atomically.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let temporary_path = path.with_added_extension("new");
        std::fs::write(&temporary_path, serde_json::to_vec(self)?)?;
        std::fs::rename(temporary_path, path)
    }

    /// Returns the true scenario seconds since the start at `real_us`, whatever `offset_ms` is.
    pub fn get_elapsed_s(&self, real_us: i64, speed: f64) -> f64 {
        self.real_start_us.map_or(0.0, |start_us| (real_us - start_us).max(0) as f64 * speed / 1e6)
    }
}

/// Returns the machine's wall clock in microseconds since the Unix epoch.
pub fn get_real_time_us() -> i64 {
    jiff::Timestamp::now().as_microsecond()
}
