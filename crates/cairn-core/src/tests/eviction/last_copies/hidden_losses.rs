//! Losses that a holder cannot see in the difference between two records of a station.

use cairn_model::claim::EarlierIncarnation;

use super::*;

const HOLDERS: [(NodeId, NodeId); 2] = [(SECOND_ROBOT, SATELLITE), (SATELLITE, THIRD_STATION)];

/// Returns `record` with a changed history, and a version that is higher by `version_step`.
fn change_history(record: &Record, version_step: u64, change: impl FnOnce(&mut DiskHistory)) -> Record {
    let mut body = Incarnations::decode(record.body()).unwrap();
    let history = body.history.as_mut().unwrap();
    if version_step > 0 {
        history.ancestry.add_record(record.version, &history.ancestry.clone(), true);
    }
    change(history);
    sign_record(RecordKind::INCARNATIONS, 0, record.key.author, record.version + version_step, &body)
}

fn create_holder(id: NodeId, peer: NodeId) -> Harness {
    let mut config = Harness::new(id).config;
    Arc::make_mut(&mut config.fleet).nodes.push(Member {
        name: "station-2".into(),
        role: Role::Station,
        is_revoked: false,
    });
    configure_small_node(config, peer)
}

fn offer_copy_at_risk(node: &mut Harness, peer: NodeId, sequence: u32) -> OfferStatus {
    let mut entry = OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), Delivery);
    entry.is_at_risk = true;
    pass_offer(node, peer, entry).statuses().next().unwrap()
}

#[test]
fn one_wipe_takes_copies_without_receipts_into_custody_only_beside_an_unheard_station() {
    for (id, peer) in HOLDERS {
        for (has_unheard_station, expected_count) in [(Some(false), 0), (Some(true), 2), (None, 2)] {
            let mut node = create_holder(id, peer);
            let [old, _, informed] = sign_disk_replacement(STATION);
            node.pass_record(peer, &old);
            cache_items(&mut node, peer, 0..1);
            node.pass_record(peer, &change_history(&informed, 0, |it| it.has_unheard_station = has_unheard_station));
            cache_items(&mut node, peer, 1..2);
            assert_eq!(node.list_custody().len(), expected_count, "{id:?} {has_unheard_station:?}");
        }
    }
}

#[test]
fn one_revocation_takes_copies_without_receipts_into_custody_once_a_station_is_unheard() {
    for (id, peer) in HOLDERS {
        let mut node = create_holder(id, peer);
        cache_items(&mut node, peer, 0..1);
        Arc::make_mut(&mut node.config.fleet).nodes[STATION.index()].is_revoked = true;
        node.pass_event(Event::FleetChanged { fleet: node.config.fleet.clone() });
        assert_eq!(node.list_custody(), [0; 0]);
        let [record, ..] = sign_disk_replacement(THIRD_STATION);
        node.pass_record(peer, &change_history(&record, 0, |history| history.has_unheard_station = Some(true)));
        assert_eq!(node.list_custody(), [0], "{id:?}");
    }
}

fn find_unheard_flag(station: &Harness) -> Option<bool> {
    station.find_own_record::<Incarnations>(RecordKind::INCARNATIONS)?.history?.has_unheard_station
}

#[test]
fn station_on_an_empty_disk_reports_another_as_unheard_until_they_have_compared() {
    let mut station = Harness::new(STATION);
    station.advance_clock(1000);
    assert_eq!(find_unheard_flag(&station), Some(true));
    station.open_link(SECOND_STATION);
    station.finish_comparison(SECOND_STATION);
    assert_eq!(find_unheard_flag(&station), Some(false));
}

#[test]
fn station_reports_a_silent_station_only_after_a_recent_revocation() {
    let mut station = create_holder(STATION, SECOND_STATION);
    station.open_link(THIRD_STATION);
    [SECOND_STATION, THIRD_STATION].into_iter().for_each(|peer| station.finish_comparison(peer));
    station.pass_event(Event::LinkClosed { peer: SECOND_STATION });
    station.advance_clock(9 * CYCLE_MS);
    assert_eq!(find_unheard_flag(&station), Some(false));
    Arc::make_mut(&mut station.config.fleet).nodes[THIRD_STATION.index()].is_revoked = true;
    station.pass_event(Event::FleetChanged { fleet: station.config.fleet.clone() });
    for (delay_ms, expected) in [(1000, true), (17 * CYCLE_MS, false)] {
        station.advance_clock(delay_ms);
        assert_eq!(find_unheard_flag(&station), Some(expected));
    }
}

#[test]
fn offer_marks_only_the_copies_at_risk() {
    let mut robot = create_node(ROBOT, SATELLITE);
    (0..2).for_each(|sequence| robot.store_in_custody(sequence));
    save_items(&mut robot, SATELLITE, &[1]);
    report_wipes(&mut robot, SATELLITE, &[STATION]);
    robot.reopen_link(SATELLITE, 1000);
    let marks = robot.iter_offer_entries().map(|entry| (entry.alias().sequence, entry.is_at_risk));
    assert_eq!(Vec::from_iter(marks), [(1, true), (0, false)]);
}

