#![cfg_attr(not(feature = "lab-package"), doc = include_str!("../README.md"))]
#![cfg_attr(feature = "lab-package", doc = "The lab's build of this crate, which has no tests of its own.")]
#![cfg(not(all(feature = "lab-package", any(test, doctest))))]

mod acknowledgements;
pub mod advice;
mod bootstrap;
mod builder;
mod clock;
mod connection;
mod content;
pub mod directory;
mod error;
mod events;
mod fence;
mod gateway;
mod health;
#[cfg(feature = "lab")]
pub mod lab;
mod partial_directory;
mod prepared_rounds;
mod private;
pub mod public_files;
mod query;
mod reinstatements;
mod relay;
mod request_file;
mod request_state;
mod request_state_v1;
mod reserve;
mod restarted_directory;
mod revocations;
mod rounds;
pub mod schedule;
mod session;
mod status;
mod stored_orders;
mod sync;
#[cfg(test)]
mod testing;
mod usage;
mod view;
mod width;

use std::io;
use std::sync::{Arc, OnceLock};

use builder::Builder;
pub use builder::Fetch;
pub use clock::NetworkClock;
pub use content::SlotWriter;
pub use directory::{DIRECTORY_FILE, Directory, encode_directory, encode_directory_files};
pub use error::RoundsError;
pub use events::{CellOffer, EventSender, FetchPlan, RoundEvent};
use parking_lot::Mutex;
pub use prepared_rounds::PreparedRounds;
pub use private::{Cell, PollTargets, Private};
pub use public_files::PublicFiles;
use qpost_field::Fp;
use qpost_keystore::Identity;
use qpost_runtime::{Environment, Rng};
pub use reinstatements::read_reinstatement_time;
pub use request_file::{REQUEST_FILE, RequestFile};
pub use request_state::{MailboxState, RequestState};
pub use request_state_v1::V1RequestState;
pub use reserve::{SpaceReserve, enable_reserve};
pub use restarted_directory::{DirectoryProgress, count_ledger_admissions, is_mailbox_confirmed};
pub use session::RoundTasks;
pub use status::{NetworkStatus, ProblemSource, RunningGuard, StatusReporter};
pub use usage::UsageMeter;
pub use view::{EpochError, View, verify_proof};
pub use width::CANARY_PERIOD;

/// The state of the round loop that outlives a run of its [`RoundTasks`].
pub struct Rounds {
    environment: Environment,
    identity: Arc<Identity>,
    /// A function pointer, which can capture no mail.
    create_dummy_body: fn(&mut Rng) -> Vec<Fp>,
    /// Empty before the first run.
    builder: OnceLock<Arc<Mutex<Builder>>>,
    /// The epoch and the directory.
    pub files: Arc<PublicFiles>,
    /// The state that shapes requests.
    pub request_file: RequestFile,
    /// The estimate of the servers' clock.
    pub clock: Arc<NetworkClock>,
    /// What the user sees.
    pub status: StatusReporter,
    /// The bytes at the sockets.
    pub usage_meter: UsageMeter,
    #[cfg(feature = "lab")]
    hooks: OnceLock<lab::Hooks>,
}

impl Rounds {
    /// Refers to the files of `identity` in `environment`, and changes none. The output of `create_dummy_body` must be
    /// indistinguishable from a real body.
    pub fn open(
        environment: Environment,
        identity: Arc<Identity>,
        create_dummy_body: fn(&mut Rng) -> Vec<Fp>,
    ) -> io::Result<Self> {
        Ok(Self {
            create_dummy_body,
            builder: OnceLock::new(),
            files: Arc::new(PublicFiles::open(&environment, identity.clone())?),
            request_file: RequestFile::new(environment.clone(), identity.storage_key.derive_keys("request file")),
            clock: Arc::new(NetworkClock::new(environment.clock.clone())),
            status: StatusReporter::default(),
            usage_meter: UsageMeter::default(),
            #[cfg(feature = "lab")]
            hooks: OnceLock::new(),
            environment,
            identity,
        })
    }

    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let rounds = self.clone();
        self.environment.run_blocking(move || function(&rounds)).await
    }
}
