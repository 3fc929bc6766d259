//! The plots of the status page, as SVG.

use std::ops::Range;

use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use super::health::{NetworkHealth, RoundOutcome};

const SIZE: (u32, u32) = (560, 250);
/// The page's legend repeats these colors in `page.css`.
const COMMITTED_COLOR: RGBColor = RGBColor(0x1f, 0x6f, 0xb4);
const RETRIED_COLOR: RGBColor = RGBColor(0xd9, 0x82, 0x00);
const FAILURE_COLOR: RGBColor = RGBColor(0xc0, 0x26, 0x26);
const OUTAGE_COLOR: RGBColor = RGBColor(0xf3, 0xb9, 0xb9);
const GRID_COLOR: RGBColor = RGBColor(0xe4, 0xe7, 0xeb);
const LABEL_COLOR: RGBColor = RGBColor(0x52, 0x5b, 0x66);

type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;
type PlotResult<T> = Result<T, DrawingAreaErrorKind<std::io::Error>>;

fn get_round_range(health: &NetworkHealth) -> Range<u64> {
    let first_rounds =
        [health.rounds.first().map(|first| first.round), health.queries.first().map(|first| first.round)];
    first_rounds.into_iter().flatten().min().unwrap_or(health.round).saturating_sub(1)..health.round.saturating_add(1)
}

/// Returns the x coordinate of `round`: the minutes after the current round.
fn get_minutes(health: &NetworkHealth, round: u64) -> f64 {
    (round as f64 - health.round as f64) * health.round_millis as f64 / 60_000.0
}

/// Returns the rounds of each run of queries that found an outage.
fn list_outages(health: &NetworkHealth) -> Vec<Range<u64>> {
    let runs = health.queries.chunk_by(|left, right| left.is_outage == right.is_outage);
    runs.filter(|run| run[0].is_outage).map(|run| run[0].round..run[run.len() - 1].round.saturating_add(1)).collect()
}

fn draw_chart(
    health: &NetworkHealth,
    (max_value, decimals): (f64, usize),
    draw_series: impl FnOnce(&mut Chart) -> PlotResult<()>,
) -> PlotResult<String> {
    let (mut svg, rounds) = (String::new(), get_round_range(health));
    let minutes = get_minutes(health, rounds.start)..get_minutes(health, rounds.end);
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        let mut chart = (ChartBuilder::on(&area).margin(10).margin_right(24))
            .x_label_area_size(40)
            .y_label_area_size(44)
            .build_cartesian_2d(minutes.clone(), 0.0..1.1 * max_value)?;
        (chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(1)
            .light_line_style(TRANSPARENT)
            .bold_line_style(GRID_COLOR))
        .axis_style(LABEL_COLOR)
        .label_style(("sans-serif", 17).into_font().color(&LABEL_COLOR))
        .x_labels(6)
        .y_labels(6)
        .x_desc("minutes ago")
        .x_label_formatter(&|minutes| ((minutes * 100.0).round().abs() / 100.0).to_string())
        .y_label_formatter(&|value| format!("{value:.decimals$}"))
        .draw()?;
        // An outage of one round stays visible in the history of a day.
        let min_width = (minutes.end - minutes.start) / 150.0;
        chart.draw_series(list_outages(health).into_iter().map(|outage| {
            let end = get_minutes(health, outage.end);
            let start = get_minutes(health, outage.start).min(end - min_width);
            Rectangle::new([(start, 0.0), (end, 1.1 * max_value)], OUTAGE_COLOR.filled())
        }))?;
        draw_series(&mut chart)?;
        area.present()?;
    }
    Ok(svg)
}

/// Draws one bar per committed round, and a cross on the axis per aborted round.
pub(super) fn draw_round_times(health: &NetworkHealth) -> PlotResult<String> {
    let max_seconds = health.list_durations_millis().last().map_or(1.0, |&millis| millis.max(100) as f64 / 1000.0);
    let rounds = get_round_range(health);
    let bar_width = (300 / (rounds.end - rounds.start).max(1)).clamp(1, 12) as u32;
    draw_chart(health, (max_seconds, if max_seconds < 1.0 { 2 } else { 1 }), |chart| {
        for round in &health.rounds {
            let minutes = get_minutes(health, round.round);
            match round.outcome {
                RoundOutcome::Committed { duration_millis, attempt_count, .. } => {
                    let color = if attempt_count > 1 { RETRIED_COLOR } else { COMMITTED_COLOR };
                    let points = [(minutes, 0.0), (minutes, duration_millis as f64 / 1000.0)];
                    chart.draw_series([PathElement::new(points, color.stroke_width(bar_width))])?
                }
                RoundOutcome::Aborted => {
                    chart.draw_series([Cross::new((minutes, 0.0), 4, FAILURE_COLOR.stroke_width(2))])?
                }
            };
        }
        Ok(())
    })
}

/// Draws the participants of each committed round, with the current quorum and privacy threshold.
pub(super) fn draw_live_servers(health: &NetworkHealth) -> PlotResult<String> {
    let points: Vec<(f64, f64)> = (health.rounds.iter())
        .filter_map(|round| match round.outcome {
            RoundOutcome::Committed { live_count, .. } => Some((get_minutes(health, round.round), live_count as f64)),
            RoundOutcome::Aborted => None,
        })
        .collect();
    let max_count = points.iter().map(|point| point.1).fold(health.holder_count.max(1) as f64, f64::max);
    let quorum = health.totals.as_ref().map(|totals| (totals.quorum, FAILURE_COLOR));
    let rounds = get_round_range(health);
    draw_chart(health, (max_count, 0), |chart| {
        for (count, color) in quorum.into_iter().chain([(health.threshold, LABEL_COLOR)]) {
            let ends = [rounds.start, rounds.end].map(|round| (get_minutes(health, round), count as f64));
            chart.draw_series([PathElement::new(ends, color.stroke_width(2))])?;
        }
        chart.draw_series(points.iter().map(|&point| Circle::new(point, 3, COMMITTED_COLOR.filled())))?;
        Ok(())
    })
}
