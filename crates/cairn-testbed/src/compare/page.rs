//! The sections of the comparison page. `html!` escapes every interpolated string.

use anyhow::Result;
use cairn_operator::nodes::ROLES;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::prelude::IntoLogRange;
use serde_json::Value;

use super::charts::{Bar, Segment, Series, render_bars, render_legend, render_lines};
use super::{ComparedRun, Comparison};
use crate::check::Promise;
use crate::run::{Analysis, Cause, NoticeGroup, RecallAnalysis, format_hours, format_share};

pub(super) const GENERATOR_TAG: &str = r#"<meta name="generator" content="cairn compare">"#;

const RUN_COLOURS: [u32; 7] = [0x0072b2, 0x999999, 0xd55e00, 0x009e73, 0xcc79a7, 0xe69f00, 0x56b4e9];
/// Indexed by [`Cause`].
const CAUSE_COLOURS: [u32; Cause::ALL.len()] = [
    0x555555, 0x8c564b, 0x6a3d9a, 0xcab2d6, 0xe31a1c, 0xfdbf6f, 0xa6cee3, 0xff7f00, 0xb2df8a, 0x1f78b4, 0x33a02c,
    0xf781bf,
];
const CEILINGS: [(&str, u32); 2] = [("ceiling set by the schedule", 0x111111), ("ceiling with link volumes", 0xe69f00)];

/// A label and a key of `report.json`.
const TABLE_FIGURES: [(&str, &str); 12] = [
    ("Entry recall", "entry_recall"),
    ("Tail recall", "tail_recall"),
    ("Weighted recall", "weighted_recall"),
    ("Recall with notice", "announced_recall"),
    ("Recall without notice", "unannounced_recall"),
    ("Hazard recall", "hazard_recall"),
    ("Save latency p50", "save_latency_p50_s"),
    ("Save latency p99", "save_latency_p99_s"),
    ("First payload, worst", "first_payload_max_s"),
    ("Duplicate share", "duplicate_share"),
    ("Refused puts", "refused_count"),
    ("Saved share", "saved_share"),
];

pub fn render_page(comparison: &Comparison<'_>) -> Result<String> {
    let (scenario, runs) = (comparison.scenario, &comparison.runs[..]);
    let hours = scenario.settings.duration_s / 3600.0;
    let run_legend = render_legend(iter_coloured(runs).map(|(run, colour)| (run.label.clone(), colour)));
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                (PreEscaped(GENERATOR_TAG))
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { "Policies on " (scenario.settings.name) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { "Policies on " (scenario.settings.name) }
                p {
                    @for (name, role) in ROLES { (scenario.iter_role(role).count()) " " (name) "s, " }
                    (format!("{} observations in {hours:.1} hours.", scenario.observations.len()))
                }
                h2 { "Entry recall" }
                p { "The share of the other robots' value that was on board when a robot entered an area." }
                (render_bars(iter_coloured(runs).filter_map(|(run, colour)| {
                    let recall = run.report.get_figure("entry_recall")?;
                    Some(create_recall_bar(comparison, run, colour, recall, run.get_overall()))
                })))
                (render_legend(CEILINGS.map(|(label, colour)| (label.to_owned(), colour))))
                h2 { "Figures and guards" }
                (render_figure_table(comparison))
                h2 { "Missed value by cause" }
                p { "By the furthest step that an observation reached. A run's causes sum to 1 minus its recall." }
                (render_causes(runs))
                h2 { "Recall by notice" }
                p { "Notice is the time from the declaration of an intent to the entry." }
                div.panels { (render_notice_groups(comparison)) }
                h2 { "Save latency" }
                p { "From capture to the second station, for the captures of the first half of the run." }
                div.panels { (render_save_latency(runs)?) }
                (run_legend)
                h2 { "Store fill" }
                p { "The mean share of a node's capacity that is in use." }
                div.panels.narrow { @for (role_name, _) in ROLES { (render_store_fill(runs, role_name, hours)?) } }
                (run_legend)
            }
        }
    };
    Ok(page.into_string())
}

fn iter_coloured(runs: &[ComparedRun]) -> impl Iterator<Item = (&ComparedRun, u32)> {
    runs.iter().zip(RUN_COLOURS.into_iter().cycle())
}

fn create_recall_bar(
    comparison: &Comparison<'_>,
    run: &ComparedRun,
    colour: u32,
    recall: f64,
    analysis: Option<&RecallAnalysis>,
) -> Bar {
    let ceilings = analysis.into_iter().flat_map(|analysis| [analysis.schedule_ceiling, analysis.volume_ceiling]);
    let markers = ceilings.zip(CEILINGS).map(|(share, (label, colour))| Segment { label: label.into(), colour, share });
    let suffix = if comparison.list_failed_guards(run).is_empty() { "" } else { " (fails a guard)" };
    let segments = vec![Segment { label: "recall".into(), colour, share: recall }];
    Bar { label: format!("{}{suffix}", run.label), segments, markers: markers.collect() }
}

fn render_table(runs: &[ComparedRun], rows: Markup) -> Markup {
    html! { div.scroll { table { tr { td {} @for run in runs { th scope="col" { (run.label) } } } (rows) } } }
}

fn render_row<T: maud::Render>(runs: &[ComparedRun], label: &str, render_cell: impl Fn(&ComparedRun) -> T) -> Markup {
    html! { tr { th scope="row" { (label) } @for run in runs { td { (render_cell(run)) } } } }
}

