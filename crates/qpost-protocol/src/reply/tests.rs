use qpost_field::{Matrix, PackedDealer, get_lane_point};

use super::*;
use crate::codec::{decode, encode};
use crate::fixtures::{Fixture, ID, create_short_header, generate_elements};
use crate::input::Packing;
use crate::mailbox::{MAILBOX_ELEMENTS, SumSet};
use crate::parameters::{BODY_ELEMENTS, COLUMN_COUNT, FETCH_CELLS};
use crate::poll::FetchWidth::{self, Half, Narrow, Whole};
use crate::poll::{FetchHeader, FetchSecrets, FetchUpload, PollTarget, split_fetch};

fn create_mailbox_format() -> MailboxFormat {
    let confirmation = crate::confirmation::Confirmation::new(9, 0, &[7..8, 9..10]);
    MailboxFormat {
        version: 3,
        first_row: 0,
        first_retained_row: 0,
        commit_round: 9,
        confirmation,
        degree: 6,
        lanes: 3,
        sum_set: SumSet::All,
        table: Default::default(),
        directory_length: 0,
        revoked_count: 0,
        lineage: 0,
    }
}

struct Exchange {
    fixture: Fixture,
    upload: FetchUpload,
    secrets: FetchSecrets,
    bodies: [Vec<Fp>; COLUMN_COUNT],
    format: PollFormat,
}

impl Exchange {
    fn new(holder_count: usize, width: FetchWidth) -> Self {
        let (mut fixture, header) = (
            Fixture::new(holder_count),
            FetchHeader { max_width: if width == Narrow { Narrow } else { Whole }, ..create_short_header() },
        );
        let targets = [Some(PollTarget::Cell(header.window.end - 1)); COLUMN_COUNT];
        let (upload, secrets) = split_fetch(&fixture.epoch, ID, &fixture.keys, header, &targets, &mut fixture.rng);
        let bodies = std::array::from_fn(|_| generate_elements(&mut fixture.rng, BODY_ELEMENTS));
        let format = PollFormat { is_whole: width == Whole, ..PollFormat::from_threshold(fixture.epoch.threshold) };
        Self { format, fixture, upload, secrets, bodies }
    }

    /// Returns every holder's shares of random polynomials of `degree` that have `secrets` from `first_lane`.
    fn deal_secrets(&mut self, secrets: &Matrix, first_lane: usize, degree: usize) -> Matrix {
        let (points, random_count) = (self.fixture.list_points(), degree + 1 - secrets.row_count());
        let random_shares =
            Matrix::from_fn(random_count, secrets.column_count(), |_, _| Fp::random(&mut self.fixture.rng));
        let lane_points = Vec::from_iter((first_lane..first_lane + secrets.row_count()).map(get_lane_point));
        PackedDealer::from_lane_points(&lane_points, &points[..random_count], &points).deal(secrets, &random_shares)
    }

    fn label_shares(&self, shares: impl IntoIterator<Item = Vec<Fp>>) -> PaddedShares {
        self.fixture.epoch.holders.iter().map(|holder| holder.id).zip(shares).collect()
    }

    fn share_bodies(&mut self) -> PaddedShares {
        let context @ crate::poll::FetchContext { scheme, header, .. } = self.secrets.context;
        let (mut shares, stripe_lanes) = (vec![Vec::new(); scheme.holder_count], scheme.code.get_stripe_lanes());
        for batch in scheme.list_batches(scheme.get_width(&header, self.format.is_whole)) {
            let secrets = Matrix::from_fn(batch.lanes.len(), scheme.code.get_group_codewords(), |lane, codeword| {
                let (poll, index) =
                    (batch.polls.start + lane / stripe_lanes, codeword * stripe_lanes + lane % stripe_lanes);
                let factors = self.secrets.polls[poll].as_ref().unwrap().factors;
                self.bodies[poll][(index + BODY_ELEMENTS - 1) % BODY_ELEMENTS] * factors[0] * factors[1]
            });
            let dealt = self.deal_secrets(
                &secrets,
                batch.lanes.start,
                scheme.get_reply_quorum(scheme.get_width(&header, self.format.is_whole)) - 1,
            );
            shares.iter_mut().zip(dealt.iter_rows()).for_each(|(share, row)| share.extend(row));
        }
        shares
            .iter_mut()
            .zip(&self.fixture.keys)
            .for_each(|(share, key)| pad_poll_share(key, &context, self.format, share));
        self.label_shares(shares)
    }

