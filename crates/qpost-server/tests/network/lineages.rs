//! The rules of founders and fences.

use qpost_admin::ParameterChanges;
use qpost_admin::restart::{RestartFile, RestartOptions, Survey, survey_lineage};
use qpost_net::{Credentials, connect};
use qpost_protocol::codec::{decode, decode_record, encode};
use qpost_protocol::keys::{IdentitySeed, Secret};
use qpost_protocol::lineage::{Lineage, Start, StartCertificate};
use qpost_protocol::restart::{RestartRefusal, RestartRequest, RestartResponse, StateId};
use qpost_protocol::wire::{Hello, MAX_RESTART_FRAME_BYTES};
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Disk;

use crate::cluster::{Cluster, ROUND};
use crate::committees::save_single_submission;
use crate::organizer::add_large_operator;
use crate::restart::{read_organizer_key, sign_restart};

const FOUNDER: usize = 9;

/// Returns the answer of [`FOUNDER`], or `None` if it closes the connection.
fn ask_founder(
    cluster: &mut Cluster,
    file: &RestartFile,
    request: RestartRequest,
) -> Option<Result<RestartResponse, RestartRefusal>> {
    let credentials = Credentials {
        network: cluster.network.organizer.get_network(),
        secret: file.activation_seed.get_transport_secret(),
    };
    let (endpoint, hello) =
        (file.endpoints[&ServerId(FOUNDER as u16)].clone(), encode(&Hello::Restart(Box::new(file.permit.clone()))));
    let send_request = |environment| async move {
        let (mut sender, mut receiver) =
            connect(&environment, &credentials, &endpoint, &hello, &Default::default()).await.ok()?.split();
        sender.send_frame(&encode(&request)).await.ok()?;
        decode(&receiver.receive_frame(MAX_RESTART_FRAME_BYTES).await.ok()?).ok()
    };
    cluster.simulation.run_task(cluster.organizer_host, ROUND, send_request).unwrap()
}

fn run_survey(cluster: &mut Cluster, lineage: Option<Lineage>) -> Survey {
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_survey = move |environment| async move { survey_lineage(&environment, &request, lineage).await };
    cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap()
}

/// With t = 3, nine servers decide blocks but commit no round.
#[test]
fn founder_signs_one_start_of_its_latest_state_and_only_while_its_ledger_is_paused() {
    let changes = ParameterChanges { min_threshold: Some(3), epoch_rounds: Some(5), ..Default::default() };
    let cluster = &mut Cluster::start_network(1, 10, changes);
    cluster.crash_servers(0..1);
    cluster.run_rounds(2);
    let file = &sign_restart(cluster, Some(1)).unwrap().0.get_restart().unwrap().clone();
    let stranger = RestartFile { activation_seed: IdentitySeed(Secret::from_bytes([1; 32])), ..file.clone() };
    assert!(ask_founder(cluster, &stranger, RestartRequest::GetStatus).is_none());
    let Some(Ok(RestartResponse::State(old_proof))) = ask_founder(cluster, file, RestartRequest::GetState) else {
        panic!("expected a state")
    };
    let network = cluster.network.organizer.get_network();
    let old_base = qpost_server::ProvenState::verify_proof(network, &old_proof).unwrap().build_outline().id;
    cluster.wait_for_status(FOUNDER, 10, |status| status.ledger_height > old_base.height);

    let pause = RestartRequest::Pause(*file.order.founder_keys.last().unwrap());
    let pause_ledger = |cluster: &mut Cluster| match ask_founder(cluster, file, pause.clone()) {
        Some(Ok(RestartResponse::Paused(report))) => report.state.id,
        response => panic!("expected a report, but found {response:?}"),
    };
    let base = pause_ledger(cluster);
    for _ in 0..2 {
        cluster.run_rounds(5);
        assert_eq!(pause_ledger(cluster), base);
    }
    assert!(cluster.get_status(1).ledger_height > base.height, "the other servers have decided no block");
    let sign_start = |cluster: &mut Cluster, base, proof, are_submissions_rejected| {
        ask_founder(cluster, file, RestartRequest::Prepare(Box::new(file.order.clone()), proof)).unwrap().unwrap();
        let start = Start { lineage: file.permit.value.first_lineage, base, are_submissions_rejected };
        ask_founder(cluster, file, RestartRequest::Sign(start)).unwrap().map(drop)
    };
    assert_eq!(sign_start(cluster, old_base, Some(old_proof.clone()), false), Err(RestartRefusal::Superseded));
    assert_eq!(sign_start(cluster, base, None, false), Ok(()));
    assert_eq!(sign_start(cluster, base, None, true), Err(RestartRefusal::Superseded));
    cluster.wait_for_status(FOUNDER, 10, |status| status.ledger_height > base.height && status.is_member);
    assert_eq!(sign_start(cluster, old_base, Some(old_proof), false), Err(RestartRefusal::Unavailable));
}

