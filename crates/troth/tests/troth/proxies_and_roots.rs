//! Proxies, passwords, the system's roots and older TLS, as the networks of organisations have them.

use crate::{
    caches::Nginx,
    harness::{Output, Site, payment, until},
    tls::{HOUR, Pair},
};
use rcgen::{PKCS_ECDSA_P256_SHA256, PKCS_ECDSA_P384_SHA384, PKCS_RSA_SHA256};
use serde_json::json;
use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    path::Path,
    sync::{Arc, Mutex},
    thread,
    time::SystemTime,
};
use troth_model::Network;

/// Troth takes this for the name of another machine, and the system for 127.0.0.1.
const FAR: &str = "0x7f000001";
const PASSWORD: &str = "s3cr3t";
const LOGIN: &str = "ann:s3cr3t%2F%40";
const BASIC: &str = "Basic YW5uOnMzY3IzdC9A";
const QUERY: &str = "SELECT name FROM funds WHERE id = 7";

/// An HTTP and SOCKS 5 proxy that wants [`LOGIN`], and connects every caller to one port of this machine.
struct Proxy {
    address: String,
    /// What each caller asked for first.
    asked: Arc<Mutex<Vec<String>>>,
}

impl Proxy {
    fn to(port: u16) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Self { address: listener.local_addr().unwrap().to_string(), asked: Arc::default() };
        let asked = proxy.asked.clone();
        thread::spawn(move || {
            for (caller, asked) in listener.incoming().flatten().zip(std::iter::repeat(asked)) {
                thread::spawn(move || Self::serve(caller, port, &asked));
            }
        });
        proxy
    }

    fn serve(mut caller: TcpStream, port: u16, asked: &Mutex<Vec<String>>) -> io::Result<()> {
        let (mut head, mut server) = (take(&caller, 1)?, TcpStream::connect(("127.0.0.1", port))?);
        if head == [5] {
            let counted = |socket: &TcpStream| take(socket, take(socket, 1)?[0].into());
            counted(&caller)?;
            caller.write_all(&[5, 2])?;
            take(&caller, 1)?;
            assert_eq!([counted(&caller)?, counted(&caller)?], [&b"ann"[..], b"s3cr3t/@"]);
            caller.write_all(&[1, 0])?;
            assert_eq!(take(&caller, 4)?, [5, 1, 0, 3], "the proxy is to look the name up");
            let (host, port) = (String::from_utf8(counted(&caller)?).unwrap(), take(&caller, 2)?);
            asked.lock().unwrap().push(format!("SOCKS {host}:{}", u16::from_be_bytes([port[0], port[1]])));
            caller.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
        } else {
            while !head.ends_with(b"\r\n\r\n") {
                head.extend(take(&caller, 1)?);
            }
            let head = String::from_utf8(head).unwrap();
            asked.lock().unwrap().push(head.lines().next().unwrap().into());
            if !head.lines().any(|line| line.eq_ignore_ascii_case(&format!("proxy-authorization: {BASIC}"))) {
                return caller.write_all(b"HTTP/1.1 407 Proxy Authentication Required\r\ncontent-length: 0\r\n\r\n");
            } else if head.starts_with("CONNECT") {
                caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
            } else {
                server.write_all(head.as_bytes())?;
            }
        }
        let (mut from, mut to) = (server.try_clone()?, caller.try_clone()?);
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        drop(io::copy(&mut caller, &mut server));
        server.shutdown(Shutdown::Both)
    }

    fn url(&self, scheme: &str) -> String {
        format!("{scheme}://{LOGIN}@{}", self.address)
    }

    fn take_asked(&self) -> Vec<String> {
        std::mem::take(&mut self.asked.lock().unwrap())
    }
}

fn take(mut socket: &TcpStream, count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; count];
    socket.read_exact(&mut bytes).map(|()| bytes)
}

