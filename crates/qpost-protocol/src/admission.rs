//! The signature chain from the organizer's offline key to the keys of each server and client.
//!
//! The organizer signs a grant that names a one-time key, and passes the grant and that key to the
//! invitee. The invitee generates its own keys and signs them with the one-time key. The ledger
//! accepts one admission per identifier.

use serde::{Deserialize, Serialize};

use crate::announcers::Announcers;
use crate::chain::{Checkpoint, SignerSet};
use crate::incarnation::IncarnationChange;
use crate::keys::{ExchangeKey, NetworkId, Secret, Signable, Signed, SigningKey, VerifyingKey};
use crate::parameters::Parameters;
use crate::rendezvous::Rendezvous;
use crate::revocation::{RevocationPermit, Target};
use crate::{ClientId, Round, ServerId};

/// The size limit of a client name, an operator name and a server address.
pub const MAX_NAME_BYTES: usize = 128;

/// The organizer's permission for one server or client to join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant<Id> {
    /// The identifier that the invitee gets.
    pub id: Id,
    /// A client's name, or the name of a server's operator.
    pub name: String,
    /// The public half of the invitation's one-time key.
    pub invitation_key: VerifyingKey,
    /// The Unix time after which the ledger refuses the admission.
    pub expiry_unix_millis: u64,
}

impl Signable for Grant<ServerId> {
    const DOMAIN: &'static str = "server grant";
}

impl Signable for Grant<ClientId> {
    const DOMAIN: &'static str = "client grant";
}

/// The address and the transport key of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// `host:port`.
    pub address: String,
    /// The static key of the server's encrypted connections.
    pub transport_key: ExchangeKey,
}

/// What the organizer passes to an invitee. Whoever holds it can join once.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation<Id> {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The permission to join.
    pub grant: Signed<Grant<Id>>,
    /// The seed of the one-time key.
    pub invitation_seed: Secret,
    /// The privacy threshold below which the invitee accepts no epoch.
    pub min_threshold: usize,
    /// The latest element of the chain of signer sets that the organizer has verified.
    pub checkpoint: Option<Checkpoint>,
    /// Servers to contact first, and then the rendezvous names. It is empty before the network is founded.
    pub bootstrap: Vec<Endpoint>,
    /// The grants of a client's further mailboxes. They follow `grant` in identifier, and have its name and one-time key.
    /// A token carries them after the other fields.
    #[serde(skip, default = "Vec::new")]
    pub extra_grants: Vec<Signed<Grant<Id>>>,
    /// Only a restart with a higher first lineage can follow this invitation, and so lower `min_threshold`. It follows
    /// `extra_grants` in a client's token, unless a release up to 0.3.0 has signed that.
    #[serde(skip)]
    pub max_earlier_lineage: Option<crate::lineage::Lineage>,
}

impl<Id: Clone> Invitation<Id> {
    /// Binds the invitee's public `keys` to the grant.
    pub fn admit_keys<Keys: Signable>(&self, keys: Keys) -> Admission<Id, Keys> {
        let keys = SigningKey::from_seed(&self.invitation_seed).sign_value(self.network, keys);
        Admission { grant: self.grant.clone(), keys }
    }
}

/// The public keys of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerKeys {
    /// Where the server listens.
    pub endpoint: Endpoint,
    /// Verifies the server's votes and transactions.
    pub verifying_key: VerifyingKey,
    /// The epoch key that applies until the server announces another.
    pub first_epoch_key: ExchangeKey,
    /// A founder's key in the first signer set.
    pub first_chain_key: VerifyingKey,
}

impl Signable for ServerKeys {
    const DOMAIN: &'static str = "server keys";
}

/// A server's next epoch key. It also shows that the server was running in `round`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyAnnouncement {
    /// The server, whose signing key signs this.
    pub server: ServerId,
    /// The round of the announcement. The ledger accepts only recent ones, in increasing order.
    pub round: Round,
    /// The key for the epochs that start after the ledger records this.
    pub epoch_key: ExchangeKey,
    /// Whether the server lacks the private half of its key in the current epoch.
    pub is_current_key_lost: bool,
    /// `Some` if the ledger has not recorded the server's incarnation.
    pub incarnation_change: Option<Box<IncarnationChange>>,
}

impl Signable for KeyAnnouncement {
    const DOMAIN: &'static str = "key announcement";
}

/// A member's notice that it is about to stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    /// The server, whose signing key signs this.
    pub server: ServerId,
    /// The round of the notice. The ledger accepts only recent ones, in increasing order.
    pub round: Round,
}

impl Signable for Departure {
    const DOMAIN: &'static str = "departure";
}

