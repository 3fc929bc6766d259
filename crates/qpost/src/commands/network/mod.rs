//! `qpost network`. Tokens go to standard output or a file, and remarks to standard error.

mod arguments;
mod list;
mod orders;
mod restart;
mod status;

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qpost_admin::{
    DirectoryLock, FoundingOptions, ORGANIZER_KEY_FILE, Organizer, OutputFile, ParameterChanges, Revocation,
    RosterImport, Sheet, compute_default_capacity, describe_order, encode_token, load_token, lock_directory,
    open_environment,
};
use qpost_protocol::admission::ServerAdmission;
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::{Clock, Environment, MemoryDisk};

pub use self::arguments::NetworkCommand;
use self::arguments::{FoundArgs, InvitationArgs, SigningArgs, TargetArgs, convert_days};
use super::passphrase::{ProtectionArgs, choose_replacement, read_passphrase};
use crate::output::{print_line, print_remark, start_spinner};

const SECRET_REMARK: &str = "Whoever holds an invitation can use it, so send it over a private channel.";
const ORDER_REMARK: &str = "The order takes effect only after `qpost network submit`.";

pub fn run_network(command: NetworkCommand) -> Result<()> {
    match command {
        NetworkCommand::Create { directory, protection } => create_organizer(&directory.dir, &protection),
        NetworkCommand::Passphrase { directory, remove } => {
            let (organizer, _lock) = open_organizer(&directory.dir)?;
            organizer.change_passphrase(choose_replacement(remove)?.as_ref())?;
            print_line(if remove {
                "Removed the passphrase."
            } else {
                "Set the passphrase. Earlier copies of the key are unchanged."
            })
        }
        NetworkCommand::InviteOperator { signing, operator, servers } => write_signed(&signing, |organizer| {
            let grant = organizer.invite_operators(&[(operator, servers)])?.remove(0);
            Ok((encode_token(&grant), format!("Granted the slots {}. {SECRET_REMARK}", grant.describe_slots())))
        }),
        NetworkCommand::InviteOperators { signing, sheet, column } => write_signed(&signing, |organizer| {
            let sheet = Sheet::read_file(&sheet.csv, &column, &sheet.encoding)?;
            Ok(describe_import(organizer.import_operators(&sheet)?, "operators"))
        }),
        NetworkCommand::InviteServer { invitation, operator } => write_signed(&invitation.signing, |organizer| {
            let signed = organizer.invite_servers(&[operator], invitation.get_lifetime())?.remove(0);
            Ok((encode_token(&signed), format!("Invited server {}. {SECRET_REMARK}", signed.grant.value.id)))
        }),
        NetworkCommand::Found(args) => write_signed(&args.signing, |organizer| found_network(organizer, &args)),
        NetworkCommand::ExportGenesis(signing) => write_signed(&signing, |organizer| {
            Ok((encode_token(&organizer.read_genesis()?), "Only the founding servers need the genesis.".into()))
        }),
        NetworkCommand::ConfirmServer { directory, admissions } => {
            let (mut organizer, _lock) = open_organizer(&directory.dir)?;
            organizer.confirm_servers(&load_admissions(&admissions)?)?;
            print_line(format!(
                "The network has {} confirmed servers.",
                organizer.get_registry().list_endpoints().len()
            ))
        }
        NetworkCommand::InviteClient { invitation, name, mailboxes } => {
            write_signed(&invitation.signing, |organizer| {
                organizer.get_registry().get_parameters()?;
                let signed =
                    organizer.issue_client_invitations(&[(name, mailboxes)], invitation.get_lifetime())?.remove(0);
                Ok((encode_token(&signed), format!("Invited {}. {SECRET_REMARK}", signed.grant.value.name)))
            })
        }
        NetworkCommand::AddMailboxes { signing, mailboxes, request } => {
            let owner = load_token(&request)?;
            write_signed(&signing, |organizer| orders::sign_mailboxes(organizer, &owner, mailboxes))
        }
        NetworkCommand::InviteClients { invitation, sheet, column, renew_expired } => {
            write_signed(&invitation.signing, |organizer| {
                let (sheet, _spinner) =
                    (Sheet::read_file(&sheet.csv, &column, &sheet.encoding)?, start_spinner("Signing invitations"));
                Ok(describe_import(
                    organizer.import_client_rows(&sheet, invitation.get_lifetime(), renew_expired)?,
                    "clients",
                ))
            })
        }
        NetworkCommand::Reissue { invitation, target } => reissue_invitation(&invitation, &target),
        NetworkCommand::Revoke { signing, targets } => {
            write_signed(&signing, |organizer| orders::sign_revocation(organizer, &targets))
        }
        NetworkCommand::Reinstate { signing, client } => {
            write_signed(&signing, |organizer| orders::sign_reinstatement(organizer, &client))
        }
        NetworkCommand::AuthorizeRevoker { signing, valid_days, limit } => write_signed(&signing, |organizer| {
            let key = organizer.authorize_revoker(limit, convert_days(valid_days))?;
            Ok((encode_token(&key), format!("Whoever holds the key can list all names, and revoke {limit} mailboxes.")))
        }),
        NetworkCommand::RevokeOnline { key, client, members } => orders::revoke_online(&key, &client, members),
        NetworkCommand::SetParameters { signing, changes } => {
            write_signed(&signing, |organizer| orders::sign_parameters(organizer, &changes.into()))
        }
        NetworkCommand::SetRendezvous { signing, names, .. } => {
            write_signed(&signing, |organizer| orders::sign_rendezvous_names(organizer, &names))
        }
        NetworkCommand::SetAnnouncers { signing, names, .. } => {
            write_signed(&signing, |organizer| Ok(orders::encode_orders(&organizer.set_announcers(&names)?)))
        }
        NetworkCommand::Restart(command) => restart::run_restart(command),
        NetworkCommand::Submit { order, members } => orders::run_submit(&order, members),
        NetworkCommand::AuthorizeMonitor { signing, valid_days } => write_signed(&signing, |organizer| {
            organizer.get_registry().get_parameters()?;
            let remark = "Whoever holds the credential can list the servers and clients and read the status, but can change nothing.";
            Ok((encode_token(&organizer.authorize_monitor(convert_days(valid_days))), remark.into()))
        }),
        NetworkCommand::Status { monitor, json, check } => status::print_status(monitor, json, check),
        NetworkCommand::StatusPage { monitor, port } => status::serve_status_page(monitor, port),
        NetworkCommand::ImportMembers { directory, members } => {
            let (mut organizer, _lock) = open_organizer(&directory.dir)?;
            for name in organizer.import_membership(load_token(&members)?)? {
                print_line(format!(
                    "Invite {name:?} again: another copy of this directory gave the same id to someone else."
                ))?;
            }
            warn_of_operator_limit(&organizer);
            for order in organizer.get_registry().list_revocations(Revocation::Signed) {
                print_remark(format!(
                    "warning: {} is not in effect; submit its order, or a new one of `qpost network revoke`",
                    describe_order(&order)
                ));
            }
            if !organizer.get_registry().membership.is_complete() {
                return print_line(
                    "Imported only a part of the changes since the monitoring credential was signed. Sign a new one, run \
                     `qpost network status` with it, and import the members file again.",
                );
            }
            print_line(format!("The network has {} current servers.", organizer.get_registry().list_endpoints().len()))
        }
        NetworkCommand::List { directory, json } => {
            let (organizer, _lock) = open_organizer(&directory.dir)?;
            warn_of_operator_limit(&organizer);
            list::print_registry(&organizer, json)
        }
    }
}

