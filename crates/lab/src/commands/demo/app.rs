//! Serves the phone app and the console, and the `network.json` that they start from, on a port apart from the servers'.

use crate::Sandbox;
use anyhow::{Context, Result, ensure};
use axum::{Json, Router, middleware, routing::get};
use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
};
use tower_http::compression::CompressionLayer;
use troth_cli::console;
use troth_server::cors;

use super::levers::Levers;

/// A browser keeps an app's keys and files by origin, so each demo tries the same port.
pub const USUAL_PORT: u16 = 7300;

/// It has its port, and waits for a network.
pub struct App {
    dir: PathBuf,
    listener: TcpListener,
}

/// Where a visitor finds the app.
pub struct Link {
    pub url: String,
    /// The console's, if its files are installed.
    pub console_url: Option<String>,
    /// All that the app calls: its own, and the servers'.
    pub ports: Vec<u16>,
}

impl App {
    pub fn bind(dir: &Path, port: Option<u16>) -> Result<Self> {
        let is_built = console::has_page(dir);
        ensure!(is_built, "{} has no index.html; scripts/build-app builds the app into js/app/dist", dir.display());
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let listener = match port {
            Some(port) => bind(port).with_context(|| format!("cannot serve the app on 127.0.0.1:{port}"))?,
            None => bind(USUAL_PORT).or_else(|_| bind(0)).context("cannot find a port for the app")?,
        };
        listener.set_nonblocking(true)?;
        Ok(Self { dir: dir.into(), listener })
    }

    /// Serves for as long as the runtime lasts.
    pub async fn serve(self, sandbox: &Sandbox) -> Result<Link> {
        let (levers, network) = Levers::fit(sandbox).await?;
        let own = self.listener.local_addr()?;
        let servers = network.servers.iter().filter_map(|server| server.url.strip_prefix("http://")?.parse().ok());
        let ports = [own].into_iter().chain(servers).map(|address: SocketAddr| address.port()).collect();
        let console_files = console::installed_files();
        let console_url = console_files.is_some().then(|| format!("http://{own}/console/"));
        let link = Link { url: format!("http://{own}/#/?network={}", network.id), console_url, ports };

        // A copy of the app that is hosted elsewhere may start from this file too.
        let published = sandbox.dir().join("network.json");
        let dated = async move || {
            let checked = troth_cli::files::network(&published).ok().and_then(|published| published.checked);
            Json(troth_model::Network { checked, ..network })
        };
        let network = get(dated).layer(middleware::map_response(async |response| cors::readable_by_any_page(response)));
        let network = Router::new().route("/network.json", network);
        let mut routes = console::with_page(network.clone().nest("/demo", levers.routes()), &self.dir);
        if let Some(dir) = console_files {
            routes = routes.nest_service("/console", console::with_page(network, &dir));
        }
        let routes = routes.layer(CompressionLayer::new());
        tokio::spawn(axum::serve(tokio::net::TcpListener::from_std(self.listener)?, routes).into_future());
        Ok(link)
    }
}
