//! Combines Byzantine servers, slow and lossy links and most kinds of fault, and allows only 6 rounds to drain.

use qpost_lab::check::check_history;
use qpost_lab::simulate::{LinkOptions, SimulationOptions, simulate_seeds};
use qpost_lab::workload::Workload;
use serde_json::{Value, json};

const ROUND_COUNT: usize = 44;

/// Returns each fault of `group_count` groups of ten servers, with its time in rounds.
fn list_faults(group_count: usize) -> Vec<(f64, Value)> {
    let server_count = 10 * group_count;
    let corruptions = [
        json!({"mode": "last_element", "steps": ["poll forward", "poll return", "poll reply", "mailbox return", "relay", "forward"]}),
        json!({"mode": "omit", "steps": ["degree_check", "poll_endorsement", "poll return", "mailbox return", "rows"]}),
        json!({"mode": "last_element", "receivers": [26]}),
        json!({"mode": "second_half"}),
    ];
    let replacement_times = [4.3, 12.8, 24.1, 36.6];
    let disk_faults = [(7.1, "wipe"), (14.2, "stale"), (33.1, "wipe"), (38.3, "stale")];
    let (mut faults, mut running_servers) = (Vec::new(), Vec::from_iter(0..server_count));
    for (group, mut corruption) in corruptions.into_iter().enumerate().take(group_count) {
        let (first_server, replacement_time, (disk_time, disk)) =
            (10 * group, replacement_times[group], disk_faults[group]);
        (corruption["type"], corruption["server"]) = ("server_corrupt".into(), (first_server + 7).into());
        faults.extend([
            (0.0, corruption),
            (replacement_time, json!({"type": "server_kill", "server": first_server})),
            (replacement_time, json!({"type": "server_join"})),
            (disk_time, json!({"type": "server_kill", "server": first_server + 1})),
            (disk_time + 1.5, json!({"type": "server_restart", "server": first_server + 1, "disk": disk})),
        ]);
        if replacement_time < 28.0 {
            running_servers[first_server] = server_count + group;
        }
    }
    let list_servers = |offset: usize| Vec::from_iter((0..group_count - 1).map(|group| 10 * group + offset));
    let large_partition = Vec::from_iter(server_count * 11 / 20..server_count * 19 / 20);
    faults.extend([
        (
            9.0,
            json!({"type": "network_stall", "servers": list_servers(2), "stop_millis": 2000, "period_millis": 10_000}),
        ),
        (12.0, json!({"type": "network_stall"})),
        (17.5, json!({"type": "network_partition", "servers": large_partition})),
        (19.5, json!({"type": "network_heal"})),
        (22.2, json!({"type": "network_partition", "servers": list_servers(3)})),
        (23.7, json!({"type": "network_heal"})),
    ]);
    for server in running_servers {
        faults.push((28.1, json!({"type": "server_kill", "server": server})));
        faults.push((28.9, json!({"type": "server_restart", "server": server})));
    }
    faults
}

/// In each round, 13% of the clients send a message.
fn build_workload(server_count: usize, client_count: usize) -> Workload {
    let (mut events, send_count) = (list_faults(server_count / 10), client_count * 13 / 100);
    events.extend((0..ROUND_COUNT * send_count).map(|index| {
        let from = index * 7 % client_count;
        let to = (from + 1 + index * index % (client_count - 1)) % client_count;
        ((index / send_count) as f64 + 0.1, json!({"type": "send", "from": from, "to": to, "bytes": 3000}))
    }));
    events.sort_by(|left, right| left.0.total_cmp(&right.0));
    let header = json!({"type": "header", "servers": server_count, "clients": client_count, "rounds": ROUND_COUNT});
    let lines = events.into_iter().map(|(time, mut event)| {
        (event["round"], event["offset"]) = ((time as u64).into(), time.fract().into());
        event.to_string()
    });
    let text = Vec::from_iter([header.to_string()].into_iter().chain(lines)).join("\n");
    Workload::parse_bytes(text.as_bytes()).expect("the workload is valid")
}

fn assert_promises(server_count: usize, client_count: usize) {
    let links = LinkOptions {
        round_trip_millis: Some(100),
        link_mbit_per_second: 20.try_into().ok(),
        slow_link_mbit_per_second: 5.try_into().ok(),
        loss_percent: 1.0,
        ..LinkOptions::default()
    };
    let options = SimulationOptions { max_drain_rounds: 6, links, ..SimulationOptions::default() };
    let workload = build_workload(server_count, client_count);
    let mut results =
        simulate_seeds(1..2, Some(&workload), &options, |_, _, record| Ok(check_history(&record?.assemble_history())));
    let verdict = results.remove(0).1.expect("the simulation runs");
    assert!(verdict.violations.is_empty(), "{:#?}", verdict.violations);
    assert!(verdict.messages_read > 0 && verdict.messages_read == verdict.messages_queued, "{verdict}");
}

#[test]
fn twenty_servers_under_combined_faults_drain_within_six_rounds() {
    assert_promises(20, 40);
}

#[test]
#[ignore = "takes minutes"]
fn forty_servers_under_combined_faults_drain_within_six_rounds() {
    assert_promises(40, 200);
}
