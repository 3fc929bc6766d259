//! The unencrypted files of a client: changes to them have no effect that depends on mail, and they do not identify it.

use qpost_rounds::public_files::EPOCH_FILE;
use qpost_runtime::Disk;

use super::servers::Observation;
use super::*;
use crate::{BOOTSTRAP_FILE, enable_reserve};

impl Network {
    /// Makes client `index` use the directory that a test has left on its disk. A running one reads only its copy in memory, so
    /// that is replaced unless the client `is_restarted`.
    pub(super) fn reload_directory(&mut self, index: usize, is_restarted: bool) {
        let host = self.clients[index].host;
        if is_restarted {
            return self.simulation.restart_host(host);
        }
        for name in [DIRECTORY_FILE, "directory-recent.bin"] {
            let content = self.simulation.get_disk(host).read_file(name).unwrap();
            self.call_client(index, async |client| client.preload_file(name, content.as_deref())).unwrap();
        }
    }
}

/// Inverts a bit in the record of client 1 in the directory file of client 0.
fn damage_record(network: &Network) {
    let disk = network.simulation.get_disk(network.clients[0].host);
    let content = disk.read_file(DIRECTORY_FILE).unwrap().unwrap();
    let offset = content.windows(7).position(|window| window == b"client1").unwrap();
    let file = disk.open_file(DIRECTORY_FILE).unwrap();
    file.write_at(offset as u64, &[content[offset] ^ 1]).and_then(|()| file.sync()).unwrap();
}

/// Runs client 0 with a file that `change_file` has changed, and returns its frames and its directory file.
fn observe_client(has_mail: bool, change_file: impl Fn(&Network)) -> (Vec<Observation>, Option<Vec<u8>>) {
    let mut network = Network::new(0);
    let split_entropy =
        |environment: Environment| Environment { entropy: environment.entropy.split_by_caller(), ..environment };
    let admissions = [0, 1]
        .map(|index| network.start_wrapped_client(|environment| create_client(environment, index), split_entropy));
    network.servers.lock().directory = admissions.to_vec();
    network.run_rounds(4.0);
    change_file(&network);
    if has_mail {
        network.queue_message(1, 0, "text");
    }
    network.run_rounds(10.0);
    let content = network.simulation.get_disk(network.clients[0].host).read_file(DIRECTORY_FILE).unwrap();
    assert_eq!(network.list_texts(0).len(), usize::from(has_mail));
    let mut frames = network.servers.lock().frames[&ClientId(0)].clone();
    frames.sort();
    (frames, content)
}

#[test]
fn damaged_directory_record_has_the_same_effect_with_and_without_mail_of_that_client() {
    assert!(observe_client(true, damage_record) == observe_client(false, damage_record), "S459");
}

#[test]
fn running_client_never_reloads_its_epoch_file() {
    let change_files = |network: &Network| {
        let disk = network.simulation.get_disk(network.clients[0].host);
        disk.remove_file(EPOCH_FILE).and_then(|()| disk.replace_file(BOOTSTRAP_FILE, b"damage")).unwrap();
        damage_record(network);
    };
    assert!(observe_client(true, change_files).0 == observe_client(true, |_| ()).0, "S459");
}

#[test]
fn length_of_the_reserve_does_not_depend_on_the_directory_at_the_first_run() {
    let mut network = Network::new(0);
    for index in 0..3 {
        let create_files = |environment: &Environment| {
            enable_reserve(&*environment.disk).unwrap();
            create_client(environment, index)
        };
        let admission = network.start_client(create_files);
        network.servers.lock().directory.push(admission);
        network.run_rounds(4.0);
    }
    let get_length = |client: &ClientHost| {
        network.simulation.get_disk(client.host).open_file("reserved-space").unwrap().get_length().unwrap()
    };
    let lengths = BTreeSet::from_iter(network.clients.iter().map(get_length));
    assert!(lengths.len() == 1 && !lengths.contains(&0), "S460: {lengths:?}");
}

/// Each write of a round follows the send time at a fixed distance, so the files' times reveal it.
#[test]
fn send_time_does_not_follow_from_the_identifier() {
    let measure_send_time = |skipped_count| {
        let mut network = Network::new(0);
        let admission = network.start_client(|environment| {
            // This gives the client other keys.
            (0..skipped_count).for_each(|_| _ = environment.entropy.create_rng());
            create_client(environment, 0)
        });
        network.servers.lock().directory.push(admission);
        network.run_rounds(2.1);
        let parameters = network.servers.lock().get_parameters().clone();
        let send_millis = network.get_status(0).network.unwrap().next_send_unix_millis.unwrap();
        ((send_millis - parameters.start_unix_millis) % parameters.round_millis) as f64 / parameters.round_millis as f64
    };
    let fractions = Vec::from_iter((0..24).map(measure_send_time));
    let has_fraction = |start: f64| fractions.iter().any(|fraction| (start..start + 0.02).contains(fraction));
    assert!([0.72, 0.74, 0.76, 0.78].into_iter().all(has_fraction), "S460: {fractions:?}");
}

#[test]
fn new_client_knows_the_length_of_a_round_from_its_first_epoch_on() {
    let mut network = Network::new(0);
    let admission = network.add_client();
    network.servers.lock().directory.push(admission);
    network.run_rounds(0.1);
    let status = network.get_status(0);
    assert!(status.network.is_some_and(|network| network.epoch.is_some() && network.last_saved_round.is_none()));
    assert_eq!(status.round_millis, Some(create_parameters().round_millis), "W470");
}
