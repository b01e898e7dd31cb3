//! Exchanges joined by in-memory links and stores.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::{Buf, BufMut, Bytes};
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::completeness::{
    AreaMarks, ClaimBounds, Completeness, CompletenessMarks, PendingHeaders, UNLIMITED_SINCE, hash_kind_names,
};
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::gap::Bounds;
use cairn_model::grid::{Cell, Position, Region, Resolution, Tile};
use cairn_model::header_block::{BlockKey, HeaderBlock, HeaderEntry, get_header_allocated_bytes};
use cairn_model::header_codec::GROUPED_HEADER_FORMAT;
use cairn_model::header_message::{AliasWord, EncodedHeaders};
use cairn_model::header_storage::{HeaderQuota, HeaderWrite, RestoredHeaders, WrittenHeaders};
use cairn_model::item::Item;
use cairn_model::message::Message;
use cairn_model::value::{Kind, KindId, ValueModel};
use cairn_model::zone::Zone;

use crate::driver::Action;
use crate::headers::{DemandedHistory, HeaderExchange, HeaderInterest, HeaderSettings, PayloadSource};

pub const SCOUT: NodeId = NodeId(0);
pub const ROVER: NodeId = NodeId(1);
pub const SATELLITE: NodeId = NodeId(2);
pub const SECOND_SATELLITE: NodeId = NodeId(3);
pub const STATION: NodeId = NodeId(4);
pub const SECOND_STATION: NodeId = NodeId(5);
pub const ROLES: [Role; 6] = [Role::Robot, Role::Robot, Role::Satellite, Role::Satellite, Role::Station, Role::Station];

pub const SCAN: KindId = KindId(0);
/// Its `max_age_s` is four days.
pub const HOLE: KindId = KindId(1);
/// Its `max_age_s` is one day.
pub const NOTE: KindId = KindId(2);

pub const DAY_MS: i64 = 86_400_000;
pub const START: Timestamp = 1_814_400_000_000;
const RESOLUTION: Resolution = Resolution::Ten;
const ENVELOPE_BYTES: u16 = 180;
/// The size of a header and of a summary in a compact batch.
const HEADER_ROW_BYTES: usize = 55;
const SUMMARY_ROW_BYTES: usize = 13;
/// What a link carries of headers in one second: a seventh of 2 Mbit/s.
const LINK_BYTES: usize = 35_000;

fn create_manifest() -> Fleet {
    let kinds = [("terrain_scan", 86_400.0), ("thaw_hole", 86_400.0), ("passability_note", 21_600.0)];
    let kinds = kinds.map(|(name, half_life_s)| Kind::new(name, 1.0, half_life_s)).into();
    Fleet {
        created_at: 0,
        cycle_ms: 6_000_000,
        nodes: Vec::new(),
        model: ValueModel { resolution: RESOLUTION, kinds },
        areas: Default::default(),
        retractions: Default::default(),
        header_format: GROUPED_HEADER_FORMAT,
        max_unheard_stations: 1,
        later_stations: Default::default(),
        manifest_number: 0,
        claim_blocker: None,
    }
}

/// Adding this to a site moves it 1 km to the east.
pub const SITE_KILOMETRE: u32 = 100;

/// Sites 0, 1, 2 and so on are 110 km apart, so a robot at one has no interest in another.
pub fn get_position(site: u32) -> Position {
    let lon = -100.0 + 0.018 * f64::from(site / SITE_KILOMETRE);
    Position::from_degrees(60.0 + f64::from(site % SITE_KILOMETRE), lon).unwrap()
}

pub fn get_region(site: u32) -> Region {
    Region::from_iter([Cell::from_position(get_position(site), RESOLUTION)])
}

fn get_bounds(site: u32) -> Bounds {
    Bounds::from_footprint(get_position(site), 0.0, RESOLUTION)
}

pub fn get_tile(site: u32) -> Tile {
    Cell::from_position(get_position(site), RESOLUTION).split().0
}

