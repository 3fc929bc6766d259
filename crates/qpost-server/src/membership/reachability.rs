//! Whether other servers can dial this one.
//!
//! A server with a closed port still connects to the mesh, by dialing. But no client reaches it, and no other such
//! server does, so a few of them stop the rounds. It therefore does not join, and withdraws if its port closes later.

use std::time::Duration;

use futures::StreamExt;
use qpost_net::connect;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::delegation::ServerCredential;
use qpost_protocol::query::Query;
use qpost_protocol::wire::Hello;
use tokio::time::timeout;

use super::presence::INTRODUCTION_TIMEOUT;
use crate::context::Context;

/// What the operator of an unreachable server should do. It ends that server's waiting reason.
pub const REACHABILITY_ACTION: &str = "check the firewall, the port forwarding, the DNS record and listen_address";
/// The equal answers that end a test before a join.
pub const JOIN_ANSWER_COUNT: usize = 3;
/// The same for a member. It withdraws only without any positive answer, which a coalition of 20% causes with
/// probability 0.2^6 per test.
pub const MEMBER_ANSWER_COUNT: usize = 6;
const CONCURRENT_REQUESTS: usize = 8;
const TEST_TIMEOUT: Duration = INTRODUCTION_TIMEOUT.saturating_mul(2);

/// The answers of the servers that were asked to dial this one.
#[derive(Clone, Copy, Default)]
pub struct Reachability {
    pub success_count: usize,
    pub failure_count: usize,
}

impl Reachability {
    /// Returns the majority's answer, or `None` if no server answered.
    pub fn is_reachable(self) -> Option<bool> {
        (self.success_count + self.failure_count > 0).then_some(self.success_count > self.failure_count)
    }

    pub fn describe_failure(self, address: &str) -> String {
        format!(
            "{} of {} servers cannot connect to {address}; {REACHABILITY_ACTION}",
            self.failure_count,
            self.success_count + self.failure_count
        )
    }
}

async fn request_dial_back(context: &Context, credential: &ServerCredential, peer: Endpoint) -> Option<bool> {
    let hello = encode(&Hello::Query(Query::DialBack(Box::new(credential.clone()))));
    let credentials = context.identity.get_credentials();
    let connection = connect(&context.environment, &credentials, &peer, &hello, &context.traffic).await.ok()?;
    let (_sender, mut receiver) = connection.split();
    decode(&receiver.receive_frame(size_of::<bool>()).await.ok()?).ok()
}

/// Asks `peers` to dial this server, until `answer_count` of them have given the same answer.
pub async fn test_reachability(context: &Context, peers: Vec<Endpoint>, answer_count: usize) -> Reachability {
    test_credential_reachability(context, &context.identity.build_credential(), peers, answer_count).await
}

/// Does the same for the address in `credential`, which has this server's keys.
pub async fn test_credential_reachability(
    context: &Context,
    credential: &ServerCredential,
    peers: Vec<Endpoint>,
    answer_count: usize,
) -> Reachability {
    let requests = futures::stream::iter(peers).map(|peer| request_dial_back(context, credential, peer));
    let (mut answers, mut result) = (requests.buffer_unordered(CONCURRENT_REQUESTS), Reachability::default());
    let count_answers = async {
        while result.success_count.max(result.failure_count) < answer_count
            && let Some(answer) = answers.next().await
        {
            result.success_count += usize::from(answer == Some(true));
            result.failure_count += usize::from(answer == Some(false));
        }
    };
    _ = timeout(TEST_TIMEOUT, count_answers).await;
    result
}