/// Pauses [`FOUNDER`], and asks it to sign the start of its own state.
fn sign_own_state(
    cluster: &mut Cluster,
    file: &RestartFile,
    are_submissions_rejected: bool,
) -> Result<StateId, RestartRefusal> {
    let response = ask_founder(cluster, file, RestartRequest::Pause(*file.order.founder_keys.last().unwrap()));
    let Some(Ok(RestartResponse::Paused(report))) = response else { panic!("response is {response:?}") };
    ask_founder(cluster, file, RestartRequest::Prepare(Box::new(file.order.clone()), None)).unwrap().unwrap();
    let start = Start { lineage: file.permit.value.first_lineage, base: report.state.id, are_submissions_rejected };
    ask_founder(cluster, file, RestartRequest::Sign(start)).unwrap().map(|_| start.base)
}

#[test]
fn pause_of_a_signer_outlasts_a_crash_and_then_ends() {
    let cluster = &mut Cluster::start_network(6, 10, ParameterChanges::default());
    let file = &sign_restart(cluster, None).unwrap().0.get_restart().unwrap().clone();
    let base = sign_own_state(cluster, file, false).unwrap();
    cluster.restart_server(FOUNDER);
    cluster.run_rounds(5);
    assert!(cluster.get_status(1).ledger_height > base.height, "the other servers have decided no block");
    assert_eq!(cluster.get_status(FOUNDER).ledger_height, base.height);
    cluster.wait_until_serving(FOUNDER, 6);
}

#[test]
fn signer_that_has_crashed_installs_the_lineage_within_its_pause() {
    let cluster = &mut Cluster::start_network(9, 10, ParameterChanges::default());
    cluster.crash_servers(0..5);
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    sign_own_state(cluster, order.get_restart().unwrap(), true).unwrap();
    cluster.restart_server(FOUNDER);
    cluster.run_rounds(1);
    let lineage = order.get_restart().unwrap().permit.value.first_lineage;
    cluster.submit_order(order).unwrap();
    cluster.wait_for_status(FOUNDER, 2, |status| status.is_member && status.ledger_height >= lineage);
}

/// With t = 2, seven absent members of 14 are no consensus quorum.
#[test]
fn disconnected_restarts_both_keep_pending_submissions_and_mail_of_the_earlier_needs_its_sender() {
    let cluster = &mut Cluster::start_network(10, 14, ParameterChanges::default());
    let restart_half = |cluster: &mut Cluster, first_server: usize| {
        cluster.crash_servers(0..14);
        (first_server..first_server + 7).for_each(|server| cluster.restart_server(server));
        cluster.run_rounds(2);
        let (order, _) = sign_restart(cluster, Some(1)).unwrap();
        cluster.submit_order(order).unwrap();
        let record =
            cluster.simulation.get_disk(cluster.servers[first_server].host).read_file("fence.bin").unwrap().unwrap();
        assert!(!decode_record::<StartCertificate>(record[0], &record).unwrap().start.are_submissions_rejected);
    };
    cluster.stop_client(1);
    restart_half(cluster, 0);
    cluster.send_text(0, 1);
    cluster.run_rounds(8);
    assert_eq!(cluster.clients[0].1.lock().delivered_count, 1);
    cluster.stop_client(0);
    restart_half(cluster, 7);
    (0..7).for_each(|server| cluster.restart_server(server));
    cluster.start_client(1);
    cluster.run_rounds(10);
    assert_eq!(cluster.clients[1].1.lock().read_texts, [""; 0]);
    cluster.start_client(0);
    cluster.assert_all_read(15);
}

