//! A station that has received only the first pages of a manifest or a plan.

use std::path::Path;

use cairn_model::fleet::{Area, ClaimBlocker, Role};
use cairn_model::grid::Resolution;
use cairn_model::record::Record;
use cairn_node::fleet::pages::{Section, get_page_index};
use cairn_node::fleet::root::get_root_key;
use cairn_node::fleet::{Bundle, HeldPages};
use cairn_operator::Operator;

use crate::assert_error;
use crate::backups::copy_directory;
use crate::bundles::{
    apply_records, build_areas, build_contacts, build_enrolment, build_kind, create_fleet, load_bundle,
};

/// Copies the robot's bundle out of the operator's directory, so that later changes do not reach it.
fn install_robot(operator: &Operator) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let source = operator.get_bundle_directory("robot").join(".");
    assert!(std::process::Command::new("cp").arg("-r").arg(source).arg(directory.path()).status().unwrap().success());
    directory
}

fn get_state(node: &Bundle) -> (u64, usize) {
    (node.assembler.get_manifest_number(), node.assembler.get_fleet().areas.len())
}

/// Returns the root and the first page of each section.
fn list_first_pages(operator: &Operator) -> Vec<Record> {
    operator.list_records().into_iter().filter(|page| get_page_index(page.key) == 0).collect()
}

#[test]
fn number_and_areas_change_with_the_last_page_whichever_that_is() {
    let (_directory, mut operator) = create_fleet();
    let (robot_directory, previous) = (install_robot(&operator), operator.list_records());
    operator.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    operator.retract_ids(&[[1; 32]]).unwrap();
    operator.revoke_node("satellite", 0).unwrap();
    let mut pages = operator.list_records();
    pages.retain(|page| !previous.contains(page));
    assert!(pages.len() > 5);
    for last_page in &pages {
        let mut robot = Bundle::load(robot_directory.path()).unwrap();
        let previous_number = robot.assembler.get_manifest_number();
        for page in pages.iter().filter(|page| *page != last_page) {
            apply_records(&mut robot, std::slice::from_ref(page));
            let (number, area_count) = get_state(&robot);
            // Whole areas need not wait for their root.
            assert!(area_count == 2000 || (area_count == 4000 && last_page.key == get_root_key()), "{area_count}");
            assert_eq!(number, previous_number, "without {:?}", last_page.key);
        }
        assert_eq!(robot.assembler.get_fleet().iter_role(cairn_model::fleet::Role::Satellite).count(), 0);
        apply_records(&mut robot, std::slice::from_ref(last_page));
        assert_eq!(get_state(&robot), (operator.get_manifest_number(), 4000));
    }
}

#[test]
fn restart_during_a_rollout_keeps_the_last_complete_manifest() {
    let (_directory, mut operator) = create_fleet();
    let robot_directory = install_robot(&operator);
    let mut robot = Bundle::load(robot_directory.path()).unwrap();
    let first_state = get_state(&robot);
    operator.update_settings(&[], Some(&build_areas(0..3000))).unwrap();
    apply_records(&mut robot, &operator.list_records());
    let expected_state = (operator.get_manifest_number(), 3000);
    operator.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    apply_records(&mut robot, &list_first_pages(&operator));
    robot.assembler.save_superseded_pages();
    let stored = Vec::from_iter(robot.assembler.get_pages().get_manifest_pages().iter().cloned());

    let mut restarted = Bundle::load(robot_directory.path()).unwrap();
    assert_eq!(get_state(&restarted), first_state, "the node lacks the pages of its store so far");
    apply_records(&mut restarted, &stored);
    assert_eq!(get_state(&restarted), expected_state);
}

#[test]
fn areas_of_another_copy_replace_those_of_a_later_root_as_a_whole() {
    let (base, mut operator) = create_fleet();
    let (_directory, mut backup) = copy_directory(base.path());
    let mut robot = load_bundle(&operator, "robot");
    operator.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    (0..4).for_each(|cutoff| backup.revoke_node("satellite", cutoff).unwrap());
    apply_records(&mut robot, &backup.list_records());
    apply_records(&mut robot, &list_first_pages(&operator));
    assert_eq!(get_state(&robot), (backup.get_manifest_number(), 2000));
    apply_records(&mut robot, &operator.list_records());
    assert_eq!(get_state(&robot), (backup.get_manifest_number(), 4000));
}

