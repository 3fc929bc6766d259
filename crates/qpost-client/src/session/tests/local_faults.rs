//! Faults of a client's own device: its clock, its disk, its link, and a second copy.

use std::num::NonZeroU64;

use qpost_runtime::Disk;

use super::*;

fn get_problem(network: &Network, index: usize) -> String {
    network.get_status(index).network.unwrap().problem.unwrap_or_default()
}

#[test]
fn a_client_learns_of_a_revocation_before_its_first_cell_whenever_it_starts() {
    for (start_time, is_suspended) in
        [0.0, 0.3, 0.5, 0.6, 0.7, 0.8].into_iter().flat_map(|time| [(time, false), (time, true)])
    {
        let mut network = Network::new(3);
        network.run_rounds(2.0);
        let host = network.clients[0].host;
        [1, 2].into_iter().for_each(|recipient| network.queue_message(0, recipient, "text"));
        if is_suspended {
            network.simulation.pause_host(host)
        } else {
            network.simulation.crash_host(host)
        }
        network.servers.lock().revoked.insert(ClientId(1));
        network.run_rounds(3.0 + start_time);
        if is_suspended {
            network.simulation.resume_host(host)
        } else {
            network.simulation.restart_host(host)
        }
        network.run_rounds(6.0);
        let cell_counts = [1, 2].map(|recipient| network.servers.lock().list_cell_rounds(0, recipient).len());
        assert_eq!(cell_counts, [0, 1], "start_time is {start_time}, is_suspended is {is_suspended}");
    }
}

#[test]
fn a_false_count_of_revocations_does_not_hold_mail() {
    let mut network = Network::new(2);
    network.servers.lock().forged_revoked = Some([ClientId(1)].into_iter().collect());
    network.queue_message(0, 1, "text");
    network.run_rounds(8.0);
    assert_eq!(network.list_texts(1), ["text"]);
}

#[test]
fn a_clock_that_is_set_right_costs_at_most_two_rounds() {
    for offset_millis in [75_000, -75_000, 9_000] {
        let mut network = Network::new(2);
        let host = network.clients[0].host;
        for (offset_millis, round_count) in [(offset_millis, 25.0), (0, 0.1)] {
            network.simulation.set_clock_offset(host, offset_millis);
            network.simulation.restart_host(host);
            network.run_rounds(round_count);
        }
        network.queue_message(0, 1, "text");
        network.run_rounds(3.0);
        assert!(matches!(network.list_states(0)[0], MessageState::Saved | MessageState::Delivered), "{offset_millis}");
    }
}

#[test]
fn messages_record_the_corrected_time_and_a_larger_error_names_the_clock() {
    let mut network = Network::new(2);
    let host = network.clients[0].host;
    for (offset_minutes, expected) in
        [(30, ""), (120, "clock is 120 minutes fast"), (-120, "clock is 120 minutes slow")]
    {
        network.simulation.set_clock_offset(host, offset_minutes * 60_000);
        network.simulation.restart_host(host);
        network.run_rounds(3.0);
        assert!(get_problem(&network, 0).contains(expected), "{}", get_problem(&network, 0));
        if expected.is_empty() {
            network.queue_message(0, 1, "text");
            let queued_unix_millis = network.call_client(0, Client::list_outbox).unwrap()[0].queued_unix_millis;
            assert!(queued_unix_millis.abs_diff(network.simulation.get_unix_millis()) < 100);
        }
    }
}

#[test]
fn a_client_reports_a_full_disk_and_resumes() {
    let mut network = Network::new(2);
    network.run_rounds(2.0);
    let disk = network.simulation.get_disk(network.clients[1].host);
    disk.set_capacity(Some(0));
    let texts = Vec::from_iter((0..3).map(|index| qpost_fixtures::create_random_text(index, MAX_TEXT_BYTES)));
    texts.iter().for_each(|text| network.queue_message(0, 1, text));
    network.start_epoch();
    while network.call_client(1, async |client| client.queue_message("client0", &texts[0]).await).is_ok() {}
    network.run_rounds(60.0);
    assert!(get_problem(&network, 1).contains("keeps trying"), "{}", get_problem(&network, 1));
    disk.set_capacity(None);
    network.run_rounds(60.0);
    assert!(network.list_texts(1) == texts && get_problem(&network, 1).is_empty());
}

