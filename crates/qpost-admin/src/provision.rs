//! Creation of a whole network by one party, for local networks, benchmarks and simulations.
//!
//! That party generates every private key, so the result offers no privacy against it.

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use qpost_client::{Identity, Passphrase, encode_directory_files};
use qpost_protocol::ClientSet;
use qpost_protocol::admission::{ClientAdmission, Genesis, Invitation, ServerAdmission};
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::Signed;
use qpost_runtime::{Entropy, Environment, MemoryDisk};
use rayon::prelude::*;

use crate::error::{AdminError, IoContext};
use crate::files::open_environment;
use crate::organizer::{
    FoundingOptions, Organizer, ParameterChanges, compute_default_capacity, derive_parameters, sample_bootstrap,
};

/// The expiry saturates, so that the admissions of a seeded network do not depend on the clock.
const INVITATION_LIFETIME: Duration = Duration::MAX;
/// More threads than cores help, because each host waits for several fsyncs.
const DEFAULT_THREAD_COUNT: usize = 32;

/// Where a server runs.
#[derive(Clone)]
pub struct ServerHost {
    /// The server's environment.
    pub environment: Environment,
    /// The `host:port` at which others reach it.
    pub address: String,
}

/// When round 0 starts.
#[derive(Clone, Copy, Debug)]
pub enum StartTime {
    /// At this Unix time in milliseconds.
    At(u64),
    /// This long after key generation ends. Only the installation of the genesis follows that.
    After(Duration),
}

/// The settings of a provisioned network.
#[derive(Clone, Debug)]
pub struct ProvisionOptions {
    /// The length of a round.
    pub round_duration: Duration,
    /// When round 0 starts.
    pub start: StartTime,
    /// The number of mailboxes, by default [`compute_default_capacity`] of the client count.
    pub client_capacity: Option<usize>,
    /// The mailboxes of the clients that have several, by index. The further ones follow all clients.
    pub mailbox_counts: BTreeMap<usize, NonZeroU8>,
    /// The dropbox rows that the caller will prefill.
    pub row_count: u64,
    /// Overrides of the default parameters.
    pub changes: ParameterChanges,
    /// Makes every key predictable. `None` uses the entropy of each host's environment.
    pub seed: Option<u64>,
    /// The hosts that are initialized concurrently. With 1, no thread is started.
    pub thread_count: usize,
}

impl ProvisionOptions {
    /// Returns the default options, with round 0 starting at once.
    pub fn new(round_duration: Duration) -> Self {
        Self {
            round_duration,
            start: StartTime::After(Duration::ZERO),
            client_capacity: None,
            mailbox_counts: BTreeMap::new(),
            row_count: 0,
            changes: ParameterChanges::default(),
            seed: None,
            thread_count: DEFAULT_THREAD_COUNT,
        }
    }
}

/// The directories of a network on one machine.
#[derive(Clone, Debug)]
pub struct NetworkLayout {
    root: PathBuf,
}

impl NetworkLayout {
    /// Returns the layout under `root`.
    pub fn new(root: impl AsRef<Path>) -> Self {
        Self { root: root.as_ref().to_owned() }
    }

    /// Returns `ROOT/organizer`.
    pub fn get_organizer_directory(&self) -> PathBuf {
        self.root.join("organizer")
    }

    /// Returns `ROOT/servers/INDEX`.
    pub fn get_server_directory(&self, index: usize) -> PathBuf {
        self.root.join("servers").join(index.to_string())
    }

    /// Returns `ROOT/clients/clientINDEX`.
    pub fn get_client_directory(&self, index: usize) -> PathBuf {
        self.root.join("clients").join(format_client_name(index))
    }
}

/// Returns the name of the provisioned client with `index`.
pub fn format_client_name(index: usize) -> String {
    format!("client{index}")
}

fn format_operator_name(index: usize) -> String {
    format!("operator{index}")
}

/// A provisioned network.
pub struct Network {
    /// Signs further invitations and orders.
    pub organizer: Organizer,
    /// The first state of the ledger.
    pub genesis: Signed<Genesis>,
    seed: Option<u64>,
}

