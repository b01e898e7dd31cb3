//! A signing key: what it may sign, and the recovery from its theft.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use cairn_model::fleet::{Area, Role};
use cairn_model::geometry::parse_geometry;
use cairn_model::grid::Resolution;
use cairn_model::plan::{Beam, Contact, MAX_RATE_BPS};
use cairn_model::record::{Audience, Record, RecordKey};
use cairn_node::fleet::certificates::read_key;
use cairn_node::fleet::delegation::{GENERATION_SPAN, is_delegable};
use cairn_node::fleet::manifest::{Retraction, RetractionTarget};
use cairn_node::fleet::pages::{PageSet, Section};
use cairn_node::fleet::root::{encode_root, get_root_key};
use cairn_node::fleet::{Bundle, HeldPages, Keyring};
use cairn_operator::Operator;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tempfile::TempDir;

use crate::assert_error;
use crate::bundles::{apply_records, build_areas, build_contacts, build_enrolment, build_kind, create_fleet};

const GENUINE_ID: [u8; 32] = [1; 32];

fn copy_files(source: &Path) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    assert!(std::process::Command::new("cp").arg("-aT").args([source, directory.path()]).status().unwrap().success());
    directory
}

fn create_delegated_fleet() -> (TempDir, Operator) {
    let (directory, mut operator) = create_fleet();
    operator.retract_ids(&[GENUINE_ID]).unwrap();
    operator.set_plan(&build_contacts(0..100)).unwrap();
    operator.delegate_signing().unwrap();
    (directory, operator)
}

fn copy_without_root_key(source: &Path) -> (TempDir, Operator) {
    let directory = copy_files(source);
    fs::remove_file(directory.path().join("operator.key")).unwrap();
    let operator = Operator::open(directory.path()).unwrap();
    (directory, operator)
}

fn sign_page(directory: &Path, key: RecordKey, version: u64, body: &[u8]) -> Record {
    let signing_key = read_key(&directory.join("signing.key")).unwrap();
    Record::sign(key, version, body, &Keyring::new(signing_key.clone(), signing_key.verifying_key()))
}

/// Returns more pages of retractions, areas and plans than the fleet has, in the highest version of the stolen key's generation.
fn forge_pages(directory: &Path) -> Vec<Record> {
    let (directory, mut thief) = copy_without_root_key(directory);
    thief.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    thief.set_plan(&build_contacts(1000..21_000)).unwrap();
    let mut manifest = thief.get_manifest().clone();
    manifest.retractions.extend((1000..2498_u16).map(|index| {
        let target = RetractionTarget { id: index.to_be_bytes().repeat(16).into(), ..RetractionTarget::default() };
        Retraction { target, is_undone: false, change_number: u64::MAX }
    }));
    let version = (thief.get_generation() + 1) * GENERATION_SPAN - 1;
    let sign = |key, body: &[u8]| sign_page(directory.path(), key, version, body);
    let [.., (section, bodies)] = manifest.encode_sections();
    let retractions = bodies.iter().zip(0..).map(|(body, index)| sign(section.get_key(Audience::All, index), body));
    let others = thief
        .list_records()
        .into_iter()
        .map(|page| if is_delegable(page.key) { sign(page.key, &page.body()) } else { page });
    let mut pages: PageSet = retractions.chain(others).collect();
    let mut listed = pages.clone();
    listed.retain_pages(|page| Section::from_key(page.key) != Some(Section::Plan));
    pages.insert(sign(get_root_key(), &encode_root(&listed, &manifest, &PageSet::default()).unwrap()));
    pages.iter().cloned().collect()
}

/// A station's assembler, with the newest version of each page in place of its store.
struct Station {
    directory: TempDir,
    bundle: Bundle,
    store: PageSet,
}

impl Station {
    fn install(operator: &Operator) -> Self {
        let directory = copy_files(&operator.get_bundle_directory("station"));
        Self { bundle: Bundle::load(directory.path()).unwrap(), directory, store: PageSet::default() }
    }

