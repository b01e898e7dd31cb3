//! Two copies of the operator's directory that have given one index to different nodes.

use std::path::Path;

use cairn_model::alias::{Alias, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::{Group, Part};
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata};
use cairn_model::record::{Audience, Record};
use cairn_node::fleet::certificates::read_key;
use cairn_node::fleet::files::replace_file;
use cairn_node::fleet::manifest::{MemberEntry, Publication, RetractionTarget};
use cairn_node::fleet::pages::{FileVersion, PageSet, Section, encode_record_file};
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

/// Rewrites the directory as release 0.3.0 would have signed it: without a root, states or names of sources.
fn downgrade_directory(operator: Operator, directory: &Path) -> Operator {
    let (mut manifest, mut records) = (operator.get_manifest().clone(), operator.list_manifest_records());
    drop(operator);
    manifest.members.iter_mut().for_each(|member| member.set_publication(Publication::Unknown));
    manifest.retractions.iter_mut().for_each(|retraction| retraction.target.source_name.clear());
    records.retain(|page| Section::from_key(page.key) != Some(Section::Root));
    let mut pages = PageSet::from_iter(records);
    let key = read_key(&directory.join("operator.key")).unwrap();
    let signer = Keyring::new(key.clone(), key.verifying_key());
    for (section, bodies) in manifest.encode_sections() {
        if let Some(page) = pages.get(section.get_key(Audience::All, 0)).filter(|page| page.body() != bodies[0]) {
            pages.insert(Record::sign(page.key, page.version + 1, &bodies[0], &signer));
        }
    }
    for path in [directory.to_path_buf(), directory.join("bundles/station")].iter().filter(|path| path.exists()) {
        replace_file(&path.join("manifest.records"), &encode_record_file(FileVersion::One, pages.iter())).unwrap();
    }
    Operator::open(directory).unwrap()
}

impl Clash {
    /// Retracts a period of `name`, and then downgrades `current`, `backup` or both, as `are_downgraded` says.
    fn create_with_unnamed_period(name: &str, are_downgraded: [bool; 2]) -> Self {
        let Self { mut current, mut backup, directories } = Self::create();
        if name == "rover" { &mut current } else { &mut backup }.retract_period(name, PERIOD).unwrap();
        (4..9).for_each(|port| backup.set_address("scout", format!("127.0.0.1:{port}").parse().unwrap()).unwrap());
        let [current, backup] = [(current, 0), (backup, 1)].map(|(operator, index)| match are_downgraded[index] {
            true => downgrade_directory(operator, directories[index].path()),
            false => operator,
        });
        Self { current, backup, directories }
    }

    /// Returns a station that has received the pages of both copies.
    fn merge_copies(&self) -> Bundle {
        let mut station = load_bundle(&self.current, "station");
        apply_records(&mut station, &[self.current.list_records(), self.backup.list_records()].concat());
        station
    }
}

fn list_held_records(station: &Bundle) -> Vec<Record> {
    station.assembler.get_pages().iter().cloned().collect()
}

#[test]
fn period_without_a_name_belongs_to_the_only_node_of_an_early_release() {
    for (name, are_downgraded) in [("rover", [true, false]), ("scout", [false, true])] {
        for is_published in [false, true] {
            let mut clash = Clash::create_with_unnamed_period(name, are_downgraded);
            if is_published {
                if name == "rover" { &mut clash.backup } else { &mut clash.current }.mark_published().unwrap();
            }
            let mut station = clash.merge_copies();
            assert_eq!(list_retracted_sources(&station), [name], "is_published {is_published}");
            let directory = tempfile::tempdir().unwrap();
            std::fs::copy(clash.directories[0].path().join("operator.key"), directory.path().join("operator.key"))
                .unwrap();
            let (mut pulled, _) = Operator::pull_records(directory.path(), list_held_records(&station)).unwrap();
            apply_records(&mut station, &pulled.list_records());
            assert_eq!(list_retracted_sources(&station), [name], "after a pull, is_published {is_published}");
            pulled.undo_period_retraction(name, PERIOD).unwrap();
            apply_records(&mut station, &pulled.list_records());
            assert_eq!(list_retracted_sources(&station), [""; 0]);
        }
    }
}

