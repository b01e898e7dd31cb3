//! An SVG picture of a chosen plan: a map of the groups, the first hours' contacts, and the load on channels.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use cairn_model::fleet::NodeId;
use geo::{Bearing, Distance, Haversine};
use plotters::coord::Shift;
use plotters::prelude::*;

use super::{Choice, Problem};

const WIDTH: u32 = 1400;
const MAP_SIZE: u32 = 520;
const ROW_HEIGHT: u32 = 18;
const TIMELINE_HOURS: f64 = 12.0;
const TITLE_FONT: (&str, u32) = ("sans-serif", 20);
const LABEL_FONT: (&str, u32) = ("sans-serif", 15);
const GREY: HSLColor = HSLColor(0.0, 0.0, 0.7);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

/// A contact with a satellite, with times in hours from the plan's start.
struct Bar {
    /// The groups come first, and then the stations.
    row: usize,
    satellite: NodeId,
    hours: Range<f64>,
}

/// Steps of the golden ratio keep the hues of any number of groups apart.
fn get_color(group_index: usize) -> HSLColor {
    HSLColor((0.58 + group_index as f64 * 0.618).fract(), 0.7, [0.42, 0.55][group_index / 5 % 2])
}

/// `names` is indexed by [`NodeId`].
pub fn draw_plan(problem: &Problem<'_>, choice: &Choice, names: &[String]) -> Result<String> {
    let groups =
        choice.groups.iter().enumerate().flat_map(|(row, group)| group.robots.iter().map(move |robot| (*robot, row)));
    let rows: BTreeMap<_, _> =
        groups.chain(problem.stations.iter().map(|station| station.node).zip(choice.groups.len()..)).collect();
    let to_hours = |time_s: f64| (time_s - problem.period_s.start) / 3600.0;
    let bars = choice.contacts.iter().filter_map(|contact| {
        let satellite = [contact.node_a, contact.node_b].into_iter().find(|node| !rows.contains_key(node))?;
        Some(Bar {
            row: rows[&contact.get_peer(satellite)],
            satellite,
            hours: to_hours(contact.start_s)..to_hours(contact.end_s),
        })
    });
    let bars: Vec<_> = bars.collect();
    let group_labels = (1..=choice.groups.len()).map(|number| format!("group {number}"));
    let labels: Vec<_> =
        group_labels.chain(problem.stations.iter().map(|station| names[station.node.index()].clone())).collect();
    let hour_count = to_hours(problem.period_s.end);

    let mut text = String::new();
    {
        let page = SVGBackend::with_string(&mut text, (WIDTH, MAP_SIZE + 100 + ROW_HEIGHT * labels.len() as u32))
            .into_drawing_area();
        page.fill(&WHITE)?;
        let (top, bottom) = page.split_vertically(MAP_SIZE);
        let (left, right) = top.split_horizontally(MAP_SIZE);
        draw_map(&left, problem, choice)?;
        draw_channel_load(
            &right,
            bars.iter().filter(|bar| bar.row < choice.groups.len()),
            hour_count,
            problem.limits.robot_channels,
        )?;
        draw_timeline(&bottom, &bars, &labels, choice.groups.len(), hour_count.min(TIMELINE_HOURS))?;
        page.present()?;
    }
    Ok(text)
}

fn draw_map(area: &Area<'_>, problem: &Problem<'_>, choice: &Choice) -> Result<()> {
    let locations: BTreeMap<_, _> = problem.robots.iter().map(|robot| (robot.node, robot.location)).collect();
    let Some(origin) = choice.groups.first().map(|group| locations[&group.robots[0]]) else { return Ok(()) };
    let project_robot = |robot: &NodeId| {
        let (sine, cosine) = Haversine.bearing(origin, locations[robot]).to_radians().sin_cos();
        let distance_km = Haversine.distance(origin, locations[robot]) / 1000.0;
        [distance_km * sine, distance_km * cosine]
    };
    let bounds = [0, 1].map(|axis| {
        [f64::min, f64::max].map(|select| locations.keys().map(|robot| project_robot(robot)[axis]).fold(0.0, select))
    });
    let radius_km = bounds.iter().map(|[low, high]| 0.55 * (high - low)).fold(10.0, f64::max);
    let [east_km, north_km] = bounds.map(|[low, high]| low.midpoint(high) - radius_km..low.midpoint(high) + radius_km);
    let mut chart = create_chart(area, "Robots by group").build_cartesian_2d(east_km, north_km)?;
    let format_km = |distance_km: &f64| format!("{distance_km:.0}");
    chart
        .configure_mesh()
        .disable_mesh()
        .label_style(LABEL_FONT)
        .x_label_formatter(&format_km)
        .y_label_formatter(&format_km)
        .x_desc(format!("km east of latitude {:.1}, longitude {:.1}", origin.y(), origin.x()))
        .y_desc("km north")
        .draw()?;
    for (index, group) in choice.groups.iter().enumerate() {
        chart.draw_series(
            group
                .robots
                .iter()
                .map(|robot| Circle::new(project_robot(robot).into(), 3, get_color(index).mix(0.7).filled())),
        )?;
    }
    let numbers = choice.groups.iter().zip(1..);
    chart.draw_series(numbers.map(|(group, number)| {
        Text::new(format!("{number}"), project_robot(&group.robots[0]).into(), ("sans-serif", 26))
    }))?;
    Ok(())
}

