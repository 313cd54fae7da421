//! Real connections to a server of one thread. The tests hold that thread while requests arrive, so that the order in
//! which it serves them does not depend on the machine's speed.

use super::{super::validators::tests::seen_by, *};
use crate::{
    api::Threads,
    transport::admission::{policy::*, scheduler::thread_time},
};
use axum::{Router, http::Uri};
use futures::FutureExt;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};
use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    sync::mpsc,
    thread,
    time::Duration,
};
use tokio::runtime::{Builder, Runtime};
use troth_node::Limits;

const LARGE_REPLY: usize = 8 << 20;

struct Server {
    address: SocketAddr,
    io_thread: Handle,
    table: Arc<ConnectionTable>,
    /// The query string of each request that had one, in the order in which they were served.
    served: Arc<Mutex<Vec<String>>>,
    _threads: (Runtime, Threads),
}

impl Server {
    /// A request whose query string starts with `slow` takes more than an allowance, and than a burst. One for `/large`
    /// gets a large reply, and one for `/N` a reply of N bytes. `/echo` returns the request's body.
    fn start(limits: Limits) -> Self {
        Self::with_threads(limits, 1)
    }

    fn with_threads(limits: Limits, count: usize) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(async { Listener::bind(([127, 0, 0, 1], 0).into()) }).unwrap();
        let address = listener.address();
        let threads = Threads::start(count, 1).unwrap();
        let io_thread = threads.handles().io_threads.remove(0);
        let served = Arc::new(Mutex::new(Vec::new()));
        let log = served.clone();
        let routes = Router::new().fallback(async move |uri: Uri, body: Bytes| {
            if uri.path() == "/echo" {
                return body.into();
            }
            if uri.path() == "/thread" {
                return format!("{:?}", thread::current().id()).into();
            }
            log.lock().extend(uri.query().map(String::from));
            if uri.query().is_some_and(|name| name.starts_with("slow")) {
                let began = thread_time();
                while thread_time() - began < BURST + 2 * ALLOWANCE {}
            }
            vec![0; if uri.path() == "/large" { LARGE_REPLY } else { uri.path()[1..].parse().unwrap_or(2) }]
        });
        let handler: Handler = Arc::new(move |request| request.route(routes.clone()).boxed());
        let table = ConnectionTable::new(&limits, crate::host::sockets::available(), count, seen_by(0).count());
        let begin_reading: BeginReading = Arc::new(|nonce| EarlyReading::new(nonce, std::future::pending()));
        serve(listener, threads.handles().io_threads, &table, &handler, &begin_reading, Some(&seen_by(0)));
        Self { address, io_thread, table, served, _threads: (runtime, threads) }
    }

    /// Only Linux has more than one address on its loopback.
    fn connect_from(&self, last_byte: u8) -> TcpStream {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, last_byte], 0)).into()).unwrap();
        socket.connect(&self.address.into()).unwrap();
        socket.into()
    }

    /// Returns a connection that has been used before.
    fn open_from(&self, last_byte: u8) -> TcpStream {
        let client = self.connect_from(last_byte);
        send(&client, "/");
        assert!(gets_reply(&client));
        client
    }

    /// Keeps the serving thread busy while `arrive` runs. Every connection that was made before has reached it by then.
    fn hold(&self, arrive: impl FnOnce()) {
        drop(self.open_from(1));
        let (began, has_begun) = mpsc::channel();
        let (release, released) = mpsc::channel::<()>();
        self.io_thread.spawn(async move { (began.send(()), released.recv()) });
        has_begun.recv().unwrap();
        arrive();
        // On a busy machine the kernel may deliver a packet after the call that sent it has returned.
        thread::sleep(Duration::from_millis(50));
        drop(release);
    }

    /// Sends each target on its connection, all at once, and returns the order in which they were served.
    fn order_of(&self, requests: &[(&TcpStream, &str)]) -> Vec<String> {
        self.hold(|| requests.iter().for_each(|(client, target)| send(client, target)));
        assert!(requests.iter().all(|(client, _)| gets_reply(client)));
        std::mem::take(&mut self.served.lock())
    }
}

/// A target that ends in `#validator` is sent with a validator's credential.
fn request(target: &str) -> Vec<u8> {
    let (target, header) = match target.strip_suffix("#validator") {
        Some(target) => (target, format!("authorization: {}\r\n", seen_by(1).credential(0).unwrap())),
        None => (target, String::new()),
    };
    format!("POST {target} HTTP/1.1\r\n{header}content-length: 2\r\n\r\nhi").into()
}

