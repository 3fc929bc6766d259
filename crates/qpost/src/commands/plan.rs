//! `qpost plan`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use indicatif::DecimalBytes;
use qpost_admin::plan::{ByteBreakdown, Plan, compute_plan};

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
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run_plan(args: PlanArgs) -> Result<()> {
    let plan = compute_plan(args.servers, args.clients, args.round_seconds)?;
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
                "{} columns, {} code lanes, windows of {} rows",
                plan.column_count, plan.code_lanes, plan.window_rows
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

    let (typical, saturated) = (&plan.typical_load, &plan.saturated_load);
    print_line(format!("\n{:38}{:>14}{:>14}", "Predicted cost", "5% real cells", "all real"))?;
    print_breakdown("sent per server and round", &typical.server_bytes_per_round, &saturated.server_bytes_per_round)?;
    print_breakdown(
        "traffic per client and round",
        &typical.client_bytes_per_round,
        &saturated.client_bytes_per_round,
    )?;
    print_byte_row("storage per server", typical.server_storage_bytes, saturated.server_storage_bytes)?;
    if saturated.server_storage_bytes > plan.storage_budget_bytes {
        print_line(
            "\nStorage can exceed the budget. At the budget, the network refuses submissions until rows expire.",
        )?;
    }
    Ok(())
}

fn print_breakdown(label: &str, typical: &ByteBreakdown, saturated: &ByteBreakdown) -> Result<()> {
    print_byte_row(label, typical.total, saturated.total)?;
    let mut rows = typical.by_step.iter().zip(saturated.by_step.values());
    rows.try_for_each(|((step, &typical), &saturated)| print_byte_row(&format!("  {step}"), typical, saturated))
}

fn print_byte_row(label: &str, typical: u64, saturated: u64) -> Result<()> {
    print_line(format!(
        "  {label:36}{:>14}{:>14}",
        DecimalBytes(typical).to_string(),
        DecimalBytes(saturated).to_string()
    ))
}
