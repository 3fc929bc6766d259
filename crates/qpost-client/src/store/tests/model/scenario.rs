//! The events of one run. Any subset of them is a valid scenario too.

use std::fmt;

use qpost_protocol::Round;
use qpost_runtime::Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// The rounds that have events.
pub const EVENT_ROUNDS: Round = 120;
const RETENTION_ROUNDS: u64 = 16;

/// What happens to the cells that one client submits in one round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Refused,
    /// The first mailbox gets no acknowledgements, and times out in the next round.
    TimedOut,
    /// Not saved, but committed after these rounds.
    Unacknowledged(u64),
    /// Saved, and never committed.
    Lost,
    Delayed(u64),
    /// Saved, reported as lost, and committed after these rounds.
    Overdue(u64),
    /// Committed once more after these rounds.
    Duplicated(u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write {
        byte_count: usize,
    },
    /// Writes a short caption with a file.
    WriteFile {
        byte_count: usize,
    },
    /// Cancels the newest unsent file whose caption is saved.
    CancelFile,
    /// `age` counts the unsent messages from the newest.
    Cancel {
        age: usize,
        includes_successors: bool,
    },
    Delete,
    /// Deletes one unsent message. `age` counts those from the newest.
    DeleteMessage {
        age: usize,
    },
    /// Releases all held messages.
    Release,
    /// Blocks the peer, cancels the unsent messages, and ends the block.
    Block,
    Reveal,
    LosePower,
    GoOffline {
        round_count: u64,
    },
    CreateBackup,
    /// Creates a backup key whose file is never confirmed.
    InterruptBackup,
    /// Copies the disk.
    CreateCopy,
    /// Replaces the client with a backup or a copy. `age` counts those from the newest.
    Restore {
        age: usize,
    },
    Recover,
    ForgetBackups,
    /// Continues with a plain copy of the current files.
    MoveStore,
    Fault(Fault),
    /// No round commits.
    Stall {
        round_count: u64,
    },
    /// A restart of the network loses the latest rows.
    RollBack {
        row_count: usize,
    },
}

/// The kinds of events of a scenario. Each permits checks that the events of the others would make invalid.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Profile {
    NetworkFaults,
    Cancellations,
    /// The second client writes nothing, and accepts the first only after the last event.
    SilentRecipient,
    Backups,
    /// Only the second client is restored.
    OneRestoredClient,
    BackupsAndCopies,
    /// No row expires and no timeout ends, so that no timeout can replace another cause of a resend.
    NoTimeouts,
    /// The first client is restored once, on a device with a slow clock, in a network without faults.
    SlowClock,
}

#[derive(Clone)]
pub struct Scenario {
    /// It also determines the slots, the order of polls and the clients' keys.
    pub seed: u64,
    pub profile: Profile,
    pub mailbox_counts: [u32; 2],
    /// Each with its round and the index of its client, sorted by round.
    pub events: Vec<(Round, usize, Action)>,
}

