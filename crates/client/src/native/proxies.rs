//! The way to a server from behind a proxy, which the environment names as it does for curl.
//!
//! An HTTP proxy is asked for a tunnel to an `https://` URL, and is handed the requests for an `http://` one, since most
//! proxies refuse tunnels to other ports than 443. A SOCKS 5 proxy always makes a tunnel. Either way the proxy looks up the
//! server's name, which this machine may be unable to do. Loopback is always reached directly.

use super::sockets::{WatchedConnector, WatchedSocket};
use futures_util::{FutureExt, TryFutureExt, future::BoxFuture};
use hyper::{Uri, header::HeaderValue};
use hyper_util::client::{
    legacy::connect::proxy::{SocksV5, Tunnel},
    proxy::matcher::{Intercept, Matcher},
};
use std::{
    env,
    error::Error,
    io,
    net::IpAddr,
    sync::Arc,
    task::{Context, Poll},
};
use tower_service::Service;

const SOCKS_PORT: u16 = 1080;

/// The default has none.
#[derive(Clone, Debug, Default)]
pub(super) struct Proxies {
    for_http: Option<Arc<Setting>>,
    for_https: Option<Arc<Setting>>,
}

#[derive(Debug)]
struct Setting {
    /// Errors name the variable and never its value, which may hold a password.
    variable: &'static str,
    matcher: Matcher,
}

impl Proxies {
    pub fn from_env() -> Self {
        Self::from_variables(|name| env::var(name).ok())
    }

    fn from_variables(value_of: impl Fn(&str) -> Option<String>) -> Self {
        // A web server sets `HTTP_PROXY` for a CGI program from a header of its visitor.
        let is_forgeable = |name| name == "HTTP_PROXY" && value_of("REQUEST_METHOD").is_some();
        let first = |names: &[&'static str]| {
            names.iter().find_map(|&name| {
                Some((name, value_of(name).filter(|value| !value.is_empty() && !is_forgeable(name))?))
            })
        };
        let setting = |lower, upper| {
            let (variable, url) = first(&[lower, upper, "all_proxy", "ALL_PROXY"])?;
            let (_, exceptions) = first(&["no_proxy", "NO_PROXY"]).unwrap_or_default();
            let matcher = |url: &str| Matcher::builder().all(url).no(&exceptions).build_strict();
            // A mistyped proxy is not bypassed. It fails like one of an unknown kind, for the calls that would use it.
            let matcher = matcher(url.trim()).or_else(|_| matcher("socks4://unusable")).ok()?;
            Some(Arc::new(Setting { variable, matcher }))
        };
        Self { for_http: setting("http_proxy", "HTTP_PROXY"), for_https: setting("https_proxy", "HTTPS_PROXY") }
    }

    /// Returns the proxy by which `server` is reached, and the variable that names it.
    fn to(&self, server: &Uri) -> Option<(Intercept, &'static str)> {
        let setting = if is_tls(server) { &self.for_https } else { &self.for_http };
        let setting = setting.as_ref().filter(|_| !server.host().is_some_and(is_loopback))?;
        Some((setting.matcher.intercept(server)?, setting.variable))
    }

    pub fn stand_before(&self, url: &str) -> bool {
        (self.for_http.is_some() || self.for_https.is_some()) && url.parse().is_ok_and(|url| self.to(&url).is_some())
    }

    /// Returns the `Proxy-Authorization` of a request that the proxy itself reads. One in a tunnel must not have that.
    pub fn authorization(&self, server: &Uri) -> Option<HeaderValue> {
        let (proxy, _) = self.for_http.as_ref().filter(|_| !is_tls(server)).and_then(|_| self.to(server))?;
        proxy.basic_auth().cloned()
    }
}

fn is_tls(server: &Uri) -> bool {
    server.scheme_str() == Some("https")
}

fn is_loopback(host: &str) -> bool {
    match host.trim_matches(['[', ']']).parse::<IpAddr>().map(|address| address.to_canonical()) {
        Ok(address) => address.is_loopback() || address.is_unspecified(),
        Err(_) => {
            host.trim_end_matches('.').rsplit('.').next().is_some_and(|top| top.eq_ignore_ascii_case("localhost"))
        }
    }
}

/// Opens a connection that leads to a server, directly or through its proxy.
#[derive(Clone, Debug)]
pub(super) struct Route {
    pub tcp: WatchedConnector,
    pub proxies: Proxies,
}

