//! Formats tables and figures as Markdown.

/// The cell of a figure that has no samples.
pub(super) const MISSING: &str = "-";

/// Returns a table whose `header` has the columns' titles, separated by ` | `.
pub(super) fn format_table(header: &str, rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let rows = rows.into_iter().map(|cells| {
        let cells = Vec::from_iter(cells.iter().map(|cell| cell.replace('|', "\\|")));
        format!("| {} |\n", cells.join(" | "))
    });
    format!("| {header} |\n|{}\n{}", "---|".repeat(header.split(" | ").count()), String::from_iter(rows))
}

pub(super) fn format_seconds(seconds: Option<f64>) -> String {
    seconds.map_or(MISSING.into(), |seconds| format!("{seconds:.*}", if seconds < 1.0 { 2 } else { 1 }))
}

pub(super) fn format_percent(fraction: Option<f64>) -> String {
    fraction.map_or(MISSING.into(), |fraction| format!("{:.0}%", 100.0 * fraction))
}
