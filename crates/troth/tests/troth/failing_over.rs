//! How clients get past servers that are down, and how a reply waits for a distant time reading.

use crate::harness::{Site, payment, signal, until};
use rustix::process::Signal;
use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};
use tokio::runtime::Runtime;
use troth_client::{LightClient, Limits, Outcome, Servers, Sighting};
use troth_model::{Condition, Freshness, Height, Moment, Network, Nonce, Order, Query, Reply, Request, Rows, Scan};
use troth_sql::Command;

fn unresponsive(site: &Site) -> Option<Vec<u16>> {
    site.network().checked?.unresponsive
}

/// A new client, and the servers that it has called.
fn watched(network: &Network, limits: Limits) -> (LightClient, Arc<Mutex<Vec<usize>>>) {
    let called = Arc::new(Mutex::new(Vec::new()));
    let noted = called.clone();
    let servers = Servers::new(network).unwrap().watched(move |sighting| {
        if let Sighting::Called { server, .. } = sighting {
            noted.lock().unwrap().push(server);
        }
    });
    (LightClient::new(&servers, limits), called)
}

#[test]
fn a_publishers_file_names_a_paused_server_until_it_is_back_and_new_clients_leave_it_alone() {
    let mut site = Site::new();
    site.up(&["--servers", "4", "--notice", "60"]);
    until("the file names none", || unresponsive(&site) == Some(vec![]));
    signal(site.pid(2), Signal::STOP);
    let mut network = site.network();
    until("the file names it", || {
        network = site.network();
        network.checked.as_ref().is_some_and(|checked| checked.unresponsive == Some(vec![2]))
    });
    let runtime = Runtime::new().unwrap();
    for _ in 0..20 {
        let (client, called) = watched(&network, Limits::default());
        client.suggest(2);
        runtime.block_on(client.header(Height(0))).unwrap();
        assert_ne!(called.lock().unwrap()[0], 2);
    }
    signal(site.pid(1), Signal::STOP);
    until("the file gives no hint", || unresponsive(&site).is_none());
    [1, 2].into_iter().for_each(|server| signal(site.pid(server), Signal::CONT));
    until("the file names none again", || unresponsive(&site) == Some(vec![]));
}

/// Its patience is so long that only the hint can move it on, and its own file has none.
#[test]
fn an_installed_client_learns_by_datagram_that_its_first_server_is_down() {
    let mut site = Site::new();
    site.up(&["--servers", "4", "--notice", "60"]);
    until("the file names none", || unresponsive(&site) == Some(vec![]));
    signal(site.pid(2), Signal::STOP);
    until("the file names it", || unresponsive(&site) == Some(vec![2]));
    let limits = Limits { patience: Duration::from_secs(100), timeout: Duration::from_secs(1000), ..Limits::default() };
    let (client, called) = watched(&Network { checked: None, ..site.network() }, limits);
    client.suggest(2);
    let ask = async { tokio::time::timeout(Duration::from_secs(5), client.header(Height(0))).await };
    let answer = Runtime::new().unwrap().block_on(ask);
    signal(site.pid(2), Signal::CONT);
    assert_ne!(answer.expect("it waits for the paused server").unwrap().warrant.server, 2);
    assert_eq!(called.lock().unwrap()[0], 2);
}

