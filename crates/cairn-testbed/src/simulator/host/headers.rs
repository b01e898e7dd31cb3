//! The driver's part in the exchange of headers: reading them for a peer, writing them, and listing them in answers.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use cairn_core::driver::Event;
use cairn_model::Timestamp;
use cairn_model::completeness::{AreaMarks, PendingHeaders, hash_kind_names};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::{CellMask, Region};
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::{GROUPED_HEADER_FORMAT, Summary};
use cairn_model::header_message::{AliasWord, EncodedHeaders, HeaderMessage};
use cairn_model::header_storage::{HeaderWrite, RestoredHeaders, WrittenHeaders};
use cairn_model::item::Item;
use cairn_model::known_coverage::{KnownCoverage, UploadGap, estimate_recall};
use cairn_model::ranking::Query;
use cairn_model::value::{KindId, KindSet};

use super::Host;
use super::disk::DiskOperation;
use crate::run::{HeaderArrival, StatedCompleteness};
use crate::simulator::Defect;
use crate::simulator::catalog::get_observation_index;
use crate::simulator::header_table::{BlockBits, append_block, decode_blocks};
use crate::simulator::history::PreloadedHistory;

/// A header write, with the contact and time of its arrival if it is a batch.
pub struct HeaderOperation {
    id: u32,
    write: HeaderWrite,
    arrival: Option<(u32, f64)>,
}

