//! Keeps the certificate that a server presents up to date with its files.
//!
//! It reads them every second, and so needs no signal from whatever renews them. Open connections are not affected.

use arc_swap::ArcSwap;
use rustls::{
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{runtime::Handle, task::spawn_blocking, time::sleep};
use troth_client::ServerStatus;

use super::{
    Clients,
    files::{Certificate, Files},
};
use crate::{Error, folder::bad_file};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const SECONDS_PER_DAY: u64 = 24 * 60 * 60;

#[derive(Debug)]
pub struct CurrentCertificate(ArcSwap<Certificate>, Files, Clients);

impl CurrentCertificate {
    /// An expired certificate is no reason not to start, because a validator is still needed for its votes.
    pub fn watch(files: Files, clients: Clients, runtime: &Handle) -> Result<Arc<Self>, Error> {
        let current = Arc::new(Self(ArcSwap::from_pointee(files.load()?), files, clients));
        current.0.load().warn_if_costly();
        current.watch_on(runtime);
        Ok(current)
    }

    pub fn watch_on(self: &Arc<Self>, runtime: &Handle) {
        runtime.spawn(self.clone().follow(self.1.clone()));
    }

    /// Whole days until it expires, or -1 once it has.
    pub fn days_left(&self) -> i64 {
        let left = self.0.load().validity.end().duration_since(SystemTime::now());
        left.map_or(-1, |left| (left.as_secs() / SECONDS_PER_DAY) as i64)
    }

    async fn follow(self: Arc<Self>, files: Files) {
        let mut expiry_warning = None;
        let mut last_problem = None;
        let mut logged_problem = None;
        loop {
            let warning = ServerStatus::certificate_warning(self.days_left());
            if let Some(warning) = warning.as_ref().filter(|_| warning != expiry_warning) {
                tracing::warn!("{warning}; renew {}", files.certificate.display());
            }
            expiry_warning = warning;

            sleep(POLL_INTERVAL).await;
            let current = self.clone();
            let files = files.clone();
            let Ok(reloaded) = spawn_blocking(move || current.reload(&files)).await else { return };
            let problem = reloaded.err().map(|error| error.to_string());
            // A renewal replaces two files one after the other, so only a problem that is seen twice is worth a warning.
            if problem == last_problem && problem != logged_problem {
                problem.iter().for_each(|problem| tracing::warn!("keeping the current TLS certificate: {problem}"));
                logged_problem.clone_from(&problem);
            }
            last_problem = problem;
        }
    }

    fn reload(&self, files: &Files) -> Result<(), Error> {
        let loaded = files.load()?;
        if loaded.chain_and_key.cert == self.0.load().chain_and_key.cert {
            return Ok(());
        }
        if !loaded.validity.contains(&SystemTime::now()) {
            return Err(bad_file(&files.certificate)("it has expired, or is not valid yet"));
        }
        let advice = "If they do trust it, add its authority to `tls_roots` in this folder's network.json, or restart";
        let refused = |why| bad_file(&files.certificate)(format!("clients would refuse it: {why}. {advice}"));
        self.2.check_renewal(&self.0.load(), &loaded).map_err(refused)?;
        loaded.warn_if_costly();
        self.0.store(loaded.into());
        tracing::info!(days_left = self.days_left(), "loaded a new TLS certificate");
        Ok(())
    }
}

impl ResolvesServerCert for CurrentCertificate {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        super::session::note_hello(&hello);
        Some(self.0.load().chain_and_key.clone())
    }
}
