use std::collections::BTreeMap;

use cairn_model::plan::Beam;
use geo::Point;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::orbit::{LinkOptions, build_walker_star, predict_windows};

/// 2027-01-01T00:00:00Z.
const EPOCH: i64 = 1_798_761_600_000;
const HOUR_S: f64 = 3600.0;
const DAY_S: f64 = 86_400.0;
const FIRST_STATION: u16 = 50;
const FIRST_SATELLITE: NodeId = NodeId(60);
const DISTRICT_SIZE: u16 = 10;

struct Survey {
    robots: Vec<Site>,
    stations: Vec<Site>,
    satellite_count: usize,
    lost_satellites: Vec<NodeId>,
    limits: Limits,
    /// That of every satellite.
    beam: Option<Beam>,
}

/// Districts are 1,100 km apart.
fn locate_district(index: u16) -> Point {
    Point::new(30.0 * f64::from(index), 70.0)
}

impl Survey {
    /// Two districts of ten robots, and three stations.
    fn new() -> Self {
        let locate_robot =
            |index| locate_district(index / DISTRICT_SIZE) + Point::new(0.0, 0.1 * f64::from(index % DISTRICT_SIZE));
        let stations = [(15.0, 78.0), (-133.0, 68.0), (2.0, -72.0)].into_iter().zip(FIRST_STATION..);
        Self {
            robots: (0..2 * DISTRICT_SIZE)
                .map(|index| Site { node: NodeId(index), location: locate_robot(index) })
                .collect(),
            stations: stations
                .map(|(location, index)| Site { node: NodeId(index), location: location.into() })
                .collect(),
            satellite_count: 60,
            lost_satellites: Vec::new(),
            limits: LinkOptions::default().limits,
            beam: None,
        }
    }

    /// Chooses a plan and checks all its limits. Times count from [`EPOCH`].
    fn choose_checked(&self, period_s: Range<f64>, previous: &[ContactRow]) -> Choice {
        let (orbits, sites) =
            (build_walker_star(self.satellite_count, EPOCH).unwrap(), [&self.robots[..], &self.stations]);
        let options = LinkOptions { backbone_mbps: 0.0, ..LinkOptions::default() };
        let mut windows = predict_windows(&orbits, FIRST_SATELLITE, sites, EPOCH, period_s.end, &options).unwrap();
        windows.retain(|row| !self.lost_satellites.contains(&row.node_b));
        let beams = windows.iter().filter_map(|row| Some((row.node_b, self.beam?))).collect();
        let problem = Problem { previous, beams, ..Problem::new(sites, &windows, period_s, self.limits) };
        let choice = choose_plan(&problem).unwrap();
        check_limits(&problem, &choice);
        choice
    }
}

fn list_rows(rows: &[ContactRow], node: u16) -> Vec<ContactRow> {
    rows.iter().copied().filter(|row| row.has_node(NodeId(node))).collect()
}

fn sum_air_time_s(rows: &[ContactRow], period_s: Range<f64>) -> f64 {
    rows.iter().map(|row| (row.end_s.min(period_s.end) - row.start_s.max(period_s.start)).max(0.0)).sum()
}

/// Returns the share of the air time of `rows` in which one of `others` has the same satellite.
fn compute_shared_share(rows: &[ContactRow], others: &[ContactRow]) -> f64 {
    let shared_s: f64 =
        rows.iter().map(|row| sum_air_time_s(&list_rows(others, row.node_b.0), row.start_s..row.end_s)).sum();
    shared_s / sum_air_time_s(rows, 0.0..f64::MAX)
}

