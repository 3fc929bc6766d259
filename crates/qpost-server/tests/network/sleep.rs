//! Groups of 30% of the servers that take turns to be off, and the losses that the membership floor makes dearer.

use std::ops::Range;

use qpost_admin::ParameterChanges;

use crate::cluster::{Cluster, ClusterOptions, ROUND};

fn env(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[test]
fn experiment() {
    let count = env("N", 10);
    let changes = ParameterChanges { epoch_rounds: Some(env("EPOCH", 8) as u64), ..Default::default() };
    let options = ClusterOptions { client_count: 2, has_jitter: true, row_count: env("ROWS", 0) as u64 };
    let mut cluster = Cluster::start_with_options(env("SEED", 1) as u64, count, changes, options);
    let (mut sleeping, size): (Range<usize>, _) = (0..0, 3 * count / 10);
    for turn in 0..env("TURNS", 4) {
        let group = turn % env("GROUPS", 3) * size..turn % env("GROUPS", 3) * size + size;
        let offset = (env("OFFSET", 7000) + turn * env("STEP", 0)) as u64;
        let now = cluster.simulation.get_unix_millis() - cluster.start_unix_millis;
        let end = now / 10000 * 10000 + 20000 + offset;
        (0..3).for_each(|_| cluster.send_text(0, 1));
        let now = cluster.simulation.get_unix_millis() - cluster.start_unix_millis;
        cluster.simulation.run_for(std::time::Duration::from_millis(end - now)).unwrap();
        let start = cluster.simulation.get_elapsed();
        println!("CHANGE at {end}");
        let woken = std::mem::replace(&mut sleeping, group.clone());
        match env("MODE", 0) {
            0 => {
                cluster.crash_servers(group.clone());
                woken.for_each(|server| cluster.restart_server(server));
            }
            1 => {
                group.for_each(|server| cluster.simulation.pause_host(cluster.servers[server].host));
                woken.for_each(|server| cluster.simulation.resume_host(cluster.servers[server].host));
            }
            _ => {
                woken.for_each(|server| cluster.restart_server(server));
                cluster.stop_servers(group, 2 * ROUND);
            }
        }
        let log = cluster.servers[count - 1].log.clone();
        log.lock().abort_reasons.clear();
        let mut times = [None; 3];
        for step in 0..250 {
            cluster.simulation.run_for(ROUND / 10).unwrap();
            if step == 10 {
                cluster.send_text(1, 0);
            }
            let done = [
                log.lock().commits.last().unwrap().0 >= end / 10000,
                cluster.clients[0].1.lock().read_texts.len() > turn,
                cluster.clients[1].1.lock().read_texts.len() >= 3 * turn + 3,
            ];
            for (time, _) in times.iter_mut().zip(done).filter(|(_, done)| *done) {
                time.get_or_insert((cluster.simulation.get_elapsed() - start).as_secs());
            }
            if done == [true; 3] {
                break;
            }
        }
        let mut reasons = log.lock().abort_reasons.clone();
        reasons.truncate(5);
        println!("RESULT offset {offset}: commit, new, old {times:?} {reasons:?}");
        cluster.run_rounds(env("LENGTH", 6) as u32);
    }
}
