//! The time after which the messages of a conversation disappear, on which both ends agree without an exchange.

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

/// The shortest lifetime. A peer's shorter one is raised to it.
pub const MIN_LIFETIME_SECONDS: u32 = 10;
/// The highest version of a peer's setting, which leaves room for its successors. It does not depend on a clock, so both ends
/// compare the same versions.
const MAX_PEER_VERSION: u64 = CONFIRMED_FLAG / 2;
/// In an encoded version, the bit of [`TimerSetting::is_time_confirmed`]. It is the highest of five bytes.
const CONFIRMED_FLAG: u64 = 1 << 34;
pub(super) const MAX_HISTORY_LENGTH: usize = 17;

/// The setting of a conversation. Once it has been changed, each message carries its sender's.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedSetting", into = "EncodedSetting")]
pub struct TimerSetting {
    /// The Unix time of the change in seconds, raised above the version that it replaces. A count would repeat after a restore.
    version: u64,
    /// `None` if messages stay.
    pub lifetime_seconds: Option<u32>,
    /// Whether its setter has since verified the time of the change against the servers'. Comparisons ignore it.
    pub is_time_confirmed: bool,
}

type EncodedSetting = (u64, Option<u32>);

impl From<EncodedSetting> for TimerSetting {
    fn from((version, lifetime_seconds): EncodedSetting) -> Self {
        let is_time_confirmed = version / CONFIRMED_FLAG == 1;
        Self {
            version: if is_time_confirmed { version - CONFIRMED_FLAG } else { version },
            lifetime_seconds,
            is_time_confirmed,
        }
    }
}

impl From<TimerSetting> for EncodedSetting {
    fn from(TimerSetting { version, lifetime_seconds, is_time_confirmed }: TimerSetting) -> Self {
        (version.min(CONFIRMED_FLAG - 1) + if is_time_confirmed { CONFIRMED_FLAG } else { 0 }, lifetime_seconds)
    }
}

impl PartialEq for TimerSetting {
    fn eq(&self, other: &Self) -> bool {
        (self.version, self.lifetime_seconds) == (other.version, other.lifetime_seconds)
    }
}

impl TimerSetting {
    /// Returns the setting that replaces this one at `unix_millis`.
    pub fn create_successor(self, lifetime_seconds: Option<u32>, unix_millis: u64) -> Self {
        Self {
            version: self.version.saturating_add(1).max(unix_millis / 1000),
            lifetime_seconds,
            is_time_confirmed: false,
        }
    }

    /// Returns a peer's setting within the limits.
    pub fn clamp_fields(self) -> Self {
        Self {
            version: self.version.min(MAX_PEER_VERSION),
            lifetime_seconds: self.lifetime_seconds.map(|seconds| seconds.max(MIN_LIFETIME_SECONDS)),
            ..self
        }
    }

    /// Returns the later of both settings. Of two concurrent ones, the shorter lifetime wins.
    pub fn merge_setting(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |setting| (setting.version, std::cmp::Reverse(setting.get_lifetime_rank())))
    }

    /// Returns whether this setting is later than `other`, and has a shorter lifetime.
    pub fn shortens_lifetime(self, other: Self) -> bool {
        self.version >= other.version && self.get_lifetime_rank() < other.get_lifetime_rank()
    }

    /// Returns whether this setting keeps messages for longer than `other`.
    pub fn outlasts_lifetime(self, other: Self) -> bool {
        self.get_lifetime_rank() > other.get_lifetime_rank()
    }

    /// Returns the end of the second in which it was set, by the clock of its setter.
    fn get_stated_millis(self) -> u64 {
        self.version.saturating_add(1).saturating_mul(1000)
    }

    fn get_lifetime_rank(self) -> u64 {
        self.lifetime_seconds.map_or(u64::MAX, u64::from)
    }
}

/// The servers' times of the rounds. A device's clock can be wrong while it is offline, but not the round in which a cell has left.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RoundTimes {
    /// The start of round 0.
    pub start_unix_millis: u64,
    /// The length of a round.
    pub round_millis: u64,
}

impl RoundTimes {
    /// Returns the start of `round`.
    pub fn get_start_millis(self, round: Round) -> u64 {
        self.start_unix_millis.saturating_add(round.saturating_mul(self.round_millis))
    }

    /// Returns `stated_unix_millis`, at which a message was written, unless that follows the `first_round` in which it has left.
    pub fn bound_written_time(self, stated_unix_millis: u64, first_round: Round) -> u64 {
        let is_possible = stated_unix_millis < self.get_start_millis(first_round.saturating_add(1));
        if is_possible { stated_unix_millis } else { self.get_start_millis(first_round) }
    }

    /// Returns whether the stated time of `setting` precedes the end of `round`.
    pub fn is_stated_by_round(self, setting: TimerSetting, round: Round) -> bool {
        setting.get_stated_millis() <= self.get_start_millis(round.saturating_add(1))
    }

    /// Returns the start of a setting that has left in `round`: its stated time if that is in this round or the previous one, and
    /// otherwise the end of the round.
    fn bound_setting_start(self, stated_unix_millis: u64, round: Round) -> u64 {
        let end_millis = self.get_start_millis(round.saturating_add(1));
        let is_confirmed = (self.get_start_millis(round.saturating_sub(1))..end_millis).contains(&stated_unix_millis);
        if is_confirmed { stated_unix_millis } else { end_millis }
    }
}

/// The latest settings of a conversation, oldest first. Each has the time from which it was certainly set, once a round shows that.
#[derive(Clone, Serialize, Deserialize)]
pub struct SettingHistory(Vec<(TimerSetting, Option<u64>)>);