fn create_diskless_environment() -> Environment {
    qpost_runtime::create_system_environment(Arc::new(MemoryDisk::new()))
}

enum Target {
    Server(ServerId),
    Client(ClientId),
}

fn find_target(organizer: &Organizer, target: &TargetArgs) -> Result<Target> {
    Ok(match (target.server, target.client_id) {
        (Some(id), _) => Target::Server(ServerId(id)),
        (_, Some(id)) => Target::Client(ClientId(id)),
        _ => Target::Client(organizer.get_registry().find_client(target.client.as_deref().unwrap_or_default())?),
    })
}

/// Writes the new invitation, and the order that ends the earlier one: beside the output file, or else in the remark.
fn reissue_invitation(args: &InvitationArgs, target: &TargetArgs) -> Result<()> {
    let order_path = args.signing.output.as_ref().map(|path| path.with_added_extension("order"));
    let (order_output, mut order) = (order_path.as_deref().map(OutputFile::create).transpose()?, None);
    write_signed(&args.signing, |organizer| {
        let token = match find_target(organizer, target)? {
            Target::Server(id) => encode_token(&organizer.reissue_server(id, args.get_lifetime())?),
            Target::Client(id) => encode_token(&organizer.reissue_client(id, args.get_lifetime())?),
        };
        order = organizer.sign_unconfirmed_revocations();
        Ok((token, SECRET_REMARK.into()))
    })?;
    let Some((token, remark)) = order.as_ref().map(orders::encode_orders) else { return Ok(()) };
    if let Some(output) = order_output {
        let context = "the invitation is written, but not the order that ends the earlier one; sign it with `qpost network revoke`";
        output.commit_content(&format!("{token}\n")).context(context)?;
    }
    let argument = order_path.map_or(token, |path| path.display().to_string());
    print_remark(format!("{remark}\nTo void the earlier invitation, run: qpost network submit {argument}"));
    Ok(())
}

fn create_organizer(directory: &Path, protection: &ProtectionArgs) -> Result<()> {
    let environment = open_environment(directory)?;
    let (_lock, mut has_passphrase) = (lock_directory(directory)?, false);
    Organizer::create_protected(&environment, || {
        let passphrase = protection.choose_passphrase()?;
        has_passphrase = passphrase.is_some();
        Ok(passphrase)
    })?;
    let advice = if has_passphrase { "" } else { " The key has no passphrase; set one with: qpost network passphrase" };
    print_line(format!(
        "Created {}. Keep the directory offline, and back it up.{advice}",
        directory.join(ORGANIZER_KEY_FILE).display()
    ))
}

