//! Stopped servers, the history, and the mock network of the browser test.

use qpost_protocol::query::{AdmissionList, AdmittedServer};

use super::*;

/// Returns a list in which the servers from `member_count` on left in `departure_round`.
fn list_admissions(cluster: &Cluster, member_count: u16, departure_round: u64) -> AdmissionList {
    let admit_server = |(&id, server): (&u16, &MockServer)| AdmittedServer {
        grant: server.admission.grant.clone(),
        endpoint: Some(server.admission.keys.value.endpoint.clone()),
        is_member: id < member_count,
        departure_round: (id >= member_count).then_some(departure_round),
    };
    AdmissionList { servers: cluster.servers.iter().map(admit_server).collect(), ..Default::default() }
}

#[test]
fn unreachable_servers_count_at_once_although_their_peers_still_report_them() {
    let membership = create_membership();
    let summarize = |report_count| summarize_reports(&membership, &vec![create_report(); report_count]);
    assert_eq!([10, 9, 6].map(|count| summarize(count).spare_count), [Some(3), Some(2), None]);
    assert!(summarize(9).alerts[0].condition.contains("1 of the 10 members"));
    assert_eq!(summarize(6).alerts[0].severity, Severity::Critical);
}

#[test]
fn servers_that_only_the_monitor_cannot_reach_are_no_outage() {
    let mut history = History::default();
    let mut query_health = |round: u64, committed_round| {
        let report = HealthReport { last_committed_round: Some(committed_round), ..create_report() };
        let mut answers = vec![Answer::Report { report, clock_offset_millis: 0 }; 6];
        answers.resize(10, Answer::Failure("timeout".into()));
        let query = HealthQuery { epoch: create_membership(), is_certificate_expired: false, answers };
        NetworkHealth::from_query(&query, &Default::default(), &mut history, round * ROUND_MILLIS, u64::MAX)
    };
    let mentions_restart = |health: &NetworkHealth| health.alerts.iter().any(|alert| alert.action.contains("restart"));
    // Only a round that began after the first query shows that the four servers have not just failed.
    for (round, severity, spare_count) in
        [(CURRENT_ROUND, Severity::Critical, None), (CURRENT_ROUND + 2, Severity::Warning, Some(3))]
    {
        let health = query_health(round, round - 1);
        assert!(
            health.describe_verdict().starts_with("The network is delivering mail"),
            "{}",
            health.describe_verdict()
        );
        assert_eq!((health.alerts[0].severity, health.spare_count), (severity, spare_count));
        assert!(!mentions_restart(&health) && health.queries.iter().all(|query| !query.is_outage));
    }
    let health = query_health(CURRENT_ROUND + 9, CURRENT_ROUND + 1);
    assert_eq!(health.describe_verdict(), "The network is not delivering mail.");
    assert!(mentions_restart(&health) && health.queries[2].is_outage);
}

#[tokio::test]
async fn stopped_servers_are_listed_and_raise_an_alert_unless_they_were_replaced() {
    let cluster = Cluster::create_cluster(13).await;
    let answers = vec![Answer::Report { report: create_report(), clock_offset_millis: 0 }; 10];
    let query = HealthQuery { epoch: cluster.create_epoch(0, 0..10), is_certificate_expired: false, answers };
    let admissions = list_admissions(&cluster, 10, CURRENT_ROUND);
    let summarize = |history: &mut History, round| {
        NetworkHealth::from_query(&query, &admissions, history, round * ROUND_MILLIS, u64::MAX)
    };
    let health = summarize(&mut History::default(), CURRENT_ROUND);
    assert!(matches!(&health.alerts[..], [alert] if alert.condition.contains("lost 3 servers")), "{:?}", health.alerts);
    let server = &health.servers[12];
    assert_eq!((server.operator.as_deref(), &server.state), (Some("operator 12"), &ServerState::Stopped));

    // A server that has stopped can leave the epoch before it leaves the membership.
    let servers = crate::monitor::servers::list_servers(&query, &list_admissions(&cluster, 11, CURRENT_ROUND), 0);
    assert!(servers[10].state.to_string().starts_with("not serving"));

    // The membership had the same size before the departures.
    let mut history = History::default();
    summarize(&mut history, CURRENT_ROUND - 1);
    assert_eq!(summarize(&mut history, CURRENT_ROUND).alerts, []);
}

