//! Each fault, as a host's tasks observe it.
#![allow(clippy::unwrap_used)]

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_runtime::{Disk, MemoryDisk, Stream};
use qpost_simulation::{HostId, Options, Simulation, SimulationError};
use rand::RngExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SECOND: Duration = Duration::from_secs(1);
const SERVER: HostId = HostId(0);
const CLIENT: HostId = HostId(1);

fn start_echo_server(seed: u64) -> Simulation {
    let mut simulation = Simulation::with_options(seed, Options { tears_unsynced_writes: false, ..Options::default() });
    assert_eq!([simulation.add_host("server"), simulation.add_host("client")], [SERVER, CLIENT]);
    simulation.start_program(SERVER, |environment| async move {
        let mut listener = environment.sockets.listen("0.0.0.0:1").await?;
        while let Ok((mut stream, _)) = listener.accept_stream().await {
            tokio::spawn(async move { tokio::io::copy(&mut stream.reader, &mut stream.writer).await });
        }
        io::Result::Ok(())
    });
    simulation
}

fn connect_client(simulation: &mut Simulation) -> Result<io::Result<Stream>, SimulationError> {
    simulation.run_task(CLIENT, SECOND, |environment| async move { environment.sockets.connect("server:1").await })
}

/// Sends `data` from the client, and returns the echo so far and whether the stream has ended.
fn start_transfer(simulation: &mut Simulation, data: Vec<u8>) -> Arc<Mutex<(Vec<u8>, bool)>> {
    let Stream { mut reader, mut writer } = connect_client(simulation).unwrap().unwrap();
    let echo = Arc::new(Mutex::new((Vec::new(), false)));
    let output = echo.clone();
    let write = async move {
        let _ = writer.write_all(&data).await;
        std::future::pending::<()>().await;
    };
    let read = async move {
        let mut buffer = [0; 5000];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            output.lock().0.extend(&buffer[..length]);
        }
        output.lock().1 = true;
    };
    simulation.run_task(CLIENT, SECOND, |_| async { drop((tokio::spawn(write), tokio::spawn(read))) }).unwrap();
    echo
}

#[test]
fn partitions_and_pauses_delay_bytes_without_loss() {
    let faults: [fn(&mut Simulation); 4] = [
        |simulation| simulation.partition_hosts(&[SERVER], &[CLIENT]),
        |simulation| simulation.block_traffic(&[SERVER], &[CLIENT]),
        |simulation| simulation.block_traffic(&[CLIENT], &[SERVER]),
        |simulation| simulation.pause_host(SERVER),
    ];
    for (seed, apply_fault) in (0..20).zip(faults.iter().cycle()) {
        let mut simulation = start_echo_server(seed);
        let mut data = vec![0; 2 << 20];
        simulation.create_rng().fill(&mut data[..]);
        let echo = start_transfer(&mut simulation, data.clone());
        simulation.run_for(SECOND / 20).unwrap();
        apply_fault(&mut simulation);
        simulation.run_for(if seed < 4 { SECOND * 10 } else { SECOND / 100 }).unwrap();
        assert!(echo.lock().0.len() < data.len());
        simulation.heal_partitions();
        simulation.resume_host(SERVER);
        simulation.run_for(SECOND).unwrap();
        assert!(*echo.lock() == (data, false));
    }
}

#[test]
fn crash_closes_connections_and_refuses_dials() {
    let mut simulation = start_echo_server(0);
    let echo = start_transfer(&mut simulation, Vec::new());
    simulation.crash_host(SERVER);
    simulation.run_until(SECOND, || echo.lock().1).unwrap();
    assert_eq!(connect_client(&mut simulation).unwrap().err().unwrap().kind(), io::ErrorKind::ConnectionRefused);
    simulation.restart_host(SERVER);
    assert!(connect_client(&mut simulation).unwrap().is_ok());
}

#[test]
fn power_loss_is_silent_until_the_restart() {
    let mut simulation = start_echo_server(0);
    simulation.run_for(SECOND).unwrap();
    simulation.pause_host(SERVER);
    let echo = start_transfer(&mut simulation, vec![0; 1 << 20]);
    simulation.run_for(SECOND).unwrap();
    simulation.power_off_host(SERVER);
    assert!(matches!(connect_client(&mut simulation), Err(SimulationError::Timeout { .. })));
    assert!(!echo.lock().1);
    simulation.restart_host(SERVER);
    simulation.run_until(SECOND, || echo.lock().1).unwrap();
}

