//! A station's store with a seeded history, whose density, age and sources are uneven, and which keeps changing.

use std::f64::consts::TAU;
use std::sync::{Arc, mpsc};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::chunk::ChunkHashes;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{Fleet, Member, NodeId, Role, UnconfirmedSource};
use cairn_model::footprint::Outline;
use cairn_model::frame::Frame;
use cairn_model::grid::{Position, Resolution};
use cairn_model::header_storage::HeaderWrite;
use cairn_model::item_run::PruningLimits;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata};
use cairn_model::record::Signer;
use cairn_model::shape::METRES_PER_DEGREE;
use cairn_model::storage::Transaction;
use cairn_model::transfer::TransferClass;
use cairn_model::value::{Kind, ValueModel};
use cairn_store::{Store, StoreConfig, StoreError};
use geo::Coord;
use rand::prelude::*;
use tempfile::TempDir;

const ROBOT_COUNT: u16 = 5;
pub const STATION: NodeId = NodeId(ROBOT_COUNT);
pub const NOW: Timestamp = 1_900_000_000_000;
const DAY_MS: i64 = 86_400_000;
/// The manifest lacks the last one at first.
const KIND_NAMES: [&str; 5] = ["terrain_scan", "terrain_tile", "thaw_hole", "note", "ice"];

struct AcceptingSigner;

impl Signer for AcceptingSigner {
    fn sign(&self, _: &[u8]) -> [u8; 64] {
        [0; 64]
    }

    fn verify(&self, _: NodeId, _: &[u8], _: &[u8; 64]) -> bool {
        true
    }
}

fn write_payload(store: &Store, envelope: &Envelope, sender: mpsc::Sender<Result<(), StoreError>>) {
    let payload = vec![0; envelope.header().size_bytes as usize];
    let (range, hashes) = (0..payload.len() as u32, ChunkHashes::for_payload(&payload));
    let frame = Frame { envelope: envelope.clone(), range, class: TransferClass::Archive, hashes };
    let mut writer = store.begin_reception(frame).unwrap();
    writer.write_bytes(&payload).unwrap();
    writer.finish(move |result| sender.send(result.map(drop)).unwrap());
}

/// A place that is visited during a part of the history.
struct Hotspot {
    centre_m: [f64; 2],
    radius_m: f64,
    min_age_ms: i64,
}

pub struct Stored {
    pub envelope: Envelope,
    pub is_held: bool,
}

/// The shares of the observations that are drawn otherwise, beyond the few of every history.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mix {
    /// Most of these correct a recent observation at its position, and so form chains.
    pub correction_share: f64,
    pub wide_share: f64,
    pub thin_line_share: f64,
}

pub struct History {
    pub mix: Mix,
    pub pruning_limits: PruningLimits,
    pub rng: StdRng,
    pub fleet: Fleet,
    pub store: Store,
    pub stored: Vec<Stored>,
    pub span_ms: i64,
    origin: Coord,
    hotspots: Vec<Hotspot>,
    /// Robot 0 makes this share of the observations, beyond an equal one.
    dominant_share: f64,
    has_equal_importances: bool,
    _directory: TempDir,
}

impl History {
    pub fn new(seed: u64) -> Self {
        Self::with_role(seed, Role::Station)
    }

