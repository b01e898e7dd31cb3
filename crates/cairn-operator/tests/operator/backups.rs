//! Two copies of the operator's directory, and a directory that a later release has written.

use std::path::Path;

use cairn_model::fleet::Role;
use cairn_model::record::{Audience, Record};
use cairn_node::fleet::certificates::read_key;
use cairn_node::fleet::manifest::Manifest;
use cairn_node::fleet::pages::{FileVersion, PageSet, Section, encode_record_file};
use cairn_node::fleet::{HeldPages, Keyring};
use cairn_operator::Operator;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::assert_error;
use crate::bundles::{build_areas, build_contacts, build_enrolment, build_kind, create_fleet};

pub fn copy_directory(source: &Path) -> (TempDir, Operator) {
    let copy = tempfile::tempdir().unwrap();
    for name in ["operator.key", "ca.crt", "manifest.records", "plan.records"] {
        std::fs::copy(source.join(name), copy.path().join(name)).unwrap();
    }
    let operator = Operator::open(copy.path()).unwrap();
    (copy, operator)
}

/// Makes the change of index `change_index`. Changes with different `variant`s set different values.
fn make_change(operator: &mut Operator, change_index: usize, variant: u8) {
    match change_index {
        0 => operator.revoke_node("robot", variant.into()),
        1 => operator.replace_key("satellite"),
        2 => operator.set_address("station", format!("127.0.0.1:{}", 100 + variant).parse().unwrap()),
        3 => operator.retract_ids(&[[variant; 32]]),
        4 => operator.retract_period("robot", 0..1 + i64::from(variant)),
        5 => operator.update_settings(&[build_kind("scan", 2.0 + f64::from(variant))], None),
        6 => operator.update_settings(&[build_kind(&format!("kind-{variant}"), 1.0)], None),
        7 => operator.add_nodes(vec![build_enrolment(&format!("robot-{variant}"), Role::Robot)]),
        8 => operator.update_settings(&[], Some(&build_areas(0..1 + u32::from(variant)))),
        _ => operator.set_plan(&build_contacts(0..1 + i64::from(variant))),
    }
    .unwrap();
}

const CHANGE_COUNT: usize = 10;

#[test]
fn backup_that_lacks_any_change_is_refused_and_a_pull_keeps_both_sides() {
    let (base, _operator) = create_fleet();
    for published_index in 0..CHANGE_COUNT {
        let (_directory, mut current) = copy_directory(base.path());
        make_change(&mut current, published_index, 1);
        let in_force: HeldPages = current.list_records().into_iter().collect();
        current.check_descent(&in_force).unwrap();

        // Three changes of another value give the backup the higher number.
        let (backup_directory, mut backup) = copy_directory(base.path());
        let unpublished_index = if published_index == 0 { 2 } else { 0 };
        for variant in 2..5 {
            make_change(&mut backup, unpublished_index, variant);
        }
        assert!(backup.check_descent(&in_force).is_err(), "change {published_index}");

        drop(backup);
        let (pulled, report) =
            Operator::pull_records(backup_directory.path(), in_force.iter().cloned().collect()).unwrap();
        pulled.check_descent(&in_force).unwrap();
        assert_eq!(pulled.list_contacts().unwrap(), current.list_contacts().unwrap());
        assert_eq!(report.unpublished_changes.len(), 1, "change {published_index}: {report:?}");
        assert_eq!(current.get_manifest().list_changes(pulled.get_manifest()), report.unpublished_changes);
    }
}

