//! Full and damaged disks, retention and the storage budget.

use qpost_admin::ParameterChanges;
use qpost_runtime::Disk;
use qpost_server::{IDENTITY_FILE, ServerStatus};
use rand::RngExt;

use crate::cluster::{Cluster, ClusterOptions, ROUND};

fn is_disk_reported(status: &ServerStatus) -> bool {
    status.waiting_reason.as_ref().is_some_and(|reason| reason.contains("the disk is full"))
}

pub fn wait_for_client_problem(cluster: &mut Cluster, client: usize, expected: &str) {
    let (host, client) = (cluster.clients[client].0, cluster.clients[client].1.lock().handle.clone().unwrap());
    let expected = expected.to_owned();
    let wait = |_| async move {
        while !client.get_status().await.unwrap().network.unwrap().problem.is_some_and(|text| text.contains(&expected))
        {
            tokio::time::sleep(ROUND / 10).await;
        }
    };
    cluster.simulation.run_task(host, 20 * ROUND, wait).unwrap();
}

#[test]
fn servers_with_full_disks_refuse_submissions_and_resume() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    let disks: Vec<_> = cluster.servers[..7].iter().map(|server| cluster.simulation.get_disk(server.host)).collect();
    disks.iter().for_each(|disk| disk.set_capacity(Some(0)));
    cluster.send_text(0, 1);
    (0..7).for_each(|server| cluster.wait_for_status(server, 3, is_disk_reported));
    wait_for_client_problem(&mut cluster, 0, "disk is full");
    // A start on a full disk must not discard the saved shares either.
    cluster.restart_server(0);
    cluster.run_rounds(3);
    disks.iter().for_each(|disk| disk.set_capacity(None));
    cluster.assert_all_read(12);
    cluster.wait_until_serving(0, 3);
    assert!(disks.iter().all(|disk| disk.list_files("damaged/").unwrap().is_empty()));
}

#[test]
fn server_recovers_from_damage_to_each_kind_of_file() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    let (joined, mut rng) = (cluster.add_server(), cluster.simulation.create_rng());
    cluster.wait_until_serving(joined, 4);
    let prefixes = ["submissions.redb", "consensus/", "base-snapshot.bin", "results/", "epoch-keys/", "dropbox/", ""];
    for (server, prefix) in prefixes.map(|prefix| (joined, prefix)).into_iter().chain([(0, "")]) {
        cluster.send_text(0, 1);
        cluster.run_rounds(1);
        cluster.crash_servers(server..server + 1);
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        let names = disk.list_files(prefix).unwrap();
        assert!(!names.is_empty(), "no file starts with {prefix}");
        for name in names.iter().filter(|&name| name != IDENTITY_FILE) {
            let mut content = disk.read_file(name).unwrap().unwrap();
            content.iter_mut().step_by(61).for_each(|byte| *byte ^= rng.random_range(1..=255));
            disk.replace_file(name, &content).unwrap();
        }
        cluster.restart_server(server);
        cluster.wait_until_serving(server, 12);
    }
    cluster.assert_all_read(6);
    let quarantined = cluster.simulation.get_disk(cluster.servers[0].host).list_files("damaged/").unwrap();
    assert_eq!(quarantined, ["damaged/genesis.bin", "damaged/submissions.redb"]);
}

#[test]
fn server_recovers_from_a_bad_sector_in_each_file() {
    let mut cluster = Cluster::start_network(5, 10, ParameterChanges::default());
    cluster.send_text(0, 1);
    cluster.run_rounds(2);
    cluster.crash_servers(0..1);
    let disk = cluster.simulation.get_disk(cluster.servers[0].host);
    for name in cluster.list_files(0, "").iter().filter(|&name| name != IDENTITY_FILE) {
        disk.set_unreadable_offset(name, 0);
    }
    cluster.restart_server(0);
    cluster.wait_until_serving(0, 20);
    cluster.wait_for_status(0, 10, |status| status.missing_row_count == 0);
    cluster.assert_all_read(6);
}

