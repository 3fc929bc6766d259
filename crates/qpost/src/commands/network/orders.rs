//! `qpost network revoke`, `reinstate`, `revoke-online`, `set-parameters`, `set-rendezvous` and `submit`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use qpost_admin::monitor::Monitor;
use qpost_admin::{
    Confirmers, OrderFile, Organizer, ParameterChanges, RevocationKey, RevocationTargets, describe_order, encode_token,
    find_threshold_obstacle, list_remaining_namesakes, load_token, open_environment, submit_order, wait_for_announcers,
};
use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::{ClientId, ServerId};
use std::num::NonZeroU8;

use super::arguments::RevokeArgs;
use super::{ORDER_REMARK, create_diskless_environment, warn_of_operator_limit};
use crate::commands::Interruption;
use crate::commands::run_interruptibly;
use crate::output::{print_line, print_remark, start_spinner};

/// Returns the order and its remark.
pub fn sign_revocation(organizer: &mut Organizer, args: &RevokeArgs) -> Result<(String, String)> {
    let mut targets = RevocationTargets {
        servers: args.server.iter().copied().map(ServerId).collect(),
        clients: args.client_id.iter().copied().map(ClientId).collect(),
        operators: Vec::new(),
        has_online_keys: args.online_keys,
        has_online_revocations: args.keep_online_revocations,
    };
    for operator in &args.operator {
        targets.operators.extend(organizer.get_registry().find_servers(operator)?);
    }
    for name in &args.client {
        targets.clients.extend(organizer.get_registry().find_clients(name)?);
    }
    let file = organizer.revoke_targets(&targets)?;
    warn_of_operator_limit(organizer);
    if args.online_keys {
        print_remark(
            "Clients that only `revoke-online` has revoked stay blocked as suspended. `qpost network status` names them until \
             you revoke or reinstate them.",
        );
    }
    Ok(encode_orders(&file))
}

/// Returns the order and its remark.
pub fn sign_reinstatement(organizer: &mut Organizer, names: &[String]) -> Result<(String, String)> {
    let clients: Vec<_> =
        names.iter().map(|name| organizer.get_registry().find_clients(name)).collect::<Result<_, _>>()?;
    Ok(encode_orders(&organizer.reinstate_clients(&clients.concat())?))
}

/// Returns the token of `file`, and a remark that lists its orders.
pub fn encode_orders(file: &OrderFile) -> (String, String) {
    let lines: String = file.orders.iter().map(|order| format!("Signed {}.\n", describe_order(&order.value))).collect();
    (encode_token(file), lines + ORDER_REMARK)
}

/// Returns the order, and a remark with every value that it sets, including those of earlier orders.
pub fn sign_parameters(organizer: &mut Organizer, changes: &ParameterChanges) -> Result<(String, String)> {
    let file = organizer.set_parameters(changes)?;
    let parameters = describe_parameters(organizer.get_registry().get_parameters()?);
    Ok((encode_token(&file), format!("Signed {parameters}.\n{ORDER_REMARK}")))
}

/// Returns the order and its remark.
pub fn sign_mailboxes(
    organizer: &mut Organizer,
    owner: &ClientAdmission,
    count: NonZeroU8,
) -> Result<(String, String)> {
    let (file, name) = (organizer.add_mailboxes(owner, count)?, &owner.grant.value.name);
    Ok((encode_token(&file), format!("Signed {count} mailboxes in all for {name:?}.\n{ORDER_REMARK}")))
}

pub fn sign_rendezvous_names(organizer: &mut Organizer, names: &[String]) -> Result<(String, String)> {
    let old_names = describe_rendezvous_names(organizer);
    let file = organizer.set_rendezvous_names(names)?;
    let names = describe_rendezvous_names(organizer);
    Ok((encode_token(&file), format!("Signed the rendezvous names: {names} (before: {old_names}).\n{ORDER_REMARK}")))
}

pub fn describe_rendezvous_names(organizer: &Organizer) -> String {
    let names = &organizer.get_registry().rendezvous.names;
    if names.is_empty() { "none".into() } else { names.join(" ") }
}

/// Returns the options of `set-parameters` that give `parameters`.
pub fn describe_parameters(parameters: &Parameters) -> String {
    let Parameters { min_threshold, epoch_rounds, retention_rounds, storage_budget_bytes, client_capacity, .. } =
        parameters;
    format!(
        "--min-threshold {min_threshold} --epoch-rounds {epoch_rounds} --retention-rounds {retention_rounds} \
         --storage-budget-bytes {storage_budget_bytes} --client-capacity {client_capacity}"
    )
}

pub fn revoke_online(key: &str, names: &[String], members: Option<PathBuf>) -> Result<()> {
    let mut key: RevocationKey = load_token(key)?;
    if let Some(path) = &members {
        key.credential.load_membership(path)?;
    }
    let directory = find_state_directory().context("neither XDG_STATE_HOME nor HOME is set");
    let environment = directory.and_then(|directory| Ok(open_environment(&directory)?)).unwrap_or_else(|error| {
        print_remark(format!(
            "warning: cannot log the revocation for a restart ({error}): run `qpost network import-members` soon"
        ));
        create_diskless_environment()
    });
    let result = run_interruptibly(key.revoke_clients(&environment, names)).and_then(|file| submit_file(&file));
    // The organizer imports this file before it invites a name again. A command that fails for one name can have revoked others.
    if members.is_some() && result.as_ref().err().is_none_or(|error| !error.is::<Interruption>()) {
        let update_file =
            async { Monitor::open(create_diskless_environment(), key.credential, members)?.query_health().await };
        if let Err(error) = run_interruptibly(update_file) {
            print_remark(format!(
                "warning: the members file may lack a revocation ({error}): run `qpost network status` with it"
            ));
        }
    }
    result
}

/// Returns the directory that holds this user's log of `revoke-online`.
pub fn find_state_directory() -> Option<PathBuf> {
    let state_home = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(state_home.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("qpost"))
}

pub fn run_submit(order: &str, members: Option<PathBuf>) -> Result<()> {
    let mut file: OrderFile = load_token(order)?;
    if let (Some(path), Confirmers::Membership(credential)) = (members, &mut file.confirmers) {
        credential.load_membership(&path)?;
    }
    submit_file(&file)?;
    match run_interruptibly(list_remaining_namesakes(&create_diskless_environment(), &file)) {
        Ok(namesakes) if namesakes.is_empty() => Ok(()),
        Ok(namesakes) => print_line(format!("Still admitted under the same name: {}.", namesakes.join(", "))),
        Err(error) => print_line(format!("Cannot check for others under the same name: {error}")),
    }
}

fn submit_file(file: &OrderFile) -> Result<()> {
    let spinner = start_spinner("Waiting for the servers to confirm the order");
    run_interruptibly(submit_order(&create_diskless_environment(), file))?;
    let obstacle = run_interruptibly(find_threshold_obstacle(&create_diskless_environment(), file));
    if !matches!(run_interruptibly(wait_for_announcers(&create_diskless_environment(), file)), Ok(true)) {
        print_remark("Clients learn the announcers with the next epoch, which the servers have not certified yet.");
    }
    drop(spinner);
    match obstacle {
        Ok(None) => print_line("The order is in effect."),
        Ok(Some(obstacle)) => bail!(obstacle),
        Err(error) => print_line(format!("The order is in effect. Cannot check the privacy threshold: {error}")),
    }
}
