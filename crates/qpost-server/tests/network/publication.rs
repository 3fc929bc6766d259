//! Saved cells reach the dropbox exactly once, although servers withhold shares or stop around the commit.

use qpost_admin::ParameterChanges;
use qpost_protocol::ServerId;
use qpost_server::{Observer, Phase};

use crate::fleet::{Fleet, ROUND};

/// Discards the payloads of the given steps.
struct StepEraser(&'static [&'static str]);

impl Observer for StepEraser {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if self.0.contains(&step) {
            payload.clear();
        }
    }
}

pub fn withhold_steps(fleet: &Fleet, servers: std::ops::Range<usize>, steps: &'static [&'static str]) {
    fleet.servers[servers].iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(StepEraser(steps))));
}

/// Has client 0 save a message, and stops it, so that it cannot resend.
fn save_message_and_leave(fleet: &mut Fleet) {
    fleet.send_text(0, 1);
    fleet.wait_until_saved(1);
    fleet.stop_client(0);
}

#[test]
fn saved_cell_survives_a_fifth_that_withholds_it_and_further_departures() {
    let mut fleet = Fleet::start_network(1, 20, ParameterChanges::default());
    withhold_steps(&fleet, 0..4, &["forward", "input", "input_shares", "rows"]);
    save_message_and_leave(&mut fleet);
    fleet.crash_servers(4..7);
    fleet.assert_all_read(7);
}

#[test]
fn round_commits_although_a_fifth_announces_nothing_and_a_tenth_is_down() {
    let mut fleet = Fleet::start_network(4, 20, ParameterChanges::default());
    withhold_steps(&fleet, 0..4, &["ledger"]);
    save_message_and_leave(&mut fleet);
    fleet.crash_servers(4..6);
    fleet.assert_all_read(5);
}

#[test]
fn rows_arrive_after_every_server_has_crashed_between_the_commit_and_their_exchange() {
    let mut fleet = Fleet::start_network(2, 10, ParameterChanges::default());
    save_message_and_leave(&mut fleet);
    withhold_steps(&fleet, 0..10, &["rows"]);
    let log = fleet.servers[0].log.clone();
    log.lock().phase = None;
    fleet.simulation.run_until(ROUND, || log.lock().phase == Some(Phase::Publish)).unwrap();
    fleet.crash_servers(0..10);
    withhold_steps(&fleet, 0..10, &[]);
    (0..8).for_each(|server| fleet.restart_server(server));
    fleet.assert_all_read(6);
}

#[test]
fn no_round_commits_before_the_rows_of_the_previous_one_are_stored() {
    let mut fleet = Fleet::start_network(3, 10, ParameterChanges::default());
    save_message_and_leave(&mut fleet);
    withhold_steps(&fleet, 0..10, &["rows"]);
    let commit_count = fleet.servers[0].log.lock().commits.len();
    fleet.run_rounds(4);
    assert_eq!(fleet.servers[0].log.lock().commits.len(), commit_count + 1);
    withhold_steps(&fleet, 2..10, &[]);
    fleet.assert_all_read(6);
}