impl<'a> Host<'a> {
    fn get_archived_history(&self) -> Option<&'a PreloadedHistory> {
        Some(&self.environment.history).filter(|history| self.role == Role::Station && !history.is_empty())
    }

    /// Gives a new station or satellite the headers of the history that are within the retention.
    pub(super) fn preload_headers(&mut self) {
        let history = &self.environment.history;
        if self.role != Role::Robot && !history.is_empty() {
            let kinds = self.view.get_fleet().model.kinds.iter().filter(|kind| kind.is_distinct);
            let retention_ms = (kinds.map(|kind| kind.max_age_s).fold(0.0, f64::max) * 1000.0) as i64;
            let (recent, _) = history.split_aliases(self.clock.saturating_sub(retention_ms));
            self.copy_headers(history.iter_aliases(&recent), Timestamp::MIN, &[]);
        }
    }

    pub(super) fn send_headers(&mut self, peer: NodeId, aliases: Vec<AliasWord>, message: HeaderMessage) -> Result<()> {
        let (mut content, mut size_bytes, mut is_whole) = (Vec::new(), 0, !self.faults.has_read_errors);
        for word in aliases.into_iter().filter(|_| !self.faults.has_read_errors) {
            let key = BlockKey::from_word(word);
            let stored = self.store.headers().get_bits(key);
            let (sent, block_bytes) = self.environment.header_catalog.build_batch_block(key, stored, word.bits);
            append_block(&mut content, key, sent);
            size_bytes += block_bytes;
            is_whole &= word.bits & !(sent.headers | sent.summaries) == 0;
        }
        let padding_bytes = size_bytes.saturating_sub(content.len());
        let message = message.with_content(EncodedHeaders { bytes: content.into(), is_whole });
        self.send_padded_message(peer, message.into_bytes(), padding_bytes)
    }

    pub(super) fn start_header_write(&mut self, id: u32, write: HeaderWrite) {
        let arrival = match &write {
            HeaderWrite::Receive { sender, .. } => self.links.get(sender).map(|link| {
                // A paused process reads its messages after the contact.
                let connection = link.get_connection();
                (connection.contact_index, self.now_s.min(connection.contact.end_s))
            }),
            _ => None,
        };
        self.start_disk_operation(DiskOperation::Headers(HeaderOperation { id, write, arrival }));
    }

    pub(super) fn complete_header_write(&mut self, operation: HeaderOperation) -> Event {
        let HeaderOperation { id, write, arrival } = operation;
        let result = match write {
            HeaderWrite::Receive { sender, content, .. } => {
                arrival.map(|(contact, time_s)| self.receive_headers(contact, sender, time_s, content))
            }
            HeaderWrite::CopyPayloads { .. } | HeaderWrite::CopyTiles { .. } if self.faults.has_read_errors => None,
            HeaderWrite::CopyPayloads { aliases, min_captured_at } => {
                let items = self.store.load_items(&aliases).into_iter().map(Arc::unwrap_or_clone);
                let history =
                    self.get_archived_history().into_iter().flat_map(|history| history.iter_aliases(&aliases));
                Some(self.copy_headers(items.chain(history), min_captured_at, &[]))
            }
            HeaderWrite::CopyTiles { tiles, obsolete_until } => {
                let region = Region { tiles: tiles.into_iter().map(|tile| (tile, CellMask::FULL)).collect() };
                let items = self.store.find_items(&region).into_iter().map(Arc::unwrap_or_clone);
                let history = self.get_archived_history().into_iter().flat_map(|history| history.iter_region(&region));
                Some(self.copy_headers(items.chain(history), Timestamp::MIN, &obsolete_until))
            }
            HeaderWrite::ListPayloads { min_captured_at } => (!self.faults.has_read_errors).then(|| {
                let mut listed = self.store.list_recent_aliases(min_captured_at);
                let omitted =
                    self.store.load_items(&self.store.list_recent_aliases(Timestamp::MIN).difference(&listed));
                let history = self.get_archived_history().map(|history| history.split_aliases(min_captured_at));
                let (recent, old_until) = history.unwrap_or_default();
                listed.insert_all(&recent);
                let omitted_until = omitted.iter().map(|item| item.captured_at).max().max(old_until);
                WrittenHeaders { listed, omitted_until, ..Default::default() }
            }),
            HeaderWrite::ListHeld { aliases } => (!self.faults.has_read_errors).then(|| {
                let history = self.get_archived_history().map(|history| history.split_aliases(Timestamp::MIN));
                let mut listed = history.unwrap_or_default().0.intersection(&aliases);
                listed.extend(self.store.load_items(&aliases).iter().map(|item| item.alias));
                WrittenHeaders { listed, ..Default::default() }
            }),
            HeaderWrite::LocateLosses { aliases } => {
                let fleet = self.view.get_fleet();
                let locate_loss = |alias| {
                    let (key, bits) = (BlockKey::from_alias(alias), AliasWord::from_alias(alias).bits);
                    let block = self
                        .environment
                        .header_catalog
                        .build_block(key, BlockBits { headers: bits, ..Default::default() });
                    PendingHeaders::from_block(key, &block, bits, &hash_kind_names(fleet), fleet.model.resolution)
                };
                Some(WrittenHeaders { located: aliases.iter().map(locate_loss).collect(), ..Default::default() })
            }
            HeaderWrite::Update { deletions, pruned, marks, state, .. } => {
                let (table, catalog) = (self.store.headers_mut(), &self.environment.header_catalog);
                table.apply_update(&deletions, marks, state);
                let blocks = pruned.into_iter().filter_map(|word| {
                    let key = BlockKey::from_word(word);
                    Some((key, catalog.intern_block(key, table.remove_bits(key, word.bits)?)))
                });
                Some(WrittenHeaders { blocks: blocks.collect(), ..Default::default() })
            }
        };
        Event::HeadersWritten { id, result }
    }

    /// Returns the kinds in this node's manifest.
    fn collect_kinds(&self) -> KindSet {
        (0..self.view.get_fleet().model.kinds.len() as u8).map(KindId).collect()
    }

    fn insert_block(&mut self, key: BlockKey, added: BlockBits, written: &mut WrittenHeaders) {
        if added.headers | added.summaries != 0 {
            let stored = self.store.headers_mut().insert_bits(key, added);
            written.blocks.push((key, self.environment.header_catalog.intern_block(key, stored)));
            written.headers.push(key.to_word(added.headers));
        }
    }

    fn receive_headers(&mut self, contact: u32, sender: NodeId, time_s: f64, content: Bytes) -> WrittenHeaders {
        let (catalog, kinds, mut written) =
            (&self.environment.header_catalog, self.collect_kinds(), WrittenHeaders::default());
        for (key, mut added) in decode_blocks(content) {
            if !kinds.contains_index(self.environment.fleet.model.kinds.len() - 1) {
                let known_bits = catalog.build_block(key, added).select_kind_bits(kinds);
                written.has_rejections |= known_bits != added.headers | added.summaries;
                added = added.select_bits(known_bits);
            }
            if self.recorder.is_recording_headers() {
                let new_bits = added.headers & !self.store.headers().get_bits(key).headers;
                catalog.visit_observations(key.to_word(new_bits), |observation| {
                    self.recorder.record_header(HeaderArrival { contact, sender, observation, time_s });
                });
            }
            self.insert_block(key, added, &mut written);
        }
        written
    }

    fn copy_headers(
        &mut self,
        items: impl Iterator<Item = Item>,
        min_captured_at: Timestamp,
        obsolete_until: &[Timestamp],
    ) -> WrittenHeaders {
        let (fleet, kinds) = (self.view.get_fleet().clone(), self.collect_kinds());
        let (mut written, mut blocks) = (WrittenHeaders::default(), BTreeMap::<_, BlockBits>::new());
        for item in items {
            let kind = self.environment.scenario.observations[get_observation_index(&item) as usize].kind;
            if !kinds.contains(Some(kind)) || written.add_if_obsolete(&item, obsolete_until) {
                continue;
            }
            let (added, bit) =
                (blocks.entry(BlockKey::from_alias(item.alias)).or_default(), AliasWord::from_alias(item.alias).bits);
            match fleet.model.is_distinct(Some(kind)) {
                _ if item.captured_at < min_captured_at => {
                    written.omitted_kinds |= 1 << kind.0;
                    written.omitted_until = written.omitted_until.max(Some(item.captured_at));
                }
                true => added.headers |= bit,
                false => added.summaries |= bit,
            }
        }
        for (key, mut added) in blocks {
            if key.stream.source() == self.id
                && added.headers.count_ones() > 1
                && fleet.header_format >= GROUPED_HEADER_FORMAT
            {
                added.grouped = added.headers;
                self.environment.header_catalog.register_group(key.to_word(added.grouped));
            }
            self.insert_block(key, added, &mut written);
        }
        written
    }

    pub(super) fn restore_headers(&self) -> RestoredHeaders {
        let (table, catalog) = (self.store.headers(), &self.environment.header_catalog);
        let blocks = table.list_blocks().into_iter().map(|(key, bits)| (key, catalog.build_block(key, bits))).collect();
        RestoredHeaders { blocks, marks: table.marks().clone(), state: table.state().clone(), lacking: Vec::new() }
    }

    /// Returns what the table has of `item`, as a block with at most one member.
    fn find_header_bits(&self, item: &Item) -> BlockBits {
        self.store
            .headers()
            .get_bits(BlockKey::from_alias(item.alias))
            .select_bits(AliasWord::from_alias(item.alias).bits)
    }

    fn find_area_marks<'r>(&'r self, region: &'r Region) -> AreaMarks<'r> {
        AreaMarks::new(self.store.headers().marks(), region, self.view.get_fleet())
    }

    /// Returns whether one of `statements` covers a header of the history that the table lacks.
    pub(super) fn lacks_claimed_history(&self, region: &Region, statements: &[StatedCompleteness]) -> bool {
        let (settings, fleet) = (&self.environment.scenario.settings, self.view.get_fleet());
        let find_since =
            |name: &str| statements.iter().find(|it| it.kind == name).map(|it| settings.to_timestamp(it.since_s));
        let since_by_kind = Vec::from_iter(settings.model.kinds.iter().map(|kind| find_since(&kind.name)));
        self.environment.history.iter_region(region).any(|item| {
            item.kind.and_then(|kind| since_by_kind[usize::from(kind.0)]).is_some_and(|since| item.captured_at > since)
                && !fleet.retractions.contains(&item)
                && self.find_header_bits(&item).headers == 0
        })
    }

    /// `held` are the payloads on board that cover a cell of `region`.
    pub(super) fn collect_known<'r>(&'r self, region: &'r Region, held: &[Arc<Item>]) -> KnownCoverage<'r> {
        let (catalog, mut candidates) = (&self.environment.catalog, self.environment.catalog.find_candidates(region));
        let upload_gap = UploadGap::from_plan(self.view.get_plan(), self.view.get_fleet(), self.id, self.clock);
        let mut known =
            KnownCoverage::new(region, self.view.get_fleet(), self.id, self.clock, upload_gap).with_missing();
        for item in held {
            known.add_item(item, true);
            candidates.remove(get_observation_index(item));
        }
        for item in
            candidates.into_iter().map(|index| catalog.get_item(index)).filter(|item| item.cells.overlaps(region))
        {
            match self.find_header_bits(item) {
                BlockBits { headers: 1.., .. } => known.add_item(item, false),
                BlockBits { summaries: 1.., .. } => {
                    Summary::from_item(item).iter().for_each(|summary| known.add_summary(summary, None));
                }
                _ => {}
            }
        }
        known
    }

    pub(super) fn estimate_recall(&self, region: &Region, held: &[Arc<Item>]) -> Option<f64> {
        let has_claims = self.find_area_marks(region).covers_query(&Query::default());
        estimate_recall(&self.collect_known(region, held).compute_amounts(), has_claims)
    }

    /// Returns the observations in `region` whose headers the table has, except those in `answered`.
    pub(super) fn list_pending_headers(&self, region: &Region, answered: &[u32]) -> Vec<u32> {
        let catalog = &self.environment.catalog;
        let mut candidates = catalog.find_candidates(region);
        answered.iter().for_each(|index| _ = candidates.remove(*index));
        let is_pending = |index: &u32| {
            let item = catalog.get_item(*index);
            self.find_header_bits(item).headers != 0
                && !self.view.get_fleet().retractions.contains(item)
                && item.cells.iter().any(|cell| region.contains(cell))
        };
        candidates.into_iter().filter(is_pending).collect()
    }

    pub(super) fn list_completeness(&self, region: &Region) -> Vec<StatedCompleteness> {
        let (scenario, model) = (self.environment.scenario, &self.view.get_fleet().model);
        let marks = self.find_area_marks(region);
        let to_seconds = |time: Timestamp| (time - scenario.settings.start_at) as f64 / 1000.0;
        let is_overstated = self.environment.options.defect == Some(Defect::OverstateCompleteness);
        let statements = (0..).zip(&model.kinds).filter(|(_, kind)| kind.is_distinct).filter_map(|(index, kind)| {
            let found = marks.find_completeness(KindId(index), kind.find_needed_since(None, self.clock))?;
            let basis = found.basis.filter(|_| !self.has_defect(Defect::HideUnheardStations));
            let unheard = basis.iter().flat_map(|basis| &basis.unheard_stations);
            Some(StatedCompleteness {
                unheard_stations: unheard.map(|index| scenario.get_name(NodeId(*index as u16)).to_owned()).collect(),
                kind: kind.name.clone(),
                station: scenario.get_name(found.station).to_owned(),
                since_s: to_seconds(found.since),
                through_s: to_seconds(if is_overstated { self.clock } else { found.through }),
            })
        });
        statements.collect()
    }
}