fn get_zone(site: u32) -> Zone {
    Zone::for_header(get_position(site), 0.0, RESOLUTION)
}

#[derive(Clone, Copy)]
pub struct Capture {
    pub entry: HeaderEntry,
    pub site: u32,
    /// The site of its summary. A long, thin footprint covers other ground than it touches.
    pub covered_site: u32,
}

impl Capture {
    fn get_item_site(self, manifest: &Fleet) -> u32 {
        if manifest.model.is_distinct(Some(self.entry.kind)) { self.site } else { self.covered_site }
    }

    pub fn to_pending(self, manifest: &Fleet) -> PendingHeaders {
        let (key, mut block) = (BlockKey::from_alias(self.entry.alias), HeaderBlock::default());
        block.insert_entry(&self.entry);
        PendingHeaders::from_block(key, &block, block.get_member_bits(), &hash_kind_names(manifest), RESOLUTION)
    }

    fn to_item(self, manifest: &Fleet) -> Item {
        let position = get_position(self.get_item_site(manifest));
        Item {
            is_correction: false,
            radius_m: 0.0,
            outline: None,
            alias: self.entry.alias,
            id_prefix: 0,
            captured_at: self.entry.captured_at,
            kind: Some(self.entry.kind),
            importance: 1.0,
            size_bytes: 1,
            position,
            cells: [Cell::from_position(position, RESOLUTION)].into_iter().collect(),
        }
    }
}

pub struct TestNode {
    pub exchange: HeaderExchange,
    pub headers: BTreeSet<Alias>,
    blocks: BTreeMap<BlockKey, HeaderBlock>,
    pub payloads: AliasSet,
    /// Those of a station's `payloads` that are not in its memory.
    pub retired: AliasSet,
    pub manifest: Fleet,
    pub clock_offset_ms: i64,
    pub is_catching_up: bool,
    pub has_failing_disk: bool,
    /// Its copies of tiles fail.
    pub has_unreadable_history: bool,
    /// Its lookups of held payloads fail.
    pub has_unreadable_payload_index: bool,
    /// Its writes do not complete.
    pub has_hung_disk: bool,
    /// See [`ClaimBounds::since`].
    pub claim_since: Timestamp,
    /// The true time at which its latest write succeeded.
    pub written_at: Timestamp,
    /// Received envelopes of this alias fail verification.
    pub rejected_alias: Option<Alias>,
    /// See [`RestoredHeaders::lacking`].
    pub lacking: Vec<PendingHeaders>,
    /// `pending` of the last [`HeaderWrite::Update`].
    pub stored_pending: Vec<PendingHeaders>,
    /// Whether its requests lack `reads_gaps`, like those of release 0.4.0.
    pub is_outdated: bool,
    storage_bytes: u64,
    pub marks: CompletenessMarks,
    state: Bytes,
    writes: VecDeque<(u32, HeaderWrite)>,
}

impl TestNode {
    pub fn find_completeness(
        &self,
        manifest: &Fleet,
        site: u32,
        kind: KindId,
        since: Option<Timestamp>,
    ) -> Option<Completeness<'static>> {
        let region = get_region(site);
        let found = AreaMarks::new(&self.marks, &region, manifest).find_completeness(kind, since)?;
        Some(Completeness { station: found.station, since: found.since, through: found.through, basis: None })
    }

    pub fn has_small_table(&self) -> bool {
        self.storage_bytes < 1 << 24
    }

    fn collect_live(&self) -> AliasSet {
        self.payloads.difference(&self.retired)
    }

    /// Adds a payload, which revives its stream.
    fn insert_payload(&mut self, alias: Alias) {
        self.payloads.insert(alias);
        self.retired.remove_stream(alias.stream);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub header_count: usize,
    pub total_bytes: usize,
}

