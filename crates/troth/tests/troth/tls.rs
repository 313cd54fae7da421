//! Servers and mirrors that speak TLS, and the clients that reach them.

use crate::{
    harness::{Site, payment, until},
    rejoining::from_server_0,
};
use rcgen::{
    CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256, PKCS_ECDSA_P384_SHA384, PKCS_ED25519, PKCS_RSA_SHA256,
    SignatureAlgorithm,
};
use serde_json::json;
use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    time::{Duration, SystemTime},
};
use tokio::runtime::Runtime;
use troth_client::{Fault, LightClient, Limits, Servers};
use troth_model::{Height, Network, ServerAddress};

pub const HOUR: Duration = Duration::from_secs(60 * 60);

/// A self-signed certificate, which a client accepts only if it has that very one as a root.
pub struct Pair {
    pub certificate: String,
    pub key: String,
}

impl Pair {
    pub fn new(host: &str, algorithm: &'static SignatureAlgorithm, expiry: SystemTime) -> Self {
        let mut params = CertificateParams::new([host.into()]).unwrap();
        params.not_after = expiry.into();
        let key = KeyPair::generate_for(algorithm).unwrap();
        Self { certificate: params.self_signed(&key).unwrap().pem(), key: key.serialize_pem() }
    }

    fn valid_for(time: Duration) -> Self {
        Self::new("127.0.0.1", &PKCS_ECDSA_P256_SHA256, SystemTime::now() + time)
    }

    pub fn expired() -> Self {
        Self::new("127.0.0.1", &PKCS_ECDSA_P256_SHA256, SystemTime::now() - HOUR)
    }

    fn install(&self, site: &Site, folder: &str) {
        site.write(&format!("net/{folder}/tls/certificate.pem"), &self.certificate);
        site.write(&format!("net/{folder}/tls/key.pem"), &self.key);
    }
}

/// Returns a client, with no connection yet, that asks only this server and has only this extra root.
fn client(site: &Site, server: usize, root: &str) -> Servers {
    let network = site.network();
    let servers = vec![network.servers[server].clone()];
    Servers::new(&Network { servers, tls_roots: vec![root.into()], ..network }).unwrap()
}

fn until_logged(site: &Site, folder: &str, words: &str) {
    until(words, || site.read(&format!("net/{folder}/log")).contains(words));
}

pub fn site_with_tls(options: &[&str]) -> Site {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&[&["--tls", "--load", "funds=funds.csv"], options].concat());
    site
}

#[test]
fn a_client_writes_and_reads_through_servers_and_mirrors() {
    let site = site_with_tls(&["--servers", "4", "--mirrors", "1"]);
    for (id, server) in (1..).zip(site.network().servers) {
        assert!(server.url.starts_with("https://"));
        site.sql_with(&["--server", &server.url], &payment(id, 1, 7, 500)).expect("committed");
    }
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[5]]));
}

#[test]
fn a_server_that_lost_its_data_and_a_new_mirror_sync_state_over_tls() {
    let mut site = site_with_tls(&["--servers", "4"]);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    site.kill([3]);
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    site.serve(3);
    site.mirror(4, &[]);
    for url in [site.network().servers[3].url.clone(), format!("http://127.0.0.1:{}", site.ports.first() + 4)] {
        let answer = site.sql_with(&["--server", &url], "SELECT count(*) FROM entries").expect("verified");
        assert_eq!(answer["rows"], json!([[1]]));
    }
}

fn add_root(site: &Site, folder: &str, pair: &Pair) {
    let mut network = site.network();
    network.tls_roots.push(pair.certificate.clone());
    site.write(&format!("net/{folder}/network.json"), serde_json::to_vec(&network).unwrap());
}

#[test]
fn a_certificate_for_another_host_does_not_replace_a_good_one() {
    let site = site_with_tls(&["--servers", "1", "--mirrors", "1"]);
    let other = Pair::new("www.example", &PKCS_ECDSA_P256_SHA256, SystemTime::now() + HOUR);
    for (server, folder) in ["server-0", "mirror-1"].into_iter().enumerate() {
        let (runtime, root) = (Runtime::new().unwrap(), &site.network().tls_roots[0]);
        let is_served = || runtime.block_on(client(&site, server, root).status(0)).is_ok();
        until("the old certificate is served", is_served);
        add_root(&site, folder, &other);
        other.install(&site, folder);
        until_logged(&site, folder, "not valid for name");
        until("the old certificate is still served", is_served);
    }
}