fn create_chart<'a, 'b>(area: &'a Area<'b>, title: &str) -> ChartBuilder<'a, 'static, SVGBackend<'b>> {
    let mut builder = ChartBuilder::on(area);
    builder.caption(title, TITLE_FONT).margin(14).x_label_area_size(40).y_label_area_size(66);
    builder
}

fn draw_channel_load<'a>(
    area: &Area<'_>,
    bars: impl Iterator<Item = &'a Bar>,
    hour_count: f64,
    channel_count: usize,
) -> Result<()> {
    let mut events: Vec<_> =
        bars.flat_map(|bar| [(bar.hours.start, 1, bar.satellite), (bar.hours.end, -1, bar.satellite)]).collect();
    events.sort_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
    let (mut loads, mut peaks) = (BTreeMap::new(), vec![0; hour_count as usize + 1]);
    for (hour, change, satellite) in events {
        let load = loads.entry(satellite).or_insert(0);
        *load += change;
        peaks[hour as usize] = peaks[hour as usize].max(*load);
    }
    let title = format!("Most robots on one satellite in each hour (limit {channel_count})");
    let max_load = peaks.iter().fold(1, |highest, peak| highest.max(*peak));
    let mut chart = create_chart(area, &title).build_cartesian_2d(0.0..hour_count, 0..max_load + max_load / 10 + 1)?;
    chart.configure_mesh().disable_mesh().label_style(LABEL_FONT).x_desc("hours").draw()?;
    let columns = peaks.into_iter().zip((0..).map(f64::from));
    chart.draw_series(
        columns.map(|(peak, hour)| Rectangle::new([(hour, 0), (hour_count.min(hour + 1.0), peak)], GREY.filled())),
    )?;
    Ok(())
}

fn draw_timeline(area: &Area<'_>, bars: &[Bar], labels: &[String], group_count: usize, hour_count: f64) -> Result<()> {
    let mut contact_counts: BTreeMap<NodeId, BTreeMap<usize, usize>> = BTreeMap::new();
    for bar in bars.iter().filter(|bar| bar.row < group_count) {
        *contact_counts.entry(bar.satellite).or_default().entry(bar.row).or_default() += 1;
    }
    // By row and satellite: each pass, and the number of contacts in it.
    let mut passes: BTreeMap<_, Vec<(Range<f64>, u32)>> = BTreeMap::new();
    let mut largest_counts = vec![1; labels.len()];
    for bar in bars.iter().take_while(|bar| bar.hours.start < hour_count) {
        let own = passes.entry((bar.row, bar.satellite)).or_default();
        match own.last_mut().filter(|(hours, _)| bar.hours.start < hours.end) {
            Some((hours, count)) => {
                (hours.end, *count) = (hours.end.max(bar.hours.end), *count + 1);
                largest_counts[bar.row] = largest_counts[bar.row].max(*count);
            }
            None => own.push((bar.hours.clone(), 1)),
        }
    }
    let title =
        "First passes. Pale: only part of the group. A station's pass has the colour of its satellite's main group.";
    let mut chart = create_chart(area, title)
        .y_label_area_size(110)
        .build_cartesian_2d(0.0..hour_count, 0.5 - labels.len() as f64..0.5)?;
    let format_row = |height: &f64| {
        labels.get(-height.round() as usize).filter(|_| height.fract() == 0.0).cloned().unwrap_or_default()
    };
    chart
        .configure_mesh()
        .disable_mesh()
        .label_style(LABEL_FONT)
        .x_desc("hours")
        .y_labels(labels.len() + 1)
        .y_label_formatter(&format_row)
        .draw()?;
    for ((row, satellite), own) in passes {
        let main_group =
            contact_counts.get(&satellite).and_then(|counts| counts.iter().max_by_key(|(_, count)| **count));
        let color =
            if row < group_count { get_color(row) } else { main_group.map_or(GREY, |(index, _)| get_color(*index)) };
        chart.draw_series(own.into_iter().map(|(hours, count)| {
            let style = color.mix(0.1 + 0.9 * f64::from(count) / f64::from(largest_counts[row])).filled();
            Rectangle::new([(hours.start, 0.4 - row as f64), (hours.end.min(hour_count), -0.4 - row as f64)], style)
        }))?;
    }
    Ok(())
}
