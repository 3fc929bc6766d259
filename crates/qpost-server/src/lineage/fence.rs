//! The highest start certificate that this server has verified. It never serves a lower lineage again.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::keys::NetworkId;
use qpost_protocol::lineage::{Lineage, StartCertificate};
use qpost_runtime::Environment;
use tokio::sync::watch;

use crate::ServerError;
use crate::storage::{read_replaceable_record, write_record};

const FENCE_FILE: &str = "fence.bin";
const FENCE_VERSION: u8 = 1;

#[derive(Clone)]
pub struct Fence {
    environment: Environment,
    network: NetworkId,
    certificate: watch::Sender<Option<Arc<StartCertificate>>>,
    write_lock: Arc<Mutex<()>>,
}

impl Fence {
    pub fn open(environment: &Environment, network: NetworkId) -> Result<Self, ServerError> {
        let certificate = watch::Sender::new(read_replaceable_record(&*environment.disk, FENCE_FILE, FENCE_VERSION)?);
        Ok(Self { environment: environment.clone(), network, certificate, write_lock: Arc::default() })
    }

    pub fn get_certificate(&self) -> Option<Arc<StartCertificate>> {
        self.certificate.borrow().clone()
    }

    /// Returns the lineage of the certificate, or 0.
    pub fn get_lineage(&self) -> Lineage {
        self.certificate.borrow().as_ref().map_or(0, |certificate| certificate.start.lineage)
    }

    /// Returns the certificate if it exceeds `lineage`.
    pub fn find_higher_certificate(&self, lineage: Lineage) -> Option<Box<StartCertificate>> {
        let certificate = self.get_certificate().filter(|certificate| certificate.start.lineage > lineage)?;
        Some(Box::new((*certificate).clone()))
    }

    /// Waits for a certificate that exceeds `lineage`.
    pub async fn wait_for_higher_certificate(&self, lineage: Lineage) -> Box<StartCertificate> {
        let mut changes = self.certificate.subscribe();
        loop {
            if let Some(certificate) = self.find_higher_certificate(lineage) {
                return certificate;
            }
            // `self` holds the sender.
            _ = changes.changed().await;
        }
    }

    /// Stores `certificate` if it is higher and authentic, and otherwise ignores it.
    pub async fn raise_fence(&self, certificate: StartCertificate) -> Result<(), ServerError> {
        let (fence, lineage) = (self.clone(), certificate.start.lineage);
        let store_certificate = move || {
            let _guard = fence.write_lock.lock();
            if lineage > fence.get_lineage() && certificate.verify_signatures(fence.network).is_ok() {
                write_record(&*fence.environment.disk, FENCE_FILE, FENCE_VERSION, &certificate)?;
                tracing::info!(lineage, "the organizer has restarted the network");
                fence.certificate.send_replace(Some(Arc::new(certificate)));
            }
            Ok(())
        };
        self.environment.run_blocking(store_certificate).await
    }
}
