//! What the operator signs, as nodes read it from their bundles and from records.

use std::os::unix::fs::PermissionsExt;

use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::grid::Resolution;
use cairn_model::plan::{Beam, Beams, Contact, ContactPlan};
use cairn_model::record::{Record, Signer};
use cairn_model::value::{Kind, ValueModel};
use cairn_node::config::Config;
use cairn_node::fleet::{Bundle, Changes, FleetSettings, manifest, pages, slices};
use cairn_operator::{Enrolment, Operator, QueuedPlans};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use tempfile::TempDir;

const STATION: NodeId = NodeId(0);
const SATELLITE: NodeId = NodeId(1);
const ROBOT: NodeId = NodeId(2);

pub fn build_kind(name: &str, weight: f64) -> Kind {
    Kind::new(name, weight, 3600.0)
}

pub fn build_areas(indexes: std::ops::Range<u32>) -> Vec<Area> {
    let geometry = geo::wkt!(MULTIPOLYGON(
        ((-150.123456 68.0, -150.0 68.0, -150.0 68.1, -150.123456 68.0), (-150.02 68.01, -150.01 68.01, -150.01 68.02, -150.02 68.01)),
        ((179.9 -70.0, 180.0 -70.0, 180.0 -70.1, 179.9 -70.0))
    ));
    indexes.map(|index| Area::new(format!("area-{index}"), geometry.clone(), Resolution::Ten)).collect()
}

pub fn build_enrolment(name: &str, role: Role) -> Enrolment {
    Enrolment { role, address: "127.0.0.1:9".parse().ok(), config: Config::new(name, 1 << 30) }
}

/// Contacts alternate between the robot and the station, one a minute.
pub fn build_contacts(minutes: std::ops::Range<i64>) -> Vec<Contact> {
    let build_contact = |minute| Contact {
        start_at: minute * 60_000,
        end_at: minute * 60_000 + 30_001,
        node_a: if minute % 2 == 0 { ROBOT } else { STATION },
        node_b: SATELLITE,
        rate_ab_bps: 2_000_000 + minute as u64 % 3,
        rate_ba_bps: 0,
        is_half_duplex: minute % 5 == 0,
        delay_ms: 8.5,
        loss: 0.005,
    };
    minutes.map(build_contact).collect()
}

pub fn create_fleet() -> (TempDir, Operator) {
    let directory = tempfile::tempdir().unwrap();
    let model = ValueModel { resolution: Resolution::Ten, kinds: vec![build_kind("scan", 1.0)] };
    let settings = FleetSettings { created_at: 1000, cycle_ms: 6_000_000, model, areas: build_areas(0..2000) };
    let mut operator = Operator::create(directory.path(), settings).unwrap();
    let nodes = [("station", Role::Station), ("satellite", Role::Satellite), ("robot", Role::Robot)];
    for (name, role) in nodes {
        operator.add_nodes(vec![build_enrolment(name, role)]).unwrap();
    }
    (directory, operator)
}

pub fn load_bundle(operator: &Operator, name: &str) -> Bundle {
    Bundle::load(&operator.get_bundle_directory(name)).unwrap()
}

pub fn apply_records(bundle: &mut Bundle, records: &[Record]) -> Changes {
    records.iter().for_each(|record| bundle.assembler.apply_record(record).unwrap());
    bundle.assembler.take_changes()
}

