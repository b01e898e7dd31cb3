//! The scans behind queries and watches.

use std::collections::BTreeSet;

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{Fleet, Retractions, UnconfirmedSource};
use cairn_model::grid::Resolution;
use cairn_model::observation::{Header, Metadata, ObservationId};
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::Query;
use cairn_model::shape::Shape;
use cairn_store::Holding::{Header as HeaderOnly, Payload};
use cairn_store::{AreaScan, ChangeRequest, Holding, ScanFilter, ScannedItem, Store, WatchedArea};

use crate::header_table::{delete_header_block, receive_envelopes};
use crate::support::*;

fn create_area() -> QueryArea {
    QueryArea::from_shape(Shape::from_disc(create_metadata(0).position.to_coord(), 5.0), Resolution::Ten)
}

/// Returns the sequence number and holding of each match, in ascending order, after checking its header.
fn scan_matches(store: &Store, filter: ScanFilter<'_>) -> Vec<(u32, Holding)> {
    let mut scan = store.scan_area(&create_area(), filter, |_| true).unwrap();
    let indexes: Vec<_> = (0..scan.rows.len()).collect();
    let keys = store.load_headers(&mut scan, &indexes).unwrap();
    let mut matches = Vec::new();
    for (row, key) in scan.rows.iter().zip(keys) {
        let header = Header::decode(scan.headers.get_header(key.unwrap()).1).unwrap();
        assert_eq!(header.metadata.captured_at, create_metadata(row.alias.sequence).captured_at);
        matches.push((row.alias.sequence, row.holding));
    }
    matches.sort_unstable_by_key(|(sequence, _)| *sequence);
    matches
}

/// The sequence number of an observation, and what the store held of it at a cursor and holds now.
type Change = (u32, Option<Holding>, Option<Holding>);

fn scan_changes(disk: &Disk, store: &Store, cursor: u64, deleted_payloads: &AliasSet) -> Option<Vec<Change>> {
    scan_between_states(disk, store, cursor, [&AliasSet::new(), deleted_payloads], [0; 2])
}

/// `deleted_payloads` and `times` are those at `cursor`, and now.
fn scan_between_states(
    disk: &Disk,
    store: &Store,
    cursor: u64,
    deleted_payloads: [&AliasSet; 2],
    times: [i64; 2],
) -> Option<Vec<Change>> {
    let request = ChangeRequest {
        watched: &WatchedArea::new(create_area()),
        query: &Query::default(),
        fleet: &disk.config.fleet,
        cursor,
        earlier_retractions: None,
        includes_unchanged: false,
        earlier_deleted_payloads: deleted_payloads[0],
        deleted_payloads: deleted_payloads[1],
        times,
    };
    let candidates = store.scan_changes(request).unwrap()?.candidates.into_iter();
    let mut changes: Vec<_> =
        candidates.map(|change| (change.item.alias.sequence, change.earlier_holding, change.holding)).collect();
    changes.sort_unstable();
    Some(changes)
}

fn receive_header(store: &Store, sample: &Sample) {
    assert_eq!(receive_envelopes(store, [&sample.envelope.as_bytes()[..]]).headers.len(), 1);
}

#[test]
fn a_header_is_listed_while_its_payload_is_not_held() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let long = Metadata { properties: format!("{{{:900}}}", ""), ..create_metadata(1) };
    let samples = [Sample::new(0, 9), Sample::with_metadata(1, 9, long)];
    samples.iter().for_each(|sample| receive_header(&store, sample));
    let scan_all = || scan_matches(&store, ScanFilter::default());
    assert_eq!(scan_all(), [(0, Holding::Header), (1, Holding::Header)]);
    receive_sample(&store, &samples[0]).unwrap();
    assert_eq!(scan_all(), [(0, Holding::Payload), (1, Holding::Header)]);
    delete_aliases(&store, create_set([0])).unwrap();
    assert_eq!(scan_all(), [(0, Holding::Header), (1, Holding::Header)]);
}

