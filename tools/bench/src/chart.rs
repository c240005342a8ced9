//! Lag and rate through the night, as SVG. Nights follow each other on one axis, with their jobs shaded.
//!
//! Lag is on a logarithmic scale that always reaches 10 s, so that milliseconds and minutes both show, and a flat
//! line looks flat.

use std::ops::Range;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::ranged1d::ValueFormatter;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use crate::report::{Report, Sample, Time};

const SIZE: (u32, u32) = (960, 540);
const LAG_PANEL_HEIGHT: u32 = 360;
const POINTS_MAX: usize = 1_000;
const LAG_AXIS_MS: Range<f64> = 1.0..10_000.0;
const FONT: &str = "sans-serif";
const LAG_COLOUR: RGBColor = RGBColor(0x1f, 0x5f, 0xa8);
const RATE_COLOUR: RGBColor = RGBColor(0x3a, 0x7d, 0x44);
const JOB_COLOUR: RGBColor = RGBColor(0xfb, 0xe8, 0xc8);
const BURST_COLOUR: RGBColor = RGBColor(0xf2, 0xc4, 0x8d);
const GRID_COLOUR: RGBColor = RGBColor(0xdd, 0xdd, 0xdd);

/// All nights on one axis of seconds.
#[derive(Default)]
struct Series {
    seconds: f64,
    shades: Vec<(Range<f64>, RGBColor)>,
    lag_ms: Vec<(f64, f64)>,
    rate: Vec<(f64, f64)>,
}

impl Series {
    /// Where samples are merged to fit, the worst lag is kept.
    fn of(report: &Report) -> Series {
        let samples: usize = report.nights.iter().map(|night| night.timeline.len()).sum();
        let mut series = Series::default();
        for night in &report.nights {
            let start = series.seconds;
            for (jobs, colour) in [(&night.jobs, JOB_COLOUR), (&night.burst, BURST_COLOUR)] {
                series.shades.extend(jobs.iter().map(|jobs| (start + jobs.began_s..start + jobs.ended_s, colour)));
            }
            for merged in night.timeline.chunks(samples.div_ceil(POINTS_MAX).max(1)) {
                let at = start + merged[0].at_s;
                let lag_ms = merged.iter().filter_map(|sample| sample.lag_max_ms).reduce(f64::max);
                series.lag_ms.extend(lag_ms.map(|lag_ms| (at, lag_ms.max(LAG_AXIS_MS.start))));
                series
                    .rate
                    .push((at, merged.iter().map(|Sample { rate, .. }| rate).sum::<f64>() / merged.len() as f64));
            }
            series.seconds += night.seconds;
        }
        series
    }
}

struct Panel<'a> {
    title: String,
    points: &'a [(f64, f64)],
    colour: RGBColor,
    label: fn(&f64) -> String,
}

pub fn draw(report: &Report) -> Result<String> {
    let series = Series::of(report);
    let highest = |points: &[(f64, f64)]| points.iter().map(|point| point.1).reduce(f64::max);
    let lag_max_ms = report.nights.iter().flat_map(|night| &night.lag).map(|lag| lag.overall.max_ms).reduce(f64::max);
    let lag = Panel {
        title: format!("Lag on the slowest replica: at worst {}", Time(lag_max_ms)),
        points: &series.lag_ms,
        colour: LAG_COLOUR,
        label: |&ms| if ms < 999.0 { format!("{ms:.0} ms") } else { format!("{:.0} s", ms / 1000.0) },
    };
    let rate = Panel {
        title: "Small transactions committed each second".to_owned(),
        points: &series.rate,
        colour: RATE_COLOUR,
        label: |rate| format!("{rate:.0}"),
    };
    let lag_axis = LAG_AXIS_MS.start..LAG_AXIS_MS.end.max(lag_max_ms.unwrap_or(0.0) * 1.5);
    let rate_axis = 0.0..highest(&series.rate).unwrap_or(0.0).max(1.0) * 1.15;

    let mut svg = String::new();
    {
        let canvas = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        canvas.fill(&WHITE)?;
        let (upper, lower) = canvas.split_vertically(LAG_PANEL_HEIGHT);
        draw_panel(&upper, &series, &lag, LogCoord::from(lag_axis.log_scale()), "")?;
        let burst = if report.settings.burst_jobs > 0 { "; darker: the burst" } else { "" };
        let footer = format!("seconds (shaded: the billing job is open{burst})");
        draw_panel(&lower, &series, &rate, RangedCoordf64::from(rate_axis), &footer)?;
        canvas.present()?;
    }
    Ok(svg)
}

fn draw_panel<Axis: Ranged<ValueType = f64> + ValueFormatter<f64>>(
    area: &DrawingArea<SVGBackend, Shift>,
    series: &Series,
    panel: &Panel,
    axis: Axis,
    footer: &str,
) -> Result<()> {
    let height = axis.range();
    let mut chart = ChartBuilder::on(area)
        .caption(&panel.title, (FONT, 20))
        .margin(10)
        .margin_right(24)
        .x_label_area_size(if footer.is_empty() { 20 } else { 40 })
        .y_label_area_size(64)
        .build_cartesian_2d(0.0..series.seconds.max(1.0), axis)?;
    let shade = |(job, colour): &(Range<f64>, RGBColor)| {
        Rectangle::new([(job.start, height.start), (job.end, height.end)], colour.filled())
    };
    chart.draw_series(series.shades.iter().map(shade))?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(GRID_COLOUR)
        .label_style((FONT, 15))
        .y_labels(7)
        .y_label_formatter(&panel.label)
        .x_label_formatter(&|seconds| format!("{seconds}"))
        .x_desc(footer)
        .draw()?;
    chart.draw_series(LineSeries::new(panel.points.iter().copied(), panel.colour.stroke_width(2)))?;
    Ok(())
}