/// The public keys of a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientKeys {
    /// The static key of the client's encrypted connections.
    pub transport_key: ExchangeKey,
    /// The key from which servers derive their link keys with the client.
    pub link_key: ExchangeKey,
    /// The key of end-to-end encryption. Servers do not interpret it.
    pub message_key: [u8; 32],
}

impl Signable for ClientKeys {
    const DOMAIN: &'static str = "client keys";
}

/// A grant and the public keys that its invitee bound to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission<Id, Keys> {
    /// Signed by the organizer.
    pub grant: Signed<Grant<Id>>,
    /// Signed by the grant's one-time key.
    pub keys: Signed<Keys>,
}

/// The admission of a server.
pub type ServerAdmission = Admission<ServerId, ServerKeys>;

/// The admission of a client.
pub type ClientAdmission = Admission<ClientId, ClientKeys>;

impl<Id: Copy, Keys: Signable> Admission<Id, Keys>
where
    Grant<Id>: Signable,
{
    /// Returns the admitted identifier.
    pub fn get_id(&self) -> Id {
        self.grant.value.id
    }

    /// Returns whether both signatures are valid in `network`.
    pub fn is_authentic(&self, network: NetworkId) -> bool {
        self.grant.is_signed_by(network, &network) && self.keys.is_signed_by(network, &self.grant.value.invitation_key)
    }
}

/// The first state of the ledger. The organizer verifies each admission before signing it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The first parameters.
    pub parameters: Signed<Parameters>,
    /// The founding servers.
    pub servers: Vec<ServerAdmission>,
    /// The first signer set: the `first_chain_key` of each of `servers`.
    pub signers: Signed<SignerSet>,
    /// The clients that were admitted before the start.
    pub clients: Vec<ClientAdmission>,
    /// The dropbox rows that the founding servers already store. It is 0 for a new network.
    pub row_count: u64,
}

impl Signable for Genesis {
    /// Releases up to 0.3.0 signed "genesis", and such a network starts under their rules.
    const DOMAIN: &'static str = "genesis 4";
}

/// An instruction of the organizer to a running network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Removes the server with this identifier permanently. Only 0.1.0 signs it.
    RevokeServer(ServerId),
    /// Removes the client with this identifier permanently. Only 0.1.0 signs it.
    RevokeClient(ClientId),
    /// Replaces the parameters. Only `min_threshold`, `threshold_serial`, `epoch_rounds`,
    /// `retention_rounds` and `storage_budget_bytes` may differ, `client_capacity` may rise, and `serial` must increase.
    SetParameters(Signed<Parameters>),
    /// Reserves the index of the restarts of 0.1.0 and 0.2.0.
    V2Restart(RetiredOrder),
    /// Removes a server permanently, or prevents it from joining.
    RevokeServerGrant(Target<ServerId>),
    /// Does the same for a client. With a permit, the permit's key signs the order instead of the organizer.
    RevokeClientGrant(Target<ClientId>, Option<Signed<RevocationPermit>>),
    /// Ends the permit of an online key.
    RevokeOnlineKey(VerifyingKey),
    /// Reserves the index of the restarts of 0.3.0.
    V3Restart(RetiredOrder),
    /// Ends the permit of every online key that is not registered with this Unix time in milliseconds or a later one.
    RevokeOnlineKeysBefore(u64),
    /// States the Unix time in milliseconds at which the organizer issued an online key.
    RegisterOnlineKey(VerifyingKey, u64),
    /// Refuses every server whose grant has this invitation key, and removes those that are members.
    RevokeOperatorKey(VerifyingKey),
    /// Ends the invitation that has this key, like its expiry. Whoever has joined with it stays admitted.
    RevokeInvitation(VerifyingKey),
    /// Has the effect of an order by a revoked online key that was issued at this Unix time in milliseconds.
    SuspendClient(Target<ClientId>, u64),
    /// Voids the client's revocations by the online keys that were issued before this Unix time in milliseconds.
    ReinstateClient(Target<ClientId>, u64),
    /// States that the grants with this invitation key are slots. An unused one then admits a server without its assignment.
    RegisterOperatorKey(VerifyingKey),
    /// Replaces the rendezvous names, unless the ledger has later ones.
    SetRendezvous(Box<Signed<Rendezvous>>),
    /// Admits a further mailbox of a client that has joined.
    AddMailbox(Box<ClientAdmission>),
    /// Replaces the announcers, unless the ledger has a later list.
    SetAnnouncers(Box<Signed<Announcers>>),
}

/// The content of an [`Order`] that no longer decodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetiredOrder {}

impl Signable for Order {
    const DOMAIN: &'static str = "order";
}