#[test]
fn damaged_history_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), "[1,").unwrap();
    let network = Organizer::create(&create_memory_environment()).unwrap().get_network();
    let error = History::load_file(file.path(), network).err().unwrap().to_string();
    assert!(error.contains(file.path().to_str().unwrap()) && error.contains("remove it"), "{error}");
}

#[test]
fn fuzz_reports_admissions_and_history_put_no_markup_on_the_page() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let cluster = runtime.block_on(Cluster::create_cluster(11));
    let (epoch, mut admissions) = (cluster.create_epoch(0, 0..10), list_admissions(&cluster, 10, CURRENT_ROUND));
    admissions.servers.drain(..9);
    let mut history = History::default();
    history.merge_health(&mut summarize_reports(&epoch, &vec![create_report(); 10]));
    let history = serde_json::to_vec(&history).unwrap();
    qpost_simulation::fuzz_values(&[(create_report(), admissions, history)], 1000, |(report, admissions, history)| {
        let mut history = serde_json::from_slice(&history).unwrap_or_default();
        let answers = vec![Answer::Report { report, clock_offset_millis: 0 }; 10];
        let query = HealthQuery { epoch: epoch.clone(), is_certificate_expired: false, answers };
        let health =
            NetworkHealth::from_query(&query, &admissions, &mut history, CURRENT_ROUND * ROUND_MILLIS, u64::MAX);
        let page = render_page(&Ok(health), 0);
        assert!(!page.contains("<i") && page.matches("<script").count() == 1);
    });
}

