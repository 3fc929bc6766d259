//! A simulated mesh that records what its handlers receive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_net::{Credentials, Mesh, Topic, Traffic};
use qpost_protocol::ServerId;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::keys::{ExchangeSecret, Secret, VerifyingKey};
use qpost_simulation::{HostId, Options, Simulation};

pub const SECOND: Duration = Duration::from_secs(1);

pub fn create_credentials(index: u16) -> Credentials {
    let secret = ExchangeSecret(Secret::from_bytes([1; 32]).derive_secret("test", &index));
    Credentials { network: VerifyingKey([2; 32]), secret }
}

pub fn create_endpoint(index: u16) -> Endpoint {
    Endpoint { address: format!("server{index}:1"), transport_key: create_credentials(index).secret.get_public_key() }
}

pub fn create_peers(count: u16) -> Vec<(ServerId, Endpoint)> {
    (0..count).map(|index| (ServerId(index), create_endpoint(index))).collect()
}

/// Sender, receiver, topic and payload.
pub type Delivery = (u16, u16, Topic, Bytes);

pub struct Cluster {
    pub simulation: Simulation,
    pub deliveries: Arc<Mutex<Vec<Delivery>>>,
    pub traffic: Traffic,
    pub meshes: Arc<Mutex<BTreeMap<u16, Mesh>>>,
    count: u16,
}

impl Cluster {
    /// Starts `count` servers that echo the frames of inbound connections, and waits until all listen.
    pub fn start(seed: u64, count: u16, options: Options) -> Self {
        let simulation = Simulation::with_options(seed, options);
        let mut cluster =
            Self { simulation, deliveries: Arc::default(), traffic: Traffic::new(), meshes: Arc::default(), count };
        for index in 0..count {
            let host = cluster.simulation.add_host(&format!("server{index}"));
            let shared = (cluster.deliveries.clone(), cluster.traffic.clone(), cluster.meshes.clone());
            cluster.simulation.start_program(host, move |environment| {
                let (deliveries, traffic, meshes) = shared.clone();
                let handler = Arc::new(move |from: ServerId, topic, payload| {
                    deliveries.lock().push((from.0, index, topic, payload));
                });
                async move {
                    let (credentials, id) = (create_credentials(index), ServerId(index));
                    let (mesh, mut inbound_queue) =
                        Mesh::start(&environment, credentials, id, "any:1", handler, traffic).await?;
                    mesh.set_peers(create_peers(count));
                    meshes.lock().insert(index, mesh);
                    while let Some(inbound) = inbound_queue.recv().await {
                        let (mut sender, mut receiver) = inbound.connection.split();
                        tokio::spawn(async move {
                            while let Ok(frame) = receiver.receive_frame(1 << 20).await
                                && sender.send_frame(&frame).await.is_ok()
                            {}
                        });
                    }
                    std::io::Result::Ok(())
                }
            });
        }
        cluster.simulation.run_until(SECOND, || cluster.meshes.lock().len() == count.into()).unwrap();
        cluster
    }

    pub fn start_connected(seed: u64, count: u16) -> Self {
        let mut cluster = Self::start(seed, count, Options::default());
        cluster.wait_for_full_mesh(SECOND * 2);
        cluster
    }

    pub fn wait_for_full_mesh(&mut self, timeout: Duration) {
        let is_full = || self.meshes.lock().values().all(|mesh| mesh.get_connected().len() == self.count.into());
        self.simulation.run_until(timeout, is_full).unwrap();
    }

    pub fn get_mesh(&self, index: u16) -> Mesh {
        self.meshes.lock()[&index].clone()
    }

    pub fn get_connected(&self, index: u16) -> Vec<u16> {
        self.get_mesh(index).get_connected().iter().map(|id| id.0).collect()
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.simulation.run_for(duration).unwrap();
    }

    pub fn take_deliveries(&self) -> Vec<Delivery> {
        std::mem::take(&mut self.deliveries.lock())
    }

    pub fn get_hosts(&self) -> Vec<HostId> {
        (0..self.count.into()).map(HostId).collect()
    }
}