/// The exception to invariant 4: neither survey reaches the other half, so both starts keep the pending submission.
/// With t = 3, nine absent members of 18 are no consensus quorum, and nine founders with t = 1 can shuffle it.
#[test]
fn disconnected_restarts_both_publish_a_pending_submission_and_its_recipient_reads_it_once() {
    let cluster = &mut Cluster::start_network(10, 18, ParameterChanges::default());
    let members = save_single_submission(cluster);
    let others = Vec::from_iter((0..18).filter(|server| !members.contains(server)));
    // Each half has the 7 committee members that reconstruct the submission.
    let halves = [[&members[..7], &others[..2]].concat(), [&members[7..], &others[2..]].concat()];
    let get_delivered = |cluster: &Cluster, server: usize| cluster.servers[server].log.lock().delivered.clone();
    let earlier_submissions = get_delivered(cluster, 0);
    let [first_publications, second_publications] = halves.each_ref().map(|half| {
        cluster.crash_servers(0..18);
        half.iter().for_each(|&server| cluster.restart_server(server));
        cluster.run_rounds(2);
        let (order, _) = sign_restart(cluster, Some(1)).unwrap();
        cluster.submit_order(order).unwrap();
        cluster.run_rounds(8);
        let delivered = get_delivered(cluster, half[0]);
        Vec::from_iter(delivered.iter().filter(|&id| id.client == ClientId(0) && !earlier_submissions.contains(id)))
    });
    assert_eq!(first_publications.len(), 1);
    assert_eq!(first_publications, second_publications);

    halves[0].iter().for_each(|&server| cluster.restart_server(server));
    cluster.start_client(1);
    cluster.assert_all_read(15);
    cluster.start_client(0);
    cluster.run_rounds(8);
    assert_eq!(cluster.clients[1].1.lock().read_texts.len(), 1);
}

#[test]
fn founder_keeps_no_submissions_if_the_order_names_abandoned_commits() {
    let cluster = &mut Cluster::start_network(7, 10, ParameterChanges::default());
    cluster.crash_servers(0..4);
    let file = &mut sign_restart(cluster, Some(1)).unwrap().0.get_restart().unwrap().clone();
    file.order.has_abandoned_commits = true;
    file.permit.value.order_digest = file.order.compute_digest();
    let key = read_organizer_key(cluster);
    file.permit = key.sign_value(key.get_verifying_key(), file.permit.value.clone());
    assert_eq!(sign_own_state(cluster, file, false), Err(RestartRefusal::SubmissionsKept));
    sign_own_state(cluster, file, true).unwrap();
}

#[test]
fn mesh_excludes_a_founder_that_cannot_leave_the_lower_lineage() {
    let cluster = &mut Cluster::start_network(11, 10, ParameterChanges::default());
    let (order, _) = sign_restart(cluster, None).unwrap();
    cluster.simulation.get_disk(cluster.servers[FOUNDER].host).start_outage("fence.bin", usize::MAX);
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(2);
    assert_eq!([0, FOUNDER].map(|server| cluster.get_status(server).connected_count), [9, 1]);
}

#[test]
fn fenced_server_starts_no_further_attempt() {
    let cluster = &mut Cluster::start_network(8, 10, ParameterChanges::default());
    cluster.crash_servers(0..4);
    cluster.network.organizer.revoke_server(ServerId(0)).unwrap();
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.restart_server(0);
    cluster.wait_for_status(0, 8, |status| !status.is_member);
    cluster.run_rounds(4);
    cluster.servers[0].log.lock().abort_reasons.clear();
    cluster.run_rounds(6);
    assert_eq!(cluster.servers[0].log.lock().abort_reasons, [""; 0]);
}

/// Five absent members and t = 2 are a consensus quorum. A founder that reports but does not sign counts as absent.
#[test]
fn start_rejects_pending_submissions_if_the_absent_members_may_have_decided_a_block() {
    for (absent_count, has_failing_founder, expected) in [(4, false, false), (5, false, true), (4, true, true)] {
        let cluster = &mut Cluster::start_network(2, 10, ParameterChanges::default());
        cluster.crash_servers(0..absent_count);
        cluster.run_rounds(2);
        let (order, _) = sign_restart(cluster, Some(1)).unwrap();
        if has_failing_founder {
            let disk = cluster.simulation.get_disk(cluster.servers[4].host);
            disk.set_capacity(Some(disk.get_used_bytes() + 1000));
        }
        cluster.submit_order(order.clone()).unwrap();
        let response = ask_founder(cluster, order.get_restart().unwrap(), RestartRequest::GetStatus);
        let Some(Ok(RestartResponse::Status(_, Some(fence)))) = response else { panic!("response is {response:?}") };
        assert_eq!(fence.start.are_submissions_rejected, expected);
    }
}