impl Network {
    /// Initializes a server with the next identifier. It joins the network when it runs.
    pub fn add_server(&mut self, host: &ServerHost) -> Result<ServerAdmission, AdminError> {
        let index = self.organizer.get_registry().servers.len();
        let mut invitation =
            self.organizer.invite_servers(&[format_operator_name(index)], INVITATION_LIFETIME)?.remove(0);
        invitation.bootstrap = self.organizer.get_registry().list_endpoints();
        let environment = apply_seed(&host.environment, self.seed, "server", index);
        let admission = qpost_server::init_server(&environment, &invitation, &host.address)?;
        self.organizer.confirm_servers(std::slice::from_ref(&admission))?;
        Ok(admission)
    }

    /// Initializes a client with the next identifier. It joins the network when it runs.
    pub fn add_client(&mut self, environment: &Environment) -> Result<ClientAdmission, AdminError> {
        let index = self.organizer.get_registry().clients.len();
        let invitation = self.organizer.invite_clients(&[format_client_name(index)], INVITATION_LIFETIME)?.remove(0);
        Ok(qpost_client::init_client(&apply_seed(environment, self.seed, "client", index), &invitation)?)
    }
}

/// Initializes the organizer, `servers` and `clients`, and founds their network. The index of a host
/// is its identifier. Each client gets its own copy of the client directory.
pub fn provision_network(
    organizer: &Environment,
    servers: &[ServerHost],
    clients: &[Environment],
    options: &ProvisionOptions,
) -> Result<Network, AdminError> {
    provision_hosts(
        organizer,
        servers,
        clients,
        options,
        |_| true,
        |directory| {
            map_in_parallel(clients.len(), options.thread_count, |index| write_directory(&clients[index], directory))
                .map(drop)
        },
    )
}

/// Does the same as [`provision_network`] in the directories of `layout`, where all clients share one
/// hard-linked client directory. For 5,000 clients, separate copies would take several gigabytes.
pub fn provision_directories(
    layout: &NetworkLayout,
    server_addresses: &[String],
    client_count: usize,
    options: &ProvisionOptions,
) -> Result<Network, AdminError> {
    provision_selected_directories(layout, server_addresses, client_count, options, |_| true, |_| true)
}

/// Does the same as [`provision_directories`], but keeps only the selected servers and clients. With
/// `options.seed`, several machines thus derive one genesis, and each stores its own nodes.
pub fn provision_selected_directories(
    layout: &NetworkLayout,
    server_addresses: &[String],
    client_count: usize,
    options: &ProvisionOptions,
    is_server_selected: impl Fn(usize) -> bool + Sync,
    is_client_selected: impl Fn(usize) -> bool + Sync,
) -> Result<Network, AdminError> {
    /// Below the smallest limit of hard links per file among common file systems.
    const LINKS_PER_FILE: usize = 1000;

    check_options(server_addresses.len(), client_count, options)?;
    let organizer = open_environment(&layout.get_organizer_directory())?;
    let open_host = |is_selected: bool, directory: PathBuf| match is_selected {
        true => open_environment(&directory),
        false => Ok(qpost_runtime::create_system_environment(Arc::new(MemoryDisk::default()))),
    };
    let servers = map_in_parallel(server_addresses.len(), options.thread_count, |index| {
        let environment = open_host(is_server_selected(index), layout.get_server_directory(index))?;
        Ok(ServerHost { environment, address: server_addresses[index].clone() })
    })?;
    let clients = map_in_parallel(client_count, options.thread_count, |index| {
        open_host(is_client_selected(index), layout.get_client_directory(index))
    })?;
    provision_hosts(&organizer, &servers, &clients, options, is_server_selected, |directory| {
        for group in Vec::from_iter((0..client_count).filter(|&index| is_client_selected(index))).chunks(LINKS_PER_FILE)
        {
            write_directory(&clients[group[0]], directory)?;
            for (name, _) in directory {
                let get_path = |index| layout.get_client_directory(index).join(name);
                for &index in &group[1..] {
                    std::fs::hard_link(get_path(group[0]), get_path(index)).with_path("create", &get_path(index))?;
                }
            }
        }
        Ok(())
    })
}