fn send(mut client: &TcpStream, target: &str) {
    let _ = client.write_all(&request(target)); // A closed connection shows when its reply is read.
}

fn gets_reply(client: &TcpStream) -> bool {
    reply(client).is_some()
}

/// Reads one whole reply and nothing more. Returns the lines of its head, and its body.
fn reply(client: &TcpStream) -> Option<(Vec<String>, Vec<u8>)> {
    let mut reply = BufReader::with_capacity(1, client);
    let head = Vec::from_iter(reply.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length?];
    reply.read_exact(&mut body).ok()?;
    Some((head, body))
}

#[test]
fn validators_and_writes_come_before_queries_and_new_connections_last() {
    let server = Server::start(Limits::default());
    let new = server.connect_from(1);
    let [query, write, validator] = [1; 3].map(|address| server.open_from(address));
    let order = server.order_of(&[
        (&new, "/v1/submit?new"),
        (&query, "/v1/query?query"),
        (&write, "/v1/submit?write"),
        (&validator, "/v1/query?validator#validator"),
    ]);
    assert_eq!(order, ["validator", "write", "query", "new"]);
}

#[test]
fn a_strangers_request_for_a_chunk_passes_neither_a_write_nor_a_request_for_blocks() {
    let server = Server::start(Limits::default());
    let [chunk, blocks, write] = [1; 3].map(|address| server.open_from(address));
    let requests = [(&chunk, "/v1/chunk?chunk"), (&blocks, "/v1/blocks?blocks"), (&write, "/v1/submit?write")];
    assert_eq!(server.order_of(&requests), ["write", "blocks", "chunk"]);
}

#[test]
fn a_mirrors_request_for_blocks_comes_before_a_query() {
    let server = Server::start(Limits::default());
    let [query, blocks] = [1; 2].map(|address| server.open_from(address));
    assert_eq!(server.order_of(&[(&query, "/v1/query?query"), (&blocks, "/v1/blocks?blocks")]), ["blocks", "query"]);
}

#[test]
fn a_call_for_a_reading_waits_for_no_turn() {
    let server = Server::start(Limits::default());
    let [write, time] = [1; 2].map(|address| server.open_from(address));
    assert_eq!(server.order_of(&[(&write, "/v1/submit?write"), (&time, "/v1/time?time")]), ["time", "write"]);
}

