//! Lookups, region queries and the archive listing.

use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::grid::{Position, Region, Resolution, compute_coverage};
use cairn_model::item::Item;
use cairn_model::observation::{Header, Metadata};
use cairn_model::query_area::QueryArea;
use cairn_model::shape::Shape;
use cairn_model::value::{Kind, KindId};
use cairn_store::{ListingFilter, ScanFilter, Store};
use rand::prelude::*;

use crate::support::*;

fn create_position(lat: f64, lon: f64) -> Position {
    Position::from_degrees(lat, lon).unwrap()
}

fn create_disc(position: Position, radius_m: f64) -> Region {
    compute_coverage(position, radius_m, Resolution::Ten).iter().collect()
}

fn create_area(position: Position, radius_m: f64) -> QueryArea {
    QueryArea::from_shape(Shape::from_disc(position.to_coord(), radius_m), Resolution::Ten)
}

/// Returns the sequence numbers on all pages after `cursor`, and advances it.
fn list_sequences(store: &Store, filter: &ListingFilter, cursor: &mut u64) -> Vec<u32> {
    let mut sequences = Vec::new();
    loop {
        let page = store.list_observations(filter, *cursor, 2).unwrap();
        sequences.extend(page.envelopes.iter().map(|envelope| envelope.alias().sequence));
        *cursor = page.next_cursor;
        if !page.has_more {
            return sequences;
        }
        assert_eq!(page.envelopes.len(), 2);
    }
}

#[test]
fn region_queries_agree_with_a_scan_for_every_radius() {
    let (disk, mut rng) = (Disk::new(STATION), StdRng::seed_from_u64(1));
    let store = disk.open_store();
    let mut draw_position = || create_position(rng.random_range(68.0..68.1), rng.random_range(-150.0..-149.7));
    let radii_m = [0, 150, 150, 400, 1200, 2500].into_iter().cycle().take(59).chain([9700]);
    let receive_item = |(radius_m, sequence): (u32, u32)| {
        let metadata = Metadata { position: draw_position(), radius_mm: radius_m * 1000, ..create_metadata(sequence) };
        receive_sample(&store, &Sample::with_metadata(sequence, 9, metadata)).unwrap().item
    };
    let items: Vec<_> = radii_m.zip(0..).map(receive_item).collect();
    assert_eq!(store.load_items(&create_set(0..99)).unwrap(), items);
    for _ in 0..20 {
        let region = create_disc(draw_position(), 2000.0);
        let expected = items.iter().filter(|item| item.cells.iter().any(|cell| region.contains(cell)));
        let mut actual = store.find_items(&region, |_| true).unwrap();
        actual.sort_by_key(|item| item.alias);
        let clip_item = |item: &Item| Item {
            cells: item.cells.iter().filter(|cell| region.contains(*cell)).collect(),
            outline: None,
            ..item.clone()
        };
        assert!(!actual.is_empty() && actual.iter().map(clip_item).eq(expected.map(|item| clip_item(item))));
    }
}

#[test]
fn headers_are_missing_only_for_items_deleted_since_the_query() {
    check_headers(SATELLITE, create_set([0, 5, 6, 10, 39]));
}

#[test]
fn a_robot_reads_only_long_headers_after_its_scan() {
    check_headers(ROBOT, create_set([10]));
}

fn check_headers(node: NodeId, expected_missing: AliasSet) {
    let disk = Disk::new(node);
    let store = disk.open_store();
    let create_sample = |sequence| {
        let properties = if sequence % 7 == 3 { format!("{{{:900}}}", "") } else { String::new() };
        Sample::with_metadata(sequence, 9, Metadata { properties, ..create_metadata(sequence) })
    };
    let samples: Vec<_> = (0..40).map(create_sample).collect();
    samples.iter().for_each(|sample| drop(receive_sample(&store, sample).unwrap()));
    let area = create_area(create_metadata(0).position, 0.0);
    let mut aliases = Vec::new();
    let accept_item = |cairn_store::ScannedItem { item, .. }| {
        (!(11..20).contains(&item.alias.sequence)).then(|| aliases.push(item.alias)).is_some()
    };
    let mut scan = store.scan_area(&area, ScanFilter::default(), accept_item).unwrap();
    delete_aliases(&store, create_set([0, 5, 6, 10, 39])).unwrap();
    assert_eq!(aliases.len(), 31);
    let keys = store.load_headers(&mut scan, &Vec::from_iter(0..31)).unwrap();
    for (alias, key) in aliases.into_iter().zip(keys) {
        let envelope = &samples[alias.sequence as usize].envelope;
        let expected = (!expected_missing.contains(alias)).then(|| (envelope.id(), envelope.header().clone()));
        let actual = key.map(|key| scan.headers.get_header(key));
        assert_eq!(actual.map(|(id, bytes)| (id, Header::decode(bytes).unwrap())), expected);
    }
}

