//! The arguments of `qpost network`.

use std::num::NonZeroU8;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand};
use qpost_admin::ParameterChanges;

use crate::arguments::parse_seconds;
use crate::commands::passphrase::ProtectionArgs;

#[derive(Subcommand)]
pub enum NetworkCommand {
    /// Generate the organizer's key
    Create {
        #[command(flatten)]
        directory: DirectoryArgs,
        #[command(flatten)]
        protection: ProtectionArgs,
    },
    /// Set, change or remove the passphrase of the organizer's key
    ///
    /// The new one comes from QPOST_NEW_PASSPHRASE, from the file that QPOST_NEW_PASSPHRASE_FILE names, or from a prompt.
    Passphrase {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// Remove the passphrase
        #[arg(long)]
        remove: bool,
    },
    /// Sign a grant with which an operator runs, replaces and re-addresses its own servers
    InviteOperator {
        #[command(flatten)]
        signing: SigningArgs,
        /// The person or organization that controls the servers
        #[arg(long, value_name = "NAME")]
        operator: String,
        /// The total of servers that the grant allows at a time, at most 20% of the network
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
        servers: u16,
    },
    /// Sign a grant for every new or grown operator in a CSV file with a column "servers"
    InviteOperators {
        #[command(flatten)]
        signing: SigningArgs,
        #[command(flatten)]
        sheet: SheetArgs,
        /// The title of the column that holds the names
        #[arg(long, value_name = "TITLE", default_value = "operator")]
        column: String,
    },
    /// Invite one server, once
    InviteServer {
        #[command(flatten)]
        invitation: InvitationArgs,
        /// The person or organization that controls the server; none may have more than 20%
        #[arg(long, value_name = "NAME")]
        operator: String,
    },
    /// Verify the founding servers' admissions and sign the genesis
    Found(FoundArgs),
    /// Write the genesis again
    ExportGenesis(SigningArgs),
    /// Record servers that joined after the founding
    ConfirmServer {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// The servers' admission files
        #[arg(required = true, value_name = "ADMISSION")]
        admissions: Vec<String>,
    },
    /// Invite one client
    InviteClient {
        #[command(flatten)]
        invitation: InvitationArgs,
        /// The name under which others address the client
        #[arg(long)]
        name: String,
        /// The client's mailboxes; each multiplies its reading rate and its traffic
        #[arg(long, value_name = "M", default_value = "1")]
        mailboxes: NonZeroU8,
    },
    /// Sign an order that gives a client more mailboxes, without a new identity
    AddMailboxes {
        #[command(flatten)]
        signing: SigningArgs,
        /// The client's new total; each multiplies its reading rate and its traffic, and the number cannot fall
        #[arg(long, value_name = "M")]
        mailboxes: NonZeroU8,
        /// The token that `qpost client request-mailboxes` prints: the text itself, a file, or - for standard input
        request: String,
    },
    /// Invite every new client in a CSV file, or none if a row is invalid
    InviteClients {
        #[command(flatten)]
        invitation: InvitationArgs,
        #[command(flatten)]
        sheet: SheetArgs,
        /// The title of the column that holds the names
        #[arg(long, value_name = "TITLE", default_value = "name")]
        column: String,
        /// Also replace the expired invitations of the rows that have not joined; run `import-members` first
        #[arg(long)]
        renew_expired: bool,
    },
    /// Replace an unused invitation that was lost or has expired, and sign the order that ends it, as FILE.order beside --output
    Reissue {
        #[command(flatten)]
        invitation: InvitationArgs,
        #[command(flatten)]
        target: TargetArgs,
    },
    /// Sign an order that removes servers, operators or clients permanently; each option may be repeated
    Revoke {
        #[command(flatten)]
        signing: SigningArgs,
        #[command(flatten)]
        targets: RevokeArgs,
    },
    /// Sign an order that admits suspended clients again: those that only a revoked key of `authorize-revoker` has revoked
    Reinstate {
        #[command(flatten)]
        signing: SigningArgs,
        /// The name of a client; it may be repeated
        #[arg(long, value_name = "NAME", required = true)]
        client: Vec<String>,
    },
    /// Generate a key for an online machine that can revoke clients, and nothing else
    AuthorizeRevoker {
        #[command(flatten)]
        signing: SigningArgs,
        /// The days after which the key expires
        #[arg(long, value_name = "DAYS", default_value_t = 365, value_parser = clap::value_parser!(u16).range(1..))]
        valid_days: u16,
        /// The most mailboxes that the key can revoke
        #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
        limit: u32,
    },
    /// Revoke clients at once, with the key of `authorize-revoker`
    RevokeOnline {
        /// The revocation key: the token, a file that holds it, or - for standard input
        key: String,
        /// The name of a client; it may be repeated
        #[arg(long, value_name = "NAME", required = true)]
        client: Vec<String>,
        /// A members file of `network status`, in case all servers that the key lists have left
        #[arg(long, value_name = "FILE")]
        members: Option<PathBuf>,
    },
    /// Sign an order that changes parameters
    SetParameters {
        #[command(flatten)]
        signing: SigningArgs,
        #[command(flatten)]
        changes: ChangeArgs,
    },
    /// Sign an order that replaces the rendezvous names, by which a client finds the network once its servers have left
    ///
    /// Keep each name's DNS records pointing to current servers that listen on its port. `network list` shows the names.
    SetRendezvous {
        #[command(flatten)]
        signing: SigningArgs,
        /// All names, at most 8
        #[arg(value_name = "HOST:PORT", required_unless_present = "clear", conflicts_with = "clear")]
        names: Vec<String>,
        /// Remove all names
        #[arg(long)]
        clear: bool,
    },
    /// Sign an order that replaces the clients that may write to everybody with `qpost announce`
    ///
    /// The text, the writer and the time of an announcement are public.
    SetAnnouncers {
        #[command(flatten)]
        signing: SigningArgs,
        /// All announcers, at most 3
        #[arg(value_name = "NAME", required_unless_present = "clear", conflicts_with = "clear")]
        names: Vec<String>,
        /// Remove all announcers
        #[arg(long)]
        clear: bool,
    },
    /// Restart a network that has lost too many servers or shares
    #[command(subcommand)]
    Restart(super::restart::RestartCommand),
    /// Submit a signed order to the servers; this needs no key
    Submit {
        /// The order file, or - for standard input
        order: String,
        /// A members file of `network status`, in case all servers that the order lists have left
        #[arg(long, value_name = "FILE")]
        members: Option<PathBuf>,
    },
    /// Sign a credential with which an online machine can show the network's status
    AuthorizeMonitor {
        #[command(flatten)]
        signing: SigningArgs,
        /// The days after which the credential expires
        #[arg(long, value_name = "DAYS", default_value_t = 365, value_parser = clap::value_parser!(u16).range(1..))]
        valid_days: u16,
    },
    /// Show live servers, rounds, storage and alerts; this needs no key
    Status {
        #[command(flatten)]
        monitor: MonitorArgs,
        /// Print JSON
        #[arg(long)]
        json: bool,
        /// Exit with status 1 unless the network accepts and delivers mail
        #[arg(long)]
        check: bool,
    },
    /// Serve the status, with plots, as a web page on loopback; this needs no key
    StatusPage {
        #[command(flatten)]
        monitor: MonitorArgs,
        /// The port on 127.0.0.1; 0 selects a free one
        #[arg(long, value_name = "PORT", default_value_t = 0)]
        port: u16,
    },
    /// Record the current servers, who has joined, and which revocations are in effect
    ImportMembers {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// The members file of `network status`, or - for standard input
        members: String,
    },
    /// Show the parameters, the rendezvous names and all invitations
    List {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
pub struct DirectoryArgs {
    /// The organizer's directory
    #[arg(long)]
    pub dir: PathBuf,
}

#[derive(Args)]
pub struct SigningArgs {
    #[command(flatten)]
    pub directory: DirectoryArgs,
    /// Write to this new file instead of standard output
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
}

#[derive(Args)]
pub struct InvitationArgs {
    #[command(flatten)]
    pub signing: SigningArgs,
    /// The days after which an unused invitation expires
    #[arg(long, value_name = "DAYS", default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    valid_days: u16,
}

impl InvitationArgs {
    pub fn get_lifetime(&self) -> Duration {
        convert_days(self.valid_days)
    }
}

pub fn convert_days(day_count: u16) -> Duration {
    Duration::from_secs(24 * 3600) * day_count.into()
}

#[derive(Args)]
pub struct SheetArgs {
    /// The CSV file, with a header row
    #[arg(long, value_name = "FILE")]
    pub csv: PathBuf,
    /// The file's text encoding if it has no byte order mark, such as windows-1252
    #[arg(long, default_value = "utf-8")]
    pub encoding: String,
}

#[derive(Args)]
pub struct RevokeArgs {
    /// The id of a server or slot, as `network list` shows it
    #[arg(long, value_name = "ID")]
    pub server: Vec<u16>,
    /// The name of an operator, for all of its servers and slots
    #[arg(long, value_name = "NAME")]
    pub operator: Vec<String>,
    /// The name of a client
    #[arg(long, value_name = "NAME")]
    pub client: Vec<String>,
    /// The id of a client, as `network list` shows it
    #[arg(long, value_name = "ID")]
    pub client_id: Vec<u32>,
    /// Revoke every earlier key of `authorize-revoker` and `authorize-monitor`; the clients that they have revoked become suspended
    #[arg(long)]
    pub online_keys: bool,
    /// Make every imported revocation by `revoke-online` permanent; check `network list` first if a key was stolen
    #[arg(long)]
    pub keep_online_revocations: bool,
}

#[derive(Args)]
pub struct MonitorArgs {
    /// The monitoring credential: the token, a file that holds it, or - for standard input
    pub credential: String,
    /// The file that keeps the current membership between runs; it is created if absent
    #[arg(long, value_name = "FILE")]
    pub members: Option<PathBuf>,
}

#[derive(Args)]
pub struct FoundArgs {
    #[command(flatten)]
    pub signing: SigningArgs,
    /// The expected number of clients; the network gets a quarter more mailboxes, and at least 16 more
    #[arg(long, value_name = "M", required_unless_present = "client_capacity", conflicts_with = "client_capacity")]
    pub clients: Option<usize>,
    /// The exact number of mailboxes, which `set-parameters` can raise later
    #[arg(long, value_name = "COUNT")]
    pub client_capacity: Option<usize>,
    /// Has no effect. Scripts for 0.1.0 may pass it.
    #[arg(long, hide = true)]
    min_columns: Option<usize>,
    /// The length of a round, which cannot change later
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    pub round_seconds: Duration,
    /// The founding servers' admission files, at least 10
    #[arg(required = true, value_name = "ADMISSION")]
    pub admissions: Vec<String>,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct TargetArgs {
    /// The id of a server, as `network list` shows it
    #[arg(long, value_name = "ID")]
    pub server: Option<u16>,
    /// The name of a client
    #[arg(long, value_name = "NAME")]
    pub client: Option<String>,
    /// The id of a client, as `network list` shows it
    #[arg(long, value_name = "ID")]
    pub client_id: Option<u32>,
}

#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct ChangeArgs {
    /// The lower bound of the privacy threshold; unless it raises that, it also removes absent members, even sleeping ones
    #[arg(long, value_name = "SERVERS")]
    min_threshold: Option<usize>,
    /// The longest lifetime of an epoch and of its keys
    #[arg(long, value_name = "ROUNDS")]
    epoch_rounds: Option<u64>,
    /// How long the dropbox keeps a message
    #[arg(long, value_name = "ROUNDS")]
    retention_rounds: Option<u64>,
    /// The dropbox size per server at which retention is shortened; below 7 days, submissions are refused instead
    #[arg(long, value_name = "BYTES")]
    storage_budget_bytes: Option<u64>,
    /// The number of mailboxes, which can only rise
    #[arg(long, value_name = "COUNT")]
    client_capacity: Option<usize>,
}

impl From<ChangeArgs> for ParameterChanges {
    fn from(args: ChangeArgs) -> Self {
        let ChangeArgs { min_threshold, epoch_rounds, retention_rounds, storage_budget_bytes, client_capacity } = args;
        Self { min_threshold, epoch_rounds, retention_rounds, storage_budget_bytes, client_capacity }
    }
}
