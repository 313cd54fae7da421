//! A client on a slow link.

use crate::{
    harness::{Site, until},
    mirrors::url,
    relay::Exchange,
};
use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::Stdio,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};
use troth_model::{Condition, Hash, Height, Moment, Order, Query, Reply, Request, Rows, Scan, TableId};

/// A client's uplink of 256 kbit/s, which its connections share equally. It goes by the clock and not by how often its
/// threads get to run, so a busy machine does not make it slower.
#[derive(Default)]
struct Uplink {
    wire: Mutex<Wire>,
    has_seen_a_race: AtomicBool,
}

#[derive(Default)]
struct Wire {
    /// Every request so far.
    uploads: Vec<Upload>,
    carried_until: Option<Instant>,
    /// When the client was last given a reply, unless it has made a request since.
    replied_at: Option<Instant>,
}

struct Upload {
    /// The start of its transaction, if it has one.
    start: Option<Vec<u8>>,
    bytes_left: f64,
}

impl Wire {
    fn catch_up(&mut self) -> &mut Vec<Upload> {
        let now = Instant::now();
        let mut bytes = (now - self.carried_until.replace(now).unwrap_or(now)).as_secs_f64() * 32_000.0;
        let mut open = Vec::from_iter(self.uploads.iter_mut().filter(|upload| upload.bytes_left > 0.0));
        open.sort_by(|a, b| a.bytes_left.total_cmp(&b.bytes_left));
        for (sharing, upload) in (1..=open.len()).rev().zip(open) {
            let carried = upload.bytes_left.min(bytes / sharing as f64);
            (upload.bytes_left, bytes) = (upload.bytes_left - carried, bytes - carried);
        }
        &mut self.uploads
    }
}

impl Uplink {
    /// The URL of `server`, as seen through this link.
    fn to(self: &Arc<Self>, server: String) -> String {
        let (link, listener) = (self.clone(), TcpListener::bind("127.0.0.1:0").unwrap());
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (link, server) = (link.clone(), server.clone());
                thread::spawn(move || link.carry(client, &server));
            }
        });
        url
    }

    /// Returns the upload's place.
    fn begin(&self, is_write: bool, body: &[u8]) -> usize {
        let (mut wire, start) = (self.wire.lock().unwrap(), is_write.then(|| body[..body.len().min(100)].to_vec()));
        let replied_at = wire.replied_at.take();
        let uploads = wire.catch_up();
        let is_idle = uploads.iter().all(|upload| upload.bytes_left == 0.0);
        // If a small write has arrived and its block is late, it is meant to go to two further servers almost at once.
        let guarded = if body.len() > 16 << 10 { usize::MAX } else { 1 };
        let mut copies = uploads.iter().filter(|upload| is_write && upload.start == start).take(guarded);
        self.has_seen_a_race.fetch_or(copies.any(|copy| copy.bytes_left > 0.0), Relaxed);
        uploads.push(Upload { start, bytes_left: body.len() as f64 });
        // The client times a call from when it decides on it, and a busy machine may bring it here seconds later. It cannot
        // have decided before its last reply, so an idle link counts from then.
        wire.carried_until = replied_at.filter(|_| is_idle).or(wire.carried_until);
        wire.uploads.len() - 1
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
        client.read_exact(&mut body).ok()?;
        let place = self.begin(head.starts_with("POST /v1/submit"), &body);
        client.set_read_timeout(Some(Duration::from_millis(10))).ok()?;
        while self.wire.lock().unwrap().catch_up()[place].bytes_left > 0.0 {
            // The client has given this call up.
            if matches!(client.peek(&mut byte), Ok(0)) {
                self.wire.lock().unwrap().catch_up()[place].bytes_left = 0.0;
                return None;
            }
        }
        let mut words = head.split(' ').map(String::from);
        let reply = Exchange { method: words.next()?, target: words.next()?, body }.pass_to(server)?;
        self.wire.lock().unwrap().replied_at = Some(Instant::now());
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