    /// Returns `replier_count` shares. The first `colluder_count` lie on another codeword, which has the cells of the first
    /// `intact_count` polls and as many honest shares as it can.
    fn share_altered_bodies(
        &mut self,
        replier_count: usize,
        colluder_count: usize,
        intact_count: usize,
    ) -> PaddedShares {
        let (crate::poll::FetchContext { scheme, header, .. }, points) =
            (self.secrets.context, self.fixture.list_points());
        let intact_lanes = (0..intact_count).flat_map(|column| scheme.code.get_column_lanes(column));
        let roots = intact_lanes.map(get_lane_point).chain(points[colluder_count..replier_count].iter().copied());
        let roots =
            Vec::from_iter(roots.take(scheme.get_reply_quorum(scheme.get_width(&header, self.format.is_whole)) - 1));
        let mut shares = PaddedShares::from_iter(self.share_bodies().into_iter().take(replier_count));
        for (share, &point) in shares.values_mut().zip(&points[..colluder_count]) {
            share[0] += roots.iter().map(|&root| point - root).product();
        }
        shares
    }

    /// Returns the gateway's outcome, and whether the client reads all bodies.
    fn relay_polls(&self, shares: &PaddedShares) -> (PollOutcome, bool) {
        let Fixture { epoch, keys, .. } = &self.fixture;
        let reply = PollReply::from_shares(epoch, &self.upload, self.format, shares);
        let bytes = encode(&reply);
        assert_eq!(bytes.len(), encode(&PollReply::from_outcome(epoch, PollOutcome::Deferred)).len());
        let reply = PollReply { second_part: reply.second_part, ..decode(&bytes).unwrap() };
        let expected = self.bodies.clone().map(|body| Some(Polled::Cell(body)));
        (reply.outcome, self.secrets.open_polls(epoch, keys, &reply) == Some(expected))
    }

    /// Returns a mailbox and its reply, in which the first `wrong_count` servers authenticate a wrong share.
    fn relay_mailbox(&mut self, wrong_count: usize, missing_count: usize) -> (Vec<Fp>, MailboxReply) {
        let sums = generate_elements(&mut self.fixture.rng, MAILBOX_ELEMENTS);
        let packing =
            Packing { segment_count: 1, segment_length: MAILBOX_ELEMENTS, lanes: create_mailbox_format().lanes };
        let shares = self.deal_secrets(&packing.pack_elements(&sums), 0, create_mailbox_format().degree);
        let pad_share = |(index, key)| {
            let mut share = shares.row(index).to_vec();
            share[index] += Fp::new((index < wrong_count).into());
            pad_mailbox_share(key, &self.secrets.context, create_mailbox_format(), &mut share);
            share
        };
        let keys = &self.fixture.keys[..self.fixture.keys.len() - missing_count];
        let shares = self.label_shares(keys.iter().enumerate().map(pad_share));
        (sums, MailboxReply::from_shares(&self.fixture.epoch, &self.upload, create_mailbox_format(), &shares).unwrap())
    }

    fn open_mailbox(&self, reply: &MailboxReply) -> Option<Vec<Fp>> {
        let sums = self.secrets.open_mailbox(&self.fixture.epoch, &self.fixture.keys, reply);
        assert!(self.open_without_remainder(reply).is_none_or(|opened| Some(opened) == sums));
        sums
    }

    fn open_without_remainder(&self, reply: &MailboxReply) -> Option<Vec<Fp>> {
        self.secrets.open_mailbox(&self.fixture.epoch, &self.fixture.keys, &decode(&encode(reply)).unwrap())
    }
}

