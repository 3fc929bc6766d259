//! The choice between wide and narrow fetches, and of the *canaries* that detect altered replies.
//!
//! A canary is a poll that is a dummy whatever mail waits in its column. This file must import nothing from its crate. Its
//! inputs are gateways' reports and the errors in canaries, which depend on no mail. See `journal/bug-h178-altered-replies.md`.

use qpost_protocol::Round;
use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::poll::FetchContext;
use qpost_protocol::reply::{FetchClass, PollOutcome};
use rand::RngExt;
use serde::{Deserialize, Serialize};

/// What a suspect reply or an altered canary adds to the score. An intact canary subtracts 1, so the score also rises if
/// only one of the six columns is altered.
const EVIDENCE_SCORE: u8 = 12;
/// What a verified reply subtracts. The score falls if a fifth of the gateways forge evidence, and rises if every second
/// reply is altered.
const VERIFIED_SCORE: u8 = 4;
/// Fetches are narrow above this score, which takes the evidence of three rounds and their gateways.
const MAX_WIDE_SCORE: u8 = 2 * EVIDENCE_SCORE;
/// The score at which narrow fetches start. Each subtracts 1, so servers that alter only wide ones spoil few.
const MAX_SCORE: u8 = MAX_WIDE_SCORE + 32;
/// The exposure from which fetches have canaries. A short outage of some servers does not reach it.
const MIN_CANARY_EXPOSURE: u8 = 16;
/// One in this many fetches then has a canary, or every fetch while the score is positive.
const CANARY_PERIOD: u32 = 16;

/// The evidence that one mailbox's wide fetches are altered.
#[derive(Default, Serialize, Deserialize)]
pub struct WidthSelector {
    score: u8,
    /// It rises by 2 with each unverified reply, and falls by 1 with each verified one.
    exposure: u8,
    /// The round of the latest fetch whose reply has raised the score. A gateway can send two replies.
    #[serde(skip)]
    evidence_round: Option<Round>,
}

impl WidthSelector {
    /// Returns whether the next fetch is narrow.
    pub fn choose_narrow(&mut self) -> bool {
        let is_narrow = self.score > MAX_WIDE_SCORE;
        self.score -= u8::from(is_narrow);
        is_narrow
    }

    /// Returns the index of the canary of a wide fetch, if it has one. It must stay secret until the reply has arrived.
    pub fn choose_canary(&self, rng: &mut impl rand::CryptoRng) -> Option<usize> {
        let has_canary = self.exposure >= MIN_CANARY_EXPOSURE && (self.score > 0 || rng.random_ratio(1, CANARY_PERIOD));
        has_canary.then(|| rng.random_range(0..FETCH_CELLS))
    }

