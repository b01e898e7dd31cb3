//! When a station that has lost its headers counts as heard again.

use cairn_model::header_storage::RestoredHeaders;

use super::*;

/// As [`run_contact`], after every earlier state has expired. The two clocks then agree.
fn run_later_contact(left: &mut Harness, right: &mut Harness) {
    let now = left.now.max(right.now) + 200_000;
    (left.now, right.now) = (now, now);
    (0..2).for_each(|_| run_contact(left, right));
}

/// Returns three stations without a loss. The third has states in which the others did not hear each other.
pub(super) fn create_separated_stations() -> [Harness; 3] {
    let [mut first, mut second, mut third] = create_three_stations();
    for _ in 0..2 {
        run_later_contact(&mut first, &mut second);
        run_later_contact(&mut first, &mut third);
        run_later_contact(&mut second, &mut third);
    }
    [first, second, third]
}

fn is_repaired(station: &Harness) -> bool {
    !station.node.get_status().unheard_stations.contains(&station.config.id)
}

fn set_unindexed_packs(station: &mut Harness, has_unindexed_packs: bool) {
    station.pass_event(Event::UnindexedPacksChanged { has_unindexed_packs });
}

#[test]
fn station_that_has_lost_a_payload_with_its_table_is_repaired_only_by_all_the_others() {
    for is_holder_receipted in [false, true] {
        let [mut holder, mut station, mut third] = create_separated_stations();
        station.store_in_custody(0);
        if is_holder_receipted {
            holder.store_in_custody(0);
        }
        run_later_contact(&mut holder, &mut station);
        station.advance_clock(400_000);
        station.held = AliasSet::new();
        for _ in 0..2 {
            station.restart_node();
            run_later_contact(&mut station, &mut third);
            assert!(!is_repaired(&station), "is_holder_receipted {is_holder_receipted}");
        }
        run_later_contact(&mut station, &mut holder);
        assert!(is_repaired(&station), "is_holder_receipted {is_holder_receipted}");
    }
}

#[test]
fn station_that_lost_a_payload_with_its_index_stays_unheard_after_a_failed_commit_and_a_kill() {
    for fails_commits in [false, true] {
        let [mut holder, mut station, mut third] = create_separated_stations();
        for sequence in 0..2 {
            station.store_in_custody(sequence);
            holder.store_in_custody(sequence);
        }
        run_later_contact(&mut holder, &mut station);
        station.advance_clock(400_000);
        station.held = AliasSet::from_iter([create_alias(1)]);
        (station.headers, station.fails_commits) = (Some(RestoredHeaders::default()), fails_commits);
        station.restart_node();
        station.advance_clock(500);
        station.fails_commits = false;
        station.restart_node();
        run_later_contact(&mut station, &mut third);
        let bounds = station.node.claim_bounds();
        assert!(!is_repaired(&station), "fails_commits {fails_commits}: the station claims {bounds:?}");
        assert!(station.headers.is_some_and(|headers| !headers.state.is_empty()), "the table was never written");
    }
}

/// Returns two wiped stations that the third has last heard together.
fn create_wiped_partners() -> [Harness; 3] {
    let [mut first, mut second, mut third] = create_three_stations();
    for _ in 0..2 {
        run_later_contact(&mut first, &mut third);
        run_later_contact(&mut second, &mut third);
    }
    for peer in [STATION, SECOND_STATION] {
        third.open_link(peer);
    }
    third.advance_clock(1000);
    for peer in [STATION, SECOND_STATION] {
        third.pass_event(Event::LinkClosed { peer });
    }
    for station in [&mut first, &mut second] {
        station.now = third.now;
        wipe_disk(station);
    }
    [first, second, third]
}

#[test]
fn stations_with_losses_are_not_repaired_while_either_has_unindexed_packs() {
    let [mut first, mut second, mut third] = create_wiped_partners();
    for has_unindexed_packs in [true, false] {
        set_unindexed_packs(&mut first, has_unindexed_packs);
        for _ in 0..2 {
            run_later_contact(&mut first, &mut second);
            run_later_contact(&mut first, &mut third);
            run_later_contact(&mut second, &mut third);
        }
        assert_eq!([&first, &second].map(is_repaired), [!has_unindexed_packs; 2]);
    }
}