#[test]
fn gateway_corrects_up_to_half_of_the_surplus_shares() {
    for (holder_count, width, missing_count, max_wrong_count) in [
        (10, Half, 0, 2),
        (10, Half, 2, 1),
        (500, Half, 0, 79),
        (500, Half, 100, 29),
        (500, Narrow, 0, 103),
        (500, Whole, 50, 18),
    ] {
        let mut exchange = Exchange::new(holder_count, width);
        let mut shares: PaddedShares = exchange.share_bodies().into_iter().skip(missing_count).collect();
        let create_outcome = |wrong_count| PollOutcome::Decoded {
            agreeing_count: holder_count - missing_count - wrong_count,
            wrong_count,
        };
        assert_eq!(exchange.relay_polls(&shares), (create_outcome(0), true));
        for (index, share) in shares.values_mut().rev().step_by(2).take(max_wrong_count).enumerate() {
            share[index] += Fp::ONE;
        }
        assert_eq!(exchange.relay_polls(&shares), (create_outcome(max_wrong_count), true));
        *shares.values_mut().next().unwrap().last_mut().unwrap() += Fp::ONE;
        assert_eq!(exchange.relay_polls(&shares), (PollOutcome::Undecodable, false));
    }
}

#[test]
fn errors_that_decode_to_another_codeword_cause_a_narrow_fetch_which_corrects_them() {
    for (width, replier_count, colluder_count, wrong_count) in
        [(Half, 500, 100, 59), (Narrow, 500, 100, 100), (Half, 450, 55, 54), (Half, 450, 100, 9), (Half, 400, 30, 29)]
    {
        let mut exchange = Exchange::new(500, width);
        let shares = exchange.share_altered_bodies(replier_count, colluder_count, 0);
        let (outcome, is_read) = exchange.relay_polls(&shares);
        let expected_outcome = PollOutcome::Decoded { agreeing_count: replier_count - wrong_count, wrong_count };
        assert_eq!((outcome, is_read), (expected_outcome, width == Narrow));
        assert!(outcome.needs_narrow_fetch(&exchange.secrets.context.scheme, width), "outcome is {outcome:?}");
    }
}

#[test]
fn canary_shows_exactly_the_altered_pairs_whatever_the_other_polls_read() {
    // The errors of half rows are in the first batch.
    for (width, replier_count, intact_count, first_altered_pair) in [(Half, 75, 4, 4), (Whole, 83, 10, 4)] {
        let mut exchange = Exchange::new(100, width);
        let (bodies, zeros) = (exchange.bodies.clone(), vec![Fp::ZERO; BODY_ELEMENTS]);
        for (pair_index, has_mail) in (0..FETCH_CELLS).flat_map(|index| [(index, false), (index, true)]) {
            let is_real = |column| has_mail && column % FETCH_CELLS != pair_index;
            exchange.bodies =
                std::array::from_fn(|column| if is_real(column) { &bodies[column] } else { &zeros }.clone());
            let shares = exchange.share_altered_bodies(replier_count, 20, intact_count);
            let Exchange { fixture: Fixture { epoch, keys, .. }, upload, secrets, format, .. } = &exchange;
            let reply = PollReply { second_part: None, ..PollReply::from_shares(epoch, upload, *format, &shares) };
            assert_eq!(reply.outcome, PollOutcome::Decoded { agreeing_count: replier_count, wrong_count: 0 });
            assert_eq!(
                secrets.is_canary_altered(epoch, keys, &reply, pair_index),
                Some(pair_index >= first_altered_pair)
            );
        }
    }
}

#[test]
fn first_part_has_the_polls_whose_partner_is_a_dummy_and_the_second_part_the_others() {
    let (mut exchange, dummy_columns) = (Exchange::new(100, Whole), [0, 2, 8, 9]);
    dummy_columns.iter().for_each(|&column| exchange.bodies[column].fill(Fp::ZERO));
    let shares = exchange.share_bodies();
    dummy_columns.iter().for_each(|&column| exchange.secrets.polls[column] = None);
    let Exchange { fixture: Fixture { epoch, keys, .. }, upload, secrets, format, bodies } = &exchange;
    let list_read_columns = |reply: &PollReply| {
        let results = secrets.open_polls(epoch, keys, reply).unwrap();
        assert!(
            results
                .iter()
                .zip(bodies)
                .all(|(result, body)| result.as_ref().is_none_or(|cell| *cell == Polled::Cell(body.clone())))
        );
        Vec::from_iter((0..COLUMN_COUNT).filter(|&column| results[column].is_some()))
    };
    let mut single_upload = upload.clone();
    single_upload.has_second_part = false;
    assert_eq!(list_read_columns(&PollReply::from_shares(epoch, &single_upload, *format, &shares)), [3, 6]);
    assert_eq!(list_read_columns(&PollReply::from_shares(epoch, upload, *format, &shares)), [1, 3, 4, 5, 6, 7, 10, 11]);
    assert_eq!(
        [false, true].map(|is_second| secrets.list_completed_columns(is_second)),
        [vec![3, 6], vec![1, 4, 5, 7, 10, 11]]
    );
}

