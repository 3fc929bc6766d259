//! The end of a run: all faults end, the organizer may restart the network once more, and service must return.

use std::collections::BTreeSet;
use std::fmt::Display;

use anyhow::Result;
use qpost_protocol::{ClientId, ServerSet};
use qpost_server::lab::{LedgerFacts, LineageId};

use super::ROUND;
use super::checker::Checker;
use super::cluster::Cluster;
use super::outcome::{Invariant, TOO_FEW_SERVERS};
use super::plan::{CORRESPONDENTS, Event, MIN_RESTART_SERVERS, RestartChoices, SEIZED_CLIENT, STOLEN_KEY_TARGET};

/// The time without any delivery after which the organizer restarts the network.
const STALL_ROUNDS: f64 = 15.0;
/// The time in which another lineage resumes, if it can.
const RESUMPTION_ROUNDS: f64 = 6.0;
/// The timeout for the parts to merge, and for their revocations to take effect.
const MERGE_TIMEOUT_ROUNDS: u32 = 30;
/// The timeout for all mail, which includes resends and a search of the index pages.
const MAIL_TIMEOUT_ROUNDS: u32 = 80;
/// The age up to which a delivery counts as current.
const RECENT_ROUNDS: f64 = 3.0;

/// An invariant that does not hold yet.
type Check<T = ()> = Result<T, (Invariant, String)>;

/// Returns the lineage that has served all nodes since `start_time`.
fn check_service(checker: &Checker, start_time: f64) -> Check<LineageId> {
    let is_recent = |time: Option<f64>| time.is_some_and(|time| time > start_time.max(checker.time - RECENT_ROUNDS));
    let delivering = checker.lineages.iter().filter(|(_, record)| is_recent(record.delivery_time));
    let lineage = match Vec::from_iter(delivering.map(|(&lineage, _)| lineage))[..] {
        [] => return Err((Invariant::OneRestartSuffices, "no lineage delivers mail".into())),
        [lineage] => lineage,
        ref lineages => return Err((Invariant::NoSplit, format!("the lineages {lineages:?} deliver mail"))),
    };
    // Different states of one lineage can also deliver at the same time.
    let facts =
        checker.processes.iter().filter(|process| is_recent(process.delivery_time)).flat_map(|process| &process.facts);
    let memberships = Vec::from_iter(facts.map(|facts| &facts.members));
    if let Some(other) = memberships.iter().find(|members| members.intersection(memberships[0]).is_empty()) {
        return Err((Invariant::NoSplit, format!("the memberships {:?} and {other:?} deliver mail", memberships[0])));
    }
    for client in CORRESPONDENTS {
        if !is_recent(checker.lineages[&lineage].client_commit_times[client]) {
            let problem = &checker.clients[client].problem;
            let detail =
                format!("lineage {lineage:?} commits nothing of client {client}, whose problem is {problem:?}");
            return Err((Invariant::NoStrandedClient, detail));
        }
    }
    Ok(lineage)
}

fn check_servers(checker: &Checker, servers: &[usize], lineage: LineageId) -> Check {
    let get_lineage = |server: usize| checker.processes[server].facts.as_ref().map(|facts| facts.lineage);
    servers.iter().find(|&&server| get_lineage(server) != Some(lineage)).map_or(Ok(()), |&server| {
        let detail = format!("server {server} has lineage {:?}, expected {lineage:?}", get_lineage(server));
        Err((Invariant::NoStrandedServer, detail))
    })
}

/// Returns the number of lineages in which a running server regards itself as a member.
fn count_member_lineages(checker: &Checker) -> usize {
    let members =
        checker.processes.iter().filter(|process| process.status.as_ref().is_some_and(|status| status.is_member));
    BTreeSet::from_iter(members.flat_map(|process| &process.facts).map(|facts| facts.lineage)).len()
}

fn check_mail(checker: &Checker) -> Check {
    for client in CORRESPONDENTS {
        let (read_count, sent_count) = (checker.clients[client].read_count, checker.clients[1 - client].sent_count);
        if read_count < sent_count {
            return Err((
                Invariant::MailIsRead,
                format!("client {client} has read {read_count} of {sent_count} messages"),
            ));
        }
    }
    Ok(())
}

fn check_revocations(checker: &Checker, lineage: LineageId, is_key_revoked: bool) -> Check {
    let states = checker.processes.iter().flat_map(|process| &process.facts).filter(|facts| facts.lineage == lineage);
    let Some(LedgerFacts { members, threshold, revoked_clients, suspended_clients, .. }) =
        states.max_by_key(|facts| facts.height)
    else {
        return Err((Invariant::OneRestartSuffices, format!("all servers have left lineage {lineage:?}")));
    };
    let revoked = checker.disks.iter().fold(ServerSet::default(), |all, disk| all.union(&disk.revoked_servers));
    let revoked_members = members.intersection(&revoked);
    // A removal waits while too few members would remain.
    if !revoked_members.is_empty()
        && members.len() - revoked_members.len() >= MIN_RESTART_SERVERS.max(3 * threshold + 1)
    {
        return Err((Invariant::NoRevocationIsUndone, format!("the revoked servers {revoked_members:?} are members")));
    }
    let [seized, target] = [SEIZED_CLIENT, STOLEN_KEY_TARGET].map(|client| ClientId(client as u32));
    // The order of a revoked key counts only by the signatures of unrevoked servers.
    let may_lack_witnesses = is_key_revoked && !checker.revoked_servers.is_empty();
    if checker.disks.iter().any(|disk| disk.revoked_clients.contains(seized))
        && !(revoked_clients.contains(seized) || suspended_clients.contains(seized) || may_lack_witnesses)
    {
        return Err((Invariant::NoRevocationIsUndone, format!("the revoked client {seized} is admitted")));
    }
    if revoked_clients.contains(target) {
        return Err((Invariant::RevokedKeyRevokesNobody, format!("client {target} is revoked permanently")));
    }
    Ok(())
}

