//! Mirrors whose own downlinks are slow. The tests count bytes and not seconds, so a busy machine does not fail them.

use crate::{
    harness::Site,
    mirrors::{said, status, url},
    relay::{self, Exchange},
};
use std::{
    io::Write,
    net::{TcpListener, TcpStream},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

const BYTES_PER_SECOND: u32 = 400_000;
const PACKET_BYTES: usize = 4000;
const TEXT_BYTES: usize = 60_000;

/// All connections take turns at it.
struct Downlink {
    free_at: Mutex<Instant>,
    carried_bytes: AtomicUsize,
}

impl Downlink {
    fn new() -> Arc<Self> {
        Arc::new(Self { free_at: Instant::now().into(), carried_bytes: 0.into() })
    }

    /// The URL of a server that is reached through this link, and whose replies `respond` gives.
    fn to(self: &Arc<Self>, respond: impl Fn(Exchange) -> Option<Vec<u8>> + Send + Sync + 'static) -> String {
        let (link, listener, respond) = (self.clone(), TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(respond));
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for mirror in listener.incoming().flatten() {
                let (link, respond) = (link.clone(), respond.clone());
                thread::spawn(move || {
                    let (head, body) = relay::read(&mirror).ok()?;
                    let mut words = head.split(' ').map(String::from);
                    link.carry(&respond(Exchange { method: words.next()?, target: words.next()?, body })?, mirror)
                });
            }
        });
        url
    }

    fn to_honest(self: &Arc<Self>, server: String) -> String {
        self.to(move |exchange| pass(exchange, &server))
    }

    fn carry(&self, reply: &[u8], mut mirror: TcpStream) -> Option<()> {
        for packet in reply.chunks(PACKET_BYTES) {
            let mut free_at = self.free_at.lock().unwrap();
            // A thread that woke late makes up for it.
            let start = (*free_at).max(Instant::now() - Duration::from_millis(50));
            let arrival = start + Duration::from_secs(packet.len() as u64) / BYTES_PER_SECOND;
            *free_at = arrival;
            drop(free_at);
            thread::sleep(arrival.saturating_duration_since(Instant::now()));
            mirror.write_all(packet).ok()?;
            self.carried_bytes.fetch_add(packet.len(), Relaxed);
        }
        Some(())
    }

    #[track_caller]
    fn assert_carries_at_most(&self, bytes: usize, site: &Site, is_done: impl Fn() -> bool) {
        while !is_done() {
            let carried = self.carried_bytes.load(Relaxed);
            assert!(carried < bytes, "{carried} bytes were not enough: {}", said(site, 4));
            thread::sleep(Duration::from_millis(100));
        }
    }
}

fn pass(exchange: Exchange, server: &str) -> Option<Vec<u8>> {
    exchange.pass_to(server).map(|reply| [reply.head.as_bytes(), &reply.body].concat())
}

/// Four servers, and the stopped mirror numbered 4, which has missed the returned number of bytes of blocks.
fn site_with_a_mirror_behind() -> (Site, usize) {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "4", "--mirrors", "1", "--load", "funds=funds.csv"]);
    crate::harness::kill(site.read("net/mirror-4/pid").trim().parse().unwrap());
    let update = format!("UPDATE funds SET name = '{}';", "n".repeat(TEXT_BYTES));
    site.write("large.sql", format!("BEGIN; {} COMMIT;", update.repeat(8)).repeat(12));
    assert_eq!(site.run(&[&Site::sql_args(&[])[..], &["-f", "large.sql"]].concat()).code, 0);
    (site, 8 * 12 * TEXT_BYTES)
}

/// Regression: every upstream came to send the same run at once, and none ended in time.
#[test]
fn a_mirror_on_a_slow_link_catches_up_without_flooding_it() {
    let ((mut site, missed_bytes), link) = (site_with_a_mirror_behind(), Downlink::new());
    let upstreams = Vec::from_iter((0..12).map(|n| link.to_honest(url(&site, n % 4))));
    site.mirror(4, &upstreams);
    link.assert_carries_at_most(3 * missed_bytes, &site, || status(&site, 4)["ready"] == true);
}

/// Beside their junk the honest upstream's runs look redundant, so only its sure calls get through.
#[test]
fn liars_that_fill_a_slow_link_with_junk_do_not_keep_a_mirror_behind() {
    let ((mut site, _), link) = (site_with_a_mirror_behind(), Downlink::new());
    let liar = |server: String| {
        link.to(move |exchange| match exchange.target.starts_with("/v1/blocks") {
            true => Some([&b"HTTP/1.1 200 OK\r\ncontent-length: 4000000\r\n\r\n"[..], &vec![0; 4_000_000]].concat()),
            false => pass(exchange, &server),
        })
    };
    let upstreams = [liar(url(&site, 0)), liar(url(&site, 0)), link.to_honest(url(&site, 1))];
    site.mirror(4, &upstreams);
    link.assert_carries_at_most(80 << 20, &site, || status(&site, 4)["ready"] == true);
}

/// Regression: eight pieces shared the link, so each was too old when it had arrived.
#[test]
fn a_new_mirror_on_a_slow_link_gets_its_snapshot() {
    let (mut site, link) = (Site::new(), Downlink::new());
    let tables = (0..8).map(|n| format!("CREATE TABLE t{n} (id BIGINT PRIMARY KEY, a TEXT);"));
    site.write("schema.sql", String::from_iter(tables));
    let rows = (0..200).map(|id| format!("{id},{}\n", "a".repeat(TEXT_BYTES / 10)));
    site.write("rows.csv", "id,a\n".to_string() + &String::from_iter(rows));
    let loads = String::from_iter((0..8).map(|n| format!(" --load t{n}=rows.csv")));
    site.up(&Vec::from_iter(format!("--servers 4 --schema schema.sql{loads}").split(' ')));

    let upstreams = Vec::from_iter((0..4).map(|n| link.to_honest(url(&site, n))));
    site.mirror(4, &upstreams);
    let state_bytes = 8 * 200 * TEXT_BYTES / 10;
    link.assert_carries_at_most(4 * state_bytes, &site, || said(&site, 4).contains("installed the snapshot"));
}
