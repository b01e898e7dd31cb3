//! Two copies of the operator's directory that have given one index to different nodes.

use cairn_model::alias::{Alias, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::{Group, Part};
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata};
use cairn_node::fleet::{Bundle, HeldPages};
use cairn_operator::{Operator, PullReport};
use tempfile::TempDir;

use crate::assert_error;
use crate::backups::copy_directory;
use crate::bundles::{apply_records, build_enrolment, create_fleet, load_bundle};

const CLASHING_NODE: NodeId = NodeId(3);
const CAPTURED_AT: i64 = 5000;

/// `current` has enrolled `rover`, and `backup` has enrolled `scout`.
struct Clash {
    current: Operator,
    backup: Operator,
    directories: [TempDir; 2],
}

impl Clash {
    fn create() -> Self {
        let (directory, mut current) = create_fleet();
        let (backup_directory, mut backup) = copy_directory(directory.path());
        current.add_nodes(vec![build_enrolment("rover", Role::Robot)]).unwrap();
        backup.add_nodes(vec![build_enrolment("scout", Role::Robot)]).unwrap();
        // The backup's page of members gets the higher number.
        (1..4).for_each(|port| backup.set_address("scout", format!("127.0.0.1:{port}").parse().unwrap()).unwrap());
        Self { current, backup, directories: [directory, backup_directory] }
    }

    /// Pulls `current` into `backup`, and returns a station that has received the result.
    fn pull_backup(self) -> (Bundle, Operator, PullReport, [TempDir; 2]) {
        let Self { current, backup, directories } = self;
        drop(backup);
        let (pulled, report) = Operator::pull_records(directories[1].path(), current.list_records()).unwrap();
        let mut station = load_bundle(&current, "station");
        apply_records(&mut station, &pulled.list_records());
        (station, pulled, report, directories)
    }
}

fn sign_envelope(robot: &Bundle, source: &str, sequence: u32) -> Envelope {
    let metadata = Metadata {
        source: source.into(),
        captured_at: CAPTURED_AT,
        importance_e9: 1,
        kind: "scan".into(),
        media_type: DEFAULT_MEDIA_TYPE.into(),
        ..Metadata::default()
    };
    let alias = Alias { stream: StreamId::new(robot.id, 1), sequence };
    Envelope::sign(&Header::for_payload(metadata, &[sequence as u8]), alias, &*robot.keyring).unwrap()
}

/// Checks the observations of `robot` as envelopes, as signed rows and as a group.
#[track_caller]
fn check_observations(station: &Bundle, robot: &Bundle) {
    let (fleet, signer) = (station.assembler.get_fleet(), &*station.keyring);
    let envelopes = [0, 1].map(|sequence| sign_envelope(robot, &robot.config.name, sequence));
    envelopes.iter().for_each(|envelope| envelope.verify(&fleet, signer).unwrap());
    let (key, references) = (BlockKey::from_alias(envelopes[0].alias()), envelopes.each_ref());
    let rows = Part::from_signed_envelopes(&references, &fleet)[0].verify_headers(key, &fleet, signer);
    let group = Group::sign(key, &references, &fleet, &*robot.keyring).verify_headers(key, &fleet, signer);
    for decoded in [rows, group] {
        assert!(decoded.unwrap().iter().map(Envelope::id).eq(envelopes.iter().map(Envelope::id)));
    }
}

fn is_retracted(station: &Bundle) -> bool {
    let alias = Alias { stream: StreamId::new(CLASHING_NODE, 1), sequence: 0 };
    station.assembler.get_fleet().retractions.matches_capture(0, alias, CAPTURED_AT)
}

#[test]
fn observations_of_both_nodes_verify_under_their_own_names() {
    let clash = Clash::create();
    let robots = [load_bundle(&clash.current, "rover"), load_bundle(&clash.backup, "scout")];
    let mut merging_station = load_bundle(&clash.current, "station");
    apply_records(&mut merging_station, &clash.backup.list_records());
    let (station, mut pulled, report, _directories) = clash.pull_backup();
    assert_eq!(report.conflicting_names, ["scout"]);
    for station in [&merging_station, &station] {
        robots.iter().for_each(|robot| check_observations(station, robot));
        let forged = sign_envelope(&robots[0], "scout", 0);
        assert_error(forged.verify(&station.assembler.get_fleet(), &*station.keyring), "does not belong to source");
        assert_error(station.keyring.authenticate_peer(&robots[1].credentials.certificate), "replaced key");
    }
    assert_error(pulled.restore_key("rover"), "has no replaced key");
}

#[test]
fn observations_of_a_name_with_two_indexes_verify_after_the_later_index_is_retired() {
    let mut clash = Clash::create();
    clash.backup.add_nodes(vec![build_enrolment("rover", Role::Robot)]).unwrap();
    let robots = [&clash.current, &clash.backup].map(|operator| load_bundle(operator, "rover"));
    let (station, ..) = clash.pull_backup();
    assert_eq!(station.assembler.get_fleet().nodes[4].name, "rover (index 4)");
    robots.iter().for_each(|robot| check_observations(&station, robot));
}

#[test]
fn pull_restores_the_name_that_an_earlier_release_has_dropped() {
    let clash = Clash::create();
    let scout_entry = clash.backup.get_manifest().members[CLASHING_NODE.index()].clone();
    let pages: HeldPages = clash.backup.list_records().into_iter().collect();
    let mut merged = clash.current.get_manifest().clone();
    merged.members[CLASHING_NODE.index()].keys.insert(0, scout_entry.keys[0].clone());
    merged.merge_manifest(&pages.to_manifest().unwrap());
    let member = &merged.members[CLASHING_NODE.index()];
    assert_eq!((&*member.name, member.find_displaced_name(&scout_entry.keys[0])), ("rover", Some("scout")));
}

#[test]
fn retracted_period_of_the_displaced_node_does_not_apply_to_the_other() {
    let mut clash = Clash::create();
    clash.backup.retract_period("scout", 0..2 * CAPTURED_AT).unwrap();
    let mut merging_station = load_bundle(&clash.current, "station");
    apply_records(&mut merging_station, &clash.backup.list_records());
    assert!(!is_retracted(&merging_station));
    let (station, pulled, report, _directories) = clash.pull_backup();
    assert!(!is_retracted(&station));
    assert_eq!(pulled.get_manifest().iter_retracted().count(), 0);
    assert!(report.dropped_retractions.len() == 1 && report.dropped_retractions[0].contains("\"scout\""), "{report:?}");
}

/// A retracted period matches an alias and a time, and both nodes' aliases have one index.
#[test]
#[should_panic(expected = "the period of rover hides scout")]
fn retracted_period_does_not_apply_to_the_displaced_node() {
    let mut clash = Clash::create();
    clash.current.retract_period("rover", 0..2 * CAPTURED_AT).unwrap();
    let envelope = sign_envelope(&load_bundle(&clash.backup, "scout"), "scout", 0);
    let fleet = clash.pull_backup().0.assembler.get_fleet();
    assert!(!fleet.retractions.contains(&envelope.to_item(&fleet)), "the period of rover hides scout");
}
