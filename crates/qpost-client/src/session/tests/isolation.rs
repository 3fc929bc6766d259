//! The independence of a client's traffic from the duration and the failure of its work on mail.

use std::cell::Cell;
use std::io;

use qpost_runtime::{Disk, File, add_blocking_delay};

use super::servers::Observation;
use super::*;

thread_local! {
    /// The bytes that have been written in place to the files of all [`SlowStorage`]s.
    static WRITTEN_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// A disk or a file on which each write of file `slow_name` takes `delay`.
struct SlowStorage<Inner: ?Sized> {
    inner: Arc<Inner>,
    slow_name: &'static str,
    delay: Arc<Mutex<Duration>>,
}

impl Disk for SlowStorage<dyn Disk> {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (inner, delay) = (self.inner.open_file(name)?, self.delay.clone());
        Ok(if name == self.slow_name {
            Arc::new(SlowStorage { inner, slow_name: self.slow_name, delay })
        } else {
            inner
        })
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.inner.read_file(name)
    }

    fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        if name == self.slow_name {
            add_blocking_delay(*self.delay.lock());
        }
        self.inner.replace_file(name, content)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn erase_file(&self, name: &str) -> io::Result<()> {
        self.inner.erase_file(name)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.inner.list_files(prefix)
    }
}

impl File for SlowStorage<dyn File> {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, output)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        add_blocking_delay(*self.delay.lock());
        WRITTEN_BYTES.set(WRITTEN_BYTES.get() + data.len());
        self.inner.write_at(offset, data)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn try_lock(&self) -> io::Result<()> {
        self.inner.try_lock()
    }
}

/// Returns a network with faults in three rounds, and the delay of the [`SlowStorage`] of client 1.
fn create_network() -> (Network, Arc<Mutex<Duration>>) {
    // Only mail causes a write of this file.
    create_network_with_slow_file("conversations.key")
}

fn create_network_with_slow_file(slow_name: &'static str) -> (Network, Arc<Mutex<Duration>>) {
    create_network_with_parameters(slow_name, create_parameters())
}

fn create_network_with_parameters(slow_name: &'static str, parameters: Parameters) -> (Network, Arc<Mutex<Duration>>) {
    let (mut network, delay) = (Network::with_parameters(1, parameters), Arc::<Mutex<Duration>>::default());
    let disk_delay = delay.clone();
    let wrap_environment = move |environment: Environment| Environment {
        disk: Arc::new(SlowStorage { inner: environment.disk.clone(), slow_name, delay: disk_delay.clone() }),
        entropy: environment.entropy.split_by_caller(),
        ..environment
    };
    network.start_wrapped_client(|environment| create_client(environment, 1), wrap_environment);
    network.add_faults(&[(8, Fault::LoseSubmissions), (11, Fault::DropPollReplies), (13, Fault::LyingServer)]);
    // Only every second fetch has polls.
    network.add_faults(&[(10, Fault::DropPollReplies), (14, Fault::LyingServer)]);
    network.run_rounds(3.0);
    (network, delay)
}

/// Returns the time, destination and size of every frame of client 1, and the header of each fetch.
fn list_frames(network: &Network) -> Vec<Observation> {
    let servers = network.servers.lock();
    let mut frames = [&servers.frames, &servers.observations].map(|log| log[&ClientId(1)].clone()).concat();
    frames.sort();
    frames
}

fn assert_same_frames(actual: &[Observation], expected: &[Observation], case: &str) {
    assert_eq!(actual.iter().zip(expected).find(|(left, right)| left != right), None, "{case}");
    assert_eq!(actual.len(), expected.len(), "{case}");
}

#[test]
fn traffic_is_that_of_an_idle_client_however_slow_the_work_on_mail_is() {
    let observe_client = |routes: &[(usize, usize)], delay_rounds: f64| {
        let (mut network, delay) = create_network();
        routes.iter().for_each(|&(from, to)| network.queue_message(from, to, "text"));
        *delay.lock() = create_parameters().get_round_duration().mul_f64(delay_rounds);
        network.run_rounds(12.0);
        network.start_epoch();
        network.run_rounds(4.0);
        *delay.lock() = Duration::ZERO;
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(10.0);
        for &(_, to) in routes {
            assert_eq!(network.list_texts(to), ["text"], "routes is {routes:?}, delay_rounds is {delay_rounds}");
        }
        list_frames(&network)
    };
    let idle = observe_client(&[], 0.0);
    for routes in [&[(0, 1)][..], &[(1, 0)], &[(0, 1), (1, 0)]] {
        for delay_rounds in [0.03, 0.2, 2.5, 1000.0] {
            let case = format!("routes is {routes:?}, delay_rounds is {delay_rounds}");
            assert_same_frames(&observe_client(routes, delay_rounds), &idle, &case);
        }
    }
}