    /// Returns whether `page` verifies.
    fn receive_page(&mut self, page: &Record) -> bool {
        let is_authentic = page.verify(&*self.bundle.keyring);
        if is_authentic {
            apply_records(&mut self.bundle, std::slice::from_ref(page));
            self.bundle.assembler.save_superseded_pages();
            self.store = self.store.iter().chain([page]).cloned().collect();
        }
        is_authentic
    }

    fn restart_node(&mut self) {
        self.bundle = Bundle::load(self.directory.path()).unwrap();
        let mut entries = Vec::from_iter(self.store.iter().map(|page| (Bytes::new(), page.as_bytes().clone())));
        self.bundle.assembler.restore_records(&mut entries);
        self.bundle.assembler.take_changes();
    }

    /// Returns the manifest's number, and the counts of retractions, areas and contacts.
    fn get_state(&self) -> (u64, [usize; 3]) {
        let (fleet, plan) = (self.bundle.assembler.get_fleet(), self.bundle.assembler.get_plan());
        (fleet.manifest_number, [fleet.retractions.id_prefixes.len(), fleet.areas.len(), plan.contacts().len()])
    }

    fn list_records(&self) -> Vec<Record> {
        self.bundle.assembler.get_pages().iter().cloned().collect()
    }
}

#[test]
fn signing_key_signs_only_plans_retractions_and_areas_of_its_own_generation() {
    let (directory, operator) = create_delegated_fleet();
    let mut station = Station::install(&operator);
    let (_directory, mut online) = copy_without_root_key(directory.path());
    online.retract_ids(&[[2; 32]]).unwrap();
    online.update_settings(&[], Some(&build_areas(0..10))).unwrap();
    online.set_plan(&build_contacts(0..7)).unwrap();
    online.mark_published().unwrap();
    for result in [
        online.add_nodes(vec![build_enrolment("intruder", Role::Station)]),
        online.revoke_node("robot", 0),
        online.replace_key("robot"),
        online.set_address("station", "127.0.0.1:1".parse().unwrap()),
        online.update_settings(&[build_kind("scan", 5.0)], None),
        online.delegate_signing(),
    ] {
        assert_error(result, "needs the root key");
    }
    assert!(online.list_records().iter().all(|page| station.receive_page(page)));
    assert_eq!(station.get_state(), (online.get_manifest_number(), [2, 10, 7]));

    let number = online.get_manifest_number() + 1;
    for page in online.list_records() {
        let mut receive_version =
            |version| station.receive_page(&sign_page(directory.path(), page.key, version, &page.body()));
        assert!(!receive_version(2 * GENERATION_SPAN) && !receive_version(u64::MAX) && !receive_version(1));
        assert_eq!(receive_version(number), is_delegable(page.key), "{:?}", page.key);
    }
}

#[test]
fn replacement_undoes_a_theft_in_any_order_of_pages_and_restarts() {
    let (directory, mut operator) = create_delegated_fleet();
    let (forged, bundle) = (forge_pages(directory.path()), copy_files(&operator.get_bundle_directory("station")));
    operator.delegate_signing().unwrap();
    for seed in 0..8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let directory = copy_files(bundle.path());
        let mut station =
            Station { bundle: Bundle::load(directory.path()).unwrap(), directory, store: PageSet::default() };
        let mut pages = [&forged[..], &operator.list_records()].concat();
        if seed % 2 == 0 {
            assert!(forged.iter().all(|page| station.receive_page(page)));
            assert_eq!(station.get_state(), (2 * GENERATION_SPAN - 1, [1499, 4000, 20_000]));
            operator.check_descent(&station.bundle.assembler.get_pages()).unwrap();
        }
        // The second round stands for the repeated requests of pages that arrived ahead of their delegation.
        for _ in 0..2 {
            pages.shuffle(random);
            for page in &pages {
                let is_void = station.bundle.assembler.get_pages().is_void(page);
                assert!(!(station.receive_page(page) && is_void));
                if random.random_bool(0.2) {
                    station.restart_node();
                }
                let [_, area_count, contact_count] = station.get_state().1;
                let retracted_ids = &station.bundle.assembler.get_fleet().retractions.id_prefixes;
                assert!(retracted_ids.contains(&u64::from_be_bytes([1; 8])), "seed {seed}");
                assert!([2000, 4000].contains(&area_count) && contact_count > 0, "seed {seed}");
            }
        }
        for _ in 0..2 {
            assert_eq!(station.get_state(), (operator.get_manifest_number(), [1, 2000, 100]), "seed {seed}");
            assert!(station.list_records().iter().all(|page| operator.list_records().contains(page)), "seed {seed}");
            station.restart_node();
        }
    }
}

