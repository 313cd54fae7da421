//! `troth console`. It only hands out the page's files and `network.json`: the browser asks the servers itself.

use crate::{files, show};
use anyhow::{Context, Result, ensure};
use axum::{
    Router,
    extract::Request,
    http::{
        HeaderValue, StatusCode,
        header::{CACHE_CONTROL, X_CONTENT_TYPE_OPTIONS, X_FRAME_OPTIONS},
    },
    middleware::{self, Next},
    response::Response,
    routing::get,
};
use std::{
    env,
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
};
use tokio::net::TcpListener;
use tower_http::services::ServeDir;

/// Where the page's files may be, seen from the program's folder: unpacked, installed, or built in the repository.
const PLACES: [&str; 3] = ["console", "../share/troth/console", "../../js/console/dist"];

#[derive(clap::Args)]
pub struct Args {
    /// The network's network.json: all that the page takes on trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// A browser signs only on a page from loopback or HTTPS. It keeps keys by this address, so always use the same
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7301")]
    listen: SocketAddr,
    /// The folder of the page's files [default: the one that came with this program]
    #[arg(long, value_name = "DIR")]
    files: Option<PathBuf>,
}

pub fn run(Args { network, listen, files: dir }: Args) -> Result<ExitCode> {
    files::network(&network)?;
    let dir = dir.or_else(installed_files).context(
        "the console's files are not beside this program; give the folder `console` of Troth's archive with --files, \
         or build it with scripts/build-app",
    )?;
    ensure!(has_page(&dir), "{} has no index.html, so it is not the console's folder", dir.display());
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = TcpListener::bind(listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {listen}; give another with --listen"))?;
        if !listen.ip().is_loopback() {
            show::complain(
                "warning",
                "over plain HTTP, anyone on the way can replace the page. Put HTTPS in front of it",
            );
        }
        writeln!(io::stdout(), "The console is at http://{}/", listener.local_addr()?)?;
        // A publisher may renew the file at any time. It is written out anew, which leaves out any credentials in its URLs.
        let text = move || anyhow::Ok(serde_json::to_string_pretty(&files::network(&network)?)?);
        let newest = async move || text().or(Err(StatusCode::SERVICE_UNAVAILABLE));
        axum::serve(listener, with_page(Router::new().route("/network.json", get(newest)), &dir)).await?;
        Ok(ExitCode::SUCCESS)
    })
}

pub fn installed_files() -> Option<PathBuf> {
    let program = env::current_exe().ok()?;
    PLACES.iter().map(|place| program.with_file_name(place)).find(|dir| has_page(dir))
}

pub fn has_page(dir: &Path) -> bool {
    dir.join("index.html").is_file()
}

/// Serves the files in `dir` for every path that `routes` lacks.
pub fn with_page(routes: Router, dir: &Path) -> Router {
    routes.fallback_service(ServeDir::new(dir).precompressed_br()).layer(middleware::from_fn(add_headers))
}

/// The build names each file in `assets/` after its contents. All else may change at any time.
async fn add_headers(request: Request, next: Next) -> Response {
    let is_asset = request.uri().path().starts_with("/assets/");
    let mut response = next.run(request).await;
    let is_found = response.status().is_success() || response.status() == StatusCode::NOT_MODIFIED;
    let keeping = if is_asset && is_found { "public, max-age=31536000, immutable" } else { "no-cache" };
    // In a frame, another site could lay its own page over a button that signs.
    for (name, value) in [(CACHE_CONTROL, keeping), (X_FRAME_OPTIONS, "DENY"), (X_CONTENT_TYPE_OPTIONS, "nosniff")] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