impl Service<Uri> for Route {
    type Response = WatchedSocket;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<WatchedSocket>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.tcp.poll_ready(context)
    }

    fn call(&mut self, server: Uri) -> Self::Future {
        let Some((proxy, variable)) = self.proxies.to(&server) else { return self.tcp.call(server) };
        // To its caller this is a server that cannot be connected to, as when the server is down and the proxy says so.
        let explain = move |error: Box<dyn Error + Send + Sync>| {
            let cause = std::iter::successors(Some(&*error as &dyn Error), |&error| error.source()).last();
            let why = format!("through the proxy that {variable} names: {}", cause.unwrap_or(&*error));
            io::Error::new(io::ErrorKind::ConnectionRefused, why)
        };
        connect_through(proxy, self.tcp.clone(), server).map_err(explain).boxed()
    }
}

async fn connect_through(
    proxy: Intercept,
    mut tcp: WatchedConnector,
    server: Uri,
) -> Result<WatchedSocket, Box<dyn Error + Send + Sync>> {
    let at = proxy.uri().clone();
    match at.scheme_str() {
        Some("http") if is_tls(&server) => {
            let tunnel = Tunnel::new(at, tcp);
            Ok(proxy.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth).call(server).await?)
        }
        Some("http") => Ok(tcp.call(at).await?.into_forwarding_proxy()),
        Some("socks5" | "socks5h") => {
            let at = format!("socks5://{}:{}", at.host().unwrap_or_default(), at.port_u16().unwrap_or(SOCKS_PORT));
            let mut socks = SocksV5::new(at.parse()?, tcp);
            if let Some((user, password)) = proxy.raw_auth() {
                socks = socks.with_auth(user.into(), password.into());
            }
            Ok(socks.call(server).await?)
        }
        _ => Err("write it as http://HOST:PORT or socks5://HOST:PORT".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn proxies(variables: &[(&str, &str)]) -> Proxies {
        Proxies::from_variables(|name| Some(variables.iter().find(|(set, _)| *set == name)?.1.into()))
    }

    fn variable_for(url: &str, variables: &[(&str, &str)]) -> Option<&'static str> {
        Some(proxies(variables).to(&url.parse().unwrap())?.1)
    }

    #[test]
    fn each_scheme_has_its_variables_and_lower_case_comes_first() {
        let set = [("https_proxy", "p:1"), ("HTTPS_PROXY", "p:2"), ("http_proxy", ""), ("ALL_PROXY", "p:3")];
        assert_eq!(variable_for("https://a.test", &set), Some("https_proxy"));
        assert_eq!(variable_for("http://a.test", &set), Some("ALL_PROXY"));
        assert_eq!(variable_for("http://a.test", &set[..3]), None);
        assert_eq!(variable_for("http://a.test", &[("HTTP_PROXY", "p:1")]), Some("HTTP_PROXY"));
        assert_eq!(variable_for("http://a.test", &[("HTTP_PROXY", "p:1"), ("REQUEST_METHOD", "GET")]), None);
    }

    #[test]
    fn loopback_and_the_exceptions_go_direct_even_if_the_proxy_is_mistyped() {
        for proxy in ["p:1", "not a proxy"] {
            let set = [("ALL_PROXY", proxy), ("NO_PROXY", "b.test, 192.0.2.0/24")];
            for host in ["127.0.0.9", "[::1]", "0.0.0.0", "LocalHost", "a.localhost", "x.b.test", "192.0.2.7"] {
                assert_eq!(variable_for(&format!("http://{host}:1"), &set), None, "{host}");
            }
            for host in ["ab.test", "localhost.test", "198.51.100.1"] {
                assert_eq!(variable_for(&format!("http://{host}:1"), &set), Some("ALL_PROXY"), "{host}");
            }
        }
    }

    #[test]
    fn only_a_request_that_the_proxy_reads_carries_its_password() {
        let has_it = |proxy, url: &str| {
            proxies(&[("ALL_PROXY", proxy), ("NO_PROXY", "b.test")]).authorization(&url.parse().unwrap()).is_some()
        };
        assert!(has_it("http://u:p@p:1", "http://a.test"));
        for url in ["https://a.test", "http://b.test", "http://localhost"] {
            assert!(!has_it("http://u:p@p:1", url), "{url}");
        }
        assert!(!has_it("socks5://u:p@p:1", "http://a.test"));
    }
}
