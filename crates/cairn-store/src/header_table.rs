//! The real side of [`cairn_model::header_storage`]: writes to the table of headers, and lookups in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::hash_kind_names;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{Fleet, NodeId, Retractions};
use cairn_model::gap::{Bounds, Gap, insert_gap};
use cairn_model::grid::{CellMask, Region, Tile};
use cairn_model::header_block::{BlockKey, FALLBACK_KIND, HeaderEntry};
use cairn_model::header_codec::{CompactBatch, GROUPED_HEADER_FORMAT, Group, Summary};
use cairn_model::header_message::AliasWord;
use cairn_model::header_storage::{HeaderWrite, MAX_TILE_COPY_COUNT, WrittenHeaders};
use cairn_model::item::Item;
use cairn_model::observation::ObservationId;
use cairn_model::record::Signer;
use cairn_model::value::KindSet;
use prost::Message as _;

use crate::change::Change;
use crate::error::Result;
use crate::header_log::LoggedBlock;
use crate::index::corrections::find_corrections;
use crate::index::header_blocks::{BlockInsertion, SummaryInsertion, find_block, visit_tile_summaries};
use crate::index::headers::{HeaderChange, HeaderRows, find_envelopes_by_prefix};
use crate::index::summaries::{find_latest_capture, list_recent_aliases};
use crate::store::Store;

/// Collects the headers and summaries of one write.
struct Insertion<'a> {
    fleet: &'a Arc<Fleet>,
    signer: &'a dyn Signer,
    rows: Vec<HeaderRows>,
    blocks: BTreeMap<BlockKey, BlockInsertion>,
    result: WrittenHeaders,
}

fn collect_bits(aliases: impl Iterator<Item = Alias>) -> u64 {
    aliases.fold(0, |bits, alias| bits | AliasWord::from_alias(alias).bits)
}

