use std::num::NonZeroU32;

use qpost_server::{Phase, Pipeline};

use super::*;
use crate::fleet::{FleetOptions, ServerLink};
use crate::record::{AttemptWaits, Commit, Hosts, LoadCounters, LoadRecorder, Observation, Shard, Timeline};
use crate::simulate::{LinkOptions, SimulationOptions, simulate_seeds};
use crate::workload::{Action, Event, Header, Workload};

const SERVER_COUNT: usize = 50;
const SLOW_SERVER: usize = 1;
const BUSY_SERVER: usize = 2;
const STARVED_SERVER: usize = 3;
const RESUMED_SERVER: usize = 4;
const TIMELINE: Timeline = Timeline { genesis_unix_millis: 0, round_millis: 10_000, first_round: 0 };

/// Returns the cells after `name` of the first row that starts with it, in the section whose title starts with `title`.
fn find_row<'a>(table: &'a str, title: &str, name: &str) -> Vec<&'a str> {
    let (_, section) = table.split_once(&format!("## {title}")).expect("the table has the section");
    let row = section.lines().find_map(|line| line.strip_prefix(&format!("| {name} | "))?.strip_suffix(" |"));
    row.unwrap_or_else(|| panic!("no row is named {name}:\n{table}")).split(" | ").collect()
}

/// Round 0 commits after 4 s, and after 5 to 9 s at servers 0 to 4. A server works only in the first 2 s after the deadline.
fn list_observations(server: usize) -> Vec<(u64, Observation)> {
    let rate = NonZeroU32::new(if server == SLOW_SERVER { 2 } else { 8 });
    let mut recorder = LoadRecorder::new(server, ServerLink { uplink: rate, downlink: rate });
    let mut observations = Vec::from_iter((0..=25_000).step_by(250).filter_map(|unix_millis: u64| {
        let busy_millis = unix_millis.clamp(10_000, 12_000) - 10_000;
        let counters = LoadCounters {
            cpu_millis: Some(busy_millis / if server == BUSY_SERVER { 1 } else { 5 }),
            run_queue_millis: Some(if server == STARVED_SERVER { busy_millis } else { 0 }),
            disk_millis: None,
            sent_kilobytes: Some(busy_millis * 2 / 5),
            received_kilobytes: Some(busy_millis / 5),
        };
        let series = recorder.add_reading(unix_millis, counters)?.with_round_trip(Some(100_000));
        Some((unix_millis, Observation::Load(Box::new(series))))
    }));
    let commit = Commit {
        server,
        round: 0,
        attempt_count: 1,
        live_count: SERVER_COUNT,
        threshold: 10,
        digest: 0,
        delivered: Default::default(),
    };
    let create_waits = |round, index| {
        let millis_by_step = vec![("input".into(), 3000)];
        Observation::Waited(AttemptWaits { server, pipeline: Pipeline::Round, round, index, millis_by_step })
    };
    observations.extend([
        (13_000, create_waits(0, 0)),
        (if server < 5 { 15_000 + 1000 * server as u64 } else { 14_000 }, Observation::Committed(commit)),
        (23_000, create_waits(1, 0)),
        (24_000, create_waits(1, 1)),
        (24_000, Observation::Aborted { server, round: 1, phase: Phase::Shuffle, reason: "a | b".into() }),
    ]);
    let resumption = Event::from_time(0.5, Action::ServerResume { server });
    observations.extend((server == RESUMED_SERVER).then_some((5000, Observation::Applied(resumption))));
    observations
}

#[test]
fn records_of_several_machines_give_the_known_figures() {
    let hosts = Hosts { servers: vec!["a".into(), "b".into()], clients: Vec::new() };
    let records = [0, 1].map(|host| Record {
        hosts: hosts.clone(),
        observations: (host..SERVER_COUNT).step_by(2).flat_map(list_observations).collect(),
        ..Record::new(Header::from_sizes("", SERVER_COUNT, 10, 5), TIMELINE, Shard::WHOLE)
    });
    let table = format_time_table(&records.each_ref(), None).unwrap();
    assert_eq!(find_row(&table, "When", "Commit"), ["0.90", "4.0", "4.0", "9.0", "5.0", "4.0", "50", "1"]);
    let name = "Until 90% had committed";
    assert_eq!(
        find_row(&table, "What the servers did", &format!("{name} | Fast")),
        ["11%", "1%", "20%", "10%", "-", "50%", "75%"]
    );
    // The slow link needs 3.2 s for the bytes of 2 s.
    assert_eq!(find_row(&table, "What the servers did", &format!("{name} | Slow"))[2..6], ["80%", "40%", "-", "19%"]);
    assert_eq!(find_row(&table, "What the servers waited", "Round `input`")[..4], ["2", "3.0", "3.0", "6.0"]);
    assert_eq!(
        find_row(&table, "Why", "Commit")[..6],
        ["5", "20% (2%)", "20% (2%)", "20% (2%)", "20% (2%)", "20% (92%)"]
    );
    let aborted_round = find_row(&table, "Each round", "1");
    assert_eq!([0, 2, 5, 13].map(|index| aborted_round[index]), ["50", "2, 0", "-", "50: Shuffle: a \\| b"]);

    let later_table = format_time_table(&records.each_ref(), Some(1..2)).unwrap();
    assert_eq!(find_row(&later_table, "When", "Commit")[1..4], ["-"; 3]);
}

