//! A lying server: an HTTP proxy in front of an honest one. The server itself has no switch that makes it lie.
//!
//! Where a lie cannot be told, as when there is no row to omit, the truth goes through.

mod lies;
mod listener;
mod proxy;
mod role;

pub use role::{Lie, Role};

use listener::Listener;
use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Instant,
};
use tokio::task::JoinHandle;
use troth_model::{Catalogue, Network};
use troth_server::tls::Acceptor;

/// It listens until it is dropped.
pub struct Liar {
    url: String,
    proxy: Arc<proxy::Proxy>,
    serving: JoinHandle<io::Result<()>>,
}

/// A network, with liars in front of some of its servers.
pub struct Liars {
    network: Network,
    _liars: Vec<Liar>,
}

#[derive(Debug, thiserror::Error)]
pub enum LiarError {
    #[error("there is no server {server}; they are numbered from 0 to {last}")]
    NoSuchServer { server: usize, last: usize },
    #[error("cannot start the liar in front of server {server}: {reason}")]
    Start { server: usize, reason: io::Error },
}

impl Liar {
    /// Listens on a free port of loopback, in front of the server at `honest_url`.
    pub async fn start(lie: Lie, honest_url: &str, catalogue: Arc<Catalogue>) -> io::Result<Self> {
        let listener = Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), Acceptor::Plain)?;
        Self::serve(listener, proxy::Proxy::new(lie, Instant::now(), honest_url, &[], catalogue)?)
    }

    /// Stands in front of one of the network's servers, and tells the truth until `from`. It needs a tokio runtime.
    pub fn in_front_of(
        network: &Network,
        role: Role,
        from: Instant,
        listen: SocketAddr,
        acceptor: Acceptor,
    ) -> Result<Self, LiarError> {
        Role::check(&[role], network.servers.len())?;
        let start = || {
            let catalogue = Catalogue::decode(&network.catalogue).map_err(io::Error::other)?;
            let honest_url = &network.servers[role.server].url;
            let proxy = proxy::Proxy::new(role.lie, from, honest_url, &network.tls_roots, catalogue.into())?;
            Self::serve(Listener::bind(listen, acceptor)?, proxy)
        };
        start().map_err(|reason| LiarError::Start { server: role.server, reason })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn lie(&self) -> Option<Lie> {
        *self.proxy.lie.lock()
    }

    /// From the next request on it tells this lie, or the truth.
    pub fn switch(&self, lie: Option<Lie>) {
        *self.proxy.lie.lock() = lie;
    }

    fn serve(listener: Listener, proxy: proxy::Proxy) -> io::Result<Self> {
        let url = listener.url()?;
        let proxy = Arc::new(proxy);
        let serving = tokio::spawn(axum::serve(listener, proxy.clone().routes()).into_future());
        Ok(Self { url, proxy, serving })
    }
}

impl Drop for Liar {
    fn drop(&mut self) {
        self.serving.abort();
    }
}

impl Liars {
    /// They tell the truth until `from`. They take the ports from `first_port` on, or else any that are free.
    /// Two roles for one server put one liar in front of the other.
    pub async fn start(
        honest: &Network,
        roles: &[Role],
        from: Instant,
        first_port: Option<u16>,
    ) -> Result<Self, LiarError> {
        let (mut network, mut liars) = (honest.clone(), Vec::new());
        for (&role, n) in roles.iter().zip(0..) {
            let listen = (Ipv4Addr::LOCALHOST, first_port.map_or(0, |first| first.saturating_add(n)));
            let liar = Liar::in_front_of(&network, role, from, listen.into(), Acceptor::Plain)?;
            network.servers[role.server].url = liar.url().into();
            liars.push(liar);
        }
        Ok(Self { network, _liars: liars })
    }

    /// As phones see it: each liar has the place of the server behind it.
    pub fn network(&self) -> &Network {
        &self.network
    }
}