#[test]
fn bundles_hold_the_manifest_and_only_their_slice() {
    let (directory, mut operator) = create_fleet();
    let contacts = build_contacts(0..20_000);
    operator.set_plan(&contacts).unwrap();
    drop(operator);
    let operator = Operator::open(directory.path()).unwrap();
    assert_eq!(operator.list_contacts().unwrap(), contacts);

    let (station, mut robot) = (load_bundle(&operator, "station"), load_bundle(&operator, "robot"));
    assert_eq!(station.assembler.get_plan().contacts(), contacts);
    assert!(robot.assembler.get_plan().contacts().iter().eq(contacts.iter().step_by(2)));
    let fleet = station.assembler.get_fleet();
    assert_eq!((fleet.get_role(robot.id), fleet.areas.len()), (Some(Role::Robot), 2000));
    assert_eq!(fleet.areas[1999].geometry, build_areas(0..1)[0].geometry);
    assert_eq!(robot.keyring.get_address(STATION), "127.0.0.1:9".parse().ok());

    let changes = apply_records(&mut robot, &operator.list_records());
    assert!(changes.fleet.is_none() && changes.plan.is_none());
    for file_name in ["node.key", "node.toml"] {
        let metadata = operator.get_bundle_directory("robot").join(file_name).metadata().unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn revocation_is_three_small_records_and_keeps_history() {
    let (_directory, mut operator) = create_fleet();
    let (mut station, robot) = (load_bundle(&operator, "station"), load_bundle(&operator, "robot"));
    assert_eq!(station.keyring.authenticate_peer(&robot.credentials.certificate).unwrap(), ROBOT);
    operator.revoke_node("robot", 5000).unwrap();
    let mut records = operator.list_records();
    records.retain(|record| !station.manifest_records.contains(record));
    assert!(records.len() == 3 && records.iter().all(|record| record.as_bytes().len() < 400));

    let fleet = apply_records(&mut station, &records).fleet.unwrap();
    assert_eq!((fleet.get_role(ROBOT), &fleet.retractions.periods[..]), (None, &[(ROBOT, 5000..i64::MAX)][..]));
    assert!(station.keyring.authenticate_peer(&robot.credentials.certificate).is_err());
    assert!(station.keyring.verify(ROBOT, b"history", &robot.keyring.sign(b"history")));
    assert!(!station.keyring.verify(SATELLITE, b"history", &robot.keyring.sign(b"history")));
    assert!(!station.keyring.verify(NodeId::OPERATOR, b"history", &robot.keyring.sign(b"history")));
}

#[test]
fn replaced_key_verifies_signatures_but_opens_no_link() {
    let (_directory, mut operator) = create_fleet();
    let (mut station, old) = (load_bundle(&operator, "station"), load_bundle(&operator, "robot"));
    operator.replace_key("robot").unwrap();
    let new = load_bundle(&operator, "robot");
    assert!(station.keyring.authenticate_peer(&new.credentials.certificate).is_ok());
    apply_records(&mut station, &operator.list_records());
    assert!(station.keyring.authenticate_peer(&old.credentials.certificate).is_err());
    assert_eq!(station.keyring.authenticate_peer(&new.credentials.certificate).unwrap(), ROBOT);
    assert!([old, new].iter().all(|robot| station.keyring.verify(ROBOT, b"id", &robot.keyring.sign(b"id"))));
}

#[test]
fn undos_return_to_each_earlier_key() {
    let (_directory, mut operator) = create_fleet();
    let get_key = |operator: &Operator| operator.get_manifest().members[ROBOT.index()].keys.last().cloned();
    let mut keys = Vec::new();
    for _ in 0..2 {
        keys.push(get_key(&operator));
        operator.replace_key("robot").unwrap();
    }
    for expected in keys.into_iter().rev() {
        operator.restore_key("robot").unwrap();
        assert_eq!(get_key(&operator), expected);
    }
}

#[test]
fn next_command_finishes_an_enrolment_that_failed_after_its_manifest_was_signed() {
    let (directory, mut operator) = create_fleet();
    // Updating the earlier bundles is the step after the signing.
    let obstacle = operator.get_bundle_directory("robot").join("manifest.records");
    std::fs::remove_file(&obstacle).and_then(|()| std::fs::create_dir(&obstacle)).unwrap();
    assert!(operator.add_nodes(vec![build_enrolment("rover", Role::Robot)]).is_err());
    drop(operator);
    assert_eq!(load_bundle(&Operator::open(directory.path()).unwrap(), "rover").id, NodeId(3));
}

#[test]
fn records_converge_in_any_order_through_consistent_states() {
    let (_directory, mut operator) = create_fleet();
    operator.set_plan(&build_contacts(0..30_000)).unwrap();
    let stations: Vec<_> = (0..5).map(|_| load_bundle(&operator, "station")).collect();
    let mut records = Vec::new();
    for round in 1..3 {
        let names = (0..130).map(|index| format!("robot-{round}-{index}"));
        operator.add_nodes(names.map(|name| build_enrolment(&name, Role::Robot)).collect()).unwrap();
        let kinds = [build_kind("note", 3.0), build_kind("scan", round.into())];
        operator.update_settings(&kinds, Some(&build_areas(round * 500..2000))).unwrap();
        operator.retract_ids(&[[round as u8; 32]]).unwrap();
        operator.set_plan(&build_contacts(i64::from(round) * 6000..30_000)).unwrap();
        records.extend(operator.list_records());
    }
    let expected = operator.get_fleet().unwrap();
    assert_eq!(expected.model.kinds, [build_kind("scan", 2.0), build_kind("note", 3.0)]);
    for (mut station, seed) in stations.into_iter().zip(0..) {
        records.shuffle(&mut rand::rngs::StdRng::seed_from_u64(seed));
        for record in records.chunks(1) {
            let changes = apply_records(&mut station, record);
            assert!(changes.fleet.is_none_or(|fleet| {
                expected.nodes.starts_with(&fleet.nodes) && [2000, 1500, 1000].contains(&fleet.areas.len())
            }));
            assert!(changes.plan.is_none_or(|plan| plan.contacts().is_sorted_by(|a, b| a.start_at < b.start_at)));
        }
        let fleet = station.assembler.get_fleet();
        assert_eq!((&fleet.nodes, &fleet.model), (&expected.nodes, &expected.model));
        assert_eq!((fleet.areas.len(), fleet.retractions.id_prefixes.len()), (1000, 2));
        assert_eq!(station.assembler.get_plan().contacts(), build_contacts(12_000..30_000));
    }
}

#[test]
fn invalid_enrolment_changes_nothing() {
    let (directory, mut operator) = create_fleet();
    let records = operator.list_records();
    let undersized = Enrolment { config: Config::new("tiny", 1), ..build_enrolment("tiny", Role::Robot) };
    let misnamed = ["Robot", "../escape", "", "..", "valid"].map(|name| build_enrolment(name, Role::Robot));
    for invalid in misnamed.into_iter().chain([undersized]) {
        assert!(operator.add_nodes(vec![build_enrolment("valid", Role::Robot), invalid]).is_err());
        assert!(operator.list_records() == records && !operator.get_bundle_directory("valid").exists());
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 6);
}

#[test]
fn mismatched_or_truncated_bundle_is_refused() {
    let ((_directory, operator), (_other_directory, other)) = (create_fleet(), create_fleet());
    let read_file = |owner: &Operator, name, file| std::fs::read(owner.get_bundle_directory(name).join(file)).unwrap();
    for (file_name, content, expected) in [
        ("manifest.records", read_file(&other, "robot", "manifest.records"), "not signed by this fleet's operator"),
        ("manifest.records", read_file(&operator, "robot", "manifest.records")[..999].to_vec(), "truncated"),
        ("node.key", read_file(&operator, "station", "node.key"), "is not the key of"),
        ("node.toml", read_file(&operator, "station", "node.toml"), "belongs to \"robot\""),
    ] {
        let (directory, original) = (operator.get_bundle_directory("robot"), read_file(&operator, "robot", file_name));
        std::fs::write(directory.join(file_name), content).unwrap();
        let message = format!("{:#}", Bundle::load(&directory).err().unwrap());
        assert!(message.contains(expected), "{message}");
        std::fs::write(directory.join(file_name), original).unwrap();
    }
}

#[test]
fn permanent_link_of_a_robot_does_not_start_a_future_plan() {
    let (_directory, mut operator) = create_fleet();
    operator.set_plan(&build_contacts(0..100)).unwrap();
    let year_ms = 365 * 86_400_000;
    let link =
        Contact { start_at: -year_ms, end_at: year_ms, node_a: STATION, node_b: ROBOT, ..build_contacts(0..1)[0] };
    let contacts = [vec![link], build_contacts(60..70)].concat();
    let draft = operator.draft_plan(None, &contacts, 20 * 60_000, QueuedPlans::KeepUnlessOverlapped);
    operator.sign_plan(draft.unwrap()).unwrap();
    assert_eq!(operator.list_contacts().unwrap(), [vec![link], build_contacts(20..70)].concat());
}

#[test]
fn expired_row_of_a_future_plan_does_not_end_a_running_link() {
    let (_directory, mut operator) = create_fleet();
    let year_ms = 365 * 86_400_000;
    let link = Contact { start_at: 0, end_at: year_ms, node_a: STATION, node_b: ROBOT, ..build_contacts(0..1)[0] };
    operator.set_plan(&[link]).unwrap();
    let passes = build_contacts(60..70);
    let contacts = [vec![Contact { start_at: -year_ms, end_at: 0, ..link }], passes.clone()].concat();
    let draft = operator.draft_plan(None, &contacts, 20 * 60_000, QueuedPlans::KeepUnlessOverlapped).unwrap();
    assert!(draft.contacts.contains(&Contact { end_at: passes[0].start_at, ..link }), "{:?}", draft.contacts);
}

#[test]
fn future_plan_keeps_the_contacts_until_it_starts() {
    let (_directory, mut operator) = create_fleet();
    operator.set_plan(&build_contacts(0..100)).unwrap();
    let draft = operator.draft_plan(
        Some(50 * 60_000 + 7),
        &build_contacts(60..70),
        20 * 60_000,
        QueuedPlans::KeepUnlessOverlapped,
    );
    operator.sign_plan(draft.unwrap()).unwrap();
    let mut expected = [build_contacts(20..51), build_contacts(60..70)].concat();
    expected[30].end_at = expected[30].start_at + 7;
    assert_eq!(operator.list_contacts().unwrap(), expected);
}

#[test]
fn every_slice_has_the_beams_and_a_splice_keeps_them() {
    let (_directory, mut operator) = create_fleet();
    let beams = Beams::from([(SATELLITE, Beam { down_bps: 8_200_000, is_multicast: true })]);
    let mut contacts = build_contacts(0..20_000);
    contacts[41].start_at = contacts[40].start_at;
    operator.set_plan_with_beams(&contacts, beams.clone()).unwrap();
    let draft = operator.draft_plan(None, &build_contacts(60..10_000), 20 * 60_000, QueuedPlans::KeepUnlessOverlapped);
    operator.sign_plan(draft.unwrap()).unwrap();
    for name in ["station", "satellite", "robot"] {
        let plan = load_bundle(&operator, name).assembler.get_plan();
        assert_eq!((plan.beams(), plan.get_beam_robot_count(SATELLITE)), (&beams, 2), "{name}");
    }

    let mut robot = load_bundle(&operator, "robot");
    operator.set_plan(&contacts).unwrap();
    assert_eq!(apply_records(&mut robot, &operator.list_records()).plan.unwrap().get_beam(SATELLITE), None);
    let error = operator.set_plan_with_beams(&contacts, Beams::from([(ROBOT, beams[&SATELLITE])])).unwrap_err();
    assert!(error.to_string().contains("is no satellite"), "{error}");
}

/// Release 0.4.0 skips the field, and decodes the same contacts from the bytes before it.
#[test]
fn beams_are_one_frozen_field_at_the_end_of_the_first_page() {
    let plan = ContactPlan::new(build_contacts(5..6));
    let beams = Beams::from([(SATELLITE, Beam { down_bps: 8_200_000, is_multicast: true })]);
    let [without, with] = [plan.clone(), plan.with_beams(beams)].map(|plan| slices::encode_slice(&plan, None));
    assert_eq!(hex::encode(with[0].strip_prefix(&without[0][..]).unwrap()), "2a0b08c0bef40310011a020101");
}

/// Nodes in the field hold pages in this encoding, so it must never change.
#[test]
fn page_encoding_is_frozen() {
    let model = ValueModel { resolution: Resolution::Ten, kinds: vec![build_kind("scan", 1.0)] };
    let areas = vec![Area::new(
        "a".into(),
        geo::wkt!(MULTIPOLYGON(((0. 0., 1e-7 0., 0. 2e-7, 0. 0.), (0. 0.)))),
        Resolution::Ten,
    )];
    let mut manifest = manifest::Manifest::new(FleetSettings { created_at: 1, cycle_ms: 2, model, areas }).unwrap();
    let mut member = manifest::MemberEntry::new("n".into(), Role::Station, "x".into());
    (member.keys, member.revoked_from) = (vec!["k".into()], Some(3));
    manifest.members.push(member);
    let target = manifest::RetractionTarget { id: "i".into(), source: 4, start_at: 5, end_at: 6, ..Default::default() };
    manifest.retractions.push(manifest::Retraction { target, is_undone: false, change_number: 0 });
    let plan = (pages::Section::Plan, slices::encode_slice(&ContactPlan::new(build_contacts(5..6)), None));
    let sections =
        manifest.encode_sections().into_iter().chain([(pages::Section::Areas, manifest.encode_areas(0)), plan]);
    let actual: Vec<_> =
        sections.map(|(section, pages)| format!("{} {}", section as u8, hex::encode(&pages[0]))).collect();
    let expected = [
        // Releases up to 0.3.0 lack `3801` here and `3001` below, which mark the entry as pending, and ignore those fields.
        "1 0a0f0a016e10021a017822016b28033801",
        // The first release ends this page before `5003`, which is `header_format` 3, and ignores that field.
        "2 08011002180a221a0a047363616e11000000000000f03f19000000000020ac4030015003",
        "3 0a090a0169100418052006",
        // Releases up to 0.4.0 end this page before `120b`, which starts the set of pages, and ignore that field.
        "5 0a170a0161120a0a08000002000104000312060a0200001001120b080111dd89164f0808ab13",
        "4 080112100882897a180125000008412d0ad7a33b1a09e0a712b1ea01000100",
    ];
    assert_eq!(actual, expected);
}

/// The pages of members and settings of [`page_encoding_is_frozen`], as release 0.3.0 has signed them.
#[test]
fn pages_of_the_previous_release_decode_and_keep_their_encoding() {
    let key = ed25519_dalek::SigningKey::from_bytes(&[1; 32]);
    let signer = cairn_node::fleet::Keyring::new(key.clone(), key.verifying_key());
    let expected = [
        (pages::Section::Members, "0a0d0a016e10021a017822016b2803"),
        (pages::Section::Settings, "08011002180a22180a047363616e11000000000000f03f19000000000020ac405003"),
    ]
    .map(|(section, body)| (section, vec![hex::decode(body).unwrap()]));
    let records = expected.iter().map(|(section, bodies)| {
        Record::sign(section.get_key(cairn_model::record::Audience::All, 0), 1, &bodies[0], &signer)
    });
    let mut manifest = manifest::Manifest::decode(&records.collect()).unwrap();
    assert_eq!(manifest.to_fleet().unwrap().model.kinds, [build_kind("scan", 1.0)]);
    let member = &manifest.members[0];
    assert_eq!((&*member.name, &*member.address, member.revoked_from), ("n", "x", Some(3)));
    assert!(manifest.encode_sections()[..2] == expected);

    // A publication adds only `4001`, which is `is_republished`. Release 0.4.0 ignores that field.
    assert!(manifest.mark_published() && !manifest.mark_published());
    let [(_, members), settings, _] = manifest.encode_sections();
    assert_eq!(hex::encode(&members[0]), "0a0f0a016e10021a017822016b28034001");
    assert!(settings == expected[1]);
}