#[test]
fn device_that_always_misses_the_content_deadline_still_sends_and_reads() {
    let (mut network, delay) = create_network();
    network.queue_message(0, 1, "question");
    network.queue_message(1, 0, "answer");
    *delay.lock() = create_parameters().get_round_duration().mul_f64(0.3);
    network.run_rounds(1.5);
    assert_eq!(network.list_states(1), [MessageState::Resending]);
    network.run_rounds(8.0);
    assert_eq!([network.list_texts(1), network.list_texts(0)], [["question"], ["answer"]]);
}

#[test]
fn stalled_worker_is_reported_and_no_dummy_confirms_its_cell_after_a_crash() {
    let (mut network, delay) = create_network();
    network.queue_message(1, 0, "text");
    *delay.lock() = Duration::from_secs(3600);
    network.run_rounds(4.0);
    assert_eq!(network.get_status(1).network.unwrap().problem.unwrap(), dispatcher::SLOW_DEVICE);
    *delay.lock() = Duration::ZERO;
    network.add_faults(&Vec::from_iter((7..11).map(|round| (round, Fault::Refuse(Refusal::Backlog)))));
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(4.0);
    assert_eq!(network.list_states(1), [MessageState::Resending]);
    network.run_rounds(7.0);
    assert_eq!(network.list_texts(0), ["text"]);
}

#[test]
fn traffic_on_a_full_disk_is_that_of_an_idle_client_and_no_mail_is_lost() {
    let text = qpost_fixtures::create_random_text("x", 20_000);
    let observe_client = |has_mail: bool, free_bytes: Option<u64>| {
        let (mut network, case) = (create_network().0, format!("has_mail is {has_mail}, free_bytes is {free_bytes:?}"));
        let disk = network.simulation.get_disk(network.clients[1].host);
        disk.set_capacity(free_bytes.map(|free_bytes| disk.get_used_bytes() + free_bytes));
        let (received_count, mut sent_count) = (3 * usize::from(has_mail), 0);
        (0..received_count).for_each(|_| network.queue_message(0, 1, &text));
        while has_mail && network.call_client(1, async |client| client.queue_message("client0", &text).await).is_ok() {
            sent_count += 1;
        }
        network.run_rounds(10.0);
        network.start_epoch();
        network.add_client();
        network.run_rounds(10.0);
        network.servers.lock().revoked.insert(ClientId(2));
        for _ in 0..20 {
            network.run_rounds(0.3);
            let problem = network.get_status(1).network.unwrap().problem.unwrap_or_default();
            assert!(free_bytes != Some(0) || problem.contains("is full"), "{case}, problem is {problem:?}");
        }
        disk.set_capacity(None);
        network.run_rounds(2.0);
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(100.0);
        assert_eq!([network.list_texts(1).len(), network.list_texts(0).len()], [received_count, sent_count], "{case}");
        assert_eq!(network.get_status(1).network.unwrap().problem, None, "{case}");
        (list_frames(&network), case)
    };
    let idle = observe_client(false, None).0;
    for (has_mail, free_bytes) in [(false, 0), (true, 0), (true, 8192), (true, 150_000)] {
        let (frames, case) = observe_client(has_mail, Some(free_bytes));
        assert_same_frames(&frames, &idle, &case);
    }
}

#[test]
fn traffic_after_a_restart_on_a_full_disk_is_that_of_an_idle_client() {
    compare_traffic_after_a_restart_on_a_full_disk(0);
}

#[test]
fn traffic_on_a_full_disk_is_unchanged_while_many_clients_join() {
    compare_traffic_after_a_restart_on_a_full_disk(500);
}

/// Three times while the disk is full, one running client and `offline_count` others join.
fn compare_traffic_after_a_restart_on_a_full_disk(offline_count: usize) {
    let offline_clients = crate::testing::create_clients(10 + 3 * offline_count).1.split_off(10);
    let [idle, full] = [false, true].map(|is_full| {
        let mut parameters = create_parameters();
        parameters.client_capacity += 3 * offline_count;
        let mut network = create_network_with_parameters("conversations.key", parameters).0;
        let disk = network.simulation.get_disk(network.clients[1].host);
        crate::enable_reserve(&disk).unwrap();
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(2.0);
        disk.set_capacity(is_full.then(|| disk.get_used_bytes()));
        for index in 0..3 {
            let queue_text = async |client: &Client| {
                client.queue_message("client0", &qpost_fixtures::create_random_text("x", 2000)).await
            };
            while is_full && network.call_client(1, queue_text).is_ok() {}
            network.start_epoch();
            network.add_client();
            network.servers.lock().page_length += offline_count / 3;
            network
                .servers
                .lock()
                .directory
                .extend_from_slice(&offline_clients[index * offline_count..][..offline_count]);
            network.run_rounds(6.0);
        }
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(6.0);
        list_frames(&network)
    });
    assert_same_frames(&full, &idle, "a restart on a full disk changes the traffic");
}