impl Scenario {
    pub fn generate(seed: u64) -> Self {
        use Profile::*;
        let profiles = [
            NetworkFaults,
            Cancellations,
            SilentRecipient,
            Backups,
            OneRestoredClient,
            BackupsAndCopies,
            NoTimeouts,
            SlowClock,
        ];
        let (rng, profile) = (&mut Rng::seed_from_u64(seed), profiles[seed as usize % profiles.len()]);
        let (fault_rate, write_rate) =
            (*[0.03, 0.15, 0.4].choose(rng).unwrap(), *[0.05, 0.1, 0.2].choose(rng).unwrap());
        let (has_faults, has_cancellations) = (profile != SlowClock, !matches!(profile, NetworkFaults | SlowClock));
        let mut events = Vec::new();
        for round in 0..EVENT_ROUNDS {
            let restores_both = rng.random_bool(0.004);
            for side in 0..2 {
                while (side == 0 || profile != SilentRecipient) && rng.random_bool(write_rate) {
                    let byte_count = *[30, 30, 30, 1500, 4200, 6000, 10_000].choose(rng).unwrap();
                    events.push((round, side, Action::Write { byte_count }));
                }
                let has_restores = match profile {
                    NetworkFaults | Cancellations | SlowClock => false,
                    SilentRecipient | OneRestoredClient | NoTimeouts => side == 1,
                    Backups | BackupsAndCopies => true,
                };
                let (delay, age) = (rng.random_range(1..RETENTION_ROUNDS), *[0, 0, 1, 2, 5].choose(rng).unwrap());
                let faults = [
                    Fault::Refused,
                    Fault::TimedOut,
                    Fault::Unacknowledged(delay),
                    Fault::Lost,
                    Fault::Delayed(2 + delay % 5),
                    Fault::Overdue(delay),
                    Fault::Duplicated(delay),
                ];
                let absences: &[u64] = if has_faults { &[2, 5, 10, 20, 40] } else { &[10] };
                let is_slow_client = profile == SlowClock && side == 0;
                let candidates = [
                    (has_restores || is_slow_client, 0.04, Action::CreateBackup),
                    (profile == BackupsAndCopies, 0.08, Action::CreateCopy),
                    (has_cancellations, 0.12, Action::Cancel { age, includes_successors: rng.random() }),
                    (has_cancellations, 0.02, Action::Delete),
                    (has_cancellations, 0.02, Action::Reveal),
                    (has_restores, if restores_both { 1.0 } else { 0.02 }, Action::Restore { age }),
                    (is_slow_client && round == EVENT_ROUNDS / 2, 1.0, Action::Restore { age }),
                    (true, 0.02, Action::LosePower),
                    (true, 0.04, Action::GoOffline { round_count: *absences.choose(rng).unwrap() }),
                    (has_faults, fault_rate, Action::Fault(*faults.choose(rng).unwrap())),
                    (has_faults, 0.004, Action::Stall { round_count: 3 + delay }),
                    (has_faults, 0.005, Action::RollBack { row_count: age }),
                ];
                for (is_enabled, probability, action) in candidates {
                    events.extend((is_enabled && rng.random_bool(probability)).then_some((round, side, action)));
                }
            }
        }
        // Half of the restores overlap with a cell of the original, which the peer then fetches together with later ones.
        for (round, side, action) in events.clone() {
            if matches!(action, Action::Restore { .. })
                && has_faults
                && (1..EVENT_ROUNDS - 6).contains(&round)
                && rng.random()
            {
                let write = Action::Write { byte_count: 30 };
                events.extend([(round - 1, side, write), (round - 1, side, Action::Fault(Fault::Delayed(5)))]);
                events.extend([(round + 3, 1 - side, Action::GoOffline { round_count: 4 }), (round + 5, side, write)]);
            }
        }
        events.sort_by_key(|event| event.0);
        Self { seed, profile, mailbox_counts: [(); 2].map(|()| rng.random_range(1..=2)), events }
            .add_backup_events()
            .add_hold_events()
    }

    /// Returns a scenario in which a client's last cell has a receipt and expires unread, as in under 1 of 1,000 seeds.
    pub fn create_expired_receipt() -> Self {
        let write = Action::Write { byte_count: 30 };
        let events = vec![(0, 1, write), (40, 0, write), (42, 0, Action::GoOffline { round_count: 70 })];
        Self { seed: 0, profile: Profile::NetworkFaults, mailbox_counts: [1; 2], events }
    }

    /// Returns a scenario in which a restored client erases its backup's secret before it has fetched a cell that needs it.
    pub fn create_erased_secret() -> Self {
        let write = Action::Write { byte_count: 30 };
        let mut events =
            vec![(0, 0, write), (5, 1, Action::CreateBackup), (6, 1, write), (12, 0, write), (18, 1, write)];
        events.extend([(24, 1, Action::GoOffline { round_count: 8 }), (26, 0, write)]);
        events.extend([(32, 1, Action::Restore { age: 0 }), (32, 1, Action::Delete)]);
        Self { seed: 0, profile: Profile::OneRestoredClient, mailbox_counts: [1; 2], events }
    }

    pub fn get_retention_rounds(&self) -> u64 {
        if matches!(self.profile, Profile::NoTimeouts | Profile::SlowClock) { 1 << 20 } else { RETENTION_ROUNDS }
    }

    /// Returns a generator that no other event affects, so that removing one changes little else.
    pub fn create_rng(&self, purpose: &str, round: Round, side: usize) -> Rng {
        Rng::from_seed(qpost_protocol::codec::hash_value(purpose, &(self.seed, round, side)))
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "seed {}, {:?}, mailbox_counts {:?}", self.seed, self.profile, self.mailbox_counts)?;
        self.events
            .iter()
            .try_for_each(|(round, side, action)| writeln!(formatter, "round {round}, client {side}: {action:?}"))
    }
}
