use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use qpost_field::get_party_point;

use super::*;
use crate::inbox::HEADER_BYTES;
use crate::layer::ELEMENT_BYTES;
use crate::memory::{Action, MemoryNetwork, share_tensor};

const ROW_COUNT: usize = 3;

/// The shares of each input, by server.
type Shares = BTreeMap<ServerId, Vec<Vec<Fp>>>;

/// Inputs with the degree of a submission.
struct Fixture {
    servers: ServerSet,
    threshold: usize,
    degree: usize,
    expected: Shares,
    shares: Shares,
    /// The servers that lack each input.
    erasures: BTreeMap<usize, ServerSet>,
    /// The inputs whose erasures blame the client.
    refuted: BTreeSet<usize>,
    network: MemoryNetwork,
    rng: ChaCha20Rng,
}

impl Fixture {
    fn new(server_count: u16, input_count: usize) -> Self {
        let (servers, mut rng) = ((0..server_count).map(ServerId).collect(), ChaCha20Rng::seed_from_u64(1));
        let (threshold, degree) = (usize::from(server_count / 5), usize::from(server_count / 2 - 1));
        let layout = Layout::new([input_count, ROW_COUNT, 1], 1, degree);
        let tensors = share_tensor(layout, &servers, &mut rng, |input, row, _| Fp::new((input + row) as u32));
        let split_inputs = |tensor: Tensor| tensor.get_shares().chunks(ROW_COUNT).map(<[Fp]>::to_vec).collect();
        let shares: Shares = tensors.into_iter().map(|(id, tensor)| (id, split_inputs(tensor))).collect();
        let (expected, erasures) = (shares.clone(), BTreeMap::new());
        Self {
            servers,
            threshold,
            degree,
            expected,
            shares,
            erasures,
            refuted: BTreeSet::new(),
            network: MemoryNetwork::new(1),
            rng,
        }
    }

    /// Alters one random row of `input` at `error_count` random servers among the first `server_count`.
    fn add_errors(&mut self, input: usize, error_count: usize, server_count: usize) {
        for server in sample(&mut self.rng, server_count, error_count) {
            let row = self.rng.random_range(0..ROW_COUNT);
            self.shares.get_mut(&ServerId(server as u16)).unwrap()[input][row] += Fp::random_nonzero(&mut self.rng);
        }
    }

    /// Returns each server's outcome and its corrected shares.
    async fn run_correction(&mut self) -> BTreeMap<ServerId, Result<(Correction, Vec<Vec<Fp>>), MpcError>> {
        let Self { servers, shares, erasures, refuted, degree, threshold, network, .. } = self;
        let protocol = async |session: &mut Session<_>| {
            let own_id = session.config.own_id;
            let is_held = |input| erasures.get(&input).is_none_or(|lacking| !lacking.contains(own_id));
            let own =
                Vec::from_iter((0..).zip(&shares[&own_id]).map(|(input, own)| is_held(input).then(|| own.clone())));
            let (holders, degree, input_count) = (servers.clone(), *degree, own.len());
            let mut sharings = ClientSharings {
                holders,
                degree,
                input_count,
                row_count: ROW_COUNT,
                shares: Some(own),
                refuted: refuted.clone(),
            };
            let correction = correct_sharings(session, &mut sharings, None, 1).await?;
            Ok((correction, sharings.shares.unwrap().into_iter().flatten().collect()))
        };
        network.run_attempt(servers, ServerId(0), *threshold, protocol).await
    }

    /// Asserts that exactly the inputs `invalid` become zero, and that all other shares are restored.
    async fn assert_correction(&mut self, invalid: &[usize], ambiguous_count: usize) {
        for (id, result) in self.run_correction().await {
            let ((correction, shares), mut expected) = (result.unwrap(), self.expected[&id].clone());
            assert_eq!((&correction.invalid[..], correction.ambiguous.len()), (invalid, ambiguous_count));
            assert!(correction.ambiguous.iter().all(|input| correction.unproven.contains(input)));
            // Among 16 of 20 dealers, t Byzantine servers can make any input fail, whoever refutes it.
            assert!(self.refuted.is_empty() || correction.unproven == invalid);
            invalid.iter().for_each(|&input| expected[input].fill(Fp::ZERO));
            assert!(shares == expected, "server {id} has wrong shares");
        }
    }