fn check_limits(problem: &Problem<'_>, choice: &Choice) {
    let (limits, Range { start: first_s, end: last_s }) = (problem.limits, problem.period_s.clone());
    // By resource and its capacity: the times at which its use changes.
    let mut changes: BTreeMap<_, Vec<(i64, i64)>> = BTreeMap::new();
    for row in &choice.contacts {
        let (antenna_count, channel_count, is_robot) = match row.node_a.0 < FIRST_STATION {
            true => (1, limits.robot_channels, true),
            false => (limits.station_antennas, limits.feeder_channels, false),
        };
        for (resource, end_s) in [
            (([row.node_a; 2], is_robot, antenna_count), row.end_s + limits.slew_s),
            (([row.node_b; 2], is_robot, channel_count), row.end_s),
            (([row.node_a, row.node_b], is_robot, 1), row.end_s),
        ] {
            changes.entry(resource).or_default().extend([(row.start_s as i64, 1), (end_s as i64, -1)]);
        }
    }
    for (resource, mut changes) in changes {
        changes.sort_unstable();
        let peak =
            changes.iter().fold((0, 0), |(count, peak), (_, change)| (count + change, peak.max(count + change))).1;
        assert!(peak <= resource.2 as i64, "{resource:?}: {peak}, {limits:?}");
    }
    for site in problem.robots.iter().chain(problem.stations) {
        let (rows, windows) = (list_rows(&choice.contacts, site.node.0), list_rows(problem.windows, site.node.0));
        for row in &rows {
            let contains_row = |window: &ContactRow| {
                window.node_b == row.node_b && window.start_s <= row.start_s && row.end_s <= window.end_s
            };
            assert!(
                windows.iter().any(contains_row)
                    && row.end_s - row.start_s >= limits.min_contact_s
                    && row.start_s >= first_s,
                "{row:?}"
            );
        }
        if site.node.0 >= FIRST_STATION {
            continue;
        }
        assert!(sum_air_time_s(&rows, first_s..last_s) <= limits.robot_duty_cycle * (last_s - first_s));
        let bursts = rows.iter().map(|row| (row.start_s..row.start_s + 6.0 * HOUR_S, 1.35));
        for (period_s, factor) in bursts.chain([(first_s.midpoint(last_s)..last_s, 1.08)]) {
            let max_s = (factor * limits.robot_duty_cycle * (period_s.end - period_s.start)).max(limits.min_contact_s);
            assert!(sum_air_time_s(&rows, period_s.clone()) <= max_s, "{site:?}: {period_s:?}, {limits:?}");
        }
        let ends_s = std::iter::once(first_s).chain(rows.iter().map(|row| row.end_s));
        let has_long_gap = ends_s.zip(rows.iter().map(|row| row.start_s).chain([last_s])).any(|(end_s, start_s)| {
            let mut usable = windows
                .iter()
                .map(|window| window.start_s.max(first_s)..window.end_s)
                .filter(|period_s| period_s.end - period_s.start >= limits.min_contact_s);
            start_s - end_s > limits.max_gap_s && usable.any(|period_s| (end_s..start_s).contains(&period_s.start))
        });
        assert_eq!(has_long_gap, choice.long_gaps.iter().any(|gap| gap.robot == site.node));
    }
}

#[test]
fn random_plans_and_their_revisions_keep_every_limit() {
    for seed in 0..16 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut survey = Survey { satellite_count: [2, 12, 30, 60][seed as usize % 4], ..Survey::new() };
        survey.beam = (seed >= 12).then_some(Beam { down_bps: 1_000_000, is_multicast: seed % 3 == 0 });
        survey.limits = Limits {
            robot_duty_cycle: [0.1, 0.222, 0.222, 0.5, 1.0][random.random_range(0..5)],
            robot_channels: [4, 12, 180][seed as usize % 3],
            feeder_channels: random.random_range(1..3),
            station_antennas: random.random_range(1..3),
            slew_s: [0.0, 60.0][random.random_range(0..2)],
            ..survey.limits
        };
        let duration_s = f64::from(random.random_range(2..20)) * HOUR_S;
        let first = survey.choose_checked(0.0..duration_s, &[]);
        for robot in survey.robots.iter_mut().step_by(3) {
            robot.location += Point::new(0.0, random.random_range(-4.0..4.0));
        }
        let revised = survey.choose_checked(4000.0..duration_s + 4000.0, &first.contacts);
        let has_spare_channels = survey.limits.robot_channels >= survey.robots.len();
        assert!(
            !has_spare_channels || first.long_gaps.len() + revised.long_gaps.len() == 0,
            "seed {seed}: {duration_s} s, {:?}",
            survey.limits
        );
    }
}