#[test]
fn pull_from_a_station_with_some_pages_of_the_areas_takes_the_last_complete_ones() {
    let (directory, mut operator) = create_fleet();
    let (backup_directory, _) = copy_directory(directory.path());
    operator.update_settings(&[], Some(&build_areas(0..3000))).unwrap();
    let mut station = HeldPages::from_iter(operator.list_records());
    operator.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    list_first_pages(&operator).into_iter().for_each(|page| _ = station.insert_page(page));
    let (received, complete) = (Vec::from_iter(station.iter().cloned()), operator.list_records());
    drop(operator);

    let (pulled, report) = Operator::pull_records(directory.path(), received.clone()).unwrap();
    assert_eq!(report.pulled_changes.len(), 0, "the pull has changed the areas");
    assert_eq!(pulled.list_records(), complete);

    let (pulled, _) = Operator::pull_records(backup_directory.path(), received).unwrap();
    assert_eq!(pulled.get_fleet().unwrap().areas.len(), 3000);
    assert_error(pulled.check_descent(&station), "has only some pages of manifest");
    drop(pulled);
    let (pulled, _) = Operator::pull_records(backup_directory.path(), complete.clone()).unwrap();
    assert_eq!(pulled.get_fleet().unwrap().areas.len(), 4000);
    pulled.check_descent(&complete.into_iter().collect()).unwrap();
}

/// A station of release 0.4.0 lists only the newest version of each page of areas.
#[test]
fn mixture_of_areas_reaches_no_directory_or_archive() {
    let (directory, mut operator) = create_fleet();
    let (backup_directory, _) = copy_directory(directory.path());
    let previous = operator.list_records();
    operator.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    let mixture = HeldPages::from_iter([previous, list_first_pages(&operator)].concat());
    let mixture = Vec::from_iter(mixture.get_manifest_pages().iter().cloned());
    let archived = HeldPages::from_iter(mixture.clone()).list_applied_records();
    assert!(archived.iter().all(|page| Section::from_key(page.key) != Some(Section::Areas)));

    let (pulled, _) = Operator::pull_records(backup_directory.path(), mixture.clone()).unwrap();
    assert!(
        pulled
            .get_fleet()
            .unwrap()
            .areas
            .iter()
            .map(|area| area.name.clone())
            .eq(build_areas(0..2000).into_iter().map(|area| area.name))
    );
    drop(pulled);
    std::fs::remove_file(backup_directory.path().join("manifest.records")).unwrap();
    assert_error(Operator::pull_records(backup_directory.path(), mixture), "still receiving a manifest");
}

#[test]
fn areas_that_never_arrive_whole_yield_to_the_next_ones() {
    let (base, mut lost) = create_fleet();
    let (directory, _) = copy_directory(base.path());
    let mut station = load_bundle(&lost, "station");
    lost.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    apply_records(&mut station, &list_first_pages(&lost));
    let in_force = station.assembler.get_pages();
    let (mut pulled, _) = Operator::pull_records(directory.path(), in_force.iter().cloned().collect()).unwrap();
    pulled.update_settings(&[], Some(&build_areas(0..7))).unwrap();
    pulled.check_descent(&in_force).unwrap();
    apply_records(&mut station, &[pulled.list_records(), lost.list_records()].concat());
    assert_eq!(get_state(&station), (pulled.get_manifest_number(), 7));
}