struct Healing<'a> {
    cluster: &'a mut Cluster,
    /// The servers that are neither destroyed nor revoked.
    servers: Vec<usize>,
    /// The end of the faults, or of the last restart.
    start_time: f64,
}

impl Healing<'_> {
    fn apply_event(&mut self, event: Event) -> Check {
        self.cluster.apply_event(&event).map_err(convert_node_failure)
    }

    /// Runs until `check` passes. It fails after `timeout_rounds`, or once the network has stalled.
    fn wait_until(&mut self, timeout_rounds: u32, check: impl Fn(&Self, &Checker) -> Check) -> Check {
        for _ in 0..timeout_rounds {
            let checker = self.cluster.checker.lock();
            if check(self, &checker).is_ok() {
                break;
            }
            let delivery_times = checker.lineages.values().filter_map(|lineage| lineage.delivery_time);
            if checker.time - delivery_times.fold(self.start_time, f64::max) > STALL_ROUNDS {
                return Err((Invariant::OneRestartSuffices, format!("no lineage delivers for {STALL_ROUNDS} rounds")));
            }
            drop(checker);
            self.cluster.simulation.run_for(ROUND).map_err(convert_node_failure)?;
        }
        check(self, &self.cluster.checker.lock())
    }

    fn check_network(&self, checker: &Checker) -> Check<LineageId> {
        let lineage = check_service(checker, self.start_time)?;
        check_servers(checker, &self.servers, lineage).map(|()| lineage)
    }

    /// A server without a ledger knows no address. If the highest ledger has also forgotten it, only its operator can help.
    fn configure_forgotten_servers(&mut self) -> Result<()> {
        for &server in &self.servers {
            let (endpoint, mut checker) = (self.cluster.read_endpoint(server)?, self.cluster.checker.lock());
            let states = self.servers.iter().filter_map(|&peer| Some((peer, checker.processes[peer].facts.as_ref()?)));
            if let Some((peer, facts)) = states.max_by_key(|(_, facts)| facts.height)
                && checker.disks[server].threshold.is_none()
                && !facts.known_endpoints.contains(&endpoint)
            {
                checker.outcome.coverage.insert("a wiped server that the ledger has forgotten");
                drop(checker);
                self.cluster.set_bootstrap_server(server, peer)?;
            }
        }
        Ok(())
    }

    fn wait_for_recovery(&mut self) -> Check {
        self.start_time = self.cluster.checker.lock().time;
        let check_merge = |healing: &Self, checker: &Checker| healing.check_network(checker).map(drop);
        // Restarted servers report their ledgers in the first round.
        self.cluster.simulation.run_for(ROUND).map_err(convert_node_failure)?;
        if self.cluster.sets_bootstrap {
            self.configure_forgotten_servers().map_err(convert_node_failure)?;
        }
        self.wait_until(MERGE_TIMEOUT_ROUNDS - 1, check_merge)?;
        CORRESPONDENTS.into_iter().try_for_each(|from| self.apply_event(Event::Send { from }))?;
        if let Some(file) = self.cluster.key_revocation.clone() {
            self.cluster.submit_revocation(file).map_err(convert_node_failure)?;
        }
        self.wait_until(MAIL_TIMEOUT_ROUNDS, |_, checker| check_mail(checker))?;
        if count_member_lineages(&self.cluster.checker.lock()) > 1 {
            self.apply_event(Event::Run { rounds: RESUMPTION_ROUNDS })?;
        }
        self.wait_until(MERGE_TIMEOUT_ROUNDS, |healing, checker| {
            check_revocations(checker, healing.check_network(checker)?, healing.cluster.key_revocation.is_some())
        })
    }
}

pub(super) fn convert_node_failure(error: impl Display) -> (Invariant, String) {
    (Invariant::NoNodeFails, format!("{error:#}"))
}

/// Returns the first invariant that does not hold after its timeout.
pub(super) fn check_recovery(cluster: &mut Cluster) -> Check {
    cluster.end_faults();
    let checker = cluster.checker.lock();
    let is_lost =
        |server: &usize| cluster.destroyed_servers.contains(server) || checker.revoked_servers.contains(server);
    let servers = Vec::from_iter((0..checker.disks.len()).filter(|server| !is_lost(server)));
    drop(checker);
    cluster.point_rendezvous_name(&servers);
    let mut healing = Healing { cluster, servers, start_time: 0.0 };
    match healing.wait_for_recovery() {
        Err((Invariant::OneRestartSuffices, _)) => {}
        result => return result,
    }

    let mut checker = healing.cluster.checker.lock();
    let has_ledger = healing.servers.iter().any(|&server| checker.disks[server].threshold.is_some());
    if healing.servers.len() < MIN_RESTART_SERVERS || !has_ledger {
        checker.outcome.coverage.insert(TOO_FEW_SERVERS);
        return Ok(());
    }
    checker.outcome.coverage.insert("a restart after the healing");
    drop(checker);
    healing.apply_event(Event::SignRestart(RestartChoices::default()))?;
    healing.apply_event(Event::SubmitRestart { age: 0, timeout_millis: None })?;
    healing.wait_for_recovery()
}
