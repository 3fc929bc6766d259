//! A simulated validator that equivocates, lies and sends malformed messages.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_net::Traffic;
use qpost_protocol::certificate::VoteKind;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::Environment;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use super::cluster::{ProgramError, start_mesh};
use super::fixtures::{Block, World, compute_value_id, create_certificate, create_config, create_validator_set};
use crate::wire::{Content, Decision, Message, Proposal, VOTE_KINDS, Vote};

fn create_block(world: &Mutex<World>, height: u64, nonce: u64) -> Vec<u8> {
    let parent_id = world.lock().certificates.get(&(height - 1)).map_or([0; 32], |parent| parent.value_id);
    encode(&Block { height, parent_id, nonce, ..Block::default() })
}

pub async fn run_byzantine_server(
    environment: Environment,
    id: u16,
    server_count: u16,
    byzantine_ids: &[u16],
    world: Arc<Mutex<World>>,
) -> Result<(), ProgramError> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let handler = move |from, payload| _ = sender.send((from, payload));
    let mesh = start_mesh(&environment, id, server_count, Traffic::default(), handler).await?;
    let (config, mut rng) = (create_config(id), environment.entropy.create_rng());
    let send_message = |to, message: &Message| mesh.send(to, 0, encode(message).into());
    let mut visited_rounds = BTreeSet::new();
    while let Some((from, payload)) = receiver.recv().await {
        match decode(&payload) {
            _ if byzantine_ids.contains(&from.0) => {}
            Ok(Message::Vote(vote)) if visited_rounds.insert((vote.height, vote.round)) => {
                let (height, round) = (vote.height, vote.round);
                for to in (0..server_count).filter(|&other| other != id).map(ServerId) {
                    // Proposes early for the following rounds too, since their first vote comes after a timeout.
                    for (height, round) in [(height, round), (height, round + 1)] {
                        let mut value_ids = vec![vote.value_id, vote.value_id, None, Some(rng.random())];
                        if create_validator_set(height, server_count).select_proposer(round).0 == id {
                            let block = create_block(&world, height, u64::MAX - rng.random_range(0..2));
                            value_ids = vec![Some(compute_value_id(&block))];
                            let proposal = Proposal::sign_proposal(&config, height, round, None, block.into());
                            send_message(to, &Message::Proposal(proposal, ServerSet::default()));
                        }
                        for kind in VOTE_KINDS {
                            let value_id = *value_ids.choose(&mut rng).unwrap();
                            send_message(to, &Message::Vote(Vote::sign_vote(&config, height, round, kind, value_id)));
                        }
                    }
                    let distant = Vote::sign_vote(&config, height, u32::MAX, VoteKind::Prevote, None);
                    let mut altered = payload.to_vec();
                    altered.truncate(rng.random_range(0..payload.len()));
                    altered.push(rng.random());
                    mesh.send(to, 0, altered.into());
                    send_message(to, &Message::Vote(distant));
                    send_message(to, &Message::Request { height: rng.random_range(0..=height), summaries: vec![] });
                    if rng.random_bool(0.2) {
                        send_message(to, &Message::Height(u64::MAX));
                        send_message(to, &Message::Vote(Vote { height: u64::MAX, ..distant }));
                    }
                }
            }
            Ok(Message::Query) => {
                let forged = Vote::sign_vote(&config, 1_000_000, 0, VoteKind::Prevote, None);
                send_message(from, &Message::Report { height: u64::MAX, last_vote: Some(forged) });
            }
            Ok(Message::Request { height, .. }) => {
                let block = create_block(&world, height + 1, 0);
                let signers = vec![id; server_count.into()];
                let forged = create_certificate(VoteKind::Precommit, height + 1, compute_value_id(&block), &signers);
                let certificate = world.lock().certificates.get(&(height + 1)).cloned().unwrap_or(forged);
                let content = match rng.random_range(0..3) {
                    0 => Content::Decisions(vec![Decision { certificate, block: block.into() }]),
                    1 => Content::Snapshot(block.into()),
                    _ => continue,
                };
                send_message(from, &Message::Reply { height: u64::MAX, content });
            }
            _ => {}
        }
    }
    Ok(())
}
