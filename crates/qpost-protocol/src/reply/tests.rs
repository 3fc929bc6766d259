use qpost_field::PackedDealer;

use super::*;
use crate::codec::decode;
use crate::fixtures::{Fixture, ID, generate_elements, list_polls, mutate_bytes};
use crate::parameters::BODY_ELEMENTS;
use crate::poll::{FetchSecrets, split_fetch};
use crate::position::{Position, compute_checksum};

const SERVER_COUNT: usize = 20;
const THRESHOLD: usize = 4;
const MAILBOX_FORMAT: ReplyFormat =
    ReplyFormat { kind: ReplyKind::Mailbox { version: 3, first_row: 0 }, degree: 6, lanes: 3 };
const POLL_FORMAT: ReplyFormat = ReplyFormat { kind: ReplyKind::Polls, degree: 15, lanes: 12 };

struct Exchange {
    fixture: Fixture,
    secrets: FetchSecrets,
}

impl Exchange {
    fn new() -> Self {
        let mut fixture = Fixture::new(SERVER_COUNT);
        let (_, secrets) = split_fetch(&fixture.epoch, ID, &fixture.keys, &list_polls(), &mut fixture.rng);
        Self { fixture, secrets }
    }

    /// Shares and pads `values`. The first `liar_count` servers authenticate a wrong share.
    fn share_values(&mut self, format: ReplyFormat, values: &[Fp], liar_count: usize) -> Vec<Vec<Fp>> {
        let fixture = &mut self.fixture;
        let values = format.get_packing().unwrap().pack_elements(values);
        let random_shares = Matrix::from_fn(THRESHOLD, values.column_count(), |_, _| Fp::random(&mut fixture.rng));
        let points = fixture.list_points();
        let shares = PackedDealer::new(format.lanes, &points[..THRESHOLD], &points).deal(&values, &random_shares);
        let targets = list_polls().map(|poll| poll.0);
        let fetch = FetchShare { nonce: self.secrets.nonce, targets, digit_shares: vec![] };
        let pad_share = |(index, key)| {
            let mut share = shares.row(index).to_vec();
            share[index] += Fp::new((index < liar_count).into());
            pad_reply_share(key, &fetch, ID, format, &mut share);
            share
        };
        fixture.keys.iter().enumerate().map(pad_share).collect()
    }

    /// Pairs `shares` with the first servers, in descending order.
    fn label_shares<'a>(&self, shares: &'a [Vec<Fp>]) -> Vec<(ServerId, &'a [Fp])> {
        self.fixture.epoch.holders.iter().zip(shares).map(|(holder, share)| (holder.id, &share[..])).rev().collect()
    }

    fn open_mailbox(&self, reply: &PaddedReply) -> Option<Vec<Fp>> {
        self.secrets.open_mailbox(&self.fixture.epoch, &self.fixture.keys, reply)
    }

    fn open_polls(&self, reply: &PaddedReply) -> Vec<Option<Vec<Fp>>> {
        self.secrets.open_polls(&self.fixture.epoch, &self.fixture.keys, reply)
    }

    fn correct_shares(&self, format: ReplyFormat, shares: &[Vec<Fp>]) -> Option<(PaddedReply, usize)> {
        let reply = concatenate_reply(format, &self.label_shares(shares))?;
        self.secrets.correct_reply(&self.fixture.epoch, &self.fixture.keys, &reply)
    }

    /// Returns the scaled cells of a poll reply, and their bodies.
    fn generate_cells(&mut self) -> (Vec<Fp>, Vec<Option<Vec<Fp>>>) {
        let (mut cells, mut bodies) = (vec![vec![]; FETCH_CELLS], Vec::new());
        for poll in &self.secrets.polls {
            let body = generate_elements(&mut self.fixture.rng, BODY_ELEMENTS);
            let checksum = compute_checksum(Position { row: poll.row, column: poll.column }, 256, &body);
            let scale = poll.inverse_scale.inverse().unwrap();
            cells[poll.wire_index] = body.iter().chain(&checksum).map(|&element| element * scale).collect();
            bodies.push(Some(body));
        }
        (cells.concat(), bodies)
    }

    /// Returns an empty mailbox, and one without any redundancy, as after an overflow.
    fn list_mailboxes(&mut self) -> [Vec<Fp>; 2] {
        [vec![Fp::ZERO; MAILBOX_ELEMENTS], generate_elements(&mut self.fixture.rng, MAILBOX_ELEMENTS)]
    }
}

#[test]
fn mailbox_opens_only_with_threshold_surplus_servers() {
    let mut exchange = Exchange::new();
    for mailbox in exchange.list_mailboxes() {
        let shares = exchange.share_values(MAILBOX_FORMAT, &mailbox, 0);
        assert_eq!(combine_reply(MAILBOX_FORMAT, &exchange.label_shares(&shares[..6])), None);
        for server_count in [7, 10, 11, 20] {
            let reply = combine_reply(MAILBOX_FORMAT, &exchange.label_shares(&shares[..server_count])).unwrap();
            assert_eq!(exchange.open_mailbox(&reply), (server_count >= 11).then(|| mailbox.clone()));
            assert_eq!(exchange.open_polls(&reply), vec![None; FETCH_CELLS]);
        }
    }
}

