use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::*;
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
        Self { servers, threshold, degree, expected: shares.clone(), shares, network: MemoryNetwork::new(1), rng }
    }

    /// Alters one random row of `input` at `error_count` random servers among the first `server_count`.
    fn add_errors(&mut self, input: usize, error_count: usize, server_count: usize) {
        for server in sample(&mut self.rng, server_count, error_count) {
            let row = self.rng.random_range(0..ROW_COUNT);
            self.shares.get_mut(&ServerId(server as u16)).unwrap()[input][row] += Fp::random_nonzero(&mut self.rng);
        }
    }

    /// Asserts that exactly the inputs `invalid` become zero, and that all other shares are restored.
    async fn assert_correction(&mut self, invalid: &[usize], ambiguous_count: usize) {
        let Self { servers, shares, degree, .. } = &*self;
        let (servers, shares, degree) = (servers.clone(), shares.clone(), *degree);
        let results = self.network.run_attempt(&servers, ServerId(0), self.threshold, async |session| {
            let shares = shares[&session.config.own_id].clone();
            let (holders, input_count) = (servers.clone(), shares.len());
            let mut sharings =
                ClientSharings { holders, degree, input_count, row_count: ROW_COUNT, shares: Some(shares) };
            let correction = correct_sharings(session, &mut sharings, Decoding::Verified, 1).await?;
            Ok((correction, sharings.shares.unwrap()))
        });
        for (id, result) in results.await {
            let ((correction, shares), mut expected) = (result.unwrap(), self.expected[&id].clone());
            assert_eq!((&correction.invalid[..], correction.ambiguous_count), (invalid, ambiguous_count));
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
        let (mut fixture, server_count) = (Fixture::new(server_count, 90), usize::from(server_count));
        let (get_error_count, radius) = (|input: usize| input % (server_count + 1), server_count / 4);
        (0..90).for_each(|input| fixture.add_errors(input, get_error_count(input), server_count));
        fixture.assert_correction(&Vec::from_iter((0..90).filter(|&input| get_error_count(input) > radius)), 0).await;
        assert_eq!(fixture.network.take_evidence(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn input_needs_a_consistent_dealer_quorum() {
    // 16 dealers have 6 syndromes, and 14 are a quorum. Three errors decode, but four cheaters could forge them.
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
async fn missing_share_is_replaced_with_unpredictable_elements() {
    let servers = (0..2).map(ServerId).collect();
    let protocol = async |session: &mut _| fill_missing_shares(session, None, ROW_COUNT);
    let results = MemoryNetwork::new(1).run_attempt(&servers, ServerId(0), 0, protocol).await;
    let values: BTreeSet<u32> = results.into_values().flat_map(Result::unwrap).map(Fp::value).collect();
    assert_eq!(values.len(), 2 * ROW_COUNT);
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