#[test]
fn malformed_page_of_a_thief_blocks_no_revocation() {
    let (directory, mut operator) = create_delegated_fleet();
    let mut station = Station::install(&operator);
    let sections =
        [(Section::Retractions, Audience::All), (Section::Areas, Audience::All), (Section::Plan, Audience::Stations)];
    for (section, audience) in sections {
        let key = section.get_key(audience, 0);
        assert!(station.receive_page(&sign_page(directory.path(), key, 2 * GENERATION_SPAN - 1, &[0xFF; 9])));
    }
    operator.revoke_node("robot", 0).unwrap();
    operator.list_records().iter().for_each(|page| _ = station.receive_page(page));
    station.restart_node();
    assert_eq!(station.bundle.assembler.get_fleet().iter_role(Role::Robot).count(), 0);
    assert_eq!(station.get_state().1, [1, 2000, 100]);
}

/// Each of these values made every node panic or exhaust its memory, again after each start.
#[test]
fn node_applies_no_value_of_a_thief_that_the_commands_would_refuse() {
    let (directory, operator) = create_delegated_fleet();
    let (mut station, (_copy, mut thief)) = (Station::install(&operator), copy_without_root_key(directory.path()));
    let oversized = [
        geo::wkt!(MULTIPOLYGON(((0. -80., 179. -80., 179. 80., 0. 80., 0. -80.)))),
        // Its signed halves cancel, and each edge is short on the sphere.
        geo::wkt!(MULTIPOLYGON(((-179.9 0., 179.9 5., 179.9 0., -179.9 5., -179.9 0.)))),
    ];
    // Near the limit of the boundary, which the cut at the antimeridian doubles.
    let ring = json!([[179.999, 0], [-179.999, 0], [-179.999, 11], [179.999, 11], [179.999, 0]]);
    let valid = parse_geometry(&json!({"type": "Polygon", "coordinates": [ring]}), Resolution::Ten).unwrap();
    let areas = oversized.into_iter().chain([valid]).zip(["wide", "crossed", "valid"]);
    let areas = Vec::from_iter(areas.map(|(geometry, name)| Area::new(name.into(), geometry, Resolution::Ten)));
    thief.update_settings(&[], Some(&areas)).unwrap();
    let base = build_contacts(1..2)[0];
    let contacts = [
        Contact { start_at: i64::MIN, end_at: -1, rate_ab_bps: u64::MAX, delay_ms: 1e21, loss: f32::NAN, ..base },
        Contact { start_at: -1, end_at: i64::MAX - 1, rate_ba_bps: u64::MAX, delay_ms: -1.0, loss: 2.0, ..base },
    ];
    let beams = [(base.node_b, Beam { down_bps: u64::MAX, is_multicast: true })];
    thief.set_plan_with_beams(&contacts, beams.into()).unwrap();
    thief.list_records().iter().for_each(|page| assert!(station.receive_page(page)));
    station.restart_node();

    let (fleet, plan) = (station.bundle.assembler.get_fleet(), station.bundle.assembler.get_plan());
    assert_eq!(Vec::from_iter(fleet.areas.iter().map(|area| &area.name)), ["valid"]);
    assert_eq!(station.bundle.assembler.get_pages().get_area_count(), 3);
    let [start_at, end_at] = [jiff::Timestamp::MIN, jiff::Timestamp::MAX].map(jiff::Timestamp::as_millisecond);
    let expected = [
        Contact { start_at, rate_ab_bps: MAX_RATE_BPS, delay_ms: 3.6e6, loss: 0.0, ..contacts[0] },
        Contact { end_at, rate_ba_bps: MAX_RATE_BPS, delay_ms: 0.0, loss: 1.0, ..contacts[1] },
    ];
    assert_eq!((plan.contacts(), plan.get_beam(base.node_b).unwrap().down_bps), (&expected[..], MAX_RATE_BPS));
}

