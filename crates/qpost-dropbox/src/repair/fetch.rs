//! Downloads of shares, with hedged requests.

use std::time::Duration;

use qpost_field::Elements;
use qpost_protocol::ServerId;
use qpost_protocol::code::Code;
use tokio::time::{Instant, sleep_until};

use super::channel::RequestSet;
use super::message::{Query, Response, Span};
use super::schedule::get_first_recent_row;
use super::{Context, NetworkLoad};
use crate::Encoding;

/// The part of its link with which a server downloads old rows during a shuffle or a preparation. At the full rate it would be
/// late for their layers, and so take one of the spares of wide lanes.
const YIELDING_LINK_FRACTION: f64 = 0.25;

/// When a download moves on from its first candidate.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Escalation {
    /// Also if the candidate is busy or silent.
    Always,
    /// Only if the candidate refuses.
    OnRefusal,
    /// The same, and the candidate has been asked.
    AwaitingRefusal,
    /// The same, but no timeout waits for the answer any longer.
    Abandoned,
}

/// One share to download.
pub(super) struct Download {
    query: Query,
    /// The servers that have not been asked yet, in order of preference.
    candidates: std::vec::IntoIter<ServerId>,
    pending_count: usize,
    escalation: Escalation,
    result: Option<(ServerId, Elements)>,
}

impl Download {
    pub fn new(query: Query, candidates: Vec<ServerId>) -> Self {
        Self {
            query,
            candidates: candidates.into_iter(),
            pending_count: 0,
            escalation: Escalation::Always,
            result: None,
        }
    }

    /// Makes the download fail if its first candidate is busy or silent.
    pub fn without_hedging(self) -> Self {
        Self { escalation: Escalation::OnRefusal, ..self }
    }

    fn count_share_elements(&self, encoding: Encoding) -> usize {
        self.query.get_spans().iter().map(|span| encoding.get_share_elements(span.get_rows())).sum()
    }

    fn is_active(&self) -> bool {
        self.result.is_none() && self.pending_count > 0 && self.escalation != Escalation::Abandoned
    }

    /// Returns whether a request was sent.
    fn ask_next_candidate(&mut self, tag: usize, requests: &mut RequestSet<'_>) -> bool {
        self.escalation = match self.escalation {
            Escalation::Always => Escalation::Always,
            Escalation::OnRefusal => Escalation::AwaitingRefusal,
            Escalation::AwaitingRefusal | Escalation::Abandoned => Escalation::Abandoned,
        };
        if self.escalation == Escalation::Abandoned {
            return false;
        }
        let Some(server) = self.candidates.next().filter(|_| self.result.is_none()) else { return false };
        requests.send_request(tag, server, &self.query);
        self.pending_count += 1;
        true
    }
}

/// Returns the time that `download` takes at the rate that the current load allows it.
fn compute_request_interval(context: &Context, encoding: Encoding, download: &Download) -> Duration {
    let is_old = |span: &Span| {
        let view = context.view.borrow();
        span.get_rows().start < get_first_recent_row(&view, Code::from_lanes(view.codes.polled_lanes))
    };
    let NetworkLoad { is_round_active, is_preparing, .. } = (context.config.get_load)();
    let is_yielding = (is_round_active || is_preparing) && download.query.get_spans().iter().all(is_old);
    let link_fraction = if is_yielding { YIELDING_LINK_FRACTION } else { 1.0 };
    let share_bytes = download.count_share_elements(encoding) * size_of::<u32>();
    Duration::from_secs_f64(share_bytes as f64 / (link_fraction * context.config.link_bytes_per_second.max(1) as f64))
}

/// Returns, for each download, the first share of the right length and its sender. The shares are not verified.
///
/// A download moves to its next candidate on a refusal, or after `hedge_delay`; a late share is still accepted.
/// Requests are paced, because their many senders would otherwise queue the whole batch at this server's link.
pub(super) async fn fetch_shares(
    context: &Context,
    encoding: Encoding,
    mut downloads: Vec<Download>,
    hedge_delay: Duration,
) -> Vec<Option<(ServerId, Elements)>> {
    let count_active = |downloads: &[Download]| downloads.iter().filter(|download| download.is_active()).count();
    let mut requests = RequestSet::new(context, encoding);
    let mut is_last_wait = false;
    while !is_last_wait {
        is_last_wait = true;
        let mut request_time = Instant::now();
        for (tag, download) in downloads.iter_mut().enumerate() {
            if request_time > Instant::now() {
                sleep_until(request_time).await;
            }
            if download.ask_next_candidate(tag, &mut requests) {
                is_last_wait = false;
                request_time += compute_request_interval(context, encoding, download);
            }
        }
        let timeout = if is_last_wait { context.get_request_timeout() / 2 } else { hedge_delay };
        let mut deadline = Instant::now() + timeout;
        while count_active(&downloads) > 0
            && let Some((tag, server, response)) = requests.receive_response(deadline).await
        {
            let download = &mut downloads[tag];
            download.pending_count -= 1;
            match response {
                Response::Share(share) if share.len() == download.count_share_elements(encoding) => {
                    _ = download.result.get_or_insert((server, share))
                }
                Response::Busy => _ = download.ask_next_candidate(tag, &mut requests),
                _ => {
                    download.escalation = Escalation::Always;
                    download.ask_next_candidate(tag, &mut requests);
                }
            }
            // While shares keep arriving and over a third are outstanding, the bottleneck is this server's link, and
            // further requests would only add to its load.
            if 3 * count_active(&downloads) > downloads.len() {
                deadline = Instant::now() + timeout;
            }
        }
    }
    downloads.into_iter().map(|download| download.result).collect()
}
