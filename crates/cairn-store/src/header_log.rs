//! A station's record, outside its index, of what it knows of and may not hold: the headers that it has received, those
//! that satellites and other stations have reported, and the payloads that it has removed as corrupt. No segment has these, so
//! a station that loses its index learns its gaps here.
//!
//! The file is a sequence of frames: a length (4 bytes), an XXH3 checksum (8), and a [`PendingHeaders`] for one block.
//! An append is not synced, like a write to the table of headers. A compaction removes the payloads that are held.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write as _;
use std::path::{Path, PathBuf};

use bytes::{Buf as _, BufMut as _};
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::{HeaderExtent, PendingHeaders, hash_kind_names};
use cairn_model::fleet::Fleet;
use cairn_model::gap::Bounds;
use cairn_model::header_block::{BlockKey, FALLBACK_KIND, HeaderBlock, HeaderEntry};
use cairn_model::header_storage::RestoredHeaders;
use cairn_model::item::Item;
use cairn_model::zone::Zone;
use parking_lot::Mutex;
use prost::Message as _;
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::write_file_atomically;
use crate::error::Result;
use crate::store::Store;

const HEADER_LOG_FILE: &str = "pending-headers";
/// A compaction is due once the appended frames exceed this, and the rest of the file.
const MIN_APPENDED_BYTES: usize = 64 << 10;
/// Exceeds the body of any frame, and bounds the search for the next frame after a damaged one.
const MAX_FRAME_BYTES: usize = 16 << 10;
/// Each block of a merged entry repeats its extent. Above this count of zones, only the bounds describe its ground.
const MAX_REPEATED_ZONE_COUNT: usize = 64;

/// Some members of one block.
#[derive(Clone)]
pub struct LoggedBlock {
    key: BlockKey,
    bits: u64,
    extent: HeaderExtent,
}

impl LoggedBlock {
    pub fn from_entries(key: BlockKey, entries: &[HeaderEntry], kind_hashes: &[u32], fleet: &Fleet) -> Self {
        let mut block = HeaderBlock::default();
        entries.iter().for_each(|entry| _ = block.insert_entry(entry));
        let bits = block.get_member_bits();
        Self { key, bits, extent: HeaderExtent::from_block(key, &block, bits, kind_hashes, fleet.model.resolution) }
    }

    fn from_item(item: &Item, fleet: &Fleet) -> Self {
        let (radius_m, resolution) = (item.radius_m.into(), fleet.model.resolution);
        let find_zone = if item.is_correction { Zone::for_correction } else { Zone::for_header };
        let entry = HeaderEntry {
            alias: item.alias,
            zone: find_zone(item.position, radius_m, resolution),
            kind: item.kind.unwrap_or(FALLBACK_KIND),
            captured_at: item.captured_at,
            bounds: Bounds::from_footprint(item.position, radius_m, resolution),
            is_correction: item.is_correction,
            is_summary: false,
            encoded_bytes: 0,
        };
        let kind_hashes = if item.kind.is_some() { hash_kind_names(fleet) } else { Vec::new() };
        Self::from_entries(BlockKey::from_alias(item.alias), &[entry], &kind_hashes, fleet)
    }

    fn to_pending(&self, bits: u64) -> PendingHeaders {
        let aliases = AliasSet::from_iter(self.key.to_word(bits).iter()).to_encoded();
        PendingHeaders { extent: self.extent.clone(), aliases }
    }

    fn append_frame(&self, bytes: &mut Vec<u8>) {
        let body = self.to_pending(self.bits).encode_to_vec();
        bytes.put_u32(body.len() as u32);
        bytes.put_u64(xxh3_64(&body));
        bytes.extend(body);
    }

