//! What a launcher and its clients observe: one JSON object per line. A run is evaluated from these logs and the nodes'
//! event logs alone, so it does not matter how many hosts and launcher processes took part.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, anyhow, bail};
use cairn_model::fleet::NodeId;
use cairn_node::emulation::get_real_time_us;
use cairn_node::event_log::{open_log_file, read_lines};
use serde::{Deserialize, Serialize};

use super::hosts::HostSettings;
use crate::emulator::Fidelity;
use crate::run::{Answer, Mismatch, PutStatus};

const LOG_FILE: &str = "host.jsonl";
const EVENTS_DIRECTORY: &str = "events";

pub(super) fn get_event_log_path(log_directory: &Path, node_name: &str) -> PathBuf {
    log_directory.join(EVENTS_DIRECTORY).join(format!("{node_name}.jsonl"))
}

/// Identifies one host's part in one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ShareIdentity {
    pub settings: HostSettings,
    pub real_start_us: i64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum HostRecord {
    /// A launcher took over a host's share, so every earlier process of that host is gone.
    ShareStarted {
        identity: ShareIdentity,
        disk_id: u64,
    },
    /// `wire_bytes` holds a contact, a sender and the bytes since the last heartbeat, and `beam_bytes` a satellite, the index
    /// of a period and the same. `fidelity` is the launcher's total.
    Heartbeat {
        wire_bytes: Vec<(u32, NodeId, u64)>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        beam_bytes: Vec<(NodeId, u32, u64)>,
        fidelity: Fidelity,
    },
    Node(NodeId, NodeRecord),
    Finished,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum NodeRecord {
    Down,
    Up,
    Exited,
    Put(u32, PutStatus),
    /// Replaces an earlier answer to the same visit.
    Answer(Answer),
    Mismatch(Mismatch),
    /// A request failed although no fault had stopped the node. A full node's refusal is not such a failure.
    RequestFailure(String),
    /// A request was sent this many real milliseconds after its scheduled time.
    ClientLag(f64),
    /// The observations that are intact in the store after the run.
    Contents(Vec<u32>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct HostLogLine {
    pub real_us: i64,
    pub record: HostRecord,
}

pub(super) fn read_host_log(directory: &Path) -> Result<Vec<HostLogLine>> {
    let path = directory.join(LOG_FILE);
    read_lines(&path).with_context(|| format!("cannot read {}", path.display()))
}

pub(super) struct HostLog {
    pub directory: PathBuf,
    /// The time of the last heartbeat of an earlier launcher.
    pub interrupted_us: Option<i64>,
    file: File,
    pub is_synced: bool,
    first_error: OnceLock<std::io::Error>,
}

impl HostLog {
    /// Starts an empty log that is not synced.
    pub fn create(directory: &Path) -> Result<Self> {
        let log = Self::open(directory, false)?;
        log.file.set_len(0)?;
        Ok(log)
    }

    /// Starts or continues the log of a host's share. Each record is durable when [`Self::append`] returns.
    pub fn resume(directory: &Path, identity: ShareIdentity, disk_id: u64) -> Result<Self> {
        let mut log = Self::open(directory, true)?;
        for line in read_host_log(directory)? {
            match line.record {
                HostRecord::ShareStarted { identity: earlier, .. } if earlier != identity => {
                    bail!("{} holds the output of another host or start time", directory.display())
                }
                HostRecord::Heartbeat { .. } => log.interrupted_us = Some(line.real_us),
                _ => {}
            }
        }
        log.append(HostRecord::ShareStarted { identity, disk_id });
        log.check_writes().map(|()| log)
    }

    fn open(directory: &Path, is_synced: bool) -> Result<Self> {
        let file = fs::create_dir_all(directory.join(EVENTS_DIRECTORY))
            .and_then(|()| open_log_file(&directory.join(LOG_FILE), is_synced))
            .with_context(|| format!("cannot write logs in {}", directory.display()))?;
        Ok(Self { directory: directory.into(), interrupted_us: None, file, is_synced, first_error: OnceLock::new() })
    }

    /// [`Self::check_writes`] reports a failure.
    pub fn append(&self, record: HostRecord) {
        let line = HostLogLine { real_us: get_real_time_us(), record };
        let mut bytes = serde_json::to_vec(&line).expect("records have only string keys");
        bytes.push(b'\n');
        let write_line = || (&self.file).write_all(&bytes);
        if let Err(error) = if self.is_synced { tokio::task::block_in_place(write_line) } else { write_line() } {
            self.first_error.get_or_init(|| error);
        }
    }

    pub fn check_writes(&self) -> Result<()> {
        let path = self.directory.join(LOG_FILE);
        self.first_error.get().map_or(Ok(()), |error| Err(anyhow!("cannot append to {}: {error}", path.display())))
    }
}
