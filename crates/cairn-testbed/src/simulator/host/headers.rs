//! The driver's part in the exchange of headers: reading them for a peer, writing them, and listing them in answers.

use anyhow::Result;
use cairn_core::driver::Event;
use cairn_model::Timestamp;
use cairn_model::completeness::find_completeness;
use cairn_model::envelope::get_envelope_bytes;
use cairn_model::fleet::NodeId;
use cairn_model::grid::{CellMask, Region};
use cairn_model::header_message::{AliasWord, ENVELOPE_PREFIX_BYTES, HeaderMessage};
use cairn_model::header_storage::{HeaderEntry, HeaderWrite, RestoredHeaders, WrittenHeaders};
use cairn_model::item::Item;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, get_header_bytes};
use cairn_model::value::KindId;
use cairn_model::zone::{Zone, list_zones_of_tiles};

use super::Host;
use super::disk::DiskOperation;
use crate::run::{HeaderArrival, StatedCompleteness};
use crate::simulator::Defect;
use crate::simulator::catalog::get_observation_index;
use crate::simulator::header_table::{CatalogHeader, decode_words, encode_words, has_bit};

/// A header write, with the contact and time of its arrival if it is a batch.
pub struct HeaderOperation {
    id: u32,
    write: HeaderWrite,
    arrival: Option<(u32, f64)>,
}

impl Host<'_> {
    /// Adds the header of a put to the run's catalog.
    pub(super) fn register_header(&self, item: &Item) {
        let (scenario, observation) = (self.environment.scenario, get_observation_index(item));
        let (row, model) = (&scenario.observations[observation as usize], &scenario.settings.model);
        let kind_name = &model.kinds[usize::from(row.kind.0)].name;
        let header_bytes = get_header_bytes(scenario.get_name(row.robot), kind_name, DEFAULT_MEDIA_TYPE, "");
        let entry = HeaderEntry {
            alias: item.alias,
            zone: Zone::for_header(row.position, row.radius_m.into(), model.resolution),
            kind: Some(row.kind),
            captured_at: item.captured_at,
            envelope_bytes: get_envelope_bytes(header_bytes) as u16,
        };
        self.environment.header_catalog.register_header(CatalogHeader { observation, entry });
    }

    pub(super) fn send_headers(&mut self, peer: NodeId, aliases: Vec<AliasWord>, message: HeaderMessage) -> Result<()> {
        let mut words: Vec<_> = aliases.into_iter().map(|word| self.store.headers().select_stored(word)).collect();
        words.retain(|word| word.bits != 0 && !self.faults.has_read_errors);
        let mut envelope_bytes = 0;
        for word in &words {
            self.environment.header_catalog.visit_word(*word, |header| {
                envelope_bytes += ENVELOPE_PREFIX_BYTES + usize::from(header.entry.envelope_bytes);
            });
        }
        let placeholder = encode_words(&words);
        let omitted_bytes = envelope_bytes.saturating_sub(placeholder.len());
        self.send_padded_message(peer, message.with_envelopes(placeholder).into_bytes(), omitted_bytes)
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
            HeaderWrite::Receive { sender, envelopes } => {
                arrival.map(|(contact, time_s)| self.receive_headers(contact, sender, time_s, decode_words(envelopes)))
            }
            HeaderWrite::CopyPayloads { .. } | HeaderWrite::CopyTiles { .. } if self.faults.has_read_errors => None,
            HeaderWrite::CopyPayloads { aliases, min_captured_at } => {
                Some(self.copy_headers(&self.store.load_items(&aliases), min_captured_at))
            }
            HeaderWrite::CopyTiles { tiles } => {
                let region = Region { tiles: tiles.into_iter().map(|tile| (tile, CellMask::FULL)).collect() };
                Some(self.copy_headers(&self.store.find_items(&region), Timestamp::MIN))
            }
            HeaderWrite::Update { deletions, marks, state } => {
                self.store.headers_mut().apply_update(&deletions, marks, state);
                Some(WrittenHeaders::default())
            }
        };
        Event::HeadersWritten { id, result }
    }

    /// Returns `entry` with the kind that this node's manifest gives it.
    fn resolve_entry(&self, entry: HeaderEntry) -> HeaderEntry {
        let kind_count = self.view.get_fleet().model.kinds.len();
        HeaderEntry { kind: entry.kind.filter(|kind| usize::from(kind.0) < kind_count), ..entry }
    }

    fn receive_headers(
        &mut self,
        contact: u32,
        sender: NodeId,
        time_s: f64,
        words: impl Iterator<Item = AliasWord>,
    ) -> WrittenHeaders {
        let mut written = WrittenHeaders::default();
        let is_recording = self.recorder.is_recording_headers();
        for word in words {
            let new_bits = self.store.headers_mut().insert_word(word);
            self.environment.header_catalog.visit_word(word, |&CatalogHeader { observation, entry }| {
                written.entries.push(self.resolve_entry(entry));
                if is_recording && has_bit(new_bits, entry.alias) {
                    self.recorder.record_header(HeaderArrival { contact, sender, observation, time_s });
                }
            });
        }
        written
    }

    fn copy_headers(&mut self, items: &[std::sync::Arc<Item>], min_captured_at: Timestamp) -> WrittenHeaders {
        let mut written = WrittenHeaders::default();
        for item in items {
            let word = AliasWord::from_alias(item.alias);
            self.environment.header_catalog.visit_word(word, |header| {
                let entry = self.resolve_entry(header.entry);
                if !self.view.get_fleet().model.is_distinct(entry.kind) {
                    written.redundant.push(item.alias);
                } else if entry.captured_at < min_captured_at {
                    written.omitted_count += 1;
                } else {
                    self.store.headers_mut().insert_word(word);
                    written.entries.push(entry);
                }
            });
        }
        written
    }

    pub(super) fn restore_headers(&self) -> RestoredHeaders {
        let (table, mut entries) = (self.store.headers(), Vec::new());
        for word in table.list_words() {
            self.environment.header_catalog.visit_word(word, |header| entries.push(self.resolve_entry(header.entry)));
        }
        RestoredHeaders { entries, marks: table.marks().clone(), state: table.state().clone() }
    }

    /// Returns the observations in `region` whose headers the table has, except those in `answered`.
    pub(super) fn list_pending_headers(&self, region: &Region, answered: &[u32]) -> Vec<u32> {
        let catalog = &self.environment.catalog;
        let mut candidates = catalog.find_candidates(region);
        answered.iter().for_each(|index| _ = candidates.remove(*index));
        let is_pending = |index: &u32| {
            let item = catalog.get_item(*index);
            self.store.headers().contains(item.alias) && item.cells.iter().any(|cell| region.contains(cell))
        };
        candidates.into_iter().filter(is_pending).collect()
    }

    pub(super) fn list_completeness(&self, region: &Region) -> Vec<StatedCompleteness> {
        let (scenario, model) = (self.environment.scenario, &self.view.get_fleet().model);
        let tiles: Vec<_> = region.tiles.keys().copied().collect();
        let zones = list_zones_of_tiles(&tiles, model.resolution);
        let to_seconds = |time: Timestamp| (time - scenario.settings.start_at) as f64 / 1000.0;
        let is_overstated = self.environment.options.defect == Some(Defect::OverstateCompleteness);
        let statements = (0..).zip(&model.kinds).filter_map(|(index, kind)| {
            let found = find_completeness(&self.store.headers().marks().marks, &tiles, &zones, KindId(index))?;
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
