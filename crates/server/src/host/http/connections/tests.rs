//! A server of one thread, whose every request takes a set time.

use super::*;
use std::{
    io::{BufRead, BufReader, Read, Write},
    thread,
};
use tokio::runtime::Builder;

/// Sends all the targets at once, each on a connection that has been used before. Says which were served.
fn served(targets: &[&str], takes: Duration) -> Vec<bool> {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(async { Listener::bind(([127, 0, 0, 1], 0).into()) }).unwrap();
    let phones =
        Vec::from_iter(targets.iter().map(|_| TcpStream::connect(listener.socket.local_addr().unwrap()).unwrap()));
    runtime.spawn(serve(
        listener,
        vec![runtime.handle().clone()],
        Router::new().fallback(async move |_: Bytes| thread::sleep(takes)),
        Overload::default(),
        Limits::default(),
    ));

    let phones = Arc::new(phones);
    let all_ask = |targets: &[&str]| {
        for (mut phone, target) in phones.iter().zip(targets) {
            phone.write_all(format!("POST {target} HTTP/1.1\r\ncontent-length: 2\r\n\r\nhi").as_bytes()).unwrap();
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
