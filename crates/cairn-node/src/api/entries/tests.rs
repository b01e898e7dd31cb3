use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_client::{EntryState, SupplyCause};
use cairn_model::field_report::{Bounds, EntryReport, EntryValues, FieldReport, UnsavedCaptures};
use cairn_model::fix::Fix;
use cairn_model::fleet::{Area, Fleet, Member, NodeId, Role};
use cairn_model::grid::{Position, Region, Resolution, compute_coverage};
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::value::ValueModel;
use geo::Rect;

use super::assessment::assess_entry;
use super::detector::{EntryDetector, is_far, resolve_ground};
use super::ground::{Ground, MAX_TILE_COUNT};
use super::ledger::{ArchiveState, CaptureProgress, EntryLedger};
use super::passes::count_unreported_passes;

const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 24 * 60 * MINUTE_MS;
const CYCLE_MS: i64 = 100 * MINUTE_MS;
const ROBOT: NodeId = NodeId(0);

fn get_bounds() -> Rect {
    Rect::new((-150.0, 68.0), (-149.9, 68.1))
}

fn create_fleet() -> Fleet {
    let area = Area::new("valley".into(), get_bounds().to_polygon().into(), Resolution::Ten);
    Fleet {
        created_at: 0,
        cycle_ms: CYCLE_MS,
        nodes: Vec::new(),
        model: ValueModel { resolution: Resolution::Ten, kinds: Vec::new() },
        areas: [area].into_iter().collect(),
        retractions: Default::default(),
        header_format: 3,
        max_unheard_stations: 1,
        later_stations: Default::default(),
        manifest_number: 1,
        claim_blocker: None,
    }
}

fn create_disc(lat: f64, radius_m: f64) -> Ground {
    let centre = Position::from_degrees(lat, -149.95).unwrap();
    Ground::Cells(Arc::new(Region::from_iter(compute_coverage(centre, radius_m, Resolution::Ten).iter())))
}

fn create_report(entries: impl IntoIterator<Item = (u32, i64)>) -> FieldReport {
    let create_entry =
        |(id, entered_at)| EntryReport { id, entered_at, area: "valley".into(), ..EntryReport::default() };
    FieldReport { entries: entries.into_iter().map(create_entry).collect(), ..FieldReport::default() }
}

#[test]
fn repeated_queries_are_one_entry_with_the_last_answer_before_the_robot_is_inside() {
    let [valley, ridge] = ["valley", "ridge"].map(|name| Ground::Area(name.into()));
    let mut detector = EntryDetector::default();
    let mut record = |time_s: i64, ground, is_inside| detector.record_query(1000 * time_s, ground, is_inside);
    let first_id = record(0, &valley, false);
    assert!(first_id.is_some());
    assert_eq!([record(1, &valley, false), record(60, &valley, false)], [None, first_id]);
    // It enters, leaves briefly, and stays for hours.
    assert_eq!([record(120, &valley, true), record(180, &valley, false), record(9000, &valley, true)], [None; 3]);
    let later_ids = [record(9100, &ridge, false), record(20_000, &valley, true)];
    assert!(later_ids.iter().all(|id| id.is_some() && *id != first_id), "{later_ids:?}");
}

#[test]
fn a_polygon_stands_for_the_area_around_the_robot_or_for_few_cells_and_seldom_begins_an_entry() {
    let (fleet, inside) = (create_fleet(), Position::from_degrees(68.05, -149.95).ok());
    assert_eq!(resolve_ground(&fleet, create_disc(68.05, 200.0), inside), Ground::Area("valley".into()));
    let Ground::Cells(region) = resolve_ground(&fleet, create_disc(68.2, 5000.0), inside) else { panic!("an area") };
    assert_eq!(region.tiles.len(), MAX_TILE_COUNT);
    assert!(region.tiles.keys().all(|tile| tile.get_centre().y < 68.19), "expected the tiles nearest the robot");

    let mut detector = EntryDetector::default();
    let mut drive = |minute: i64| {
        detector.record_query(minute * MINUTE_MS, &create_disc(69.0 + minute as f64 / 100.0, 100.0), true)
    };
    assert_eq!((0..90).filter_map(&mut drive).count(), 3);
}

#[test]
fn an_area_is_far_only_while_the_position_is_recent() {
    let (area, position) = (&create_fleet().areas[0], Position::from_degrees(68.2, -149.95).unwrap());
    assert_eq!([1, 60].map(|age| is_far(area, Fix { time: 0, position }, age * MINUTE_MS)), [true, false]);
}

