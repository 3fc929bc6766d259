//! The time after which the messages of a conversation disappear, on which both ends agree without an exchange.

use serde::{Deserialize, Serialize};

/// The shortest lifetime. A peer's shorter one is raised to it.
pub const MIN_LIFETIME_SECONDS: u32 = 10;
/// The highest version of a peer's setting, which leaves room for its successors. It does not depend on a clock, so both ends
/// compare the same versions.
const MAX_PEER_VERSION: u64 = u64::MAX / 2;

/// The setting of a conversation. Once it has been changed, each message carries its sender's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerSetting {
    /// The Unix time of the change in seconds, raised above the version that it replaces. A count would repeat after a restore.
    version: u64,
    /// `None` if messages stay.
    pub lifetime_seconds: Option<u32>,
}

impl TimerSetting {
    /// Returns the setting that replaces this one at `unix_millis`.
    pub fn create_successor(self, lifetime_seconds: Option<u32>, unix_millis: u64) -> Self {
        Self { version: self.version.saturating_add(1).max(unix_millis / 1000), lifetime_seconds }
    }

    /// Returns a peer's setting within the limits.
    pub fn clamp_fields(self) -> Self {
        Self {
            version: self.version.min(MAX_PEER_VERSION),
            lifetime_seconds: self.lifetime_seconds.map(|seconds| seconds.max(MIN_LIFETIME_SECONDS)),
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

    /// Returns whether it was set before `unix_millis`.
    pub fn precedes_time(self, unix_millis: u64) -> bool {
        self.version < unix_millis / 1000
    }

    fn get_lifetime_rank(self) -> u64 {
        self.lifetime_seconds.map_or(u64::MAX, u64::from)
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
    fn change_replaces_an_extreme_setting_and_one_that_a_restore_has_lost() {
        let extreme = TimerSetting { version: u64::MAX, lifetime_seconds: Some(0) }.clamp_fields();
        let lost = TimerSetting::default().create_successor(None, 5000).create_successor(None, 6000);
        assert_eq!(extreme.lifetime_seconds, Some(MIN_LIFETIME_SECONDS));
        for (other, known) in [(extreme, extreme), (lost, TimerSetting::default())] {
            assert_eq!(other.merge_setting(known.create_successor(Some(60), 9000)).lifetime_seconds, Some(60));
        }
    }
}