#[test]
fn a_renewed_certificate_is_served_without_a_restart_and_open_connections_stay() {
    let site = site_with_tls(&["--servers", "1", "--mirrors", "1"]);
    let runtime = Runtime::new().unwrap();
    let old_root = &site.network().tls_roots[0];
    let renewed = Pair::valid_for(100 * 24 * HOUR + HOUR);
    for (server, folder) in ["server-0", "mirror-1"].into_iter().enumerate() {
        let connected = client(&site, server, old_root);
        let is_served = |client: &Servers| runtime.block_on(client.status(0)).is_ok();
        until("the old certificate is served", || is_served(&connected));
        renewed.install(&site, folder);
        until_logged(&site, folder, "clients would refuse it");
        assert!(is_served(&client(&site, server, old_root)));
        add_root(&site, folder, &renewed);
        until_logged(&site, folder, "loaded a new TLS certificate");
        assert!(is_served(&connected), "its connection was opened before the renewal");
        assert!(!is_served(&client(&site, server, old_root)));
        let status = runtime.block_on(client(&site, server, &renewed.certificate).status(0)).unwrap();
        assert_eq!(status.certificate_days_left, Some(100));
    }
}

#[test]
fn a_running_mirror_follows_a_validator_that_has_changed_its_authority() {
    let mut site = site_with_tls(&["--servers", "1", "--mirrors", "1"]);
    let (runtime, renewed) = (Runtime::new().unwrap(), Pair::valid_for(100 * 24 * HOUR));
    ["server-0", "mirror-1"].into_iter().for_each(|folder| add_root(&site, folder, &renewed));
    until_logged(&site, "server-0", "trusts the new TLS roots");
    site.kill([0]);
    renewed.install(&site, "server-0");
    site.serve(0);
    let mirror = client(&site, 1, &site.network().tls_roots[0]);
    let height = || runtime.block_on(mirror.status(0)).ok().and_then(|status| status.height).unwrap_or_default().0;
    let before = height();
    until("the mirror follows", || height() > before + 8);
}

#[test]
fn a_bad_pair_is_logged_and_the_old_certificate_stays_until_a_good_one_comes() {
    let site = site_with_tls(&["--servers", "1"]);
    let good = Pair::valid_for(50 * HOUR);
    let half = |pem: &str| pem[..pem.len() / 2].to_string();
    let bad_pairs = [
        (Pair { certificate: half(&good.certificate), key: good.key.clone() }, "not a whole chain of certificates"),
        (Pair { certificate: good.certificate.clone(), key: half(&good.key) }, "not a whole, unencrypted private key"),
        (Pair { key: Pair::valid_for(HOUR).key, certificate: good.certificate.clone() }, "is not for the key in"),
        (Pair::new("127.0.0.1", &PKCS_ED25519, SystemTime::now() + HOUR), "no kind that every browser takes"),
        (Pair::expired(), "it has expired"),
    ];
    for (pair, complaint) in bad_pairs {
        pair.install(&site, "server-0");
        until_logged(&site, "server-0", complaint);
        assert_eq!(site.rows("SELECT name FROM funds"), json!([["Wells"]]));
    }

    add_root(&site, "server-0", &good);
    good.install(&site, "server-0");
    let warning = "the TLS certificate expires within 3 days";
    until_logged(&site, "server-0", warning);
    let network = Network { tls_roots: vec![good.certificate], ..site.network() };
    site.write("renewed.json", serde_json::to_vec(&network).unwrap());
    until("the status warns", || site.run(&["status", "--network", "renewed.json"]).stdout.contains(warning));
}

/// It mends itself by starting over within its process.
#[test]
fn a_server_mends_itself_after_a_bad_renewal_and_after_its_peers_have_changed_their_urls() {
    let mut site = Site::new();
    site.write(
        "funds.csv",
        String::from_iter(["id,charity\n".into()].into_iter().chain((0..20_000).map(|id| format!("{id},1\n")))),
    );
    site.up(&["--tls", "--servers", "4", "--load", "funds=funds.csv"]);
    site.kill([0]);
    let urls = site.read("net/server-0/network.json");
    site.write("net/server-0/network.json", urls.replace("https://", "http://"));
    site.serve_aloud(0);
    from_server_0(&site, "SELECT count(*) FROM troth_keys");

    site.write("net/server-0/network.json", urls);
    Pair::new("127.0.0.1", &PKCS_ED25519, SystemTime::now() + HOUR).install(&site, "server-0");
    let state = fs::File::options().write(true).open(site.path("net/server-0/data/state/segments")).unwrap();
    (16_384..state.metadata().unwrap().len()).step_by(1000).for_each(|at| state.write_all_at(b"?", at).unwrap());
    assert_eq!(from_server_0(&site, "SELECT count(*) FROM funds WHERE id % 2 = 0"), json!([[10_000]]));
    assert!(site.read("said-0").contains("fetching from peers"));
}