#[test]
fn a_split_scan_equals_a_whole_one_and_fails_without_its_second_half() {
    let disk = Disk::new(SATELLITE);
    let (store, area) = (disk.open_store(), create_area());
    // These rows fill several batches.
    let samples = Vec::from_iter((0..1000).map(|sequence| Sample::new(sequence, 9)));
    receive_envelopes(&store, samples.iter().map(|sample| &sample.envelope.as_bytes()[..]));
    samples.iter().step_by(50).for_each(|sample| _ = receive_sample(&store, sample).unwrap());
    let list_rows = |scan: AreaScan| Vec::from_iter(scan.rows.iter().map(|row| (row.alias, row.holding)));
    let accept_item = |scanned: ScannedItem| scanned.item.alias.sequence != 7;
    let expected = list_rows(store.scan_area(&area, ScanFilter::default(), accept_item).unwrap());
    assert_eq!(expected.len(), 999);

    let (read_index, match_rows) = store.split_area_scan(&area, ScanFilter::default(), false, accept_item);
    let actual = std::thread::scope(|scope| {
        scope.spawn(match_rows);
        read_index().unwrap()
    });
    assert_eq!(list_rows(actual), expected);
    let (read_index, match_rows) = store.split_area_scan(&area, ScanFilter::default(), false, accept_item);
    drop(match_rows);
    assert!(read_index().is_err());
}

#[test]
fn a_scan_offers_only_the_rows_after_its_time_or_cursor() {
    let disk = Disk::new(STATION);
    let store = disk.open_store();
    for sequence in [5, 1, 4] {
        receive_sample(&store, &Sample::new(sequence, 9)).unwrap();
    }
    let cursor = store.read_last_arrival().unwrap();
    let mut distant = create_metadata(7);
    distant.position.lat_e7 += 10_000_000;
    receive_sample(&store, &Sample::with_metadata(7, 9, distant)).unwrap();
    assert_eq!(scan_changes(&disk, &store, cursor, &AliasSet::new()).unwrap(), []);

    // The header of a payload that is already held is no arrival.
    [2, 5, 6].into_iter().for_each(|sequence| receive_header(&store, &Sample::new(sequence, 9)));
    receive_sample(&store, &Sample::new(0, 9)).unwrap();
    let expected = [
        (0, None, Some(Payload)),
        (2, None, Some(HeaderOnly)),
        (5, Some(Payload), Some(Payload)),
        (6, None, Some(HeaderOnly)),
    ];
    assert_eq!(scan_changes(&disk, &store, cursor, &AliasSet::new()).unwrap(), expected);
    let captured_since = Some(create_metadata(4).captured_at);
    let recent = scan_matches(&store, ScanFilter { captured_since, ..ScanFilter::default() });
    assert_eq!(recent, [(4, Holding::Payload), (5, Holding::Payload), (6, Holding::Header)]);
}

#[test]
fn an_arrival_whose_payload_is_being_evicted_is_offered_as_a_header() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let cursor = store.read_last_arrival().unwrap();
    for sample in [Sample::new(0, 9), Sample::new(1, 9)] {
        receive_header(&store, &sample);
        receive_sample(&store, &sample).unwrap();
    }
    let evicted = create_set([0]);
    let filter = ScanFilter { deleted_payloads: Some(&evicted), ..ScanFilter::default() };
    assert_eq!(scan_matches(&store, filter), [(0, HeaderOnly), (1, Payload)]);
    let expected = [(0, None, Some(HeaderOnly)), (1, None, Some(Payload))];
    assert_eq!(scan_changes(&disk, &store, cursor, &evicted).unwrap(), expected);
}

#[test]
fn a_pending_eviction_and_the_time_are_part_of_the_state_at_a_cursor() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let sample = Sample::new(0, 9);
    receive_header(&store, &sample);
    receive_sample(&store, &sample).unwrap();
    let cursor = store.read_last_arrival().unwrap();
    let scan_states =
        |deleted_payloads, times| scan_between_states(&disk, &store, cursor, deleted_payloads, times).unwrap();
    let (empty, evicted) = (&AliasSet::new(), &create_set([0]));
    assert_eq!(scan_states([empty, evicted], [START; 2]), [(0, Some(Payload), Some(HeaderOnly))]);
    assert_eq!(scan_states([evicted, evicted], [START, START + 1000]), []);
    assert_eq!(scan_states([empty, empty], [START - 3_600_000, START]), [(0, Some(Payload), Some(Payload))]);

    delete_aliases(&store, evicted.clone()).unwrap();
    receive_sample(&store, &sample).unwrap();
    assert_eq!(scan_states([evicted, empty], [START; 2]), [(0, Some(HeaderOnly), Some(Payload))]);
}