impl Insertion<'_> {
    /// Notes an error as a rejection.
    fn check_result<T>(&mut self, result: Result<T, impl std::fmt::Display>) -> Option<T> {
        self.result.has_rejections |= result.is_err();
        result.inspect_err(|error| tracing::debug!(%error, "cannot accept a header")).ok()
    }

    fn add_header(&mut self, envelope: &Envelope) {
        let entry = HeaderEntry::from_envelope(envelope, self.fleet).ok_or("its kind is not in the manifest");
        if let Some(entry) = self.check_result(entry) {
            self.blocks.entry(BlockKey::from_alias(entry.alias)).or_default().headers.push(entry);
            self.rows.push(HeaderRows::new(entry.zone, envelope, self.fleet));
        }
    }

    fn add_summary(&mut self, summary: Summary) {
        let block = self.blocks.entry(BlockKey::from_alias(summary.alias)).or_default();
        block.summaries.push(SummaryInsertion::new(summary, self.fleet.model.resolution));
    }

    fn add_group(&mut self, key: BlockKey, group: Group, bits: u64) {
        if bits != 0 {
            self.blocks.entry(key).or_default().groups.push((bits, group));
        }
    }

    /// Adds the received headers of the block `key`. `global_bits` counts only for corrections.
    fn add_received_headers(&mut self, key: BlockKey, envelopes: &[Envelope], global_bits: u64) {
        envelopes.iter().for_each(|envelope| self.add_header(envelope));
        let corrections = envelopes.iter().filter(|envelope| !envelope.header().metadata.supersedes.is_empty());
        if let Some(block) = self.blocks.get_mut(&key) {
            block.global_bits |= global_bits & collect_bits(corrections.map(Envelope::alias));
        }
    }

    fn verify_envelope(&mut self, bytes: Bytes) -> Option<Envelope> {
        let verify_envelope = |envelope: Envelope| envelope.verify(self.fleet, self.signer).map(|()| envelope);
        self.check_result(Envelope::parse(bytes).and_then(verify_envelope))
    }

    fn receive_batch(&mut self, content: Bytes) {
        let (fleet, signer) = (self.fleet, self.signer);
        for block in self.check_result(CompactBatch::decode(content)).unwrap_or_default().blocks {
            let Some(key) = self.check_result(block.get_key()) else { continue };
            for group in block.groups {
                let envelopes = self.check_result(group.verify_headers(key, fleet, signer)).unwrap_or_default();
                self.add_received_headers(key, &envelopes, block.global_bits);
                self.add_group(key, group, collect_bits(envelopes.iter().map(Envelope::alias)));
            }
            for part in &block.signed_parts {
                let envelopes = self.check_result(part.verify_headers(key, fleet, signer)).unwrap_or_default();
                self.add_received_headers(key, &envelopes, block.global_bits);
            }
            let envelopes = Vec::from_iter(block.envelopes.into_iter().filter_map(|bytes| self.verify_envelope(bytes)));
            self.add_received_headers(key, &envelopes, block.global_bits);
            for part in &block.summary_parts {
                let summaries: Option<Vec<_>> =
                    self.check_result(part.decode_summaries(key, fleet).and_then(Iterator::collect));
                summaries.into_iter().flatten().for_each(|summary| self.add_summary(summary));
            }
        }
    }

    /// Adds the header or the summary of each of `envelopes`, which are in order of alias. Those of `own_node` are signed.
    fn copy_payloads(&mut self, envelopes: &[Option<Envelope>], min_captured_at: Timestamp, own_node: NodeId) {
        let (fleet, mut own) = (self.fleet, Vec::new());
        for envelope in envelopes.iter().flatten() {
            let metadata = &envelope.header().metadata;
            let own_kind = fleet.model.find_kind(&metadata.kind);
            let Some(kind) = own_kind.or((!metadata.supersedes.is_empty()).then_some(FALLBACK_KIND)) else { continue };
            if metadata.captured_at < min_captured_at {
                self.result.omitted_kinds |= 1 << kind.0;
                self.result.omitted_until = self.result.omitted_until.max(Some(metadata.captured_at));
            } else if fleet.model.is_distinct(Some(kind)) || !metadata.supersedes.is_empty() {
                self.add_header(envelope);
                own.extend((own_kind.is_some() && envelope.alias().stream.source() == own_node).then_some(envelope));
            } else if let Some(summary) = Summary::from_envelope(envelope, fleet) {
                self.add_summary(summary);
            }
        }
        let get_key = |envelope: &Envelope| BlockKey::from_alias(envelope.alias());
        // A single header travels with the signature that it has.
        for members in own.chunk_by(|left, right| get_key(left) == get_key(right)) {
            if members.len() > 1 && fleet.header_format >= GROUPED_HEADER_FORMAT {
                let (key, bits) = (get_key(members[0]), collect_bits(members.iter().map(|member| member.alias())));
                self.add_group(key, Group::sign(key, members, fleet, self.signer), bits);
            }
        }
    }

    fn list_logged_blocks(&self) -> Vec<LoggedBlock> {
        let kind_hashes = hash_kind_names(self.fleet);
        let blocks = self.blocks.iter().filter(|(_, block)| !block.headers.is_empty());
        blocks.map(|(key, block)| LoggedBlock::from_entries(*key, &block.headers, &kind_hashes, self.fleet)).collect()
    }

    fn into_change(mut self) -> (HeaderChange, WrittenHeaders) {
        for (key, block) in self.blocks.iter().filter(|(_, block)| !block.headers.is_empty()) {
            self.result.headers.push(key.to_word(collect_bits(block.headers.iter().map(|entry| entry.alias))));
        }
        (HeaderChange::Insert { headers: self.rows, blocks: self.blocks, fleet: self.fleet.clone() }, self.result)
    }
}

/// Keeps [`MAX_TILE_COPY_COUNT`] of `items`, taking the newest of each source in turn. Returns the others.
fn split_excess(items: &mut Vec<Item>) -> Vec<Item> {
    items.sort_unstable_by_key(|item| std::cmp::Reverse(item.captured_at));
    let mut counts: BTreeMap<NodeId, usize> = BTreeMap::new();
    items.sort_by_cached_key(|item| {
        *counts.entry(item.alias.stream.source()).and_modify(|count| *count += 1).or_default()
    });
    items.split_off(items.len().min(MAX_TILE_COPY_COUNT))
}

