//! Plots of the predicted and the measured bytes per server.

use std::time::Duration;

use anyhow::Result;
use plotters::prelude::*;
use qpost_admin::plan::{Usage, compute_plan};
use serde::Deserialize;

use super::Spread;

const SIZE: (u32, u32) = (640, 400);
const FONT: (&str, u32) = ("sans-serif", 17);
const FIFTH_ONLINE_COLOR: RGBColor = RGBColor(0x1f, 0x6f, 0xb4);
const ALL_ONLINE_COLOR: RGBColor = RGBColor(0xd9, 0x82, 0x00);
const GRID_COLOR: RGBColor = RGBColor(0xe4, 0xe7, 0xeb);
const SAMPLE_COUNT: usize = 40;
const BYTES_PER_MEGABYTE: f64 = 1e6;
const REFERENCE_SERVER_COUNT: usize = 500;
const REFERENCE_CLIENT_COUNT: usize = 5000;

/// The fields of a [`Report`](super::Report) that a plot shows.
#[derive(Deserialize)]
pub struct Measurement {
    servers: usize,
    clients: usize,
    server_bytes_per_round: Spread,
}

/// The size that a plot varies. The other one is that of the reference network.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Axis {
    /// 100 to 2,000 servers, with 5,000 clients
    Servers,
    /// 1,000 to 50,000 clients, with 500 servers
    Clients,
}

impl Axis {
    fn get_sizes(self, value: usize) -> (usize, usize) {
        match self {
            Self::Servers => (value, REFERENCE_CLIENT_COUNT),
            Self::Clients => (REFERENCE_SERVER_COUNT, value),
        }
    }

    fn find_point(self, measurement: &Measurement) -> Option<(usize, f64)> {
        let sizes = (measurement.servers, measurement.clients);
        let value = [sizes.0, sizes.1].into_iter().find(|&value| self.get_sizes(value) == sizes)?;
        Some((value, measurement.server_bytes_per_round.max / BYTES_PER_MEGABYTE))
    }
}

/// Returns an SVG image of `qpost plan`'s bytes per server along `axis`, with the `measurements` that lie on it.
pub fn draw_cost_plot(axis: Axis, measurements: &[Measurement]) -> Result<String> {
    let (first, last, label) = match axis {
        Axis::Servers => (100, 2000, "servers, with 5,000 clients"),
        Axis::Clients => (1000, 50_000, "clients, with 500 servers"),
    };
    let (mut fifth_online, mut all_online) = (Vec::new(), Vec::new());
    for value in (0..=SAMPLE_COUNT).map(|index| first + (last - first) * index / SAMPLE_COUNT) {
        let (server_count, client_count) = axis.get_sizes(value);
        for (points, online_fraction) in [(&mut fifth_online, 0.2), (&mut all_online, 1.0)] {
            let usage = Usage { online_fraction, ..Usage::default() };
            let cost = compute_plan(server_count, client_count, Duration::from_secs(60), usage)?.cost;
            points.push((value, cost.busiest_server_bytes_per_round as f64 / BYTES_PER_MEGABYTE));
        }
    }
    let measured = Vec::from_iter(measurements.iter().filter_map(|measurement| axis.find_point(measurement)));
    let max_megabytes = all_online.iter().chain(&measured).map(|point| point.1).fold(0.0, f64::max);

    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = (ChartBuilder::on(&area).margin(10).margin_right(30).x_label_area_size(48))
            .y_label_area_size(56)
            .build_cartesian_2d(0..last, 0.0..1.3 * max_megabytes)?;
        (chart.configure_mesh().light_line_style(TRANSPARENT).bold_line_style(GRID_COLOR).label_style(FONT))
            .x_labels(6)
            .x_desc(label)
            .y_desc("MB per server and round")
            .y_label_formatter(&|megabytes| format!("{megabytes:.0}"))
            .draw()?;
        let lines = [
            (all_online, ALL_ONLINE_COLOR, "predicted, all online"),
            (fifth_online, FIFTH_ONLINE_COLOR, "predicted, 20% online"),
        ];
        for (points, color, label) in lines {
            let style = color.stroke_width(2);
            (chart.draw_series([PathElement::new(points, style)])?.label(label))
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        }
        (chart.draw_series(measured.into_iter().map(|point| Circle::new(point, 4, BLACK.filled())))?)
            .label("measured, busiest server")
            .legend(|(x, y)| Circle::new((x + 10, y), 4, BLACK.filled()));
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::UpperMiddle).background_style(WHITE).label_font(FONT).draw()?;
        area.present()?;
    }
    Ok(svg)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plot_has_only_the_measurements_on_its_axis() {
        let measurements = [(500, 5000), (250, 5000), (60, 300)].map(|(servers, clients)| Measurement {
            servers,
            clients,
            server_bytes_per_round: Spread { median: 1e7, max: 1e7 },
        });
        // The legend has one more circle.
        let count_points = |axis| draw_cost_plot(axis, &measurements).unwrap().matches("<circle").count() - 1;
        assert_eq!((count_points(Axis::Servers), count_points(Axis::Clients)), (2, 1));
    }
}