impl SettingHistory {
    /// Returns the history of a conversation that has always had `setting` since its stated time.
    pub fn from_setting(setting: TimerSetting) -> Self {
        Self(vec![(setting, Some(setting.get_stated_millis()))])
    }

    /// Adds `setting` without a start, unless it is known. Returns whether it is new.
    pub fn add_setting(&mut self, setting: TimerSetting) -> bool {
        let index = self.0.partition_point(|&(other, _)| other.merge_setting(setting) == setting);
        let is_new = self.0.iter().all(|&(other, _)| other != setting);
        if is_new {
            self.0.insert(index, (setting, None));
            self.0.drain(..self.0.len().saturating_sub(MAX_HISTORY_LENGTH));
        }
        is_new
    }

    /// Iterates oldest first.
    pub fn iter_settings(&self) -> impl DoubleEndedIterator<Item = TimerSetting> + '_ {
        self.0.iter().map(|&(setting, _)| setting)
    }

    /// Removes `setting`, which has never left the device.
    pub fn remove_setting(&mut self, setting: TimerSetting) {
        self.0.retain(|&(other, _)| other != setting);
    }

    /// Returns the settings that have no start.
    pub fn list_undated_settings(&self) -> Vec<TimerSetting> {
        self.0.iter().filter(|(_, start)| start.is_none()).map(|&(setting, _)| setting).collect()
    }

    /// Returns the changes from `min_unix_millis` on that precede `setting`, oldest first. One counts as confirmed if it starts at its stated time.
    pub fn list_earlier_settings(&self, setting: TimerSetting, min_unix_millis: u64) -> Vec<TimerSetting> {
        let earlier = self.0.iter().take_while(|&&(other, _)| other != setting);
        let earlier = earlier.filter(|(other, _)| other.version > 0 && other.get_stated_millis() >= min_unix_millis);
        let add_confirmation = |&(other, start): &(TimerSetting, Option<u64>)| TimerSetting {
            is_time_confirmed: start == Some(other.get_stated_millis()),
            ..other
        };
        earlier.map(add_confirmation).collect()
    }

    /// Makes its stated time the start of `setting`. Returns whether that has lowered its start.
    pub fn confirm_setting(&mut self, setting: TimerSetting) -> bool {
        self.lower_start(setting, setting.get_stated_millis())
    }

    /// Records that an online client had `setting` in `round`. Returns whether that has lowered its start.
    pub fn record_round(&mut self, setting: TimerSetting, round: Round, times: Option<RoundTimes>) -> bool {
        let stated_millis = setting.get_stated_millis();
        self.lower_start(setting, times.map_or(stated_millis, |times| times.bound_setting_start(stated_millis, round)))
    }

    fn lower_start(&mut self, setting: TimerSetting, new_start: u64) -> bool {
        let mut entries = self.0.iter_mut().filter(|(other, _)| *other == setting);
        let entry = entries.find(|(_, start)| start.is_none_or(|start| new_start < start));
        entry.map(|(_, start)| *start = Some(new_start)).is_some()
    }

    /// Returns the setting with the longest lifetime among those that the conversation can have had at `unix_millis`. One is certain
    /// after both its start and its stated time, because a fast clock can also have dated its setter's earlier messages. It is possible
    /// from its start, or from the beginning of the second that it states.
    pub fn find_longest_setting(&self, unix_millis: u64) -> Option<TimerSetting> {
        let has_started = |start: Option<u64>| start.unwrap_or(u64::MAX) <= unix_millis;
        let index =
            self.0.iter().rposition(|&(setting, start)| has_started(start) && setting.version < unix_millis / 1000)?;
        let entries = self.0[index..]
            .iter()
            .filter(|&&(setting, start)| has_started(start) || setting.version <= unix_millis / 1000);
        let settings = entries.map(|&(setting, _)| setting);
        settings.max_by_key(|setting| setting.get_lifetime_rank())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_choose_the_later_setting_or_else_the_shorter_one() {
        let base = TimerSetting::default().create_successor(Some(60), 5000);
        let [off, hour, second] = [None, Some(3600), Some(1)].map(|seconds| base.create_successor(seconds, 0));
        for (left, right, expected) in [(base, off, off), (off, hour, hour), (hour, second, second)] {
            assert_eq!([left.merge_setting(right), right.merge_setting(left)], [expected; 2]);
        }
    }

    #[test]
    fn confirmation_is_encoded_without_a_further_byte() {
        use qpost_protocol::codec::{decode, encode};
        let setting = TimerSetting::default().create_successor(Some(60), 1 << 41);
        assert_eq!(encode(&setting), encode(&((1_u64 << 41) / 1000, Some(60_u32))));
        let bytes = encode(&TimerSetting { is_time_confirmed: true, ..setting });
        let decoded: TimerSetting = decode(&bytes).unwrap();
        assert!(decoded == setting && decoded.is_time_confirmed && bytes.len() == encode(&setting).len());
    }

    #[test]
    fn change_replaces_an_extreme_setting_and_one_that_a_restore_has_lost() {
        let extreme =
            TimerSetting { version: u64::MAX, lifetime_seconds: Some(0), is_time_confirmed: false }.clamp_fields();
        let lost = TimerSetting::default().create_successor(None, 5000).create_successor(None, 6000);
        assert_eq!(extreme.lifetime_seconds, Some(MIN_LIFETIME_SECONDS));
        for (other, known) in [(extreme, extreme), (lost, TimerSetting::default())] {
            assert_eq!(other.merge_setting(known.create_successor(Some(60), 9000)).lifetime_seconds, Some(60));
        }
    }
}
