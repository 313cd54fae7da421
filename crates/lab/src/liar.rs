//! A lying server: an HTTP proxy in front of an honest one. The server itself has no switch that makes it lie.
//!
//! Where a lie cannot be told, as when there is no row to omit, the truth goes through.

mod lies;
mod proxy;
mod role;

pub use role::{Lie, Role};

use axum::serve::ListenerExt;
use std::{io, net::Ipv4Addr, sync::Arc, time::Instant};
use tokio::{net::TcpListener, task::JoinHandle};
use troth_model::{Catalogue, Network};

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
        Self::listen(0, proxy::Proxy::new(lie, Instant::now(), honest_url, &[], catalogue)?).await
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

    async fn listen(port: u16, proxy: proxy::Proxy) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        let url = format!("http://{}", listener.local_addr()?);
        let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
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
        Role::check(roles, honest.servers.len())?;
        let (mut network, mut liars) = (honest.clone(), Vec::new());
        for (&Role { server, lie }, n) in roles.iter().zip(0..) {
            let url = &mut network.servers[server].url;
            let start = async {
                let catalogue = Catalogue::decode(&honest.catalogue).map_err(io::Error::other)?;
                let proxy = proxy::Proxy::new(lie, from, url, &honest.tls_roots, catalogue.into())?;
                Liar::listen(first_port.map_or(0, |first| first.saturating_add(n)), proxy).await
            };
            let liar = start.await.map_err(|reason| LiarError::Start { server, reason })?;
            *url = liar.url().into();
            liars.push(liar);
        }
        Ok(Self { network, _liars: liars })
    }

    /// As phones see it: each liar has the place of the server behind it.
    pub fn network(&self) -> &Network {
        &self.network
    }
}
