//! `qpost network status` and `qpost network status-page`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use qpost_admin::monitor::{Monitor, NetworkHealth, RoundOutcome, ServerHealth, ServerState, StatusPage};
use qpost_admin::{listen_for_shutdown, load_token};

use super::arguments::MonitorArgs;
use super::create_diskless_environment;
use crate::commands::{run_future, run_interruptibly};
use crate::output::{print_fields, print_json, print_line, start_spinner};

const QUERY_MESSAGE: &str = "Asking the servers";
/// The latest rounds that the text output lists.
const LISTED_ROUNDS: usize = 10;

/// The history is kept beside the members file. Without one, a page keeps it beside the credential's file.
fn open_monitor(args: MonitorArgs, is_page: bool) -> Result<Monitor> {
    let credential_path = Some(PathBuf::from(&args.credential)).filter(|path| is_page && path.is_file());
    let monitor = Monitor::open(create_diskless_environment(), load_token(&args.credential)?, args.members.clone())?;
    match args.members.or(credential_path) {
        Some(path) => Ok(monitor.with_history_file(path.with_added_extension("history"))?),
        None => Ok(monitor),
    }
}

pub fn print_status(args: MonitorArgs, json: bool, requires_delivery: bool) -> Result<()> {
    let (mut monitor, spinner) = (open_monitor(args, false)?, start_spinner(QUERY_MESSAGE));
    let health = run_interruptibly(monitor.query_health())?;
    drop(spinner);
    if json { print_json(&health) } else { print_health(&health) }?;
    ensure!(!requires_delivery || health.is_operational(), "{}", health.describe_verdict());
    Ok(())
}

pub fn serve_status_page(args: MonitorArgs, port: u16) -> Result<()> {
    let (monitor, spinner) = (open_monitor(args, true)?, start_spinner(QUERY_MESSAGE));
    let serve_page = async {
        let page = StatusPage::start_listening(monitor, port).await?;
        drop(spinner);
        print_line(format!("Open {}", page.get_url()?))?;
        Ok(page.serve_page().await?)
    };
    run_future(async {
        tokio::select! {
            biased;
            () = listen_for_shutdown()? => Ok(()),
            result = serve_page => result,
        }
    })
}

fn print_health(health: &NetworkHealth) -> Result<()> {
    print_line(health.describe_verdict())?;
    for alert in &health.alerts {
        print_line(format!("  {}: {}\n    action: {}", alert.severity.get_label(), alert.condition, alert.action))?;
    }
    print_line("")?;
    print_fields(&health.describe_figures())?;
    if !health.rounds.is_empty() {
        print_line("\n     round  outcome    seconds  attempts  servers")?;
    }
    for round in &health.rounds[health.rounds.len().saturating_sub(LISTED_ROUNDS)..] {
        let outcome = match round.outcome {
            RoundOutcome::Committed { duration_millis, attempt_count, live_count } => {
                format!("committed  {:7.2}  {attempt_count:8}  {live_count:7}", duration_millis as f64 / 1000.0)
            }
            RoundOutcome::Aborted => "aborted".to_owned(),
        };
        print_line(format!("{:10}  {outcome}", round.round))?;
    }
    let (mut servers, omitted_count) = health.list_servers_by_urgency();
    servers.retain(|server| match server.state {
        ServerState::Healthy => server.is_traffic_limited,
        ServerState::Retired => false,
        _ => true,
    });
    if !servers.is_empty() {
        print_line("")?;
    }
    for server @ ServerHealth { id, address, .. } in servers {
        let state = server.describe_state();
        let (operator, last_seen) =
            (server.operator.as_deref().unwrap_or("unknown"), health.describe_last_seen(server));
        print_line(format!(
            "  server {id} of {operator:?} ({}) {state}; last seen: {last_seen}",
            address.escape_debug()
        ))?;
    }
    if omitted_count > 0 {
        print_line(format!("  --json also lists {omitted_count} servers that left earlier"))?;
    }
    Ok(())
}