#[test]
fn period_that_may_belong_to_either_node_hides_neither_until_the_operator_names_one() {
    for (name, own_index) in [("rover", 0), ("scout", 1)] {
        for pulled_index in [0, 1] {
            let clash = Clash::create_with_unnamed_period(name, [true, true]);
            let mut station = clash.merge_copies();
            assert_eq!(list_retracted_sources(&station), [""; 0], "a period of {name}");
            let retractions = &station.assembler.get_fleet().retractions;
            assert_eq!(retractions.ambiguous_periods, [(CLASHING_NODE, PERIOD)]);
            assert!(retractions.is_unconfirmed(0, StreamId::new(CLASHING_NODE, 1)));

            drop((clash.current, clash.backup));
            let directory = clash.directories[pulled_index].path();
            let (mut pulled, _) = Operator::pull_records(directory, list_held_records(&station)).unwrap();
            if pulled_index != own_index {
                apply_records(&mut station, &pulled.list_records());
                assert_eq!(list_retracted_sources(&station), [""; 0], "after a pull into the other directory");
                pulled.retract_period(name, PERIOD).unwrap();
            }
            pulled.check_descent(&station.assembler.get_pages()).unwrap();
            apply_records(&mut station, &pulled.list_records());
            assert_eq!(list_retracted_sources(&station), [name]);
            let retractions = &station.assembler.get_fleet().retractions;
            assert_eq!((retractions.ambiguous_periods.len(), retractions.unconfirmed_sources.len()), (0, 0));
            assert_eq!(station.assembler.get_pages().get_superseded_pages(), []);
        }
    }
}

/// The fields of a displaced node that release 0.4.0 signs, inside those of its index's owner.
#[derive(prost::Message)]
struct EarlierMember {
    #[prost(message, repeated, tag = "6")]
    displaced: Vec<EarlierDisplacedNode>,
}

#[derive(prost::Message)]
struct EarlierDisplacedNode {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    keys: Vec<bytes::Bytes>,
}

#[test]
fn period_that_a_pull_of_the_previous_release_has_left_to_the_owner_stays_in_force() {
    let clash = Clash::create_with_unnamed_period("rover", [true, true]);
    let MemberEntry { name, keys, .. } = clash.backup.get_manifest().members[CLASHING_NODE.index()].clone();
    let mut manifest = clash.current.get_manifest().clone();
    let owner = &mut manifest.members[CLASHING_NODE.index()];
    owner.keys.insert(0, keys[0].clone());
    owner.merge(&*EarlierMember { displaced: vec![EarlierDisplacedNode { name, keys }] }.encode_to_vec()).unwrap();
    manifest.merge_manifest(clash.backup.get_manifest());
    let expected = [(CLASHING_NODE, "rover".to_string(), PERIOD)];
    assert_eq!(manifest.to_fleet().unwrap().retractions.contested_periods, expected);
}

#[test]
fn published_node_keeps_its_index_against_an_abandoned_enrolment_of_an_early_release() {
    for is_downgraded in [false, true] {
        let mut clash = Clash::create_with_unnamed_period("rover", [true, is_downgraded]);
        clash.backup.mark_published().unwrap();
        let station = clash.merge_copies();
        let name = &station.assembler.get_fleet().nodes[CLASHING_NODE.index()].name;
        assert_eq!(name, "scout", "is_downgraded {is_downgraded}");
    }
}

/// A known issue. A node in service and an old backup result in the same two pages, and there the earlier one must win.
#[test]
#[should_panic(expected = "the node in service has lost its index")]
fn node_that_was_never_published_keeps_its_index_against_an_abandoned_enrolment() {
    let fleet = Clash::create().merge_copies().assembler.get_fleet();
    assert_eq!(fleet.nodes[CLASHING_NODE.index()].name, "scout", "the node in service has lost its index");
}

#[test]
fn node_that_regains_its_index_keeps_its_cutoff_and_its_address() {
    let mut clash = Clash::create();
    let (_directory, mut other_copy) = copy_directory(clash.directories[1].path());
    other_copy.replace_key("scout").unwrap();
    clash.backup.set_address("scout", "127.0.0.1:77".parse().unwrap()).unwrap();
    let (mut station, mut pulled, _, _directories) = clash.pull_backup();
    pulled.revoke_node("scout", 0).unwrap();
    apply_records(&mut station, &[pulled.list_records(), other_copy.list_records()].concat());
    assert_eq!(list_retracted_sources(&station), ["scout"]);
    let member = station.assembler.get_pages().to_manifest().unwrap().members.remove(CLASHING_NODE.index());
    assert_eq!((&*member.name, &*member.address), ("scout", "127.0.0.1:77"));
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
