//! Overloaded servers say so in signed notes, on which the real client gives up. No test here times anything.

use crate::{
    harness::{Site, payment, until},
    relay::Exchange,
};
use std::{
    io::{self, Write},
    net::TcpStream,
    thread,
    time::Duration,
};
use tokio::runtime::Runtime;
use troth_client::{Error, Fault, Limits, Outcome, Phone, Question, Servers};
use troth_lab::openhand;
use troth_model::{Ending, Height, Network, Request, SecretKey, SignedTransaction, Statement, Submission};

/// With its share cut, each takes a block of its own, so this is over a minute's worth.
const BACKLOG: usize = 300;
/// To each server.
const CONNECTIONS: usize = 100;

/// So many of charity 1's, which outlive the test.
fn sign(site: &Site, runtime: &Runtime, writes: usize) -> Vec<SignedTransaction> {
    let limits = Limits { life: Some(Duration::from_secs(600)), ..Limits::default() };
    let (phone, key) = (Phone::new(&Servers::new(&site.network()).unwrap(), limits), site.key());
    let sign = |_| runtime.block_on(phone.sign(&key, vec![Statement::Revoke { key: stranger().public() }])).unwrap();
    (0..writes).map(sign).collect()
}

fn stranger() -> SecretKey {
    SecretKey::from_seed([9; 32])
}

fn submission(network: &Network, transaction: &SignedTransaction) -> Submission {
    let request = Request::new(Height(0), network.founding.catalogue, transaction.query());
    Submission { transaction: transaction.bytes().into(), request }
}

/// It costs a server the check of a signature, and never joins its queue.
fn forged(network: &Network, transaction: &SignedTransaction) -> Vec<u8> {
    submission(network, &transaction.transaction().sign(network.id, &stranger())).encode()
}

fn url(site: &Site, n: u16) -> String {
    format!("http://127.0.0.1:{}", site.ports.first() + n)
}

/// The status line and the body of the reply, if there is one.
fn submit(url: &str, body: &[u8]) -> String {
    let reply = Exchange { method: "POST".into(), target: "/v1/submit".into(), body: body.into() }.pass_to(url);
    reply.map_or(String::new(), |reply| reply.head + &String::from_utf8_lossy(&reply.body))
}

fn post(path: &str, body: &[u8]) -> Vec<u8> {
    [format!("POST {path} HTTP/1.1\r\ncontent-length: {}\r\n\r\n", body.len()).as_bytes(), body].concat()
}

#[test]
fn a_backed_up_members_writes_end_as_busy_even_through_mirrors_while_anothers_commit() {
    let (mut site, runtime) = (Site::openhand(4), Runtime::new().unwrap());
    site.kill(0..4);
    for server in 0..4 {
        let file = format!("net/server-{server}/settings.toml");
        let settings = site.read(&file).replace("member_work = 600000", "member_work = 50");
        site.write(&file, settings);
        site.serve(server);
    }
    site.mirror(4, &[]);
    site.mirror(5, &[url(&site, 4)]);
    let (network, mut writes) = (site.network(), sign(&site, &runtime, BACKLOG + 4));
    let [probe, direct, mirrored, twice_mirrored] = writes.split_off(BACKLOG).try_into().unwrap();
    let probe = forged(&network, &probe);
    (0..6).for_each(|n| until("it answers", || submit(&url(&site, n), &probe).contains("bad_signature")));

    let send = |write| {
        let mut socket = TcpStream::connect(("127.0.0.1", site.ports.first())).unwrap();
        socket.write_all(&post("/v1/submit", &submission(&network, write).encode())).map(|()| socket).unwrap()
    };
    let _waiting = Vec::from_iter(writes.iter().map(send));
    (0..4).for_each(|n| until("it is backed up", || submit(&url(&site, n), &probe).contains("overloaded")));

    let outcome = runtime.block_on(site.phone().submit(&direct));
    assert!(matches!(outcome, Outcome::Unknown(Error::Busy(_))), "{outcome:?}");
    let told = site.sql(&payment(1, 1, 7, 500)).expect("unknown");
    assert!(told.to_string().contains("the network is overloaded"), "{told}");
    for (mirror, write) in [(4, mirrored), (5, twice_mirrored)] {
        let reply = submit(&url(&site, mirror), &submission(&network, &write).encode());
        assert!(reply.starts_with("HTTP/1.1 429") && reply.contains("have not taken the transaction"), "{reply}");
    }

    let other = SecretKey::from_hex(&site.read("net/keys/charity-2.key")).unwrap();
    let outcome = runtime.block_on(openhand::write(&site.phone(), &other, &payment(2, 2, 8, 500))).unwrap();
    assert_eq!(outcome.ending(), Some(&Ending::Committed));
    let options = ["--server", &url(&site, 5), "--key", "net/keys/charity-2.key", "--home", "other"];
    site.sql_with(&options, &payment(3, 2, 8, 500)).expect("committed");
    assert!(submit(&url(&site, 0), &probe).contains("overloaded"), "the backlog did not last");
}

/// The servers share one core, so that each has one thread for phones, whatever the machine.
#[test]
#[cfg(target_os = "linux")]
fn overloaded_servers_refuse_with_a_quorums_notes_which_end_a_query() {
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
    let on_one_core = || {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).map(|()| Site::openhand(4)).unwrap()
    };
    let (site, runtime) = (thread::spawn(on_one_core).join().unwrap(), Runtime::new().unwrap());
    let (network, phone) = (site.network(), site.phone());
    let probe = sign(&site, &runtime, 1).remove(0);
    runtime.block_on(phone.time()).unwrap();

    // Writes are never refused for having waited, so they keep the queue long. The query's refusal makes a note.
    let query = post("/v1/query", &submission(&network, &probe).request.encode());
    let requests = [post("/v1/submit", &forged(&network, &probe)).repeat(15), query].concat();
    let flood = |n: usize| {
        let socket = TcpStream::connect(("127.0.0.1", site.ports.first() + n as u16 % 4)).unwrap();
        let (mut to, mut from, requests) = (socket.try_clone().unwrap(), socket.try_clone().unwrap(), requests.clone());
        thread::spawn(move || while to.write_all(&requests).is_ok() {});
        thread::spawn(move || io::copy(&mut from, &mut io::sink()));
        socket
    };
    let sockets = Vec::from_iter((0..4 * CONNECTIONS).map(flood));

    let mut failures = Vec::new();
    until("a query ends as busy", || match runtime.block_on(phone.header(Height(0))) {
        Err(error @ Error::Busy(_)) => {
            failures = error.failures().to_vec();
            true
        }
        _ => false,
    });
    let has_quorum = |fault: &Fault| matches!(fault, Fault::Refused { notes, .. } if notes.len() >= 3);
    assert!(failures.iter().any(|failure| has_quorum(&failure.fault)), "{failures:?}");

    sockets.iter().for_each(|socket| drop(socket.shutdown(std::net::Shutdown::Both)));
    until("queries are answered again", || runtime.block_on(phone.header(Height(0))).is_ok());
}
