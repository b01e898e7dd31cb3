//! The optional log of what a node sent, stored and removed: one JSON object per line, appended across restarts.
//!
//! Each event reaches the kernel in one `write` call, so it survives `kill -9`. Only a synced log survives a power loss.
//! An event is written just after it takes effect, so a crash in between omits it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::item::ByteRange;
use cairn_model::transfer::Priority;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::emulation::get_real_time_us;

/// One line of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedEvent {
    /// The machine's clock, which no emulated skew affects: see [`crate::emulation::ClockSetting::get_elapsed_s`].
    pub real_us: i64,
    /// The node's clock at the same moment. The timestamps inside `event` are on this clock.
    pub node_time: Timestamp,
    #[serde(flatten)]
    pub event: NodeEvent,
}

/// `id_prefix` is [`cairn_model::item::Item::id_prefix`]: the first eight bytes of the id, big-endian.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum NodeEvent {
    /// The process started. Links that earlier lines left open are closed.
    Started,
    LinkOpened {
        peer: NodeId,
    },
    LinkClosed {
        peer: NodeId,
    },
    /// The transfer entered the link's send queue. Transfers leave in the order of these events.
    TransferPolled {
        peer: NodeId,
        id_prefix: u64,
        #[serde(with = "AliasFields")]
        alias: Alias,
        range: ByteRange,
        #[serde(flatten)]
        priority: Priority,
        ranked_at: Timestamp,
        eligible_at: Option<Timestamp>,
        /// Whether it waits for the beam's group instead, which sends it in one or more [`Self::MulticastSent`].
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_multicast: bool,
    },
    /// `peer` was sent the key of this satellite's multicast group. `key_hash` does not reveal it.
    GroupKeySent {
        peer: NodeId,
        key_hash: u64,
    },
    /// The last datagram of a transmission for `peers` has left. Its number is unique until the node restarts.
    MulticastSent {
        transmission: u64,
        peers: Vec<NodeId>,
        wire_bytes: u64,
        started_real_us: i64,
    },
    /// The first payload byte of this link arrived from `peer`.
    FirstPayloadReceived {
        peer: NodeId,
    },
    /// `range` from `peer` is verified and synced. `is_duplicate`: the node already held those bytes.
    RangeStored {
        peer: NodeId,
        id_prefix: u64,
        #[serde(with = "AliasFields")]
        alias: Alias,
        range: ByteRange,
        is_complete: bool,
        is_duplicate: bool,
        /// When the first and the last byte of `range` arrived, on the clock of `real_us`.
        first_byte_real_us: i64,
        last_byte_real_us: i64,
        /// That of the [`Self::MulticastSent`] which has brought it. Both times are then that of its completion.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        transmission: Option<u64>,
    },
    /// These headers arrived from `peer` at `arrived_real_us`, on the clock of `real_us`, and are verified and stored.
    HeadersStored {
        peer: NodeId,
        arrived_real_us: i64,
        /// The stream and sequence of each.
        aliases: Vec<(u64, u32)>,
    },
    PutStored {
        id_prefix: u64,
        #[serde(with = "AliasFields")]
        alias: Alias,
    },
    /// The move to the cache class is durable.
    Released {
        #[serde(with = "AliasFields")]
        alias: Alias,
    },
    ReturnedToCustody {
        #[serde(with = "AliasFields")]
        alias: Alias,
    },
    Deleted {
        #[serde(with = "AliasFields")]
        alias: Alias,
    },
    Quarantined {
        #[serde(with = "AliasFields")]
        alias: Alias,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Alias")]
struct AliasFields {
    #[serde(with = "StreamIdField")]
    stream: StreamId,
    sequence: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "StreamId")]
struct StreamIdField(u64);

pub fn read_events(path: &Path) -> io::Result<Vec<LoggedEvent>> {
    read_lines(path)
}

/// Returns the JSON lines of the log at `path`, without any that a crash or a full disk truncated.
pub fn read_lines<T: DeserializeOwned>(path: &Path) -> io::Result<Vec<T>> {
    parse_lines(BufReader::new(File::open(path)?))
}

