//! Downloads of shares, with hedged requests.

use std::time::Duration;

use qpost_field::Elements;
use qpost_protocol::ServerId;
use tokio::time::Instant;

use super::Context;
use super::channel::RequestSet;
use super::message::{Query, Response};
use crate::Encoding;

/// One share to download.
pub(super) struct Download {
    query: Query,
    /// The servers that have not been asked yet, in order of preference.
    candidates: std::vec::IntoIter<ServerId>,
    pending_count: usize,
    result: Option<(ServerId, Elements)>,
}

impl Download {
    pub fn new(query: Query, candidates: Vec<ServerId>) -> Self {
        Self { query, candidates: candidates.into_iter(), pending_count: 0, result: None }
    }

    fn is_active(&self) -> bool {
        self.result.is_none() && self.pending_count > 0
    }

    /// Returns whether a request was sent.
    fn ask_next_candidate(&mut self, tag: usize, requests: &mut RequestSet<'_>) -> bool {
        let Some(server) = self.candidates.next().filter(|_| self.result.is_none()) else { return false };
        requests.send_request(tag, server, &self.query);
        self.pending_count += 1;
        true
    }
}

/// Returns, for each download, the first share of the right length and its sender. The shares are not verified.
///
/// A download moves to its next candidate on a refusal, or after `hedge_delay`; a late share is still accepted.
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
        for (tag, download) in downloads.iter_mut().enumerate() {
            is_last_wait &= !download.ask_next_candidate(tag, &mut requests);
        }
        let timeout = if is_last_wait { context.get_request_timeout() / 2 } else { hedge_delay };
        let mut deadline = Instant::now() + timeout;
        while count_active(&downloads) > 0
            && let Some((tag, server, response)) = requests.receive_response(deadline).await
        {
            let download = &mut downloads[tag];
            download.pending_count -= 1;
            let spans = download.query.get_spans().iter();
            let share_elements = spans.map(|span| encoding.get_share_elements(span.get_rows())).sum();
            match response {
                Response::Share(share) if share.len() == share_elements => {
                    _ = download.result.get_or_insert((server, share))
                }
                _ => _ = download.ask_next_candidate(tag, &mut requests),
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