#[test]
fn deletions_are_changes_until_the_log_no_longer_reaches_the_cursor() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let create_sample = |sequence| {
        Sample::with_metadata(
            sequence,
            9,
            Metadata { properties: format!("{{{:900}}}", ""), ..create_metadata(sequence) },
        )
    };
    let samples: Vec<_> = [0, 64, 65].into_iter().chain(128..1325).map(create_sample).collect();
    receive_envelopes(&store, samples.iter().map(|sample| &sample.envelope.as_bytes()[..]));
    samples[..2].iter().for_each(|sample| drop(receive_sample(&store, sample).unwrap()));
    let cursor = store.read_last_arrival().unwrap();
    delete_aliases(&store, create_set([0, 64])).unwrap();
    delete_header_block(&store, 64);
    let expected = [(0, Some(Payload), Some(HeaderOnly)), (64, Some(Payload), None), (65, Some(HeaderOnly), None)];
    assert_eq!(scan_changes(&disk, &store, cursor, &AliasSet::new()).unwrap(), expected);

    (128..1325).step_by(64).for_each(|sequence| delete_header_block(&store, sequence));
    assert_eq!(scan_changes(&disk, &store, cursor, &AliasSet::new()), None);
    assert_eq!(scan_changes(&disk, &store, store.read_last_arrival().unwrap(), &AliasSet::new()).unwrap(), []);
}

#[test]
fn a_correction_is_known_while_its_payload_or_header_is_held() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let ids: Vec<_> = (0..20).map(|sequence| Sample::new(sequence, 9).envelope.id()).collect();
    let mut supersedes = ids[..10].to_vec();
    supersedes.sort_unstable();
    let successor = Sample::with_metadata(20, 9, Metadata { supersedes, ..create_metadata(20) });
    let count_corrections = || store.find_corrections(ids[4..].iter().copied()).unwrap().len();
    receive_sample(&store, &successor).unwrap();
    receive_header(&store, &successor);
    assert_eq!(count_corrections(), 6);
    delete_aliases(&store, create_set([20])).unwrap();
    assert_eq!(count_corrections(), 6);
    delete_header_block(&store, 20);
    assert_eq!(count_corrections(), 0);
}

#[test]
fn a_scan_numbers_kinds_by_the_model_of_its_query() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    receive_sample(&store, &Sample::new(0, 9)).unwrap();
    let older_model = cairn_model::value::ValueModel { kinds: Vec::new(), ..disk.config.fleet.model.clone() };
    let mut has_kinds = Vec::new();
    for model in [None, Some(&older_model)] {
        let accept_item = |scanned: ScannedItem| {
            has_kinds.push(scanned.item.kind.is_some());
            true
        };
        store.scan_area(&create_area(), ScanFilter { model, ..ScanFilter::default() }, accept_item).unwrap();
    }
    assert_eq!(has_kinds, [true, false]);
}

fn create_correction(sequence: u32, predecessor: &Sample) -> Sample {
    let supersedes = vec![predecessor.envelope.id()];
    Sample::with_metadata(sequence, 9, Metadata { supersedes, ..create_metadata(sequence) })
}

/// Returns the numbers of corrections at `cursor` and now, among the changes since `cursor`.
fn count_changed_corrections(disk: &Disk, store: &Store, cursor: u64) -> [usize; 2] {
    let request = ChangeRequest {
        watched: &WatchedArea::new(create_area()),
        query: &Query::default(),
        fleet: &disk.config.fleet,
        cursor,
        earlier_retractions: None,
        includes_unchanged: false,
        deleted_payloads: &AliasSet::new(),
        earlier_deleted_payloads: &AliasSet::new(),
        times: [i64::MAX; 2],
    };
    let changes = store.scan_changes(request).unwrap().unwrap();
    [changes.earlier_corrections.len(), changes.scan.corrections.len()]
}

#[test]
fn a_watch_follows_a_chain_of_corrections_only_through_held_observations_as_a_query_does() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let first = Sample::new(0, 9);
    let second = create_correction(64, &first);
    [&first, &second, &create_correction(128, &second)].into_iter().for_each(|sample| receive_header(&store, sample));
    let count_queried = || store.scan_area(&create_area(), ScanFilter::default(), |_| true).unwrap().corrections.len();
    let cursor = store.read_last_arrival().unwrap();
    delete_header_block(&store, 64);
    assert_eq!((count_changed_corrections(&disk, &store, cursor), count_queried()), ([2, 1], 1));
    let cursor = store.read_last_arrival().unwrap();
    receive_header(&store, &second);
    assert_eq!((count_changed_corrections(&disk, &store, cursor), count_queried()), ([1, 2], 2));
}

