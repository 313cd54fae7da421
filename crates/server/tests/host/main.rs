//! The server's folder, its ports and its HTTP, for real. Whole clusters are tested through the `troth` binary.

mod strangers;

use serde_json::Value as Json;
use std::{
    fs, future,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, UNIX_EPOCH},
};
use tokio::sync::oneshot;
use troth_model::{
    Catalogue, Condition, Height, Network, Receipt, Reply, Request, SecretKey, SignedTransaction, Statement,
    Submission, Timestamp, Transaction, system,
};
use troth_node::Error as NodeError;
use troth_server::{Addresses, Error, Plan, Ports, Status, found, run};
use troth_verify::TrustAnchor;

/// A network of one server and one member, with the server's ports held.
struct Fixture {
    dir: tempfile::TempDir,
    network: Network,
    peer_port: Option<TcpListener>,
    http_port: Option<TcpListener>,
    _memory: InMemory,
    ports: Ports,
}

fn plan(servers: &[(&str, &str)]) -> Plan {
    let servers = servers.iter().map(|&(peer, http)| Addresses { peer: peer.into(), http: http.into() }).collect();
    Plan { catalogue: Catalogue::new(system::tables().to_vec()), members: 1, member_name: "member".into(), servers }
}

/// Erases a network from the machine's memory when it is dropped.
struct InMemory(troth_model::Hash);

impl Drop for InMemory {
    fn drop(&mut self) {
        troth_server::erase_from_memory(self.0);
    }
}

impl Fixture {
    fn new() -> Self {
        let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::reserve().unwrap());
        let [peer, http] = [50, 0].map(|offset| TcpListener::bind(("127.0.0.1", ports.first() + offset)).unwrap());
        let addresses = [&peer, &http].map(|port| port.local_addr().unwrap().to_string());
        let network = found(dir.path(), plan(&[(&addresses[0], &addresses[1])]), |_| Ok::<_, Error>(())).unwrap();
        Self { _memory: InMemory(network.id), dir, network, peer_port: Some(peer), http_port: Some(http), ports }
    }

    fn server(&self) -> PathBuf {
        self.dir.path().join("server-0")
    }

    fn failure(&self) -> String {
        run(&self.server(), future::pending()).unwrap_err().to_string()
    }

    fn http(&self, method_and_path: &str, body: &[u8]) -> Option<(u16, Vec<u8>)> {
        let mut stream = TcpStream::connect(self.network.servers[0].url.strip_prefix("http://")?).ok()?;
        let head = format!("{method_and_path} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
        stream.write_all(&[head.as_bytes(), body].concat()).ok()?;
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).ok()?;
        let body = reply.windows(4).position(|bytes| bytes == b"\r\n\r\n")? + 4;
        Some((str::from_utf8(&reply[9..12]).ok()?.parse().ok()?, reply.split_off(body)))
    }

    fn problem(&self, method_and_path: &str, body: &[u8]) -> String {
        let (status, body) = self.http(method_and_path, body).unwrap();
        format!("{status} {}", serde_json::from_slice::<Json>(&body).unwrap()["code"].as_str().unwrap())
    }

    fn status(&self) -> Option<Status> {
        serde_json::from_slice(&self.http("GET /v1/status", &[])?.1).ok()
    }

    /// Runs the server until `work` is done.
    fn while_running(&self, work: impl FnOnce()) {
        let (dir, (running, stopped)) = (self.server(), oneshot::channel::<()>());
        let server = thread::spawn(move || run(&dir, async { drop(stopped.await) }));
        while !self.status().is_some_and(|status| status.ready) {
            assert!(!server.is_finished(), "{:?}", server.join());
            thread::sleep(Duration::from_millis(20));
        }
        work();
        let pid = fs::read_to_string(self.server().join("pid")).unwrap();
        assert_eq!(pid.trim(), std::process::id().to_string());
        drop(running);
        server.join().unwrap().unwrap();
        assert!(!self.server().join("pid").exists());
    }

    fn sign(&self, key: &SecretKey, life_ms: i64) -> SignedTransaction {
        let expiry = Timestamp((UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 + life_ms) as u64);
        Transaction { signer: key.public(), salt: [0; 16], expiry, reads: None, statements: Vec::new() }
            .sign(self.network.id, key)
    }

    fn request(&self, transaction: &SignedTransaction, floor: Height) -> Request {
        Request::new(floor, self.network.founding.catalogue, Receipt::query(transaction.id()))
    }

    fn submission(&self, transaction: &SignedTransaction) -> Vec<u8> {
        Submission { transaction: transaction.bytes().into(), request: self.request(transaction, Height(0)) }.encode()
    }

    /// Submits a transaction again and again, as a client would, until a reply proves its fate.
    fn fate(&self, transaction: &SignedTransaction) -> Option<Receipt> {
        let trust = TrustAnchor::new(&self.network).unwrap();
        loop {
            let (_, bytes) = self.http("POST /v1/submit", &self.submission(transaction)).unwrap();
            let reply = Reply::decode(&bytes).unwrap();
            let header = trust.certify(reply.header, reply.certificate).unwrap();
            let receipt = troth_verify::receipt(transaction.id(), &header, trust.catalogue(), reply.proofs).unwrap();
            if receipt.is_some() || header.header().time > transaction.id().expiry {
                return receipt.into_inner();
            }
        }
    }
}