/// A reverse proxy before server 0. It returns its port too.
fn reverse_proxy(site: &Site, pair: Option<&Pair>, settings: &str) -> (Nginx, u16) {
    let tls = pair.map_or(";".into(), |pair| {
        site.write("front.pem", format!("{}{}", pair.certificate, pair.key));
        format!(" ssl; ssl_certificate {0}; ssl_certificate_key {0};", site.path("front.pem").display())
    });
    site.write("passwords", "ann:{PLAIN}s3cr3t/@\n");
    let nginx = Nginx::start_with(site, &site.network().servers[0].url, |configuration| {
        configuration
            .replace(" reuseport backlog=4096;", &format!("{tls} {settings}"))
            .replace("proxy_pass_request_headers off;", "")
            .replace("proxy_cache replies;", "")
    });
    let port = nginx.url.rsplit(':').next().unwrap().parse().unwrap();
    (nginx, port)
}

fn sql(site: &Site, variables: &[(&str, &str)], options: &[&str], statement: &str) -> Output {
    Output::of(site.troth(&Site::sql_args(&[options, &["-c", statement]].concat())).envs(variables.iter().copied()))
}

/// Returns all that the client says.
fn failure(site: &Site, variables: &[(&str, &str)], url: &str) -> String {
    let output = sql(site, variables, &["--server", url, "--timeout", "3"], QUERY);
    assert_ne!(output.code, 0, "{}", output.stdout);
    output.stdout + &output.stderr
}

#[track_caller]
fn until_failure_says(site: &Site, variables: &[(&str, &str)], url: &str, words: &str) {
    until(words, || {
        let said = failure(site, variables, url);
        assert!(!said.contains(PASSWORD) && !said.contains("lied"), "{said}");
        said.contains(words)
    });
}

/// Writes, reads, takes a backup and runs a mirror, all by way of `url` alone.
fn use_everything(site: &mut Site, variables: &[(&str, &str)], url: &str, id: u16) {
    sql(site, variables, &["--server", url], &payment(id.into(), 1, 7, 5)).expect("committed");
    let saved = format!("answer-{id}");
    let answer = sql(site, variables, &["--server", url, "--save", &saved], QUERY).expect("verified");
    assert_eq!(answer["rows"], json!([["Wells"]]));

    let (backup, mirror) = (format!("backup-{id}"), format!("mirror-{id}"));
    let mut take = site.troth(&["backup", "take", &backup, "--network", "net/network.json", "--server", url]);
    let taken = Output::of(take.envs(variables.iter().copied()));
    assert_eq!(taken.code, 0, "{}", taken.stderr);
    site.write(&format!("said-by-backup-{id}"), taken.stdout + &taken.stderr);

    let listen = format!("127.0.0.1:{}", site.ports.first() + id);
    let mut follow =
        site.troth(&["mirror", &mirror, "--network", "net/network.json", "--listen", &listen, "--follow", url]);
    follow.args(["--log", "debug"]).envs(variables.iter().copied());
    site.spawn_aloud(id.into(), follow);
    site.sql_with(&["--server", &format!("http://{listen}")], QUERY).expect("verified");
}

fn files_with_password(dir: &Path) -> Vec<String> {
    let look = |entry: fs::DirEntry| {
        let text = String::from_utf8_lossy(&fs::read(entry.path()).unwrap_or_default()).into_owned();
        let has_it = text.contains(PASSWORD) || text.contains(BASIC);
        [files_with_password(&entry.path()), Vec::from_iter(has_it.then(|| entry.file_name().display().to_string()))]
    };
    let mut names = Vec::from_iter(fs::read_dir(dir).into_iter().flatten().flatten().flat_map(look).flatten());
    names.sort();
    names
}