impl Store {
    /// Reads, verifies and signs as `node` on the calling thread. `callback` runs once, when `write` has taken effect or
    /// has failed as a whole.
    pub fn write_headers(
        &self,
        write: HeaderWrite,
        node: NodeId,
        signer: &dyn Signer,
        callback: impl FnOnce(Result<WrittenHeaders>) + Send + 'static,
    ) {
        match self.prepare_header_change(write, node, signer) {
            Ok((change, written)) => self.submit_change(Change::Headers(change), move |result| {
                let to_shared = |(key, block)| (key, Arc::new(block));
                callback(result.map(|outcome| WrittenHeaders {
                    blocks: outcome.header_blocks.into_iter().map(to_shared).collect(),
                    ..written
                }))
            }),
            Err(error) => callback(Err(error)),
        }
    }

    fn prepare_header_change(
        &self,
        write: HeaderWrite,
        node: NodeId,
        signer: &dyn Signer,
    ) -> Result<(HeaderChange, WrittenHeaders)> {
        let fleet = self.volume().get_fleet();
        let (rows, blocks, result) = Default::default();
        let mut insertion = Insertion { fleet: &fleet, signer, rows, blocks, result };
        match write {
            HeaderWrite::Receive { content, .. } => {
                self.review_header_log()?;
                insertion.receive_batch(content);
                self.volume().header_log.as_ref().inspect(|log| log.append_blocks(insertion.list_logged_blocks()));
            }
            HeaderWrite::LocateLosses { aliases } => {
                let log = self.volume().header_log.as_ref();
                insertion.result.located = log.map(|log| log.locate_losses(&aliases)).unwrap_or_default();
            }
            HeaderWrite::CopyPayloads { aliases, min_captured_at } => {
                let envelopes = self.read_available_envelopes(aliases.iter())?;
                insertion.copy_payloads(&envelopes, min_captured_at, node);
                let unread = aliases.iter().zip(&envelopes).filter(|(_, envelope)| envelope.is_none());
                let unread: AliasSet = unread.map(|(alias, _)| alias).collect();
                insertion.result.unread = self.load_items(&unread)?.iter().map(|item| item.alias).collect();
            }
            HeaderWrite::CopyTiles { tiles, obsolete_until } => {
                let aliases = self.collect_history(&tiles, &obsolete_until, &fleet, &mut insertion.result)?;
                insertion.copy_payloads(&self.read_envelopes(aliases.iter())?, Timestamp::MIN, node);
            }
            HeaderWrite::ListPayloads { min_captured_at } => {
                (insertion.result.listed, insertion.result.omitted_until) = self.read_index(|connection| {
                    let listed = list_recent_aliases(connection, min_captured_at)?;
                    Ok((listed, find_latest_capture(connection, min_captured_at)?))
                })?;
            }
            HeaderWrite::ListHeld { aliases } => insertion.result.listed = self.filter_held(&aliases)?,
            HeaderWrite::Update { deletions, pruned, marks, state, pending } => {
                self.volume().header_log.as_ref().inspect(|log| log.append_pending(&pending));
                return Ok((HeaderChange::Update { deletions, pruned, marks, state }, WrittenHeaders::default()));
            }
        }
        Ok(insertion.into_change())
    }