fn entries(dir: &Path) -> usize {
    fs::read_dir(dir).unwrap().count()
}

#[test]
fn a_server_answers_refuses_stops_and_carries_on() {
    let fixture = Fixture { peer_port: None, http_port: None, ..Fixture::new() };
    let key_file = fixture.dir.path().join("keys/member-0.key");
    let member = SecretKey::from_hex(&fs::read_to_string(key_file).unwrap()).unwrap();
    let (payment, mut receipt) = (fixture.sign(&member, 600_000), None);

    fixture.while_running(|| {
        receipt = fixture.fate(&payment);
        assert!(receipt.is_some());
        assert_eq!(fixture.fate(&fixture.sign(&member, -1000)), None);
        assert!(fixture.failure().contains("already running"));

        let stranger = fixture.sign(&SecretKey::from_seed([1; 32]), 600_000);
        let far_ahead = fixture.request(&payment, Height(1 << 40)).encode();
        assert_eq!(fixture.problem("POST /v1/submit", &fixture.submission(&stranger)), "400 inadmissible");
        let condition = (0..100).fold(Condition::TRUE, |inner, _| Condition::Not(inner.into()));
        let statements = vec![Statement::Delete { table: system::keys::TABLE, condition }];
        let too_deep = Transaction { statements, ..payment.transaction() }.sign(fixture.network.id, &member);
        assert_eq!(fixture.problem("POST /v1/submit", &fixture.submission(&too_deep)), "400 malformed");
        assert_eq!(fixture.problem("POST /v1/submit", b"nonsense"), "400 malformed");
        assert_eq!(fixture.problem("POST /v1/query", b""), "400 malformed");
        assert_eq!(fixture.problem("POST /v1/query", &far_ahead), "503 behind");
        assert_eq!(fixture.problem("POST /v1/query", &vec![0; Request::BYTES_MAX + 1]), "413 too_large");
        assert_eq!(fixture.problem("GET /v1/submit", b""), "405 wrong_method");
        assert_eq!(fixture.problem("GET /", b""), "404 no_such_path");
        assert!(
            fixture.http("GET /v1/openapi.json", b"")
                == Some((200, include_bytes!("../../../../docs/openapi.json").into()))
        );
    });

    let settings = fixture.server().join("settings.toml");
    let patient = fs::read_to_string(&settings).unwrap().replace("# floor_wait_ms = 500", "floor_wait_ms = 60000");
    fs::write(settings, patient).unwrap();
    fixture.while_running(|| {
        assert_eq!(fixture.fate(&payment), receipt);
        let floor = Height(fixture.status().unwrap().height.unwrap().0 + 3);
        let (_, reply) = fixture.http("POST /v1/query", &fixture.request(&payment, floor).encode()).unwrap();
        assert!(Reply::decode(&reply).unwrap().header.height >= floor);
    });
}

#[test]
fn a_server_may_be_stopped_while_it_starts_and_leaves_its_ports_free() {
    let fixture = Fixture { peer_port: None, http_port: None, ..Fixture::new() };
    for _ in 0..20 {
        run(&fixture.server(), future::ready(())).unwrap();
    }
    fixture.while_running(|| ());
}