#[test]
fn pause_stops_timers_and_the_clock_jumps() {
    let mut simulation = start_echo_server(0);
    let (start, times) = (simulation.get_unix_millis(), Arc::new(Mutex::new(Vec::new())));
    let output = times.clone();
    simulation.set_clock_offset(SERVER, 5);
    simulation.start_program(SERVER, move |environment| {
        let output = output.clone();
        async move {
            for _ in 0..3 {
                tokio::time::sleep(Duration::from_millis(703)).await;
                output.lock().push(environment.clock.get_unix_millis() - start);
            }
            io::Result::Ok(())
        }
    });
    simulation.run_for(SECOND).unwrap();
    simulation.pause_host(SERVER);
    simulation.run_for(SECOND * 9).unwrap();
    simulation.resume_host(SERVER);
    simulation.run_for(SECOND).unwrap();
    assert_eq!(*times.lock(), [708, 10_005, 10_708]);
}

#[test]
fn restart_uses_a_kept_stale_or_empty_disk() {
    let mut simulation = start_echo_server(0);
    simulation.start_program(SERVER, |environment| async move {
        let file = environment.disk.open_file("starts")?;
        file.write_at(file.get_length()?, b"s")?;
        file.sync()?;
        file.write_at(file.get_length()?, b"u")
    });
    simulation.run_for(SECOND).unwrap();
    let (kept, stale) = (simulation.get_disk(SERVER), simulation.get_disk(SERVER).copy_contents());
    stale.lose_unsynced_writes();
    for (disk, expected) in [(kept.clone(), "ssu"), (kept, "sssu"), (stale, "ssu"), (MemoryDisk::new(), "su")] {
        simulation.restart_host_with_disk(SERVER, disk);
        simulation.run_for(SECOND).unwrap();
        assert_eq!(simulation.get_disk(SERVER).read_file("starts").unwrap().unwrap(), expected.as_bytes());
    }
}

#[test]
fn program_errors_and_task_panics_fail_the_run() {
    let mut simulation = start_echo_server(3);
    simulation.start_program(SERVER, |environment| async move { environment.sockets.listen("server:1").await });
    let message = simulation.run_for(SECOND).unwrap_err().to_string();
    assert!(message.contains("seed 3: host server") && message.contains("server:1"), "{message}");
    let result = simulation.run_task(CLIENT, SECOND, |_| async { drop(tokio::spawn(async { panic!("detached") })) });
    assert!(result.unwrap_err().to_string().contains("detached"));
}

#[cfg(tokio_unstable)]
#[test]
fn watch_wakes_waiters_in_a_seeded_order() {
    let record_order = || {
        let task = |_| async {
            let (sender, order) = (tokio::sync::watch::Sender::new(()), Arc::new(Mutex::new(Vec::new())));
            for index in 0..32 {
                let (mut receiver, order) = (sender.subscribe(), order.clone());
                tokio::spawn(async move { receiver.changed().await.map(|()| order.lock().push(index)) });
            }
            tokio::time::sleep(SECOND).await;
            sender.send_replace(());
            sender.closed().await;
            order.lock().clone()
        };
        start_echo_server(0).run_task(CLIENT, SECOND * 2, task).unwrap()
    };
    assert_eq!(record_order(), record_order());
}

#[test]
fn bandwidth_limits_each_direction_and_keeps_the_order() {
    let mut simulation = start_echo_server(1);
    simulation.set_host_bandwidth(SERVER, std::num::NonZeroU64::new(800_000));
    let data = Vec::from_iter((0..100_000).map(|index| (index % 251) as u8));
    let echo = start_transfer(&mut simulation, data.clone());
    // The data is one packet, which takes 1.05 s in the downlink before its echo enters the uplink.
    simulation.run_for(2 * SECOND).unwrap();
    assert!((1..data.len()).contains(&echo.lock().0.len()));
    simulation.run_for(SECOND / 2).unwrap();
    assert!(echo.lock().0 == data);
}