/// Limits the link of client 1, so that its mean upload takes `upload_duration` rounds. One with polls takes longer.
fn create_slow_network(upload_duration: f64) -> Network {
    let mut network = Network::new(2);
    network.servers.lock().expects_repeats = true;
    network.run_rounds(4.0);
    let get_bytes =
        |event: &Event| if let Event::Traffic { bytes_sent, .. } = *event { Some(bytes_sent) } else { None };
    let upload_bytes = network.clients[1].events.lock().iter().rev().filter_map(get_bytes).take(2).sum::<u64>() / 2;
    let seconds = upload_duration * create_parameters().get_round_duration().as_secs_f64();
    network
        .simulation
        .set_host_bandwidth(network.clients[1].host, NonZeroU64::new((8.0 * upload_bytes as f64 / seconds) as u64));
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(0.1);
    network
}

#[test]
fn a_slow_link_sends_and_receives() {
    // 42 KB take 0.35 rounds of 60 s at 16 kbit/s.
    for upload_duration in [0.1, 0.15, 0.2, 0.27, 0.35, 0.42] {
        let mut network = create_slow_network(upload_duration);
        network.queue_message(0, 1, "question");
        network.queue_message(1, 0, "answer");
        network.run_rounds(9.0);
        let outcome = (network.list_texts(0).len(), network.list_texts(1).len(), get_problem(&network, 1));
        assert_eq!(outcome, (1, 1, String::new()), "upload_duration is {upload_duration}");
    }
}

#[test]
fn a_link_that_is_too_slow_is_reported() {
    for upload_duration in [0.7, 1.5] {
        let mut network = create_slow_network(upload_duration);
        network.run_rounds(9.0);
        assert!(get_problem(&network, 1).contains("too slow"), "{upload_duration}: {}", get_problem(&network, 1));
    }
}

#[test]
fn fetches_without_replies_are_reported() {
    let mut network = Network::new(1);
    network.add_faults(&Vec::from_iter((0..6).map(|round| (round, Fault::DropPollReplies))));
    network.run_rounds(6.0);
    assert_eq!(get_problem(&network, 0), qpost_rounds::advice::UNANSWERED_FETCHES);
    network.run_rounds(3.0);
    assert_eq!(get_problem(&network, 0), "");
}

#[test]
fn a_second_copy_says_so_and_keeps_its_mail_until_the_first_stops() {
    let mut network = Network::new(2);
    network.run_rounds(2.0);
    let disk = network.simulation.get_disk(network.clients[0].host);
    network.servers.lock().expects_repeats = true;
    network.start_client(|environment| {
        for name in disk.list_files("").unwrap() {
            environment.disk.replace_file(&name, &disk.read_file(&name).unwrap().unwrap()).unwrap();
        }
    });
    network.simulation.set_host_delay(network.clients[2].host, Duration::from_millis(30));
    network.run_rounds(0.1);
    network.queue_message(0, 1, "original");
    network.queue_message(2, 1, "copy");
    network.run_rounds(8.0);
    assert_eq!(get_problem(&network, 2), qpost_rounds::advice::OTHER_COPY);
    assert_eq!(network.list_states(2), [MessageState::Resending]);
    network.simulation.crash_host(network.clients[0].host);
    network.run_rounds(18.0);
    assert_eq!(
        (network.list_texts(1).join(" "), get_problem(&network, 2)),
        ("original copy".to_owned(), String::new())
    );
}