#[test]
fn a_watch_sees_the_loss_of_a_mark_that_had_outlived_its_correction() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let original = Sample::new(0, 9);
    [&original, &create_correction(64, &original)].into_iter().for_each(|sample| receive_header(&store, sample));
    delete_header_block(&store, 64);
    let cursor = store.read_last_arrival().unwrap();
    delete_header_block(&store, 0);
    receive_header(&store, &original);
    assert_eq!(count_changed_corrections(&disk, &store, cursor), [1, 0]);
}

#[test]
fn a_deleted_correction_between_sixteen_retracted_ones_keeps_its_mark() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let original = Sample::new(0, 9);
    let corrections: Vec<_> = (64..81).map(|sequence| create_correction(sequence, &original)).collect();
    corrections.iter().chain([&original]).for_each(|sample| receive_header(&store, sample));
    let mut fleet = cairn_model::fleet::Fleet::clone(&create_fleet());
    fleet.retractions.id_prefixes = corrections.iter().map(|sample| sample.envelope.id().to_prefix()).collect();
    fleet.retractions.id_prefixes.remove(&corrections[8].envelope.id().to_prefix());
    let count_marks = || store.find_corrections([original.envelope.id()]).unwrap().len();
    delete_header_block(&store, 64);
    assert!(count_marks() >= 16);
    store.set_fleet(fleet.into());
    assert_eq!(count_marks(), 1, "the only valid correction has left no mark");
}

/// A store that holds `original`, and has deleted the headers of `corrections`.
struct MarkedStore {
    store: Store,
    disk: Disk,
    original: Sample,
    corrections: Vec<Sample>,
    /// From before the deletions.
    cursor: u64,
}

impl MarkedStore {
    /// There is one correction for each of `offsets_s`. `is_retracted` chooses those that are retracted at their deletion.
    fn new(offsets_s: &[i64], is_retracted: impl Fn(usize) -> bool) -> Self {
        Self::with_original(Sample::new(0, 9), offsets_s, is_retracted)
    }

    fn with_original(original: Sample, offsets_s: &[i64], is_retracted: impl Fn(usize) -> bool) -> Self {
        let disk = Disk::new(SATELLITE);
        let store = disk.open_store();
        let create_sample = |(sequence, offset_s): (u32, &i64)| {
            let (captured_at, supersedes) =
                (create_metadata(0).captured_at + 1000 * offset_s, vec![original.envelope.id()]);
            Sample::with_metadata(sequence, 9, Metadata { captured_at, supersedes, ..create_metadata(0) })
        };
        let corrections = Vec::from_iter((64..).zip(offsets_s).map(create_sample));
        receive_envelopes(&store, corrections.iter().chain([&original]).map(|sample| &sample.envelope.as_bytes()[..]));
        let marked = Self { cursor: store.read_last_arrival().unwrap(), store, disk, original, corrections };
        marked.find_successors(marked.retract_indexes(is_retracted));
        (64..64 + offsets_s.len() as u32).step_by(64).for_each(|sequence| delete_header_block(&marked.store, sequence));
        marked
    }

    fn retract_indexes(&self, is_retracted: impl Fn(usize) -> bool) -> Retractions {
        let retracted = self.corrections.iter().enumerate().filter(|(index, _)| is_retracted(*index));
        let id_prefixes = retracted.map(|(_, sample)| sample.envelope.id().to_prefix()).collect();
        Retractions { id_prefixes, ..Retractions::default() }
    }

    /// Applies `retractions`, and returns the successors of `original`.
    fn find_successors(&self, retractions: Retractions) -> BTreeSet<Option<ObservationId>> {
        self.store.set_fleet(Fleet { retractions, ..Fleet::clone(&create_fleet()) }.into());
        self.store.find_corrections([self.original.envelope.id()]).unwrap().iter().map(|mark| mark.successor).collect()
    }
}

/// Returns the indexes of the corrections of a [`MarkedStore`] that are left as marks, retracted or not.
fn list_retained_marks(offsets_s: &[i64], is_retracted: impl Fn(usize) -> bool) -> Vec<usize> {
    let marked = MarkedStore::new(offsets_s, is_retracted);
    let ids = marked.find_successors(Retractions::default());
    (0..offsets_s.len()).filter(|index| ids.contains(&Some(marked.corrections[*index].envelope.id()))).collect()
}

#[test]
fn two_thousand_deleted_corrections_all_keep_their_marks() {
    assert_eq!(list_retained_marks(&Vec::from_iter(0..2000), |index| index != 1000).len(), 2000);
}

