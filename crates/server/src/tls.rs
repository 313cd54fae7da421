//! TLS 1.3 on the port that clients use. Validators reach each other on another port, which the engine encrypts.

mod authority;
mod files;
mod reload;
mod undecrypted;

pub(super) use authority::enable_tls;
pub use files::Files;

use rustls::{ServerConfig, server::NoServerSessionStorage};
use std::{io, path::Path, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    runtime::Handle,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use troth_client::tls_provider;

use reload::CurrentCertificate;
use undecrypted::Undecrypted;

use crate::Error;

/// A client that starts a handshake and never finishes it holds its connection no longer than this.
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// How much of a reply is encrypted ahead of a client that does not read. The limit on large messages does not count it.
const UNSENT_BYTES_MAX: usize = 16 << 10;

/// Turns an accepted socket into the stream that carries HTTP.
#[derive(Clone)]
pub enum Acceptor {
    Plain,
    Tls(TlsAcceptor, Arc<CurrentCertificate>),
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

impl Acceptor {
    /// Loads the certificate, if `files` names one, and reloads it whenever it changes for as long as `runtime` runs.
    pub fn start(dir: &Path, files: Option<&Files>, runtime: &Handle) -> Result<Self, Error> {
        let Some(files) = files else {
            return Ok(Self::Plain);
        };
        let certificate = CurrentCertificate::watch(files.relative_to(dir), runtime)?;
        let mut config = ServerConfig::builder_with_provider(tls_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(certificate.clone());
        config.alpn_protocols = vec![b"http/1.1".into()];
        // Resumption saves little CPU and no round trip, and most clients never come back to the same server.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self::Tls(Arc::new(config).into(), certificate))
    }

    /// The same for a server that starts over to mend itself. It keeps the certificate that it had in `earlier`, since
    /// the files may hold a bad renewal.
    pub(super) fn resume(
        earlier: &mut Option<Self>,
        dir: &Path,
        files: Option<&Files>,
        runtime: &Handle,
    ) -> Result<Self, Error> {
        if let Some(Self::Tls(_, certificate)) = earlier {
            certificate.watch_on(runtime);
        }
        let acceptor = earlier.take().map_or_else(|| Self::start(dir, files, runtime), Ok)?;
        Ok(earlier.insert(acceptor).clone())
    }

    pub fn certificate_days_left(&self) -> Option<i64> {
        match self {
            Self::Plain => None,
            Self::Tls(_, certificate) => Some(certificate.days_left()),
        }
    }

    /// Runs the whole handshake, if there is one.
    pub async fn accept(&self, socket: impl Stream + 'static) -> io::Result<Box<dyn Stream>> {
        let Self::Tls(tls, _) = self else {
            return Ok(Box::new(socket));
        };
        let undecrypted = Undecrypted::default();
        let socket = undecrypted.socket(socket);
        // The handshake is boxed so that its state does not stay part of the connection's task.
        let handshake = Box::pin(tls.accept_with(socket, |session| session.set_buffer_limit(Some(UNSENT_BYTES_MAX))));
        Ok(Box::new(undecrypted.session(timeout(HANDSHAKE_TIME_MAX, handshake).await??)))
    }
}