#[test]
fn neighbors_share_the_passes_of_few_satellites_and_use_their_air_time() {
    let survey = Survey::new();
    let choice = survey.choose_checked(0.0..DAY_S, &[]);
    assert_eq!((choice.groups.len(), choice.long_gaps.len()), (2, 0));
    for group in &choice.groups {
        let leader_rows = list_rows(&choice.contacts, group.robots[0].0);
        for robot in &group.robots {
            let rows = list_rows(&choice.contacts, robot.0);
            assert_eq!(robot.0 / DISTRICT_SIZE, group.robots[0].0 / DISTRICT_SIZE);
            assert!(
                compute_shared_share(&rows, &leader_rows) > 0.9 && sum_air_time_s(&rows, 0.0..DAY_S) > 0.219 * DAY_S
            );
        }
        assert!(
            group.main_satellite_count <= 16 && group.surviving_share > 0.55 && group.worst_outage_s < 5.0 * HOUR_S,
            "{group:?}"
        );
        assert!((300.0..1800.0).contains(&group.save_latency_s.unwrap()), "{group:?}");
    }
    // Stations prefer the satellites that serve robots, and neglect none.
    let mut feeder_times_s = [Vec::new(), Vec::new()];
    for satellite in FIRST_SATELLITE.0..FIRST_SATELLITE.0 + 60 {
        let (robot_rows, feeders): (Vec<_>, Vec<_>) =
            list_rows(&choice.contacts, satellite).into_iter().partition(|row| row.node_a.0 < FIRST_STATION);
        assert!(!feeders.is_empty(), "satellite {satellite}");
        feeder_times_s[usize::from(!robot_rows.is_empty())].push(sum_air_time_s(&feeders, 0.0..DAY_S));
    }
    let [idle_s, busy_s] = feeder_times_s.map(|times_s| times_s.iter().sum::<f64>() / times_s.len() as f64);
    assert!(busy_s > 3.0 * idle_s, "{busy_s}, {idle_s}");
}

/// One district of 48 robots, 5 km apart, whose contacts have 2 Mbit/s.
fn create_dense_survey(beam: Option<Beam>) -> Survey {
    let locate_robot =
        |index: u16| locate_district(0) + Point::new(0.13 * f64::from(index / 6), 0.045 * f64::from(index % 6));
    let robots = (0..48).map(|index| Site { node: NodeId(index), location: locate_robot(index) }).collect();
    Survey { robots, beam, ..Survey::new() }
}

/// Returns for how long satellites have any robot, in total.
fn sum_busy_time_s(choice: &Choice) -> usize {
    let passes = choice.contacts.iter().filter(|row| row.node_a.0 < FIRST_STATION);
    let seconds = passes.flat_map(|row| (row.start_s as i32..row.end_s as i32).map(|time_s| (row.node_b, time_s)));
    seconds.collect::<FxHashSet<_>>().len()
}

#[test]
fn narrow_beams_spread_robots_over_satellites_and_multicast_less_so() {
    let choose = |beam| create_dense_survey(beam).choose_checked(0.0..DAY_S / 2.0, &[]);
    let [unicast, multicast, wide] = [(13_500_000, false), (13_500_000, true), (1_000_000_000, false)]
        .map(|(down_bps, is_multicast)| choose(Some(Beam { down_bps, is_multicast })));
    let independent = choose(None);
    assert_eq!([&independent, &wide].map(|choice| choice.groups.len()), [1, 1]);
    assert!((2..unicast.groups.len()).contains(&multicast.groups.len()), "{:?}", multicast.groups);
    // Groups that took their passes without regard to each other would overlap in a fifth of them.
    let busy_factor = sum_busy_time_s(&unicast) as f64 / sum_busy_time_s(&independent) as f64;
    assert!(busy_factor > 0.9 * unicast.groups.len() as f64, "{busy_factor} for {} groups", unicast.groups.len());
    assert!(unicast.groups.iter().all(|group| group.min_duty_cycle > 0.21 && group.shared_share > 0.9));
}

#[test]
fn revision_under_beams_keeps_the_contacts() {
    let survey = create_dense_survey(Some(Beam { down_bps: 4_000_000, is_multicast: false }));
    let first = survey.choose_checked(0.0..DAY_S, &[]);
    let revised = survey.choose_checked(0.0..DAY_S, &first.contacts);
    assert_eq!(revised.contacts, first.contacts);
}

#[test]
fn plans_of_a_few_hours_use_their_air_time() {
    for hour_count in [2.0, 3.0, 6.0] {
        let groups = Survey::new().choose_checked(0.0..hour_count * HOUR_S, &[]).groups;
        assert!(groups.iter().all(|group| group.mean_duty_cycle > 0.21), "{hour_count}: {groups:?}");
    }
}

