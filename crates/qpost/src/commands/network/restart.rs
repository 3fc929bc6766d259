//! `qpost network restart`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use qpost_admin::restart::{AbandonedLineage, RestartOptions, RestartPlan, Survey, SurveyRequest, survey_lineage};
use qpost_admin::{OrderFile, Organizer, OutputFile, describe_order, encode_token, load_token, open_environment};
use qpost_protocol::admission::Order;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::parameters::get_round_quorum;

use super::arguments::SigningArgs;
use super::orders::{describe_parameters, find_state_directory};
use super::{ORDER_REMARK, create_diskless_environment, write_signed};
use crate::commands::run_interruptibly;
use crate::output::{print_line, start_spinner};

#[derive(Subcommand)]
pub enum RestartCommand {
    /// Step 1, offline: sign the request for a survey of the servers
    Request(SigningArgs),
    /// Step 2, online: ask the servers what they still hold; this needs no key and changes nothing
    Survey {
        /// The request file, or - for standard input
        request: String,
        /// Write the survey to this new file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Continue this lineage instead of the one with the most rows; `restart sign` lists the others
        #[arg(long, value_name = "NUMBER")]
        lineage: Option<u64>,
    },
    /// Step 3, offline: sign the order that restarts the network among the servers that answered
    Sign {
        #[command(flatten)]
        signing: SigningArgs,
        /// The survey file, or - for standard input
        survey: String,
        /// Set the privacy threshold; required if too few servers remain for the current one
        #[arg(long, value_name = "SERVERS")]
        min_threshold: Option<usize>,
        /// Void the sealed round and reset the mailboxes although enough servers claim to hold them
        #[arg(long)]
        discard_shares: bool,
        /// Restart although an operator has more servers than the threshold, and so can link senders to recipients
        #[arg(long)]
        trust_large_operators: bool,
    },
}

pub fn run_restart(command: RestartCommand) -> Result<()> {
    match command {
        RestartCommand::Request(signing) => write_signed(&signing, |organizer| {
            let remark = "Run `qpost network restart survey` with this request on an online machine, within a week.";
            Ok((encode_token(&organizer.request_survey()?), remark.into()))
        }),
        RestartCommand::Survey { request, output, lineage } => {
            let (request, output): (SurveyRequest, _) = (load_token(&request)?, OutputFile::create(&output)?);
            let spinner = start_spinner("Surveying the servers");
            let environment = match find_state_directory().filter(|directory| directory.exists()) {
                Some(directory) => open_environment(&directory)?,
                None => create_diskless_environment(),
            };
            let survey = run_interruptibly(survey_lineage(&environment, &request, lineage))?;
            drop(spinner);
            output.commit_content(&format!("{}\n", encode_token(&survey)))?;
            let (former_count, member_count) = (survey.returning_servers.len(), survey.ledger.members.len());
            let answer_count = survey.holdings.len() - former_count;
            let former_members =
                if former_count > 0 { format!(", and {former_count} former members") } else { String::new() };
            let committing_servers = match survey.committing_servers.len() {
                0 => String::new(),
                count => format!(", apart from {count} servers of another part that still delivers mail"),
            };
            print_line(format!(
                "{answer_count} of {member_count} members answered{former_members}{committing_servers}. Run `qpost network \
                 restart sign` with this survey on the offline machine."
            ))
        }
        RestartCommand::Sign { signing, survey, min_threshold, discard_shares, trust_large_operators } => {
            write_signed(&signing, |organizer| {
                let survey: Survey = load_token(&survey)?;
                let options = RestartOptions {
                    min_threshold,
                    is_discarding_shares: discard_shares,
                    is_trusting_large_operators: trust_large_operators,
                };
                let (order, plan) = organizer.restart_network(&survey, &options)?;
                Ok((encode_token(&order), describe_plan(organizer, &survey, &plan, &order)?))
            })
        }
    }
}

