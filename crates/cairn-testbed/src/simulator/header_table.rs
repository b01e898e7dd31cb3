//! A simulated node's table of headers, following [`cairn_model::header_storage`]. A table holds only bits, and the
//! run's catalog has what they stand for.

use std::num::{NonZeroU8, NonZeroU16};
use std::sync::Arc;

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes};
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::completeness::CompletenessMarks;
use cairn_model::envelope::get_envelope_bytes;
use cairn_model::gap::Bounds;
use cairn_model::header_block::{BlockKey, HeaderBlock, HeaderEntry};
use cairn_model::header_codec::{
    BLOCK_FRAME_BYTES, GROUP_FRAME_BYTES, HeaderEncoder, OMITTED_PART_BYTES, PART_FRAME_BYTES, Summary, SummaryEncoder,
};
use cairn_model::header_message::AliasWord;
use cairn_model::item::Item;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata, convert_importance, convert_radius};
use cairn_model::record::SIGNATURE_BYTES;
use cairn_model::value::KindId;
use cairn_model::zone::Zone;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use super::catalog::get_observation_index;
use super::history::split_stream;
use crate::scenario::Scenario;

/// The length of a row, as the real encoder writes it: first in its part, and after the previous row of its kind.
#[derive(Clone, Copy)]
struct RowBytes {
    first: u16,
    later: u16,
}

#[derive(Clone, Copy)]
struct CatalogHeader {
    zone: Zone,
    captured_at: Timestamp,
    bounds: Bounds,
    observation: u32,
    kind: KindId,
    /// One more than the offset of the first member of the first group in which its origin has signed it.
    group: Option<NonZeroU8>,
    envelope_bytes: NonZeroU16,
    header_row: RowBytes,
    summary_row: RowBytes,
}

#[derive(Default)]
struct StreamHeaders {
    /// By sequence number.
    headers: Vec<Option<CatalogHeader>>,
    /// By kind: the last encoded header, and its summary.
    latest: FxHashMap<KindId, (Vec<u8>, Summary)>,
}

/// What a table or a batch has of one block.
#[derive(Clone, Copy, Default)]
pub struct BlockBits {
    pub headers: u64,
    /// Those of `headers` that are in signed groups.
    pub grouped: u64,
    /// Disjoint from `headers`.
    pub summaries: u64,
}

/// The rows of one part of a batch.
struct PartSize {
    /// The group, or `None` for summaries and separately signed headers.
    group: Option<NonZeroU8>,
    kind: KindId,
    /// `None` for summaries.
    zone: Option<Zone>,
    bits: u64,
    size_bytes: usize,
}

/// The headers of a run. Those of one block are adjacent in memory, because a satellite receives every one of them.
pub struct HeaderCatalog {
    /// By the origin's node index.
    origins: Vec<RwLock<FxHashMap<StreamId, StreamHeaders>>>,
    /// By the origin's node index: the versions of each block that some node's index had at the block's last change.
    versions: Vec<Mutex<FxHashMap<BlockKey, Vec<BlockVersion>>>>,
    /// The time between two repetitions of the [history](super::history).
    duration_ms: i64,
}

/// A block with its [`BlockBits::headers`] and [`BlockBits::summaries`].
type BlockVersion = ([u64; 2], Arc<HeaderBlock>);

impl HeaderCatalog {
    pub fn new(node_count: usize, duration_ms: i64) -> Self {
        Self {
            duration_ms,
            origins: (0..node_count).map(|_| RwLock::default()).collect(),
            versions: (0..node_count).map(|_| Mutex::default()).collect(),
        }
    }

    /// Adds the header of `item`, which is that of an observation of `scenario`.
    pub fn register_item(&self, scenario: &Scenario, item: &Item) -> Result<()> {
        let observation = get_observation_index(item);
        let (row, model) = (&scenario.observations[observation as usize], &scenario.settings.model);
        let metadata = Metadata {
            source: scenario.get_name(row.robot).into(),
            captured_at: item.captured_at,
            kind: model.kinds[usize::from(row.kind.0)].name.clone(),
            position: row.position,
            radius_mm: convert_radius(row.radius_m.into(), model.resolution)?,
            // A client sends the importance as decimal text.
            importance_e9: convert_importance(row.importance.to_string().parse()?)?,
            media_type: DEFAULT_MEDIA_TYPE.into(),
            ..Metadata::default()
        };
        let zone = Zone::for_header(row.position, row.radius_m.into(), model.resolution);
        let header = Header { metadata, size_bytes: row.size_bytes, payload_hash: [0; 32] }.encode()?;
        let summary = Summary::from_item(item).expect("the catalog's items have a kind");
        let Summary { alias, kind, .. } = summary;
        let mut streams = self.origins[alias.stream.source().index()].write();
        let stream = streams.entry(alias.stream).or_default();
        let measure_rows = |previous: Option<&(Vec<u8>, Summary)>| {
            let (mut headers, mut summaries) = (HeaderEncoder::default(), SummaryEncoder::default());
            let mut append_rows = |header: &[u8], summary| {
                (headers.append_header(alias, header, None) as u16, summaries.append_summary(summary) as u16)
            };
            previous.map(|(header, summary)| append_rows(header, summary));
            append_rows(&header, &summary)
        };
        let (first, later) = (measure_rows(None), measure_rows(stream.latest.get(&kind)));
        if stream.headers.len() == stream.headers.capacity() {
            stream.headers.reserve_exact(64 + stream.headers.len() / 8);
        }
        stream.headers.resize(stream.headers.len().max(alias.sequence as usize + 1), None);
        stream.headers[alias.sequence as usize] = Some(CatalogHeader {
            zone,
            captured_at: item.captured_at,
            bounds: Bounds::from_footprint(row.position, row.radius_m.into(), model.resolution),
            observation,
            kind,
            group: None,
            envelope_bytes: NonZeroU16::new(get_envelope_bytes(header.len()) as u16)
                .expect("an envelope has a signature"),
            header_row: RowBytes { first: first.0, later: later.0 },
            summary_row: RowBytes { first: first.1, later: later.1 },
        });
        stream.latest.insert(kind, (header, summary));
        Ok(())
    }

