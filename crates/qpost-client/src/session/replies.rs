//! The choice between compact and raw replies. It depends only on errors that servers have added.

use qpost_protocol::Round;
use qpost_protocol::poll::FetchSecrets;
use qpost_protocol::reply::{PaddedReply, ReplyEncoding};
use serde::{Deserialize, Serialize};

use super::view::View;

/// The rounds after the latest wrong reply or share in which the client asks for raw replies.
const RAW_REPLY_ROUNDS: u64 = 8;

/// The client's record of wrong replies.
#[derive(Default, Serialize, Deserialize)]
pub struct ReplyPolicy {
    last_error_round: Option<Round>,
}

impl ReplyPolicy {
    pub fn choose_encoding(&self, round: Round) -> ReplyEncoding {
        let has_recent_error = self.last_error_round.is_some_and(|last| last.abs_diff(round) <= RAW_REPLY_ROUNDS);
        if has_recent_error { ReplyEncoding::Raw } else { ReplyEncoding::Compact }
    }

    /// Records that a reply to the fetch of `round` failed a check that real and dummy polls fail alike.
    pub fn record_error(&mut self, round: Round) {
        self.last_error_round = Some(round);
    }

    /// Returns the compact form of `reply`. A raw reply that cannot be corrected stays raw, and does not open.
    pub fn correct_reply(
        &mut self,
        view: &View,
        secrets: &FetchSecrets,
        round: Round,
        reply: PaddedReply,
    ) -> PaddedReply {
        let Some((corrected, wrong_count)) = secrets.correct_reply(&view.epoch, &view.keys, &reply) else {
            return reply;
        };
        if wrong_count > 0 {
            self.record_error(round);
        }
        corrected
    }
}
