//! Peers and upstreams that lie, or tell too little of the truth, cannot keep a server from catching up.

use crate::{
    harness::{Site, payment, until},
    mirrors::{assert_serves, said, status, url, wait_for_blocks},
    rejoining::{self, DATA},
    relay::{Exchange, Response, relay},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};
use troth_database::IndexRange;
use troth_model::{
    ColumnId, Condition, Cursor, Hash, Height, Order, Reply, Request, Sort, Value, Versions,
    proof::PieceHead,
    wire::{self, Reader},
};
use troth_node::chunk::ChunkRequest;

/// A distant peer, or one that reads its disk. It is half of the turn that the guarantees allow an honest server.
const HONEST_DELAY: Duration = Duration::from_millis(750);

fn site() -> Site {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "4", "--load", "funds=funds.csv"]);
    site
}

pub fn request_for_a_piece(exchange: &Exchange) -> Option<Request> {
    let request = Request::decode(&exchange.body).ok()?;
    let scan = &request.query.scans[0];
    (scan.versions == Versions::All && scan.rows.is_some()).then_some(request)
}

pub fn request_for_a_chunk(exchange: &Exchange) -> Option<ChunkRequest> {
    ChunkRequest::decode(&exchange.body).ok().filter(|_| exchange.target == ChunkRequest::PATH)
}

pub fn asks_for_rows(exchange: &Exchange) -> bool {
    request_for_a_piece(exchange).is_some() || request_for_a_chunk(exchange).is_some()
}

/// It tells each kind of lie in turn. Only one of them is a true chunk, of a single segment.
pub fn lying_about_chunks(upstream: String) -> String {
    let lies = AtomicUsize::new(0);
    relay(move |exchange| {
        let Some(mut request) = request_for_a_chunk(&exchange) else { return exchange.pass_to(&upstream) };
        let lie = lies.fetch_add(1, Relaxed) % 6;
        match lie {
            0 => request.range.after = Some(request.height),
            1 => request.range.from = vec![0xff; 9],
            2 => request.range.live_trie ^= 2,
            _ => request.budget_bytes = 1,
        }
        let mut response = Exchange { body: request.encode(), ..exchange }.pass_to(&upstream)?;
        let mut reader = Reader(&response.body);
        let chunk_bytes = reader.bytes().map(|_| reader.0.len()).ok()?;
        let start = response.body.len() - chunk_bytes;
        match lie {
            3 => response.body[start + chunk_bytes / 2] ^= 1,
            4 => response.body.truncate(start),
            _ => {}
        }
        Some(response)
    })
}

pub fn slow(upstream: String) -> String {
    relay(move |exchange| {
        thread::sleep(HONEST_DELAY * u32::from(asks_for_rows(&exchange)));
        exchange.pass_to(&upstream)
    })
}

/// An honest peer that supplies no piece until the liar has supplied six.
pub fn after_the_liar(upstream: String, pieces: Arc<AtomicUsize>) -> String {
    relay(move |exchange| {
        let is_early = request_for_a_piece(&exchange).is_some() && pieces.load(Relaxed) < 6;
        (!is_early).then(|| exchange.pass_to(&upstream))?
    })
}

/// It answers each request for a piece with a true one, which ends before the first row, and each request for a chunk with
/// a single segment. It needs no key for that.
pub fn quick_and_empty(upstream: String, pieces: Arc<AtomicUsize>) -> String {
    empty_pieces(upstream, move || {
        let position = vec![Value::Int(i64::MIN + pieces.fetch_add(1, Relaxed) as i64)];
        Cursor { order: Order(vec![Sort::ascending(ColumnId::SINCE)]), position }
    })
}

/// The same, but each cursor is long and in an order of its own. A few of them make a scan too large for any peer.
pub fn long_cursors(upstream: String, pieces: Arc<AtomicUsize>) -> String {
    empty_pieces(upstream, move || {
        let nulls = 500 - pieces.fetch_add(1, Relaxed) % 100;
        let order = Order(vec![Sort::ascending(ColumnId::SINCE); 1 + nulls]);
        Cursor { order, position: [Value::Int(i64::MIN)].into_iter().chain(vec![Value::Null; nulls]).collect() }
    })
}

fn empty_pieces(upstream: String, cursor: impl Fn() -> Cursor + Send + Sync + 'static) -> String {
    relay(move |exchange| {
        if let Some(request) = request_for_a_chunk(&exchange) {
            return Exchange { body: ChunkRequest { budget_bytes: 1, ..request }.encode(), ..exchange }
                .pass_to(&upstream);
        }
        let Some(mut request) = request_for_a_piece(&exchange) else { return exchange.pass_to(&upstream) };
        request.query.scans[0].condition = Condition::Or(Vec::new());
        request.query.scans[0].after.clear();
        let response = Exchange { body: request.encode(), ..exchange }.pass_to(&upstream)?;
        let reply = Reply::decode(&response.body).ok()?;
        let mut tries = Reader(reply.proofs);
        let head = PieceHead::read(&mut tries).ok()?;
        let head = PieceHead { end: Some(cursor()), ..head };
        let proofs = [&wire::encode(&head), tries.0].concat();
        Some(Response { body: Reply { proofs: &proofs, ..reply }.encode(), head: response.head.clone() })
    })
}

