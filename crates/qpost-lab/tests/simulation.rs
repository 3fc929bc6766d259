//! Runs the real servers and clients on virtual time under random faults.

mod earliest_read;
mod read_model;

use std::borrow::Borrow;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use qpost_lab::check::check_history;
use qpost_lab::history::Entry;
use qpost_lab::json_lines::read_file;
use qpost_lab::record::Record;
use qpost_lab::simulate::{Fault, SimulationOptions, simulate_seeds, simulate_traced_workload};
use qpost_lab::workload::Workload;

use self::earliest_read::find_earliest_read_round;
use self::read_model::{FetchFault, assert_timely_reads};

/// The saved seeds whose faults can let one message expire unread after its sender is restored without it.
const EXPIRY_SEEDS: [u64; 1] = [1914];

fn simulate_lines(lines: &[impl Borrow<str>]) -> Record {
    let workload = Workload::parse_bytes(lines.join("\n").as_bytes()).expect("the workload is valid");
    simulate_seeds(0..1, Some(&workload), &SimulationOptions::default(), |_, _, record| record)
        .remove(0)
        .1
        .expect("the simulation runs")
}

fn simulate_records(seeds: Range<u64>, options: &SimulationOptions) -> Vec<Record> {
    let results = simulate_seeds(seeds, None, options, |_, _, record| record);
    results.into_iter().map(|(seed, record)| record.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))).collect()
}

#[test]
fn first_seeds_keep_every_promise() {
    for (seed, record) in simulate_records(0..4, &SimulationOptions::default()).iter().enumerate() {
        let verdict = check_history(&record.assemble_history());
        assert!(verdict.violations.is_empty(), "seed {seed}: {:#?}", verdict.violations);
        assert!(
            verdict.messages_queued > 0 && verdict.messages_read == verdict.messages_queued,
            "seed {seed}: {verdict}"
        );
    }
}

/// Each file is the workload of a seed that once failed, and has the seed as its name.
#[test]
fn seeds_that_once_failed_keep_every_promise() {
    let options = SimulationOptions { faults: Some(vec![Fault::ClockSkew]), ..SimulationOptions::default() };
    let replay_file = |path: PathBuf| {
        let seed: u64 = path.file_stem().unwrap().to_str().unwrap().parse().unwrap();
        let workload = read_file(&path, Workload::parse_bytes).unwrap();
        let evaluate = |_, _: &Workload, record: Result<Record>| {
            let verdict = check_history(&record?.assemble_history());
            verdict.require_success().map(|()| verdict.messages_expired_sender_restored)
        };
        let (_, result) = simulate_seeds(seed..seed + 1, Some(&workload), &options, evaluate).remove(0);
        let expired_count = result.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(expired_count <= usize::from(EXPIRY_SEEDS.contains(&seed)), "seed {seed}: {expired_count} expired");
    };
    let entries = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/seeds")).unwrap();
    std::thread::scope(|scope| entries.for_each(|entry| _ = scope.spawn(|| replay_file(entry.unwrap().path()))));
}

#[test]
fn photo_arrives_within_40_rounds_and_files_survive_an_outage_a_crash_and_restores() {
    let photo = [
        r#"{"type":"header","servers":10,"clients":3,"rounds":12}"#,
        r#"{"type":"send_file","from":0,"to":1,"bytes":100000,"round":0}"#,
        r#"{"type":"send","from":0,"to":2,"bytes":4000,"round":5}"#,
        r#"{"type":"send","from":1,"to":0,"bytes":40,"round":9}"#,
    ];
    let faults = [
        r#"{"type":"header","servers":10,"clients":4,"rounds":22}"#,
        r#"{"type":"send_file","from":0,"to":1,"bytes":40000,"round":0}"#,
        r#"{"type":"send_file","from":2,"to":3,"bytes":40000,"round":0}"#,
        r#"{"type":"client_backup","client":0,"round":3}"#,
        r#"{"type":"client_backup","client":3,"round":3}"#,
        r#"{"type":"network_partition","servers":[0,1,2,3,4],"round":5,"offset":0.5}"#,
        r#"{"type":"network_heal","round":9}"#,
        r#"{"type":"client_crash","client":2,"round":11,"offset":0.6}"#,
        r#"{"type":"client_online","client":2,"round":13}"#,
        r#"{"type":"client_restore","client":0,"round":14,"offset":0.6}"#,
        r#"{"type":"client_restore","client":3,"round":14,"offset":0.6}"#,
        r#"{"type":"client_online","client":0,"round":15}"#,
        r#"{"type":"client_online","client":3,"round":15}"#,
    ];
    for lines in [&photo[..], &faults] {
        let history = simulate_lines(lines).assemble_history();
        let verdict = check_history(&history);
        assert!(verdict.violations.is_empty() && verdict.files_read == verdict.files_queued, "{verdict:#?}");
        let mut reads = history.entries.iter().filter(|entry| matches!(entry, Entry::FileRead { .. }));
        assert!(reads.next().is_some_and(|entry| entry.get_round() <= 40));
    }
}