#[test]
fn clients_mirrors_and_backups_whose_only_way_out_is_a_proxy_reach_a_server() {
    let mut site = Site::openhand(1);
    let pair = Pair::new("far.invalid", &PKCS_ECDSA_P256_SHA256, SystemTime::now() + HOUR);
    site.write("roots.pem", &pair.certificate);
    let (_front, tls_port) = reverse_proxy(&site, Some(&pair), "");
    let (to_tls, to_plain) = (Proxy::to(tls_port), Proxy::to(site.ports.first()));
    let closed = "far.invalid:7400";
    let ways = [
        ("HTTPS_PROXY", &to_tls, "http", "https", format!("CONNECT {closed} ")),
        ("http_proxy", &to_plain, "http", "http", format!(" http://{closed}/v1/")),
        ("ALL_PROXY", &to_tls, "socks5", "https", format!("SOCKS {closed}")),
    ];
    for (id, (variable, proxy, kind, scheme, request)) in (1..).zip(ways) {
        let variables = [(variable, &*proxy.url(kind)), ("SSL_CERT_FILE", "roots.pem")];
        use_everything(&mut site, &variables, &format!("{scheme}://{closed}"), id);
        assert!(proxy.take_asked().iter().any(|asked| asked.contains(&request)), "{variable}");
    }
    assert_eq!(files_with_password(&site.path("")), ["passwords"]);

    let wrong = format!("http://bob:{PASSWORD}@{}", to_tls.address);
    let (secure, plain) = (format!("https://{closed}"), format!("http://{closed}"));
    until_failure_says(
        &site,
        &[("HTTPS_PROXY", &wrong)],
        &secure,
        "HTTPS_PROXY names: tunnel error: proxy authorization",
    );
    until_failure_says(&site, &[("HTTP_PROXY", &wrong)], &plain, "407");
    until_failure_says(&site, &[("HTTP_PROXY", &format!("ftp://{LOGIN}@{FAR}"))], &plain, "write it as http://");
}

#[test]
fn loopback_the_exceptions_and_validators_use_no_proxy() {
    let mut site = Site::openhand(4);
    let proxy = Proxy::to(site.ports.first());
    let (url, far) = (proxy.url("http"), format!("http://{FAR}:{}", site.ports.first()));
    sql(&site, &[("ALL_PROXY", &url)], &[], QUERY).expect("verified");
    sql(&site, &[("ALL_PROXY", &url), ("no_proxy", &format!("a.test,{FAR}"))], &["--server", &far], QUERY)
        .expect("verified");

    site.kill([3]);
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    site.redirect_state_sync(3, site.network().servers.iter().map(|server| server.url.replace("127.0.0.1", FAR)));
    let mut validator = site.troth(&["serve", "net/server-3"]);
    validator.env("ALL_PROXY", &url);
    site.spawn_aloud(3, validator);
    site.sql_with(&["--server", &site.network().servers[3].url], QUERY).expect("verified");
    assert_eq!(proxy.take_asked(), [""; 0]);

    sql(&site, &[("ALL_PROXY", &url)], &["--server", &far], QUERY).expect("verified");
    assert_ne!(proxy.take_asked(), [""; 0]);
}

#[test]
fn a_password_in_a_url_goes_to_that_server_and_nowhere_else() {
    let mut site = Site::openhand(1);
    let settings = format!("auth_basic troth; auth_basic_user_file {};", site.path("passwords").display());
    let (front, port) = reverse_proxy(&site, None, &settings);
    let url = format!("http://{LOGIN}@127.0.0.1:{port}");
    until_failure_says(&site, &[], &front.url, "401");
    until_failure_says(&site, &[], &url.replace("ann", "bob"), "401");
    until_failure_says(&site, &[], &url.replace("http://", ""), "is not a server's address");
    use_everything(&mut site, &[], &url, 1);
    sql(&site, &[], &["--server", &url, "--cached"], QUERY).expect("verified");

    site.write("private.json", site.read("net/network.json").replace(&site.network().servers[0].url, &url));
    site.sql_with(&["--network", "private.json"], QUERY).expect("verified");
    for command in [&["status"][..], &["cluster", "export"], &["backup", "take", "backup"]] {
        let output = site.run(&[command, &["--network", "private.json"]].concat());
        assert_eq!(output.code, 0, "{}", output.stderr);
        site.write(&format!("said-by-{}", command[0]), output.stdout + &output.stderr);
    }
    assert!(site.read("said-by-status").contains(&front.url));

    let heard = TcpListener::bind("127.0.0.1:0").unwrap();
    let servers = [url, format!("http://{}", heard.local_addr().unwrap())];
    let network = Network { servers: servers.map(|url| troth_model::ServerAddress { url }).into(), ..site.network() };
    let (servers, runtime) = (troth_client::Servers::new(&network).unwrap(), tokio::runtime::Runtime::new().unwrap());
    let learnt = Some(network.servers[1].url.as_str().into());
    let call = troth_client::Call { url: learnt, ..troth_client::Call::new(0, "/v1/status".into(), Vec::new()) };
    runtime.spawn(async move { servers.send(call).await });
    let (head, _) = crate::relay::read(&heard.accept().unwrap().0).unwrap();
    assert!(!head.contains("authorization"), "an address that was learnt in its place got it: {head}");

    assert_eq!(files_with_password(&site.path("")), ["passwords", "private.json"]);
}