#[test]
fn member_runs_with_a_damaged_or_unreadable_delegation() {
    let mut cluster = Cluster::start_network(6, 10, ParameterChanges::default());
    cluster.crash_servers(0..2);
    let disks = [0, 1].map(|server| cluster.simulation.get_disk(cluster.servers[server].host));
    disks.iter().for_each(|disk| disk.replace_file("delegation.bin", b"damaged").unwrap());
    disks[1].set_unreadable_offset("delegation.bin", 0);
    (0..2).for_each(|server| cluster.restart_server(server));
    (0..2).for_each(|server| cluster.wait_until_serving(server, 6));
}

#[test]
fn server_with_a_full_disk_deletes_expired_rows_and_resumes() {
    // The first segment has 256 rows, or 14 MB.
    let changes =
        ParameterChanges { storage_budget_bytes: Some(1 << 30), retention_rounds: Some(12), ..Default::default() };
    let options = ClusterOptions { client_count: 2, has_jitter: true, row_count: 260 };
    let mut cluster = Cluster::start_with_options(7, 10, changes, options);
    cluster.wait_until_serving(0, 4);
    let disk = cluster.simulation.get_disk(cluster.servers[0].host);
    disk.set_capacity(Some(disk.get_used_bytes()));
    cluster.wait_for_status(0, 3, is_disk_reported);
    cluster.run_rounds(2);
    assert!(disk.get_used_bytes() > 14_000_000, "rows within retention were deleted");
    cluster.wait_for_status(0, 20, |status| status.is_caught_up && status.missing_row_count == 0);
}

#[test]
fn storage_budget_refuses_submissions_until_retention_frees_rows() {
    // A row takes 54 KB, and the genesis declares 30.
    let changes =
        ParameterChanges { storage_budget_bytes: Some(1_000_000), retention_rounds: Some(12), ..Default::default() };
    let mut cluster = Cluster::start_with_options(
        3,
        10,
        changes,
        ClusterOptions { client_count: 2, has_jitter: true, row_count: 30 },
    );
    wait_for_client_problem(&mut cluster, 0, "storage budget");
    cluster.send_text(0, 1);
    cluster.run_rounds(3);
    assert_eq!(cluster.clients[0].1.lock().saved_count, 0);
    cluster.assert_all_read(20);
}

/// Returns the peak bytes of the dropbox, of the ledger's snapshot and of all files, over `round_count` rounds.
fn measure_peak_bytes(cluster: &mut Cluster, round_count: u32) -> [usize; 3] {
    let disk = cluster.simulation.get_disk(cluster.servers[0].host);
    let count_bytes = |prefix| {
        disk.list_files(prefix).unwrap().iter().map(|name| disk.read_file(name).unwrap().unwrap().len()).sum::<usize>()
    };
    let mut peaks = [0; 3];
    for _ in 0..round_count / 2 {
        cluster.send_text(0, 1);
        cluster.run_rounds(2);
        let sizes = ["dropbox/", "consensus/snapshot", ""].map(count_bytes);
        peaks = std::array::from_fn(|index| peaks[index].max(sizes[index]));
    }
    peaks
}

#[test]
#[ignore = "takes several minutes"]
fn state_and_stores_stay_flat_over_thousands_of_rounds() {
    let changes = ParameterChanges { retention_rounds: Some(50), epoch_rounds: Some(10), ..Default::default() };
    let mut cluster = Cluster::start_network(4, 10, changes);
    let [first, second] = [1000; 2].map(|round_count| measure_peak_bytes(&mut cluster, round_count));
    println!("peak bytes of dropbox, snapshot and all files: {first:?}, then {second:?}");
    assert!((0..3).all(|index| 10 * second[index] <= 11 * first[index]));
    cluster.assert_all_read(6);
}
