//! Whatever copies of the operator's directory have signed, all nodes come to apply one manifest.

use cairn_model::fleet::Role;
use cairn_model::record::Record;
use cairn_node::fleet::HeldPages;
use cairn_node::fleet::manifest::Manifest;
use cairn_operator::Operator;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::backups::copy_directory;
use crate::bundles::{build_areas, build_enrolment, build_kind, create_fleet};

/// Values repeat, so that copies enrol one name and return to earlier values. An invalid change signs nothing.
fn make_random_change(operator: &mut Operator, random: &mut StdRng) {
    let value = random.random_range(0..3_u8);
    let name = operator.get_manifest().members[2..].choose(random).unwrap().name.clone();
    let _ = match random.random_range(0..13) {
        0 => operator.revoke_node(&name, value.into()),
        1 => operator.undo_revocation(&name),
        2 => operator.replace_key(&name),
        3 => operator.set_address(&name, format!("127.0.0.1:{}", 9 + value).parse().unwrap()),
        4 => operator.retract_ids(&[[value; 32]]),
        5 => operator.undo_id_retractions(&[[value; 32]]),
        6 => operator.retract_period(&name, 0..1 + i64::from(value)),
        7 => operator.update_settings(&[build_kind("scan", 1.0 + f64::from(value))], None),
        8 => operator.update_settings(&[build_kind(&format!("kind-{value}"), 1.0)], None),
        9 => operator.update_settings(&[], Some(&build_areas(0..u32::from(value)))),
        10 => operator.mark_published(),
        _ => operator.add_nodes(vec![build_enrolment(&format!("robot-{value}"), Role::Robot)]),
    };
}

/// Merges after each page, as a node does, which drops the pages that add nothing so far.
fn receive_pages(pages: &mut HeldPages, records: &[Record]) {
    for record in records {
        pages.insert_page(record.clone());
        pages.merge_manifest().unwrap();
    }
}

/// Two copies can give one number to different areas, which a pull resolves.
#[track_caller]
fn assert_same_rules(pages: &HeldPages, expected: &Manifest, context: &str) {
    let mut actual = pages.to_manifest().unwrap();
    actual.copy_areas(expected);
    assert_eq!(actual.list_changes(expected), [""; 0], "{context}");
    assert!(actual == *expected, "{context}: {:#?} differs from {:#?}", actual.members, expected.members);
}

#[test]
fn manifest_depends_only_on_the_set_of_pages_and_relayed_pages_restore_it() {
    let (base, mut operator) = create_fleet();
    operator.update_settings(&[], Some(&[])).unwrap();
    let first_pages = HeldPages::from_iter(operator.list_records());
    // In seed 11041, a node regains its index.
    for seed in (0..60).chain([11041]) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut copies = Vec::from_iter((0..2 + seed % 2).map(|_| copy_directory(base.path())));
        let mut records = operator.list_records();
        for _ in 0..16 {
            copies.shuffle(&mut random);
            if random.random_ratio(1, 10) {
                let (directory, _) = copies.remove(0);
                let (pulled, _) = Operator::pull_records(directory.path(), copies[0].1.list_records()).unwrap();
                copies.insert(0, (directory, pulled));
            } else {
                make_random_change(&mut copies[0].1, &mut random);
            }
            let signed = copies[0].1.list_records();
            records.extend(signed.into_iter().filter(|page| !records.contains(page)).collect::<Vec<_>>());
        }
        let expected = HeldPages::from_iter(records.clone()).to_manifest().unwrap();
        for _ in 0..3 {
            records.shuffle(&mut random);
            let (mut station, mut robot) = (first_pages.clone(), first_pages.clone());
            receive_pages(&mut station, &records);
            assert_same_rules(&station, &expected, &format!("the station of seed {seed}"));
            let mut sent = station.list_relayed_pages();
            sent.extend(station.get_manifest_pages().iter().cloned());
            sent.shuffle(&mut random);
            receive_pages(&mut robot, &sent);
            assert_same_rules(&robot, &expected, &format!("the robot of seed {seed}"));
        }
    }
}

#[test]
fn repeated_retraction_outranks_its_undo_below_a_backup_that_has_the_first_one() {
    let (base, mut operator) = create_fleet();
    operator.retract_ids(&[[1; 32]]).unwrap();
    let (_directory, mut backup) = copy_directory(base.path());
    operator.undo_id_retractions(&[[1; 32]]).unwrap();
    let mut pages = HeldPages::from_iter(operator.list_records());
    operator.retract_ids(&[[1; 32]]).unwrap();
    (2..9).for_each(|value| backup.retract_ids(&[[value; 32]]).unwrap());
    receive_pages(&mut pages, &[backup.list_records(), operator.list_records()].concat());
    assert_eq!(pages.to_manifest().unwrap().iter_retracted().count(), 8);
}
