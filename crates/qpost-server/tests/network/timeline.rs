//! What lies between a deadline and its commit.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::ServerId;
use qpost_server::{Observer, Phase};

use crate::fleet::{Fleet, ROUND};

/// A thirtieth of a round.
const GRACE: Duration = Duration::from_millis(333);

/// Records the step of each payload to server 1.
struct StepRecorder(Arc<Mutex<Vec<String>>>);

impl Observer for StepRecorder {
    fn intercept_payload(&self, to: ServerId, step: &str, _payload: &mut Vec<u8>) {
        self.0.lock().extend((to == ServerId(1)).then(|| step.to_owned()));
    }
}

/// Returns the steps of server 0, from 0.9 of a round until it starts the commit, and from then until 0.9 again.
fn record_round(fleet: &mut Fleet) -> [Vec<String>; 2] {
    let (steps, log, start) =
        (Arc::<Mutex<Vec<String>>>::default(), fleet.servers[0].log.clone(), fleet.simulation.get_elapsed());
    *fleet.servers[0].interceptor.lock() = Some(Box::new(StepRecorder(steps.clone())));
    log.lock().phase = None;
    fleet.simulation.run_until(ROUND, || log.lock().phase == Some(Phase::Commit)).unwrap();
    let critical_steps = std::mem::take(&mut *steps.lock());
    fleet.simulation.run_for(start + ROUND - fleet.simulation.get_elapsed()).unwrap();
    [critical_steps, std::mem::take(&mut *steps.lock())]
}

fn count_step(steps: &[String], name: &str) -> usize {
    steps.iter().filter(|&step| step == name).count()
}

#[test]
fn permutations_and_polls_are_outside_the_time_before_the_commit() {
    let mut fleet = Fleet::start_network(1, 10, ParameterChanges::default());
    fleet.simulation.run_for(ROUND * 9 / 10).unwrap();
    for _ in 0..2 {
        let [critical_steps, other_steps] = record_round(&mut fleet);
        assert!(count_step(&critical_steps, "first_stage") > 0, "{critical_steps:?}");
        for step in ["powers", "permutations", "poll forward", "poll_digits"] {
            assert_eq!(count_step(&critical_steps, step), 0, "step {step}");
            assert!(count_step(&other_steps, step) > 0, "step {step}");
        }
    }
}

#[test]
fn server_that_restarts_after_the_preparation_takes_part_in_an_unprepared_shuffle() {
    let mut fleet = Fleet::start_network(2, 10, ParameterChanges::default());
    fleet.simulation.run_for(ROUND * 88 / 100).unwrap();
    fleet.restart_server(5);
    fleet.send_text(0, 1);
    let [critical_steps, _] = record_round(&mut fleet);
    assert!(count_step(&critical_steps, "powers") > 0);
    assert_eq!(fleet.servers[5].log.lock().commits.last().unwrap().1, 1, "attempt count");
    fleet.assert_all_read(4);
}

#[test]
fn silent_server_delays_only_one_synchronization() {
    let mut fleet = Fleet::start_network(3, 10, ParameterChanges::default());
    fleet.simulation.run_for(ROUND * 45 / 100).unwrap();
    fleet.simulation.power_off_host(fleet.servers[5].host);
    fleet.simulation.run_for(ROUND * 55 / 100).unwrap();
    let log = fleet.servers[0].log.clone();
    fleet.simulation.run_until(GRACE, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
}
