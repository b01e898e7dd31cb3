//! The archive's reads of retired streams: for the messages that name them, for restorations, and for backup copies and revocations.

use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::message::Message;
use cairn_model::record::{Record, RecordKey, RecordKind};
use cairn_model::storage::{RetiredSelection, RetiredStream};

use super::{Archive, ArchiveView, Lookup};

impl Archive {
    /// Returns whether the station knows enough of the streams that `message` names to handle it. If not, schedules
    /// their lookup; the caller keeps the message, and asks again after [`Self::finish_lookup`].
    pub fn prepare_message(&mut self, message: &Message, is_from_station: bool, now: Timestamp) -> bool {
        let named_streams: Vec<StreamId> = match message {
            Message::Offer(offer) => offer.entries.iter().map(|entry| entry.alias().stream).collect(),
            // A station's inventory is only subtracted from this one's live streams.
            Message::Inventory(inventory) if !is_from_station => {
                inventory.aliases.streams.iter().map(|stream| StreamId(stream.stream)).collect()
            }
            Message::Announce(list) => {
                let receipts =
                    list.entries.iter().map(|entry| entry.key()).filter(|key| key.kind == RecordKind::RECEIPT);
                receipts.map(|key| StreamId(key.subject)).collect()
            }
            Message::Record(bytes) => match Record::parse(bytes.clone()) {
                Ok(record) if record.key.kind == RecordKind::RECEIPT => {
                    return self.has_retired_record(record.key, record.version)
                        || self.streams.activate_stream(StreamId(record.key.subject), now);
                }
                _ => Vec::new(),
            },
            _ => Vec::new(),
        };
        let unresolved_count = named_streams.into_iter().filter(|stream| !self.streams.resolve_stream(*stream)).count();
        unresolved_count == 0
    }

    /// Returns the payloads held in the retired streams that the prepared messages name, and in some others.
    pub fn get_retired_payloads(&self) -> &AliasSet {
        self.streams.cached_payloads()
    }

    /// Returns whether a retired stream that a prepared message names has this version of the record, or a newer one.
    pub fn has_retired_record(&self, key: RecordKey, version: u64) -> bool {
        key.kind == RecordKind::RECEIPT && self.streams.has_retired_receipt(StreamId(key.subject), key.author, version)
    }

    /// Schedules the revival of the page of streams that retired last. They retire again after an idle cycle.
    pub fn revive_newest_page(&mut self) {
        self.needs_newest_page |= self.streams.count_retired_items() > 0 || self.streams.is_retiring();
    }

    /// Returns the next read of retired streams to start, unless one is in progress.
    pub fn poll_lookup(&mut self) -> Option<RetiredSelection> {
        if self.lookup.is_some() || self.is_lookup_failing {
            return None;
        }
        let streams = self.streams.list_lookups();
        if !streams.is_empty() {
            self.lookup = Some(Lookup::Streams(streams.clone()));
            return Some(RetiredSelection::Streams(streams));
        }
        if self.needs_newest_page && !self.streams.is_retiring() {
            self.lookup = Some(Lookup::NewestPage);
            return Some(RetiredSelection::Before {
                number: u64::MAX,
                limit: self.restoration.get_page_stream_count() as u32,
            });
        }
        let page = self.restoration.find_due_page(self.streams.count_live_streams());
        let (station, selection) = page.filter(|_| !self.streams.is_retiring())?;
        self.lookup = Some(Lookup::Restoration { station, selection: selection.clone() });
        Some(selection)
    }

    /// Takes the result of the read from [`Self::poll_lookup`]. `None`: it failed, and is repeated after the next tick.
    pub fn finish_lookup(&mut self, view: &ArchiveView, rows: Option<Vec<RetiredStream>>) {
        self.is_lookup_failing = rows.is_none();
        let (Some(lookup), Some(rows)) = (self.lookup.take(), rows) else { return };
        match lookup {
            Lookup::Streams(streams) => {
                for revival in self.streams.finish_lookup(&streams, rows, view.context.now) {
                    self.add_revival(revival);
                }
            }
            Lookup::NewestPage => {
                self.needs_newest_page = false;
                rows.into_iter().for_each(|row| self.revive_row(row, view.context.now));
                self.needs_summary_review = true;
            }
            Lookup::Restoration { station, selection } => {
                let Some(record) = view.ledger.get_incarnations(station) else { return };
                for row in self.restoration.finish_page(station, &selection, rows, record) {
                    // A rolled-back disk may have retired the stream. Only a new receipt makes it sign again.
                    if self.restoration.is_rolled_back(station) {
                        self.issuer.mark_outdated(row.stream);
                    }
                    self.revive_row(row, view.context.now);
                }
                self.needs_summary_review = true;
            }
        }
    }

    fn revive_row(&mut self, row: RetiredStream, now: Timestamp) {
        if !self.streams.is_live(row.stream) {
            let revival = self.streams.revive_stream(row, now);
            self.add_revival(revival);
        }
    }
}