#[test]
fn an_entry_awaits_the_robots_that_may_have_captures_of_its_ground_and_time() {
    let create_progress = |reported_at, unsaved: Option<(i64, f64)>| CaptureProgress {
        reported_at,
        unsaved: unsaved.map(|(oldest_at, lat)| {
            let bounds = Bounds::from_rect(Rect::new((-149.95, lat), (-149.95, lat)));
            UnsavedCaptures { oldest_at, bounds, max_radius_m: 2000.0 }
        }),
    };
    let states =
        [(50, None), (200, None), (200, Some((50, 68.11))), (200, Some((150, 68.05))), (200, Some((50, 68.2)))];
    let progress = (0..).zip(states.map(|(reported_at, unsaved)| create_progress(reported_at, unsaved))).collect();
    let mut ledger = EntryLedger::default();
    // Robot 5 is revoked meanwhile.
    ledger.add_report(200, ROBOT, &create_report([(1, 100)]), &[0, 1, 2, 3, 4, 5], |_| Some(get_bounds()));
    ledger.update_entries(200, &progress);
    let can_finish = |ledger: &EntryLedger, now, claimed_through, has_missing| {
        let archive = ArchiveState { claimed_through: Some(claimed_through), has_missing, cycle_ms: CYCLE_MS };
        ledger.iter().all(|entry| entry.can_finish(now, archive))
    };
    assert_eq!(ledger.iter().next().unwrap().awaited_robots, [0, 2]);
    assert_eq!([DAY_MS, DAY_MS + 200].map(|now| can_finish(&ledger, now, now, false)), [false, true]);

    let mut ledger = EntryLedger::decode(&ledger.encode_changes().unwrap());
    ledger.update_entries(300, &[0, 2].map(|robot| (robot, create_progress(300, None))).into());
    let archives = [(400, 299, false), (400, 400, true), (400, 400, false), (300 + 2 * CYCLE_MS, 400, true)];
    assert_eq!(
        archives.map(|(now, through, has_missing)| can_finish(&ledger, now, through, has_missing)),
        [false, false, true, true]
    );
}

#[test]
fn the_ledger_keeps_a_week_and_a_bounded_number_of_each_robot() {
    let mut ledger = EntryLedger::default();
    ledger.add_report(0, NodeId(1), &create_report([(1, 0)]), &[], |_| Some(get_bounds()));
    for day in 0..30 {
        // The entries of a robot whose clock is years ahead, and a report that repeats an expired entry.
        let flood = (0..60).map(|index| (100 * day + index, 1000 * DAY_MS));
        let now = i64::from(day) * DAY_MS;
        ledger.add_report(now, ROBOT, &create_report(flood), &[], |_| Some(get_bounds()));
        ledger.add_report(now, NodeId(1), &create_report([(1, 0)]), &[], |_| Some(get_bounds()));
        ledger.update_entries(now, &BTreeMap::new());
        let count_entries = |robot| ledger.iter().filter(|entry| entry.get_robot() == robot).count();
        assert_eq!([ROBOT, NodeId(1)].map(count_entries), [(60 * (day as usize + 1)).min(256), usize::from(day <= 7)]);
    }
    ledger.update_entries(40 * DAY_MS, &BTreeMap::new());
    assert_eq!(ledger.iter().count(), 0);
}

#[test]
fn each_cause_follows_from_the_notice_the_passes_and_what_was_lacking() {
    // The fleet has 10, of which the robot has 1. The other fields are what it knew of, and what preceded its last pass.
    let cases = [
        ((Some(9000), 1000, 0), (9.0, 10.0), SupplyCause::NotDelivered),
        ((Some(9000), 1000, 0), (2.0, 10.0), SupplyCause::NotKnown),
        ((Some(9000), 1000, 0), (1.0, 2.0), SupplyCause::CapturedAfterPass),
        ((Some(9000), 8000, 2), (1.0, 2.0), SupplyCause::MissedPasses),
        ((Some(5000), 8000, 2), (1.0, 10.0), SupplyCause::MissedPasses),
        ((Some(500), 1000, 0), (9.0, 10.0), SupplyCause::NoNotice),
        ((None, 8000, 2), (9.0, 10.0), SupplyCause::NoNotice),
    ];
    for ((notice_s, contact_age_s, missed_pass_count), (known_value, earlier_value), expected) in cases {
        let values = EntryValues { known_value, selected_value: 1.0, ..EntryValues::default() };
        let entry = EntryReport {
            notice_s,
            contact_age_s: Some(contact_age_s),
            missed_pass_count,
            values,
            ..Default::default()
        };
        let mut ledger = EntryLedger::default();
        ledger.add_report(0, ROBOT, &FieldReport { entries: vec![entry], ..FieldReport::default() }, &[], |_| {
            Some(get_bounds())
        });
        let mut entry = ledger.iter().next().unwrap().clone();
        assert_eq!(assess_entry(&create_fleet(), &entry).state, EntryState::Pending);
        entry.evaluated_at = Some(0);
        entry.archived =
            Some(EntryValues { known_value: 10.0, selected_value: earlier_value, ..EntryValues::default() });
        let assessed = assess_entry(&create_fleet(), &entry);
        assert_eq!((assessed.recall, assessed.cause), (Some(0.1), Some(expected)), "{entry:?}");
    }
}

#[test]
fn a_pass_is_unreported_only_once_its_satellite_has_reported() {
    let roles = [Role::Robot, Role::Satellite, Role::Satellite, Role::Robot];
    let nodes = roles.map(|role| Member { name: String::new(), role, is_revoked: false }).into();
    // The first is too soon for a new report, and the third is with a satellite that is silent too.
    let contacts = [(5, 1), (40, 1), (80, 2), (100, 3), (120, 1), (160, 1)].map(|(minute, peer)| Contact {
        start_at: minute * MINUTE_MS,
        end_at: (minute + 4) * MINUTE_MS,
        node_a: ROBOT,
        node_b: NodeId(peer),
        rate_ab_bps: 1,
        rate_ba_bps: 1,
        is_half_duplex: false,
        delay_ms: 0.0,
        loss: 0.0,
    });
    let (fleet, plan) = (Fleet { nodes, ..create_fleet() }, ContactPlan::new(contacts.into()));
    let find_report_time = |node: NodeId| Some([0, 150, 70, 150][node.index()] * MINUTE_MS);
    assert_eq!(count_unreported_passes(&fleet, &plan, find_report_time, 200 * MINUTE_MS)[&ROBOT], 2);
}