fn describe_plan(organizer: &Organizer, survey: &Survey, plan: &RestartPlan, file: &OrderFile) -> Result<String> {
    let (ledger, row_count) = (&survey.ledger, plan.count_lost_rows(&survey.ledger));
    let later_epoch = organizer.find_later_epoch(ledger);
    let staying_count = ledger.members.iter().filter(|(id, _)| plan.survivors.contains(*id)).count();
    let describe_shares =
        |degree: Option<usize>, is_lost, loss| degree.map_or("none", |_| if is_lost { loss } else { "kept" });
    let spare_count = plan.survivors.len().saturating_sub(get_round_quorum(plan.survivors.len(), plan.threshold));
    let mut lines = vec![
        format!("Members: {staying_count} of {} stay", ledger.members.len()),
        format!("Privacy threshold: {}, was {}", plan.threshold, organizer.find_previous_threshold(survey)),
        format!("Further servers that may fail: {spare_count}"),
        format!(
            "Latest round: {}",
            describe_shares(
                ledger.sealed_degree.or(ledger.mailbox_degree),
                plan.is_sealed_round_voided,
                "voided, and its senders resend"
            )
        ),
        format!(
            "Mailboxes: {}",
            describe_shares(
                ledger.mailbox_degree,
                plan.are_mailboxes_reset,
                "reset, so unread mail takes longer to find"
            )
        ),
        format!("Dropbox: {row_count} of {} rows discarded", ledger.rows.end.saturating_sub(ledger.rows.start)),
    ];
    if plan.survivors.len() > staying_count {
        lines.insert(1, format!("Former members that return: {}", plan.survivors.len() - staying_count));
    }
    if let count @ 1.. = survey.committing_servers.len() {
        lines.insert(1, format!("Servers of another part that still delivers mail, which stop and then join: {count}"));
    }
    if plan.omitted_count > 0 {
        let line =
            format!("Former members that join only afterwards, so that more rows are kept: {}", plan.omitted_count);
        lines.insert(1, line);
    }
    lines.extend(plan.row_saving_threshold.map(|threshold| {
        format!(
            "Signing with --min-threshold {threshold} instead keeps more rows. But {} servers could then link senders to \
             recipients, until the former members have joined again.",
            threshold + 1
        )
    }));
    if plan.are_tags_needed {
        lines
            .push("Few survivors hold the mailboxes. If no round commits, restart again with --discard-shares.".into());
    }
    for AbandonedLineage { id, round, lost_row_count, .. } in &survey.abandoned_lineages {
        lines.push(format!(
            "warning: another part of the network ran until round {round}. Its {lost_row_count} rows are discarded, and \
             their senders resend. To continue that part instead, repeat the survey with --lineage {}.",
            id.lineage
        ));
    }
    if let Some(restart) = file.get_restart().map(|restart| &restart.order) {
        lines.push(format!("Parameters: {}", describe_parameters(&restart.parameters.value)));
        let (old, new) = (&ledger.parameters.value, &restart.parameters.value);
        if let round_count @ 1.. = old.start_unix_millis.saturating_sub(new.start_unix_millis) / old.round_millis {
            lines.push(format!("Round numbers: advanced by {round_count}, because the servers' clocks were ahead"));
        }
        lines
            .extend(organizer.get_registry().parameters.as_ref().and_then(|signed| describe_voided_order(signed, new)));
    }
    if !plan.has_consensus_quorum {
        lines.push(match later_epoch {
            Some(_) => format!(
                "warning: the survivors' ledger ends in round {}, but the imported members file proves later blocks. All \
                 mail delivered since is discarded too, and its senders resend. To keep it, start servers that ran later, and \
                 repeat the survey.",
                ledger.round
            ),
            None => format!(
                "Ledger: continues from round {}. Any mail that other servers delivered later is discarded, and its senders \
                 resend.",
                ledger.round
            ),
        });
        lines.push("Invitations: those that were valid in that round stay valid for 30 days, so that later members can join again.".into());
        if !organizer.get_registry().online_keys.is_empty() {
            lines.push(format!(
                "Repeat each `revoke-online` since round {} that you have not imported, unless it succeeded and is listed below.",
                ledger.round
            ));
        }
        for order in organizer.list_online_orders(survey)? {
            if let Order::RevokeClientGrant(..) = order.value {
                lines.push(format!(
                    "Repeats {}, unless its key's limit, expiry or revocation made that `revoke-online` fail.",
                    describe_order(&order.value)
                ));
            }
        }
        let revocations = organizer.get_registry().list_unconfirmed_revocations();
        lines.extend(revocations.iter().map(|order| format!("Includes {}.", describe_order(order))));
        lines.push(format!(
            "Repeat each `add-mailboxes` since round {}, and each `set-announcers` and `set-rendezvous` that is not listed below.",
            ledger.round
        ));
    }
    for order in organizer.list_setting_orders() {
        let condition =
            if let Order::AddMailbox(_) = order { "" } else { " A later list of the survivors takes precedence." };
        lines.push(format!("Includes {}.{condition}", describe_order(&order)));
    }
    if plan.is_reencoding_needed {
        lines.push(
            "warning: messages can be read again only as the survivors re-encode the dropbox, newest first".into(),
        );
    }
    lines.push(ORDER_REMARK.into());
    Ok(lines.join("\n"))
}

/// Returns a warning if the `signed` parameters have a setting that the `restart` lacks. Their serials may differ anyway.
fn describe_voided_order(signed: &Parameters, restart: &Parameters) -> Option<String> {
    let options = describe_parameters(signed);
    (options != describe_parameters(restart))
        .then(|| format!("warning: the restart voids an earlier order; to apply it, sign it again: {options}"))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_an_order_with_other_settings_counts_as_voided() {
        let restart = Parameters::derive_defaults(10, 8, Duration::from_secs(1), 0);
        assert_eq!(describe_voided_order(&Parameters { threshold_serial: 1, ..restart.clone() }, &restart), None);
        let warning = describe_voided_order(&Parameters { epoch_rounds: 7, ..restart.clone() }, &restart).unwrap();
        assert!(warning.contains("--epoch-rounds 7"), "{warning}");
    }
}
