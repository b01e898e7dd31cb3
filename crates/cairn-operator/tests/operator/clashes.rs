//! Two copies of the operator's directory that have given one index to different nodes.

use cairn_model::alias::{Alias, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::{Group, Part};
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata};
use cairn_model::record::{Audience, Record};
use cairn_node::fleet::certificates::read_key;
use cairn_node::fleet::files::replace_file;
use cairn_node::fleet::manifest::RetractionTarget;
use cairn_node::fleet::pages::{FileVersion, Section, encode_record_file};
use cairn_node::fleet::{Bundle, HeldPages, Keyring};
use cairn_operator::{Operator, PullReport};
use prost::Message;
use tempfile::TempDir;

use crate::assert_error;
use crate::backups::copy_directory;
use crate::bundles::{apply_records, build_enrolment, create_fleet, load_bundle};

const CLASHING_NODE: NodeId = NodeId(3);
const CAPTURED_AT: i64 = 5000;
const PERIOD: std::ops::Range<i64> = 0..2 * CAPTURED_AT;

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

/// Returns which of rover and scout have their capture retracted on `station`, once it has stored a header of each.
fn list_retracted_sources(station: &Bundle) -> Vec<&'static str> {
    let mut retractions = station.assembler.get_fleet().retractions.clone();
    let streams = [("rover", 1), ("scout", 2)].map(|(name, nonce)| (StreamId::new(CLASHING_NODE, nonce), name));
    retractions.stream_sources.extend(streams.map(|(stream, name)| (stream, name.into())));
    let is_retracted = |stream| retractions.matches_capture(0, Alias { stream, sequence: 0 }, CAPTURED_AT);
    streams.into_iter().filter(|(stream, _)| is_retracted(*stream)).map(|(_, name)| name).collect()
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
fn period_or_cutoff_of_one_node_retracts_only_its_own_captures_until_it_is_undone() {
    for (name, is_revocation) in [("rover", false), ("rover", true), ("scout", false), ("scout", true)] {
        let mut clash = Clash::create();
        let operator = if name == "rover" { &mut clash.current } else { &mut clash.backup };
        if is_revocation { operator.revoke_node(name, 0) } else { operator.retract_period(name, PERIOD) }.unwrap();
        let mut merging_station = load_bundle(&clash.current, "station");
        apply_records(&mut merging_station, &clash.backup.list_records());
        assert_eq!(list_retracted_sources(&merging_station), [name]);
        let (mut station, mut pulled, _, _directories) = clash.pull_backup();
        assert_eq!(list_retracted_sources(&station), [name]);
        // A table of headers would otherwise leave out those of both nodes.
        assert_eq!(station.assembler.get_fleet().retractions.periods, []);

        let other_name = if name == "rover" { "scout" } else { "rover" };
        assert_error(pulled.undo_period_retraction(other_name, PERIOD), "no retracted period overlaps");
        if is_revocation { pulled.undo_revocation(name) } else { pulled.undo_period_retraction(name, PERIOD) }.unwrap();
        for station in [&mut station, &mut merging_station] {
            apply_records(station, &pulled.list_records());
            assert_eq!(list_retracted_sources(station), [""; 0]);
            assert_eq!(station.assembler.get_pages().get_superseded_pages(), []);
        }
    }
}

/// The fields of a page of retractions that release 0.3.0 reads as a period.
#[derive(prost::Message)]
struct EarlierRetractions {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<RetractionTarget>,
}

#[test]
fn pull_hides_the_periods_of_the_displaced_node_from_earlier_releases() {
    for source_name in ["scout", ""] {
        let mut clash = Clash::create();
        let source = CLASHING_NODE.0.into();
        let target =
            RetractionTarget { source, source_name: source_name.into(), end_at: PERIOD.end, ..Default::default() };
        let (directory, page_key) = (clash.directories[1].path(), Section::Retractions.get_key(Audience::All, 0));
        let key = read_key(&directory.join("operator.key")).unwrap();
        let body = EarlierRetractions { entries: vec![target] }.encode_to_vec();
        let page = Record::sign(page_key, 1, &body, &Keyring::new(key.clone(), key.verifying_key()));
        let pages = clash.backup.list_manifest_records();
        replace_file(
            &directory.join("manifest.records"),
            &encode_record_file(FileVersion::One, pages.iter().chain([&page])),
        )
        .unwrap();
        clash.current.retract_ids(&[[1; 32]]).unwrap();

        let (station, pulled, ..) = clash.pull_backup();
        assert_eq!(list_retracted_sources(&station), ["scout"]);
        let page = pulled.list_records().into_iter().find(|page| page.key == page_key).unwrap();
        assert!(EarlierRetractions::decode(page.body()).unwrap().entries.iter().all(|entry| entry.end_at == 0));
    }
}

#[test]
fn period_of_a_displaced_node_that_is_enrolled_again_covers_both_its_indexes() {
    let (mut station, mut pulled, _, _directories) = Clash::create().pull_backup();
    std::fs::remove_dir_all(pulled.get_bundle_directory("scout")).unwrap();
    pulled.add_nodes(vec![build_enrolment("scout", Role::Robot)]).unwrap();
    pulled.retract_period("scout", PERIOD).unwrap();
    apply_records(&mut station, &pulled.list_records());
    assert_eq!(list_retracted_sources(&station), ["scout"]);
    assert_eq!(station.assembler.get_fleet().retractions.periods, [(NodeId(4), PERIOD)]);
}