#[test]
fn equal_errors_in_either_part_of_two_replies_never_yield_equal_bodies() {
    let bodies = Exchange::new(20, Half).bodies;
    for part_index in 0..2 {
        let mut exchange = Exchange { bodies: bodies.clone(), ..Exchange::new(20, Half) };
        let read_altered_cells = |_| {
            let Fixture { epoch, keys, rng } = &mut exchange.fixture;
            let (header, targets) = (create_short_header(), [Some(PollTarget::Cell(5999)); COLUMN_COUNT]);
            (exchange.upload, exchange.secrets) = split_fetch(epoch, ID, keys, header, &targets, rng);
            let (shares, Fixture { epoch, keys, .. }) = (exchange.share_bodies(), &exchange.fixture);
            let mut reply = PollReply::from_shares(epoch, &exchange.upload, exchange.format, &shares);
            [&mut reply.values, reply.second_part.as_mut().unwrap()][part_index][0] += Fp::ONE;
            exchange.secrets.open_polls(epoch, keys, &reply).unwrap()
        };
        let [first, second] = [0, 1].map(read_altered_cells);
        let differing_columns = Vec::from_iter((0..COLUMN_COUNT).filter(|&column| first[column] != second[column]));
        assert_eq!(differing_columns, [vec![0], vec![0, FETCH_CELLS]][part_index]);
    }
}

/// The control gives whole rows the pads of half ones. The gateway then subtracts their 158 syndromes, and has 72 linear functions
/// of a reply that it must not learn.
#[test]
fn syndromes_of_half_rows_reveal_a_reply_of_whole_rows_only_in_the_control_with_shared_pads() {
    let Exchange { fixture: Fixture { epoch, keys, .. }, upload, secrets, format, .. } = &Exchange::new(500, Whole);
    let (context, kind) = (&secrets.context, syndromes::ChecksumKind::Secret(PadSet::First));
    let is_zero_reply_recognized = |has_shared_pads: bool| {
        // The pads of the second batch of half rows have no counterpart, so the control compares both batches.
        let pad_zeros = |key| {
            let mut share = vec![Fp::ZERO; context.scheme.get_reply_share_length(Half)];
            pad_poll_share(key, context, PollFormat { is_whole: !has_shared_pads, ..*format }, &mut share);
            share
        };
        let shares = epoch.holders.iter().map(|holder| holder.id).zip(keys.iter().map(pad_zeros)).collect();
        let checksums =
            upload.pad_syndromes.compute_checksums(kind, context.scheme.get_reply_share_length(Half), &shares);
        upload.pad_syndromes.find_correct_servers(epoch, Half, kind, &checksums).is_some()
    };
    assert_eq!([false, true].map(is_zero_reply_recognized), [false, true]);
}

#[test]
fn errors_that_cancel_in_a_checksum_of_the_first_pads_are_located_under_the_second() {
    let mut exchange = Exchange::new(20, Half);
    let coefficients = exchange.upload.get_checksum_seed(PadSet::First).generate_coefficients(2);
    for (pad_set, wrong_count) in [(PadSet::First, 0), (PadSet::Second, 1)] {
        exchange.format.pad_set = pad_set;
        let mut shares = exchange.share_bodies();
        assert_eq!(exchange.relay_polls(&shares), (PollOutcome::Decoded { agreeing_count: 20, wrong_count: 0 }, true));
        qpost_field::add_assign(&mut shares.values_mut().next().unwrap()[..2], &[coefficients[1], -coefficients[0]]);
        let Exchange { fixture, upload, format, .. } = &exchange;
        let reply = PollReply::from_checksums(&fixture.epoch, upload, *format, &shares, &Checksums::new());
        assert_eq!(reply.outcome, PollOutcome::Decoded { agreeing_count: 20 - wrong_count, wrong_count });
    }
}

