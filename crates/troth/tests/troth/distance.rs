//! Servers that are far apart, or that cannot be called.

use crate::harness::Site;
use socket2::SockRef;
use std::{
    collections::BTreeSet,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

const ONE_WAY: Duration = Duration::from_millis(600);

/// Passes on bytes, and their end, after a delay. Calls `linked` once more than a handshake has come.
fn carry(mut from: TcpStream, mut to: TcpStream, delay: Duration, linked: impl Fn() + Send + 'static) {
    let (sender, under_way) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        let (mut buffer, mut total) = ([0; 8192], 0);
        loop {
            let bytes = from.read(&mut buffer).unwrap_or(0);
            total += bytes;
            (total > 1000).then(&linked);
            if sender.send((Instant::now() + delay, buffer[..bytes].to_vec())).is_err() || bytes == 0 {
                break;
            }
        }
    });
    thread::spawn(move || {
        for (due, bytes) in under_way {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let _ = to.write_all(&bytes);
        }
        let _ = to.shutdown(Shutdown::Both);
    });
}

/// Regression: each refused the other's call, because its own was under way.
#[test]
fn servers_that_are_over_a_second_apart_all_connect() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    let links = Arc::new(Mutex::new(BTreeSet::new()));
    for caller in 0..4 {
        let path = format!("net/server-{caller}/settings.toml");
        let settings = site.read(&path);
        let (before, rest) = settings.split_once("\npeers = [").unwrap();
        let (peers, after) = rest.split_once(']').unwrap();
        let relays = peers.split('"').skip(1).step_by(2).enumerate().map(|(called, peer)| {
            let (listener, peer, links) = (TcpListener::bind("127.0.0.1:0").unwrap(), peer.to_string(), links.clone());
            let address = format!("\"{}\"", listener.local_addr().unwrap());
            thread::spawn(move || {
                for near in listener.incoming().flatten() {
                    let (Ok(far), links) = (TcpStream::connect(&peer), links.clone()) else { continue };
                    carry(near.try_clone().unwrap(), far.try_clone().unwrap(), ONE_WAY, || ());
                    carry(far, near, ONE_WAY, move || {
                        links.lock().unwrap().insert((caller.min(called), caller.max(called)));
                    });
                }
            });
            address
        });
        site.write(&path, format!("{before}\npeers = [{}]{after}", Vec::from_iter(relays).join(", ")));
    }
    (0..4).for_each(|server| site.serve(server));

    // It takes seconds, so this allows for the busiest machine.
    let deadline = Instant::now() + Duration::from_secs(180);
    while links.lock().unwrap().len() < 6 {
        assert!(Instant::now() < deadline, "only these have connected: {links:?}");
        thread::sleep(Duration::from_millis(100));
    }
}

/// Has a stopped server dial other addresses than its peers' own.
fn reroute(site: &Site, caller: usize, route: impl Fn(usize, String) -> String) {
    let path = format!("net/server-{caller}/settings.toml");
    let settings = site.read(&path);
    let (before, rest) = settings.split_once("\npeers = [").unwrap();
    let (peers, after) = rest.split_once(']').unwrap();
    let peers = peers.split('"').skip(1).step_by(2).enumerate();
    let routes = Vec::from_iter(peers.map(|(called, peer)| format!("\"{}\"", route(called, peer.into()))));
    site.write(&path, format!("{before}\npeers = [{}]{after}", routes.join(", ")));
}

/// Has stopped servers reach each other only through relays that delay each way.
pub fn delay_links(site: &Site, servers: usize, delay: Duration) {
    let relay = |_, peer: String| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&peer) else { continue };
                carry(near.try_clone().unwrap(), far.try_clone().unwrap(), delay, || ());
                carry(far, near, delay, || ());
            }
        });
        address
    };
    (0..servers).for_each(|caller| reroute(site, caller, relay));
}

/// Server 3 is called at a port that never accepts. The kernel completes as many connections as the backlog holds, and drops
/// the packets of the rest. Returns that port once server 3 has reached all its peers.
fn reach_the_peers_without_being_called(site: &mut Site, backlog: i32) -> TcpListener {
    let hole = TcpListener::bind("127.0.0.1:0").unwrap();
    SockRef::from(&hole).listen(backlog).unwrap();
    for caller in 0..3 {
        reroute(site, caller, |called, peer| if called == 3 { hole.local_addr().unwrap().to_string() } else { peer });
        site.serve(caller);
    }
    let links = Arc::new(Mutex::new(BTreeSet::new()));
    reroute(site, 3, |called, peer| {
        let (listener, links) = (TcpListener::bind("127.0.0.1:0").unwrap(), links.clone());
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let (Ok(far), links) = (TcpStream::connect(&peer), links.clone()) else { continue };
                carry(near.try_clone().unwrap(), far.try_clone().unwrap(), Duration::ZERO, || ());
                carry(far, near, Duration::ZERO, move || {
                    links.lock().unwrap().insert(called);
                });
            }
        });
        address
    });
    site.serve(3);
    // Some calls are refused, and one is made every second or two, so this allows for the worst luck.
    let deadline = Instant::now() + Duration::from_secs(180);
    while links.lock().unwrap().len() < 3 {
        assert!(Instant::now() < deadline, "only these have connected: {links:?}");
        thread::sleep(Duration::from_millis(100));
    }
    hole
}

#[test]
fn a_server_whose_port_drops_packets_reaches_its_peers() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    reach_the_peers_without_being_called(&mut site, 0);
}

/// Regression: a server's peers were always dialling it, and so refused its calls. One got through now and then by luck, so the test
/// counts theirs: each lasts the 5 s of a handshake, and a pause of 3 s must follow. A slow machine only lowers the count.
#[test]
fn peers_leave_time_for_the_calls_of_a_server_that_never_answers_theirs() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    let hole = reach_the_peers_without_being_called(&mut site, 1000);
    site.kill([3]);
    hole.set_nonblocking(true).unwrap();
    let mut calls = Vec::new();
    let mut count_calls = || {
        calls.extend(hole.incoming().map_while(Result::ok));
        calls.len() as u64
    };
    let (began, before) = (Instant::now(), count_calls());
    thread::sleep(Duration::from_secs(45));
    let (made, seconds) = (count_calls() - before, began.elapsed().as_secs() + 1);
    assert!(made <= 3 * (seconds / 8 + 1), "three peers made {made} calls in {seconds} s");
}
