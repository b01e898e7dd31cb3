//! The checker's rules and the figures of a run under a beam.

use cairn_model::plan::Beam;
use cairn_model::transfer::{Priority, TransferClass};
use cairn_testbed::run::{Arrival, Departure, History, LinkLoad, Report, Run, RunSettings};

use crate::fixture::*;

/// The index of the contact that [`build_history`] adds, from 610 s to 700 s. That of `rover` is from 600 s.
const RELAY_SCOUT: u32 = 4;

/// `relay` has a beam of 1.6 Mbit/s, which is 12 MB a minute, and contacts of 1 Mbit/s with both robots at once.
fn build_history(is_multicast: bool, faults: &str) -> HistoryBuilder {
    let contact = ("contacts.csv", "900,", "610,700,relay,scout,1000000,1000000,full,5,0\n900,");
    let mut builder = HistoryBuilder::new(&[contact, add_fault(faults)]);
    builder.scenario.beams.insert(RELAY, Beam { down_bps: 1_600_000, is_multicast });
    builder.history = History::new(&builder.scenario, RunSettings { is_traced: true, ..RunSettings::default() });
    builder
}

#[test]
fn usage_stays_within_the_rate_and_the_contacts_of_a_beam() {
    for (time_s, wire_bytes, expected) in [
        (659.0, 12.2e6, &[][..]),
        (659.0, 12.3e6, &["wire bytes above beam capacity"]),
        (719.0, 1.0, &[]),
        (720.0, 1.0, &["beam usage without a contact"]),
        (310.0, 1.0, &["beam usage without a contact"]),
    ] {
        let mut builder = build_history(false, "");
        builder.get_recorder(RELAY).record_beam_bytes(time_s, wire_bytes);
        builder.assert_violations(expected);
    }
    let (scenario, run) = build_history(false, "").finish_with_answer(&[]);
    assert_violations(&(scenario, Run { beam_usage: None, ..run }), &["beams without beam_usage.csv"]);
}

#[test]
fn only_overlapping_links_of_a_multicast_beam_share_bytes() {
    let below = &["beam usage below its links"][..];
    for (is_multicast, used_bytes, expected) in
        [(false, 6e6, &[][..]), (false, 5e6, below), (true, 4e6, &[]), (true, 3e6, below)]
    {
        let mut builder = build_history(is_multicast, "");
        let recorder = builder.get_recorder(RELAY);
        for contact in [SCOUT_RELAY, RELAY_NORTH, RELAY_ROVER, RELAY_SCOUT] {
            recorder.record_wire_bytes(contact, RELAY, 2_000_000);
        }
        recorder.record_beam_bytes(620.0, used_bytes);
        builder.assert_violations(expected);
    }
}

#[test]
fn rows_of_one_transmission_cost_a_multicast_beam_once() {
    let above = &["transfers above beam usage"][..];
    // Each case has the transmission and the start of the second row.
    for (is_multicast, transmission, start_s, expected) in [
        (true, Some(7), 611.0, &[][..]),
        (false, Some(7), 611.0, above),
        (true, Some(8), 611.0, above),
        (true, None, 611.0, above),
        (true, Some(7), 612.0, above),
    ] {
        let mut builder = build_history(is_multicast, "");
        builder.put_observation(0);
        builder.send_observation(101.0, SCOUT_RELAY, SCOUT, 0);
        builder.send_observation(301.0, RELAY_NORTH, RELAY, 0);
        let recorder = builder.get_recorder(RELAY);
        for (contact, transmission, start_s) in [(RELAY_ROVER, Some(7), 611.0), (RELAY_SCOUT, transmission, start_s)] {
            recorder.record_wire_bytes(contact, RELAY, 210_000);
            recorder.record_arrival(Arrival { transmission, ..create_arrival(start_s, contact, RELAY, 0, 0..200_000) });
        }
        // The second period keeps the total above that of the links.
        [611.0, 690.0].into_iter().for_each(|time_s| recorder.record_beam_bytes(time_s, 210_000.0));
        let (scenario, run) = builder.finish_with_answer(&[]);
        let loaded = Run::load(&scenario, write_run(&scenario, &run).path()).unwrap();
        assert_eq!((&loaded.transfers, &loaded.beam_usage), (&run.transfers, &run.beam_usage));
        let report = Report::compute(&scenario, &loaded);
        assert_eq!(report.verdicts.consistency.violations.keys().copied().collect::<Vec<_>>(), expected);
        assert_eq!(report.get_figure("beam_payload_per_byte"), Some(400.0 / 420.0));
        assert_eq!(report.get_figure("beam_used_share"), Some(420_000.0 / (200.0 * 200_000.0)));
    }
}