    /// Returns the whole payloads in `tiles` that are neither obsolete nor in a retracted period, and the corrections of
    /// those and of the table's headers there, unless the table has them already.
    fn collect_history(
        &self,
        tiles: &[Tile],
        obsolete_until: &[Timestamp],
        fleet: &Fleet,
        result: &mut WrittenHeaders,
    ) -> Result<AliasSet> {
        let region = Region { tiles: tiles.iter().map(|tile| (*tile, CellMask::FULL)).collect() };
        let is_retracted = |item: &Item| {
            let mut periods = fleet.retractions.periods.iter();
            periods.any(|(source, period)| *source == item.alias.stream.source() && period.contains(&item.captured_at))
        };
        let mut items = self.find_items(&region, |item| {
            (item.kind.is_some() || item.is_correction)
                && !is_retracted(item)
                && !result.add_if_obsolete(item, obsolete_until)
        })?;
        // A header whose payload has not arrived stays in the table for longer than its archived correction.
        let mut id_prefixes = self.list_header_prefixes(&region)?;
        id_prefixes.extend(items.iter().map(|item| item.id_prefix));
        let lacking = self.filter_lacking(items.iter().map(|item| item.alias).collect(), fleet)?;
        items.retain(|item| lacking.contains(item.alias));
        let (mut headers, mut summaries) =
            items.into_iter().partition(|item| item.is_correction || fleet.model.is_distinct(item.kind));
        let mut uncopied = BTreeMap::new();
        for item in split_excess(&mut headers).into_iter().chain(split_excess(&mut summaries)) {
            for (tile, _) in item.cells.iter_tiles() {
                let latest_at =
                    uncopied.entry((tile, item.kind.filter(|_| !item.is_correction))).or_insert(Timestamp::MIN);
                *latest_at = item.captured_at.max(*latest_at);
            }
        }
        for ((tile, kind), latest_at) in uncopied {
            let kinds = kind.map_or(KindSet::ALL, |kind| KindSet::from_iter([kind]));
            insert_gap(
                &mut result.uncopied,
                Gap::new(Bounds::from_tile(tile, fleet.model.resolution), kinds, latest_at),
            );
        }
        let mut aliases: AliasSet = headers.iter().chain(&summaries).map(|item| item.alias).collect();
        // The undoing of an id's retraction repeats no copy, so retracted corrections are copied too.
        let no_retractions = Retractions::default();
        let corrections = self.read_index(|connection| find_corrections(connection, id_prefixes, &no_retractions))?;
        for successor in corrections.iter().filter_map(|correction| correction.successor) {
            aliases.insert_all(&self.find_aliases(successor)?);
        }
        self.filter_lacking(aliases, fleet)
    }

    /// Returns those of `aliases` for which the table has no header, and no summary where that is sufficient.
    fn filter_lacking(&self, aliases: AliasSet, fleet: &Fleet) -> Result<AliasSet> {
        let (mut lacking, distinct_kinds) = (AliasSet::new(), fleet.model.get_distinct_kinds());
        for (stream, sequences) in aliases.iter_streams() {
            for (index, bits) in sequences.iter_words() {
                let block = self.read_index(|connection| find_block(connection, BlockKey { stream, index }))?;
                lacking.set_word(stream, index, bits & !block.unwrap_or_default().get_sufficient_bits(distinct_kinds));
            }
        }
        Ok(lacking)
    }

    /// Passes each summary that touches a cell of `region` to `visit`, and some others that have outlines.
    pub fn visit_summaries(&self, region: &Region, visit: impl FnMut(Summary)) -> Result<()> {
        self.visit_selected_summaries(region, |_, _| Ok(true), visit)
    }

    /// As [`Self::visit_summaries`], for the blocks that `is_needed` accepts. That receives the snapshot of the summaries.
    pub(crate) fn visit_selected_summaries(
        &self,
        region: &Region,
        mut is_needed: impl FnMut(&rusqlite::Connection, BlockKey) -> Result<bool>,
        mut visit: impl FnMut(Summary),
    ) -> Result<()> {
        let (fleet, tiles) = (self.volume().get_fleet(), Vec::from_iter(region.tiles.keys().copied()));
        let mut visit_match = |summary: Summary| {
            if summary.cells.overlaps(region) || summary.get_footprint().outline.is_some() {
                visit(summary);
            }
        };
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            visit_tile_summaries(&snapshot, &tiles, &fleet, |key| is_needed(&snapshot, key), &mut visit_match)
        })
    }

    /// Returns the aliases under which the store has the header or the whole payload of `id`.
    pub fn find_aliases(&self, id: ObservationId) -> Result<AliasSet> {
        let encoded = self.read_index(|connection| find_envelopes_by_prefix(connection, id.to_prefix()))?;
        let headers = encoded.into_iter().filter_map(|bytes| Envelope::parse(bytes.into()).ok());
        let envelopes = headers.filter(|envelope| envelope.id() == id).chain(self.find_envelopes(id)?);
        Ok(envelopes.map(|envelope| envelope.alias()).collect())
    }
}
