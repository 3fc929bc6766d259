//! A gateway's report on a fetch, and what a client concludes from it.

use serde::{Deserialize, Serialize};

use crate::poll::{FetchScheme, FetchWidth};

/// Up to t divided by this many wrong shares make no reply suspect. One faulty server would otherwise make every fetch
/// narrow whenever a few others are late. Canaries detect the alterations that leave so few.
const TOLERATED_WRONG_DIVISOR: usize = 20;
const UNDECODABLE_CODE: u16 = u16::MAX;
const DEFERRED_CODE: u16 = u16::MAX - 1;

/// A gateway's report on a fetch. It depends on the servers' errors and on public headers, and never on a polled cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[[u8; 2]; 2]", into = "[[u8; 2]; 2]")]
pub enum PollOutcome {
    /// The reply has the cells. Both counts are below 2^15, and include checksums that replace shares.
    Decoded {
        /// The shares on the decoded codeword. The gateway waits for no more than a reply quorum and t.
        agreeing_count: usize,
        /// The other shares.
        wrong_count: usize,
    },
    /// Too many shares were wrong.
    Undecodable,
    /// The servers did not scan the window, for example because it [exceeds the budget](super::PollReply::proves_deferral).
    Deferred,
}

impl From<PollOutcome> for [[u8; 2]; 2] {
    fn from(outcome: PollOutcome) -> Self {
        let fields = match outcome {
            PollOutcome::Decoded { agreeing_count, wrong_count } => [wrong_count as u16, agreeing_count as u16],
            PollOutcome::Undecodable => [UNDECODABLE_CODE, 0],
            PollOutcome::Deferred => [DEFERRED_CODE, 0],
        };
        fields.map(u16::to_le_bytes)
    }
}

impl From<[[u8; 2]; 2]> for PollOutcome {
    fn from(fields: [[u8; 2]; 2]) -> Self {
        match fields.map(u16::from_le_bytes) {
            [UNDECODABLE_CODE, _] => Self::Undecodable,
            [DEFERRED_CODE, _] => Self::Deferred,
            [wrong_count, agreeing_count] => {
                Self::Decoded { agreeing_count: agreeing_count.into(), wrong_count: wrong_count.into() }
            }
        }
    }
}

/// What a [`PollOutcome`] shows about the cells of its reply, if the gateway is honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchClass {
    /// A reply quorum and t further shares agree, so the cells are correct.
    Verified,
    /// Fewer agree, and almost none are wrong. Only a canary shows whether t servers have altered the cells.
    Unverified,
    /// The reply is undecodable, or its wrong shares may be the honest ones. Its cells can still be correct.
    Suspect,
    /// The reply has no cells, although no share was wrong.
    Deferred,
}

impl FetchClass {
    /// Returns whether the client must assume that it has not read the window.
    pub fn is_failure(self) -> bool {
        matches!(self, Self::Suspect | Self::Deferred)
    }
}

impl PollOutcome {
    /// Returns the class of the reply to a fetch of `scheme`.
    ///
    /// t servers that move their shares to another codeword make some honest shares look wrong instead of their own. That
    /// codeword has fewer honest shares than a reply quorum, so fewer than a reply quorum and t agree on it.
    pub fn classify_fetch(self, scheme: &FetchScheme, width: FetchWidth) -> FetchClass {
        let verifying_count = scheme.get_reply_quorum(width) + scheme.threshold;
        let max_wrong_count = scheme.threshold / TOLERATED_WRONG_DIVISOR;
        match self {
            Self::Decoded { agreeing_count, .. } if agreeing_count >= verifying_count => FetchClass::Verified,
            Self::Decoded { wrong_count, .. } if wrong_count <= max_wrong_count => FetchClass::Unverified,
            Self::Decoded { .. } | Self::Undecodable => FetchClass::Suspect,
            Self::Deferred => FetchClass::Deferred,
        }
    }

    /// Returns whether the errors may suffice to spoil a fetch of [`FetchWidth::Half`].
    ///
    /// The gateway of a narrow fetch replies before it has all shares, and so undercounts the wrong ones. Half of
    /// those that a verified reply of half rows can have are therefore enough.
    pub fn needs_narrow_fetch(self, scheme: &FetchScheme, width: FetchWidth) -> bool {
        let max_wrong_count =
            scheme.holder_count.saturating_sub(scheme.threshold + scheme.get_reply_quorum(FetchWidth::Half)) / 2;
        self.classify_fetch(scheme, width) == FetchClass::Suspect
            || (width == FetchWidth::Narrow
                && matches!(self, Self::Decoded { wrong_count, .. } if wrong_count > max_wrong_count))
    }

    /// Returns whether the reply was decoded from fewer shares than a reply quorum and t / 2. Whole rows count as half ones.
    pub fn has_few_repliers(self, scheme: &FetchScheme, width: FetchWidth) -> bool {
        let min_count = scheme.get_reply_quorum(width.min(FetchWidth::Half)) + scheme.threshold / 2;
        matches!(self, Self::Decoded { agreeing_count, wrong_count } if agreeing_count + wrong_count < min_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Fixture;
    use crate::poll::FetchWidth::{Half, Narrow, Whole};

    /// The reply quorum is 414 for whole rows, 342 for half ones, and 294 for a narrow fetch.
    #[test]
    fn outcomes_of_the_reference_network_are_classified_by_their_counts() {
        let scheme = &FetchScheme::from_epoch(&Fixture::new(500).epoch);
        let create_outcome = |agreeing_count, wrong_count| PollOutcome::Decoded { agreeing_count, wrong_count };
        // The flags are `is_failure`, `needs_narrow_fetch` and `has_few_repliers`.
        for (outcome, width, expected) in [
            (create_outcome(442, 58), Half, (FetchClass::Verified, [false, false, false])),
            (create_outcome(441, 6), Half, (FetchClass::Suspect, [true, true, false])),
            (create_outcome(387, 5), Half, (FetchClass::Unverified, [false, false, false])),
            (create_outcome(391, 0), Half, (FetchClass::Unverified, [false, false, true])),
            (create_outcome(394, 29), Narrow, (FetchClass::Verified, [false, false, false])),
            (create_outcome(394, 30), Narrow, (FetchClass::Verified, [false, true, false])),
            (create_outcome(448, 0), Whole, (FetchClass::Unverified, [false, false, false])),
            (create_outcome(442, 6), Whole, (FetchClass::Suspect, [true, true, false])),
            (PollOutcome::Undecodable, Half, (FetchClass::Suspect, [true, true, false])),
            (PollOutcome::Deferred, Half, (FetchClass::Deferred, [true, false, false])),
        ] {
            assert_eq!(PollOutcome::from(<[[u8; 2]; 2]>::from(outcome)), outcome);
            let class = outcome.classify_fetch(scheme, width);
            let flags = [
                class.is_failure(),
                outcome.needs_narrow_fetch(scheme, width),
                outcome.has_few_repliers(scheme, width),
            ];
            assert_eq!((class, flags), expected, "outcome is {outcome:?}, and width is {width:?}");
        }
    }
}