#[test]
fn runs_of_corrections_displace_no_mark_from_before_between_or_after_them() {
    let marks = list_retained_marks(&Vec::from_iter((0..1500).chain([1560]).chain(1620..3120)), |_| false);
    assert!((0..8).chain([1500]).chain(2993..3001).all(|index| marks.contains(&index)));
    assert_eq!(marks.len(), 16 + 2048);
}

#[test]
fn retracted_corrections_displace_no_mark_from_among_them() {
    let marks = list_retained_marks(&Vec::from_iter(0..3000), |index| index % 10 != 0);
    assert!((0..3000).step_by(10).all(|index| marks.contains(&index)));
}

/// The operator may later retract all but any one of them.
#[test]
fn each_of_three_thousand_deleted_corrections_leaves_its_mark_or_an_unknown_one() {
    let marked = MarkedStore::new(&Vec::from_iter(0..3000), |_| false);
    let retained = marked.find_successors(Retractions::default());
    let is_retained = |index: usize| retained.contains(&Some(marked.corrections[index].envelope.id()));
    assert_eq!(marked.find_successors(marked.retract_indexes(is_retained)), [None].into());
    assert_eq!(scan_changes(&marked.disk, &marked.store, marked.cursor, &AliasSet::new()), None, "a watch continues");

    let (source, start_at) = (marked.original.envelope.alias().stream.source(), create_metadata(0).captured_at);
    let retract_periods = |periods_s: &[(i64, i64)]| {
        let periods =
            periods_s.iter().map(|(start_s, end_s)| (source, start_at + 1000 * start_s..start_at + 1000 * end_s));
        Retractions { periods: periods.collect(), ..Retractions::default() }
    };
    for index in (0..3000).step_by(7) {
        let successors = marked.find_successors(retract_periods(&[(0, index), (index + 1, 3000)]));
        let id = marked.corrections[index as usize].envelope.id();
        assert!(successors.contains(&is_retained(index as usize).then_some(id)), "correction {index} has left no mark");
    }
    assert_eq!(marked.find_successors(retract_periods(&[(2500, 3000), (0, 2500)])), [].into());

    delete_header_block(&marked.store, 0);
    receive_header(&marked.store, &marked.original);
    assert_eq!(marked.find_successors(Retractions::default()), [].into(), "the range outlives its observation");
}

#[test]
fn marks_of_a_revoked_robot_apply_only_if_confirmed() {
    let mut marked = MarkedStore::new(&Vec::from_iter(0..3000), |_| false);
    let revoke_source = |marked: &MarkedStore, confirmed: &[Sample]| {
        let source = UnconfirmedSource {
            node: marked.corrections[0].envelope.alias().stream.source(),
            contested_name: None,
            confirmed_id_prefixes: confirmed.iter().map(|sample| sample.envelope.id().to_prefix()).collect(),
        };
        marked.find_successors(Retractions { unconfirmed_sources: vec![source], ..Retractions::default() })
    };
    assert_ne!(marked.find_successors(Retractions::default()), [].into());
    assert_eq!(
        revoke_source(&marked, &[]),
        [].into(),
        "an unconfirmed correction withdraws its own robot's observation"
    );

    let Sample { envelope, payload } = Sample::new(0, 9);
    let header = Header::for_payload(Metadata { source: "station-0".into(), ..create_metadata(0) }, &payload);
    let alias = Alias { stream: StreamId::new(STATION, 1), ..envelope.alias() };
    let original = Sample { envelope: Envelope::sign(&header, alias, &HashSigner(STATION)).unwrap(), payload };
    marked = MarkedStore::with_original(original, &Vec::from_iter(0..3000), |_| false);
    assert_eq!(revoke_source(&marked, &[]), [].into());
    let confirmed = &marked.corrections[..1];
    assert_eq!(revoke_source(&marked, confirmed), [None, Some(confirmed[0].envelope.id())].into());
}

#[test]
fn a_correction_that_is_stored_and_deleted_repeatedly_displaces_no_mark() {
    let disk = Disk::new(SATELLITE);
    let (store, original) = (disk.open_store(), Sample::new(0, 9));
    let corrections = Vec::from_iter((64..128).map(|sequence| create_correction(sequence, &original)));
    for count in std::iter::once(64).chain([63; 40]) {
        let samples = corrections[64 - count..].iter().chain([&original]);
        receive_envelopes(&store, samples.map(|sample| &sample.envelope.as_bytes()[..]));
        delete_header_block(&store, 64);
    }
    assert_eq!(store.find_corrections([original.envelope.id()]).unwrap().len(), 64);
}