pub struct TestFleet {
    pub nodes: Vec<TestNode>,
    pub captures: BTreeMap<Alias, Capture>,
    pub manifest: Fleet,
    pub now: Timestamp,
    /// By sender and receiver.
    pub traffic: BTreeMap<(NodeId, NodeId), Traffic>,
    /// What each link carries in one second.
    pub link_bytes: usize,
    /// See [`HeaderExchange::set_history_rate`]. It applies to the stations.
    pub history_rate: Option<f64>,
    /// While this is set, the stations keep the `demands` that they have.
    pub has_delayed_demands: bool,
    /// By robot: the history of its last demand.
    demands: [(Vec<u64>, Bytes); 2],
    messages: BTreeMap<(NodeId, NodeId), VecDeque<Bytes>>,
    /// By robot.
    next_aliases: [Alias; ROLES.len()],
}

fn create_exchange(
    node: NodeId,
    storage_bytes: u64,
    manifest: &Fleet,
    restored: RestoredHeaders,
    archived: &AliasSet,
) -> HeaderExchange {
    let role = ROLES[node.index()];
    let settings = HeaderSettings { node, role, cycle_ms: 6_000_000, quota: HeaderQuota::new(role, storage_bytes) };
    HeaderExchange::new(settings, manifest, restored, archived)
}

impl TestFleet {
    pub fn new() -> Self {
        let manifest = create_manifest();
        let create_node = |index| TestNode {
            exchange: create_exchange(NodeId(index), 1 << 32, &manifest, RestoredHeaders::default(), &AliasSet::new()),
            headers: BTreeSet::new(),
            blocks: BTreeMap::new(),
            payloads: AliasSet::new(),
            retired: AliasSet::new(),
            manifest: manifest.clone(),
            has_unreadable_history: false,
            has_unreadable_payload_index: false,
            has_hung_disk: false,
            claim_since: UNLIMITED_SINCE,
            written_at: START,
            clock_offset_ms: 0,
            is_catching_up: false,
            has_failing_disk: false,
            rejected_alias: None,
            lacking: Vec::new(),
            stored_pending: Vec::new(),
            is_outdated: false,
            storage_bytes: 1 << 32,
            marks: CompletenessMarks::default(),
            state: Bytes::new(),
            writes: VecDeque::new(),
        };
        let mut fleet = Self {
            nodes: (0..ROLES.len() as u16).map(create_node).collect(),
            captures: BTreeMap::new(),
            manifest,
            now: START,
            traffic: BTreeMap::new(),
            messages: BTreeMap::new(),
            link_bytes: LINK_BYTES,
            history_rate: None,
            has_delayed_demands: false,
            demands: Default::default(),
            next_aliases: std::array::from_fn(|index| Alias {
                stream: StreamId::new(NodeId(index as u16), 1),
                sequence: 0,
            }),
        };
        fleet.set_interest(SCOUT, 0, None);
        fleet.set_interest(ROVER, 0, None);
        fleet.run_seconds(5);
        fleet
    }

    pub fn get_node(&mut self, node: NodeId) -> &mut TestNode {
        &mut self.nodes[node.index()]
    }

    fn get_clock(&self, node: NodeId) -> Timestamp {
        self.now + self.nodes[node.index()].clock_offset_ms
    }

    pub fn set_interest(&mut self, robot: NodeId, site: u32, declared_site: Option<u32>) {
        self.get_node(robot).exchange.set_interest(HeaderInterest {
            position: Some(get_position(site)),
            radius_m: 20_000.0,
            declared_tiles: declared_site.map(get_tile).into_iter().collect(),
            next_tile_count: declared_site.iter().count(),
            ..HeaderInterest::default()
        });
    }

    /// Limits the table of `node` to about `header_count` headers, with a restart.
    pub fn set_capacity(&mut self, node: NodeId, header_count: u64) {
        self.get_node(node).storage_bytes = 10 * header_count * get_header_allocated_bytes(1, ENVELOPE_BYTES.into());
        self.restart_node(node);
    }