#[test]
fn scarce_channels_are_shared_among_all_robots() {
    let mut survey = Survey::new();
    survey.limits.robot_channels = 1;
    survey.robots.truncate(12);
    let choice = survey.choose_checked(0.0..6.0 * HOUR_S, &[]);
    assert!(choice.lacks_channels && choice.long_gaps.is_empty(), "{:?}", choice.long_gaps);
    assert!(
        choice.groups.iter().all(|group| group.min_duty_cycle > 0.65 * group.mean_duty_cycle),
        "{:?}",
        choice.groups
    );
    let revised = survey.choose_checked(HOUR_S..7.0 * HOUR_S, &choice.contacts);
    let coming: Vec<_> = choice.contacts.iter().filter(|row| row.start_s >= HOUR_S).collect();
    assert!(coming.iter().filter(|row| revised.contacts.contains(row)).count() * 100 >= coming.len() * 95);
}

#[test]
fn moving_a_robot_changes_only_its_own_contacts_and_keeps_those_that_work() {
    let mut survey = Survey::new();
    let original = survey.choose_checked(0.0..DAY_S, &[]).contacts;
    assert!(survey.choose_checked(0.0..DAY_S, &original).contacts == original);
    let list_others =
        |rows: &[ContactRow]| -> Vec<_> { rows.iter().copied().filter(|row| !row.has_node(NodeId(7))).collect() };
    // By 55 km, by 550 km, and to the other pole.
    for (latitude, min_kept_share) in [(70.2, 0.95), (65.7, 0.6), (-78.0, 0.0)] {
        survey.robots[7].location.set_y(latitude);
        let revised = survey.choose_checked(0.0..DAY_S, &original).contacts;
        assert!(list_others(&revised) == list_others(&original), "{latitude}");
        let kept_share = compute_shared_share(&list_rows(&original, 7), &list_rows(&revised, 7));
        let duty_cycle = sum_air_time_s(&list_rows(&revised, 7), 0.0..DAY_S) / DAY_S;
        assert!(kept_share >= min_kept_share && duty_cycle > 0.21, "{latitude}: {kept_share}, {duty_cycle}");
    }
}

#[test]
fn robots_that_arrive_join_the_group_and_still_link_on_the_old_plan() {
    let mut survey = Survey::new();
    // Districts 450 km apart see mostly the same passes. The channels keep them in two groups.
    survey.limits.robot_channels = 14;
    survey.robots[10..].iter_mut().for_each(|robot| robot.location -= Point::new(18.0, 0.0));
    let original = survey.choose_checked(0.0..DAY_S, &[]).contacts;
    survey.robots[7].location = survey.robots[15].location;
    survey.robots.push(Site { node: NodeId(20), location: survey.robots[12].location });
    survey.robots.remove(4);
    let revised = survey.choose_checked(0.0..DAY_S, &original).contacts;

    assert!(original.iter().all(|row| [4, 7].contains(&row.node_a.0) || revised.contains(row)));
    assert!(compute_shared_share(&list_rows(&revised, 20), &list_rows(&revised, 12)) > 0.9);
    let (early, late): (Vec<_>, Vec<_>) =
        list_rows(&revised, 7).into_iter().partition(|row| row.start_s < 6.0 * HOUR_S);
    assert!(compute_shared_share(&early, &list_rows(&original, 7)) > 0.6);
    assert!(compute_shared_share(&late, &list_rows(&revised, 15)) > 0.8);
    for start_s in [6.0, 12.0, 18.0].map(|hours| hours * HOUR_S) {
        let rows: Vec<_> =
            late.iter().copied().filter(|row| (start_s..start_s + 6.0 * HOUR_S).contains(&row.start_s)).collect();
        assert!(compute_shared_share(&rows, &list_rows(&original, 7)) > 0.03, "{start_s}");
    }
}

