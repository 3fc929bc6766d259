//! The choice of the widest batches that a fetch allows, and of the *canaries* that detect altered replies.
//!
//! A canary is a pair of polls that are dummies whatever mail waits in their columns. This file must import nothing from its crate. Its
//! inputs are gateways' reports and the errors in canaries, which depend on no mail. See `journal/bugs/h178-altered-replies.md`.

use qpost_protocol::Round;
use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::poll::{FetchContext, FetchWidth};
use qpost_protocol::reply::{FetchClass, PollOutcome};
use rand::RngExt;
use serde::{Deserialize, Serialize};

/// What a suspect reply or an altered canary adds to the score. An intact canary subtracts 1, so the score also rises if
/// only one of the six pairs is altered.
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
/// One in this many fetches then has a *routine* canary, or every fetch has one after evidence.
pub const CANARY_PERIOD: u32 = 16;
/// A failure of whole rows raises the backoff level by 2, and a success lowers it by 1. Level l > 0 suspends them for 2^(l - 1) fetches.
const MAX_BACKOFF_LEVEL: u8 = 8;
/// The intact canaries of whole rows that must follow an altered one. They miss a single altered pair with probability 1.3%.
const PROBATION_CANARY_COUNT: u8 = 24;

/// The canary of one fetch. It must stay secret from the key holders until the reply has arrived.
#[derive(Clone, Copy)]
pub struct Canary {
    /// The lower column of its pair.
    pub pair_index: usize,
    /// Whether it follows no evidence. The next round then polls again, so that it delays a cell by only one round.
    pub is_routine: bool,
}

/// The evidence that one mailbox's replies are altered, or that too few servers answer whole rows.
#[derive(Default, Serialize, Deserialize)]
pub struct WidthSelector {
    /// The evidence against half rows. That against whole ones never counts, since far fewer servers can cause it.
    score: u8,
    /// It rises by 2 with each unverified reply, and falls by 1 with each verified one.
    exposure: u8,
    backoff_level: u8,
    /// The next fetches, which must not have whole rows.
    suspended_count: u8,
    /// The remaining [`PROBATION_CANARY_COUNT`].
    probation_count: u8,
    /// The round of the latest fetch whose reply was evidence. A gateway can send two replies.
    #[serde(skip)]
    evidence_round: Option<Round>,
    /// Whether the latest fetch with polls had a routine canary.
    #[serde(skip)]
    had_routine_canary: bool,
}

impl WidthSelector {
    /// Returns the widest batches that the next fetch with polls allows.
    pub fn choose_width(&mut self) -> FetchWidth {
        if self.score > MAX_WIDE_SCORE {
            self.score -= 1;
            FetchWidth::Narrow
        } else if self.suspended_count > 0 {
            self.suspended_count -= 1;
            FetchWidth::Half
        } else {
            FetchWidth::Whole
        }
    }

    /// Returns the canary of that fetch, whose `max_width` it has chosen, if it has one. No two routine ones are consecutive.
    pub fn choose_canary(&mut self, max_width: FetchWidth, rng: &mut impl rand::CryptoRng) -> Option<Canary> {
        let has_evidence = self.score > 0 || (self.probation_count > 0 && max_width == FetchWidth::Whole);
        let has_canary = max_width != FetchWidth::Narrow
            && self.exposure >= MIN_CANARY_EXPOSURE
            && (has_evidence || (!self.had_routine_canary && rng.random_ratio(1, CANARY_PERIOD - 1)));
        self.had_routine_canary = has_canary && !has_evidence;
        has_canary.then(|| Canary { pair_index: rng.random_range(0..FETCH_CELLS), is_routine: !has_evidence })
    }

    /// Records a reply of `width` to the fetch that has `context`. `is_canary_altered` is `None` without a canary, or without cells.
    pub fn record_reply(
        &mut self,
        context: &FetchContext,
        width: FetchWidth,
        outcome: PollOutcome,
        is_canary_altered: Option<bool>,
    ) {
        let (class, round) = (outcome.classify_fetch(&context.scheme, width), context.id.round);
        let is_failure = match width {
            FetchWidth::Whole => class.is_failure(),
            _ => outcome.needs_narrow_fetch(&context.scheme, width),
        };
        if is_failure || is_canary_altered == Some(true) {
            if self.evidence_round.replace(round) != Some(round) {
                self.record_evidence(width, is_canary_altered == Some(true));
            }
        } else if width != FetchWidth::Narrow && class != FetchClass::Deferred {
            let (is_verified, has_canary) = (class == FetchClass::Verified, is_canary_altered.is_some());
            self.score = self.score.saturating_sub(if is_verified { VERIFIED_SCORE } else { has_canary.into() });
            self.exposure =
                self.exposure.saturating_add_signed(if is_verified { -1 } else { 2 }).min(2 * MIN_CANARY_EXPOSURE);
            if width == FetchWidth::Whole {
                self.probation_count = self.probation_count.saturating_sub((is_verified || has_canary).into());
                self.backoff_level = self.backoff_level.saturating_sub((self.probation_count == 0).into());
            }
        }
    }

