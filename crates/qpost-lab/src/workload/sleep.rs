//! The schedule of three groups of servers that take turns to be off.

use qpost_protocol::parameters::get_crash_tolerance;
use rand::{Rng, RngExt};

use super::{Action, DiskState};

/// The length of an epoch, which the longer turns exceed.
pub(super) const SLEEP_EPOCH_ROUNDS: u64 = 10;

#[derive(Clone, Copy)]
enum Absence {
    Kill,
    Pause,
    Stop,
}

/// The group, the kind of its absence, and the rounds of each turn.
const TURNS: [(usize, Absence, f64); 5] = [
    (0, Absence::Kill, 12.0),
    (1, Absence::Kill, 7.0),
    (2, Absence::Pause, 12.0),
    (1, Absence::Kill, 7.0),
    (0, Absence::Stop, 7.0),
];

/// Passes each event and its time to `add_event`, and returns a time in the last turn. Each group has 30% of `servers`,
/// and stops at the moment at which the previous one starts.
pub(super) fn add_sleep_events(servers: &[usize], rng: &mut impl Rng, add_event: &mut impl FnMut(f64, Action)) -> f64 {
    let (group_size, mut time) = (get_crash_tolerance(servers.len()), rng.random_range(0.0..1.0));
    for (group, absence, round_count) in TURNS {
        let end_time = time + round_count + rng.random_range(0.0..1.0);
        for &server in &servers[group * group_size..][..group_size] {
            let restart = Action::ServerRestart { server, disk: DiskState::Keep };
            let (start, end) = match absence {
                Absence::Kill => (Action::ServerKill { server, phase: None }, restart),
                Absence::Pause => (Action::ServerPause { server }, Action::ServerResume { server }),
                Absence::Stop => (Action::ServerStop { server }, restart),
            };
            add_event(time, start);
            // The next group has stopped before this one starts.
            add_event(end_time + 0.001, end);
        }
        time = end_time;
    }
    time - 6.0
}