/// A robot divides every area around its observations into cells, which for all of these took minutes at each start.
#[test]
fn node_leaves_out_most_of_thousands_of_large_areas_on_the_same_ground() {
    let (directory, operator) = create_delegated_fleet();
    let (mut station, (_copy, mut thief)) = (Station::install(&operator), copy_without_root_key(directory.path()));
    let create_area = |index: u32, west: f64| {
        let square = geo::Rect::new((west, 0.0), (west + 1.0, 1.0)).to_polygon();
        Area::new(format!("area-{index}"), square.into(), Resolution::Ten)
    };
    let stacked = (0..15_000).map(|index| create_area(index, 0.0));
    let apart = (15_000..15_300).map(|index| create_area(index, -170.0 + f64::from(index - 15_000) / 2.0));
    thief.update_settings(&[], Some(&Vec::from_iter(stacked.chain(apart)))).unwrap();
    thief.list_records().iter().for_each(|page| assert!(station.receive_page(page)));
    station.restart_node();
    let fleet = station.bundle.assembler.get_fleet();
    let stacked_count = fleet.areas.iter_containing((0.5, 0.5).into()).count();
    assert!((100..200).contains(&stacked_count), "stacked_count {stacked_count}");
    assert_eq!(fleet.areas.len() - stacked_count, 300);
}

#[test]
fn old_backup_publishes_nothing_until_a_pull_which_drops_what_a_replaced_key_has_signed() {
    let (directory, mut operator) = create_delegated_fleet();
    let (backup_directory, mut backup) = copy_without_root_key(directory.path());
    let rival_directory = copy_files(directory.path());
    backup.retract_ids(&[[2; 32]]).unwrap();
    operator.delegate_signing().unwrap();
    let in_force = HeldPages::from_iter(operator.list_records());
    assert_error(backup.check_descent(&in_force), "from before the signing key of generation 2");
    drop(backup);

    assert_error(
        Operator::pull_records(backup_directory.path(), operator.list_records()),
        "not the fleet's current signing key",
    );
    fs::copy(directory.path().join("signing.key"), backup_directory.path().join("signing.key")).unwrap();
    let (mut pulled, report) = Operator::pull_records(backup_directory.path(), operator.list_records()).unwrap();
    assert_eq!(report.dropped_changes, [format!("retract observation {}", "02".repeat(32))]);
    assert_eq!(pulled.list_manifest_records(), operator.list_manifest_records());
    pulled.set_plan(&build_contacts(0..5)).unwrap();
    pulled.check_descent(&in_force).unwrap();

    let mut rival = Operator::open(rival_directory.path()).unwrap();
    rival.delegate_signing().unwrap();
    assert_error(rival.check_descent(&in_force), "generation 2 already has another signing key");
    rival.delegate_signing().unwrap();
    rival.check_descent(&in_force).unwrap();
}