    fn record_evidence(&mut self, width: FetchWidth, is_canary_altered: bool) {
        match width {
            FetchWidth::Whole => {
                if is_canary_altered {
                    (self.backoff_level, self.probation_count) = (MAX_BACKOFF_LEVEL, PROBATION_CANARY_COUNT);
                }
                self.backoff_level = self.backoff_level.saturating_add(2).min(MAX_BACKOFF_LEVEL);
                self.suspended_count = 1 << (self.backoff_level - 1);
            }
            FetchWidth::Half | FetchWidth::Outage => {
                let score = self.score.saturating_add(EVIDENCE_SCORE);
                self.score = if score <= MAX_WIDE_SCORE { score } else { MAX_SCORE };
            }
            // Narrow fetches continue while most gateways ask for them.
            FetchWidth::Narrow => self.score = self.score.min(MAX_SCORE - 2) + 2,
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

    /// Runs one fetch per round, in attempts that answer whole rows if `is_whole`. `answer_fetch` maps a round and the width of its
    /// fetch to the outcome and the altered pairs.
    ///
    /// Returns how many fetches of the reference network have each width, in ascending order, and how many have a canary.
    fn count_widths(
        is_whole: bool,
        answer_fetch: impl Fn(Round, FetchWidth) -> (PollOutcome, Range<usize>),
    ) -> ([u64; 3], u64) {
        let (mut selector, mut rng, mut counts) =
            (WidthSelector::default(), Entropy::from_seed(1).create_rng(), ([0; 3], 0));
        let scheme =
            FetchScheme::from_parameters(&Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0), 500);
        for round in 0..ROUND_COUNT {
            let header = FetchHeader { max_width: selector.choose_width(), ..FetchHeader::default() };
            let (canary, width) =
                (selector.choose_canary(header.max_width, &mut rng), scheme.get_width(&header, is_whole));
            let context = FetchContext {
                id: SubmissionId { round, client: ClientId(0) },
                nonce: Default::default(),
                scheme,
                header,
            };
            let (outcome, altered_pairs) = answer_fetch(round, width);
            for _ in 0..if outcome == PollOutcome::Undecodable { 2 } else { 1 } {
                selector.record_reply(
                    &context,
                    width,
                    outcome,
                    canary.map(|canary| altered_pairs.contains(&canary.pair_index)),
                );
            }
            counts.0[usize::from(width >= FetchWidth::Half) + usize::from(width == FetchWidth::Whole)] += 1;
            counts.1 += u64::from(canary.is_some());
        }
        counts
    }

    /// Like [`count_widths`] without whole rows, for whether a fetch is narrow.
    fn count_fetches(answer_fetch: impl Fn(Round, bool) -> (PollOutcome, Range<usize>)) -> (u64, u64) {
        let (width_counts, canary_count) =
            count_widths(false, |round, width| answer_fetch(round, width == FetchWidth::Narrow));
        (width_counts[0], canary_count)
    }

    #[test]
    fn failures_and_alterations_of_whole_rows_make_most_fetches_half_and_none_narrow() {
        let suspect = PollOutcome::Decoded { agreeing_count: 440, wrong_count: 8 };
        for (outcome, altered_count, period, max_whole_count) in [
            (PollOutcome::Deferred, 0, 1, 90),
            (PollOutcome::Deferred, 0, 2, 170),
            (PollOutcome::Undecodable, 0, 1, 90),
            (suspect, 0, 1, 90),
            (UNVERIFIED, 6, 1, 150),
            (UNVERIFIED, 1, 1, 1000),
        ] {
            let answer_fetch = |round, width| match width {
                FetchWidth::Whole if round % period == 0 => (outcome, 0..altered_count),
                _ => (UNVERIFIED, 0..0),
            };
            let ([narrow_count, _, whole_count], _) = count_widths(true, answer_fetch);
            assert!(
                narrow_count == 0 && whole_count <= max_whole_count,
                "{outcome:?}, {altered_count}: whole_count is {whole_count}"
            );
        }
    }

    #[test]
    fn rare_failure_of_whole_rows_costs_two_fetches() {
        let select_outcome = |round| if round % 100 == 0 { PollOutcome::Deferred } else { UNVERIFIED };
        assert_eq!(count_widths(true, |round, _| (select_outcome(round), 0..0)).0, [0, 200, ROUND_COUNT - 200]);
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