/// The name and the content of each file of the client directory.
type DirectoryFiles = [(&'static str, Vec<u8>)];

fn write_directory(client: &Environment, files: &DirectoryFiles) -> Result<(), AdminError> {
    files
        .iter()
        .try_for_each(|(name, content)| client.disk.replace_file(name, content).with_operation(format!("write {name}")))
}

/// Checks the sizes before anything is written, and returns the client capacity and the threshold.
pub(crate) fn check_options(
    server_count: usize,
    client_count: usize,
    options: &ProvisionOptions,
) -> Result<(usize, usize), AdminError> {
    let client_count =
        client_count + options.mailbox_counts.values().map(|count| usize::from(count.get() - 1)).sum::<usize>();
    let capacity = options.client_capacity.unwrap_or(compute_default_capacity(client_count));
    if capacity < client_count {
        return Err(AdminError::InvalidInput(format!(
            "{client_count} clients exceed the client capacity of {capacity}"
        )));
    }
    let parameters = derive_parameters(server_count, capacity, options.round_duration, 0)?;
    Ok((capacity, options.changes.min_threshold.unwrap_or(parameters.min_threshold)))
}

fn provision_hosts(
    environment: &Environment,
    servers: &[ServerHost],
    clients: &[Environment],
    options: &ProvisionOptions,
    needs_genesis: impl Fn(usize) -> bool + Sync,
    install_directory: impl FnOnce(&DirectoryFiles) -> Result<(), AdminError>,
) -> Result<Network, AdminError> {
    let &ProvisionOptions { round_duration, row_count, changes, seed, thread_count, .. } = options;
    let (client_capacity, min_threshold) = check_options(servers.len(), clients.len(), options)?;
    let mut organizer = Organizer::create(&apply_seed(environment, seed, "organizer", 0))?;

    let operators: Vec<String> = (0..servers.len()).map(format_operator_name).collect();
    let invitations = organizer.invite_servers(&operators, INVITATION_LIFETIME)?;
    let server_admissions = map_in_parallel(servers.len(), thread_count, |index| {
        let environment = apply_seed(&servers[index].environment, seed, "server", index);
        let invitation = Invitation { min_threshold, ..invitations[index].clone() };
        Ok(qpost_server::init_server(&environment, &invitation, &servers[index].address)?)
    })?;

    let endpoints: Vec<_> = server_admissions.iter().map(|admission| admission.keys.value.endpoint.clone()).collect();
    let names = Vec::from_iter((0..clients.len()).map(|index| (format_client_name(index), NonZeroU8::MIN)));
    let mut invitations = organizer.issue_client_invitations(&names, INVITATION_LIFETIME)?;
    for (&index, count) in options.mailbox_counts.range(..clients.len()) {
        invitations[index].extra_grants =
            organizer.issue_detached_grants(&invitations[index].grant.value, count.get() - 1)?;
    }
    let client_admissions = map_in_parallel(clients.len(), thread_count, |index| {
        let environment = apply_seed(&clients[index], seed, "client", index);
        let bootstrap = sample_bootstrap(&endpoints, &mut environment.entropy.create_rng());
        let invitation = Invitation { min_threshold, bootstrap, ..invitations[index].clone() };
        qpost_client::init_client(&environment, &invitation)?;
        Ok(Vec::from_iter(Identity::unlock(&environment, Passphrase::refuse_request)?.iter_admissions().cloned()))
    })?
    .concat();
    install_directory(&encode_directory_files(&client_admissions, ClientSet::default()))?;

    let start_unix_millis = match options.start {
        StartTime::At(unix_millis) => unix_millis,
        StartTime::After(delay) => environment.clock.get_unix_millis().saturating_add(delay.as_millis() as u64),
    };
    let founding = FoundingOptions { round_duration, start_unix_millis, client_capacity, row_count, changes };
    let genesis = organizer.sign_genesis(server_admissions, client_admissions, &founding)?;
    map_in_parallel(servers.len(), thread_count, |index| {
        if needs_genesis(index) {
            qpost_server::install_genesis(&servers[index].environment, &genesis)?;
        }
        Ok(())
    })?;
    Ok(Network { organizer, genesis, seed })
}

/// Gives each host its own seeded entropy, so that its keys do not depend on thread scheduling.
fn apply_seed(environment: &Environment, seed: Option<u64>, role: &str, index: usize) -> Environment {
    let derive_entropy = |seed| {
        let digest = hash_value("provisioning seed", &(seed, role, index));
        Entropy::from_seed(u64::from_le_bytes(std::array::from_fn(|i| digest[i])))
    };
    Environment { entropy: seed.map_or(environment.entropy.clone(), derive_entropy), ..environment.clone() }
}

/// Returns `function` of each index below `count`, in order.
fn map_in_parallel<T: Send>(
    count: usize,
    thread_count: usize,
    function: impl Fn(usize) -> Result<T, AdminError> + Sync,
) -> Result<Vec<T>, AdminError> {
    if thread_count <= 1 {
        return (0..count).map(function).collect();
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count.min(count).max(1)).build();
    let pool = pool.map_err(std::io::Error::other).with_operation("start provisioning threads")?;
    pool.install(|| (0..count).into_par_iter().map(&function).collect())
}

#[cfg(test)]
mod tests {
    use qpost_client::DIRECTORY_FILE;
    use qpost_protocol::{ClientId, ServerId};

    use super::*;
    use crate::test_support::create_memory_environment;

    fn provision_seeded_network(seed: u64, thread_count: usize) -> Network {
        let addresses: Vec<String> = (0..10).map(|index| format!("server{index}:7400")).collect();
        let servers: Vec<_> = addresses
            .into_iter()
            .map(|address| ServerHost { environment: create_memory_environment(), address })
            .collect();
        let clients: Vec<_> = (0..3).map(|_| create_memory_environment()).collect();
        let options = ProvisionOptions {
            start: StartTime::At(1000),
            seed: Some(seed),
            thread_count,
            ..ProvisionOptions::new(Duration::from_secs(5))
        };
        provision_network(&create_memory_environment(), &servers, &clients, &options).unwrap()
    }

    #[test]
    fn genesis_depends_on_the_seed_and_not_on_the_threads() {
        assert_eq!(provision_seeded_network(1, 1).genesis, provision_seeded_network(1, 4).genesis);
        assert_ne!(provision_seeded_network(1, 1).genesis, provision_seeded_network(2, 1).genesis);
    }

    #[test]
    fn added_hosts_get_the_next_identifiers() {
        let mut network = provision_seeded_network(1, 1);
        let host = ServerHost { environment: create_memory_environment(), address: "server10:7400".into() };
        assert_eq!(network.add_server(&host).unwrap().get_id(), ServerId(10));
        let admission = network.add_client(&create_memory_environment()).unwrap();
        assert_eq!((admission.get_id(), admission.grant.value.name.as_str()), (ClientId(3), "client3"));
        assert!(admission.is_authentic(network.organizer.get_network()));
    }

    #[test]
    fn clients_on_one_machine_share_the_directory_file() {
        use std::os::unix::fs::MetadataExt;

        let root = tempfile::tempdir().unwrap();
        let layout = NetworkLayout::new(root.path());
        let addresses: Vec<String> = (0..10).map(|index| format!("server{index}:7400")).collect();
        provision_directories(&layout, &addresses, 4, &ProvisionOptions::new(Duration::from_secs(5))).unwrap();
        assert_eq!(root.path().join("clients/client3").join(DIRECTORY_FILE).metadata().unwrap().nlink(), 4);
        assert!(root.path().join("servers/9").join(qpost_server::GENESIS_FILE).exists());
    }
}