    /// Loses the writes in progress. A robot needs a new interest afterwards.
    pub fn restart_node(&mut self, id: NodeId) {
        self.list_peers(id).into_iter().for_each(|peer| self.close_link(id, peer));
        let (now, node) = (self.get_clock(id), &mut self.nodes[id.index()]);
        let blocks = node.blocks.clone().into_iter().collect();
        let restored = RestoredHeaders {
            blocks,
            marks: node.marks.clone(),
            state: node.state.clone(),
            lacking: node.lacking.clone(),
        };
        let is_station = ROLES[id.index()] == Role::Station;
        let archived = node.collect_live().iter().filter(|_| is_station).collect();
        node.exchange = create_exchange(id, node.storage_bytes, &node.manifest, restored, &archived);
        node.writes.clear();
        for alias in node.payloads.iter().filter(|_| !is_station) {
            node.exchange.add_payload(&self.captures[&alias].to_item(&node.manifest), PayloadSource::Other, now);
        }
    }

    /// Deletes the table of `id` with its state, and restarts the node.
    pub fn erase_table(&mut self, id: NodeId) {
        let node = self.get_node(id);
        (node.headers, node.blocks, node.marks, node.state) = Default::default();
        self.restart_node(id);
    }

    /// Lists `alias` in the global zone too, as a store does with the correction of a distant scan, and restarts the node.
    pub fn add_global_zone(&mut self, id: NodeId, alias: Alias) {
        let block = self.get_node(id).blocks.get_mut(&BlockKey::from_alias(alias)).expect("a stored header");
        block.add_to_zone(AliasWord::from_alias(alias).bits, Zone::GLOBAL);
        self.restart_node(id);
    }

    /// Retires every stream of `station` that its exchange permits.
    pub fn retire_streams(&mut self, station: NodeId) {
        let node = self.get_node(station);
        let mut live = node.collect_live();
        node.exchange.list_unrecorded_streams(&live).into_iter().for_each(|stream| _ = live.remove_stream(stream));
        node.retired.insert_all(&live);
    }

