//! Mutated responses, files and backups. A panic on any host fails the simulation.

use qpost_rounds::public_files::EPOCH_FILE;
use qpost_runtime::{Disk, Environment, MemoryDisk};
use qpost_simulation::{TrackingAllocator, mutate_bytes};

use super::*;
use crate::{BOOTSTRAP_FILE, Passphrase, restore_backup};

#[global_allocator]
static ALLOCATOR: TrackingAllocator = TrackingAllocator;

const MAX_ALLOCATION_BYTES: usize = 32 << 20;

#[track_caller]
fn assert_allocations_bounded() {
    let max_bytes = ALLOCATOR.take_max_allocation_bytes();
    assert!((1..=MAX_ALLOCATION_BYTES).contains(&max_bytes), "the largest allocation has {max_bytes} bytes");
}

#[test]
fn mutated_responses_cause_no_panic_and_lose_no_message() {
    let mut network = Network::new(2);
    network.add_client();
    network.run_rounds(2.0);
    network.servers.lock().mutation_probability = 0.3;
    let texts = Vec::from_iter((0..20).map(|index| index.to_string()));
    for text in &texts {
        network.queue_message(0, 1, text);
        network.start_epoch();
        network.run_rounds(5.0);
    }
    network.servers.lock().mutation_probability = 0.0;
    network.run_rounds(60.0);
    assert_eq!(network.list_texts(1), texts);
    assert_allocations_bounded();
}

#[test]
fn mutated_public_files_cause_no_panic() {
    let mut network = Network::new(2);
    network.run_rounds(2.0);
    let (host, mut rng) = (network.clients[0].host, network.simulation.create_rng());
    network.simulation.remove_programs(host);
    let original_disk = network.simulation.get_disk(host).copy_contents();
    for name in [EPOCH_FILE, BOOTSTRAP_FILE, DIRECTORY_FILE].into_iter().cycle().take(60) {
        let (disk, mut content) = (original_disk.copy_contents(), original_disk.read_file(name).unwrap().unwrap());
        mutate_bytes(&mut rng, &mut content);
        disk.replace_file(name, &content).unwrap();
        let run_client = |environment| async move {
            let client = Client::open(Environment { disk: Arc::new(disk), ..environment }, Arc::new(()))?;
            client.run(tokio::time::sleep(Duration::from_secs(2))).await
        };
        if let Err(error) = network.simulation.run_task(host, Duration::from_secs(60), run_client).unwrap() {
            assert!(error.to_string().contains(name), "the error does not name {name}: {error}");
        }
        // The next copy of the disk has no record of a submission in this round.
        network.run_rounds(1.0);
    }
    assert_allocations_bounded();
}

#[test]
fn mutated_backup_is_refused_and_creates_no_file() {
    let mut network = Network::new(1);
    let (backup, mut rng) = (network.call_client(0, Client::create_backup).unwrap(), network.simulation.create_rng());
    for _ in 0..300 {
        let mutated = qpost_simulation::find_mutation(&mut rng, &backup, |_| true).unwrap();
        let environment = Environment::from_disk(Arc::new(MemoryDisk::new()));
        assert!(restore_backup(&environment, &mutated, Passphrase::refuse_request).is_err());
        assert!(environment.disk.list_files("").unwrap().is_empty());
    }
    assert_allocations_bounded();
}
