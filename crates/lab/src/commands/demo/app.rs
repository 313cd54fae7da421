//! Serves the phone app's files, and the `network.json` that it starts from, on a port apart from the servers'.

use crate::Sandbox;
use anyhow::{Context, Result, ensure};
use axum::{
    Json, Router,
    extract::Request,
    http::{HeaderValue, StatusCode, header::CACHE_CONTROL},
    middleware::{self, Next},
    response::Response,
    routing::get,
};
use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
};
use tower_http::{compression::CompressionLayer, services::ServeDir};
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
    /// All that the app calls: its own, and the servers'.
    pub ports: Vec<u16>,
}

impl App {
    pub fn bind(dir: &Path, port: Option<u16>) -> Result<Self> {
        let is_built = dir.join("index.html").is_file();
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
        let link = Link { url: format!("http://{own}/#/?network={}", network.id), ports };

        // A copy of the app that is hosted elsewhere may start from this file too.
        let published = sandbox.dir().join("network.json");
        let dated = async move || {
            let checked = troth_cli::files::network(&published).ok().and_then(|published| published.checked);
            Json(troth_model::Network { checked, ..network })
        };
        let network = get(dated).layer(middleware::map_response(async |response| cors::readable_by_any_page(response)));
        let routes = Router::new()
            .route("/network.json", network)
            .nest("/demo", levers.routes())
            .fallback_service(ServeDir::new(self.dir).precompressed_br())
            .layer(middleware::from_fn(say_how_long_to_keep))
            .layer(CompressionLayer::new());
        tokio::spawn(axum::serve(tokio::net::TcpListener::from_std(self.listener)?, routes).into_future());
        Ok(link)
    }
}

/// The build names each file in `assets/` after its contents. All else may change from one demo to the next.
async fn say_how_long_to_keep(request: Request, next: Next) -> Response {
    let is_asset = request.uri().path().starts_with("/assets/");
    let mut response = next.run(request).await;
    let is_found = response.status().is_success() || response.status() == StatusCode::NOT_MODIFIED;
    let keeping = if is_asset && is_found { "public, max-age=31536000, immutable" } else { "no-cache" };
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static(keeping));
    response
}