/// A commit of mail can delay the writes of another file on the same device.
#[test]
fn traffic_is_independent_of_delayed_writes_of_the_request_file() {
    let [idle, delayed] = [0.0, 0.05].map(|delay_rounds| {
        let (mut network, delay) = create_network_with_slow_file("requests.state");
        *delay.lock() = create_parameters().get_round_duration().mul_f64(delay_rounds);
        network.run_rounds(4.0);
        list_frames(&network)
    });
    assert_same_frames(&delayed, &idle, "a slow request file delays requests");
}

#[test]
fn traffic_is_independent_of_any_delay_of_the_files_that_shape_requests() {
    for slow_name in ["requests.state", "epoch.bin", DIRECTORY_FILE] {
        let [idle, delayed, stalled] = [0.0, 0.7, 1000.0].map(|delay_rounds| {
            let (mut network, delay) = create_network_with_slow_file(slow_name);
            *delay.lock() = create_parameters().get_round_duration().mul_f64(delay_rounds);
            network.start_epoch();
            network.add_client();
            network.servers.lock().revoked.insert(ClientId(0));
            network.run_rounds(6.0);
            list_frames(&network)
        });
        assert_same_frames(&delayed, &idle, slow_name);
        assert_same_frames(&stalled, &idle, slow_name);
    }
}

/// Asserts that client 1 of `network` has sent more frames than that of `idle`, and sends the same ones from now on.
fn assert_repeated_download(network: Network, idle: Network) {
    let [(frame_count, frames), (idle_count, idle_frames)] = [network, idle].map(|mut network| {
        let old_frames = list_frames(&network);
        network.run_rounds(3.0);
        (
            old_frames.len(),
            Vec::from_iter(list_frames(&network).into_iter().filter(|frame| !old_frames.contains(frame))),
        )
    });
    assert!(frame_count > idle_count && !frames.is_empty());
    assert_same_frames(&frames, &idle_frames, "the rounds after the download");
}

/// No request waits for the disk, so a crash can lose a download whose write mail has delayed.
#[test]
fn crash_after_a_delayed_write_repeats_a_download_and_changes_no_later_round() {
    let [idle, delayed] = [0.0, 1000.0].map(|delay_rounds| {
        let (mut network, delay) = create_network_with_slow_file("epoch.bin");
        *delay.lock() = create_parameters().get_round_duration().mul_f64(delay_rounds);
        network.start_epoch();
        network.run_rounds(2.0);
        network.add_client();
        network.run_rounds(3.0);
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(3.0);
        network
    });
    assert_repeated_download(delayed, idle);
}

/// The reserve is for the client capacity at the time at which the disk became full.
#[test]
fn full_disk_repeats_a_download_after_a_rise_of_the_client_capacity_and_changes_no_later_round() {
    let offline_clients = crate::testing::create_clients(1500).1.split_off(10);
    let [idle, full] = [false, true].map(|is_full| {
        let mut network = create_network().0;
        let disk = network.simulation.get_disk(network.clients[1].host);
        crate::enable_reserve(&disk).unwrap();
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(2.0);
        disk.set_capacity(is_full.then(|| disk.get_used_bytes()));
        {
            let servers = &mut *network.servers.lock();
            let parameters = servers.get_parameters();
            let parameters = Parameters { serial: parameters.serial + 1, client_capacity: 1500, ..parameters };
            servers.epochs.push(create_epoch(1, parameters));
            servers.directory.extend_from_slice(&offline_clients);
            servers.page_length = 500;
        }
        network.run_rounds(4.0);
        assert_eq!(network.get_status(1).directory_length, 1492);
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(3.0);
        network
    });
    assert_repeated_download(full, idle);
}

#[test]
fn writes_per_mailbox_grow_by_under_half_with_five_times_the_mailboxes() {
    let [small_bytes, large_bytes] = [2, 10].map(|mailbox_count| {
        let mut network = Network::new(1);
        network.servers.lock().page_length = 32;
        let wrap_environment = |environment: Environment| {
            let (inner, slow_name) = (environment.disk.clone(), qpost_store::DATABASE_FILE);
            Environment { disk: Arc::new(SlowStorage { inner, slow_name, delay: Arc::default() }), ..environment }
        };
        network.start_wrapped_client(
            |environment| mailboxes::create_mailboxes(environment, mailbox_count),
            wrap_environment,
        );
        network.run_rounds(3.0);
        network.queue_message(0, 1, "text");
        WRITTEN_BYTES.set(0);
        network.run_rounds(5.0);
        assert_eq!(network.list_texts(1), ["text"]);
        WRITTEN_BYTES.get() / 5 / mailbox_count as usize
    });
    println!("small_bytes is {small_bytes}, large_bytes is {large_bytes}");
    assert!(large_bytes < small_bytes * 3 / 2);
}