#[test]
fn a_server_listens_only_on_reserved_ports() {
    let fixture = Fixture::new();
    let settings = fs::read_to_string(fixture.server().join("settings.toml")).unwrap();
    let listening =
        settings.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split_once("_listen = "));
    let port = |(_, address): (_, &str)| address.trim_matches('"').rsplit(':').next().unwrap().parse::<u16>().unwrap();
    let (ports, first) = (Vec::from_iter(listening.map(port)), fixture.ports.first());
    assert_eq!(ports.len(), 3, "{settings}");
    assert!(ports.iter().all(|port| (first..first + Ports::COUNT - 1).contains(port)), "{ports:?}");
    assert_ne!(Ports::reserve().unwrap().first(), first);
}

#[test]
fn a_port_in_use_is_named() {
    let mut fixture = Fixture::new();
    let http = fixture.http_port.take().unwrap();
    let failure = fixture.failure();
    assert!(failure.contains("http_listen") && failure.contains(&http.local_addr().unwrap().to_string()), "{failure}");
    drop(http);
    let (failure, peer) = (fixture.failure(), fixture.peer_port.unwrap().local_addr().unwrap());
    assert!(failure.contains("peer_listen") && failure.contains(&peer.to_string()), "{failure}");
}

#[test]
fn a_bad_file_is_named_with_its_fault() {
    let fixture = Fixture::new();
    for (file, good, bad, fault) in [
        ("settings.toml", "# block_interval_ms", "block_intreval_ms", "unknown field `block_intreval_ms`"),
        ("settings.toml", "[limits]", "[limits", "line"),
        ("settings.toml", "# leader_timeout_ms = 750", "leader_timeout_ms = 9000", "round_timeout_ms must be greater"),
        ("settings.toml", "# block_bytes = ", "block_bytes = 9", "block_bytes must be at most"),
        ("settings.toml", "peers = [", "peers = [\"nowhere\",", "`nowhere` is not an address"),
        ("settings.toml", "peers = [", "peers = [\"elsewhere:1\",", "`peers` has 2 addresses"),
        ("key", "\n", "f", "64 hex digits"),
        ("network.json", "\"time_ms\": ", "\"time_ms\": 1", "not that of its founding"),
    ] {
        let path = fixture.server().join(file);
        let original = fs::read_to_string(&path).unwrap();
        fs::write(&path, original.replace(good, bad)).unwrap();
        let failure = fixture.failure();
        assert!(failure.contains(file) && failure.contains(fault), "{failure}");
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn a_lone_server_that_has_lost_data_says_so_every_time() {
    for part in ["data/log", "data/state", "data"] {
        let fixture = Fixture::new();
        fs::remove_dir_all(fixture.server().join(part)).unwrap();
        for _ in 0..2 {
            let failure = fixture.failure();
            assert!(failure.contains("is lost") && failure.contains("no peer"), "{failure}");
        }
    }
}

#[test]
fn only_their_owner_may_read_keys() {
    let fixture = Fixture::new();
    for key in ["server-0/key", "keys/member-0.key"] {
        assert_eq!(fs::metadata(fixture.dir.path().join(key)).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn a_founding_that_fails_leaves_nothing_and_one_that_worked_is_never_overwritten() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("network");
    let found = |servers: &[_], rows: Result<(), Error>| found(&dir, plan(servers), |_| rows);
    let sound = [("a:1", "a:2"), ("b:1", "b:2")];

    assert!(matches!(found(&sound, Err(Error::Failed("a bad row".into()))), Err(Error::Failed(_))));
    assert!(matches!(found(&[("a:1", "a")], Ok(())), Err(Error::BadAddress(_))));
    assert!(matches!(found(&[("a:1", "a:1")], Ok(())), Err(Error::RepeatedAddress(_))));
    assert!(matches!(found(&[], Ok(())), Err(Error::Node(NodeError::BadCommittee))));
    assert_eq!(entries(parent.path()), 0);

    let network = found(&sound, Ok(())).unwrap();
    troth_server::erase_from_memory(network.id);
    assert_eq!(network.servers[1].url, "http://b:2");
    assert!(matches!(found(&sound, Ok(())), Err(Error::NotEmpty(_))));
    assert_eq!((entries(parent.path()), entries(&dir)), (1, 4));
}