fn assert_installs(site: &Site, n: u16, empty_pieces: &AtomicUsize) {
    let began = Instant::now();
    while !said(site, n).contains("installed the snapshot") {
        let log = said(site, n);
        let last = log.lines().last().unwrap_or_default();
        assert!(began.elapsed().as_secs() < 90, "no state after 90 s and {empty_pieces:?} empty pieces: {last}");
        thread::sleep(Duration::from_millis(50));
    }
}

fn sync_validator(third_peer: impl Fn(String, Arc<AtomicUsize>) -> String) {
    let (mut site, pieces) = (site(), Arc::<AtomicUsize>::default());
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    let peers = [url(&site, 0), slow(url(&site, 1)), slow(url(&site, 2)), third_peer(url(&site, 3), pieces.clone())];
    site.redirect_state_sync(0, peers);
    site.serve_aloud(0);
    assert_installs(&site, 0, &pieces);
}

#[test]
fn slow_honest_peers_are_enough_for_a_state_sync() {
    sync_validator(|upstream, _| slow(upstream));
}

#[test]
fn a_peer_that_sits_on_every_chunk_cannot_stall_a_state_sync() {
    sync_validator(|upstream, _| {
        relay(move |exchange| {
            while request_for_a_chunk(&exchange).is_some() {
                thread::park();
            }
            exchange.pass_to(&upstream)
        })
    });
}

#[test]
fn no_request_for_a_chunk_stops_a_server() {
    let site = rejoining::site();
    rejoining::write_some(&site, 1);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let mut position =
            || Vec::from_iter((0..random.random_range(0..20)).map(|_| [0, 1, 0x80, 0xff][random.random_range(0..4)]));
        let (from, to) = (position(), Some(position()).filter(|to| to.len() % 3 != 1));
        let after = [None, Some(Height(0)), Some(Height(u64::MAX))][random.random_range(0..3)];
        let range = IndexRange { live_trie: random.random_range(0..60), after, from, to };
        let (height, budget_bytes) = (Height(random.random_range(0..2)), [0, u32::MAX][random.random_range(0..2)]);
        let request = ChunkRequest { epoch: random.random(), height, catalogue: Hash([0; 32]), budget_bytes, range };
        let exchange = Exchange { method: "POST".into(), target: ChunkRequest::PATH.into(), body: request.encode() };
        until("it is answered", || exchange.pass_to(&url(&site, 0)).is_some_and(|it| it.head.contains(" 200 ")));
    }
}

#[test]
fn a_quick_liar_cannot_win_every_piece_of_a_validators_state() {
    sync_validator(quick_and_empty);
}

#[test]
fn a_quick_liar_cannot_win_every_piece_of_a_mirrors_state() {
    let (mut site, pieces) = (site(), Arc::<AtomicUsize>::default());
    site.mirror(4, &[slow(url(&site, 0)), quick_and_empty(url(&site, 1), pieces.clone())]);
    assert_installs(&site, 4, &pieces);
}

/// The honest peers are slow, so the liar is asked for most chunks.
#[test]
fn a_liar_can_neither_spoil_a_state_nor_have_an_index_built_the_slow_way() {
    let mut site = rejoining::site();
    rejoining::write_some(&site, 1);
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    let liar = lying_about_chunks(url(&site, 3));
    site.redirect_state_sync(0, [liar.clone(), slow(url(&site, 1)), slow(url(&site, 2)), liar]);
    site.serve_aloud(0);
    rejoining::assert_server_0_is_whole_and_votes(&site);
    let said = said(&site, 0);
    assert!(said.matches("fetching a snapshot").count() == 1 && !said.contains("built from its table"), "{said}");
}

/// One true block a second, where the chain makes four.
fn doling(upstream: String) -> String {
    relay(move |exchange| {
        let Some(from) = exchange.target.split('&').next()?.strip_prefix("/v1/blocks?from=") else {
            return exchange.pass_to(&upstream);
        };
        thread::sleep(Duration::from_secs(1));
        let run = exchange.pass_to(&upstream)?;
        let mut parts = Reader(&run.body);
        let first_block = parts.bytes().and_then(|_| parts.bytes()).ok()?;
        let query = troth_model::Header::query(Height(from.parse().ok()?));
        let body = Request::new(Height(0), Default::default(), query).encode();
        let proof = Exchange { method: "POST".into(), target: "/v1/query".into(), body }.pass_to(&upstream)?;
        let mut body = Vec::new();
        [&proof.body[..], first_block].into_iter().for_each(|part| wire::put_bytes(&mut body, part));
        Some(Response { body, head: run.head.clone() })
    })
}

/// `mirrors::a_mirror_whose_upstream_has_trimmed_its_blocks_takes_a_snapshot` is the same without the liar.
#[test]
fn an_upstream_that_doles_out_old_blocks_cannot_keep_a_mirror_from_its_snapshot() {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "4", "--mirrors", "1", "--load", "funds=funds.csv"]);
    crate::harness::kill(site.read("net/mirror-4/pid").trim().parse().unwrap());
    site.write("net/mirror-4/settings.toml", "timing.catch_up_timeout_ms = 5000");
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 80);
    // It is honest, but begins from a snapshot, and so has none of the blocks before.
    site.mirror(5, &[]);
    assert_serves(&site, 5, 2);

    site.mirror(4, &[url(&site, 5), doling(url(&site, 0))]);
    until("the mirror has caught up", || status(&site, 4)["ready"] == true);
}