#[test]
fn records_without_a_server_or_of_different_runs_are_refused() {
    let records = [10, 11].map(|count| Record::new(Header::from_sizes("", count, 2, 3), TIMELINE, Shard::WHOLE));
    for (records, expected) in [(&[&records[0]][..], "no server"), (&records.each_ref(), "differ")] {
        assert!(format_time_table(records, None).unwrap_err().to_string().contains(expected));
    }
}

#[test]
fn simulated_collapse_shows_every_phase_before_it_and_each_round_after_it() {
    let pauses = (0..5).map(|server| Event::from_time(2.9, Action::ServerPause { server }));
    let workload = Workload { header: Header::from_sizes("", 10, 24, 5), events: pauses.collect() };
    let links = LinkOptions {
        round_trip_millis: Some(100),
        link_mbit_per_second: NonZeroU32::new(10),
        slow_link_mbit_per_second: NonZeroU32::new(1),
        processing_time: true,
        ..LinkOptions::default()
    };
    let options = SimulationOptions { links, max_drain_rounds: 0, ..SimulationOptions::default() };
    let results = simulate_seeds(0..1, Some(&workload), &options, |_, _, record| format_time_table(&[&record?], None));
    let table = results[0].1.as_ref().unwrap();
    let parse_figure = |cell: &str| cell.trim_end_matches('%').parse::<f64>().unwrap_or_else(|_| panic!("{table}"));

    let mut previous_megabytes = 0.0;
    for milestone in observations::Milestone::ALL {
        let row = find_row(table, "When", milestone.get_name());
        let [limit, half, most, last] = [0, 1, 2, 3].map(|index| parse_figure(row[index]));
        assert!([limit, half, most, last, 20.0].is_sorted() && row[7] == "2", "{milestone:?}:\n{table}");
    }
    // A step that the plan or the servers have renamed would count as free.
    for name in ["Shuffle and delivery", "Rows published", "Polls scanned", "Replies sent"] {
        let megabytes = parse_figure(find_row(table, "How", name)[1]);
        assert!(megabytes > std::mem::replace(&mut previous_megabytes, megabytes), "{name}:\n{table}");
    }
    let [fast, slow] = ["Fast", "Slow"].map(|links| {
        parse_figure(
            find_row(table, "What the servers did", &format!("From the commit until 90% had scanned | {links}"))[3],
        )
    });
    assert!(slow > 2.0 * fast && fast > 0.0, "{table}");
    let acknowledgements =
        find_row(table, "Single", "A submission, from its arrival at a member to the acknowledgement");
    assert!(parse_figure(acknowledgements[0]) > parse_figure(acknowledgements[1]), "{table}");

    let [healthy, struck, stalled] = ["0", "1", "3"].map(|round| find_row(table, "Each round", round));
    let (answered_count, fetch_count) = healthy[7].split_once(" of ").unwrap();
    assert!(healthy[0] == "10" && answered_count == fetch_count && fetch_count != "0", "{table}");
    assert_eq!([healthy[2], stalled[12]], ["1, 1", "Round `ready` 20.0"], "{table}");
    assert_eq!([struck[1], stalled[0], stalled[5]], ["5 server_pause", "5", "-"], "{table}");
}

#[test]
fn simulated_fleet_has_its_own_downlinks_and_paces_to_its_false_rates() {
    let workload = Workload { header: Header::from_sizes("", 10, 6, 1), events: Vec::new() };
    let measure_commit = |fleet| {
        let links = LinkOptions { link_mbit_per_second: NonZeroU32::new(10), fleet, ..LinkOptions::default() };
        let options = SimulationOptions { links, max_drain_rounds: 0, ..SimulationOptions::default() };
        let results =
            simulate_seeds(0..1, Some(&workload), &options, |_, _, record| format_time_table(&[&record?], None));
        find_row(results[0].1.as_ref().unwrap(), "When", "Commit")[1].parse::<f64>().unwrap()
    };
    let even = FleetOptions::default();
    let even_seconds = measure_commit(even);
    for fleet in [
        FleetOptions { downlink_factor: Some(0.3), ..even },
        FleetOptions { false_rate_percent: Some(100.0), false_rate_factor: Some(0.3), ..even },
    ] {
        let seconds = measure_commit(fleet);
        assert!(seconds > 1.3 * even_seconds, "{seconds} s with {fleet:?}, and {even_seconds} s without");
    }
}