#[test]
fn mailbox_altered_by_the_gateway_or_by_servers_never_opens() {
    let mut exchange = Exchange::new();
    for mailbox in exchange.list_mailboxes() {
        let shares = exchange.share_values(MAILBOX_FORMAT, &mailbox, 0);
        let reply = combine_reply(MAILBOX_FORMAT, &exchange.label_shares(&shares[..11])).unwrap();
        for index in (0..reply.values.len()).rev().step_by(29) {
            let mut altered = reply.clone();
            altered.values[index] += Fp::ONE;
            assert_eq!(exchange.open_mailbox(&altered), None);
        }
        for liar_count in 1..=THRESHOLD {
            let shares = exchange.share_values(MAILBOX_FORMAT, &mailbox, liar_count);
            let reply = combine_reply(MAILBOX_FORMAT, &exchange.label_shares(&shares[..11])).unwrap();
            assert_eq!(exchange.open_mailbox(&reply), None);
        }
    }
}

#[test]
fn raw_mailbox_shifted_by_a_codeword_is_refused() {
    let mut exchange = Exchange::new();
    let mut shares = exchange.share_values(MAILBOX_FORMAT, &[Fp::ZERO; MAILBOX_ELEMENTS], 0);
    shares.iter_mut().for_each(|share| share[0] += Fp::ONE);
    assert_eq!(exchange.correct_shares(MAILBOX_FORMAT, &shares), None);
}

#[test]
fn raw_replies_open_despite_lying_servers() {
    let mut exchange = Exchange::new();
    let ([_, mailbox], (cells, bodies)) = (exchange.list_mailboxes(), exchange.generate_cells());
    for liar_count in 0..=THRESHOLD {
        let mut shares = exchange.share_values(MAILBOX_FORMAT, &mailbox, liar_count);
        *shares[19].last_mut().unwrap() += Fp::ONE;
        let (reply, wrong_count) = exchange.correct_shares(MAILBOX_FORMAT, &shares).unwrap();
        assert_eq!((exchange.open_mailbox(&reply).as_ref(), wrong_count), (Some(&mailbox), liar_count + 1));

        let shares = exchange.share_values(POLL_FORMAT, &cells, liar_count);
        let corrected = exchange.correct_shares(POLL_FORMAT, &shares);
        let opened = corrected.map(|(reply, wrong_count)| (exchange.open_polls(&reply), wrong_count));
        assert_eq!(opened, (liar_count <= 2).then(|| (bodies.clone(), liar_count)));
    }
}

#[test]
fn altered_cell_fails_alone() {
    let mut exchange = Exchange::new();
    let (cells, mut expected) = exchange.generate_cells();
    let shares = exchange.share_values(POLL_FORMAT, &cells, 0);
    let mut reply = combine_reply(POLL_FORMAT, &exchange.label_shares(&shares[..17])).unwrap();
    assert!(reply.values.iter().zip(&cells).all(|(padded, value)| padded != value));
    assert_eq!(exchange.open_polls(&reply), expected);
    assert_eq!(exchange.open_mailbox(&reply), None);
    reply.values[exchange.secrets.polls[2].wire_index * STORED_CELL_ELEMENTS] += Fp::ONE;
    expected[2] = None;
    assert_eq!(exchange.open_polls(&reply), expected);
}

#[test]
fn reply_with_a_mutated_header_never_opens() {
    let mut exchange = Exchange::new();
    let [_, mailbox] = exchange.list_mailboxes();
    let shares = exchange.share_values(MAILBOX_FORMAT, &mailbox, 0);
    for encode_reply in [combine_reply, concatenate_reply] {
        let reply = encode_reply(MAILBOX_FORMAT, &exchange.label_shares(&shares[..11])).unwrap();
        let header = encode(&(reply.format, reply.encoding, &reply.servers));
        let rng = &mut exchange.fixture.rng;
        let mut headers: Vec<_> = (0..1000).filter_map(|_| decode(&mutate_bytes(rng, header.clone())).ok()).collect();
        for (degree, lanes) in [(usize::MAX, usize::MAX), (6, 0), (6, 8), (6, 3)] {
            headers.push((ReplyFormat { degree, lanes, ..MAILBOX_FORMAT }, reply.encoding, reply.servers.clone()));
        }
        for (format, encoding, servers) in headers {
            let altered = PaddedReply { format, encoding, servers, values: reply.values.clone() };
            let corrected = exchange.secrets.correct_reply(&exchange.fixture.epoch, &exchange.fixture.keys, &altered);
            let opened = exchange.open_mailbox(corrected.as_ref().map_or(&altered, |(reply, _)| reply));
            assert_eq!(opened.as_ref(), (altered == reply).then_some(&mailbox));
        }
    }
}