    fn count_sent_bytes(&self) -> u64 {
        self.network.get_sent_bytes().iter().filter(|((id, _), _)| *id == ServerId(1)).map(|(_, bytes)| bytes).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn each_input_is_decoded_with_its_own_dealers() {
    for server_count in [10, 20, 40] {
        let (mut fixture, server_count) = (Fixture::new(server_count, 180), usize::from(server_count));
        let (get_error_count, radius) = (|input: usize| input % (server_count + 1), server_count / 4);
        (0..180).for_each(|input| fixture.add_errors(input, get_error_count(input), server_count));
        fixture.assert_correction(&Vec::from_iter((0..180).filter(|&input| get_error_count(input) > radius)), 0).await;
        assert_eq!(fixture.network.take_evidence(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn input_needs_a_consistent_dealer_quorum() {
    // 16 dealers have 6 syndromes, and 14 are a quorum. Three errors decode, but four Byzantine servers could forge them.
    let mut fixture = Fixture::new(20, 5);
    fixture.servers = (0..16).map(ServerId).collect();
    (0..5).for_each(|input| fixture.add_errors(input, input, 16));
    fixture.assert_correction(&[3, 4], 2).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_shares_of_the_errors_are_corrected_and_their_senders_accused() {
    let mut fixture = Fixture::new(20, 8);
    (0..8).for_each(|input| fixture.add_errors(input, 4, 16));
    fixture.network.set_interceptor(|envelope| {
        if envelope.step == Step::InputErrors && envelope.sender.0 < 4 && envelope.receiver.0 >= 4 {
            let index = envelope.payload.len() - 4;
            envelope.payload[index] ^= 1;
        }
        Action::Deliver
    });
    fixture.assert_correction(&[], 0).await;
    let accused: ServerSet = fixture.network.take_evidence().iter().flat_map(|(_, own)| own.accused.iter()).collect();
    assert!(!accused.is_empty() && accused.iter().all(|id| id.0 < 4), "accused is {accused:?}");
}

#[tokio::test(start_paused = true)]
async fn dealers_that_are_wrong_in_every_input_cause_no_decoding_of_every_input() {
    let mut byte_counts = Vec::new();
    for wrong_server_count in [12, 60] {
        let mut fixture = Fixture::new(60, 600);
        (0..600).for_each(|input| fixture.add_errors(input, 12, wrong_server_count));
        fixture.assert_correction(&[], 0).await;
        byte_counts.push(fixture.network.get_sent_bytes()[&(ServerId(1), Step::InputSyndromes)]);
    }
    assert!(3 * byte_counts[0] < byte_counts[1], "byte_counts is {byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn erasure_costs_half_as_many_syndromes_as_an_error() {
    // 20 dealers have 10 syndromes, and 14 are a quorum.
    let mut fixture = Fixture::new(20, 144);
    let get_counts = |input: usize| (input % 6, input / 6 % 12);
    for input in 0..144 {
        let (error_count, erasure_count) = get_counts(input);
        fixture.add_errors(input, error_count, 8);
        fixture.erasures.insert(input, (20 - erasure_count as u16..20).map(ServerId).collect());
    }
    let is_invalid = |(errors, erasures): (usize, usize)| 2 * errors + erasures > 10 || errors + erasures > 6;
    let invalid = Vec::from_iter((0..144).filter(|&input| is_invalid(get_counts(input))));
    let ambiguous_count = invalid.iter().filter(|&&input| get_counts(input).1 > 2).count();
    fixture.assert_correction(&invalid, ambiguous_count).await;
}

/// Servers 0 to 3 deal wrong values of all inputs but the first, and server 4 lacks those.
#[tokio::test(start_paused = true)]
async fn rejections_of_honest_inputs_count_as_ambiguous() {
    let mut fixture = Fixture::new(20, 40);
    fixture.servers = (0..18).map(ServerId).collect();
    (1..40).for_each(|input| fixture.add_errors(input, 4, 4));
    fixture.erasures = (1..40).map(|input| (input, ServerSet::from_iter([ServerId(4)]))).collect();
    fixture.assert_correction(&Vec::from_iter(1..40), 39).await;
    fixture.refuted.extend(1..11);
    fixture.assert_correction(&Vec::from_iter(1..40), 29).await;
}

#[tokio::test(start_paused = true)]
async fn input_that_an_honest_dealer_refutes_is_not_ambiguous() {
    let mut fixture = Fixture::new(20, 2);
    fixture.servers = (0..16).map(ServerId).collect();
    fixture.erasures = (0..2).map(|input| (input, (0..4 + input as u16).map(ServerId).collect())).collect();
    fixture.refuted.extend(0..2);
    fixture.assert_correction(&[0, 1], 1).await;
}

/// Servers 0 to 3 deviate, and know the error of server 4, which lacks its share. They add a polynomial that has this
/// error at server 4 and is zero at servers 5 to 13, so that 14 dealers lie on a wrong polynomial.
#[tokio::test(start_paused = true)]
async fn dealers_cannot_alter_an_input_that_an_honest_holder_lacks() {
    for holder_count in 14..=20 {
        let (mut fixture, lacking) = (Fixture::new(20, 1), ServerId(4));
        fixture.servers = (0..holder_count).map(ServerId).collect();
        fixture.erasures.insert(0, ServerSet::from_iter([lacking]));
        // The seeded network gives server 4 the same substitute in each run.
        let draw_substitute =
            async |session: &mut Session<_>| Ok([(); ROW_COUNT].map(|()| Fp::random(&mut session.rng)));
        let substitutes = MemoryNetwork::new(1).run_attempt(&fixture.servers, ServerId(0), 4, draw_substitute).await;
        let evaluate =
            |id| (5..14).fold(Fp::ONE, |product, root| product * (get_party_point(id) - get_party_point(root)));
        for (row, &substitute) in substitutes[&lacking].as_ref().unwrap().iter().enumerate() {
            let scale = (substitute - fixture.expected[&lacking][0][row]) * evaluate(lacking.0).inverse().unwrap();
            (0..4).for_each(|id| fixture.shares.get_mut(&ServerId(id)).unwrap()[0][row] += scale * evaluate(id));
        }
        let invalid: &[usize] = if holder_count < 19 { &[0] } else { &[] };
        fixture.assert_correction(invalid, invalid.len()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn server_that_receives_other_flags_adopts_those_of_the_others() {
    let mut fixture = Fixture::new(20, 1);
    fixture.add_errors(0, 2, 20);
    fixture.network.set_configuration(|config| config.spare_dealer_count = config.participants.len());
    fixture.network.set_interceptor(move |envelope| {
        if (envelope.sender.0, envelope.receiver.0, envelope.step) == (1, 10, Step::InputShares) {
            let index = envelope.payload.len() - 4;
            assert_eq!(envelope.payload[index..], [0; 4]);
            envelope.payload[index] = 1;
        }
        Action::Deliver
    });
    fixture.assert_correction(&[], 0).await;
    assert!(fixture.network.take_evidence().iter().any(|(id, own)| id.0 == 10 && own.accused.contains(ServerId(1))));
}

/// Input `index` has a second sharing at `index` of the 16 honest servers. Servers 0 to 3 hold the first one, and deal
/// its nonce or a third one. Returns the invalid inputs, and the number of openings of syndromes after the last dealing.
async fn correct_mixed_sharings(has_third_nonce: bool) -> (Vec<usize>, usize) {
    const INPUT_COUNT: usize = 8;
    let Fixture { servers, mut network, shares, degree, .. } = Fixture::new(20, INPUT_COUNT);
    let steps = std::sync::Arc::new(parking_lot::Mutex::new(Vec::new()));
    let recorded_steps = steps.clone();
    network.set_interceptor(move |envelope| {
        let check_bytes = HEADER_BYTES + CHALLENGE_COUNT * ELEMENT_BYTES;
        assert!(envelope.step != Step::DegreeCheck || envelope.payload.len() == check_bytes, "a layer opens syndromes");
        recorded_steps.lock().extend(((envelope.sender.0, envelope.receiver.0) == (18, 19)).then_some(envelope.step));
        Action::Deliver
    });
    const FIRST_NONCE: Fp = Fp::new(5);
    let protocol = async |session: &mut Session<_>| {
        let own_id = session.config.own_id;
        let is_second = |input: usize| (4..4 + input).contains(&usize::from(own_id.0));
        let get_nonce = |input| {
            [Fp::new(if own_id.0 < 4 && has_third_nonce { 2 } else { is_second(input).into() }) + FIRST_NONCE; 2]
        };
        let get_share = |input: usize| {
            let difference = Fp::new(is_second(input).into());
            Some(Vec::from_iter(shares[&own_id][input].iter().map(|&share| share + difference)))
        };
        let (nonces, own) =
            (Vec::from_iter((0..INPUT_COUNT).map(get_nonce)), (0..INPUT_COUNT).map(get_share).collect());
        let (holders, refuted) = (servers.clone(), BTreeSet::new());
        let mut sharings = ClientSharings {
            holders,
            degree,
            input_count: INPUT_COUNT,
            row_count: ROW_COUNT,
            shares: Some(own),
            refuted,
        };
        let correction = correct_sharings(session, &mut sharings, Some(&nonces), 1).await?;
        for (input, share) in sharings.shares.unwrap().into_iter().flatten().enumerate() {
            assert!(correction.invalid.contains(&input) || share == shares[&own_id][input], "input {input} is altered");
        }
        for (input, &nonce) in correction.nonces.as_ref().unwrap().iter().enumerate() {
            assert!(
                correction.invalid.contains(&input) || nonce == [FIRST_NONCE; 2],
                "input {input} has a wrong nonce"
            );
        }
        assert_eq!(correction.ambiguous, []);
        Ok(correction.invalid)
    };
    let mut results = network.run_attempt(&servers, ServerId(0), 4, protocol).await.into_values().map(Result::unwrap);
    let invalid = results.next().unwrap();
    assert!(results.all(|other| other == invalid));
    let steps = steps.lock();
    let last_steps = steps.iter().rev().take_while(|&&step| step != Step::InputShares);
    (invalid, last_steps.filter(|&&step| step == Step::InputSyndromes).count())
}

/// A nonzero syndrome of the shares would be followed by the opening that decodes it.
#[tokio::test(start_paused = true)]
async fn second_sharing_is_erased_before_any_syndrome_is_opened() {
    // 14 dealers are a quorum.
    for (has_third_nonce, expected_invalid) in [(false, 7..8), (true, 3..8)] {
        assert_eq!(correct_mixed_sharings(has_third_nonce).await, (Vec::from_iter(expected_invalid), 1));
    }
}

#[test]
fn server_that_lacks_an_input_has_no_shares_to_deal() {
    let shares = Some(vec![Some(vec![Fp::ONE]), None]);
    let sharings = ClientSharings {
        holders: ServerSet::default(),
        degree: 0,
        input_count: 2,
        row_count: 1,
        shares,
        refuted: BTreeSet::new(),
    };
    assert!(sharings.get_complete_shares().is_none());
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_correction_on_the_reference_network() {
    // The wrong inputs, their errors, and the servers among which those are drawn.
    for (input_count, error_count, server_count) in [(1, 100, 500), (5000, 1, 1), (1667, 500, 500), (5000, 500, 500)] {
        let mut fixture = Fixture::new(500, 5000);
        (0..input_count).for_each(|input| fixture.add_errors(input, error_count, server_count));
        fixture.assert_correction(&Vec::from_iter((0..input_count).filter(|_| error_count > 125)), 0).await;
        println!("{input_count} inputs with {error_count} errors: {} bytes", fixture.count_sent_bytes());
    }
}