fn parse_lines<T: DeserializeOwned>(mut reader: impl BufRead) -> io::Result<Vec<T>> {
    let (mut values, mut line) = (Vec::new(), Vec::new());
    loop {
        line.clear();
        reader.read_until(b'\n', &mut line)?;
        // The file may end inside a write that is in progress. Reading on would take the rest of that line for a new one.
        let is_last = line.pop_if(|byte| *byte == b'\n').is_none();
        match serde_json::from_slice(&line) {
            Ok(value) => values.push(value),
            // After a power loss, blocks that were never written read as zeros.
            Err(error) if error.is_eof() || line.contains(&0) => {}
            Err(error) => return Err(error.into()),
        }
        if is_last {
            return Ok(values);
        }
    }
}

/// Opens a log of lines for appending. If `is_synced`, each write is durable when it returns.
pub fn open_log_file(path: &Path, is_synced: bool) -> io::Result<File> {
    let flags = if is_synced { OFlags::DSYNC } else { OFlags::empty() };
    let mut file = File::options().create(true).append(true).custom_flags(flags.bits() as i32).open(path)?;
    if file.metadata()?.len() > 0 {
        // Terminates a truncated last line.
        file.write_all(b"\n")?;
    } else if is_synced {
        File::open(path.with_file_name("."))?.sync_all()?;
    }
    Ok(file)
}

/// The writer of the log. The default one discards events.
#[derive(Default)]
pub struct EventLog {
    file: Option<File>,
    /// The latest write failed, and may have left a part of a line.
    is_truncated: Mutex<bool>,
}

impl EventLog {
    pub fn open(path: &Path, is_synced: bool) -> io::Result<Self> {
        Ok(Self { file: Some(open_log_file(path, is_synced)?), ..Self::default() })
    }

    /// Appends `events`. A failure is logged and does not stop the node.
    pub fn append(&self, node_time: Timestamp, events: impl IntoIterator<Item = NodeEvent>) {
        let Some(mut file) = self.file.as_ref() else { return };
        let real_us = get_real_time_us();
        let mut lines = Vec::new();
        for event in events {
            serde_json::to_writer(&mut lines, &LoggedEvent { real_us, node_time, event })
                .expect("events have only string keys");
            lines.push(b'\n');
        }
        if lines.is_empty() {
            return;
        }
        let mut is_truncated = self.is_truncated.lock();
        if std::mem::take(&mut *is_truncated) {
            lines.insert(0, b'\n');
        }
        if let Err(error) = file.write_all(&lines) {
            *is_truncated = true;
            tracing::warn!(%error, "cannot append to the event log");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each read returns the next part. An empty part is the end of a file that then grows.
    struct GrowingFile(std::array::IntoIter<&'static str, 3>);

    impl io::Read for GrowingFile {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.next().unwrap_or_default().as_bytes().read(buffer)
        }
    }

    #[test]
    fn reader_ignores_a_line_that_is_being_written() {
        let file = GrowingFile(["[1]\n[2,", "", "3]\n"].into_iter());
        assert_eq!(parse_lines::<Vec<u32>>(BufReader::new(file)).unwrap(), [[1]]);
    }

    #[test]
    fn restart_after_a_truncated_line_keeps_all_complete_events() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events.jsonl");
        let put =
            NodeEvent::PutStored { id_prefix: u64::MAX, alias: Alias { stream: StreamId(u64::MAX), sequence: 7 } };
        EventLog::open(&path, true).unwrap().append(1, [put.clone(), NodeEvent::LinkOpened { peer: NodeId(3) }]);
        let file = File::options().write(true).open(&path).unwrap();
        file.set_len(file.metadata().unwrap().len() - 5).unwrap();
        EventLog::open(&path, true).unwrap().append(2, [NodeEvent::Started]);

        let events: Vec<_> = read_events(&path).unwrap().into_iter().map(|line| (line.node_time, line.event)).collect();
        assert_eq!(events, [(1, put), (2, NodeEvent::Started)]);
    }
}