    /// Returns the frame at the start of `bytes`, and what follows it.
    fn parse_frame(mut bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (body_bytes, checksum) = (bytes.try_get_u32().ok()? as usize, bytes.try_get_u64().ok()?);
        let (body, rest) = bytes.split_at_checked(body_bytes).filter(|_| body_bytes <= MAX_FRAME_BYTES)?;
        let pending = PendingHeaders::decode(Some(body).filter(|body| xxh3_64(body) == checksum)?).ok()?;
        let aliases = pending.aliases.to_set().ok()?;
        let key = BlockKey::from_alias(aliases.iter().next()?);
        Some((Self { key, bits: aliases.get_word(key.stream, key.index), extent: pending.extent }, rest))
    }
}

#[derive(Default)]
struct LogState {
    blocks: BTreeMap<BlockKey, LoggedBlock>,
    /// What has been appended since the start of the last compaction. A payload that was held then may be lost now.
    appended: AliasSet,
    appended_bytes: usize,
    compacted_bytes: usize,
    /// A write has failed, so the file lacks some of `blocks`.
    is_file_outdated: bool,
}

impl LogState {
    fn insert_block(&mut self, added: LoggedBlock) {
        let block = self.blocks.entry(added.key).or_insert_with(|| added.clone());
        (block.bits, block.extent) = (block.bits | added.bits, block.extent.union(&added.extent));
    }
}

pub struct HeaderLog {
    path: PathBuf,
    state: Mutex<LogState>,
    /// A compaction reads the index, for which the store's thread must not wait.
    compaction_lock: Mutex<()>,
}

impl HeaderLog {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join(HEADER_LOG_FILE), state: Mutex::default(), compaction_lock: Mutex::default() }
    }

    /// After a failure, the next compaction writes `blocks`.
    pub fn append_blocks(&self, blocks: impl IntoIterator<Item = LoggedBlock>) {
        let (mut state, mut bytes) = (self.state.lock(), Vec::new());
        for block in blocks {
            block.append_frame(&mut bytes);
            state.appended.extend(block.key.to_word(block.bits).iter());
            state.insert_block(block);
        }
        state.appended_bytes += bytes.len();
        let append_bytes = || File::options().append(true).create(true).open(&self.path)?.write_all(&bytes);
        if !bytes.is_empty() && append_bytes().is_err() {
            state.is_file_outdated = true;
        }
    }

    /// Appends the members of `list` that the log lacks, with one frame for each block.
    pub fn append_pending(&self, list: &[PendingHeaders]) {
        let (state, mut blocks) = (self.state.lock(), Vec::new());
        for pending in list {
            let mut extent = pending.extent.clone();
            if extent.zones.len() > MAX_REPEATED_ZONE_COUNT && extent.bounds.is_some() {
                extent.zones = vec![Zone::GLOBAL.0];
            }
            for (stream, sequences) in pending.aliases.to_set().unwrap_or_default().iter_streams() {
                for (index, bits) in sequences.iter_words() {
                    let key = BlockKey { stream, index };
                    let bits = bits & !state.blocks.get(&key).map_or(0, |block| block.bits);
                    blocks.extend((bits != 0).then(|| LoggedBlock { key, bits, extent: extent.clone() }));
                }
            }
        }
        drop(state);
        self.append_blocks(blocks);
    }

    /// Returns the logged members that `select_bits` returns for their blocks.
    fn select_members(&self, select_bits: impl Fn(BlockKey) -> u64) -> Vec<PendingHeaders> {
        let select_block = |block: &LoggedBlock| {
            Some(block.bits & select_bits(block.key)).filter(|bits| *bits != 0).map(|bits| block.to_pending(bits))
        };
        self.state.lock().blocks.values().filter_map(select_block).collect()
    }

    /// See [`cairn_model::header_storage::HeaderWrite::LocateLosses`].
    pub fn locate_losses(&self, aliases: &AliasSet) -> Vec<PendingHeaders> {
        self.select_members(|key| aliases.get_word(key.stream, key.index))
    }

    /// Reads the file. Returns whether it exists, and has only intact frames.
    fn load_file(&self) -> bool {
        let Ok(content) = fs::read(&self.path) else { return false };
        let (mut state, mut bytes, mut is_intact) = (self.state.lock(), &content[..], true);
        while !bytes.is_empty() {
            let (block, rest) = LoggedBlock::parse_frame(bytes).unzip();
            (bytes, is_intact) = (rest.unwrap_or(&bytes[1..]), is_intact && rest.is_some());
            block.into_iter().for_each(|block| state.insert_block(block));
        }
        state.compacted_bytes = content.len();
        is_intact
    }
}