fn render_figure_table(comparison: &Comparison<'_>) -> Markup {
    let (runs, min_ratio) = (&comparison.runs[..], comparison.get_min_saved_ratio());
    let render_verdict = |text: &str, has_failed: bool| html! { span.failed[has_failed] { (text) } };
    let render_analysis_row = |label, format_cell: fn(&Analysis) -> String| {
        render_row(runs, label, |run| run.report.analysis.as_ref().map_or(format_share(None), format_cell))
    };
    let rows = html! {
        (render_row(runs, "Guards", |run| {
            render_verdict(&comparison.describe_guards(run), !comparison.list_failed_guards(run).is_empty())
        }))
        (render_row(runs, "Ceiling set by the schedule", |run| {
            format_share(run.get_overall().map(|overall| overall.schedule_ceiling))
        }))
        (render_row(runs, "Ceiling with link volumes", |run| {
            format_share(run.get_overall().map(|overall| overall.volume_ceiling))
        }))
        @for (label, key) in TABLE_FIGURES { (render_row(runs, label, |run| run.report.format_figure(key))) }
        (render_row(runs, &format!("Saved share over archive-only's (at least {min_ratio:.2})"), |run| {
            let ratio = comparison.compute_saved_ratio(run);
            render_verdict(&format_share(ratio), ratio.is_some_and(|ratio| ratio < min_ratio))
        }))
        @for promise in Promise::ALL {
            (render_row(runs, &promise.format_title(), |run| {
                let verdict = &run.report.verdicts.promises[&promise];
                render_verdict(verdict.get_label(), !verdict.is_kept())
            }))
        }
        @for (kind, key) in runs.iter().take(1).flat_map(|run| run.report.iter_kind_keys()) {
            (render_row(runs, &format!("Recall of {kind}"), |run| run.report.format_figure(key)))
        }
        (render_analysis_row("Share of downlink unused", |analysis| format_share(analysis.unused_downlink_share)))
        (render_analysis_row("Share of station uplink unused", |analysis| {
            format_share(analysis.unused_station_uplink_share)
        }))
        (render_analysis_row("Half of the satellites full", |analysis| {
            format_hours(analysis.store_fill.median_satellite_full_hours)
        }))
    };
    render_table(runs, rows)
}

fn render_causes(runs: &[ComparedRun]) -> Markup {
    let get_share = |run: &ComparedRun, cause: &Cause| run.get_overall()?.missed.get(cause).copied();
    let bars = runs.iter().filter_map(|run| {
        let to_segment = |(cause, share): (&Cause, &f64)| Segment {
            label: cause.to_string(),
            colour: CAUSE_COLOURS[*cause as usize],
            share: *share,
        };
        let segments = run.get_overall()?.missed.iter().map(to_segment).collect();
        Some(Bar { label: run.label.clone(), segments, ..Bar::default() })
    });
    html! {
        (render_bars(bars))
        (render_legend(Cause::ALL.iter().map(Cause::to_string).zip(CAUSE_COLOURS)))
        (render_table(runs, html! {
            @for cause in &Cause::ALL {
                (render_row(runs, &cause.to_string(), |run| format_share(get_share(run, cause))))
            }
        }))
    }
}

fn render_notice_groups(comparison: &Comparison<'_>) -> Markup {
    let mut groups: Vec<(&NoticeGroup, &ComparedRun, u32)> = Vec::new();
    for (run, colour) in iter_coloured(&comparison.runs) {
        let own_groups = run.report.analysis.iter().flat_map(|analysis| &analysis.by_notice);
        groups.extend(own_groups.map(|group| (group, run, colour)));
    }
    groups.sort_by_key(|(group, ..)| group.min_notice_s.map(|notice_s| notice_s as u64));
    let describe_group = |group: &NoticeGroup| match (group.min_notice_s, group.max_notice_s) {
        (None, _) => "No notice".to_owned(),
        (Some(min_s), None) => format!("{} h or more", min_s / 3600.0),
        (Some(min_s), Some(max_s)) => format!("{} to {} h", min_s / 3600.0, max_s / 3600.0),
    };
    html! {
        @for members in groups.chunk_by(|left, right| left.0.min_notice_s == right.0.min_notice_s) {
            figure {
                figcaption { (describe_group(members[0].0)) " (n = " (members[0].0.figures.entry_count) ")" }
                (render_bars(members.iter().map(|(group, run, colour)| {
                    create_recall_bar(comparison, run, *colour, group.figures.recall, Some(&group.figures))
                })))
            }
        }
    }
}

fn render_save_latency(runs: &[ComparedRun]) -> Result<Markup> {
    let to_series = |(run, colour): (&ComparedRun, u32)| {
        let percentiles = run.report.figures["save_latency_percentiles_s"].as_array().into_iter().flatten();
        let minutes = percentiles.map_while(Value::as_f64).map(|latency_s| (latency_s / 60.0).max(1.0));
        Series { colour, points: minutes.zip((0..).map(|percent| f64::from(percent) / 100.0)).collect() }
    };
    let series: Vec<_> = iter_coloured(runs).map(to_series).collect();
    let max_minutes = series.iter().flat_map(|series| &series.points).map(|point| point.0).fold(10.0, f64::max);
    render_lines("Share of observations saved", "minutes after capture", (1.0..max_minutes).log_scale(), series)
}

fn render_store_fill(runs: &[ComparedRun], role_name: &str, hours: f64) -> Result<Markup> {
    let series = iter_coloured(runs).filter_map(|(run, colour)| {
        let fill = &run.report.analysis.as_ref()?.store_fill;
        let sample_hours = (0..).map(|sample| f64::from(sample) * fill.interval_s / 3600.0);
        Some(Series { colour, points: sample_hours.zip(fill.mean_share.get(role_name)?.iter().copied()).collect() })
    });
    render_lines(&format!("{role_name}s"), "hours", 0.0..hours, series.collect())
}