fn open_organizer(directory: &Path) -> Result<(Organizer, DirectoryLock)> {
    let path = directory.join(ORGANIZER_KEY_FILE);
    let advice = if directory.exists() { "put the key back" } else { "run `qpost network create`" };
    ensure!(path.exists(), "{} does not exist: check --dir, or {advice}", path.display());
    let lock = lock_directory(directory)?;
    Ok((Organizer::open_protected(&open_environment(directory)?, read_passphrase)?, lock))
}

/// Returns the output of an import and its remark.
fn describe_import(import: RosterImport, kind: &str) -> (String, String) {
    let RosterImport { output, new_count, known_count, revoked_names, unreduced_names, expired_count } = import;
    let expired = match expired_count {
        0 => String::new(),
        count => format!(
            " {count} of those have expired, and are not known to have joined; after `qpost network import-members`, --renew-expired replaces them."
        ),
    };
    let unreduced = match unreduced_names.is_empty() {
        true => String::new(),
        false => {
            format!(" These keep more slots than the sheet states, until `qpost network revoke`: {unreduced_names:?}.")
        }
    };
    let revoked =
        if revoked_names.is_empty() { String::new() } else { format!(" These stay revoked: {revoked_names:?}.") };
    (
        output,
        format!(
            "Invited {new_count} {kind}, and skipped {known_count} that were invited before.{expired}{revoked}{unreduced} {SECRET_REMARK}"
        ),
    )
}

/// Writes the content that `sign` returns to the output, and its remark to standard error.
fn write_signed(args: &SigningArgs, sign: impl FnOnce(&mut Organizer) -> Result<(String, String)>) -> Result<()> {
    let (mut organizer, _lock) = open_organizer(&args.directory.dir)?;
    let output = args.output.as_deref().map(OutputFile::create).transpose()?;
    let old_registry = organizer.get_registry().clone();
    let (content, remark) = sign(&mut organizer)?;
    let result: Result<()> = match output {
        Some(output) => output.commit_content(&format!("{}\n", content.trim_end())).map_err(Into::into),
        None => {
            let text = format!("{}\n", qpost_client::escape_lines(content.trim_end()));
            // Without a buffer, the first write shows whether any token has left.
            let stdout = qpost_runtime::platform::duplicate_stdout();
            match stdout.and_then(|mut stdout| Ok((stdout.write(text.as_bytes())?, stdout))) {
                Ok((byte_count, mut stdout)) => {
                    stdout.write_all(&text.as_bytes()[byte_count..]).context(
                        "the output is incomplete, but all of its tokens are recorded; repeat an import, or replace an invitation with `qpost network reissue`",
                    )?;
                    Ok(())
                }
                Err(error) => Err(error.into()),
            }
        }
    };
    if let Err(error) = result {
        if args.output.as_deref().is_some_and(Path::exists) {
            return Err(error.context("the output file exists and its tokens are recorded, but it may not be durable"));
        }
        if *organizer.get_registry() != old_registry {
            let context = format!("the directory records the tokens, although they were not written ({error:#})");
            organizer.restore_registry(old_registry).context(context)?;
        }
        return Err(error);
    }
    if let Err(error) = organizer.confirm_output() {
        print_remark(format!("warning: the next import will repeat these tokens ({error})"));
    }
    print_remark(remark);
    Ok(())
}

fn found_network(organizer: &mut Organizer, args: &FoundArgs) -> Result<(String, String)> {
    let client_capacity = args.client_capacity.unwrap_or(compute_default_capacity(args.clients.unwrap_or(0)));
    let options = FoundingOptions {
        round_duration: args.round_seconds,
        start_unix_millis: Clock::from_system().get_unix_millis(),
        client_capacity,
        row_count: 0,
        changes: ParameterChanges::default(),
    };
    let genesis = organizer.found_network(load_admissions(&args.admissions)?, &options)?;
    let (server_count, threshold) = (genesis.value.servers.len(), genesis.value.parameters.value.min_threshold);
    let remark = format!(
        "Founded a network of {server_count} servers, with privacy threshold {threshold} and {client_capacity} mailboxes. \
         Send the genesis to each founder.\n\
         Recommended before you invite clients: `qpost network set-rendezvous`, with host names that you keep pointing to \
         current servers. Without them, a client whose servers have all left needs `qpost client add-server`."
    );
    Ok((encode_token(&genesis), remark))
}

fn load_admissions(arguments: &[String]) -> Result<Vec<ServerAdmission>> {
    arguments.iter().map(|argument| Ok(load_token(argument)?)).collect()
}

/// A revocation is never refused, but it can raise another operator's share above the limit.
fn warn_of_operator_limit(organizer: &Organizer) {
    let registry = organizer.get_registry();
    if let (Some(_), Err(error)) = (&registry.parameters, registry.check_operator_limits()) {
        print_remark(format!("warning: {error}"));
    }
}