#[test]
fn a_client_that_hangs_up_while_it_waits_is_not_served() {
    let server = Server::start(Limits::default());
    let gone = [server.connect_from(1), server.open_from(1)];
    let patient = server.connect_from(1);
    server.hold(|| {
        for client in &gone {
            send(client, "/v1/query?gone");
            client.shutdown(Shutdown::Write).unwrap();
        }
        send(&patient, "/v1/query?patient");
    });
    assert!(gets_reply(&patient) && !gone.iter().any(gets_reply));
    assert_eq!(*server.served.lock(), ["patient"]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_flood_from_one_address_waits_behind_hundreds_of_new_connections_from_others() {
    let server = Server::start(Limits::default());
    let flood = [1; 30].map(|address| server.open_from(address));
    // Each process has a secret hash, by which one address in 16,384 shares the flood's count and so waits with it.
    let source = |last_byte| Source::of(std::net::IpAddr::from([127, 0, 0, last_byte]).into());
    let others = (2..=254).filter(|&address| source(address) != source(1)).take(249);
    let visitors = Vec::from_iter(others.map(|address| server.connect_from(address)));
    let mut requests = Vec::from_iter(flood.iter().map(|client| (client, "/v1/query?slow")));
    requests.extend(visitors.iter().map(|client| (client, "/v1/query?visitor")));
    let order = server.order_of(&requests);
    assert_eq!(order.last().unwrap(), "slow");
}

#[test]
fn a_connection_that_has_used_much_in_an_overload_waits_behind_a_new_one_from_its_own_address() {
    let server = Server::start(Limits::default());
    let flood = [1; 3].map(|address| server.open_from(address));
    // The first is served before the queue has stood for long, and nobody waits behind the last.
    let order = server.order_of(&[(&flood[0], "/?slow0"), (&flood[1], "/?slow1"), (&flood[2], "/?slow2")]);
    let busy = &flood[order[1].strip_prefix("slow").unwrap().parse::<usize>().unwrap()];
    let new = server.connect_from(1);
    assert_eq!(server.order_of(&[(busy, "/v1/submit?busy"), (&new, "/v1/query?new")]), ["new", "busy"]);
}

#[test]
fn idle_connections_take_little_room_and_their_evictions_are_counted() {
    let server =
        Server::start(Limits { connection_bytes: 41 * IDLE_BYTES + REQUEST_BYTES + 1000, ..Limits::default() });
    let clients = [1; 50].map(|address| server.open_from(address));
    let is_open = |client: &TcpStream| {
        send(client, "/");
        gets_reply(client)
    };
    let are_open = clients.each_ref().map(is_open);
    assert_eq!((are_open.iter().filter(|&&is_open| is_open).count(), are_open[49]), (41, true));
    let counts = server.table.counts();
    assert_eq!((counts.accepted, counts.evicted, counts.open), (50, 9, 41));
}

/// Only a machine that stops for seconds could make visitors count as gone, so the crowd just goes on until it is refused.
#[test]
fn a_table_that_is_full_of_visitors_refuses_a_crowd_but_locks_nobody_out() {
    let server = Server::start(Limits { connections: 50, ..Limits::default() });
    let mut clients = Vec::new();
    let mut all_are_served = |count| {
        let crowd = Vec::from_iter((0..count).map(|_| server.connect_from(1)).inspect(|client| send(client, "/")));
        let are_served = crowd.iter().all(gets_reply);
        clients.splice(..0, crowd);
        clients.truncate(400);
        are_served
    };
    assert!((0..1000).any(|_| !all_are_served(20)));
    assert!(server.table.counts().refused > 0);
    assert!((0..1000).any(|_| all_are_served(1)));
}

#[test]
fn a_saturated_thread_resets_pending_connections_and_refuses_queries_but_keeps_their_connections_and_serves_writes() {
    let server = Server::start(Limits::default());
    let mut new = server.connect_from(1);
    let [query, hedge] = [1; 2].map(|address| server.open_from(address));
    // They take longer than a query may wait.
    let writers = [1; 60].map(|address| server.open_from(address));
    server.hold(|| {
        send(&new, "/v1/query?new");
        send(&query, "/v1/query?query");
        send(&hedge, "/v1/query?hedge");
        writers.iter().for_each(|writer| send(writer, "/v1/submit?slow"));
    });
    assert!(writers.iter().all(|writer| reply(writer).unwrap().0[0] == "HTTP/1.1 200 OK"));
    assert_eq!(new.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    for client in [&query, &hedge] {
        let (head, _) = reply(client).unwrap();
        assert_eq!(head[..2], ["HTTP/1.1 429 Too Many Requests", "access-control-allow-origin: *"]);
        send(client, "/v1/query");
        assert_eq!(reply(client).unwrap().0[0], "HTTP/1.1 200 OK");
    }
    assert_eq!(*server.served.lock(), ["slow"; 60]);
    assert_eq!((server.table.counts().refused, server.table.counts().busy_replies), (1, 2));
}

/// A reverse proxy opens a connection for each request that has piled up in it, and only then sends them.
#[test]
fn a_burst_of_connections_that_all_speak_at_once_loses_none_while_the_table_has_room() {
    crate::host::sockets::make_room_for_sockets().unwrap();
    let server = Server::start(Limits::default());
    let burst = Vec::from_iter((0..3 * PENDING_CONNECTIONS_PER_THREAD).map(|_| server.connect_from(1)));
    server.hold(|| burst.iter().for_each(|client| send(client, "/v1/time")));
    assert_eq!(burst.iter().filter(|client| !gets_reply(client)).count(), 0, "{:?}", server.table.counts());
}

/// A thread that must wait for a core looks for events only a few hundred times a second.
#[test]
#[cfg(target_os = "linux")]
fn a_crowd_does_not_stay_in_the_kernels_queue_however_rarely_the_thread_comes_round() {
    let server = Server::start(Limits::default());
    let (table, (send_rounds, rounds)) = (server.table.clone(), mpsc::channel());
    let mut crowd = Vec::new();
    server.hold(|| {
        crowd.extend((0..300).map(|_| server.connect_from(1)));
        server.io_thread.spawn(async move {
            let mut rounds = 0;
            while table.counts().accepted <= 300 {
                tokio::task::yield_now().await;
                rounds += 1;
            }
            send_rounds.send(rounds)
        });
    });
    let rounds = rounds.recv().unwrap();
    assert!(rounds < 50, "it took {rounds} rounds");
}

/// Release 0.1.0 promised this. Without the refusal, an old query would hold its place in the table for 20 s.
#[test]
#[should_panic(expected = "PR1:")]
fn a_saturated_thread_refuses_no_query_on_a_connection_that_it_has_admitted() {
    let server = Server::start(Limits::default());
    let query = server.open_from(1);
    let writers = [1; 60].map(|address| server.open_from(address));
    server.hold(|| {
        send(&query, "/v1/query");
        writers.iter().for_each(|writer| send(writer, "/v1/submit?slow"));
    });
    assert_eq!(reply(&query).unwrap().0[0], "HTTP/1.1 200 OK", "PR1: it refused a query");
}

const CHUNKED: &str = "POST /echo HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n";

#[test]
fn a_chunked_body_and_the_request_after_it_are_read_however_they_are_cut() {
    let server = Server::start(Limits::default());
    let bytes =
        [CHUNKED.as_bytes(), b"3;a=b\r\nabc\r\nA\r\n0123456789\r\n0\r\nc: d\r\n\r\n", &request("/echo")].concat();
    for piece_bytes in [1, 2, 7, bytes.len()] {
        let mut client = server.connect_from(1);
        client.set_nodelay(true).unwrap();
        for piece in bytes.chunks(piece_bytes) {
            client.write_all(piece).unwrap();
            thread::sleep(Duration::from_millis(1));
        }
        assert_eq!(reply(&client).unwrap().1, b"abc0123456789");
        assert_eq!(reply(&client).unwrap().1, b"hi");
    }
}

#[test]
fn nothing_after_a_malformed_chunk_is_served() {
    let server = Server::start(Limits::default());
    for chunks in [
        "x\r\n",
        "\r\n\r\n",
        "1\r\nab\r\n0\r\n\r\n",
        "1\na\r\n0\r\n\r\n",
        "11111111111111111\r\n",
        "0\r\n",
        "1;a\nb\r\nc\r\n0\r\n\r\n",
        "0\r\n\n",
        "0\r\na: b\n\r\n",
        "0\r\na: b\r\n\n",
    ] {
        let mut client = server.connect_from(1);
        client.write_all(&[CHUNKED.as_bytes(), chunks.as_bytes(), &request("/?smuggled")].concat()).unwrap();
        assert_eq!(reply(&client).unwrap().0[0], "HTTP/1.1 400 Bad Request", "{chunks:?}");
        assert!(!gets_reply(&client));
    }
    assert!(server.served.lock().is_empty());
}

#[test]
fn the_response_to_head_has_a_length_and_no_body() {
    let server = Server::start(Limits::default());
    let mut client = server.connect_from(1);
    client.write_all(b"HEAD /500 HTTP/1.0\r\n\r\n").unwrap();
    let response = io::read_to_string(client).unwrap();
    assert_eq!(response.matches("content-length").count(), 1, "{response}");
    assert!(response.contains("content-length: 500\r\n") && response.ends_with("\r\n\r\n"), "{response}");
}

#[test]
fn no_byte_is_lost_when_a_connection_frees_its_buffers() {
    let server = Server::start(Limits::default());
    let two = [request("/?first"), request("/large?second")].concat();
    for cut in [0, 1, 30, two.len() - request("/?first").len() - 6].map(|more| request("/?first").len() + more) {
        let mut client = server.open_from(1);
        client.write_all(&two[..cut]).unwrap();
        assert!(gets_reply(&client));
        client.write_all(&[&two[cut..], &request("/large?third")].concat()).unwrap();
        assert!(gets_reply(&client) && gets_reply(&client));
        send(&client, "/?fourth");
        assert!(gets_reply(&client));
        assert_eq!(std::mem::take(&mut *server.served.lock()), ["first", "second", "third", "fourth"]);
    }
}

#[test]
fn a_connection_keeps_its_buffers_until_a_slow_reader_has_the_whole_reply() {
    let server = Server::start(Limits::default());
    // For some of these sizes, it is the reply's last step that finds the socket full.
    let clients = Vec::from_iter((1..=64).map(|steps| {
        let client = server.open_from(1);
        send(&client, &format!("/{}", steps << 14));
        client.set_read_timeout(Some(STALL_TIME_MAX)).unwrap();
        client.peek(&mut [0]).unwrap();
        client
    }));
    assert!(clients.iter().all(gets_reply));
}

/// It has room for four connections and two large replies, and answers everything with one.
fn small_server() -> impl Fn(&str) -> TcpStream {
    let server = Server::start(Limits { connections: 4, large_message_bytes: 2 * LARGE_REPLY, ..Limits::default() });
    move |mark| {
        let mut client = server.connect_from(1);
        send(&client, &format!("/large{mark}"));
        client.read_exact(&mut [0]).unwrap();
        client
    }
}

fn gets_the_rest(client: &TcpStream) -> bool {
    (&*client).read_exact(&mut vec![0; LARGE_REPLY]).is_ok()
}

#[test]
fn readers_that_do_not_read_lose_their_room_to_pending_connections() {
    let ask_and_stop_reading = small_server();
    let clients = [""; 4].map(&ask_and_stop_reading);
    assert_eq!(clients.each_ref().map(gets_the_rest), [false, false, true, true]);
}

#[test]
fn strangers_evict_neither_a_validators_connection_nor_its_reply() {
    let ask_and_stop_reading = small_server();
    let [validator, stranger] = ["#validator", ""].map(&ask_and_stop_reading);
    let _flood = [""; 20].map(&ask_and_stop_reading);
    assert_eq!([&validator, &stranger].map(gets_the_rest), [true, false]);
}

#[test]
fn a_calm_crowd_is_gathered_on_one_thread_and_spread_again_when_it_is_busy() {
    let server = Server::with_threads(Limits::default(), 2);
    let crowd = Vec::from_iter((0..300).map(|_| server.open_from(1)));
    let threads_that_serve = |clients: &[TcpStream]| {
        let thread_of = |client| (send(client, "/thread"), reply(client).expect("a move loses no request").1).1;
        BTreeSet::from_iter(clients.iter().map(thread_of)).len()
    };
    let is_soon = |done: &dyn Fn() -> bool| (0..100).any(|_| done());
    assert!(is_soon(&|| {
        thread::sleep(Duration::from_millis(200));
        threads_that_serve(&crowd[..20]) == 1
    }));
    assert_eq!(threads_that_serve(&crowd), 1);
    assert!(is_soon(&|| {
        crowd[..8].iter().for_each(|client| send(client, "/?slow"));
        assert!(crowd[..8].iter().all(gets_reply));
        threads_that_serve(&crowd[..20]) == 2
    }));
}

/// Returns how many of 40 clients that `stall` keep their connections, in a table with room for 40 idle ones and little more.
#[cfg(target_os = "linux")]
fn open_beside_full_sockets(stall: impl Fn(&TcpStream)) -> usize {
    let server = Server::start(Limits { connection_bytes: 40 * IDLE_BYTES + 4 * ACTIVE_BYTES, ..Limits::default() });
    let clients = Vec::from_iter((0..40).map(|_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_recv_buffer_size(2048).unwrap();
        socket.connect(&server.address.into()).unwrap();
        let client = TcpStream::from(socket);
        send(&client, "/");
        assert!(gets_reply(&client));
        client
    }));
    for client in &clients {
        stall(client);
        thread::sleep(Duration::from_millis(10));
    }
    thread::sleep(Duration::from_secs(2));
    // The kernel lists a socket, closed or not, for as long as it has bytes to send.
    let port = format!(":{:04X}", server.address.port());
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let sockets = sockets.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let full = sockets.filter(|fields| fields[1].ends_with(&port) && !fields[4].starts_with("00000000:")).count();
    assert!(full <= server.table.open(), "{full} sockets hold replies, and the table counts {}", server.table.open());
    server.table.open()
}

#[test]
#[cfg(target_os = "linux")]
fn replies_that_nobody_reads_are_charged_while_the_kernel_holds_them() {
    let read = |client: &TcpStream| {
        send(client, "/30000");
        assert!(gets_reply(client));
    };
    assert_eq!(open_beside_full_sockets(read), 40);
    let fitting = (40 * IDLE_BYTES + 4 * ACTIVE_BYTES) / (IDLE_BYTES + 25_000);
    assert!((1..=fitting).contains(&open_beside_full_sockets(|client| send(client, "/30000"))));
    let close = |mut client: &TcpStream| drop(client.write_all(b"GET /30000 HTTP/1.1\r\nconnection: close\r\n\r\n"));
    assert!((1..=fitting).contains(&open_beside_full_sockets(close)));
}