/// Its addresses take the request and never reply, and no datagram is answered. Without a hint, its second call would wait for 1.5 s.
#[test]
fn an_installed_client_whose_reply_is_late_fetches_the_file_and_leaves_the_server_that_it_names() {
    let mut site = Site::new();
    site.up(&["--servers", "4", "--notice", "60"]);
    until("the file names none", || unresponsive(&site) == Some(vec![]));
    let mut network = Network { checked: None, ..site.network() };
    let limits = Limits { timeout: Duration::from_secs(60), patience: Duration::from_millis(450), ..Limits::default() };
    let calls_in_time = |network: &Network| {
        let (calls, called) = mpsc::channel();
        let servers = Servers::new(network).unwrap().watched(move |sighting| {
            if let Sighting::Called { .. } = sighting {
                _ = calls.send(Instant::now());
            }
        });
        let (client, runtime) = (LightClient::new(&servers, limits), Runtime::new().unwrap());
        client.suggest(2);
        let deadline = Instant::now() + Duration::from_millis(1450);
        runtime
            .block_on(async { tokio::time::timeout_at(deadline.into(), client.header(Height(0))).await })
            .unwrap_err();
        // A thread that wakes late lets the client make a call that was due only after the deadline.
        called.try_iter().filter(|&at| at < deadline).count()
    };
    // The publisher goes on seeing the real servers, and this client sees only addresses that are silent.
    let (mut file, silent) = (site.network(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    file.checked.as_mut().unwrap().unresponsive = Some(vec![2]);
    network.servers.iter_mut().for_each(|server| server.url = format!("http://{}", silent.local_addr().unwrap()));
    network.publishers[0].file_url = Some(crate::harness::parrot(serde_json::to_vec(&file).unwrap()));
    assert_eq!(calls_in_time(&network), 1, "a file with other addresses says nothing about these");

    file.servers = network.servers.clone();
    network.publishers[0].file_url = Some(crate::harness::parrot(serde_json::to_vec(&file).unwrap()));
    assert_eq!(calls_in_time(&network), 2);
}

#[test]
fn a_write_is_not_sent_to_a_server_that_fell_silent_while_its_client_was_idle() {
    let site = Site::openhand(4);
    let runtime = Runtime::new().unwrap();
    let client = site.light_client();
    let sql = payment(1, 1, 7, 100);
    let Ok(Command::Write(statements)) = troth_sql::parse(&sql, &[], &client.catalogue()) else { panic!("{sql}") };
    let signed = runtime.block_on(client.sign(&site.key(), statements)).unwrap();
    let writer = LightClient::new(&Servers::new(&site.network()).unwrap(), Limits::default());
    writer.vouch_for_committee(Duration::MAX);
    writer.suggest(3);
    signal(site.pid(3), Signal::STOP);
    let outcome = runtime.block_on(writer.send(&signed));
    signal(site.pid(3), Signal::CONT);
    let Outcome::Included { warrant, .. } = outcome else { panic!("{outcome:?}") };
    assert!(warrant.failures.iter().all(|failure| failure.server != 3), "{:?}", warrant.failures);
}

/// Its peers are paused, so the reading cannot come until the test has seen the proofs.
#[test]
fn a_large_reply_sends_its_proofs_before_a_reading_that_is_slow_and_the_client_joins_them() {
    let mut site = Site::new();
    let funds =
        String::from_iter((0..400).map(|id| format!("{id},1,{}\n", blake3::hash(&[id as u8, (id >> 8) as u8]))));
    site.write("funds.csv", format!("id,charity,name\n{funds}"));
    site.up(&["--servers", "4", "--load", "funds=funds.csv"]);
    let client =
        LightClient::new(&Servers::new(&site.network()).unwrap(), Limits { hedging: false, ..Limits::default() });
    let Ok(Command::Select(plan)) = troth_sql::parse("SELECT * FROM funds", &[], &client.catalogue()) else { panic!() };
    let rows = Some(Rows { order: Order(Vec::new()), limit: None });
    let scans = vec![Scan { rows, ..Scan::new(plan.sources[0].scan.table, Condition::TRUE) }];
    let request = Request::new(Height(0), client.catalogue().hash(), Query { as_of: Moment::Now, scans });
    let request = Request { freshness: Freshness::Nonce(Nonce([7; 32])), ..request }.encode();
    let signal_peers = |number| (1..4).for_each(|server| signal(site.pid(server), number));
    let runtime = Runtime::new().unwrap();
    client.prefer(0);
    runtime.block_on(client.select(plan.clone())).unwrap();
    // The server first has to find that it has a core to spare.
    std::thread::sleep(Duration::from_millis(1500));

    signal_peers(Signal::STOP);
    let mut socket = TcpStream::connect(("127.0.0.1", site.ports.first())).unwrap();
    let head = format!("accept: {}\r\ncontent-length: {}", Reply::SPLIT_MEDIA_TYPE, request.len());
    socket.write_all(&[format!("POST /v1/query HTTP/1.1\r\n{head}\r\n\r\n").as_bytes(), &request].concat()).unwrap();
    let mut socket = BufReader::new(socket);
    let head = Vec::from_iter(socket.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
    assert!(head.contains(&"transfer-encoding: chunked".into()), "{head:?}");
    let mut next_chunk = || {
        let size = socket.by_ref().lines().next().unwrap().unwrap();
        let mut chunk = vec![0; usize::from_str_radix(&size, 16).unwrap() + 2];
        socket.read_exact(&mut chunk).unwrap();
        chunk[..chunk.len() - 2].to_vec()
    };
    let first = next_chunk();
    assert!(first.len() > 400 * 32);
    let selected = std::thread::scope(|scope| {
        let selected = scope.spawn(|| runtime.block_on(client.select(plan)));
        std::thread::sleep(Duration::from_millis(200));
        signal_peers(Signal::CONT);
        selected.join().unwrap().unwrap()
    });
    assert_eq!((selected.rows.len(), selected.warrant.server, selected.warrant.failures), (400, 0, vec![]));
    let joined = Reply::join(&[first, next_chunk()].concat()).unwrap().unwrap();
    assert!(Reply::decode(&joined).unwrap().reading.is_some() && next_chunk().is_empty());
}