#[test]
fn checksums_expose_shares_that_were_moved_to_another_codeword() {
    let mut exchange = Exchange::new(500, Half);
    let (mut shares, points, seed) =
        (exchange.share_bodies(), exchange.fixture.list_points(), exchange.upload.get_checksum_seed(PadSet::First));
    let Exchange { fixture: Fixture { epoch, keys, .. }, upload, secrets, bodies, format } = &exchange;
    let withheld = shares.split_off(&epoch.holders[357].id);
    let mut checksums = Checksums::from_iter(withheld.iter().map(|(&id, share)| (id, seed.compute_checksum(share))));

    let mut moved_shares = shares.clone();
    for (share, &point) in moved_shares.values_mut().zip(&points[..16]) {
        share[0] += points[16..357].iter().map(|&root| point - root).product();
    }
    assert_eq!(
        PollReply::from_shares(epoch, upload, *format, &moved_shares).outcome,
        PollOutcome::Decoded { agreeing_count: 357, wrong_count: 0 }
    );
    assert_eq!(
        PollReply::from_checksums(epoch, upload, *format, &moved_shares, &checksums).outcome,
        PollOutcome::Undecodable
    );

    shares.values_mut().take(15).for_each(|share| share[3] += Fp::ONE);
    checksums.values_mut().take(64).for_each(|checksum| *checksum += Fp::ONE);
    let reply = PollReply::from_checksums(epoch, upload, *format, &shares, &checksums);
    assert_eq!(reply.outcome, PollOutcome::Decoded { agreeing_count: 421, wrong_count: 79 });
    assert!(secrets.open_polls(epoch, keys, &reply) == Some(bodies.clone().map(|body| Some(Polled::Cell(body)))));
}

#[test]
fn errors_that_cancel_in_the_checksums_of_one_gateway_are_located_through_the_other() {
    let mut exchange = Exchange::new(20, Half);
    let (mut shares, first_upload) = (exchange.share_bodies(), exchange.upload.clone());
    let Fixture { epoch, .. } = &exchange.fixture;
    exchange.upload = exchange.secrets.build_second_upload(&first_upload);
    let coefficients =
        first_upload.pad_syndromes.get_seed(syndromes::ChecksumKind::Secret(PadSet::First)).generate_coefficients(2);
    qpost_field::add_assign(&mut shares.values_mut().next().unwrap()[..2], &[coefficients[1], -coefficients[0]]);
    assert_eq!(
        [&first_upload, &exchange.upload]
            .map(|upload| PollReply::from_shares(epoch, upload, exchange.format, &shares).outcome),
        [0, 1].map(|wrong_count| PollOutcome::Decoded { agreeing_count: 20 - wrong_count, wrong_count })
    );
    let (sums, reply) = exchange.relay_mailbox(4, 0);
    assert!(exchange.open_mailbox(&reply) == Some(sums));
}

#[test]
fn client_sends_exactly_as_many_syndromes_as_the_code_has() {
    for (max_width, expected_count) in [(Whole, 158 + 86), (Half, 158), (Narrow, 206)] {
        let (Fixture { epoch, keys, mut rng }, header) =
            (Fixture::new(500), FetchHeader { max_width, ..create_short_header() });
        let values = split_fetch(&epoch, ID, &keys, header, &[None; COLUMN_COUNT], &mut rng).0.pad_syndromes.values;
        let counts = values.chunks(244).map(|values| values.iter().filter(|&&value| value != Fp::ZERO).count());
        assert_eq!(Vec::from_iter(counts), [expected_count; 4]);
    }
}

#[test]
fn mailbox_opens_with_one_size_despite_a_fifth_of_wrong_or_missing_shares() {
    let mut exchange = Exchange::new(20, Half);
    let get_sizes = |reply: &MailboxReply| (encode(reply).len(), reply.remainder.as_ref().unwrap().len());
    let sizes = get_sizes(&exchange.relay_mailbox(0, 0).1);
    for (wrong_count, missing_count, is_open) in
        [(0, 0, true), (4, 0, true), (4, 5, true), (0, 9, true), (0, 10, false), (1, 9, false), (0, 20, false)]
    {
        let (sums, reply) = exchange.relay_mailbox(wrong_count, missing_count);
        assert_eq!(get_sizes(&reply), sizes);
        assert!(exchange.open_mailbox(&reply) == is_open.then_some(sums), "{wrong_count} and {missing_count}");
    }
}

