//! The multicasts that the state machine has started, divided into the parts that are one transmission each.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cairn_core::beam::Turn;
use cairn_core::driver::Transfer;
use cairn_model::item::CHUNK_BYTES;

use crate::link::Link;
use crate::link::multicast::content::MAX_RANGE_BYTES;

/// A part takes about this much of the beam's time. A better multicast waits for it, and the end of a pass wastes it.
const PART_DURATION_S: f64 = 1.0;
/// Each part's frame has the hashes of the whole payload. With this many parts, that adds 3%.
const MAX_PART_COUNT: u32 = 64;
/// A part is read once fewer bytes than this precede it.
const READ_AHEAD_BYTES: usize = 1 << 20;
/// A part that better ones have displaced by this many bytes gives up its content, and is read again.
const MAX_LOADED_OFFSET: usize = 8 << 20;

/// The turn, and the start of the range.
pub type PartKey = (Turn, u32);

pub struct Part {
    pub transfer: Transfer,
    pub turn: Turn,
    pub receivers: Vec<Arc<Link>>,
}

pub struct Content {
    pub bytes: Vec<u8>,
    pub hash: Bytes,
}

#[derive(Default)]
pub struct PartQueue {
    parts: BTreeMap<PartKey, Part>,
    contents: BTreeMap<PartKey, Content>,
}

impl PartQueue {
    /// `beam_rate` is in bytes per second of node time.
    pub fn push_multicast(&mut self, transfer: &Transfer, turn: Turn, receivers: &[Arc<Link>], beam_rate: f64) {
        let part_bytes = ((beam_rate * PART_DURATION_S) as u32).max(transfer.item.size_bytes / MAX_PART_COUNT);
        let part_bytes = part_bytes.clamp(1, MAX_RANGE_BYTES).next_multiple_of(CHUNK_BYTES);
        for start in transfer.range.clone().step_by(part_bytes as usize) {
            let transfer = Transfer { range: start..(start + part_bytes).min(transfer.range.end), ..transfer.clone() };
            self.parts.insert((turn, start), Part { transfer, turn, receivers: receivers.to_vec() });
        }
    }

    pub fn get_turn(&self) -> Option<Turn> {
        self.parts.first_key_value().map(|(_, part)| part.turn)
    }

    pub fn count_bytes(&self) -> usize {
        self.parts.values().map(|part| part.transfer.range.len()).sum()
    }

    pub fn count_loaded_bytes(&self) -> usize {
        self.contents.values().map(|content| content.bytes.len()).sum()
    }

    /// Returns the part to read next, and frees the contents that will not leave soon.
    pub fn select_read(&mut self) -> Option<(PartKey, Transfer)> {
        let (mut offset, mut selected) = (0, None);
        for (key, part) in &self.parts {
            if offset >= MAX_LOADED_OFFSET {
                self.contents.split_off(key);
                break;
            }
            if offset < READ_AHEAD_BYTES && selected.is_none() && !self.contents.contains_key(key) {
                selected = Some((*key, part.transfer.clone()));
            }
            offset += part.transfer.range.len();
        }
        selected
    }

    /// Has no effect if the part has left the queue during its read.
    pub fn set_content(&mut self, key: PartKey, content: Content) {
        if self.parts.contains_key(&key) {
            self.contents.insert(key, content);
        }
    }

    /// Removes a part that has no content.
    pub fn remove_part(&mut self, key: PartKey) -> Option<Part> {
        self.parts.remove(&key)
    }

    pub fn pop_loaded(&mut self) -> Option<(Part, Content)> {
        let (key, content) = self.contents.pop_first()?;
        Some((self.parts.remove(&key)?, content))
    }

    pub fn take_parts(&mut self) -> impl Iterator<Item = Part> + use<> {
        std::mem::take(self).parts.into_values()
    }
}