#[test]
fn the_confirmation_of_a_round_that_another_copy_has_used_delivers_no_message() {
    let mut network = Network::new(2);
    network.add_faults(&[(0, Fault::OtherCopy)]);
    network.queue_message(0, 1, "text");
    for _ in 0..60 {
        network.run_rounds(0.1);
        let is_published = !network.servers.lock().list_cell_rounds(0, 1).is_empty();
        assert!(is_published || network.list_states(0) != [MessageState::Delivered]);
    }
    assert_eq!(network.servers.lock().list_cell_rounds(0, 1), [1]);
    assert_eq!(
        (network.list_texts(1), network.list_states(0)),
        (vec!["text".to_owned()], vec![MessageState::Delivered])
    );
}

#[test]
fn a_slow_link_downloads_a_large_directory_once() {
    let mut network = Network::with_parameters(1, Parameters::derive_defaults(10, 2000, Duration::from_secs(60), 0));
    let admissions = create_clients(1024).1;
    network.servers.lock().directory.extend_from_slice(&admissions[1..]);
    network.servers.lock().page_length = admissions.len();
    network.simulation.set_host_bandwidth(network.clients[0].host, NonZeroU64::new(40_000));
    network.simulation.restart_host(network.clients[0].host);
    network.simulation.run_for(Duration::from_secs(120)).unwrap();
    assert_eq!(network.get_status(0).directory_length, admissions.len());
}

#[test]
fn a_sender_that_returns_after_a_long_absence_resends_nothing() {
    let mut network = Network::new(2);
    network.queue_message(0, 1, "text");
    network.run_rounds(0.9);
    network.simulation.crash_host(network.clients[0].host);
    network.run_rounds(40.0);
    network.simulation.restart_host(network.clients[0].host);
    for _ in 0..80 {
        network.run_rounds(0.1);
        assert!(!network.list_states(0)[0].is_unsent());
    }
    assert_eq!(network.servers.lock().list_cell_rounds(0, 1).len(), 1);
    assert_eq!(
        (network.list_texts(1), network.list_states(0)),
        (vec!["text".to_owned()], vec![MessageState::Delivered])
    );
}

#[test]
fn damaged_public_files_are_downloaded_again() {
    for (name, is_restarted) in
        [(DIRECTORY_FILE, true), (DIRECTORY_FILE, false), ("epoch.bin", true), ("bootstrap.bin", true)]
    {
        let mut network = Network::new(2);
        network.run_rounds(2.0);
        network.queue_message(0, 1, "text");
        let host = network.clients[0].host;
        let file = network.simulation.get_environment(host).disk.open_file(name).unwrap();
        file.write_at(5, b"damage").and_then(|()| file.sync()).unwrap();
        if is_restarted {
            network.simulation.restart_host(host);
        }
        network.run_rounds(12.0);
        assert_eq!(network.list_texts(1), ["text"], "{name} is damaged");
    }
}

#[test]
fn revoked_client_refuses_texts_also_after_it_stops() {
    let mut network = Network::new(2);
    network.run_rounds(2.0);
    let is_text_refused = |network: &Network| {
        let environment = network.simulation.get_environment(network.clients[0].host);
        let disk = Arc::new(network.simulation.get_disk(network.clients[0].host).copy_contents());
        let stopped_client = Client::open(Environment { disk, ..environment }, Arc::new(())).unwrap();
        let queue_text = async |client: &Client| client.queue_message("client1", "text").await;
        [network.call_client(0, queue_text), futures::executor::block_on(queue_text(&stopped_client))]
            .map(|result| result.is_err_and(|error| error.to_string().contains("this device is revoked")))
    };
    network.add_faults(&Vec::from_iter((2..8).map(|round| (round, Fault::Refuse(Refusal::Revoked)))));
    network.run_rounds(4.0);
    assert_eq!(is_text_refused(&network), [true; 2]);
    // The refusals were false, because later submissions are saved.
    network.run_rounds(8.0);
    assert_eq!(is_text_refused(&network), [false; 2]);
}
