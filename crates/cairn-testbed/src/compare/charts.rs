//! Bar charts as HTML, and line charts as inline SVG. Every plotted value is a share from 0 to 1.

use anyhow::Result;
use maud::{Markup, PreEscaped, html};
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

/// A colour is `0xRRGGBB`.
pub(super) struct Segment {
    pub label: String,
    pub colour: u32,
    pub share: f64,
}

#[derive(Default)]
pub(super) struct Bar {
    pub label: String,
    pub segments: Vec<Segment>,
    /// Vertical lines across the bar.
    pub markers: Vec<Segment>,
}

pub(super) struct Series {
    pub colour: u32,
    pub points: Vec<(f64, f64)>,
}

pub(super) fn render_legend(entries: impl IntoIterator<Item = (String, u32)>) -> Markup {
    html! {
        ul.legend {
            @for (label, colour) in entries { li { i style=(format!("background:#{colour:06x}")) {} (label) } }
        }
    }
}

pub(super) fn render_bars(bars: impl IntoIterator<Item = Bar>) -> Markup {
    let render_segment = |Segment { label, colour, share }: &Segment, class: &str, property: &str| {
        let style = format!("{property}:{:.3}%;background:#{colour:06x}", share * 100.0);
        html! { span class=(class) style=(style) title=(format!("{label}: {share:.4}")) {} }
    };
    html! {
        div.bars {
            @for bar in bars {
                span { (bar.label) }
                div.track {
                    @for segment in &bar.segments { (render_segment(segment, "segment", "width")) }
                    @for marker in &bar.markers { (render_segment(marker, "marker", "left")) }
                }
                span { (format!("{:.3}", bar.segments.iter().map(|segment| segment.share).sum::<f64>())) }
            }
            div.axis { @for tick in ["0", "0.25", "0.5", "0.75", "1"] { span { (tick) } } }
        }
    }
}

/// Earlier series are drawn over later ones, with thinner lines, so that equal series stay visible.
pub(super) fn render_lines<X>(title: &str, x_label: &str, x_range: X, series: Vec<Series>) -> Result<Markup>
where
    X: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let max_share = series.iter().flat_map(|series| &series.points).map(|point| point.1).fold(0.01, f64::max);
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (460, 290)).into_drawing_area();
        let mut builder = ChartBuilder::on(&area);
        builder.margin(14).x_label_area_size(42).y_label_area_size(48);
        let mut chart = builder.build_cartesian_2d(x_range, 0.0..(1.25 * max_share).min(1.0))?;
        (chart.configure_mesh())
            .x_desc(x_label)
            .x_labels(8)
            .y_labels(6)
            .x_label_formatter(&|value| (*value as f32).to_string())
            .label_style(("sans-serif", 17))
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.1))
            .draw()?;
        for (index, Series { colour, points }) in series.into_iter().enumerate().rev() {
            let [_, red, green, blue] = colour.to_be_bytes();
            let style = RGBColor(red, green, blue).stroke_width(2 + (index as u32).min(5) / 2);
            chart.draw_series(LineSeries::new(points, style))?;
        }
        area.present()?;
    }
    Ok(html! { figure { figcaption { (title) } (PreEscaped(svg)) } })
}