    fn visit_word(&self, word: AliasWord, mut visit: impl FnMut(Alias, &CatalogHeader)) {
        let (stream, repetition) = split_stream(StreamId(word.stream)).unwrap_or((StreamId(word.stream), 0));
        let shift_ms = i64::from(repetition) * self.duration_ms;
        if let Some(StreamHeaders { headers, .. }) = self.origins[stream.source().index()].read().get(&stream) {
            for alias in word.iter() {
                if let Some(Some(header)) = headers.get(alias.sequence as usize) {
                    visit(alias, &CatalogHeader { captured_at: header.captured_at - shift_ms, ..*header });
                }
            }
        }
    }

    /// The history has no observations.
    pub fn visit_observations(&self, word: AliasWord, mut visit: impl FnMut(u32)) {
        if split_stream(StreamId(word.stream)).is_none() {
            self.visit_word(word, |_, header| visit(header.observation));
        }
    }

    /// Notes that the origin has signed the headers of `word` together. It does so before any other node has them as a
    /// group, so no result depends on the order of threads.
    pub fn register_group(&self, word: AliasWord) {
        let stream = StreamId(word.stream);
        let mut streams = self.origins[stream.source().index()].write();
        for alias in word.iter() {
            if let Some(header) = &mut streams.entry(stream).or_default().headers[alias.sequence as usize] {
                header.group = header.group.or(NonZeroU8::new(1 + word.bits.trailing_zeros() as u8));
            }
        }
    }

    pub fn build_block(&self, key: BlockKey, stored: BlockBits) -> HeaderBlock {
        let mut block = HeaderBlock::default();
        self.visit_word(key.to_word(stored.headers | stored.summaries), |alias, header| {
            let is_summary = AliasWord::from_alias(alias).bits & stored.summaries != 0;
            let encoded_bytes = if is_summary { header.summary_row.first } else { header.envelope_bytes.get() };
            let (CatalogHeader { zone, kind, captured_at, bounds, .. }, is_correction) = (*header, false);
            block.insert_entry(&HeaderEntry {
                alias,
                zone,
                kind,
                captured_at,
                bounds,
                is_correction,
                is_summary,
                encoded_bytes,
            });
        });
        block
    }

    /// As [`Self::build_block`]. The nodes that have the same members of a block share one copy of it.
    pub fn intern_block(&self, key: BlockKey, stored: BlockBits) -> Arc<HeaderBlock> {
        let mut blocks = self.versions[key.stream.source().index()].lock();
        let (versions, members) = (blocks.entry(key).or_default(), [stored.headers, stored.summaries]);
        if let Some((_, block)) = versions.iter().rfind(|(other, _)| *other == members) {
            return block.clone();
        }
        if versions.len() == versions.capacity() {
            versions.retain(|(_, block)| Arc::strong_count(block) > 1);
        }
        let block = Arc::new(self.build_block(key, stored));
        versions.push((members, block.clone()));
        block
    }