/// Nobody can resend the message. The checker exempts it only if its recipient reports the loss.
#[test]
fn recipient_reports_a_message_that_expired_after_its_sender_was_restored_without_it() {
    let lines = [
        r#"{"type":"header","servers":10,"clients":2,"rounds":16,"retention_rounds":8}"#,
        r#"{"type":"client_offline","client":1,"round":0}"#,
        r#"{"type":"client_backup","client":0,"round":0}"#,
        r#"{"type":"send","from":0,"to":1,"bytes":10,"round":1}"#,
        r#"{"type":"client_restore","client":0,"round":3,"offset":0.5}"#,
        r#"{"type":"client_online","client":0,"round":4}"#,
        r#"{"type":"client_online","client":1,"round":13}"#,
        r#"{"type":"send","from":0,"to":1,"bytes":20,"round":14}"#,
    ];
    let verdict = check_history(&simulate_lines(&lines).assemble_history());
    verdict.require_success().unwrap();
    assert_eq!((verdict.messages_expired_sender_restored, verdict.messages_read), (1, 1));
}

/// Many seeds once failed because polls named rows that expired before the reply, and their retries starved real polls.
#[test]
fn polls_do_not_stall_while_rows_expire() {
    let header = r#"{"type":"header","servers":10,"clients":4,"rounds":24,"retention_rounds":8}"#.to_owned();
    let send = |round| format!(r#"{{"type":"send","from":{},"to":0,"bytes":10,"round":{round}}}"#, 1 + round % 3);
    let lines = Vec::from_iter([header].into_iter().chain((8..24).map(send)));
    let workload = Workload::parse_bytes(lines.join("\n").as_bytes()).unwrap();
    for seed in [0, 2] {
        let (record, trace) = simulate_traced_workload(&workload, &SimulationOptions::default(), seed).unwrap();
        let history = record.assemble_history();
        check_history(&history).require_success().unwrap();
        assert_eq!(history.entries.iter().filter(|entry| matches!(entry, Entry::Read { .. })).count(), 16);
        assert_timely_reads(&history, &trace, |_| FetchFault::default());
    }
}

/// The 24 cells of round 0 share columns, so some are fetched after those of the three later senders.
#[test]
fn first_message_of_a_sender_is_shown_at_its_fetch_although_cells_of_others_are_unread() {
    let sends = Vec::from_iter((1..=27).map(|from: usize| (from.saturating_sub(24) as u64, from)));
    let header = r#"{"type":"header","servers":10,"clients":28,"rounds":4}"#.to_owned();
    let send = |&(round, from): &_| format!(r#"{{"type":"send","from":{from},"to":0,"bytes":10,"round":{round}}}"#);
    let lines = Vec::from_iter([header].into_iter().chain(sends.iter().map(send)));
    let workload = Workload::parse_bytes(lines.join("\n").as_bytes()).unwrap();
    // The shuffle draws the columns, which decide whether a message overtakes a cell.
    let count_overtaking_messages = |seed| {
        let (record, trace) = simulate_traced_workload(&workload, &SimulationOptions::default(), seed).unwrap();
        let history = record.assemble_history();
        let fetch_rounds = Vec::from_iter(
            sends.iter().map(|&(round, from)| find_earliest_read_round(&trace, (round, from, 0)).unwrap()),
        );
        let mut overtaking_count = 0;
        for (index, &(_, sender)) in sends.iter().enumerate().skip(24) {
            let is_read_entry = |entry: &&Entry| matches!(entry, &&Entry::Read { from, .. } if from == sender);
            let read_round = history.entries.iter().find(is_read_entry).map(Entry::get_round);
            assert_eq!(read_round, Some(fetch_rounds[index]), "sender is {sender}");
            overtaking_count += usize::from(read_round < fetch_rounds[..index].iter().max().copied());
        }
        overtaking_count
    };
    assert!((0..8).any(|seed| count_overtaking_messages(seed) > 0), "no message has overtaken a cell");
}

/// The twelfth server raises k from 1 to 2.
#[test]
fn recipient_of_one_message_per_round_meets_every_deadline_during_a_reencoding() {
    let header = r#"{"type":"header","servers":11,"clients":2,"rounds":15}"#.to_owned();
    let join = r#"{"type":"server_join","server":11,"round":1,"offset":0.5}"#.to_owned();
    let send = |round| format!(r#"{{"type":"send","from":0,"to":1,"bytes":10,"round":{round}}}"#);
    let lines = Vec::from_iter([header, send(1), join].into_iter().chain((2..15).map(send)));
    let workload = Workload::parse_bytes(lines.join("\n").as_bytes()).unwrap();
    let (record, trace) = simulate_traced_workload(&workload, &SimulationOptions::default(), 2).unwrap();
    let history = record.assemble_history();
    check_history(&history).require_success().unwrap();
    assert_timely_reads(&history, &trace, |_| FetchFault::default());
    assert_eq!(trace.code_lanes, [1, 2].into());
}

/// After the outage, the stamp of the first message precedes its sender's run, so it waits for the cells of its commit.
#[test]
fn returning_recipient_reads_a_message_without_waiting_for_later_commits() {
    for sender_count in [2, 11] {
        let mut lines = Vec::from(
            [
                r#"{"type":"header","servers":10,"clients":12,"rounds":13}"#,
                r#"{"type":"client_offline","client":0,"round":0}"#,
                r#"{"type":"send","from":1,"to":0,"bytes":10,"round":1}"#,
            ]
            .map(String::from),
        );
        lines.extend((0..10).map(|id| format!(r#"{{"type":"server_kill","server":{id},"round":1,"offset":0.99}}"#)));
        lines.extend((0..10).map(|id| format!(r#"{{"type":"server_restart","server":{id},"disk":"keep","round":4}}"#)));
        for round in 5..11 {
            let format_send = |from| format!(r#"{{"type":"send","from":{from},"to":0,"bytes":10,"round":{round}}}"#);
            lines.extend((1..=sender_count).map(format_send));
        }
        lines.push(r#"{"type":"client_online","client":0,"round":12}"#.into());
        let history = simulate_lines(&lines).assemble_history();
        check_history(&history).require_success().unwrap();
        let first_read = history.entries.iter().find(|entry| matches!(entry, Entry::Read { from: 1, .. })).unwrap();
        assert!(first_read.get_round() <= 15, "sender_count is {sender_count}: {first_read:?}");
    }
}

/// A server holds no fetches until an epoch has its key, so the manifest of a poll attempt that it leads omits it.
/// One join among 12 servers starts no early epoch.
#[test]
fn joined_server_without_an_epoch_key_aborts_no_attempt_that_it_leads() {
    let lines = [
        r#"{"type":"header","servers":12,"clients":2,"rounds":24}"#,
        r#"{"type":"server_join","server":12,"round":0}"#,
        r#"{"type":"send","from":0,"to":1,"bytes":10,"round":23}"#,
    ];
    // The raw record has the reason of each abort.
    assert!(!format!("{:?}", simulate_lines(&lines)).contains("participants must include"));
}

#[test]
fn messages_are_read_within_five_rounds_while_a_fifth_of_the_servers_stall() {
    let lines = [
        r#"{"type":"header","servers":20,"clients":4,"rounds":4}"#,
        r#"{"type":"network_stall","servers":[2,7,12,17],"stop_millis":350,"period_millis":360,"round":0}"#,
        r#"{"type":"send","from":0,"to":1,"bytes":10,"round":1}"#,
        r#"{"type":"send","from":2,"to":3,"bytes":10,"round":3}"#,
    ];
    let history = simulate_lines(&lines).assemble_history();
    check_history(&history).require_success().unwrap();
    let reads = history.entries.iter().filter(|entry| matches!(entry, Entry::Read { .. }));
    let read_rounds = Vec::from_iter(reads.map(Entry::get_round));
    assert!(matches!(read_rounds[..], [..=6, ..=8]), "{read_rounds:?}");
}

#[test]
fn seed_determines_every_observation() {
    let options = SimulationOptions { clients: 6, rounds: 6, ..SimulationOptions::default() };
    let records = simulate_records(4..5, &options);
    assert!(records[0].assemble_history().iter_events().count() > 0, "seed 4 injects no fault");
    assert!(records == simulate_records(4..5, &options), "two runs of seed 4 differ");
}
