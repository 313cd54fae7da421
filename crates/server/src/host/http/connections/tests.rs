//! A server of one thread, whose every request takes a set time.

use super::{super::validators::tests::seen_by, *};
use axum::{Extension, body::Bytes};
use std::{
    io::{BufRead, BufReader, Read, Write},
    thread,
};
use tokio::runtime::{Builder, Runtime};

/// Sends all the targets at once, each on a connection that has been used before. Says which were served.
fn served(targets: &[&str], takes: Duration) -> Vec<bool> {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(async { Listener::bind(([127, 0, 0, 1], 0).into()) }).unwrap();
    let phones = Vec::from_iter(targets.iter().map(|_| TcpStream::connect(listener.address()).unwrap()));
    runtime.spawn(serve(
        listener,
        vec![runtime.handle().clone()],
        Router::new().fallback(async move |uri: Uri, admission: Extension<Admission>, _: Bytes| {
            thread::sleep(takes);
            let is_shed = uri.path() == "/replay" && admission.is_overdue;
            if is_shed { StatusCode::TOO_MANY_REQUESTS } else { StatusCode::OK }
        }),
        Some(seen_by(0)),
        Limits::default(),
    ));

    let phones = Arc::new(phones);
    let all_ask = |targets: &[&str]| {
        for (mut phone, target) in phones.iter().zip(targets) {
            phone.write_all(&request(target)).unwrap();
        }
        let phones = phones.clone();
        runtime.block_on(runtime.spawn_blocking(move || phones.iter().map(is_served).collect::<Vec<_>>())).unwrap()
    };
    let statuses = vec!["/v1/status"; targets.len()];
    all_ask(&statuses);
    let served = all_ask(targets);
    assert!(all_ask(&statuses).iter().all(|&is| is), "a refusal must leave the connection open");
    served
}

/// A target that ends in `#validator` is sent with a validator's credential.
fn request(target: &str) -> Vec<u8> {
    let (target, header) = match target.strip_suffix("#validator") {
        Some(target) => (target, format!("authorization: {}\r\n", seen_by(1).credential(0).unwrap())),
        None => (target, String::new()),
    };
    format!("POST {target} HTTP/1.1\r\n{header}content-length: 2\r\n\r\nhi").into()
}

fn is_served(phone: &TcpStream) -> bool {
    let mut reply = BufReader::new(phone);
    let head: Vec<_> = reply.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).unwrap();
    reply.read_exact(&mut vec![0; length]).unwrap();
    assert!(head[0].contains("200") || head[0].contains("429"), "{head:?}");
    assert!(head.contains(&"access-control-allow-origin: *".into()), "{head:?}");
    head[0].contains("200")
}

#[test]
fn an_overload_refuses_queries_and_spare_calls_but_no_write() {
    let served = served(&["/v1/query?spare", "/v1/query", "/v1/submit"].repeat(40), Duration::from_millis(20));
    let count = |kind| served.iter().skip(kind).step_by(3).filter(|&&is| is).count();
    // The first pass for a burst, and the last few have no crowd behind them.
    assert!(count(0) <= 1 + 8 && count(0) + count(1) <= 26 + 8 && count(2) == 40, "{served:?}");
}

#[test]
fn a_burst_of_queries_is_served_but_not_one_of_spare_calls() {
    assert!(served(&["/v1/query?spare"; 30], Duration::from_millis(10)).iter().filter(|&&is| is).count() <= 2 + 8);
    assert_eq!(served(&["/v1/query"; 14], Duration::from_millis(10)), [true; 14]);
}

#[test]
fn a_late_request_with_few_behind_it_is_served() {
    assert_eq!(served(&["/v1/query?spare"; 4], Duration::from_millis(200)), [true; 4]);
}

#[test]
fn an_overload_refuses_no_validator_and_is_made_known_to_endpoints() {
    let targets = ["/v1/query", "/replay", "/v1/query?spare#validator", "/v1/query", "/replay", "/v1/query#validator"];
    // They stand in the middle, so they have waited long and still have a crowd behind them.
    let served =
        served(&[&["/v1/query"; 40][..], &targets.repeat(4), &["/v1/query"; 16]].concat(), Duration::from_millis(20));
    let count = |kind| served[40..64].iter().skip(kind).step_by(3).filter(|&&is| is).count();
    assert!(count(0) < 8 && count(1) < 8 && count(2) == 8, "{served:?}");
}

const LARGE_REPLY: usize = 8 << 20;

/// It has room for four connections and two large replies, and answers everything with one.
fn small_server() -> (Runtime, impl Fn(&str) -> TcpStream) {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let listener = runtime.block_on(async { Listener::bind(([127, 0, 0, 1], 0).into()) }).unwrap();
    let address = listener.address();
    let routes = Router::new().fallback(async || vec![0; LARGE_REPLY]);
    let limits = Limits { connections: 4, large_message_bytes: 2 * LARGE_REPLY, ..Limits::default() };
    runtime.spawn(serve(listener, vec![runtime.handle().clone()], routes, Some(seen_by(0)), limits));
    let ask_and_stop_reading = move |target: &str| {
        let mut client = TcpStream::connect(address).unwrap();
        client.write_all(&request(target)).unwrap();
        client.read_exact(&mut [0]).unwrap();
        client
    };
    (runtime, ask_and_stop_reading)
}

fn gets_its_reply(client: &TcpStream) -> bool {
    (&*client).read_exact(&mut vec![0; LARGE_REPLY]).is_ok()
}

#[test]
fn readers_that_do_not_read_lose_their_room_to_newcomers() {
    let (_server, ask_and_stop_reading) = small_server();
    let clients = ["/"; 4].map(ask_and_stop_reading);
    assert_eq!(clients.each_ref().map(gets_its_reply), [false, false, true, true]);
}

#[test]
fn strangers_evict_neither_a_validators_connection_nor_its_reply() {
    let (_server, ask_and_stop_reading) = small_server();
    let [validator, stranger] = ["/#validator", "/"].map(&ask_and_stop_reading);
    let _flood = ["/"; 20].map(ask_and_stop_reading);
    assert_eq!([&validator, &stranger].map(gets_its_reply), [true, false]);
}
