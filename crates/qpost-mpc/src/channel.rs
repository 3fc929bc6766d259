//! The transport that a session runs on.

use bytes::Bytes;
use qpost_protocol::{ServerId, ServerSet};

/// The authenticated, confidential messages of one attempt.
pub trait Channel: Send {
    /// Queues `payload` for server `to` without blocking. `step` is for byte accounting and fault
    /// injection; the receiver is not told it.
    fn send(&self, to: ServerId, step: Step, payload: Vec<u8>);

    /// Like [`Self::send`], for a dealing of a layer. Later messages may overtake it.
    fn send_dealing(&self, to: ServerId, step: Step, payload: Vec<u8>) {
        self.send(to, step, payload);
    }

    /// Discards the dealings that are still queued. None arrives after a message that is sent later.
    fn cancel_dealings(&self) {}

    /// Requests the messages that server `from` has sent and that have not arrived, on another path than the direct one.
    fn pull(&self, from: ServerId);

    /// Tests whether `servers` still run. By default, the transport cannot.
    fn probe_servers(&self, _servers: &ServerSet) {}

    /// Returns whether `server` has sent nothing since the latest such test started.
    fn is_probe_unanswered(&self, _server: ServerId) -> bool {
        false
    }

    /// Returns the connected servers that have sent nothing since they failed such a test.
    fn get_unresponsive_servers(&self) -> ServerSet {
        ServerSet::default()
    }

    /// Returns whether this server's link has been busy since the previous call. Awaited messages are then probably queued.
    fn is_congested(&mut self) -> bool;

    /// Waits for the next event. The future must be cancel-safe.
    fn receive(&mut self) -> impl Future<Output = Event> + Send;

    /// Returns the hooks of the privacy tests.
    #[cfg(feature = "lab")]
    fn get_interceptor(&self) -> &dyn crate::lab::Interceptor {
        &()
    }
}

/// An input from a [`Channel`].
pub enum Event {
    /// A server sent a payload.
    Message(ServerId, Bytes),
    /// The connection to a server closed.
    Disconnected(ServerId),
}

macro_rules! define_steps {
    ($($(#[$attribute:meta])* $variant:ident = $name:literal,)*) => {
        /// The protocol step that a message belongs to.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Step {
            $($(#[$attribute])* $variant,)*
        }

        impl Step {
            /// Every step, in the order of its discriminant.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the name of the step in metrics and reports.
            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

define_steps! {
    /// Reshares the clients' cells into the grid, the first stage's permutations and the positions.
    Input = "input",
    /// Deals every holder's shares of the clients' sharings, after a nonzero syndrome.
    InputShares = "input_shares",
    /// Tells late servers which dealers lack which clients' sharings.
    InputFlags = "input_flags",
    /// Tests whether the dealers hold the same sharing of each client.
    InputNonces = "input_nonces",
    /// Opens syndromes of the clients' sharings, to find inconsistent ones.
    InputSyndromes = "input_syndromes",
    /// Opens the errors of a dealer's shares of the clients' sharings to that dealer.
    InputErrors = "input_errors",
    /// Broadcasts the cells' identifiers, which are parts of the public nonces.
    CellIds = "cell_ids",
    /// Opens the constraints on the addresses.
    Validation = "validation",
    /// Reshares the first stage's permutations and the positions, with zeros for invalid cells.
    Discard = "discard",
    /// Deals the permutation keys, and reshares a basis of their powers.
    Powers = "powers",
    /// Opens the power sums of the permutation keys.
    PowerSums = "power_sums",
    /// Reshares all powers into the layout of the permutation matrices, and their sums.
    Permutations = "permutations",
    /// Reshares the first stage's permutations, so that their inverses can be applied.
    Inversion = "inversion",
    /// Reshares the position to which each slot moves.
    Positions = "positions",
    /// Reshares the ciphertexts after the first permutation, the addresses and entries with their positions, the compressed
    /// constraints and the second stage's permutations.
    FirstStage = "first_stage",
    /// Reshares the addresses of a round that 0.1.0 has sealed, after the second permutation.
    SecondStage = "second_stage",
    /// Reshares the addresses and the previous mailboxes to the layout of the delivery.
    Addresses = "addresses",
    /// Reshares the ciphertexts after the second permutation, the entries and the updated mailboxes.
    Results = "results",
    /// Reshares the compressed factors and results of products, and after a failure what each dealer has dealt.
    ProductCheck = "product_check",
    /// Opens the error of those products, and after a failure that of each dealer.
    ProductErrors = "product_errors",
    /// Reshares the tags of a commit, unless they share the layer of the product check.
    Tags = "tags",
    /// Reshares the results of a commit and their tags from fewer holders than a dealer quorum.
    Recovery = "recovery",
    /// Sends shares of the new rows of the dropbox, after the commit.
    Rows = "rows",
    /// Deals and opens a public vector of one server: the headers of fetches.
    Broadcast = "broadcast",
    /// Reshares the selectors of short windows, and the digits of long ones.
    PollSelectors = "poll_selectors",
    /// Reshares the products of those digits, and random combinations of the clients' sharings.
    PollProducts = "poll_products",
    /// Opens the difference of those combinations from the same combinations of the selectors.
    PollValueCheck = "poll_value_check",
    /// Reshares the products to the lanes of the polled columns.
    PollLongSelectors = "poll_long_selectors",
    /// Endorses the one transcript under which a round's fetches are answered.
    PollEndorsement = "poll_endorsement",
    /// Tells the leader which dealings arrived.
    Report = "report",
    /// Carries a missing dealing through the leader, in a robust session.
    Relay = "dealing_relay",
    /// Announces a layer's dealers, receivers and coin.
    Decision = "decision",
    /// Opens a layer's masked degree check and its syndromes.
    DegreeCheck = "degree_check",
    /// Endorses a robust layer's first decision, which the leader has confirmed.
    Confirmation = "confirmation",
    /// Sends masked digests of each dealer's dealings to a server whose share of an opening is wrong.
    Digests = "digests",
    /// Shows all servers a signed dealing that is off its polynomial, in a robust session.
    Proofs = "proofs",
    /// Opens syndromes that locate the dealers of wrong values.
    DealerSyndromes = "dealer_syndromes",
    /// Announces that the sender has left the attempt, or votes to end it.
    Abort = "abort",
}