#[test]
fn nodes_lose_nothing_to_a_forced_backup_and_converge_after_a_pull() {
    let (base, mut operator) = create_fleet();
    operator.update_settings(&[], Some(&[])).unwrap();
    for seed in 0..30 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut copies = [(); 2].map(|()| copy_directory(base.path()));
        let mut records = Vec::new();
        for variant in 0..8 {
            let (_, copy) = &mut copies[random.random_range(0..2)];
            // Areas and plans are replaced as a whole.
            make_change(copy, random.random_range(0..8), variant);
            records.extend(copy.list_records());
        }
        // A node that joins now receives only the highest version of each page.
        let newest: PageSet = records.iter().cloned().collect();
        let members = newest.iter().cloned().collect::<HeldPages>().to_manifest().unwrap().members;
        let is_revoked = copies.iter().any(|(_, copy)| copy.get_fleet().unwrap().nodes[2].is_revoked);
        assert_eq!(members[2].revoked_from.is_some(), is_revoked, "seed {seed}");

        let nodes = [(); 3].map(|()| {
            records.shuffle(&mut random);
            let mut pages: HeldPages = operator.list_records().into_iter().collect();
            for record in &records {
                pages.insert_page(record.clone());
                pages.merge_manifest().unwrap();
            }
            pages
        });
        for (pages, (_, copy)) in nodes.iter().zip(&copies) {
            let lost = copy.get_manifest().list_changes(&pages.to_manifest().unwrap());
            let is_loss = |change: &&String| change.starts_with("undo") || change.starts_with("remove kind");
            assert_eq!(lost.iter().find(is_loss), None, "seed {seed}");
        }

        let [(directory, first_copy), _] = copies;
        drop(first_copy);
        let (pulled, _) = Operator::pull_records(directory.path(), nodes[0].iter().cloned().collect()).unwrap();
        pulled.check_descent(&nodes[0]).unwrap();
        for mut pages in nodes {
            for record in pulled.list_records() {
                pages.insert_page(record);
            }
            let changes = pages.merge_manifest().unwrap().list_changes(pulled.get_manifest());
            assert!(changes.is_empty() && pages.get_superseded_pages().is_empty(), "seed {seed}: {changes:?}");
        }
    }
}

#[test]
fn max_unheard_stations_is_validated_and_survives_a_backup() {
    let (base, mut operator) = create_fleet();
    assert_error(operator.set_max_unheard_stations(2), "max_unheard_stations 2 is not between 1 and 1");
    operator.add_nodes(["second", "third"].map(|name| build_enrolment(name, Role::Station)).into()).unwrap();
    assert_error(operator.set_max_unheard_stations(0), "max_unheard_stations 0 is not between 1 and 2");
    assert_eq!(operator.get_fleet().unwrap().max_unheard_stations, 1);
    for count in [2, 1] {
        let (backup_directory, mut backup) = copy_directory(base.path());
        operator.set_max_unheard_stations(count).unwrap();
        (2..5).for_each(|variant| make_change(&mut backup, 5, variant));
        assert_error(backup.check_descent(&merge_records(operator.list_records())), "change max_unheard_stations");
        let node_pages = merge_records([operator.list_records(), backup.list_records()].concat());
        assert_eq!(node_pages.to_manifest().unwrap().get_max_unheard_stations(), count);
        drop(backup);
        let (pulled, _) = Operator::pull_records(backup_directory.path(), operator.list_records()).unwrap();
        assert_eq!(pulled.get_fleet().unwrap().max_unheard_stations, count);
    }
}

/// Returns the confirmed id prefixes of each robot that is not confirmed as a whole.
fn list_unconfirmed(manifest: &Manifest) -> Vec<Vec<u64>> {
    let sources = manifest.to_fleet().unwrap().retractions.unconfirmed_sources;
    sources.into_iter().map(|source| Vec::from_iter(source.confirmed_id_prefixes)).collect()
}