#[test]
fn root_key_alone_recovers_from_a_station_that_applies_a_thiefs_pages() {
    let (directory, _) = create_delegated_fleet();
    let forged = forge_pages(directory.path());
    for is_root_only in [false, true] {
        let restored = tempfile::tempdir().unwrap();
        fs::copy(directory.path().join("operator.key"), restored.path().join("operator.key")).unwrap();
        let mut station = Station::install(&Operator::open(directory.path()).unwrap());
        forged.iter().for_each(|page| _ = station.receive_page(page));
        let mut records = station.list_records();
        records.retain(|page| !(is_root_only && is_delegable(page.key)));
        let (mut operator, _) = Operator::pull_records(restored.path(), records).unwrap();
        let mut publish = |operator: &Operator| {
            operator.check_descent(&station.bundle.assembler.get_pages()).unwrap();
            for page in operator.list_records().iter().chain(&operator.list_records()) {
                station.receive_page(page);
            }
            station.get_state().1
        };
        operator.delegate_signing().unwrap();
        if is_root_only {
            assert_eq!(publish(&operator), [0, 0, 0]);
        } else {
            assert_eq!(publish(&operator), [1499, 4000, 20_000]);
            operator.undo_id_retractions(&[1000_u16.to_be_bytes().repeat(16).try_into().unwrap()]).unwrap();
            assert_eq!(publish(&operator)[0], 1498);
        }
    }
}

#[test]
fn pull_keeps_the_retractions_of_a_directory_from_before_the_first_delegation_and_reports_its_areas() {
    let (directory, mut operator) = create_fleet();
    operator.retract_ids(&[GENUINE_ID, [2; 32]]).unwrap();
    let backup_directory = copy_files(directory.path());
    operator.delegate_signing().unwrap();
    operator.undo_id_retractions(&[GENUINE_ID]).unwrap();
    let mut backup = Operator::open(backup_directory.path()).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    backup.retract_ids(&[[3; 32]]).unwrap();
    backup.undo_id_retractions(&[[2; 32]]).unwrap();
    backup.update_settings(&[], Some(&build_areas(0..5))).unwrap();
    drop(backup);
    let (pulled, report) = Operator::pull_records(backup_directory.path(), operator.list_records()).unwrap();
    assert!(report.dropped_changes.contains(&r#"remove area "area-1999""#.into()), "{report:?}");
    let mut station = HeldPages::from_iter(operator.list_records());
    pulled.check_descent(&station).unwrap();
    pulled.list_manifest_records().into_iter().for_each(|page| _ = station.insert_page(page));
    let fleet = station.merge_manifest().unwrap().to_fleet().unwrap();
    assert_eq!((fleet.retractions.id_prefixes, fleet.areas.len()), ([u64::from_be_bytes([3; 8])].into(), 2000));
}

#[test]
fn areas_of_a_backup_lose_to_those_of_the_station_after_a_pull_of_the_root_keys_pages() {
    let (directory, mut operator) = create_fleet();
    let backup_directory = copy_files(directory.path());
    operator.delegate_signing().unwrap();
    operator.update_settings(&[], Some(&build_areas(0..5))).unwrap();
    let mut records = operator.list_records();
    records.retain(|page| !is_delegable(page.key));
    let (mut backup, _) = Operator::pull_records(backup_directory.path(), records).unwrap();
    (0..4).for_each(|cutoff| backup.revoke_node("satellite", cutoff).unwrap());
    assert!(backup.check_descent(&HeldPages::from_iter(operator.list_records())).is_err());
    let area_pages =
        backup.list_records().into_iter().filter(|page| Section::from_key(page.key) == Some(Section::Areas));
    assert_eq!(area_pages.map(|page| page.version).max(), Some(GENERATION_SPAN));
    drop(backup);
    let (pulled, _) = Operator::pull_records(backup_directory.path(), operator.list_records()).unwrap();
    assert_eq!(pulled.get_fleet().unwrap().areas.len(), 5);
}
