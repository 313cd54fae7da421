//! Servers that hold too many of a member's writes say so in signed notes, on which the real client gives up. No test here times anything.

use crate::{
    harness::{Site, payment, until},
    relay::Exchange,
};
use std::{io::Write, net::TcpStream, time::Duration};
use tokio::runtime::Runtime;
use troth_client::{Error, Limits, Outcome, Phone, Question, Servers};
use troth_lab::openhand;
use troth_model::{Ending, Height, Network, Request, SecretKey, SignedTransaction, Statement, Submission};

/// With its share cut, each takes a block of its own, so this is over a minute's worth.
const BACKLOG: usize = 300;

/// So many of charity 1's, which outlive the test.
pub fn sign(site: &Site, runtime: &Runtime, writes: usize) -> Vec<SignedTransaction> {
    let limits = Limits { life: Some(Duration::from_secs(600)), ..Limits::default() };
    let (phone, key) = (Phone::new(&Servers::new(&site.network()).unwrap(), limits), site.key());
    let sign = |_| runtime.block_on(phone.sign(&key, vec![Statement::Revoke { key: stranger().public() }])).unwrap();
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
    (0..4).for_each(|n| until("it proves the backlog", || submit(&url(&site, n), &probe).contains("\"backlog\"")));
    let waiting = submission(&network, &writes[BACKLOG - 1]).encode();
    let hedge = Exchange { method: "POST".into(), target: "/v1/submit?hedge".into(), body: waiting };
    assert!(String::from_utf8_lossy(&hedge.pass_to(&url(&site, 1)).unwrap().body).contains("\"backlog\""));

    let phone = site.phone();
    runtime.block_on(phone.time()).unwrap();
    let outcome = runtime.block_on(phone.submit(&direct));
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
