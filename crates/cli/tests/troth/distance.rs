//! Servers that are far apart.

use crate::harness::Site;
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
fn carry(mut from: TcpStream, mut to: TcpStream, linked: impl Fn() + Send + 'static) {
    let (sender, under_way) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        let (mut buffer, mut total) = ([0; 8192], 0);
        loop {
            let bytes = from.read(&mut buffer).unwrap_or(0);
            total += bytes;
            (total > 1000).then(&linked);
            if sender.send((Instant::now() + ONE_WAY, buffer[..bytes].to_vec())).is_err() || bytes == 0 {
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

/// K16. Each refused the other's call, because its own was under way.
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
                    carry(near.try_clone().unwrap(), far.try_clone().unwrap(), || ());
                    carry(far, near, move || {
                        links.lock().unwrap().insert((caller.min(called), caller.max(called)));
                    });
                }
            });
            address
        });
        site.write(&path, format!("{before}\npeers = [{}]{after}", Vec::from_iter(relays).join(", ")));
    }
    (0..4).for_each(|server| site.serve(server));

    // An attempt succeeds about once in three, so this allows for the worst luck.
    let deadline = Instant::now() + Duration::from_secs(180);
    while links.lock().unwrap().len() < 6 {
        assert!(Instant::now() < deadline, "only these have connected: {links:?}");
        thread::sleep(Duration::from_millis(100));
    }
}