#[test]
fn copy_that_a_peer_offers_as_at_risk_is_in_custody_until_it_is_saved_however_old_the_loss() {
    for (id, peer) in [(SECOND_ROBOT, ROBOT), (SECOND_ROBOT, SATELLITE), (SATELLITE, ROBOT)] {
        let mut node = create_node(id, peer);
        report_wipes(&mut node, peer, &[STATION, SECOND_STATION]);
        node.reopen_link(peer, 17 * CYCLE_MS);
        cache_items(&mut node, peer, 0..2);
        assert_eq!(offer_copy_at_risk(&mut node, peer, 1), OfferStatus::Held);
        assert_eq!(offer_copy_at_risk(&mut node, peer, 2), OfferStatus::Granted);
        node.advance_clock(700_000);
        cache_items(&mut node, peer, 2..3);
        assert_eq!(node.list_custody(), [1, 2], "{id:?} {peer:?}");
        restart_and_link(&mut node, peer);
        for station in [STATION, SECOND_STATION] {
            assert_eq!(node.list_custody(), [1, 2]);
            node.pass_record(peer, &sign_receipt(station, 2, &[1, 2]));
            node.advance_clock(1000);
        }
        offer_copy_at_risk(&mut node, peer, 1);
        assert_eq!(node.list_custody(), [0; 0]);
    }
}

#[test]
fn repaired_wipes_include_what_a_node_without_records_holds_and_no_later_arrival() {
    for (id, peer) in HOLDERS {
        for (is_restarted, has_first_record) in [(false, false), (false, true), (true, false)] {
            let mut node = create_holder(id, peer);
            cache_items(&mut node, peer, 0..1);
            if is_restarted {
                restart_and_link(&mut node, peer);
            }
            // After a start without records, the node may have forgotten the loss of the second station.
            for station in [STATION, SECOND_STATION].into_iter().take(if is_restarted { 1 } else { 2 }) {
                let [_, first, informed] = sign_disk_replacement(station);
                for record in [first, informed].iter().skip(usize::from(!has_first_record)) {
                    node.pass_record(peer, &change_history(record, 0, |history| history.is_recovering = false));
                }
            }
            cache_items(&mut node, peer, 1..2);
            assert_eq!(node.list_custody(), [0], "{id:?} {is_restarted} {has_first_record}");
        }
    }
}

#[test]
fn robot_without_records_offers_its_downloads_in_spare_air_time() {
    let mut robot = create_holder(SECOND_ROBOT, THIRD_STATION);
    cache_items(&mut robot, THIRD_STATION, 0..1);
    restart_and_link(&mut robot, THIRD_STATION);
    assert_eq!((robot.list_offered(), robot.list_custody()), (vec![(0, TransferClass::Spare)], vec![]));
}

#[test]
fn named_loss_puts_a_copy_at_risk_also_after_a_conflicting_record() {
    for (has_conflict, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut robot = create_holder(SECOND_ROBOT, SATELLITE);
        let [first, ..] = sign_disk_replacement(STATION);
        let lost = AliasSet::from_iter([create_alias(0)]).to_encoded();
        robot.pass_record(SATELLITE, &first);
        robot.pass_record(SATELLITE, &change_history(&first, 1, |history| history.lost = lost));
        if has_conflict {
            robot.pass_record(SATELLITE, &change_history(&first, 2, |_| {}));
        }
        if is_restarted {
            restart_and_link(&mut robot, SATELLITE);
        }
        cache_items(&mut robot, SATELLITE, 0..2);
        assert_eq!(robot.list_custody(), [0], "{has_conflict} {is_restarted}");
    }
}

/// The station's record lists only its last 64 incarnations.
#[test]
fn restarts_beyond_the_listed_incarnations_are_no_loss_and_hide_none() {
    for is_wiped in [false, true] {
        let mut robot = create_holder(SECOND_ROBOT, SATELLITE);
        let records = [STATION, SECOND_STATION].map(sign_disk_replacement);
        records.iter().for_each(|[old, ..]| robot.pass_record(SATELLITE, old));
        cache_items(&mut robot, SATELLITE, 0..1);
        for [old, _, informed] in &records {
            let record = change_history(if is_wiped { informed } else { old }, 100, |history| {
                let to_earlier = |incarnation| EarlierIncarnation { incarnation, last_round: 1, is_revoked: false };
                (history.earlier, history.is_recovering) = ((100..164).map(to_earlier).collect(), false);
            });
            let body = Incarnations { valid: (101..165).collect(), ..Incarnations::decode(record.body()).unwrap() };
            robot.pass_record(SATELLITE, &sign_record(record.key.kind, 0, record.key.author, record.version, &body));
        }
        assert_eq!(robot.list_custody().len(), usize::from(is_wiped));
    }
}