#[test]
fn scattered_plan_is_regrouped_after_the_notice() {
    let mut survey = Survey::new();
    let robots = std::mem::take(&mut survey.robots);
    let mut scattered = Vec::new();
    for robot in &robots[..3] {
        survey.robots = vec![*robot];
        survey.lost_satellites = (0..60)
            .filter(|index| index / 6 % 3 != robot.node.0)
            .map(|index| NodeId(FIRST_SATELLITE.0 + index))
            .collect();
        scattered.extend(list_rows(&survey.choose_checked(0.0..DAY_S, &[]).contacts, robot.node.0));
    }
    assert_eq!(compute_shared_share(&list_rows(&scattered, 0), &list_rows(&scattered, 1)), 0.0);
    let mut revised =
        Survey { robots: robots[..3].to_vec(), ..Survey::new() }.choose_checked(0.0..DAY_S, &scattered).contacts;
    assert!(scattered.iter().all(|row| row.start_s >= 6.0 * HOUR_S || revised.contains(row)));
    revised.retain(|row| row.start_s >= 6.0 * HOUR_S);
    assert!(compute_shared_share(&list_rows(&revised, 0), &list_rows(&revised, 1)) > 0.75);
}

#[test]
fn revision_replaces_the_passes_of_lost_satellites() {
    let mut survey = Survey::new();
    let original = survey.choose_checked(0.0..DAY_S, &[]).contacts;
    survey.lost_satellites = list_rows(&original, 0).iter().map(|row| row.node_b).take(4).collect();
    let revised = survey.choose_checked(0.0..DAY_S, &original);
    let surviving: Vec<_> = original.iter().filter(|row| !survey.lost_satellites.contains(&row.node_b)).collect();
    let kept_count = surviving.iter().filter(|row| revised.contacts.contains(row)).count();
    // The others are shortened, to keep the duty cycle.
    assert!(
        surviving.iter().all(|row| compute_shared_share(&[**row], &list_rows(&revised.contacts, row.node_a.0)) > 0.4)
    );
    assert!(kept_count * 100 >= surviving.len() * 97, "{kept_count} of {}", surviving.len());
    assert!(revised.long_gaps.is_empty());
    assert!(
        revised.groups.iter().all(|group| group.min_duty_cycle > 0.215 && group.shared_share > 0.9),
        "{:?}",
        revised.groups
    );
}

#[test]
fn later_plan_continues_the_previous_one_on_the_same_satellites() {
    let survey = Survey::new();
    let previous = survey.choose_checked(0.0..DAY_S, &[]).contacts;
    let next = survey.choose_checked(0.5 * DAY_S..1.5 * DAY_S, &previous);
    assert!(previous.iter().filter(|row| row.start_s >= 0.5 * DAY_S).all(|row| next.contacts.contains(row)));
    assert!(next.long_gaps.is_empty());
    assert!(
        next.groups.iter().all(|group| group.min_duty_cycle > 0.215 && group.main_satellite_count <= 16),
        "{:?}",
        next.groups
    );
}

#[test]
fn spliced_revisions_keep_the_limits_on_air_time_and_antennas() {
    let mut survey = Survey::new();
    let (mut previous, mut spliced) = (Vec::new(), Vec::new());
    for start_s in [0.0, 0.25 * DAY_S, 0.5 * DAY_S, 0.75 * DAY_S] {
        previous = survey.choose_checked(start_s..DAY_S, &previous).contacts;
        // A contact that is open at a revision runs to its end.
        spliced.retain(|row: &ContactRow| row.start_s < start_s);
        let is_open = |new: &&ContactRow| {
            spliced.iter().any(|row| (row.node_a, row.node_b) == (new.node_a, new.node_b) && new.start_s < row.end_s)
        };
        spliced.extend(Vec::from_iter(previous.iter().filter(|new| !is_open(new))));
        survey.robots.iter_mut().for_each(|robot| robot.location += Point::new(1.0, 0.3));
    }
    for site in survey.robots.iter().chain(&survey.stations) {
        for pair in list_rows(&spliced, site.node.0).windows(2) {
            assert!(pair[0].end_s + survey.limits.slew_s <= pair[1].start_s, "{pair:?}");
        }
    }
    let duty_cycle = survey.limits.robot_duty_cycle;
    for rows in survey.robots.iter().map(|robot| list_rows(&spliced, robot.node.0)) {
        let share = sum_air_time_s(&rows, 0.0..DAY_S) / (duty_cycle * DAY_S);
        assert!((0.95..=1.0).contains(&share), "{share} of the air time");
        for burst_s in rows.iter().map(|row| row.start_s..row.start_s + 6.0 * HOUR_S) {
            assert!(sum_air_time_s(&rows, burst_s.clone()) <= 1.35 * duty_cycle * 6.0 * HOUR_S, "{burst_s:?}");
        }
    }
}