    /// Gives `nodes` the present manifest.
    pub fn publish_manifest(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            let node = &mut self.nodes[node.index()];
            node.manifest = self.manifest.clone();
            node.exchange.set_fleet(&self.manifest, &node.collect_live());
        }
    }

    /// Gives `reader` the pending headers of `author`, as the gossip of its summary does.
    pub fn share_pending_list(&mut self, author: NodeId, reader: NodeId) {
        let list = self.get_node(author).exchange.published_pending().to_vec();
        let node = self.get_node(reader);
        node.exchange.set_station_pending(author, list, &node.collect_live());
    }

    pub fn capture_observation(&mut self, robot: NodeId, kind: KindId, site: u32) -> Alias {
        let alias = self.create_capture(robot, kind, site, 0);
        self.store_payload(robot, alias, PayloadSource::Upload);
        alias
    }

    /// Returns a capture that is `age_ms` old, and that no node has yet.
    pub fn create_capture(&mut self, robot: NodeId, kind: KindId, site: u32, age_ms: i64) -> Alias {
        let alias = self.next_aliases[robot.index()];
        self.next_aliases[robot.index()].sequence += 1;
        self.now += 1;
        let (zone, captured_at) = (get_zone(site), self.get_clock(robot) - age_ms);
        let (bounds, is_correction, is_summary, encoded_bytes) = (get_bounds(site), false, false, ENVELOPE_BYTES);
        let entry = HeaderEntry { alias, zone, kind, captured_at, bounds, is_correction, is_summary, encoded_bytes };
        self.captures.insert(alias, Capture { entry, site, covered_site: site });
        alias
    }

    /// Gives the later captures of `robot` a new stream.
    pub fn start_stream(&mut self, robot: NodeId) {
        let stream = StreamId(self.next_aliases[robot.index()].stream.0 + 1);
        self.next_aliases[robot.index()] = Alias { stream, sequence: 0 };
    }

    pub fn store_payload(&mut self, id: NodeId, alias: Alias, source: PayloadSource) {
        let (now, node) = (self.get_clock(id), &mut self.nodes[id.index()]);
        node.insert_payload(alias);
        node.exchange.add_payload(&self.captures[&alias].to_item(&node.manifest), source, now);
    }

    pub fn corrupt_payload(&mut self, id: NodeId, alias: Alias) {
        let node = self.get_node(id);
        node.payloads.remove(alias);
        node.exchange.record_lost_payload(alias);
    }

    /// As [`Self::store_payload`], for a payload that may have overtaken its group.
    pub fn receive_payload(&mut self, id: NodeId, alias: Alias) {
        let (now, node) = (self.get_clock(id), &mut self.nodes[id.index()]);
        node.insert_payload(alias);
        node.exchange.add_received_payload(&self.captures[&alias].to_item(&node.manifest), PayloadSource::Other, now);
    }

    pub fn list_peers(&self, node: NodeId) -> Vec<NodeId> {
        self.messages.keys().filter(|(sender, _)| *sender == node).map(|(_, peer)| *peer).collect()
    }

    pub fn open_link(&mut self, left: NodeId, right: NodeId) {
        for (node, peer) in [(left, right), (right, left)] {
            self.get_node(node).exchange.open_link(peer, ROLES[peer.index()], u64::MAX);
            self.messages.insert((node, peer), VecDeque::new());
            self.traffic.insert((node, peer), Traffic::default());
        }
    }

    /// Loses the messages in flight.
    pub fn close_link(&mut self, left: NodeId, right: NodeId) {
        for (node, peer) in [(left, right), (right, left)] {
            self.get_node(node).exchange.close_link(peer);
            self.messages.remove(&(node, peer));
        }
    }

    pub fn run_pass(&mut self, left: NodeId, right: NodeId, duration_s: u32) {
        self.open_link(left, right);
        self.run_seconds(duration_s);
        self.close_link(left, right);
    }

    pub fn run_seconds(&mut self, duration_s: u32) {
        for _ in 0..duration_s {
            self.now += 1000;
            for id in (0..ROLES.len() as u16).map(NodeId) {
                self.run_node(id);
            }
        }
    }

    /// Completes the node's writes of the last second, delivers its messages, and performs its actions.
    fn run_node(&mut self, id: NodeId) {
        let now = self.get_clock(id);
        while !self.get_node(id).has_hung_disk
            && let Some((write_id, write)) = self.get_node(id).writes.pop_front()
        {
            let is_unreadable = match write {
                HeaderWrite::CopyTiles { .. } => self.get_node(id).has_unreadable_history,
                HeaderWrite::ListHeld { .. } => self.get_node(id).has_unreadable_payload_index,
                _ => false,
            };
            let result = (!self.get_node(id).has_failing_disk && !is_unreadable).then(|| self.apply_write(id, write));
            self.get_node(id).exchange.finish_write(write_id, result, now);
        }
        for peer in self.list_peers(id) {
            for bytes in std::mem::take(self.messages.get_mut(&(peer, id)).unwrap()) {
                let Ok(Some(Message::Headers(mut message))) = Message::parse(bytes) else {
                    panic!("not a header message")
                };
                if let Some(cairn_model::header_message::HeaderBody::Request(request)) = &mut message.body
                    && self.get_node(peer).is_outdated
                    && std::mem::take(&mut request.reads_gaps)
                {
                    let error = self.get_node(id).exchange.handle_message(peer, message, now).unwrap_err();
                    assert!(error.to_string().contains("release 0.4.0 or earlier"), "{error}");
                    continue;
                }
                self.get_node(id).exchange.handle_message(peer, message, now).unwrap();
            }
        }
        let (link_bytes, peers, node, mut actions) =
            (self.link_bytes, self.list_peers(id), &mut self.nodes[id.index()], Vec::new());
        if ROLES[id.index()] == Role::Robot && !self.has_delayed_demands {
            self.demands[id.index()] = node.exchange.build_history_demand(now);
        }
        let demanded = [SCOUT, ROVER].map(|robot| {
            let (tiles, holdings) = &self.demands[robot.index()];
            DemandedHistory { robot, tiles, holdings }
        });
        for peer in node.exchange.poll_history_peers(now) {
            node.exchange.set_demanded_history(peer, &demanded);
        }
        for peer in peers.into_iter().filter(|_| ROLES[id.index()] == Role::Station) {
            node.exchange.set_history_rate(peer, self.history_rate);
        }
        node.exchange.set_claims_suspended(node.is_catching_up, now);
        let bounds = ClaimBounds { since: node.claim_since, through: Timestamp::MAX, basis: Default::default() };
        node.exchange.set_claim_bounds(Some(bounds), Vec::new());
        node.exchange.handle_tick(&node.collect_live(), now);
        node.exchange.poll_actions(now, &mut actions);
        while let Some(peer) = node.exchange.pop_due_peer() {
            let mut sent_bytes = 0;
            while sent_bytes < link_bytes
                && let Some((action, size_bytes)) = node.exchange.poll_message(peer, link_bytes / 2, now)
            {
                sent_bytes += size_bytes;
                actions.push(action);
            }
        }
        actions.into_iter().for_each(|action| self.perform_action(id, action));
    }

    fn perform_action(&mut self, id: NodeId, action: Action) {
        let (peer, bytes) = match action {
            Action::Send { peer, bytes, .. } => (peer, bytes),
            Action::SendHeaders { peer, aliases, message } => {
                let (mut bytes, mut is_whole) = (Vec::new(), true);
                for alias in aliases.iter().flat_map(|word| word.iter()) {
                    let mut row = Vec::new();
                    row.put_u64(alias.stream.0);
                    row.put_u32(alias.sequence);
                    if self.has_header(id, alias) {
                        row.resize(HEADER_ROW_BYTES, 0);
                        self.traffic.entry((id, peer)).or_default().header_count += 1;
                    } else if self.has_summary(id, alias) {
                        row.resize(SUMMARY_ROW_BYTES, 0);
                    } else {
                        is_whole = false;
                        continue;
                    }
                    bytes.put_u16(row.len() as u16);
                    bytes.put_slice(&row);
                }
                (peer, message.with_content(EncodedHeaders { bytes: bytes.into(), is_whole }).into_bytes())
            }
            Action::WriteHeaders { id: write_id, write } => {
                return self.get_node(id).writes.push_back((write_id, write));
            }
            action => panic!("unexpected {action:?}"),
        };
        self.traffic.entry((id, peer)).or_default().total_bytes += bytes.len();
        self.messages.get_mut(&(id, peer)).unwrap().push_back(bytes);
    }

    fn apply_write(&mut self, id: NodeId, write: HeaderWrite) -> WrittenHeaders {
        let (node, mut written) = (&mut self.nodes[id.index()], WrittenHeaders::default());
        node.written_at = self.now;
        let get_entry = |alias, is_summary| {
            let Capture { entry, covered_site, .. } = self.captures[&alias];
            let (zone, encoded_bytes) = (get_zone(covered_site), 2 * SUMMARY_ROW_BYTES as u16);
            if is_summary {
                HeaderEntry { zone, bounds: get_bounds(covered_site), is_summary, encoded_bytes, ..entry }
            } else {
                entry
            }
        };
        let copy_entry =
            |alias| get_entry(alias, !node.manifest.model.is_distinct(Some(self.captures[&alias].entry.kind)));
        let mut entries = Vec::new();
        match write {
            HeaderWrite::Receive { mut content, .. } => {
                while let Ok(row_bytes) = content.try_get_u16().map(usize::from) {
                    let mut row = content.split_to(row_bytes);
                    let alias = Alias { stream: StreamId(row.get_u64()), sequence: row.get_u32() };
                    entries.push(get_entry(alias, row_bytes == SUMMARY_ROW_BYTES));
                }
                written.has_rejections =
                    entries.extract_if(.., |entry| Some(entry.alias) == node.rejected_alias).count() > 0;
            }
            HeaderWrite::CopyPayloads { aliases, min_captured_at } => {
                entries.extend(aliases.intersection(&node.payloads).iter().map(copy_entry));
                for entry in entries.extract_if(.., |entry| entry.captured_at < min_captured_at) {
                    written.omitted_kinds |= 1 << entry.kind.0;
                    written.omitted_until = written.omitted_until.max(Some(entry.captured_at));
                }
            }
            HeaderWrite::CopyTiles { tiles, obsolete_until } => {
                let get_site = |alias: &Alias| self.captures[alias].get_item_site(&node.manifest);
                let in_tiles = node.payloads.iter().filter(|alias| tiles.contains(&get_tile(get_site(alias))));
                let is_needed = |alias: &Alias| {
                    !written.add_if_obsolete(&self.captures[alias].to_item(&node.manifest), &obsolete_until)
                };
                entries.extend(in_tiles.filter(is_needed).map(copy_entry));
            }
            HeaderWrite::ListPayloads { min_captured_at } => {
                let is_recent = |alias: &Alias| self.captures[alias].entry.captured_at >= min_captured_at;
                written.listed = node.payloads.iter().filter(is_recent).collect();
                let omitted = node.payloads.iter().filter(|alias| !is_recent(alias));
                written.omitted_until = omitted.map(|alias| self.captures[&alias].entry.captured_at).max();
            }
            HeaderWrite::ListHeld { aliases } => written.listed = aliases.intersection(&node.payloads),
            HeaderWrite::LocateLosses { aliases } => {
                written.located = aliases.iter().map(|alias| self.captures[&alias].to_pending(&node.manifest)).collect()
            }
            HeaderWrite::Update { deletions, pruned, marks, state, pending } => {
                for key in deletions {
                    node.blocks.remove(&key);
                    key.to_word(u64::MAX).iter().for_each(|alias| _ = node.headers.remove(&alias));
                }
                for word in pruned {
                    let Some(block) = node.blocks.get_mut(&BlockKey::from_word(word)) else { continue };
                    let deleted_count = word.iter().filter(|alias| node.headers.remove(alias)).count() as u32;
                    block.remove_headers(word.bits, deleted_count * u32::from(ENVELOPE_BYTES));
                    written.blocks.push((BlockKey::from_word(word), block.clone().into()));
                }
                node.marks = marks;
                node.state = state;
                node.stored_pending = pending;
            }
        }
        for entries in
            entries.chunk_by(|left, right| BlockKey::from_alias(left.alias) == BlockKey::from_alias(right.alias))
        {
            let key = BlockKey::from_alias(entries[0].alias);
            let block = node.blocks.entry(key).or_default();
            entries.iter().for_each(|entry| _ = block.insert_entry(entry));
            written.blocks.push((key, block.clone().into()));
        }
        let headers = entries.iter().filter(|entry| !entry.is_summary).map(|entry| entry.alias);
        node.headers.extend(headers.clone());
        WrittenHeaders { headers: headers.map(AliasWord::from_alias).collect(), ..written }
    }

    /// Returns what a query of `site` on `robot` would say under the newest manifest.
    pub fn find_completeness(&self, robot: NodeId, site: u32, kind: KindId) -> Option<Completeness<'static>> {
        self.nodes[robot.index()].find_completeness(&self.manifest, site, kind, None)
    }

    pub fn has_summary(&self, node: NodeId, alias: Alias) -> bool {
        let block = self.nodes[node.index()].blocks.get(&BlockKey::from_alias(alias));
        block.is_some_and(|block| block.summary_bits & AliasWord::from_alias(alias).bits != 0)
    }

    pub fn has_header(&self, node: NodeId, alias: Alias) -> bool {
        self.nodes[node.index()].headers.contains(&alias)
    }
}
