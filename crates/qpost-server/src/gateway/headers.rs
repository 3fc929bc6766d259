//! Gives all participants of a poll attempt the same public part of each fetch.
//!
//! A client or a gateway can show servers different targets, or none. If the reports differ, one participant, the
//! *source*, broadcasts its version. A server with another version treats its share as missing.

use std::collections::BTreeSet;

use qpost_mpc::poll::FetchHeader;
use qpost_mpc::{Channel, MpcError, Session, broadcast_digits};
use qpost_protocol::ServerId;
use qpost_protocol::parameters::FETCH_CELLS;
use qpost_protocol::poll::{DigitLayout, PollTarget, Window};

use super::fetches::OpenedFetch;
use super::poll_manifest::PollInputs;
use crate::ledger::LedgerState;

/// The layout, and then each target.
const HEADER_DIGITS: usize = 1 + FETCH_CELLS;
/// No poll on this target is answered.
const UNANSWERED_TARGET: PollTarget = PollTarget { window: Window::Archive(u64::MAX), column: 0 };

/// Encodes a header as digits. A layout is its index, and a target is `window index * column_count + column`.
pub struct HeaderCode {
    /// The layouts of the open epochs. It is not empty.
    layouts: Vec<DigitLayout>,
    /// The windows that the attempt answers. All others have the index `windows.len()`.
    windows: Vec<Window>,
    column_count: usize,
}

impl HeaderCode {
    pub fn new(state: &LedgerState, inputs: &PollInputs) -> Self {
        let layouts: BTreeSet<_> = state.iter_open_epochs().map(|epoch| DigitLayout::from_epoch(epoch)).collect();
        let (windows, column_count) =
            (inputs.window_holders.keys().copied().collect(), state.get_parameters().column_count);
        Self { layouts: layouts.into_iter().collect(), windows, column_count }
    }

    fn get_radix(&self) -> usize {
        ((self.windows.len() + 1) * self.column_count).max(self.layouts.len())
    }

    fn encode_header(&self, header: Option<&FetchHeader>) -> [u32; HEADER_DIGITS] {
        let encode_target = |target: PollTarget| match self.windows.binary_search(&target.window) {
            Ok(index) => index * self.column_count + target.column,
            Err(_) => self.windows.len() * self.column_count,
        };
        let layout_index = header.and_then(|header| self.layouts.iter().position(|&layout| layout == header.layout));
        let targets = header.map_or([UNANSWERED_TARGET; FETCH_CELLS], |header| header.targets).map(encode_target);
        std::array::from_fn(|index| index.checked_sub(1).map_or(layout_index.unwrap_or(0), |poll| targets[poll]) as u32)
    }

    fn decode_header(&self, digits: &[u32; HEADER_DIGITS]) -> FetchHeader {
        let decode_target = |poll: usize| {
            let digit = digits[1 + poll] as usize;
            let window = self.windows.get(digit / self.column_count);
            window.map_or(UNANSWERED_TARGET, |&window| PollTarget { window, column: digit % self.column_count })
        };
        let layout = self.layouts[digits[0] as usize % self.layouts.len()];
        FetchHeader { layout, targets: std::array::from_fn(decode_target) }
    }

    /// Returns the headers that `source` has for `fetches`, and removes this server's fetches that differ.
    pub async fn broadcast_headers<C: Channel>(
        &self,
        session: &mut Session<C>,
        source: ServerId,
        fetches: &mut [Option<&OpenedFetch>],
    ) -> Result<Vec<FetchHeader>, MpcError> {
        session.extend_transcript(&(&self.layouts, self.column_count));
        let encode_fetch =
            |fetch: &Option<&OpenedFetch>| self.encode_header(fetch.map(OpenedFetch::get_header).as_ref());
        let own_headers = Vec::from_iter(fetches.iter().map(encode_fetch));
        let own_digits = (session.get_config().own_id == source).then_some(own_headers.as_flattened());
        let radix = u32::try_from(self.get_radix()).unwrap_or(u32::MAX);
        let digits = broadcast_digits(session, source, fetches.len() * HEADER_DIGITS, radix, own_digits).await?;
        let headers = digits.as_chunks().0;
        for ((fetch, own_header), header) in fetches.iter_mut().zip(&own_headers).zip(headers) {
            fetch.take_if(|_| own_header != header);
        }
        Ok(headers.iter().map(|digits| self.decode_header(digits)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_code() -> HeaderCode {
        let layouts = vec![DigitLayout::new(2, 1), DigitLayout::new(4, 2)];
        HeaderCode { layouts, windows: vec![Window::Recent, Window::Archive(3)], column_count: 16 }
    }

    #[test]
    fn header_keeps_its_layout_and_the_targets_that_are_answered() {
        let (code, windows) = (create_code(), [Window::Recent, Window::Archive(3), Window::Archive(4)]);
        let targets = std::array::from_fn(|poll| PollTarget { window: windows[poll % 3], column: 3 * poll });
        let mut header = FetchHeader { layout: code.layouts[1], targets };
        let digits = code.encode_header(Some(&header));
        assert!(digits.iter().all(|&digit| (digit as usize) < code.get_radix()));
        (header.targets[2], header.targets[5]) = (UNANSWERED_TARGET, UNANSWERED_TARGET);
        assert_eq!(code.decode_header(&digits), header);
        assert_eq!(code.decode_header(&code.encode_header(None)).targets, [UNANSWERED_TARGET; FETCH_CELLS]);
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        #[test]
        fn any_digits_decode_to_a_valid_header(digits in proptest::array::uniform7(0..200u32)) {
            let code = create_code();
            let header = code.decode_header(&digits);
            assert!(header.targets.iter().all(|target| target.column < code.column_count));
            assert_eq!(code.decode_header(&code.encode_header(Some(&header))), header);
        }
    }
}
