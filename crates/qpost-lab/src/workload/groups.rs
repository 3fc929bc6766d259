//! The generator of groups and announcements.

use anyhow::{Result, ensure};
use qpost_client::{MAX_GROUP_MEMBERS, MAX_GROUP_WRITERS};
use qpost_protocol::parameters::CELL_TEXT_BYTES;
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Action, Event, GeneratorOptions};

/// The rounds that the order of the announcers, or the last invitation to a group, gets before the first text.
const SETUP_ROUNDS: u64 = 4;
/// The greatest length of a text that has one cell, with the fields that only a group's cell has.
pub const MAX_GROUP_TEXT_BYTES: usize = CELL_TEXT_BYTES / 2;

/// The settings of the groups in a generated workload.
#[derive(Clone, Debug, clap::Args)]
pub struct GroupOptions {
    /// The number of groups, whose cells the load does not count
    #[arg(long, default_value_t = Self::default().groups)]
    pub groups: usize,
    /// The members of each group, with its owner; the texts start after as many rounds
    #[arg(long, default_value_t = Self::default().group_members)]
    pub group_members: usize,
    /// The probability that a group gets a text in a round
    #[arg(long, default_value_t = Self::default().group_text_probability)]
    pub group_text_probability: f64,
    /// The probability that an owner replaces a member in a round
    #[arg(long, default_value_t = Self::default().member_change_probability)]
    pub member_change_probability: f64,
    /// The probability that client 0 makes an announcement in a round
    #[arg(long, default_value_t = Self::default().announcement_probability)]
    pub announcement_probability: f64,
}

impl Default for GroupOptions {
    fn default() -> Self {
        Self {
            groups: 0,
            group_members: 4,
            group_text_probability: 0.3,
            member_change_probability: 0.05,
            announcement_probability: 0.0,
        }
    }
}

/// Returns the events of the groups and announcements of `options`. They are drawn apart from all others.
pub fn generate_group_events(options: &GeneratorOptions) -> Result<Vec<Event>> {
    let GeneratorOptions { clients, rounds, seed, .. } = *options;
    let GroupOptions { groups, group_members, .. } = options.group_options;
    let GroupOptions { group_text_probability, member_change_probability, announcement_probability, .. } =
        options.group_options;
    let max_members = clients.min(MAX_GROUP_MEMBERS);
    ensure!(
        groups == 0 || (2..=max_members).contains(&group_members),
        "--group-members is {group_members}, expected 2 to {max_members}"
    );
    let (mut rng, mut events) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    rng.set_stream(1);
    let mut add_event = |round, action| events.push(Event { action, round, offset: 0.0 });
    if announcement_probability > 0.0 {
        add_event(0, Action::NetworkAnnouncers { clients: vec![0] });
        for round in SETUP_ROUNDS..rounds {
            if rng.random_bool(announcement_probability) {
                add_event(round, Action::Announce { from: 0, bytes: rng.random_range(1..=MAX_GROUP_TEXT_BYTES) });
            }
        }
    }
    for group in 0..groups {
        let mut members = index::sample(&mut rng, clients, group_members).into_vec();
        add_event(0, Action::GroupMembers { group, members: members.clone() });
        for round in group_members as u64 + SETUP_ROUNDS..rounds {
            let newcomer = rng.random_range(0..clients);
            if rng.random_bool(member_change_probability) && !members.contains(&newcomer) {
                members[rng.random_range(1..group_members)] = newcomer;
                add_event(round, Action::GroupMembers { group, members: members.clone() });
            }
            let writer = members[..group_members.min(MAX_GROUP_WRITERS + 1)].choose(&mut rng);
            if let Some(&from) = writer.filter(|_| rng.random_bool(group_text_probability)) {
                let max_bytes = if rng.random_bool(0.1) { 3 * CELL_TEXT_BYTES } else { MAX_GROUP_TEXT_BYTES };
                add_event(round, Action::SendGroup { from, group, bytes: rng.random_range(1..=max_bytes) });
            }
        }
    }
    Ok(events)
}