#[test]
fn pull_resolves_different_areas_with_one_number() {
    let (base, mut operator) = create_fleet();
    // The numbers then lead the clock, and so rise by 1 in both copies.
    (0..60).for_each(|cutoff| operator.revoke_node("satellite", cutoff).unwrap());
    let (directory, mut copy) = copy_directory(base.path());
    let mut robot = load_bundle(&operator, "robot");
    operator.update_settings(&[], Some(&build_areas(0..3000))).unwrap();
    copy.update_settings(&[], Some(&build_areas(5000..9000))).unwrap();
    assert_eq!(copy.get_manifest_number(), operator.get_manifest_number());
    apply_records(&mut robot, &[list_first_pages(&copy), operator.list_records(), copy.list_records()].concat());
    assert_eq!(get_state(&robot).1, 2000);
    drop(copy);
    let (pulled, _) = Operator::pull_records(directory.path(), operator.list_records()).unwrap();
    apply_records(&mut robot, &pulled.list_records());
    assert_eq!(get_state(&robot), (pulled.get_manifest_number(), 3000));
}

#[test]
fn directory_of_each_release_gets_a_root_and_still_descends() {
    let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../cairn/tests/released");
    let directories = releases.read_dir().unwrap().map(|entry| entry.unwrap().path().join("fleet"));
    let directories: Vec<_> = directories.filter(|path| path.join("operator.key").exists()).collect();
    assert!(directories.len() >= 3, "{directories:?}");
    for source in directories {
        let (_directory, mut operator) = copy_directory(&source);
        let previous = operator.list_records();
        let mut station = HeldPages::from_iter(previous.clone());
        let (number, manifest) = (station.get_manifest_number(), station.to_manifest().unwrap());
        assert_eq!(number, operator.get_manifest_number());
        operator.mark_published().unwrap();
        operator.check_descent(&station).unwrap();
        assert!(operator.list_records().iter().any(|page| page.key == get_root_key()), "{source:?}");
        let is_area_page = |page: &&Record| Section::from_key(page.key) == Some(Section::Areas);
        assert!(operator.list_records().iter().filter(is_area_page).eq(previous.iter().filter(is_area_page)));

        operator.update_settings(&[], Some(&build_areas(0..4000))).unwrap();
        for page in operator.list_manifest_records() {
            assert_eq!(station.get_manifest_number(), number, "{source:?}");
            assert_eq!(station.merge_manifest().unwrap().list_changes(&manifest), [""; 0], "{source:?}");
            station.insert_page(page);
            station.merge_manifest().unwrap();
            if station.find_partial_number().is_none() {
                break;
            }
        }
        assert_eq!(station.get_manifest_number(), operator.get_manifest_number());
        assert_eq!(station.to_manifest().unwrap().list_changes(operator.get_manifest()), [""; 0]);
    }
}

#[test]
fn node_reports_the_number_of_a_plan_only_with_its_last_page() {
    let (_directory, mut operator) = create_fleet();
    let mut bundles = ["station", "robot"].map(|name| load_bundle(&operator, name));
    // The second plan replaces every page of the first, and the third has fewer.
    for minutes in [0..40_000, 1..40_000, 2..20_000] {
        operator.set_plan(&build_contacts(minutes)).unwrap();
        let (first_pages, other_pages): (Vec<_>, Vec<_>) = (operator.list_records().into_iter())
            .filter(|page| Section::from_key(page.key) == Some(Section::Plan))
            .partition(|page| get_page_index(page.key) == 0);
        for bundle in &mut bundles {
            apply_records(bundle, &first_pages);
            assert!(bundle.assembler.get_plan_number() < operator.get_plan_number(), "a partial plan has its number");
            apply_records(bundle, &other_pages);
            assert_eq!(bundle.assembler.get_plan_number(), operator.get_plan_number());
        }
    }
}

