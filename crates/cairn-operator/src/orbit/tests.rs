use cairn_model::fleet::NodeId;
use geo::Point;

use super::visibility::{Observer, compute_windows};
use super::*;
use crate::sites::Site;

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

fn parse_orbits(text: &str) -> anyhow::Result<Vec<Orbit>> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    read_orbits(file.path())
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
    let pairs: serde_json::Map<_, _> = serde_json::from_str(omm).unwrap();
    let format_pairs = |format_pair: fn(&str, &str) -> String| -> String {
        pairs.iter().map(|(key, value)| format_pair(key, value.to_string().trim_matches('"'))).collect()
    };
    let add_key = |key: &str, value: &str| omm.replacen('{', &format!("{{{key:?}: {value:?},"), 1);
    let compute_position_m =
        |orbit: &Orbit| orbit.compute_position(EPOCH + 9_000_000).unwrap().map(|km| (km * 1e3).round());
    let expected = compute_position_m(&parse_orbits(&tle).unwrap()[0]);
    for text in [
        format!("RELAY\n{tle}"),
        format!("\n0 RELAY\n{tle}\n").replace('\n', " \r\n"),
        omm.replace("T00:00:00", " 00:00:00Z"),
        format!("[{omm}]"),
        omm.replace("2027-01-01T", "2027-001T").replace("\"EPHEMERIS_TYPE\": 0", "\"TIME_SYSTEM\": \"UTC\""),
        format!(
            "<?xml version=\"1.0\"?><ndm><omm><body><segment><data>{}</data></segment></body></omm></ndm>",
            format_pairs(|key, value| format!("<{key}>{value}</{key}>"))
        ),
        format!("CCSDS_OMM_VERS = 2.0\n{}", format_pairs(|key, value| format!("{key} = {value}\n")))
            .replace("86", "86 [deg]"),
        format!("{}\n{}", format_pairs(|key, _| format!("{key},")), format_pairs(|_, value| format!("{value},"))),
        format!(
            "{}\n{}",
            format_pairs(|key, _| format!("{key};")),
            format_pairs(|_, value| format!("{value};")).replace('.', ",")
        ),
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
        (tle.replace("0 0  999", "0 4  599"), "ephemeris type 4 (SGP4-XP)"),
        (omm.replace("\"EPHEMERIS_TYPE\": 0", "\"EPHEMERIS_TYPE\": 4"), "SGP4-XP"),
        (add_key("MEAN_ELEMENT_THEORY", "SGP4-XP"), "MEAN_ELEMENT_THEORY is \"SGP4-XP\""),
        (add_key("TIME_SYSTEM", "TAI"), "TIME_SYSTEM is \"TAI\""),
        (add_key("REF_FRAME", "EME2000"), "REF_FRAME is"),
        (add_key("CENTER_NAME", "MOON"), "CENTER_NAME is"),
    ] {
        let message = format!("{:#}", parse_orbits(&text).err().unwrap());
        assert!(message.contains(expected), "{message}");
    }
}

const DAY_S: f64 = 86_400.0;

#[test]
fn satellite_has_no_contact_after_its_reentry_and_delay_follows_the_orbit() {
    let format_omm = |id: u32, mean_motion: f64, inclination_deg: f64, drag_term: f64| {
        serde_json::json!({"NORAD_CAT_ID": id, "EPOCH": "2027-01-01T00:00:00", "MEAN_MOTION": mean_motion, "BSTAR": drag_term,
            "ECCENTRICITY": 0.0005, "INCLINATION": inclination_deg, "RA_OF_ASC_NODE": 0, "ARG_OF_PERICENTER": 0, "MEAN_ANOMALY": 0})
    };
    let elements =
        [format_omm(1, 15.95, 87.0, 0.04), format_omm(2, 14.34, 87.0, 1e-4), format_omm(3, 1.002_737_9, 0.01, 0.0)];
    let orbits = parse_orbits(&serde_json::json!(elements).to_string()).unwrap();
    let sites = [Site { node: NodeId(0), location: Point::new(-100.0, 60.0) }];
    let options = LinkOptions::default();
    for start_days in [0, 11, 60] {
        let start_at = EPOCH + start_days * 86_400_000;
        let reentries: Vec<_> =
            orbits.iter().map(|orbit| orbit.find_reentry(start_at..start_at + 8 * 86_400_000).is_some()).collect();
        assert_eq!(reentries, [true, false, false]);
        let contacts = predict_windows(&orbits, NodeId(1), [&[], &sites], start_at, 8.0 * DAY_S, &options).unwrap();
        let delays_ms: std::collections::BTreeSet<_> =
            contacts.iter().map(|row| (row.node_b.0, row.delay_ms as u32)).collect();
        assert_eq!(Vec::from_iter(delays_ms), [(2, 8), (3, 136)]);
    }
}