impl Store {
    /// Returns [`RestoredHeaders::lacking`]. A log that is absent or damaged gets the pending headers of the table again.
    pub(crate) fn restore_header_log(&self, table: &RestoredHeaders) -> Result<Vec<PendingHeaders>> {
        let Some(log) = &self.volume().header_log else { return Ok(Vec::new()) };
        if !log.load_file() && !table.blocks.is_empty() {
            // Whole blocks make long runs, which the index reads faster.
            let (mut members, resolution) = (AliasSet::new(), self.volume().get_fleet().model.resolution);
            table.blocks.iter().for_each(|(key, _)| members.set_word(key.stream, key.index, u64::MAX));
            let (held, mut state) = (self.filter_held(&members)?, log.state.lock());
            for (key, block) in &table.blocks {
                let bits = block.get_header_bits() & !held.get_word(key.stream, key.index);
                if bits != 0 {
                    let extent = HeaderExtent::from_block(*key, block, bits, &table.marks.kind_hashes, resolution);
                    state.insert_block(LoggedBlock { key: *key, bits, extent });
                }
            }
            state.is_file_outdated = true;
        }
        self.remove_held_blocks(log)?;
        let blocks = BTreeMap::from_iter(table.blocks.iter().map(|(key, block)| (*key, block)));
        Ok(log.select_members(|key| !blocks.get(&key).map_or(0, |block| block.get_member_bits())))
    }

    /// Compacts the log if that is due.
    pub(crate) fn review_header_log(&self) -> Result<()> {
        let is_due = |log: &&HeaderLog| {
            let state = log.state.lock();
            state.appended_bytes > MIN_APPENDED_BYTES.max(state.compacted_bytes)
        };
        self.volume().header_log.as_ref().filter(is_due).map_or(Ok(()), |log| self.remove_held_blocks(log))
    }

    fn remove_held_blocks(&self, log: &HeaderLog) -> Result<()> {
        let Some(_guard) = log.compaction_lock.try_lock() else { return Ok(()) };
        let (mut logged, mut state) = (AliasSet::new(), log.state.lock());
        state.blocks.keys().for_each(|key| logged.set_word(key.stream, key.index, u64::MAX));
        state.appended = AliasSet::new();
        drop(state);
        let (held, mut state) = (self.filter_held(&logged)?, log.state.lock());
        let (held, mut bytes) = (held.difference(&state.appended), Vec::new());
        state.blocks.retain(|key, block| {
            block.bits &= !held.get_word(key.stream, key.index);
            block.bits != 0
        });
        state.blocks.values().for_each(|block| block.append_frame(&mut bytes));
        if state.is_file_outdated || bytes.len() != state.compacted_bytes + state.appended_bytes {
            let result = write_file_atomically(&log.path, &bytes);
            state.is_file_outdated =
                result.inspect_err(|error| tracing::warn!(%error, "cannot write the log of pending headers")).is_err();
        }
        (state.compacted_bytes, state.appended_bytes) = (bytes.len(), 0);
        Ok(())
    }

    /// Returns what a station logs once it has removed the payload `alias`. Call it before the removal.
    pub(crate) fn describe_loss(&self, alias: Alias) -> Option<LoggedBlock> {
        self.volume().header_log.as_ref()?;
        let items = self.load_items(&AliasSet::from_iter([alias])).ok()?;
        Some(LoggedBlock::from_item(items.first()?, &self.volume().get_fleet()))
    }
}
