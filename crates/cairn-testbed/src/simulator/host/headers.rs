//! The driver's part in the exchange of headers: reading them for a peer, writing them, and listing them in answers.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use cairn_core::driver::Event;
use cairn_model::Timestamp;
use cairn_model::completeness::AreaMarks;
use cairn_model::fleet::NodeId;
use cairn_model::grid::{CellMask, Region};
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::{GROUPED_HEADER_FORMAT, Summary};
use cairn_model::header_message::{AliasWord, EncodedHeaders, HeaderMessage};
use cairn_model::header_storage::{HeaderWrite, RestoredHeaders, WrittenHeaders};
use cairn_model::item::Item;
use cairn_model::known_coverage::{KnownCoverage, UploadGap, estimate_recall};
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata, convert_importance, convert_radius};
use cairn_model::ranking::Query;
use cairn_model::value::{KindId, KindSet};
use cairn_model::zone::Zone;

use super::Host;
use super::disk::DiskOperation;
use crate::run::{HeaderArrival, StatedCompleteness};
use crate::simulator::Defect;
use crate::simulator::catalog::get_observation_index;
use crate::simulator::header_table::{BlockBits, append_block, decode_blocks};

/// A header write, with the contact and time of its arrival if it is a batch.
pub struct HeaderOperation {
    id: u32,
    write: HeaderWrite,
    arrival: Option<(u32, f64)>,
}

impl Host<'_> {
    /// Adds the header of a put to the run's catalog.
    pub(super) fn register_header(&self, item: &Item) -> Result<()> {
        let (scenario, observation) = (self.environment.scenario, get_observation_index(item));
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
        self.environment.header_catalog.register_header(observation, item.captured_at, zone, header, summary);
        Ok(())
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
                Some(self.copy_headers(&self.store.load_items(&aliases), min_captured_at))
            }
            HeaderWrite::CopyTiles { tiles } => {
                let region = Region { tiles: tiles.into_iter().map(|tile| (tile, CellMask::FULL)).collect() };
                Some(self.copy_headers(&self.store.find_items(&region), Timestamp::MIN))
            }
            HeaderWrite::ListPayloads { min_captured_at } => (!self.faults.has_read_errors).then(|| {
                let listed = self.store.list_recent_aliases(min_captured_at);
                let omitted =
                    self.store.load_items(&self.store.list_recent_aliases(Timestamp::MIN).difference(&listed));
                let omitted_until = omitted.iter().map(|item| item.captured_at).max();
                WrittenHeaders { listed, omitted_until, ..Default::default() }
            }),
            HeaderWrite::ListHeld { aliases } => (!self.faults.has_read_errors).then(|| {
                let listed = self.store.load_items(&aliases).iter().map(|item| item.alias).collect();
                WrittenHeaders { listed, ..Default::default() }
            }),
            HeaderWrite::Update { deletions, marks, state } => {
                self.store.headers_mut().apply_update(&deletions, marks, state);
                Some(WrittenHeaders::default())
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

    fn copy_headers(&mut self, items: &[Arc<Item>], min_captured_at: Timestamp) -> WrittenHeaders {
        let (fleet, kinds) = (self.view.get_fleet().clone(), self.collect_kinds());
        let (mut written, mut blocks) = (WrittenHeaders::default(), BTreeMap::<_, BlockBits>::new());
        for item in items {
            let kind = self.environment.scenario.observations[get_observation_index(item) as usize].kind;
            if !kinds.contains(Some(kind)) {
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
        RestoredHeaders { blocks, marks: table.marks().clone(), state: table.state().clone() }
    }

    /// Returns what the table has of `item`, as a block with at most one member.
    fn find_header_bits(&self, item: &Item) -> BlockBits {
        self.store
            .headers()
            .get_bits(BlockKey::from_alias(item.alias))
            .select_bits(AliasWord::from_alias(item.alias).bits)
    }

    fn find_area_marks(&self, region: &Region) -> AreaMarks<'_> {
        let tiles: Vec<_> = region.tiles.keys().copied().collect();
        AreaMarks::new(self.store.headers().marks(), &tiles, self.view.get_fleet())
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
            let found = marks.find_completeness(KindId(index), None)?;
            Some(StatedCompleteness {
                kind: kind.name.clone(),
                station: scenario.get_name(found.station).to_owned(),
                since_s: to_seconds(found.since),
                through_s: to_seconds(if is_overstated { self.clock } else { found.through }),
            })
        });
        statements.collect()
    }
}