#[test]
fn confirmations_survive_a_backup_and_end_with_their_revocation() {
    let (base, mut operator) = create_fleet();
    assert_error(operator.confirm_observations("robot", &[]), "is not a revoked robot");
    operator.revoke_node("robot", 5).unwrap();
    assert_error(operator.undo_confirmations("robot", &[]), "no observation of \"robot\" is confirmed");
    let too_many: Vec<_> =
        (0..1025_u32).map(|index| std::array::from_fn(|byte| index.to_be_bytes()[byte % 4])).collect();
    assert_error(operator.confirm_observations("robot", &too_many), "1025 confirmed ids exceed the limit of 1024");
    let (id, prefix) = ([1; 32], u64::from_be_bytes([1; 8]));
    for (is_undo, ids, expected) in
        [(false, &[id][..], vec![vec![prefix]]), (false, &[], vec![]), (true, &[], vec![vec![]]), (false, &[], vec![])]
    {
        let (backup_directory, mut backup) = copy_directory(base.path());
        let change = if is_undo { Operator::undo_confirmations } else { Operator::confirm_observations };
        change(&mut operator, "robot", ids).unwrap();
        (2..5).for_each(|variant| make_change(&mut backup, 5, variant));
        assert_error(backup.check_descent(&merge_records(operator.list_records())), "confirm");
        let node_pages = merge_records([operator.list_records(), backup.list_records()].concat());
        assert_eq!(list_unconfirmed(&node_pages.to_manifest().unwrap()), expected);
        drop(backup);
        let (pulled, _) = Operator::pull_records(backup_directory.path(), operator.list_records()).unwrap();
        assert_eq!(list_unconfirmed(pulled.get_manifest()), expected);
    }
    operator.undo_revocation("robot").unwrap();
    assert_eq!(list_unconfirmed(operator.get_manifest()).len(), 0);
    operator.revoke_node("robot", 5).unwrap();
    assert_eq!(list_unconfirmed(operator.get_manifest()).len(), 1, "the confirmation applies to a later revocation");
}

/// Returns the pages of a node that has received `records`.
fn merge_records(records: impl IntoIterator<Item = Record>) -> HeldPages {
    let mut pages: HeldPages = records.into_iter().collect();
    pages.merge_manifest().unwrap();
    pages
}

/// Returns the records of a copy of `base` after `change_index`, and the higher ones of another after its other value.
fn sign_branches(base: &Path, change_index: usize) -> [Vec<Record>; 2] {
    let [(_directory, mut current), (_backup_directory, mut backup)] = [(); 2].map(|()| copy_directory(base));
    make_change(&mut current, change_index, 1);
    (2..5).for_each(|variant| make_change(&mut backup, change_index, variant));
    [current.list_records(), backup.list_records()]
}

#[test]
fn relayed_pages_give_a_node_every_change_that_it_has_missed() {
    let (base, _operator) = create_fleet();
    (0..6).for_each(|change_index| check_relayed_changes(change_index, sign_branches(base.path(), change_index)));
}

/// As [`sign_branches`]. `are_published` tells which of the two copies has then been published.
fn sign_published_branches(base: &Path, change_index: usize, are_published: [bool; 2]) -> [Vec<Record>; 2] {
    [(1..2, are_published[0]), (2..6, are_published[1])].map(|(variants, is_published)| {
        let (_directory, mut operator) = copy_directory(base);
        variants.for_each(|variant| make_change(&mut operator, change_index, variant));
        if is_published {
            operator.mark_published().unwrap();
        }
        operator.list_records()
    })
}

#[test]
fn node_gets_a_missed_kind_or_enrolment_whose_index_is_contested() {
    let (base, _operator) = create_fleet();
    for change_index in [6, 7] {
        for are_published in [[true, false], [true, true], [false, true], [false, false]] {
            check_relayed_changes(change_index, sign_published_branches(base.path(), change_index, are_published));
        }
    }
}

fn check_relayed_changes(change_index: usize, [current, backup]: [Vec<Record>; 2]) {
    let station = merge_records([current, backup.clone()].concat());
    let robot = merge_records([backup, station.list_relayed_pages()].concat());
    let [robot, station] = [robot, station].map(|pages| pages.to_manifest().unwrap());
    assert_eq!(robot.list_changes(&station), Vec::<String>::new(), "the node lacks change {change_index}");
    assert_eq!(robot.to_fleet().unwrap().model, station.to_fleet().unwrap().model);
}

/// Returns the name at the index that change 6 or 7 gives to the first kind or node that it adds.
fn get_contested_name(pages: &HeldPages, change_index: usize) -> String {
    let fleet = pages.to_manifest().unwrap().to_fleet().unwrap();
    if change_index == 6 { fleet.model.kinds[1].name.clone() } else { fleet.nodes[3].name.clone() }
}

