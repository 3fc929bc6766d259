use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use qpost_field::Fp;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{ServerId, ServerSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tokio::time::Instant;

use super::relay::RelayMessage;
use super::*;
use crate::inbox::HEADER_BYTES;
use crate::memory::{Action, Envelope, MemoryNetwork, TIMEOUTS, share_tensor};
use crate::{Layout, Tensor};

const SERVER_COUNT: u16 = 40;
const THRESHOLD: usize = 8;
const LANES: usize = 4;
const SHAPE: [usize; 3] = [20, 8, 8];
/// The steps of the linear layer, of the product, and of the final opening.
const STEPS: [Step; 3] = [Step::Input, Step::Powers, Step::PowerSums];

fn collect_servers(ids: Range<u16>) -> ServerSet {
    ids.map(ServerId).collect()
}

fn get_value(plane: usize, row: usize, column: usize) -> Fp {
    Fp::new((100 * plane + 10 * row + column) as u32)
}

/// Alters the last share or the seed of `envelope`.
fn corrupt_body(envelope: &mut Envelope) -> Action {
    let index = envelope.payload.len() - ELEMENT_BYTES;
    envelope.payload[index] ^= 1;
    Action::Deliver
}

/// Whether a server holds the result of each of the two layers.
type Outcome = Result<[bool; 2], MpcError>;

struct Fixture {
    network: MemoryNetwork,
    shares: BTreeMap<ServerId, Tensor>,
}

impl Fixture {
    fn new(interceptor: impl FnMut(&mut Envelope) -> Action + Send + 'static) -> Self {
        let (layout, mut network) = (Layout::new(SHAPE, LANES, THRESHOLD + LANES - 1), MemoryNetwork::new(1));
        network.set_interceptor(interceptor);
        let shares =
            share_tensor(layout, &collect_servers(0..SERVER_COUNT), &mut ChaCha20Rng::seed_from_u64(1), get_value);
        Self { network, shares }
    }

    fn new_robust(interceptor: impl FnMut(&mut Envelope) -> Action + Send + 'static) -> Self {
        let mut fixture = Self::new(interceptor);
        fixture.network.set_configuration(|config| config.is_robust = true);
        fixture
    }

    /// Transposes the tensor, squares it without a value check, and opens it. Server 0 leads. Asserts that every
    /// server that succeeds has opened the squares.
    async fn run_layers(&mut self) -> BTreeMap<ServerId, Outcome> {
        let (servers, shares) = (collect_servers(0..SERVER_COUNT), &self.shares);
        let protocol = async |session: &mut Session<_>| {
            let shares = &shares[&session.config.own_id];
            let source = Shared::new(shares.get_layout(), servers.clone(), Some(shares.clone()));
            let [values] = run_layer(session, STEPS[0], [Request::transpose(source, LANES)]).await?;
            let products = values.as_ref().map(|values| values.multiply_elements(values));
            let [squares] =
                run_layer(session, STEPS[1], [Request::transpose(products, LANES).defer_value_check()]).await?;
            let [opened] = open(session, STEPS[2], [&squares]).await?;
            for (plane, row) in (0..SHAPE[0]).flat_map(|plane| (0..SHAPE[1]).map(move |row| (plane, row))) {
                assert!(
                    opened
                        .get_row(plane, row)
                        .into_iter()
                        .eq((0..SHAPE[2]).map(|column| get_value(plane, row, column).pow(2)))
                );
            }
            Ok([values, squares].map(|result| result.into_held().is_some()))
        };
        self.network.run_attempt(&servers, ServerId(0), THRESHOLD, protocol).await
    }

    /// Asserts that all servers succeed, that exactly `late_servers` lack the first result, and that none lacks the second.
    async fn assert_success(&mut self, late_servers: Range<u16>) {
        for (id, outcome) in self.run_layers().await {
            assert_eq!(outcome, Ok([!late_servers.contains(&id.0), true]), "server {id}");
        }
    }

    /// Asserts that servers 0 to 31 hold both results.
    async fn assert_honest_success(&mut self) {
        let outcomes = self.run_layers().await;
        (0..32).for_each(|id| assert_eq!(outcomes[&ServerId(id)], Ok([true; 2]), "server {id}"));
    }

    fn find_senders(&self, step: Step) -> ServerSet {
        self.network.get_sent_bytes().into_keys().filter(|key| key.1 == step).map(|(id, _)| id).collect()
    }

    fn take_accusations(&mut self) -> BTreeMap<ServerId, ServerSet> {
        self.network.take_evidence().into_iter().map(|(id, evidence)| (id, evidence.accused)).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_quorum_and_the_spare_dealers_deal() {
    let (mut fixture, start) = (Fixture::new(|_| Action::Deliver), Instant::now());
    fixture.assert_success(0..0).await;
    assert_eq!([STEPS[0], STEPS[1]].map(|step| fixture.find_senders(step).len()), [20 + 2, 23 + 2]);
    assert!(start.elapsed() < TIMEOUTS.tick && fixture.take_accusations().is_empty());
}

/// Returns a fixture with slices, in which the servers from 16 on have a quarter of the others' weight.
fn create_sliced_fixture(interceptor: impl FnMut(&mut Envelope) -> Action + Send + 'static) -> Fixture {
    let mut fixture = Fixture::new(interceptor);
    let weights = SliceWeights::from_iter((16..SERVER_COUNT).map(|id| (ServerId(id), 64)));
    fixture.network.set_configuration(move |config| config.slice_weights = Some(weights.clone()));
    fixture
}

#[tokio::test(start_paused = true)]
async fn slices_divide_the_bytes_by_weight_and_need_no_tick() {
    let (mut fixture, start) = (create_sliced_fixture(|_| Action::Deliver), Instant::now());
    fixture.assert_success(0..0).await;
    let sent_bytes = fixture.network.get_sent_bytes();
    for step in &STEPS[..2] {
        let [fast_bytes, slow_bytes] = [1, 39].map(|id| sent_bytes[&(ServerId(id), *step)]);
        assert!(2 * slow_bytes < fast_bytes, "{step:?}: {slow_bytes} and {fast_bytes} bytes");
    }
    assert!(start.elapsed() < TIMEOUTS.tick && fixture.take_accusations().is_empty());
}

#[tokio::test(start_paused = true)]
async fn only_the_fastest_servers_deal_a_random_request_beside_slices() {
    let (mut fixture, servers) = (create_sliced_fixture(|_| Action::Deliver), collect_servers(0..SERVER_COUNT));
    let protocol = async |session: &mut Session<_>| {
        let [values] = run_layer(session, STEPS[0], [Request::randomize([30, 10, LANES], LANES)]).await?;
        let [opened] = open(session, STEPS[2], [&values]).await?;
        Ok(opened.get_row(29, 9))
    };
    let rows = fixture.network.run_attempt(&servers, ServerId(0), THRESHOLD, protocol).await;
    assert!(rows.values().all(|row| row.is_ok() && *row == rows[&ServerId(0)]), "{rows:?}");
    assert_eq!(fixture.find_senders(STEPS[0]), collect_servers(0..20 + 2));
}

#[tokio::test(start_paused = true)]
async fn syndromes_detect_wrong_values_in_every_single_slice() {
    for plane in 0..SHAPE[0] {
        let mut fixture = create_sliced_fixture(|_| Action::Deliver);
        // These deal nearly every slice, so each plane has a wrong dealer.
        for id in collect_servers(1..5).iter() {
            fixture.shares.get_mut(&id).unwrap().get_plane_mut(plane % 2, plane)[0] += Fp::ONE;
        }
        assert!(fixture.run_layers().await.values().all(Result::is_ok), "plane {plane}");
        assert_eq!(fixture.find_senders(STEPS[1]).len(), 23 + 2, "plane {plane}: the next layer has slices");
        let accused = &fixture.take_accusations()[&ServerId(39)];
        assert!(!accused.is_empty() && accused.is_subset(&collect_servers(1..5)), "plane {plane}: {accused:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn layer_whose_slices_stall_is_repeated_without_them() {
    for silent_step in [STEPS[0], STEPS[1]] {
        let mut fixture = create_sliced_fixture(move |envelope| match envelope.step == silent_step {
            true if (1..=8).contains(&envelope.sender.0) => Action::Silence,
            _ => Action::Deliver,
        });
        let start = Instant::now();
        fixture.assert_success(0..0).await;
        assert!(start.elapsed() < 6 * TIMEOUTS.straggler, "{silent_step:?} took {:?}", start.elapsed());
    }
}

/// Servers 1 to 11 pass the check, and the other 17 survivors lack its quorum.
#[tokio::test(start_paused = true)]
async fn survivors_of_a_silent_failure_end_the_attempt_although_they_wait_in_two_exchanges() {
    let mut fixture = Fixture::new(|envelope| match (envelope.sender.0, envelope.receiver.0, envelope.step) {
        (28.., 0, Step::DegreeCheck) => Action::Drop,
        (28.., 12.., Step::DegreeCheck) => Action::Silence,
        _ => Action::Deliver,
    });
    fixture.network.enable_probes();
    let start = Instant::now();
    let outcomes = fixture.run_layers().await;
    assert!(outcomes.len() == 28 && outcomes.values().all(Result::is_err), "{outcomes:?}");
    assert!(start.elapsed() < TIMEOUTS.step, "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn stalled_messages_of_every_kind_are_pulled() {
    for seed in 0..10 {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut fixture = Fixture::new(move |_| if rng.random_bool(0.1) { Action::Stall } else { Action::Deliver });
        let outcomes = fixture.run_layers().await;
        assert!(outcomes.values().all(Result::is_ok), "seed {seed}: {outcomes:?}");
        assert!(
            outcomes.values().filter(|&outcome| *outcome == Ok([true; 2])).count() >= 36,
            "seed {seed}: {outcomes:?}"
        );
    }
}

/// The late servers get every dealing before the decision, but their nonces are not part of the coin.
#[tokio::test(start_paused = true)]
async fn late_servers_neither_open_nor_deal_their_shares_and_get_fresh_ones() {
    let mut is_late = collect_servers(32..40);
    let mut fixture = Fixture::new(move |envelope| {
        if envelope.step == Step::Decision {
            is_late.remove(envelope.receiver);
        }
        if envelope.step == Step::Report && is_late.contains(envelope.sender) { Action::Drop } else { Action::Deliver }
    });
    fixture.assert_success(32..40).await;
    assert!(fixture.find_senders(STEPS[1]).is_subset(&collect_servers(0..32)));
    let sent_bytes = fixture.network.get_sent_bytes();
    assert!(2 * sent_bytes[&(ServerId(39), Step::DegreeCheck)] <= sent_bytes[&(ServerId(1), Step::DegreeCheck)]);
}

#[tokio::test(start_paused = true)]
async fn fifth_of_the_servers_going_silent_in_any_step_costs_two_straggler_timeouts() {
    for silent_step in [STEPS[0], Step::Report, Step::DegreeCheck, STEPS[1], STEPS[2]] {
        let mut fixture = Fixture::new(move |envelope| {
            if envelope.step == silent_step && envelope.sender.0 % 5 == 1 { Action::Silence } else { Action::Deliver }
        });
        let start = Instant::now();
        fixture.assert_success(0..0).await;
        assert!(start.elapsed() < 3 * TIMEOUTS.straggler, "{silent_step:?} took {:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn server_that_is_overdue_alone_follows_the_attempt_later() {
    let delay = TIMEOUTS.overdue + Duration::from_secs(2);
    let mut fixture =
        Fixture::new(move |envelope| if envelope.receiver.0 == 7 { Action::Delay(delay) } else { Action::Deliver });
    assert_eq!(fixture.run_layers().await[&ServerId(7)], Ok([false; 2]));
}

#[tokio::test(start_paused = true)]
async fn leader_waits_for_a_quorum_that_computes_twice_as_long() {
    let (mut fixture, servers) = (Fixture::new(|_| Action::Deliver), collect_servers(0..SERVER_COUNT));
    let protocol = async |session: &mut Session<_>| {
        let (own_id, fast_duration) = (session.config.own_id, TIMEOUTS.overdue + TIMEOUTS.straggler);
        tokio::time::sleep(if own_id.0 < 10 { fast_duration } else { 2 * fast_duration }).await;
        let shares = &fixture.shares[&own_id];
        let source = Shared::new(shares.get_layout(), servers.clone(), Some(shares.clone()));
        let [result] = run_layer(session, STEPS[0], [Request::transpose(source, LANES)]).await?;
        Ok(result.into_held().is_some())
    };
    let outcomes = fixture.network.run_attempt(&servers, ServerId(0), THRESHOLD, protocol).await;
    assert!(outcomes.values().all(|outcome| *outcome == Ok(true)), "outcomes is {outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn silent_leader_fails_the_attempt_after_two_overdue_timeouts() {
    let mut fixture =
        Fixture::new(|envelope| if envelope.step == Step::Decision { Action::Drop } else { Action::Deliver });
    fixture.network.set_configuration(|config| config.timeouts.step *= 10);
    let start = Instant::now();
    assert!(fixture.run_layers().await.values().all(Result::is_err));
    assert!((2 * TIMEOUTS.overdue..3 * TIMEOUTS.overdue).contains(&start.elapsed()), "took {:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn congestion_causes_no_reserve_dealing_and_no_abort() {
    let delay = 4 * TIMEOUTS.overdue;
    let mut fixture =
        Fixture::new(move |envelope| if envelope.step == STEPS[0] { Action::Delay(delay) } else { Action::Deliver });
    fixture.network.set_configuration(|config| config.timeouts.step *= 10);
    fixture.network.set_congestion(delay);
    fixture.assert_success(0..0).await;
    assert_eq!(fixture.find_senders(STEPS[0]).len(), 20 + 2);
}

#[tokio::test(start_paused = true)]
async fn light_servers_receive_only_seeds_and_do_not_deal() {
    let mut fixture = Fixture::new(|envelope| {
        let is_light_dealing = STEPS[..2].contains(&envelope.step) && envelope.receiver.0 >= 34;
        assert!(!is_light_dealing || envelope.payload.len() == HEADER_BYTES + dealing::SEED_BYTES);
        Action::Deliver
    });
    fixture.network.set_configuration(|config| config.light_servers = collect_servers(34..40));
    fixture.assert_success(0..0).await;
    assert!(fixture.find_senders(STEPS[0]).union(&fixture.find_senders(STEPS[1])).is_subset(&collect_servers(0..34)));
}

/// The product has no value check, so the squares would be wrong if a victim multiplied its share.
#[tokio::test(start_paused = true)]
async fn victims_of_a_wrong_share_discard_it_and_accuse_the_dealer() {
    let mut fixture = Fixture::new(|envelope| {
        let is_wrong = envelope.step == STEPS[0] && envelope.sender.0 % 5 == 4 && (1..4).contains(&envelope.receiver.0);
        if is_wrong { corrupt_body(envelope) } else { Action::Deliver }
    });
    fixture.assert_success(1..4).await;
    let (accusations, dealers) = (fixture.take_accusations(), fixture.find_senders(STEPS[0]));
    let expected: ServerSet = dealers.iter().filter(|id| id.0 % 5 == 4).collect();
    assert!(!accusations.is_empty() && accusations.iter().all(|(id, accused)| id.0 < 4 && *accused == expected));
}

/// 29 servers have consistent shares. That exceeds `degree + 1 + threshold`, but the check needs 30 of 40.
#[tokio::test(start_paused = true)]
async fn check_fails_outside_the_unique_decoding_radius_and_all_accuse_the_dealer() {
    for (victim_count, is_passed) in [(10, true), (11, false)] {
        let mut first_dealer = None;
        let mut fixture = Fixture::new(move |envelope| {
            let is_dealer =
                envelope.step == STEPS[0] && *first_dealer.get_or_insert(envelope.sender) == envelope.sender;
            let offset = (envelope.receiver.0 + SERVER_COUNT - envelope.sender.0) % SERVER_COUNT;
            if is_dealer && offset <= victim_count { corrupt_body(envelope) } else { Action::Deliver }
        });
        assert!(
            fixture.run_layers().await.values().all(|outcome| outcome.is_ok() == is_passed),
            "{victim_count} victims"
        );
        let accusations = fixture.take_accusations();
        assert!(accusations.values().all(|accused| accused.len() == 1) && (is_passed || accusations.len() == 40));
    }
}

#[tokio::test(start_paused = true)]
async fn dealers_of_wrong_values_are_removed_and_accused() {
    for byzantine_count in [1, 3, 8] {
        let (mut fixture, byzantine) = (
            Fixture::new(|_| Action::Deliver),
            (0..byzantine_count).map(|index| ServerId(SERVER_COUNT / byzantine_count * index + 1)),
        );
        byzantine.clone().for_each(|id| fixture.shares.get_mut(&id).unwrap().get_plane_mut(0, 0)[0] += Fp::ONE);
        fixture.network.set_configuration(move |config| config.is_robust = byzantine_count == 1);
        fixture.assert_success(0..0).await;
        let (accusations, expected) =
            (fixture.take_accusations(), fixture.find_senders(STEPS[0]).intersection(&byzantine.collect()));
        assert!(accusations.len() == 40 && accusations.values().all(|accused| *accused == expected));
        assert!(fixture.find_senders(STEPS[1]).intersection(&expected).is_empty());
    }
}

/// Of 72 members, two attempts of 40 can have only the 8 Byzantine servers in common.
#[tokio::test(start_paused = true)]
async fn no_check_passes_among_servers_that_another_transcript_could_match() {
    for (member_count, is_passed) in [(71, true), (72, false)] {
        let mut fixture = Fixture::new(|_| Action::Deliver);
        fixture.network.set_configuration(move |config| config.member_count = member_count);
        assert!(
            fixture.run_layers().await.values().all(|outcome| outcome.is_ok() == is_passed),
            "{member_count} members"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn robust_layers_outlast_dealers_that_omit_dealings_and_go_silent() {
    for omission_count in [1, 3, 12] {
        let mut fixture =
            Fixture::new_robust(move |envelope| match (envelope.sender.0.checked_sub(32), envelope.step) {
                (Some(index), Step::Input)
                    if (1 + index..1 + index + omission_count).contains(&envelope.receiver.0) =>
                {
                    Action::Drop
                }
                (Some(_), Step::DegreeCheck) => Action::Silence,
                _ => Action::Deliver,
            });
        fixture.assert_success(0..0).await;
    }
}

/// Servers 32 to 39 omit their dealings to servers 1 to 8, deny the dealings of servers 9 to 20, and send no share of
/// the check. The product cannot do without both groups of dealers, and their reports look alike.
#[tokio::test(start_paused = true)]
async fn leader_settles_omitted_and_denied_dealings_by_relaying_them() {
    for answers_relays in [false, true] {
        let mut is_product = false;
        let mut fixture = Fixture::new_robust(move |envelope| {
            is_product |= envelope.step == STEPS[1];
            match envelope.step {
                _ if envelope.sender.0 < 32 || !is_product => Action::Deliver,
                Step::Powers if (1..9).contains(&envelope.receiver.0) => Action::Drop,
                Step::Report => {
                    let mut report: decision::Report = decode(&envelope.payload.split_off(HEADER_BYTES)).unwrap();
                    let denied_count = if envelope.sender.0 < 36 { 6 } else { 12 };
                    report.dealers = report.dealers.difference(&collect_servers(9..9 + denied_count));
                    envelope.payload.extend(encode(&report));
                    Action::Deliver
                }
                Step::Relay if !answers_relays => Action::Drop,
                Step::DegreeCheck => Action::Silence,
                _ => Action::Deliver,
            }
        });
        fixture.assert_honest_success().await;
        assert!(collect_servers(0..9).is_subset(&fixture.find_senders(Step::Relay)));
    }
}

#[tokio::test(start_paused = true)]
async fn robust_layer_continues_without_the_dealers_of_wrong_shares() {
    for (victims, check_action) in [(1..2, Action::Deliver), (1..9, Action::Drop), (0..32, Action::Deliver)] {
        let mut fixture = Fixture::new_robust(move |envelope| match (envelope.sender.0, envelope.step) {
            (32..36, Step::Input) | (36.., Step::Powers) if victims.contains(&envelope.receiver.0) => {
                corrupt_body(envelope)
            }
            (32.., Step::DegreeCheck) => check_action,
            _ => Action::Deliver,
        });
        fixture.assert_honest_success().await;
    }
}

#[tokio::test(start_paused = true)]
async fn reserves_replace_dealers_that_omit_one_dealing_each_and_go_silent() {
    let mut fixture = Fixture::new(|envelope| match envelope.step {
        Step::Input if envelope.sender.0 % 5 == 4 && envelope.receiver.0 + 1 == envelope.sender.0 => Action::Drop,
        Step::DegreeCheck if envelope.sender.0 % 5 == 4 => Action::Silence,
        _ => Action::Deliver,
    });
    let outcomes = fixture.run_layers().await;
    assert!(outcomes.values().filter(|&outcome| *outcome == Ok([true; 2])).count() >= 30, "{outcomes:?}");
}

/// A wrong share of the check makes the leader decide again, but it confirms its first decision to servers 1 to 9.
#[tokio::test(start_paused = true)]
async fn confirmed_and_repeated_decisions_cannot_both_yield_results() {
    let mut informed = ServerSet::default();
    let mut network =
        Fixture::new_robust(move |envelope| match (envelope.sender.0, envelope.receiver.0, envelope.step) {
            (39, 0, Step::DegreeCheck) => corrupt_body(envelope),
            (0, 1..10, Step::Decision) if !informed.insert(envelope.receiver) => {
                envelope.payload.splice(HEADER_BYTES.., encode(&None::<()>));
                Action::Deliver
            }
            _ => Action::Deliver,
        })
        .network;
    let protocol = async |session: &mut Session<_>| {
        run_layer(session, STEPS[0], [Request::randomize(SHAPE, LANES)]).await.map(|_| session.get_transcript())
    };
    let transcripts = network.run_attempt(&collect_servers(0..SERVER_COUNT), ServerId(0), THRESHOLD, protocol).await;
    assert!(
        transcripts.iter().all(|(id, transcript)| transcript.is_err() == (1..10).contains(&id.0)),
        "{transcripts:?}"
    );
}

/// The leader alters the answers that it forwards. A complaint would let it decrypt the true ones.
#[tokio::test(start_paused = true)]
async fn receiver_reveals_no_key_for_an_answer_that_the_dealer_has_not_signed() {
    let answer_count = Arc::new(AtomicUsize::new(0));
    let counter = answer_count.clone();
    let mut fixture =
        Fixture::new_robust(move |envelope| match (envelope.step, decode(&envelope.payload[HEADER_BYTES..])) {
            (Step::Powers, _) if (envelope.sender.0 + 1) % 4 == envelope.receiver.0 % 4 => Action::Drop,
            (Step::Relay, Ok(RelayMessage::ForwardedAnswer { .. })) => {
                counter.fetch_add(1, Ordering::Relaxed);
                corrupt_body(envelope)
            }
            (Step::Relay, Ok(RelayMessage::Complaint { .. })) => panic!("server {} revealed a key", envelope.sender),
            _ => Action::Deliver,
        });
    fixture.run_layers().await;
    assert!(answer_count.load(Ordering::Relaxed) > 0);
}

#[tokio::test(start_paused = true)]
async fn single_victim_proves_a_wrong_dealing_to_all_and_a_false_victim_frames_nobody() {
    let mut fixture = Fixture::new_robust(|envelope| match (envelope.sender.0, envelope.receiver.0, envelope.step) {
        (39, 20, Step::Input) | (38, _, Step::DegreeCheck | Step::Digests) => corrupt_body(envelope),
        // The proof of this victim no longer has the signature of its dealer.
        (36, 37, Step::Input) | (37, _, Step::Proofs) => corrupt_body(envelope),
        _ => Action::Deliver,
    });
    assert!(fixture.run_layers().await.values().all(Result::is_ok));
    let accusations = fixture.take_accusations();
    assert!((0..36).all(|id| accusations[&ServerId(id)] == collect_servers(39..40)), "{accusations:?}");
}

/// Computes the rank of the masks' weights if the leader gives each group of `group_size` honest servers its own coin.
#[test]
fn masks_hide_the_check_under_any_number_of_coins() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for (lanes, source_degree) in [(1, THRESHOLD), (1, 2 * THRESHOLD), (LANES, 2 * (THRESHOLD + LANES - 1))] {
        let source = Shared::new(Layout::new([1; 3], 1, source_degree), collect_servers(0..SERVER_COUNT), None);
        let part = Request::transpose(source, lanes)
            .defer_value_check()
            .describe_part(&collect_servers(0..SERVER_COUNT), THRESHOLD);
        let honest_dealer_count = part.min_dealer_count - THRESHOLD;
        let mask_count =
            honest_dealer_count * (describe_masks(&[part], SERVER_COUNT.into(), THRESHOLD, 1).sharing_count - 1);
        for group_size in 1..=lanes {
            // Each mask has `lanes` coefficients that the Byzantine servers do not know.
            let mut rows: Vec<Vec<Fp>> = Vec::new();
            for group in
                Vec::from_iter(1..=32).chunks(group_size).flat_map(|group| [group; crate::coin::CHALLENGE_COUNT])
            {
                let weights = Vec::from_iter((0..mask_count).map(|_| Fp::random(&mut rng)));
                let get_entry =
                    |point, index: usize| weights[index / lanes] * Fp::new(point).pow((index % lanes) as u64);
                rows.extend(
                    group
                        .iter()
                        .map(|&point| Vec::from_iter((0..mask_count * lanes).map(|index| get_entry(point, index)))),
                );
            }
            while let Some(pivot_row) = rows.pop() {
                let pivot = pivot_row.iter().position(|&entry| entry != Fp::ZERO);
                let pivot = pivot
                    .unwrap_or_else(|| panic!("openings are dependent with {lanes} lanes in groups of {group_size}"));
                let inverse = pivot_row[pivot].inverse().unwrap();
                for row in &mut rows {
                    let factor = -row[pivot] * inverse;
                    qpost_field::add_scaled(row, factor, &pivot_row);
                }
            }
        }
    }
}