#[test]
fn order_applies_across_the_links_of_a_beam() {
    let out_of_order = &["sent out of order on the beam"][..];
    // `rover` gets `first_bytes` at 611 s, and a payload of score 2 at 660 s. In between, `scout` gets one every 2 s.
    for (scout_score, scout_bytes, ranked_s, first_bytes, faults, expected) in [
        (1.0, 250_000, 605.0, 60_000, "", out_of_order),
        (3.0, 250_000, 605.0, 60_000, "", &[]),
        (1.0, 250_000, 657.0, 60_000, "", &[]),
        // They take too little of the beam to have delayed it.
        (1.0, 20_000, 605.0, 60_000, "", &[]),
        // The link of `rover` was busy, slow or down.
        (1.0, 250_000, 605.0, 2_000_000, "", &[]),
        (1.0, 250_000, 605.0, 60_000, "600,700,link_slow,rover,,0.03", &[]),
        (1.0, 250_000, 605.0, 60_000, "612,655,link_down,rover,,", &[]),
    ] {
        let mut builder = build_history(false, faults);
        let to_scout =
            (1..24).map(|index| (RELAY_SCOUT, 610.0 + 2.0 * f64::from(index), scout_score, 605.0, scout_bytes));
        let departures = [(RELAY_ROVER, 611.0, 9.0, 605.0, first_bytes)].into_iter().chain(to_scout);
        for (index, (contact, time_s, score, ranked_s, size_bytes)) in
            (0..).zip(departures.chain([(RELAY_ROVER, 660.0, 2.0, ranked_s, 1000)]))
        {
            let priority = Priority::new(TransferClass::Delivery, score);
            let departure =
                Departure { priority, ranked_s, size_bytes, ..create_departure(time_s, contact, index % 2) };
            builder.get_recorder(RELAY).record_departure(departure);
        }
        builder.assert_violations(expected);
    }
}

#[test]
fn measured_link_is_excused_while_it_is_full_and_never_while_it_is_idle() {
    let out_of_order = &["sent out of order on the beam"][..];
    // `rover` gets `first_bytes` at 611 s, and a payload of score 2 at 650 s. The estimate allows 40 s for 2 MB.
    for (is_half_duplex, first_bytes, load, loaded_until_s, expected) in [
        (false, 2_000_000, LinkLoad::Full, 629.0, out_of_order),
        (false, 2_000_000, LinkLoad::Waiting, 649.0, &[][..]),
        (false, 60_000, LinkLoad::Waiting, 649.0, out_of_order),
        (false, 60_000, LinkLoad::Full, 649.0, &[]),
        (true, 60_000, LinkLoad::Waiting, 649.0, &[]),
        (true, 2_000_000, LinkLoad::Full, 629.0, out_of_order),
    ] {
        let mut builder = build_history(false, "");
        builder.scenario.contacts[RELAY_ROVER as usize].is_half_duplex = is_half_duplex;
        builder.history = History::new(&builder.scenario, builder.history.settings.clone());
        let to_scout = (1..20).map(|index| (RELAY_SCOUT, 610.0 + 2.0 * f64::from(index), 1.0, 250_000));
        let departures = [(RELAY_ROVER, 611.0, 9.0, first_bytes)].into_iter().chain(to_scout);
        for (index, (contact, time_s, score, size_bytes)) in
            (0..).zip(departures.chain([(RELAY_ROVER, 650.0, 2.0, 1000)]))
        {
            let (priority, recorder) = (Priority::new(TransferClass::Delivery, score), builder.get_recorder(RELAY));
            let departure = create_departure(time_s, contact, index % 2);
            recorder.record_departure(Departure { priority, ranked_s: 605.0, size_bytes, ..departure });
            let loads = (time_s < loaded_until_s).then_some((RELAY_ROVER, load));
            recorder.record_beam_tick(time_s..time_s + 2.0, loads.into_iter());
        }
        builder.assert_violations(expected);
    }
}

#[test]
fn multicast_may_pass_a_higher_transfer_only_while_that_link_is_busy() {
    // `rover` gets `first_bytes` at 611 s, a payload of score 1 every 2 s, and one of score 2 at 660 s.
    for (is_multicast, first_bytes, faults, expected) in [
        (true, 2_000_000, "", &[][..]),
        (false, 2_000_000, "", &["sent out of order"]),
        (true, 60_000, "", &["sent out of order on the beam"]),
        // A slow link is busy with repairs.
        (true, 60_000, "600,700,link_slow,rover,,0.8", &[]),
        (true, 60_000, "600,700,link_slow,rover,,0.98", &["sent out of order on the beam"]),
    ] {
        let mut builder = build_history(true, faults);
        let lower = (1..24).map(|index| (610.0 + 2.0 * f64::from(index), 1.0, 250_000, is_multicast));
        let departures = [(611.0, 9.0, first_bytes, false)].into_iter().chain(lower).chain([(660.0, 2.0, 1000, false)]);
        for (index, (time_s, score, size_bytes, is_multicast)) in (0..).zip(departures) {
            let (priority, departure) =
                (Priority::new(TransferClass::Delivery, score), create_departure(time_s, RELAY_ROVER, index % 2));
            builder.get_recorder(RELAY).record_departure(Departure {
                priority,
                ranked_s: 605.0,
                size_bytes,
                is_multicast,
                ..departure
            });
        }
        builder.assert_violations(expected);
    }
}

#[test]
fn one_lower_transfer_may_start_while_an_offer_is_under_way() {
    for (lower_s, expected) in [(659.0, &[][..]), (656.0, &["sent out of order on the beam"])] {
        let mut builder = build_history(false, "");
        for (contact, time_s, score, size_bytes) in [
            (RELAY_ROVER, 611.0, 9.0, 1000),
            (RELAY_SCOUT, 612.0, 9.0, 1000),
            // A short one does not make the whole of the long one count.
            (RELAY_SCOUT, 620.0, 1.5, 1000),
            (RELAY_SCOUT, lower_s, 1.0, 5_000_000),
            (RELAY_ROVER, 660.0, 2.0, 1000),
        ] {
            let (priority, departure) =
                (Priority::new(TransferClass::Delivery, score), create_departure(time_s, contact, 0));
            builder.get_recorder(RELAY).record_departure(Departure {
                priority,
                ranked_s: 605.0,
                size_bytes,
                ..departure
            });
        }
        builder.assert_violations(expected);
    }
}