#[test]
fn published_node_or_kind_keeps_its_index_in_any_order_and_through_a_pull() {
    let (base, _operator) = create_fleet();
    for (change_index, prefix) in [(6, "kind"), (7, "robot")] {
        for (are_published, variant) in [([true, false], 1), ([true, true], 1), ([false, true], 2)] {
            let expected = format!("{prefix}-{variant}");
            let [lower, higher] = sign_published_branches(base.path(), change_index, are_published);
            for (first, second) in [(&lower, &higher), (&higher, &lower)] {
                let pages = merge_records(merge_records(first.clone()).iter().chain(second).cloned());
                assert_eq!(get_contested_name(&pages, change_index), expected, "are_published {are_published:?}");
                if are_published == [true, true] {
                    continue;
                }
                let (directory, _) = copy_directory(base.path());
                drop(Operator::pull_records(directory.path(), first.clone()).unwrap());
                let (pulled, report) = Operator::pull_records(directory.path(), second.clone()).unwrap();
                assert_eq!(get_contested_name(&merge_records(pulled.list_records()), change_index), expected);
                assert!(!report.conflicting_names.contains(&expected), "{report:?}");
                pulled.check_descent(&pages).unwrap();
            }
        }
    }
}

#[test]
fn kinds_of_the_previous_release_keep_their_indexes_when_a_backup_adds_one_again() {
    let (base, mut operator) = create_fleet();
    operator.mark_published().unwrap();
    let signer =
        read_key(&base.path().join("operator.key")).map(|key| Keyring::new(key.clone(), key.verifying_key())).unwrap();
    let page_key = Section::Settings.get_key(Audience::All, 0);
    let mut records = operator.list_records();
    let page = records.iter_mut().find(|page| page.key == page_key).unwrap();
    // The kinds `x` and `y`, as release 0.3.0 encodes them.
    let kinds = ["78", "79"].map(|name| format!("22150a01{name}11000000000000f03f19000000000020ac40")).concat();
    *page = Record::sign(
        page_key,
        page.version + 1,
        &[page.body().to_vec(), hex::decode(kinds).unwrap()].concat(),
        &signer,
    );
    operator.update_settings(&[build_kind("x", 1.0)], None).unwrap();
    drop(operator);
    let expected = merge_records(records.clone()).to_manifest().unwrap().to_fleet().unwrap().model;
    let (pulled, _) = Operator::pull_records(base.path(), records).unwrap();
    assert_eq!(pulled.get_fleet().unwrap().model, expected);
}

/// A known issue. An abandoned bundle, whose entry must yield, results in the same two pages.
#[test]
#[should_panic(expected = "the node in service has lost its index")]
fn node_in_service_that_was_never_published_keeps_its_index_against_a_published_backup() {
    let (base, _operator) = create_fleet();
    let pages = merge_records(sign_published_branches(base.path(), 7, [false, true]).concat());
    assert_eq!(get_contested_name(&pages, 7), "robot-1", "the node in service has lost its index");
}

#[test]
fn publication_survives_later_changes_and_is_signed_once() {
    let (base, mut operator) = create_fleet();
    let (_directory, mut backup) = copy_directory(base.path());
    operator.mark_published().unwrap();
    let published = operator.list_records();
    [0, 1, 2, 5].into_iter().for_each(|change_index| make_change(&mut operator, change_index, 1));
    let changed = operator.list_records();
    operator.mark_published().unwrap();
    assert!(operator.list_records() == changed);
    [2, 2, 5, 5]
        .into_iter()
        .zip(1..)
        .for_each(|(change_index, variant)| make_change(&mut backup, change_index, variant));
    assert!(!merge_records([published, backup.list_records()].concat()).to_manifest().unwrap().mark_published());
}

/// Changes 6 and 7 give one index to two kinds and to two nodes.
#[test]
fn clash_withholds_no_change() {
    let (base, _) = create_fleet();
    for (clashing_index, change_index) in [6, 7].into_iter().flat_map(|index| (0..6).map(move |other| (index, other))) {
        let [(_directory, mut current), (_backup_directory, mut backup)] =
            [(); 2].map(|()| copy_directory(base.path()));
        for (operator, variants) in [(&mut current, 1..2), (&mut backup, 2..5)] {
            variants.clone().for_each(|variant| make_change(operator, clashing_index, variant));
            variants.for_each(|variant| make_change(operator, change_index, variant));
        }
        let station = merge_records([current.list_records(), backup.list_records()].concat());
        let robot = merge_records([backup.list_records(), station.list_relayed_pages()].concat());
        let changes = robot.to_manifest().unwrap().list_changes(&station.to_manifest().unwrap());
        assert_eq!(changes, Vec::<String>::new(), "change {change_index} beside change {clashing_index}");
    }
}