    /// Returns what a table with `stored` sends for `requested_bits`, and the size of its compact encoding.
    pub fn build_batch_block(&self, key: BlockKey, stored: BlockBits, requested_bits: u64) -> (BlockBits, usize) {
        let mut parts = Vec::<PartSize>::new();
        let considered_bits = stored.grouped | ((stored.headers | stored.summaries) & requested_bits);
        self.visit_word(key.to_word(considered_bits), |alias, header| {
            let bit = AliasWord::from_alias(alias).bits;
            let (group, zone, row, signature_bytes) = match (stored.summaries & bit, stored.grouped & bit) {
                (0, 0) => (None, Some(header.zone), header.header_row, SIGNATURE_BYTES),
                (0, _) => (header.group, Some(header.zone), header.header_row, 0),
                _ => (None, None, header.summary_row, 0),
            };
            match parts.iter_mut().rfind(|part| (part.group, part.kind, part.zone) == (group, header.kind, zone)) {
                Some(part) => {
                    part.bits |= bit;
                    part.size_bytes += usize::from(row.later) + signature_bytes;
                }
                None => {
                    let size_bytes = PART_FRAME_BYTES + usize::from(row.first) + signature_bytes;
                    parts.push(PartSize { group, kind: header.kind, zone, bits: bit, size_bytes });
                }
            }
        });
        let get_group_bit = |part: &PartSize| part.group.map_or(0, |group| 1_u64 << (group.get() - 1));
        let (mut sent_bits, mut sent_groups, mut size_bytes) = (0, 0, BLOCK_FRAME_BYTES);
        for part in parts.iter().filter(|part| part.bits & requested_bits != 0) {
            sent_bits |= part.bits;
            sent_groups |= get_group_bit(part);
            size_bytes += part.size_bytes;
        }
        let omitted = parts.iter().filter(|part| part.bits & sent_bits == 0 && get_group_bit(part) & sent_groups != 0);
        size_bytes += OMITTED_PART_BYTES * omitted.count() + GROUP_FRAME_BYTES * sent_groups.count_ones() as usize;
        (stored.select_bits(sent_bits), size_bytes)
    }
}

impl BlockBits {
    pub fn select_bits(self, bits: u64) -> Self {
        Self { headers: self.headers & bits, grouped: self.grouped & bits, summaries: self.summaries & bits }
    }
}

#[derive(Clone, Default)]
pub struct HeaderTable {
    /// Each stream's blocks, ascending by index.
    streams: FxHashMap<StreamId, Vec<(u32, BlockBits)>>,
    marks: CompletenessMarks,
    state: Bytes,
}

fn find_position(blocks: &[(u32, BlockBits)], key: BlockKey) -> Result<usize, usize> {
    // The latest blocks are usually consecutive, and a search misses the processor's cache at each step.
    let Some(distance) = blocks.last().and_then(|(index, _)| index.checked_sub(key.index)) else {
        return Err(blocks.len());
    };
    let guess = blocks.len().saturating_sub(1 + distance as usize);
    if blocks[guess].0 == key.index { Ok(guess) } else { blocks.binary_search_by_key(&key.index, |(index, _)| *index) }
}

impl HeaderTable {
    pub fn marks(&self) -> &CompletenessMarks {
        &self.marks
    }

    pub fn state(&self) -> &Bytes {
        &self.state
    }

    pub fn get_bits(&self, key: BlockKey) -> BlockBits {
        let blocks = self.streams.get(&key.stream).map_or(&[][..], Vec::as_slice);
        find_position(blocks, key).map(|position| blocks[position].1).unwrap_or_default()
    }

    /// Returns all that the table then has of the block.
    pub fn insert_bits(&mut self, key: BlockKey, added: BlockBits) -> BlockBits {
        let blocks = self.streams.entry(key.stream).or_default();
        let position = find_position(blocks, key).unwrap_or_else(|position| {
            if blocks.len() == blocks.capacity() {
                blocks.reserve_exact(1 + blocks.len() / 8);
            }
            blocks.insert(position, (key.index, BlockBits::default()));
            position
        });
        let stored = &mut blocks[position].1;
        stored.headers |= added.headers;
        stored.grouped |= added.grouped;
        stored.summaries = (stored.summaries | added.summaries) & !stored.headers;
        *stored
    }

    /// Returns what the table then has of the block, if it has that.
    pub fn remove_bits(&mut self, key: BlockKey, bits: u64) -> Option<BlockBits> {
        let blocks = self.streams.get_mut(&key.stream)?;
        let position = find_position(blocks, key).ok()?;
        blocks[position].1 = blocks[position].1.select_bits(!bits);
        Some(blocks[position].1)
    }

    pub fn apply_update(&mut self, deletions: &[BlockKey], marks: CompletenessMarks, state: Bytes) {
        for key in deletions {
            self.streams.entry(key.stream).or_default().retain(|(index, _)| *index != key.index);
        }
        self.marks = marks;
        self.state = state;
    }

    /// Returns every block, in ascending order.
    pub fn list_blocks(&self) -> Vec<(BlockKey, BlockBits)> {
        let mut listed = Vec::new();
        for (&stream, blocks) in &self.streams {
            listed.extend(blocks.iter().map(|&(index, bits)| (BlockKey { stream, index }, bits)));
        }
        listed.sort_unstable_by_key(|(key, _)| *key);
        listed
    }
}

/// Appends what stands for one block in a batch.
pub fn append_block(content: &mut Vec<u8>, key: BlockKey, bits: BlockBits) {
    content.put_u64(key.stream.0);
    content.put_u32(key.index);
    [bits.headers, bits.grouped, bits.summaries].into_iter().for_each(|word| content.put_u64(word));
}

/// The inverse of [`append_block`].
pub fn decode_blocks(mut content: Bytes) -> impl Iterator<Item = (BlockKey, BlockBits)> {
    std::iter::from_fn(move || {
        let key = BlockKey { stream: StreamId(content.try_get_u64().ok()?), index: content.get_u32() };
        Some((key, BlockBits { headers: content.get_u64(), grouped: content.get_u64(), summaries: content.get_u64() }))
    })
}
