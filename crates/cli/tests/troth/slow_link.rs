//! A client on a slow link.

use crate::{
    harness::{Site, until},
    mirrors::url,
    relay::Exchange,
};
use socket2::SockRef;
use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::Stdio,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use troth_model::{Condition, Hash, Height, Moment, Order, Query, Reply, Request, Rows, Scan, TableId};

/// A client's uplink of 256 kbit/s, which all its connections share.
#[derive(Default)]
struct Uplink {
    /// It is held while bytes are on the wire.
    wire: Mutex<()>,
    /// The start of each transaction that is on its way, and how many of its request's bytes have yet to come.
    uploads: Mutex<BTreeMap<Vec<u8>, usize>>,
    has_seen_a_race: AtomicBool,
}

impl Uplink {
    /// The URL of `server`, as seen through this link.
    fn to(self: &Arc<Self>, server: String) -> String {
        let (link, listener) = (self.clone(), TcpListener::bind("127.0.0.1:0").unwrap());
        SockRef::from(&listener).set_recv_buffer_size(4096).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (link, server) = (link.clone(), server.clone());
                thread::spawn(move || link.carry(client, &server));
            }
        });
        url
    }

    /// Passes one request on, and its reply back.
    fn carry(&self, mut client: TcpStream, server: &str) -> Option<()> {
        let (mut head, mut byte) = (String::new(), [0]);
        while !head.ends_with("\r\n\r\n") {
            client.read_exact(&mut byte).ok()?;
            head.push(byte[0].into());
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        let (mut left, mut start) = (body.len(), None);
        for packet in body.chunks_mut(1024) {
            client.read_exact(packet).ok()?;
            left -= packet.len();
            if head.starts_with("POST /v1/submit") {
                let is_new = start.is_none();
                let start = start.get_or_insert_with(|| packet[..packet.len().min(100)].to_vec());
                let rival = self.uploads.lock().unwrap().insert(start.clone(), left);
                self.has_seen_a_race.fetch_or(is_new && rival.is_some_and(|left| left > 0), Relaxed);
            }
            let _wire = self.wire.lock().unwrap();
            thread::sleep(Duration::from_secs(1) * packet.len() as u32 / 32_000);
        }
        let mut words = head.split(' ').map(String::from);
        let reply = Exchange { method: words.next()?, target: words.next()?, body }.pass_to(server)?;
        client.write_all(&[reply.head.as_bytes(), &reply.body].concat()).ok()
    }
}

/// The servers are honest and idle. The import is stopped at the first race, since it would only run out of time.
#[test]
fn an_import_on_a_slow_link_does_not_race_its_own_uploads() {
    let (site, link) = (Site::openhand(4), Arc::<Uplink>::default());
    let rows = (1..=16_000).map(|id| format!("{id},1,7,donation,{id},2026-03-14\n"));
    site.write("gifts.csv", "id,charity,fund,kind,amount,at\n".to_string() + &String::from_iter(rows));
    let args =
        "import entries gifts.csv --network net/network.json --home home --key net/keys/charity-1.key --timeout 55";
    let mut import = site.troth(&Vec::from_iter(args.split(' ')));
    (0..4).for_each(|server| _ = import.args(["--server", &link.to(url(&site, server))]));
    let mut import = import.stdout(Stdio::null()).spawn().unwrap();
    while !link.has_seen_a_race.load(Relaxed) && import.try_wait().unwrap().is_none() {
        thread::sleep(Duration::from_millis(20));
    }
    drop(import.kill());
    let ended = import.wait().unwrap();
    let has_raced = link.has_seen_a_race.load(Relaxed);
    assert!(!has_raced, "a transaction was sent again while its first copy was still on its way");
    assert!(ended.success());
}

/// Proofs that are asked for again and again are kept and shared.
#[test]
fn a_server_sends_a_small_page_only_to_the_client_that_asks_for_one() {
    let site = Site::openhand(1);
    let rows = (1..=400).map(|id| format!("{id},1,7,donation,{id},2026-03-14\n"));
    site.write("gifts.csv", "id,charity,fund,kind,amount,at\n".to_string() + &String::from_iter(rows));
    let args =
        "import entries gifts.csv --network net/network.json --home home --key net/keys/charity-1.key --timeout 55";
    assert_eq!(site.run(&Vec::from_iter(args.split(' '))).code, 0);

    let scan =
        Scan { rows: Some(Rows { order: Order(Vec::new()), limit: None }), ..Scan::new(TableId(4), Condition::TRUE) };
    let request = Request::new(Height(0), Hash::default(), Query { as_of: Moment::Now, scans: vec![scan] });
    let proof_bytes = |page_halvings| {
        let (body, mut bytes) = (Request { page_halvings, ..request.clone() }.encode(), None);
        let exchange = Exchange { method: "POST".into(), target: "/v1/query".into(), body };
        until("the server answers", || {
            bytes =
                exchange.pass_to(&url(&site, 0)).and_then(|reply| Some(Reply::decode(&reply.body).ok()?.proofs.len()));
            bytes.is_some()
        });
        bytes.unwrap()
    };
    for _ in 0..10 {
        let [_, _, small, whole] = [8, 8, 8, 0].map(proof_bytes);
        assert!(small < whole / 2, "{small} and {whole} bytes");
    }
}