#[test]
fn satellite_that_is_always_visible_gets_even_robot_contacts_and_one_feeder_contact() {
    let survey = Survey::new();
    let build_window = |node| ContactRow {
        end_s: DAY_S,
        node_a: NodeId(node),
        node_b: FIRST_SATELLITE,
        ..ContactRow::from_rates(2.0, 2.0)
    };
    let windows = [0, 1, FIRST_STATION].map(build_window);
    let problem = Problem::new([&survey.robots[..2], &survey.stations[..1]], &windows, 0.0..DAY_S, survey.limits);
    let choice = choose_plan(&problem).unwrap();
    check_limits(&problem, &choice);
    assert!(choice.long_gaps.is_empty() && choice.groups[0].min_duty_cycle > 0.219, "{:?}", choice.groups);
    assert_eq!(list_rows(&choice.contacts, FIRST_STATION), [windows[2]]);
}

/// Each of `antenna_count` antennas is finishing a contact at a revision, while other satellites are visible.
/// Returns how many contacts the station has at once.
fn count_contacts_after_revision(antenna_count: u16) -> usize {
    let survey = Survey::new();
    let build_row = |satellite_index, start_s, end_s| ContactRow {
        start_s,
        end_s,
        node_a: NodeId(FIRST_STATION),
        node_b: NodeId(FIRST_SATELLITE.0 + satellite_index),
        ..ContactRow::from_rates(2.0, 2.0)
    };
    let finished_s = 1000.0 + survey.limits.min_contact_s / 2.0;
    let previous = Vec::from_iter((0..antenna_count).map(|index| build_row(index, 500.0, finished_s)));
    let mut windows = previous.clone();
    windows.extend((antenna_count..2 * antenna_count).map(|index| build_row(index, 900.0, 1800.0)));
    windows.push(ContactRow { node_a: NodeId(0), ..build_row(antenna_count, 2000.0, 2600.0) });
    let limits = Limits { station_antennas: antenna_count.into(), ..survey.limits };
    let problem = Problem::new([&survey.robots[..1], &survey.stations[..1]], &windows, 1000.0..HOUR_S, limits);
    let mut rows =
        list_rows(&choose_plan(&Problem { previous: &previous, ..problem }).unwrap().contacts, FIRST_STATION);
    assert_eq!(rows.len(), previous.len(), "{rows:?}");
    rows.extend(&previous);
    let count_open = |time_s| rows.iter().filter(|row| (row.start_s..row.end_s).contains(&time_s)).count();
    rows.iter().map(|row| count_open(row.start_s)).max().unwrap()
}

#[test]
fn revision_waits_for_the_finishing_contact_of_one_antenna() {
    assert_eq!(count_contacts_after_revision(1), 1);
}

#[test]
fn revision_waits_for_the_finishing_contacts_of_several_antennas() {
    assert_eq!(count_contacts_after_revision(2), 2, "the revision has overbooked two antennas");
}

#[test]
fn revision_waits_for_the_finishing_contacts_on_the_channels_of_a_satellite() {
    let survey = Survey::new();
    let limits = Limits { robot_channels: 2, feeder_channels: 2, ..survey.limits };
    for first_site in [0, FIRST_STATION] {
        let build_row = |site_index, start_s, end_s| ContactRow {
            start_s,
            end_s,
            node_a: NodeId(first_site + site_index),
            node_b: FIRST_SATELLITE,
            ..ContactRow::from_rates(2.0, 2.0)
        };
        let finished_s = 1000.0 + limits.min_contact_s / 2.0;
        let previous = [0, 1].map(|index| build_row(index, 500.0, finished_s));
        let mut windows = Vec::from(previous);
        windows.push(build_row(2, 900.0, finished_s + limits.min_contact_s + 50.0));
        let problem = Problem::new([&survey.robots[..3], &survey.stations[..3]], &windows, 1000.0..HOUR_S, limits);
        let contacts = choose_plan(&Problem { previous: &previous, ..problem }).unwrap().contacts;
        assert!(matches!(contacts[..], [row] if row.start_s >= finished_s), "{contacts:?}");
    }
}