/// The quorum is 11 of 20 servers, of which the first 7 send their shares.
#[test]
fn mailbox_opens_without_its_remainder_exactly_if_its_first_quorum_is_correct() {
    let (exchange, format) = (Exchange::new(20, Half), create_mailbox_format());
    let (Fixture { epoch, keys, .. }, row_count) = (&exchange.fixture, MAILBOX_ELEMENTS.div_ceil(format.lanes));
    // `row_count` and its successor are the indices of the authenticator.
    for (server_count, wrong_server, wrong_index, is_open) in [
        (11, 11, 0, true),
        (10, 11, 0, false),
        (20, 11, 0, true),
        (20, 11, row_count, true),
        (20, 0, 0, false),
        (20, 10, 0, false),
        (20, 6, row_count, false),
        (20, 10, row_count + 1, false),
    ] {
        let create_share = |(server, key)| {
            let (mut share, error) = (vec![Fp::ZERO; row_count], Fp::new((server == wrong_server).into()));
            share.get_mut(wrong_index).into_iter().for_each(|element| *element += error);
            pad_mailbox_share(key, &exchange.secrets.context, format, &mut share);
            share[wrong_index] += if wrong_index >= row_count { error } else { Fp::ZERO };
            share
        };
        let shares = exchange.label_shares(keys.iter().enumerate().take(server_count).map(create_share));
        let reply = MailboxReply::from_shares(epoch, &exchange.upload, format, &shares).unwrap();
        let opened = [exchange.open_without_remainder(&reply), exchange.open_mailbox(&reply)];
        let expected = [is_open, server_count > 10].map(|is_open| is_open.then(|| vec![Fp::ZERO; MAILBOX_ELEMENTS]));
        assert!(opened == expected, "server {wrong_server} of {server_count} alters element {wrong_index}");
    }
}

#[test]
fn only_whole_rows_under_the_first_pads_are_decoded_without_the_deferred_syndromes() {
    for (width, pad_set) in [Whole, Half, Narrow].into_iter().flat_map(|width| PadSet::ALL.map(|set| (width, set))) {
        let mut exchange = Exchange::new(100, width);
        exchange.format.pad_set = pad_set;
        let (scheme, complete_upload) = (exchange.secrets.context.scheme, exchange.upload.clone());
        let deferred = exchange.upload.defer_syndromes(&scheme).unwrap();
        assert_eq!([exchange.upload.pad_syndromes.values.len(), deferred.len()], [2 * 26, 2 * 26 + 4 * 38]);
        assert!(exchange.upload.is_well_formed(&exchange.fixture.epoch, ID));
        let (mut shares, is_decoded) = (exchange.share_bodies(), (width, pad_set) == (Whole, PadSet::First));
        shares.values_mut().next().unwrap()[0] += Fp::ONE;
        let decoded = (PollOutcome::Decoded { agreeing_count: 99, wrong_count: 1 }, true);
        assert_eq!(exchange.upload.lacks_syndromes(&scheme, exchange.format), !is_decoded);
        assert_eq!(exchange.relay_polls(&shares), if is_decoded { decoded } else { (PollOutcome::Undecodable, false) });

        assert!(exchange.upload.restore_syndromes(&scheme, &deferred[1..]).is_none());
        assert!(complete_upload.restore_syndromes(&scheme, &deferred).is_none());
        exchange.upload = exchange.upload.restore_syndromes(&scheme, &deferred).unwrap();
        assert!(exchange.upload == complete_upload && !exchange.upload.lacks_syndromes(&scheme, exchange.format));
    }
}

#[test]
fn network_without_whole_rows_defers_no_syndromes() {
    let Exchange { mut upload, secrets, .. } = Exchange::new(20, Half);
    let complete_upload = upload.clone();
    assert!(upload.defer_syndromes(&secrets.context.scheme).is_none() && upload == complete_upload);
}