/// The first restart has a survey from a year ahead, and all of its servers are lost.
#[test]
fn client_carries_a_fence_to_the_survey_of_an_old_copy_of_the_directory() {
    let cluster = &mut Cluster::start_network(3, 10, ParameterChanges::default());
    let old_registry = cluster.network.organizer.get_registry().clone();
    cluster.crash_servers(5..10);
    let mut survey = run_survey(cluster, None);
    survey.unix_millis += 365 * 24 * 3600 * 1000;
    let options = RestartOptions { min_threshold: Some(1), ..Default::default() };
    let (order, _) = cluster.network.organizer.restart_network(&survey, &options).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(3);

    cluster.crash_servers(0..5);
    (5..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(4);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.send_text(0, 1);
    cluster.assert_all_read(12);
}

/// The restarted part has stalled, so the others keep their further rows.
#[test]
fn survey_selects_the_requested_lineage_and_counts_the_rows_of_the_other() {
    let cluster = &mut Cluster::start_network(4, 16, ParameterChanges::default());
    (0..2).for_each(|client| cluster.stop_client(client));
    cluster.crash_servers(0..5);
    cluster.run_rounds(10);
    cluster.crash_servers(5..16);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(1);
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    let lineage = order.get_restart().unwrap().permit.value.first_lineage;
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(2);
    cluster.crash_servers(0..2);
    cluster.run_rounds(5);
    (5..12).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    for (requested, expected) in [(None, [0, lineage]), (Some(lineage), [lineage, 0])] {
        let Survey { ledger, abandoned_lineages, holdings, .. } = run_survey(cluster, requested);
        assert_eq!(([ledger.id.lineage, abandoned_lineages[0].id.lineage], holdings.len()), (expected, 10));
        assert!(abandoned_lineages[0].lost_row_count > 0);
    }
    (12..16).for_each(|id| _ = cluster.network.organizer.revoke_server(ServerId(id)).unwrap());
    assert_eq!(run_survey(cluster, None).ledger.id.lineage, lineage, "over t signers of the default are revoked");
}

#[test]
fn refusal_names_all_missing_options() {
    let cluster = &mut Cluster::start_network(5, 10, ParameterChanges::default());
    add_large_operator(cluster);
    cluster.crash_servers(0..7);
    let error = sign_restart(cluster, None).unwrap_err().to_string();
    assert!(error.contains("--min-threshold with 1 to 1") && error.contains("--trust-large-operators"), "{error}");
}

#[test]
fn capacity_of_an_abandoned_lineage_returns_after_a_restart_by_an_old_directory() {
    let cluster = &mut Cluster::start_network(12, 10, ParameterChanges::default());
    let old_registry = cluster.network.organizer.get_registry().clone();
    cluster.crash_servers(5..10);
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    let changes = ParameterChanges { client_capacity: Some(3), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).unwrap();
    let host = cluster.simulation.add_host("client2");
    cluster.network.add_client(&cluster.simulation.get_environment(host)).unwrap();

    cluster.crash_servers(0..5);
    (5..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(4);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.install_client(host);
    cluster.run_rounds(10);
    let delivered = cluster.servers[FOUNDER].log.lock().delivered.clone();
    assert!(delivered.iter().any(|id| id.client.0 == 2), "the client is beyond the capacity");
}

/// The old copy of the directory has neither the restart nor a checkpoint.
#[test]
fn restart_lowers_the_threshold_bound_only_of_an_earlier_invitation() {
    let cluster =
        &mut Cluster::start_network(13, 10, ParameterChanges { client_capacity: Some(4), ..Default::default() });
    let invite_client = |cluster: &mut Cluster, name: &str| {
        let invitation = cluster.network.organizer.invite_clients(&[name.into()], 1000 * ROUND).unwrap().remove(0);
        assert_eq!(invitation.min_threshold, 2);
        let (host, token) = (cluster.simulation.add_host(name), qpost_admin::encode_token(&invitation));
        let invitation = qpost_admin::decode_token(&token).unwrap();
        qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
        host
    };
    let earlier_host = invite_client(cluster, "client2");
    let old_registry = cluster.network.organizer.get_registry().clone();
    cluster.crash_servers(0..5);
    cluster.run_rounds(1);
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    let later_host = invite_client(cluster, "client3");
    [earlier_host, later_host].into_iter().for_each(|host| cluster.install_client(host));
    cluster.run_rounds(6);
    let [earlier, later] = [2, 3].map(|client| {
        let handle = cluster.clients[client].1.lock().handle.clone().unwrap();
        futures::executor::block_on(handle.get_status()).unwrap().network.unwrap()
    });
    assert_eq!((earlier.privacy_threshold, later.privacy_threshold), (Some(1), None));
    assert!(later.problem.unwrap().contains("below the required 2"));
}