/// It reads that file again when it starts over.
#[test]
fn a_server_mends_itself_although_a_url_has_been_mistyped_since_its_start() {
    let mut site = Site::new();
    site.write(
        "funds.csv",
        String::from_iter(["id,charity\n".into()].into_iter().chain((0..20_000).map(|id| format!("{id},1\n")))),
    );
    site.up(&["--tls", "--servers", "4", "--load", "funds=funds.csv"]);
    site.kill([0]);
    site.serve_aloud(0);
    from_server_0(&site, "SELECT count(*) FROM troth_keys");

    site.write("net/server-0/network.json", site.read("net/server-0/network.json").replacen("https://", "", 1));
    let state = fs::File::options().write(true).open(site.path("net/server-0/data/state/segments")).unwrap();
    (16_384..state.metadata().unwrap().len()).step_by(1000).for_each(|at| state.write_all_at(b"?", at).unwrap());
    assert_eq!(from_server_0(&site, "SELECT count(*) FROM funds WHERE id % 2 = 0"), json!([[10_000]]));
    assert!(site.read("said-0").contains("fetching from peers"));
}

#[test]
fn a_server_starts_with_an_rsa_key_renews_to_p384_and_warns_of_the_cost() {
    let mut site = site_with_tls(&["--servers", "1"]);
    let pairs =
        [&PKCS_RSA_SHA256, &PKCS_ECDSA_P384_SHA384].map(|kind| Pair::new("127.0.0.1", kind, SystemTime::now() + HOUR));
    let roots = Vec::from_iter(pairs.iter().map(|pair| pair.certificate.clone()));
    site.kill([0]);
    site.write(
        "net/server-0/network.json",
        serde_json::to_vec(&Network { tls_roots: roots, ..site.network() }).unwrap(),
    );
    for (done, pair) in pairs.iter().enumerate() {
        pair.install(&site, "server-0");
        if done == 0 {
            site.serve_aloud(0);
        }
        until("it warns", || site.read("said-0").matches("several times the CPU").count() > done);
        let network = Network { tls_roots: vec![pair.certificate.clone()], ..site.network() };
        site.write("renewed.json", serde_json::to_vec(&network).unwrap());
        site.sql_with(&["--network", "renewed.json"], "SELECT name FROM funds").expect("verified");
    }
}

#[test]
fn a_server_does_not_start_with_a_key_that_browsers_refuse() {
    let site = Site::new();
    let address = format!("127.0.0.1:{}", site.ports.first());
    assert_eq!(site.run(&["cluster", "init", "net", "--tls", "--server", &address]).code, 0);
    Pair::new("127.0.0.1", &PKCS_ED25519, SystemTime::now() + HOUR).install(&site, "server-0");
    site.run(&["serve", "net/server-0"]).expect_complaint(&["tls/key.pem", "ECDSA P-256", "RSA"]);
}

#[test]
fn a_client_says_what_is_wrong_with_a_certificate_and_calls_nobody_a_liar() {
    let mut site = site_with_tls(&["--servers", "1"]);
    let runtime = Runtime::new().unwrap();
    let expect_fault = |servers: &Servers, words: &str| {
        until(words, || {
            let light_client =
                LightClient::new(servers, Limits { timeout: Duration::from_millis(500), ..Limits::default() });
            let error = runtime.block_on(light_client.header(Height(0))).expect_err("it accepted a bad certificate");
            assert!(error.failures().iter().all(|failure| !failure.fault.is_lie()), "{error}");
            error.failures().iter().any(|it| matches!(&it.fault, Fault::Unreachable(why) if why.contains(words)))
        })
    };
    let elsewhere = Pair::new("elsewhere.example", &PKCS_ECDSA_P256_SHA256, SystemTime::now() + HOUR);
    expect_fault(&client(&site, 0, &elsewhere.certificate), "neither a public authority nor one in");

    site.kill([0]);
    elsewhere.install(&site, "server-0");
    site.serve(0);
    expect_fault(&client(&site, 0, &elsewhere.certificate), "its certificate is for another host name");

    let expired = Pair::expired();
    site.kill([0]);
    expired.install(&site, "server-0");
    site.serve_aloud(0);
    expect_fault(&client(&site, 0, &expired.certificate), "its certificate has expired");
    until("the server warns", || site.read("said-0").contains("the TLS certificate has expired"));

    let plain = Site::openhand(1);
    let url = plain.network().servers[0].url.replace("http:", "https:");
    let mistaken = Network { servers: vec![ServerAddress { url }], ..plain.network() };
    expect_fault(&Servers::new(&mistaken).unwrap(), "it does not speak TLS");
}