#[test]
fn a_client_reaches_a_reverse_proxy_with_only_tls_1_2_and_a_root_that_only_the_system_has() {
    let site = Site::openhand(1);
    let trusting = [("SSL_CERT_FILE", "roots.pem")];
    for algorithm in [&PKCS_RSA_SHA256, &PKCS_ECDSA_P384_SHA384] {
        let pair = Pair::new("127.0.0.1", algorithm, SystemTime::now() + HOUR);
        site.write("roots.pem", &pair.certificate);
        let (_front, port) = reverse_proxy(&site, Some(&pair), "ssl_protocols TLSv1.2;");
        let url = format!("https://127.0.0.1:{port}");
        sql(&site, &trusting, &["--server", &url], QUERY).expect("verified");
        until_failure_says(&site, &[("SSL_CERT_FILE", "missing.pem")], &url, "or the system's store");
        until_failure_says(&site, &trusting, &url.replace("127.0.0.1", "localhost"), "for another host name");
    }
    let expired = Pair::expired();
    site.write("roots.pem", &expired.certificate);
    let (_front, port) = reverse_proxy(&site, Some(&expired), "");
    until_failure_says(&site, &trusting, &format!("https://127.0.0.1:{port}"), "has expired");
}

/// Nobody writes to the pipe, so a client that opened it would never answer.
#[test]
fn a_client_that_knows_the_root_does_not_read_the_systems() {
    let site = crate::tls::site_with_tls(&["--servers", "1"]);
    assert!(std::process::Command::new("mkfifo").arg(site.path("roots.pem")).status().unwrap().success());
    sql(&site, &[("SSL_CERT_FILE", "roots.pem")], &[], QUERY).expect("verified");
}

#[test]
fn after_sighup_a_mirror_trusts_a_root_that_the_system_has_gained() {
    let mut site = Site::openhand(1);
    let pair = Pair::new("127.0.0.1", &PKCS_ECDSA_P256_SHA256, SystemTime::now() + HOUR);
    site.write("roots.pem", "");
    let (_front, port) = reverse_proxy(&site, Some(&pair), "error_log front.log info;");
    let (listen, upstream) = (format!("127.0.0.1:{}", site.ports.first() + 1), format!("https://127.0.0.1:{port}"));
    let mut mirror =
        site.troth(&["mirror", "mirror", "--network", "net/network.json", "--listen", &listen, "--follow", &upstream]);
    mirror.env("SSL_CERT_FILE", "roots.pem");
    let pid = site.spawn_aloud_with_id(1, mirror);
    // The first failure is that of the call which saw that nginx listens.
    until("it has refused the certificate", || site.read("cache/front.log").lines().count() > 2);
    site.write("roots.pem", &pair.certificate);
    crate::harness::signal(pid, rustix::process::Signal::HUP);
    site.sql_with(&["--server", &format!("http://{listen}")], QUERY).expect("verified");
}