#[test]
fn missing_pages_block_claims_only_if_they_can_add_a_hazard() {
    type Change = fn(&mut Operator) -> anyhow::Result<()>;
    fn set_history(operator: &mut Operator, max_history_s: f64) -> anyhow::Result<()> {
        operator.update_settings(&[build_kind("hole", 1.0).with_max_history(Some(max_history_s))], None)
    }
    fn build_redrawn_areas() -> Vec<Area> {
        let geometry = geo::wkt!(MULTIPOLYGON(((10.0 68.0, 10.1 68.0, 10.1 68.1, 10.0 68.0))));
        [vec![Area::new("area-0".into(), geometry, Resolution::Ten)], build_areas(1..5)].concat()
    }
    let cases: [(&str, bool, Change); 21] = [
        ("undone retraction", true, |operator| operator.undo_id_retractions(&[[1; 32]])),
        ("undone part of a period", true, |operator| operator.undo_period_retraction("robot", 5..6)),
        ("undo before other changes", true, |operator| {
            operator.undo_id_retractions(&[[1; 32]])?;
            operator.retract_ids(&[[3; 32]])?;
            operator.set_address("robot", "127.0.0.1:8".parse()?)
        }),
        ("revoked robot", true, |operator| operator.revoke_node("robot", 100)),
        ("readmitted robot", true, |operator| operator.undo_revocation("stolen")),
        ("undone confirmation", true, |operator| operator.undo_confirmations("stolen", &[])),
        ("new station", true, |operator| operator.add_nodes(vec![build_enrolment("new", Role::Station)])),
        ("new distinct kind", true, |operator| operator.update_settings(&[build_kind("crack", 1.0)], None)),
        ("longer history", true, |operator| set_history(operator, 2e6)),
        ("redrawn area", true, |operator| operator.update_settings(&[], Some(&build_redrawn_areas()))),
        ("area that returns redrawn", true, |operator| {
            operator.update_settings(&[], Some(&build_areas(1..5)))?;
            operator.update_settings(&[], Some(&build_redrawn_areas()))
        }),
        ("new retraction", false, |operator| operator.retract_ids(&[[3; 32]])),
        ("new period", false, |operator| operator.retract_period("robot", 20..30)),
        ("retraction and its undo", false, |operator| {
            operator.retract_ids(&[[3; 32]])?;
            operator.undo_id_retractions(&[[3; 32]])
        }),
        ("new robot", false, |operator| operator.add_nodes(vec![build_enrolment("new", Role::Robot)])),
        ("revoked satellite", false, |operator| operator.revoke_node("satellite", 100)),
        ("new key", false, |operator| operator.replace_key("satellite")),
        ("new confirmation", false, |operator| operator.confirm_observations("stolen", &[[4; 32]])),
        ("shorter history", false, |operator| set_history(operator, 5e5)),
        ("new weight", false, |operator| operator.update_settings(&[build_kind("scan", 2.0)], None)),
        ("new areas", false, |operator| {
            operator.update_settings(&[], Some(&build_areas(0..6)))?;
            operator.update_settings(&[], Some(&build_areas(0..7)))
        }),
    ];
    let (directory, mut operator) = create_fleet();
    operator.update_settings(&[], Some(&build_areas(0..5))).unwrap();
    set_history(&mut operator, 1e6).unwrap();
    operator.add_nodes(vec![build_enrolment("stolen", Role::Robot)]).unwrap();
    operator.revoke_node("stolen", 100).unwrap();
    operator.confirm_observations("stolen", &[[2; 32]]).unwrap();
    // The root does not list all of these.
    operator.retract_ids(&Vec::from_iter((100..140).map(|byte| [byte; 32]))).unwrap();
    operator.retract_ids(&[[1; 32]]).unwrap();
    operator.retract_period("robot", 0..10).unwrap();
    let robot_directory = install_robot(&operator);
    for (name, may_add_hazard, change) in cases {
        let (_directory, mut copy) = copy_directory(directory.path());
        change(&mut copy).unwrap();
        let (mut robot, records) = (Bundle::load(robot_directory.path()).unwrap(), copy.list_records());
        apply_records(&mut robot, &Vec::from_iter(records.iter().filter(|page| page.key == get_root_key()).cloned()));
        assert!(robot.assembler.get_pages().find_partial_number().is_some(), "{name}");
        let expected = may_add_hazard.then_some(ClaimBlocker::MissingPages);
        assert_eq!(robot.assembler.get_fleet().claim_blocker, expected, "{name}");
        apply_records(&mut robot, &records);
        assert_eq!(robot.assembler.get_fleet().claim_blocker, None, "{name}");
    }
}