#[test]
fn a_kind_gains_its_value_when_the_manifest_adds_it() {
    let disk = Disk::new(STATION);
    let (store, metadata) = (disk.open_store(), Metadata { kind: "gas".into(), ..create_metadata(0) });
    assert_eq!(receive_sample(&store, &Sample::with_metadata(0, 9, metadata)).unwrap().item.kind, None);
    let mut fleet = (*create_fleet()).clone();
    fleet.model.kinds.push(Kind::new("gas", 1.0, 1.0));
    store.set_fleet(fleet.into());
    assert_eq!(store.load_items(&create_set([0])).unwrap()[0].kind, Some(KindId(1)));
}

#[test]
fn an_id_with_two_aliases_is_listed_once_and_survives_either() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let metadata = Metadata { properties: format!("{{{:900}}}", ""), ..create_metadata(0) };
    let samples = [1, 2].map(|sequence| Sample::with_metadata(sequence, 9, metadata.clone()));
    let [id, other_id] = samples.each_ref().map(|sample| receive_sample(&store, sample).unwrap().id);
    assert_eq!((id, store.find_envelopes(id).unwrap().len()), (other_id, 2));
    for (sample, repeat_count) in samples.iter().zip([1, 0]) {
        assert_eq!(store.read_repeat_count().unwrap(), repeat_count);
        let listed = list_sequences(&store, &ListingFilter::default(), &mut 0);
        assert_eq!(listed, [sample.alias().sequence]);
        assert_eq!(store.find_items(&create_disc(metadata.position, 0.0), |_| true).unwrap().len(), 1);
        let envelopes = store.read_envelopes([sample.alias(), create_alias(3)]).unwrap();
        assert_eq!(envelopes, [Some(sample.envelope.clone()), None]);
        assert_eq!(store.open_verified_payload(id).unwrap().unwrap().read_to_end().unwrap(), sample.payload);
        delete_aliases(&store, AliasSet::from_iter([sample.alias()])).unwrap();
    }
    assert_eq!(store.find_items(&create_disc(metadata.position, 0.0), |_| true).unwrap(), []);
}

#[test]
fn the_listing_filters_and_pages_in_arrival_order() {
    let disk = Disk::new(STATION);
    for (sequence, kind, lon) in [(5, "a", 179.0), (1, "b", -179.0), (4, "a", 0.0), (2, "c'", 10.0), (3, "a", 20.0)] {
        let metadata =
            Metadata { kind: kind.into(), position: create_position(70.0, lon), ..create_metadata(sequence) };
        // Each opening starts a window of arrivals, so all but the last observation get a summary.
        receive_sample(&disk.open_store(), &Sample::with_metadata(sequence, 9, metadata)).unwrap();
    }
    let store = disk.open_store();
    let all = ListingFilter::default;
    let select_box = |south, west, east| ListingFilter {
        bounds: Some((create_position(south, west), create_position(80.0, east))),
        ..all()
    };
    for (filter, expected) in [
        (select_box(60.0, 0.0, 10.0), vec![4, 2]),
        (select_box(60.0, 170.0, -170.0), vec![5, 1]),
        (select_box(60.0, 15.0, 179.0), vec![5, 3]),
        (select_box(71.0, -180.0, 180.0), vec![]),
        (ListingFilter { captured_at: Some(START + 2..=START + 4), ..all() }, vec![4, 2, 3]),
        (ListingFilter { kinds: vec!["b".into(), "c'".into()], ..all() }, vec![1, 2]),
        (ListingFilter { source: Some(ROBOT), ..all() }, vec![5, 1, 4, 2, 3]),
        (ListingFilter { source: Some(SATELLITE), ..all() }, vec![]),
    ] {
        assert_eq!(list_sequences(&store, &filter, &mut 0), expected, "{filter:?}");
    }
    let mut cursor = 0;
    list_sequences(&store, &all(), &mut cursor);
    receive_sample(&store, &Sample::new(0, 9)).unwrap();
    assert_eq!(list_sequences(&store, &all(), &mut cursor), [0]);
    assert_eq!(store.list_observations(&all(), u64::MAX, usize::MAX).unwrap().envelopes, []);
}

#[test]
fn a_cursor_is_invalid_after_a_rollback_to_before_it_within_its_epoch() {
    let (disk, backup) = (Disk::new(SATELLITE), Disk::new(SATELLITE));
    let store = disk.open_store();
    let add_and_list = |sequence| {
        receive_sample(&store, &Sample::new(sequence, 9)).unwrap();
        store.list_observations(&Default::default(), 0, 10).unwrap().next_cursor
    };
    let earlier_cursor = add_and_list(0);
    copy_directory(disk.path(), backup.path());
    let (cursors, epoch) = ([earlier_cursor, add_and_list(1)], store.read_epoch().unwrap());
    drop(store);
    for (disk, expected) in [(disk, [true, true]), (backup, [true, false])] {
        let store = disk.open_store();
        assert_eq!(cursors.map(|cursor| store.is_cursor_valid(epoch, cursor).unwrap()), expected);
    }
}