#[test]
fn page_of_a_revocation_takes_no_index_from_another_node() {
    let (base, mut operator) = create_fleet();
    let (_directory, mut abandoned) = copy_directory(base.path());
    make_change(&mut abandoned, 7, 1);
    abandoned.revoke_node("robot-1", 0).unwrap();
    make_change(&mut operator, 7, 2);
    let is_revocation = |page: &Record| Section::from_key(page.key) == Some(Section::Revocations);
    let revocations = abandoned.list_records().into_iter().filter(is_revocation);
    let member = merge_records(revocations.chain(operator.list_records())).to_manifest().unwrap().members.remove(3);
    assert_eq!((&*member.name, member.revoked_from), ("robot-2", None));
    assert_eq!(member.keys.last(), operator.get_manifest().members[3].keys.last());
    assert_eq!(member.find_displaced_name(&abandoned.get_manifest().members[3].keys[0]), Some("robot-1"));
}

#[test]
fn backup_from_before_a_revocation_does_not_hide_the_readmission() {
    let (base, mut operator) = create_fleet();
    let (_directory, mut backup) = copy_directory(base.path());
    operator.revoke_node("station", 0).unwrap();
    operator.undo_revocation("station").unwrap();
    (0..4).for_each(|variant| make_change(&mut backup, 2, variant));
    let pages = merge_records([operator.list_records(), backup.list_records()].concat());
    let numbers = pages.to_manifest().unwrap().to_fleet().unwrap().retractions.readmission_numbers;
    assert_eq!(Vec::from_iter(numbers.into_values()), [operator.get_manifest_number()]);
}

#[test]
fn manifest_with_unknown_fields_is_not_signed_again() {
    let (directory, operator) = create_fleet();
    let key = read_key(&directory.path().join("operator.key")).unwrap();
    let signer = Keyring::new(key.clone(), key.verifying_key());
    let mut pages: PageSet = operator.list_records().into_iter().collect();
    let page = pages.get(Section::Settings.get_key(Audience::All, 0)).unwrap();
    // Field 1000 with the value 1.
    let body = [&page.body()[..], &[0xc0, 0x3e, 0x01]].concat();
    pages.insert(Record::sign(page.key, page.version + 1, &body, &signer));
    let content = encode_record_file(FileVersion::One, pages.iter());
    let path = directory.path().join("manifest.records");
    std::fs::remove_file(&path).unwrap();
    std::fs::write(&path, &content).unwrap();
    drop(operator);

    assert_error(Operator::open(directory.path()).unwrap().revoke_node("robot", 0), "fields of a later release");
    assert_eq!(std::fs::read(path).unwrap(), content);
}

/// The first release reads only files of version 1, and would drop the fields that it does not know.
#[test]
fn directory_is_closed_to_the_first_release_and_bundles_are_not() {
    let (directory, _operator) = create_fleet();
    for (name, expected) in
        [("plan.records", 2), ("bundles/robot/plan.records", 1), ("bundles/robot/manifest.records", 1)]
    {
        let content = std::fs::read(directory.path().join(name)).unwrap();
        assert!(content.starts_with(format!("cairn records {expected}\n").as_bytes()), "{name}");
    }
}

#[test]
fn change_from_a_backup_does_not_sign_its_old_areas_again() {
    let (base, mut operator) = create_fleet();
    operator.update_settings(&[], Some(&build_areas(0..2001))).unwrap();
    let (backup_directory, mut backup) = copy_directory(base.path());
    operator.update_settings(&[], Some(&build_areas(0..2002))).unwrap();
    let in_force: HeldPages = operator.list_records().into_iter().collect();
    let records = backup.list_records();
    (0..3).for_each(|cutoff| backup.revoke_node("robot", cutoff).unwrap());
    let is_area_page = |page: &&Record| Section::from_key(page.key) == Some(Section::Areas);
    assert!(backup.list_records().iter().filter(is_area_page).eq(records.iter().filter(is_area_page)));
    assert!(backup.check_descent(&in_force).is_err());
    drop(backup);
    let (pulled, _) = Operator::pull_records(backup_directory.path(), operator.list_records()).unwrap();
    assert_eq!(pulled.get_fleet().unwrap().areas.len(), 2002);
}