/// The first t servers move to a polynomial that keeps `degree` honest shares. With the gateway's help they keep all checksums.
#[test]
fn mailbox_is_never_wrong_although_errors_cancel_in_the_checksums() {
    let mut exchange = Exchange::new(20, Half);
    let format = exchange.relay_mailbox(0, 0).1.format;
    let (Fixture { epoch, keys, .. }, points) = (&exchange.fixture, exchange.fixture.list_points());
    let coefficients =
        exchange.upload.pad_syndromes.get_seed(syndromes::ChecksumKind::Mailbox).generate_coefficients(2);
    for (error, is_open) in [([Fp::ONE; 2], true), ([coefficients[1], -coefficients[0]], false)] {
        let create_share = |(index, key): (usize, _)| {
            let mut share = vec![Fp::ZERO; MAILBOX_ELEMENTS.div_ceil(format.lanes)];
            let scale: Fp = points[4..][..format.degree].iter().map(|&root| points[index] - root).product();
            qpost_field::add_scaled(&mut share[..2], scale * Fp::new((index < 4).into()), &error);
            pad_mailbox_share(key, &exchange.secrets.context, format, &mut share);
            share
        };
        let shares = exchange.label_shares(keys.iter().enumerate().map(create_share));
        let reply = MailboxReply::from_shares(epoch, &exchange.upload, format, &shares).unwrap();
        assert_eq!([reply.values.len(), reply.remainder.as_ref().unwrap().len()], [7 * 418 + 2, 7 + 4 * 419 + 4 * 3]);
        assert!(exchange.open_without_remainder(&reply).is_none());
        assert!(exchange.open_mailbox(&reply) == is_open.then(|| vec![Fp::ZERO; MAILBOX_ELEMENTS]));
    }
}

#[test]
fn gateway_can_neither_add_a_codeword_to_a_mailbox_nor_change_its_version() {
    let mut exchange = Exchange::new(20, Half);
    let ((_, reply), format) = (exchange.relay_mailbox(0, 0), create_mailbox_format());
    assert!(exchange.open_mailbox(&MailboxReply { format: MailboxFormat { version: 4, ..format }, ..reply }).is_none());

    // The gateway has guessed every secret factor, so only the authenticators can refuse the sum.
    let row_count = MAILBOX_ELEMENTS.div_ceil(format.lanes);
    let seal_share = |key, value| {
        let mut share = vec![value; row_count];
        pad_mailbox_share(key, &exchange.secrets.context, format, &mut share);
        share
    };
    for addend in [Fp::ZERO, Fp::ONE] {
        let alter_share =
            |key| [&seal_share(key, addend)[..row_count], &seal_share(key, Fp::ZERO)[row_count..]].concat();
        let shares = exchange.label_shares(exchange.fixture.keys.iter().map(alter_share));
        let reply = MailboxReply::from_shares(&exchange.fixture.epoch, &exchange.upload, format, &shares).unwrap();
        assert_eq!(exchange.open_mailbox(&reply).is_some(), addend == Fp::ZERO);
    }
}

#[test]
fn fuzz_replies_cause_no_panic_and_no_wrong_mailbox() {
    let mut exchange = Exchange::new(20, Half);
    let ((sums, mailbox), shares) = (exchange.relay_mailbox(0, 0), exchange.share_bodies());
    let polls = PollReply::from_shares(&exchange.fixture.epoch, &exchange.upload, exchange.format, &shares);
    let remainder = mailbox.remainder.clone();
    let seeds = [Ok((mailbox.clone(), None)), Ok((mailbox, remainder)), Err(polls)];
    let Fixture { epoch, keys, .. } = &exchange.fixture;
    qpost_simulation::fuzz_values(&seeds, 3000, |reply| match reply {
        Ok((reply, remainder)) => {
            let opened = exchange.secrets.open_mailbox(epoch, keys, &MailboxReply { remainder, ..reply });
            assert!(opened.is_none_or(|opened| opened == sums));
        }
        Err(reply) => drop(exchange.secrets.open_polls(epoch, keys, &reply)),
    });
}

#[test]
fn quorum_of_a_mailbox_includes_the_honest_servers_that_repair_needs() {
    let epoch = Epoch { code_lanes: 72, ..Fixture::new(500).epoch };
    let format = MailboxFormat { degree: 156, lanes: 57, sum_set: SumSet::Short, ..create_mailbox_format() };
    assert_eq!(format.get_quorum(&epoch) - epoch.threshold, epoch.code_lanes + epoch.threshold);
}
