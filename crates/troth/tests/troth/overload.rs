//! Servers that hold too many of a member's writes say so in signed notes, on which the real client gives up. Servers that
//! are flooded with queries refuse none. No test here times anything.

use crate::{
    harness::{Site, payment, until},
    relay::{Exchange, read, relay},
};
use serde_json::json;
use socket2::{Domain, Socket, Type};
use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use tokio::runtime::Runtime;
use troth_client::{Error, LightClient, Limits, Outcome, Question, Servers};
use troth_lab::openhand;
use troth_model::{Ending, Height, Network, Request, SecretKey, SignedTransaction, Statement, Submission};

/// With its share cut, each takes a block of its own, so this is over a minute's worth.
const BACKLOG: usize = 300;

/// So many of charity 1's, which outlive the test.
pub fn sign(site: &Site, runtime: &Runtime, writes: usize) -> Vec<SignedTransaction> {
    let limits = Limits { life: Some(Duration::from_secs(600)), ..Limits::default() };
    let (light_client, key) = (LightClient::new(&Servers::new(&site.network()).unwrap(), limits), site.key());
    let sign =
        |_| runtime.block_on(light_client.sign(&key, vec![Statement::Revoke { key: stranger().public() }])).unwrap();
    (0..writes).map(sign).collect()
}

fn stranger() -> SecretKey {
    SecretKey::from_seed([9; 32])
}

pub fn submission(network: &Network, transaction: &SignedTransaction) -> Submission {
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
        site.set(server, "member_work", 50);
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
    (0..4).for_each(|n| until("it proves the backlog", || submit(&url(&site, n), &probe).contains("\"backlog\"")));
    let waiting = submission(&network, &writes[BACKLOG - 1]).encode();
    let hedge = Exchange { method: "POST".into(), target: "/v1/submit?hedge".into(), body: waiting };
    assert!(String::from_utf8_lossy(&hedge.pass_to(&url(&site, 1)).unwrap().body).contains("\"backlog\""));

    let light_client = site.light_client();
    runtime.block_on(light_client.time()).unwrap();
    let outcome = runtime.block_on(light_client.submit(&direct));
    assert!(matches!(outcome, Outcome::Unknown(Error::Busy(_))), "{outcome:?}");
    let told = site.sql(&payment(1, 1, 7, 500)).expect("unknown");
    assert!(told.to_string().contains("the network is overloaded"), "{told}");
    for (mirror, write) in [(4, mirrored), (5, twice_mirrored)] {
        let reply = submit(&url(&site, mirror), &submission(&network, &write).encode());
        assert!(reply.starts_with("HTTP/1.1 429") && reply.contains("have not taken the transaction"), "{reply}");
    }

    let other = SecretKey::from_hex(&site.read("net/keys/charity-2.key")).unwrap();
    let outcome = runtime.block_on(openhand::write(&site.light_client(), &other, &payment(2, 2, 8, 500))).unwrap();
    assert_eq!(outcome.ending(), Some(&Ending::Committed));
    let options = ["--server", &url(&site, 5), "--key", "net/keys/charity-2.key", "--home", "other"];
    site.sql_with(&options, &payment(3, 2, 8, 500)).expect("committed");
    assert!(submit(&url(&site, 0), &probe).contains("overloaded"), "the backlog did not last");
}

/// It reads every row, and finds none.
const COSTLY: &str = "SELECT id FROM entries WHERE memo LIKE '%z'";
/// Far more than a server has threads, so its queues are never empty.
const FLOODING_CONNECTIONS: usize = 200;

/// Two of four servers are flooded, so no block is made without one of them. The flood lasts until the honest requests have
/// ended, however long those take.
#[test]
fn servers_that_are_flooded_with_queries_refuse_none_and_still_serve_other_addresses() {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    let entries = String::from_iter((100..20_100).map(|id| format!("{id},1,7,donation,1,2026-03-14,gift {id}\n")));
    site.write("entries.csv", format!("id,charity,fund,kind,amount,at,memo\n{entries}"));
    site.up(&["--servers", "4", "--load", "funds=funds.csv", "--load", "entries=entries.csv"]);
    let (voter, body) = (url(&site, 0), Arc::new(OnceLock::new()));
    let seen = body.clone();
    let recorder = relay(move |request| {
        seen.get_or_init(|| Request::decode(&request.body).unwrap());
        request.pass_to(&voter)
    });
    site.sql("SELECT id FROM funds").expect("verified");
    site.sql_with(&["--server", &recorder], COSTLY).expect("verified");
    let query = body.get().unwrap().query.clone();
    // With `again`, a server that the busy machine has left behind answers too.
    let request = post("/v1/query?again", &Request::new(Height(0), site.network().founding.catalogue, query).encode());

    let (is_over, answers, refusals) = (AtomicBool::new(false), [0, 0].map(AtomicUsize::new), Mutex::new(Vec::new()));
    let first_port = site.ports.first();
    let flood = |server: usize| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from(([127, 0, 0, if cfg!(target_os = "linux") { 66 } else { 1 }], 0)).into())?;
        socket.connect(&SocketAddr::from(([127, 0, 0, 1], first_port + server as u16)).into())?;
        let mut socket = TcpStream::from(socket);
        while !is_over.load(Relaxed) {
            socket.write_all(&request)?;
            match read(&socket)? {
                (head, _) if head.starts_with("HTTP/1.1 200") => _ = answers[server].fetch_add(1, Relaxed),
                (head, body) => refusals.lock().unwrap().push(head + &String::from_utf8_lossy(&body)),
            }
        }
        std::io::Result::Ok(())
    };
    let honest = || {
        until("the flood is being answered", || answers.iter().all(|count| count.load(Relaxed) >= 20));
        for server in 0..2 {
            let options = ["--server", &url(&site, server)];
            site.sql_with(&options, &payment(server.into(), 1, 7, 500)).expect("committed");
            let count = site.sql_with(&options, "SELECT COUNT(*) FROM entries").expect("verified");
            assert_eq!(count["rows"], json!([[20_001 + server]]));
            assert_eq!(site.sql_with(&options, COSTLY).expect("verified")["rows"], json!([]));
        }
    };
    thread::scope(|scope| {
        for server in (0..2).cycle().take(2 * FLOODING_CONNECTIONS) {
            let (flood, is_over) = (&flood, &is_over);
            // A server may close a connection that has waited for too long.
            scope.spawn(move || {
                while !is_over.load(Relaxed) && flood(server).is_err() {
                    thread::sleep(Duration::from_millis(20));
                }
            });
        }
        let ended = scope.spawn(honest).join();
        is_over.store(true, Relaxed);
        ended.unwrap();
    });
    assert_eq!(refusals.into_inner().unwrap().first(), None);
    site.kill([3]);
    site.sql(&payment(2, 1, 7, 500)).expect("committed");
}

/// It mounts a file over `/etc/hosts`. A stand-in for `unshare` shows what it asks for first, which needs no root.
#[test]
fn the_overload_script_begins_by_entering_a_mount_namespace() {
    let site = Site::new();
    site.write("unshare", "#!/bin/sh\necho \"$@\"");
    crate::restores::shell(&site, "chmod +x unshare");
    let mut script = std::process::Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/overload"));
    script.env("PATH", format!("{}:{}", site.path("").display(), std::env::var("PATH").unwrap()));
    let asked = crate::harness::Output::of(script.args([env!("CARGO_BIN_EXE_troth"), "surge"]));
    assert!(asked.stdout.starts_with("--net --mount "), "{}{}", asked.stdout, asked.stderr);
}