#[test]
fn a_client_passes_over_servers_whose_handshakes_fail_or_never_end() {
    let site = site_with_tls(&["--servers", "1", "--mirrors", "1"]);
    let unknown = Pair::valid_for(HOUR);
    add_root(&site, "mirror-1", &unknown);
    unknown.install(&site, "mirror-1");
    until_logged(&site, "mirror-1", "loaded a new TLS certificate");
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut network = site.network();
    network.servers.push(ServerAddress { url: format!("https://{}", silent.local_addr().unwrap()) });
    let servers = Servers::new(&network).unwrap();
    for bad in [1, 2] {
        let light_client = LightClient::new(&servers, Limits::default());
        light_client.prefer(bad);
        assert_eq!(Runtime::new().unwrap().block_on(light_client.header(Height(0))).unwrap().warrant.server, 0);
    }
}

#[test]
fn a_server_closes_connections_that_do_not_finish_a_handshake() {
    let site = site_with_tls(&["--servers", "1"]);
    let start_of_a_client_hello = [22, 3, 1, 0, 200, 1];
    let sockets = [&b"GET /v1/status HTTP/1.1\r\n\r\n"[..], &start_of_a_client_hello].map(|bytes| {
        let mut socket = TcpStream::connect(("127.0.0.1", site.ports.first())).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(55))).unwrap();
        socket.write_all(bytes).unwrap();
        socket
    });
    assert_eq!(site.rows("SELECT name FROM funds"), json!([["Wells"]]));
    for mut socket in sockets {
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).unwrap();
        assert!(!reply.starts_with(b"HTTP"));
    }
}

#[test]
fn requests_and_replies_of_many_records_share_a_connection() {
    let site = site_with_tls(&["--servers", "1"]);
    let memo = "m".repeat(900);
    let insert = |batch: u64| {
        let row = |n| format!("({}, 1, 7, 'donation', 1, '2026-03-14', '{memo}')", batch * 300 + n);
        let rows = Vec::from_iter((0..300).map(row)).join(", ");
        format!("INSERT INTO entries (id, charity, fund, kind, amount, at, memo) VALUES {rows};\n")
    };
    site.write("script.sql", (0..8).map(insert).collect::<String>() + &"SELECT memo FROM entries;\n".repeat(2));
    let output = site.run(&Site::sql_args(&["-f", "script.sql"]));
    assert_eq!(output.statuses(), [&["committed"; 8][..], &["verified"; 2]].concat(), "{}", output.stderr);
    assert_eq!(output.lines()[9]["rows"], json!(vec![[memo]; 2400]));
}

/// A busy machine can delay the request until the kernel has sent the end of the handshake alone, so one visit of 20 will do.
#[test]
#[cfg(target_os = "linux")]
fn a_visit_sends_only_its_hello_and_one_packet_with_its_request() {
    let (site, runtime) = (site_with_tls(&["--servers", "1"]), Runtime::new().unwrap());
    let network = site.network();
    let pieces_sent = || {
        let relay = TcpListener::bind("127.0.0.1:0").unwrap();
        let servers = vec![ServerAddress { url: format!("https://{}", relay.local_addr().unwrap()) }];
        let visitor = Servers::new(&Network { servers, ..network.clone() }).unwrap();
        runtime.spawn(async move { visitor.status(0).await });
        let (mut client, _) = relay.accept().unwrap();
        let mut server = TcpStream::connect(network.servers[0].url.trim_start_matches("https://")).unwrap();
        let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        let (mut pieces, mut buffer) = (0, [0; 4096]);
        while let Ok(length @ 1..) = client.read(&mut buffer) {
            server.write_all(&buffer[..length]).unwrap();
            pieces += 1;
        }
        pieces
    };
    let visits = Vec::from_iter((0..20).map(|_| pieces_sent()));
    assert!(visits.contains(&2), "{visits:?}");
}

#[test]
#[should_panic(expected = "G63:")]
fn a_client_whose_date_is_a_year_behind_gets_an_answer() {
    let mut site = site_with_tls(&["--servers", "1"]);
    site.set_fault(1, crate::faulty_machine::Fault::ClockAheadMs, -365 * 24 * HOUR.as_millis() as i64);
    site.start_on_faulty_machine(
        1,
        &Site::sql_args(&["--timeout", "5", "--format", "table", "-c", "SELECT id FROM funds"]),
    );
    until("it has ended", || site.read("said-1").ends_with('\n'));
    assert!(site.read("said-1").contains("verified"), "G63: {}", site.read("said-1"));
}
