//! `qpost plan`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use indicatif::DecimalBytes;
use qpost_admin::plan::{ByteBreakdown, Plan, Usage, compute_plan};

use crate::arguments::parse_seconds;
use crate::output::{print_fields, print_json, print_line};

#[derive(Args)]
pub struct PlanArgs {
    /// The number of servers, at least 10
    #[arg(long, value_name = "N")]
    servers: usize,
    /// The number of clients
    #[arg(long, value_name = "M")]
    clients: usize,
    /// The length of a round
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    round_seconds: Duration,
    /// The fraction of the clients that is online in a round, from 0 to 1
    #[arg(long, value_name = "FRACTION", default_value = "1", value_parser = parse_fraction)]
    online_fraction: f64,
    /// The mailboxes beyond one per client, such as those of busy editors. They count as always online
    #[arg(long, value_name = "COUNT", default_value = "0")]
    extra_mailboxes: usize,
    /// The fraction of the servers that stops in an hour, from 0 to 1. As many start
    #[arg(long, value_name = "FRACTION", default_value_t = Usage::default().hourly_churn, value_parser = parse_fraction)]
    hourly_churn: f64,
    /// The fraction of those that returns with its disk after an hour, from 0 to 1. New servers replace the others
    #[arg(long, value_name = "FRACTION", default_value = "0", value_parser = parse_fraction)]
    returning_fraction: f64,
    /// The fraction of the servers with under half the median link rate, from 0 to 1. The others do most of their work
    #[arg(long, value_name = "FRACTION", default_value_t = Usage::default().slow_fraction, value_parser = parse_fraction)]
    slow_fraction: f64,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|fraction| (0.0..=1.0).contains(fraction)).ok_or("expected a number from 0 to 1")
}

pub fn run_plan(args: PlanArgs) -> Result<()> {
    let PlanArgs { online_fraction, extra_mailboxes, hourly_churn, returning_fraction, slow_fraction, .. } = args;
    let usage = Usage { online_fraction, extra_mailboxes, hourly_churn, returning_fraction, slow_fraction };
    let plan = compute_plan(args.servers, args.clients, args.round_seconds, usage)?;
    if args.json { print_json(&plan) } else { print_plan(&plan) }
}

fn print_plan(plan: &Plan) -> Result<()> {
    let (committee, failures) = (plan.entry_committee, plan.failures_tolerated);
    print_line(format!("{} servers, {} clients, rounds of {} s", plan.servers, plan.clients, plan.round_seconds))?;
    print_line("\nParameters")?;
    print_fields(&[
        ("privacy threshold", format!("{} servers learn nothing together", plan.privacy_threshold)),
        ("lanes", format!("{} among servers (degree {}), {} from clients", plan.lanes, plan.degree, plan.input_lanes)),
        (
            "entry committee",
            format!(
                "{} members, {} save, {} reconstruct",
                committee.member_count, committee.save_count, committee.reconstruct_count
            ),
        ),
        (
            "per client and round",
            format!("{} cell of {} text bytes, {} polls", plan.send_cells, plan.cell_text_bytes, plan.fetch_cells),
        ),
        (
            "dropbox",
            format!(
                "{} columns, {} code lanes, short windows of {} rows with strides up to {}",
                plan.column_count,
                plan.code_lanes,
                plan.window_rows,
                plan.window_strides.last().unwrap_or(&1)
            ),
        ),
        ("mailbox", format!("{} field elements", plan.mailbox_elements)),
        ("epoch", format!("{} rounds", plan.epoch_rounds)),
        (
            "retention",
            format!("{} rounds, up to {} per server", plan.retention_rounds, DecimalBytes(plan.storage_budget_bytes)),
        ),
    ])?;
    print_line("\nFailures tolerated")?;
    print_fields(&[
        ("servers down", failures.servers.to_string()),
        ("servers failing during an attempt", failures.servers_per_attempt.to_string()),
        ("committee members, before saving", failures.committee_before_save.to_string()),
        ("committee members, after saving", failures.committee_after_save.to_string()),
    ])?;

    if let Some(wide) = plan.wide {
        print_line("\nWide lanes, which the cost assumes")?;
        print_fields(&[
            ("lanes among servers", wide.lanes.to_string()),
            ("servers failing during an attempt", wide.servers_per_attempt.to_string()),
            ("more per server and round without them", DecimalBytes(wide.narrow_round_bytes).to_string()),
            ("sent in a failed attempt, at most", DecimalBytes(wide.failed_attempt_bytes).to_string()),
        ])?;
    }

    let (cost, Usage { online_fraction, extra_mailboxes, hourly_churn, returning_fraction, slow_fraction }) =
        (&plan.cost, plan.usage);
    let [online_percent, churn_percent, returning_percent, slow_percent] =
        [online_fraction, hourly_churn, returning_fraction, slow_fraction].map(|fraction| 100.0 * fraction);
    print_line(format!(
        "\nPredicted cost with {online_percent:.0}% of the clients online and {extra_mailboxes} extra mailboxes,\n\
         if {churn_percent:.1}% of the servers stop in an hour and {returning_percent:.0}% of those return with their disks,\n\
         and {slow_percent:.0}% of the servers have slow links"
    ))?;
    print_breakdown("sent per server and round", &cost.server_bytes_per_round)?;
    print_byte_row("sent per round by the busiest server", cost.busiest_server_bytes_per_round)?;
    print_byte_row("traffic per server and month", cost.server_bytes_per_month)?;
    print_breakdown("traffic per mailbox and round", &cost.client_bytes_per_round)?;
    print_byte_row("traffic per mailbox and month online", cost.client_bytes_per_month)?;
    let retained_days = cost.retained_rounds as f64 * plan.round_seconds / (24.0 * 3600.0);
    print_byte_row(&format!("storage per server, for {retained_days:.1} days"), cost.server_storage_bytes)
}

fn print_breakdown(label: &str, breakdown: &ByteBreakdown) -> Result<()> {
    print_byte_row(label, breakdown.total)?;
    breakdown.by_step.iter().try_for_each(|(step, &bytes)| print_byte_row(&format!("  {step}"), bytes))
}

fn print_byte_row(label: &str, bytes: u64) -> Result<()> {
    print_line(format!("  {label:38}{:>12}", DecimalBytes(bytes).to_string()))
}