/// Writes a credential to `CREDENTIAL_PATH`, and answers for a network of 500 servers until that file is removed.
/// 8 members do not answer, and 12 further servers have stopped.
#[tokio::test]
#[ignore = "serves the browser test"]
async fn serve_500_mock_servers() {
    let mut cluster = Cluster::create_cluster(512).await;
    let (proof, round) = (cluster.prove_epochs(&[(7, 0..500)], 7), cluster.round);
    let admissions = list_admissions(&cluster, 500, round - 30);
    let create_commit =
        |round| CommitRecord { round, duration_millis: 9000 + round % 7 * 500, attempt_count: 1, live_count: 492 };
    let report = HealthReport {
        member_count: 500,
        connected_count: 500,
        quorum: 382,
        last_committed_round: Some(round - 1),
        first_observed_round: None,
        commits: (round - 100..round).map(create_commit).collect(),
        admissions_digest: admissions.compute_digest(),
        ..create_report()
    };
    let state = Arc::new((report, proof, admissions));
    for MockServer { mesh, mut inbound_queue, .. } in std::mem::take(&mut cluster.servers).into_values().take(492) {
        let state = state.clone();
        tokio::spawn(async move {
            let (_mesh, (report, proof, admissions)) = (mesh, &*state);
            while let Some(inbound) = inbound_queue.recv().await {
                let report = HealthReport {
                    unix_millis: qpost_runtime::Clock::from_system().get_unix_millis(),
                    ..report.clone()
                };
                let answer = match decode(&inbound.hello).unwrap() {
                    Hello::Query(Query::Monitor { known_height, .. }) => {
                        encode(&MonitorAnswer::Ok((report, known_height.is_none().then(|| proof.clone()))))
                    }
                    _ => encode(admissions),
                };
                _ = inbound.connection.split().0.send_frame(&answer).await;
            }
        });
    }
    let path = std::path::PathBuf::from(std::env::var("CREDENTIAL_PATH").unwrap());
    OutputFile::create(&path)
        .unwrap()
        .commit_content(&encode_token(&cluster.organizer.authorize_monitor(LIFETIME)))
        .unwrap();
    while path.exists() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn commit_during_a_slow_query_is_not_ahead_of_the_clocks() {
    for (delay_rounds, is_ahead) in [(10, false), (0, true)] {
        let unix_millis = (CURRENT_ROUND + delay_rounds) * ROUND_MILLIS;
        let report = HealthReport { unix_millis, last_committed_round: Some(CURRENT_ROUND + 8), ..create_report() };
        let answers = (0..10).map(|_| Answer::Report { clock_offset_millis: 0, report: report.clone() }).collect();
        let (query, start_millis) = (
            HealthQuery { epoch: create_membership(), is_certificate_expired: false, answers },
            CURRENT_ROUND * ROUND_MILLIS,
        );
        let health =
            NetworkHealth::from_query(&query, &Default::default(), &mut History::default(), start_millis, u64::MAX);
        assert_eq!(health.alerts.iter().any(|alert| alert.condition.contains("rounds ahead")), is_ahead);
    }
}

/// Four of 20 servers are absent, of which the floor keeps three as members, and `failed_count` others have just failed.
#[tokio::test]
async fn margins_count_neither_absent_members_nor_repairing_servers() {
    let cluster = Cluster::create_cluster(20).await;
    let report = HealthReport {
        member_count: 19,
        connected_count: 16,
        absent_count: 3,
        quorum: 14,
        reply_quorum: 12,
        ..create_report()
    };
    for (failed_count, expected) in [(0, [Some(2), Some(1), Some(3)]), (2, [Some(0), None, Some(1)]), (4, [None; 3])] {
        let create_answer = |index| match index < 16 - failed_count {
            true => Answer::Report {
                report: HealthReport { missing_row_count: u64::from(index < 3), ..report.clone() },
                clock_offset_millis: 0,
            },
            false => Answer::Failure("timeout".into()),
        };
        let epoch = Epoch { threshold: 4, ..cluster.create_epoch(0, 0..16) };
        let query = HealthQuery { epoch, is_certificate_expired: false, answers: (0..16).map(create_answer).collect() };
        let (admissions, unix_millis) = (list_admissions(&cluster, 19, CURRENT_ROUND), CURRENT_ROUND * ROUND_MILLIS);
        let health = NetworkHealth::from_query(&query, &admissions, &mut History::default(), unix_millis, u64::MAX);
        assert_eq!([health.spare_count, health.reading_spare_count, health.ledger_spare_count], expected);
        let page = render_page(&Ok(health), 0);
        assert!(page.contains("has lost 4 servers") && page.contains("the ledger needs 13"), "{page}");
        let warning = "rounds stop if 1 more of the 14 live servers fail, and no order can resume them once 2 have";
        assert_eq!(page.contains(warning), failed_count == 2);
    }
}

#[tokio::test]
async fn live_member_without_a_key_is_not_counted_as_absent_when_another_fails() {
    let cluster = Cluster::create_cluster(11).await;
    let report = HealthReport { member_count: 11, quorum: 8, ..create_report() };
    let mut answers = vec![Answer::Report { report, clock_offset_millis: 0 }; 9];
    answers.push(Answer::Failure("timeout".into()));
    let query = HealthQuery { epoch: cluster.create_epoch(0, 0..10), is_certificate_expired: false, answers };
    let (admissions, unix_millis) = (list_admissions(&cluster, 11, CURRENT_ROUND), CURRENT_ROUND * ROUND_MILLIS);
    let health = NetworkHealth::from_query(&query, &admissions, &mut History::default(), unix_millis, u64::MAX);
    assert_eq!(health.spare_count, Some(2));
}

/// Returns the health of 13 members, of which `absent_count` of the three without a key are not connected.
async fn summarize_three_members_without_a_key(absent_count: usize) -> NetworkHealth {
    let cluster = Cluster::create_cluster(13).await;
    let report = HealthReport {
        member_count: 13,
        connected_count: 13 - absent_count,
        absent_count,
        quorum: 9,
        reply_quorum: 8,
        ..create_report()
    };
    let answers = vec![Answer::Report { report, clock_offset_millis: 0 }; 10];
    let query = HealthQuery { epoch: cluster.create_epoch(0, 0..10), is_certificate_expired: false, answers };
    let (admissions, unix_millis) = (list_admissions(&cluster, 13, CURRENT_ROUND), CURRENT_ROUND * ROUND_MILLIS);
    NetworkHealth::from_query(&query, &admissions, &mut History::default(), unix_millis, u64::MAX)
}

#[tokio::test]
async fn margin_for_reading_counts_no_newcomer_whose_rows_are_unknown() {
    let health = summarize_three_members_without_a_key(0).await;
    assert_eq!((health.spare_count, health.reading_spare_count), (Some(4), Some(2)));
}

#[tokio::test]
async fn members_without_a_key_that_have_another_version_raise_its_alert_and_count_once() {
    let mut health = summarize_three_members_without_a_key(2).await;
    health.record_other_versions(&[(ServerId(10), 4), (ServerId(11), 4)].into(), u64::MAX);
    let conditions = Vec::from_iter(health.alerts.iter().map(|alert| alert.condition.as_str()));
    assert!(conditions.iter().any(|condition| condition.starts_with("2 of 13 servers use another")), "{conditions:?}");
    assert_eq!(health.count_available_servers(health.totals.as_ref().unwrap()), 11);
}

#[tokio::test]
async fn former_member_with_another_version_raises_its_alert_and_is_no_unavailable_member() {
    let cluster = Cluster::create_cluster(11).await;
    let answers = vec![Answer::Report { report: create_report(), clock_offset_millis: 0 }; 10];
    let query = HealthQuery { epoch: cluster.create_epoch(0, 0..10), is_certificate_expired: false, answers };
    let (admissions, unix_millis) = (list_admissions(&cluster, 10, CURRENT_ROUND), CURRENT_ROUND * ROUND_MILLIS);
    let mut health = NetworkHealth::from_query(&query, &admissions, &mut History::default(), unix_millis, u64::MAX);
    health.record_other_versions(&[(ServerId(10), 4)].into(), u64::MAX);
    assert!(health.alerts.iter().any(|alert| alert.condition.starts_with("1 of 11 servers use another")));
    assert_eq!(health.count_available_servers(health.totals.as_ref().unwrap()), 10);
}

#[tokio::test]
async fn server_that_pauses_at_its_traffic_limit_is_named_and_needs_no_replacement() {
    let (cluster, mut history) = (Cluster::create_cluster(10).await, History::default());
    let mut query_health = |member_count: u16, is_limited: bool| {
        let answers = Vec::from_iter((0..member_count).map(|id| {
            let (is_traffic_limited, member_count) = (is_limited && id == 9, member_count.into());
            let report =
                HealthReport { is_traffic_limited, member_count, connected_count: member_count, ..create_report() };
            Answer::Report { report, clock_offset_millis: 0 }
        }));
        let query =
            HealthQuery { epoch: cluster.create_epoch(0, 0..member_count), is_certificate_expired: false, answers };
        let admissions = list_admissions(&cluster, member_count, CURRENT_ROUND);
        let health =
            NetworkHealth::from_query(&query, &admissions, &mut history, CURRENT_ROUND * ROUND_MILLIS, u64::MAX);
        let has_figure = health.describe_figures().iter().any(|(label, _)| label.contains("traffic limit"));
        let advises_replacement = health.alerts.iter().any(|alert| alert.action.contains("replace"));
        (health.servers[9].describe_state(), has_figure, advises_replacement)
    };
    assert!(matches!(query_health(10, true), (state, true, false) if state.contains("light work")));
    assert!(matches!(query_health(9, false), (state, false, false) if state.contains("paused")));
    assert_eq!(query_health(10, false), ("healthy".into(), false, false));
    assert_eq!(query_health(9, false), ("stopped".into(), false, true));
}