#[test]
fn undos_survive_a_pull_from_a_station_that_saw_neither_the_changes_nor_the_undos() {
    let (directory, mut operator) = create_fleet();
    let earliest = operator.list_records();
    operator.retract_ids(&[[1; 32]]).unwrap();
    operator.revoke_node("robot", 0).unwrap();
    operator.set_address("station", "127.0.0.1:1".parse().unwrap()).unwrap();
    let changed = operator.list_records();
    operator.undo_id_retractions(&[[1; 32]]).unwrap();
    operator.undo_revocation("robot").unwrap();
    operator.set_address("station", "127.0.0.1:9".parse().unwrap()).unwrap();
    drop(operator);
    for records in [earliest, changed] {
        let (_, report) = Operator::pull_records(directory.path(), records).unwrap();
        assert_eq!(report.pulled_changes, Vec::<String>::new());
    }
}

#[test]
fn pull_itself_writes_the_plan_that_it_replaces() {
    let (base, mut operator) = create_fleet();
    let (directory, mut copy) = copy_directory(base.path());
    copy.set_plan(&build_contacts(0..3)).unwrap();
    operator.set_plan(&build_contacts(0..5)).unwrap();
    let path = directory.path().join(format!("unpublished-plan-{}.csv", copy.get_plan_number()));
    drop(copy);
    Operator::pull_records(directory.path(), operator.list_records()).unwrap();
    assert_eq!(std::fs::read_to_string(path).unwrap().lines().count(), 1 + 3);
}

#[test]
fn undone_confirmations_do_not_count_towards_the_limit() {
    let (_directory, mut operator) = create_fleet();
    operator.revoke_node("robot", 0).unwrap();
    let build_ids = |round: u16| {
        Vec::from_iter(
            (0..1024_u16).map(|index| [round, index].map(u16::to_be_bytes).concat().repeat(8).try_into().unwrap()),
        )
    };
    let mut round = 0;
    while operator.confirm_observations("robot", &build_ids(round)).is_ok() {
        assert_error(operator.confirm_observations("robot", &[[0xFF; 32]]), "1025 confirmed ids exceed");
        operator.undo_confirmations("robot", &[]).unwrap();
        round += 1;
    }
    assert!(round >= 10, "round {round}");
    assert_error(operator.confirm_observations("robot", &build_ids(round)), "no room");
    operator.confirm_observations("robot", &[]).unwrap();
}

#[test]
fn pull_that_has_failed_after_its_manifest_still_names_the_clash_and_replaces_the_plan() {
    let (directory, mut operator) = create_fleet();
    operator.set_plan(&build_contacts(0..4)).unwrap();
    let (backup_directory, mut backup) = copy_directory(directory.path());
    operator.add_nodes(vec![build_enrolment("other", Role::Robot)]).unwrap();
    operator.mark_published().unwrap();
    backup.add_nodes(vec![build_enrolment("late", Role::Robot)]).unwrap();
    backup
        .set_plan(&[cairn_model::plan::Contact { node_a: cairn_model::fleet::NodeId(3), ..build_contacts(0..1)[0] }])
        .unwrap();
    let obstacle = backup_directory.path().join(format!("unpublished-plan-{}.csv", backup.get_plan_number()));
    drop(backup);
    std::fs::create_dir(&obstacle).unwrap();
    assert!(Operator::pull_records(backup_directory.path(), operator.list_records()).is_err());
    std::fs::remove_dir(&obstacle).unwrap();

    let (pulled, report) = Operator::pull_records(backup_directory.path(), operator.list_records()).unwrap();
    assert_eq!(
        (report.conflicting_names, pulled.get_plan_number()),
        (vec!["late".to_owned()], operator.get_plan_number())
    );
    assert!(std::fs::read_to_string(obstacle).unwrap().contains("late"));
    drop(pulled);
    assert_eq!(
        Operator::pull_records(backup_directory.path(), operator.list_records()).unwrap().1.conflicting_names.len(),
        0
    );
}