    /// The node [`STATION`] has `role`. The observations do not depend on it.
    pub fn with_role(seed: u64, role: Role) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let create_member = |name, role| Member { name, role, is_revoked: false };
        let robots = (0..ROBOT_COUNT).map(|index| create_member(format!("robot-{index}"), Role::Robot));
        let create_kind = |(name, (weight, half_life_days)): (&str, (f64, f64))| {
            Kind::new(name, weight, half_life_days * 86_400.0).with_overrides(Some(!name.starts_with("terrain")), None)
        };
        let kinds = KIND_NAMES.into_iter().zip([(1.0, 3.0), (2.0, 10.0), (8.0, 2.0), (3.0, 0.5)]).map(create_kind);
        let fleet = Fleet {
            created_at: 0,
            cycle_ms: 6_000_000,
            nodes: robots.chain([create_member("station".into(), role)]).collect(),
            model: ValueModel { resolution: Resolution::Ten, kinds: kinds.collect() },
            areas: Default::default(),
            retractions: Default::default(),
            header_format: 2,
            max_unheard_stations: 1,
            later_stations: Default::default(),
            manifest_number: 0,
            claim_blocker: None,
        };
        let directory = TempDir::new().unwrap();
        Store::initialize(directory.path(), "station", role).unwrap();
        let config = StoreConfig::new(directory.path(), STATION, Arc::new(fleet.clone()), 1 << 40);
        let (lon, lat) = *[(-149.6, 68.6), (179.999, 71.0), (10.0, -45.0), (20.0, 83.0)].choose(&mut rng).unwrap();
        let span_ms = *[DAY_MS / 24, 5 * DAY_MS, 40 * DAY_MS, 900 * DAY_MS].choose(&mut rng).unwrap();
        let create_hotspot = |index| Hotspot {
            centre_m: [(); 2].map(|()| rng.random_range(-900.0..900.0)),
            radius_m: rng.random_range(30.0..500.0),
            min_age_ms: if index == 0 { span_ms * 9 / 10 } else { 0 },
        };
        Self {
            hotspots: (0..3).map(create_hotspot).collect(),
            dominant_share: *[0.0, 0.0, 0.9, 0.999].choose(&mut rng).unwrap(),
            has_equal_importances: rng.random_ratio(1, 5),
            origin: Coord { x: lon + rng.random_range(0.0..0.001), y: lat + rng.random_range(0.0..0.1) },
            store: Store::open(&config).unwrap().0,
            stored: Vec::new(),
            mix: Mix::default(),
            // Without serial buckets, even a short history is divided into shards.
            pruning_limits: PruningLimits { serial_buckets_per_site: [0, 2][seed as usize % 2], ..Default::default() },
            _directory: directory,
            rng,
            fleet,
            span_ms,
        }
    }

    pub fn with_drawn_mix(seed: u64) -> Self {
        let mut history = Self::new(seed + (1 << 32));
        history.pruning_limits.min_compacted_count = 64;
        // Each combination of two comes once in three seeds.
        let [correction_share, wide_share, thin_line_share] = [0, 1, 2]
            .map(|index| if seed % 3 == index { 0.0 } else { *[0.02, 0.3, 0.8].choose(&mut history.rng).unwrap() });
        Self { mix: Mix { correction_share, wide_share, thin_line_share }, ..history }
    }

    /// Without a share, it draws no random number.
    fn draw_flag(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.random_bool(share)
    }

    /// Changes `metadata`, which has its position at `point`, as [`Self::mix`] says.
    fn apply_mix(&mut self, metadata: &mut Metadata, point: [f64; 2]) {
        let (is_wide, is_thin) = (self.draw_flag(self.mix.wide_share), self.draw_flag(self.mix.thin_line_share));
        if is_wide || is_thin {
            let radius_m = if is_wide { 300.0 * 28_f64.powf(self.rng.random::<f64>().powi(3)) } else { 100.0 };
            let point = self.draw_point(point, if is_wide { radius_m } else { 0.0 });
            let vertices = [(); 3].map(|()| self.draw_point(point, radius_m));
            let vertices = vertices.map(|point| Position::from_coord(self.to_coord(point))).into();
            metadata.position = Position::from_coord(self.to_coord(point));
            metadata.outline = match self.rng.random_range(0..8) {
                _ if is_thin => Some(Outline::Line { vertices, width_mm: self.rng.random_range(0..20_000) }),
                0 => Some(Outline::Polygon { rings: vec![vertices] }),
                _ => None,
            };
            let radius_m = metadata.outline.as_ref().map_or(radius_m, |it| it.compute_radius_m(metadata.position));
            metadata.radius_mm = (radius_m * 1000.0) as u32;
        }
        if !self.draw_flag(self.mix.correction_share) {
            return;
        }
        let (recent, count) = (&self.stored[self.stored.len().saturating_sub(8)..], self.rng.random_range(1..3));
        let predecessors = Vec::from_iter(recent.sample(&mut self.rng, count).map(|stored| &stored.envelope));
        metadata.supersedes = predecessors.iter().map(|envelope| envelope.id()).collect();
        metadata.supersedes.sort_unstable();
        metadata.supersedes.dedup();
        if let Some(envelope) = predecessors.first().filter(|_| self.rng.random_ratio(9, 10)) {
            let Metadata { kind, position, outline, radius_mm, captured_at, .. } = envelope.header().metadata.clone();
            (metadata.kind, metadata.position, metadata.outline) = (kind, position, outline);
            metadata.radius_mm = if metadata.outline.is_none() && self.rng.random() { 0 } else { radius_mm };
            metadata.captured_at = captured_at + self.rng.random_range(0..=(NOW - captured_at).max(0) / 8);
        }
    }

    /// The longitude may continue across the antimeridian.
    pub fn to_coord(&self, [x_m, y_m]: [f64; 2]) -> Coord {
        self.origin + Coord { x: x_m / self.origin.y.to_radians().cos(), y: y_m } / METRES_PER_DEGREE
    }

    /// Returns a point within `radius_m` of `centre_m`.
    pub fn draw_point(&mut self, centre_m: [f64; 2], radius_m: f64) -> [f64; 2] {
        let (angle, distance_m) = (self.rng.random_range(0.0..TAU), radius_m * self.rng.random::<f64>().sqrt());
        [centre_m[0] + distance_m * angle.cos(), centre_m[1] + distance_m * angle.sin()]
    }

    pub fn draw_hotspot_centre(&mut self) -> [f64; 2] {
        self.hotspots.choose(&mut self.rng).unwrap().centre_m
    }

    fn draw_metadata(&mut self, source: NodeId) -> Metadata {
        let Hotspot { centre_m, radius_m, min_age_ms } = *self.hotspots.choose(&mut self.rng).unwrap();
        let mut point = if self.rng.random_ratio(1, 20) { centre_m } else { self.draw_point(centre_m, radius_m) };
        let kind = KIND_NAMES[*[0, 0, 0, 0, 1, 2, 2, 3, 3, 3, 0, 0, 3, 2, 1, 4].choose(&mut self.rng).unwrap()];
        let to_position = |history: &Self, point| Position::from_coord(history.to_coord(point));
        let outline = if kind == "terrain_tile" {
            point = point.map(|metres| (metres / 128.0).round() * 128.0);
            let corners = [[-64.0, -64.0], [64.0, -64.0], [64.0, 64.0], [-64.0, 64.0]];
            let ring = corners.map(|[x_m, y_m]| to_position(self, [point[0] + x_m, point[1] + y_m]));
            Some(Outline::Polygon { rings: vec![ring.into()] })
        } else if self.rng.random_ratio(1, 12) {
            let vertices = [(); 3].map(|()| self.draw_point(point, 150.0)).map(|point| to_position(self, point)).into();
            let width_mm = self.rng.random_range(0..120_000);
            Some(if self.rng.random() {
                Outline::Line { vertices, width_mm }
            } else {
                Outline::Polygon { rings: vec![vertices] }
            })
        } else {
            None
        };
        let position = to_position(self, point);
        let radius_m = match (&outline, self.rng.random_range(0..200)) {
            (Some(outline), _) => outline.compute_radius_m(position),
            (None, 0) if min_age_ms > 0 => self.rng.random_range(250.0..700.0),
            (None, 1..10) => 0.0,
            (None, 10..30) => 80.0,
            _ => self.rng.random_range(if kind == "terrain_scan" { 40.0..200.0 } else { 3.0..100.0 }),
        };
        let age_ms = match self.rng.random_range(0..400) {
            0 => -self.rng.random_range(0..100_000),
            1 => -self.rng.random_range(0..3 * DAY_MS),
            2..12 => min_age_ms + self.span_ms / 100,
            _ => self.rng.random_range(min_age_ms..self.span_ms),
        };
        let is_correction = self.rng.random_ratio(1, 80);
        let predecessor = self.stored.choose(&mut self.rng).filter(|_| is_correction);
        let mut metadata = Metadata {
            source: self.fleet.nodes[source.index()].name.clone(),
            captured_at: NOW - age_ms,
            kind: kind.into(),
            position,
            radius_mm: (radius_m * 1000.0) as u32,
            importance_e9: if self.has_equal_importances {
                500_000_000
            } else {
                self.rng.random_range(1..=1_000_000_000)
            },
            media_type: DEFAULT_MEDIA_TYPE.into(),
            properties: String::new(),
            outline,
            supersedes: predecessor.map(|stored| stored.envelope.id()).into_iter().collect(),
        };
        self.apply_mix(&mut metadata, point);
        metadata
    }

    /// Adds observations whose payloads are not held yet. A few repeat the id of another, or correct a recent one.
    pub fn draw_observations(&mut self, count: usize) {
        for _ in 0..count {
            let is_dominant = self.rng.random_bool(self.dominant_share);
            let mut source = NodeId(if is_dominant { 0 } else { self.rng.random_range(0..ROBOT_COUNT) });
            let payload = vec![0; 1 << self.rng.random_range(0..8)];
            let mut header = Header::for_payload(self.draw_metadata(source), &payload);
            if let Some(Stored { envelope, .. }) =
                self.stored.choose(&mut self.rng).filter(|_| self.rng.random_ratio(1, 300))
            {
                (header, source) = (envelope.header().clone(), envelope.alias().stream.source());
            }
            let alias = Alias { stream: StreamId::new(source, 1), sequence: self.stored.len() as u32 };
            self.stored
                .push(Stored { envelope: Envelope::sign(&header, alias, &AcceptingSigner).unwrap(), is_held: false });
        }
    }

    /// Stores `count` new payloads, and some that were missing. A few new ones stay missing, so a correction can come first.
    pub fn add_payloads(&mut self, count: usize) {
        let (first_index, (sender, results)) = (self.stored.len(), mpsc::channel());
        self.draw_observations(count);
        for (index, stored) in self.stored.iter_mut().enumerate().filter(|(_, stored)| !stored.is_held) {
            stored.is_held = self.rng.random_bool(if index < first_index { 0.2 } else { 0.97 });
            if stored.is_held {
                write_payload(&self.store, &stored.envelope, sender.clone());
            }
        }
        drop(sender);
        results.into_iter().for_each(Result::unwrap);
    }

    /// Stores one payload of the robot that `metadata` names, and returns its index in `stored`.
    pub fn add_payload(&mut self, metadata: Metadata, size_bytes: usize) -> usize {
        self.add_payload_batch([metadata], size_bytes);
        self.stored.len() - 1
    }

    /// As [`Self::add_payload`] for each of `batch`. Returns their aliases.
    pub fn add_payload_batch(&mut self, batch: impl IntoIterator<Item = Metadata>, size_bytes: usize) -> AliasSet {
        let (mut aliases, (sender, results)) = (AliasSet::new(), mpsc::channel());
        for metadata in batch {
            let source = self.fleet.nodes.iter().position(|member| member.name == metadata.source).unwrap_or(0);
            let alias = Alias { stream: StreamId::new(NodeId(source as u16), 1), sequence: self.stored.len() as u32 };
            let envelope =
                Envelope::sign(&Header::for_payload(metadata, &vec![0; size_bytes]), alias, &AcceptingSigner).unwrap();
            write_payload(&self.store, &envelope, sender.clone());
            self.stored.push(Stored { envelope, is_held: true });
            aliases.insert(alias);
        }
        drop(sender);
        results.into_iter().for_each(Result::unwrap);
        aliases
    }

    fn draw_held_aliases(&mut self, count: usize) -> AliasSet {
        let held = self.stored.iter().filter(|stored| stored.is_held);
        held.map(|stored| stored.envelope.alias()).sample(&mut self.rng, count).into_iter().collect()
    }

    /// Copies the headers and summaries of some payloads, and then deletes `deleted_count` of those.
    pub fn copy_and_delete(&mut self, copied_count: usize, deleted_count: usize) {
        let aliases = self.draw_held_aliases(copied_count);
        let deletions: AliasSet = aliases.iter().sample(&mut self.rng, deleted_count).into_iter().collect();
        self.copy_and_delete_aliases(aliases, deletions);
    }

    pub fn copy_and_delete_aliases(&mut self, aliases: AliasSet, deletions: AliasSet) {
        let (sender, results) = mpsc::channel();
        let (write, copy_sender) = (HeaderWrite::CopyPayloads { aliases, min_captured_at: 0 }, sender.clone());
        self.store
            .write_headers(write, STATION, &AcceptingSigner, move |result| copy_sender.send(result.map(drop)).unwrap());
        deletions.iter().for_each(|alias| self.stored[alias.sequence as usize].is_held = false);
        let transaction = Transaction { to_cache: deletions.clone(), deletions, ..Transaction::default() };
        self.store.commit_transaction(transaction, move |result| sender.send(result).unwrap());
        results.into_iter().for_each(Result::unwrap);
    }

    /// Returns the id prefix of one of the newest of some observations, which is likely to matter.
    fn draw_recent_id(&mut self) -> u64 {
        let envelopes = self.stored.sample(&mut self.rng, 50).map(|stored| &stored.envelope);
        envelopes.max_by_key(|envelope| envelope.header().metadata.captured_at).unwrap().id().to_prefix()
    }

    /// Publishes one change of the retractions or of the kinds, or undoes some.
    pub fn change_manifest(&mut self) {
        let ids = [(); 10].map(|()| self.draw_recent_id());
        let (rng, Fleet { retractions, model, .. }) = (&mut self.rng, &mut self.fleet);
        let (node, kind_count) = (NodeId(rng.random_range(0..ROBOT_COUNT)), model.kinds.len());
        let kind = model.kinds.choose_mut(rng).unwrap();
        match rng.random_range(0..12) {
            0 | 1 => retractions.id_prefixes.extend(ids),
            2 | 3 => {
                let start = NOW - rng.random_range(0..self.span_ms);
                retractions.periods.push((node, start..start + rng.random_range(0..self.span_ms)));
            }
            4 | 5 => {
                let source = UnconfirmedSource { node, contested_name: None, confirmed_id_prefixes: ids.into() };
                retractions.unconfirmed_sources = vec![source];
            }
            6 => retractions.id_prefixes.clear(),
            7 => (retractions.periods, retractions.unconfirmed_sources) = Default::default(),
            8 | 9 => kind.half_life_s = *[600.0, 86_400.0, 3e6, 1e12].choose(rng).unwrap(),
            10 if rng.random() => kind.weight = if kind.weight > 0.0 { 0.0 } else { 5.0 },
            10 => kind.is_distinct ^= true,
            _ => model.kinds.extend(KIND_NAMES.get(kind_count).map(|name| Kind::new(*name, 4.0, 400_000.0))),
        }
        self.store.set_fleet(Arc::new(self.fleet.clone()));
    }

    pub fn draw_excluded_payloads(&mut self) -> AliasSet {
        let count = if self.rng.random_ratio(1, 10) { 3 } else { 0 };
        self.draw_held_aliases(count)
    }
}
