use cairn_model::fleet::NodeId;
use geo::Point;

use super::elements::parse_orbits;
use super::visibility::{Observer, compute_windows};
use super::*;
use crate::contacts::ContactRow;

/// 2027-01-01T00:00:00Z.
const EPOCH: i64 = 1_798_761_600_000;

/// Returns the two lines of a fictional satellite with its epoch at [`EPOCH`].
fn format_tle(id: u32, inclination_deg: f64, node_deg: f64, anomaly_deg: f64, orbits_per_day: f64) -> String {
    let first = format!("1 {id:05}U 26001A   27001.00000000  .00000000  00000+0  00000+0 0  999");
    let second = format!(
        "2 {id:05} {inclination_deg:8.4} {node_deg:8.4} 0001000   0.0000 {anomaly_deg:8.4} {orbits_per_day:11.8}    1"
    );
    let append_checksum = |line: String| {
        let sum: u32 = line.chars().filter_map(|character| character.to_digit(10)).sum();
        format!("{line}{}\n", sum % 10)
    };
    [first, second].map(append_checksum).concat()
}

#[test]
fn earth_fixed_frame_matches_sidereal_time() {
    // Greenwich sidereal time at the epoch is 100.42 degrees, so a geostationary satellite at the equinox is that far west.
    let orbits = parse_orbits(&format_tle(1, 0.01, 0.0, 0.0, 1.002_737_9)).unwrap();
    for hour in [0, 6, 17] {
        let [x, y, _] = orbits[0].compute_position(EPOCH + hour * 3_600_000).unwrap();
        assert!((y.atan2(x).to_degrees() + 100.42).abs() < 0.1 && (x.hypot(y) - 42_164.0).abs() < 20.0);
    }
    // From latitude 60 on the same meridian, its elevation is 21.9 degrees.
    let observers = [21.5, 22.5].map(|mask_deg| Observer::new(Point::new(-100.42, 60.0), mask_deg));
    let windows = compute_windows(&orbits, &observers, EPOCH, 3605.0).unwrap();
    assert_eq!((windows[0][0].start_s, windows[0][0].end_s, windows[1].len()), (0.0, 3605.0, 0));
}

#[test]
fn windows_agree_with_sampling_every_second() {
    let (orbits, observers) = (build_walker_star(3, EPOCH).unwrap(), [Observer::new(Point::new(179.9, 70.0), 15.0)]);
    let windows = compute_windows(&orbits, &observers, EPOCH, 43_200.0).unwrap().remove(0);
    assert!(windows.len() > 5);
    for (index, orbit) in orbits.iter().enumerate() {
        for time_s in 0..43_200 {
            let is_covered = |margin_s: f64| {
                let mut own = windows.iter().filter(|window| window.satellite_index == index);
                own.any(|window| (window.start_s - margin_s..=window.end_s + margin_s).contains(&(time_s as f64)))
            };
            let clearance_km =
                observers[0].compute_clearance_km(orbit.compute_position(EPOCH + time_s * 1000).unwrap());
            assert!(if clearance_km > 0.0 { is_covered(2.0) } else { !is_covered(0.0) }, "{index} at {time_s}");
        }
    }
}

#[test]
fn tle_spellings_and_omm_give_the_same_orbit() {
    let tle = format_tle(7, 86.0, 10.0, 20.0, 14.3);
    let omm = r#"{"OBJECT_NAME": "RELAY", "OBJECT_ID": "2026-001A", "EPOCH": "2027-01-01T00:00:00", "MEAN_MOTION": "14.3",
        "ECCENTRICITY": 0.0001, "INCLINATION": 86, "RA_OF_ASC_NODE": 10, "ARG_OF_PERICENTER": 0, "MEAN_ANOMALY": 20,
        "EPHEMERIS_TYPE": 0, "CLASSIFICATION_TYPE": "U", "NORAD_CAT_ID": 7, "ELEMENT_SET_NO": 999, "REV_AT_EPOCH": 1,
        "BSTAR": 0, "MEAN_MOTION_DOT": 0, "MEAN_MOTION_DDOT": 0}"#;
    let compute_position_m =
        |orbit: &Orbit| orbit.compute_position(EPOCH + 9_000_000).unwrap().map(|km| (km * 1e3).round());
    let expected = compute_position_m(&parse_orbits(&tle).unwrap()[0]);
    for text in [
        format!("RELAY\n{tle}"),
        format!("\n0 RELAY\n{tle}\n").replace('\n', " \r\n"),
        omm.replace("T00:00:00", " 00:00:00Z"),
        format!("[{omm}]"),
    ] {
        let orbits = parse_orbits(&text).unwrap();
        assert_eq!((orbits[0].name.as_str(), compute_position_m(&orbits[0])), ("RELAY", expected));
    }
    let orbits = parse_orbits(&format!("R/B\n{tle}R/B\n{}", format_tle(8, 86.0, 10.0, 90.0, 14.3))).unwrap();
    assert_eq!([&orbits[0].name, &orbits[1].name], ["R-B (7)", "R-B (8)"]);

    for (text, expected) in [
        (String::new(), "found 0 satellites"),
        (format!("{tle}{tle}"), "catalogue number 7"),
        (format!("{tle}RELAY\n"), "line 3"),
        (format!("\n{}", tle.replace("86.0", "87.0")), "lines 2 and 3"),
        (omm.replace("BSTAR", "DRAG"), "BSTAR"),
    ] {
        let message = format!("{:#}", parse_orbits(&text).err().unwrap());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn schedule_reaches_and_respects_antenna_and_channel_limits() {
    let build_site = |index: u16| Site { node: NodeId(index), location: Point::new(f64::from(index), 78.0) };
    let sites: Vec<_> = (0..43).map(build_site).collect();
    let defaults = LinkOptions::default();
    let options =
        LinkOptions { robot_channels: 3, station_antennas: 2, feeder_channels: 2, backbone_mbps: 0.0, ..defaults };
    let orbits = build_walker_star(48, EPOCH).unwrap();
    let contacts =
        predict_contacts(&orbits, NodeId(43), [&sites[..40], &sites[40..]], EPOCH, 20_000.0, &options).unwrap();
    let count_peak = |is_robot: bool, get_key: fn(&ContactRow) -> [u16; 2]| {
        let selected = || contacts.iter().filter(move |contact| (contact.node_a.0 < 40) == is_robot);
        let count_open = |contact: &ContactRow| {
            let peers = selected().filter(|other| get_key(other) == get_key(contact));
            peers.filter(|other| (other.start_s..other.end_s).contains(&contact.start_s)).count()
        };
        selected().map(count_open).max().unwrap()
    };
    for (is_robot, expected) in [(true, [1, 3, 1]), (false, [2, 2, 1])] {
        let per_site = count_peak(is_robot, |contact| [contact.node_a.0, 0]);
        let per_satellite = count_peak(is_robot, |contact| [0, contact.node_b.0]);
        let per_pair = count_peak(is_robot, |contact| [contact.node_a.0, contact.node_b.0]);
        assert_eq!([per_site, per_satellite, per_pair], expected);
    }
}