    /// Records a reply to the fetch that has `context`. `is_canary_altered` is `None` without a canary, or without cells.
    pub fn record_reply(&mut self, context: &FetchContext, outcome: PollOutcome, is_canary_altered: Option<bool>) {
        let (scheme, is_narrow, round) = (&context.scheme, context.header.is_narrow, context.id.round);
        let class = outcome.classify_fetch(scheme, is_narrow);
        if outcome.needs_narrow_fetch(scheme, is_narrow) || is_canary_altered == Some(true) {
            if self.evidence_round.replace(round) != Some(round) {
                self.score = match self.score.saturating_add(EVIDENCE_SCORE) {
                    // Narrow fetches continue while most gateways ask for them.
                    _ if is_narrow => self.score.min(MAX_SCORE - 2) + 2,
                    score @ ..=MAX_WIDE_SCORE => score,
                    _ => MAX_SCORE,
                };
            }
        } else if !is_narrow && class == FetchClass::Verified {
            (self.score, self.exposure) = (self.score.saturating_sub(VERIFIED_SCORE), self.exposure.saturating_sub(1));
        } else if !is_narrow && class == FetchClass::Unverified {
            self.score = self.score.saturating_sub(is_canary_altered.is_some().into());
            self.exposure = self.exposure.saturating_add(2).min(2 * MIN_CANARY_EXPOSURE);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use qpost_protocol::parameters::Parameters;
    use qpost_protocol::poll::{FetchHeader, FetchScheme};
    use qpost_protocol::{ClientId, SubmissionId};
    use qpost_runtime::Entropy;

    use super::*;

    const ROUND_COUNT: Round = 10_000;
    const VERIFIED: PollOutcome = PollOutcome::Decoded { agreeing_count: 442, wrong_count: 0 };
    const UNVERIFIED: PollOutcome = PollOutcome::Decoded { agreeing_count: 420, wrong_count: 0 };

    /// `answer_fetch` maps a round and whether its fetch is narrow to the outcome and the altered polls.
    ///
    /// Returns how many fetches of the reference network are narrow, and how many have a canary.
    fn count_fetches(answer_fetch: impl Fn(Round, bool) -> (PollOutcome, Range<usize>)) -> (u64, u64) {
        let (mut selector, mut rng, mut counts) =
            (WidthSelector::default(), Entropy::from_seed(1).create_rng(), (0, 0));
        let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
        for round in 0..ROUND_COUNT {
            let is_narrow = selector.choose_narrow();
            let canary = selector.choose_canary(&mut rng).filter(|_| !is_narrow);
            let context = FetchContext {
                id: SubmissionId { round, client: ClientId(0) },
                nonce: Default::default(),
                scheme: FetchScheme::from_parameters(&parameters, 500),
                header: FetchHeader { is_narrow, ..FetchHeader::default() },
            };
            let (outcome, altered_polls) = answer_fetch(round, is_narrow);
            for _ in 0..if outcome == PollOutcome::Undecodable { 2 } else { 1 } {
                selector.record_reply(&context, outcome, canary.map(|index| altered_polls.contains(&index)));
            }
            counts = (counts.0 + u64::from(is_narrow), counts.1 + u64::from(canary.is_some()));
        }
        counts
    }

    #[test]
    fn fetches_are_narrow_only_while_most_gateways_ask_for_it() {
        for (asking_count, expected_count) in [(0, 0), (1, 0), (4, ROUND_COUNT - 3)] {
            let select_outcome = |round| if round % 5 < asking_count { PollOutcome::Undecodable } else { VERIFIED };
            assert_eq!(count_fetches(|round, _| (select_outcome(round), 0..0)), (expected_count, 0));
        }
    }

    #[test]
    fn narrow_fetches_need_the_evidence_of_three_rounds_and_end_without_more() {
        for (round_count, expected_count) in [(2, 0), (3, 32)] {
            let select_outcome = |round| if round < round_count { PollOutcome::Undecodable } else { VERIFIED };
            assert_eq!(count_fetches(|round, _| (select_outcome(round), 0..0)).0, expected_count);
        }
    }

    #[test]
    fn only_lasting_unverified_replies_have_canaries() {
        assert_eq!(count_fetches(|round, _| (if round % 100 < 7 { UNVERIFIED } else { VERIFIED }, 0..0)), (0, 0));
        let counts = count_fetches(|_, _| (UNVERIFIED, 0..0));
        assert!(matches!(counts, (0, 525..725)), "counts is {counts:?}");
    }

    #[test]
    fn alterations_without_wrong_shares_make_most_fetches_narrow_even_in_one_column_or_one_half() {
        for (altered_count, period) in [(6, 1), (1, 1), (6, 2)] {
            let list_altered =
                |round, is_narrow: bool| 0..if round % period == 0 && !is_narrow { altered_count } else { 0 };
            let (narrow_count, _) = count_fetches(|round, is_narrow| (UNVERIFIED, list_altered(round, is_narrow)));
            assert!(
                2 * narrow_count > ROUND_COUNT,
                "narrow_count is {narrow_count} if altered_count is {altered_count} and period is {period}"
            );
        }
    }
}
