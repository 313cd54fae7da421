//! TLS 1.3 on the port that clients use. Validators reach each other on another port, which the engine encrypts.

mod authority;
mod clients;
mod files;
mod reload;
mod session;

pub(crate) use authority::enable_tls;
pub use clients::Clients;
pub use files::Files;
pub(crate) use session::Session;

use rustls::{ServerConfig, server::NoServerSessionStorage};
use std::{path::Path, sync::Arc};
use tokio::runtime::Handle;
use troth_client::{HTTP_PROTOCOL, tls_provider};
use troth_model::Network;

use crate::{Error, folder::NETWORK};
use reload::CurrentCertificate;

/// Says whether clients must use TLS, and with which certificate.
#[derive(Clone)]
pub enum Acceptor {
    Plain,
    Tls(Arc<ServerConfig>, Arc<CurrentCertificate>),
}

impl Acceptor {
    /// Loads the certificate, if `files` names one, and reloads it whenever it changes for as long as `runtime` runs.
    pub fn start(dir: &Path, files: Option<&Files>, clients: Clients, runtime: &Handle) -> Result<Self, Error> {
        let Some(files) = files else {
            return Ok(Self::Plain);
        };
        let certificate = CurrentCertificate::watch(files.relative_to(dir), clients, runtime)?;
        let mut config = ServerConfig::builder_with_provider(tls_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(certificate.clone());
        config.alpn_protocols = vec![HTTP_PROTOCOL.into()];
        // Resumption saves little CPU and no round trip, and most clients never come back to the same server.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self::Tls(Arc::new(config), certificate))
    }

    /// The same for a server that starts over to repair itself. It keeps the certificate that it had in `earlier`, since
    /// the files may hold a bad renewal.
    pub(crate) fn resume(
        earlier: &mut Option<Self>,
        dir: &Path,
        files: Option<&Files>,
        (network, url): (&Network, Option<String>),
        runtime: &Handle,
    ) -> Result<Self, Error> {
        if let Some(Self::Tls(_, certificate)) = earlier {
            certificate.watch_on(runtime);
        }
        let clients = Clients { roots: network.tls_roots.clone(), network_file: dir.join(NETWORK), url };
        let acceptor = earlier.take().map_or_else(|| Self::start(dir, files, clients, runtime), Ok)?;
        Ok(earlier.insert(acceptor).clone())
    }

    pub fn certificate_days_left(&self) -> Option<i64> {
        match self {
            Self::Plain => None,
            Self::Tls(_, certificate) => Some(certificate.days_left()),
        }
    }

    pub fn config(&self) -> Option<Arc<ServerConfig>> {
        match self {
            Self::Plain => None,
            Self::Tls(config, _) => Some(config.clone()),
        }
    }
}
